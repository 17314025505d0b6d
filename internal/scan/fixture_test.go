package scan

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const segmentDirectory = "segments"

// fixture is the storage of one store, without replication. Only one goroutine
// may write; any number may scan.
type fixture struct {
	testing.TB
	config   segment.Config
	db       *pebble.DB
	engine   *mvcc.Engine
	segments *segment.Store
	registry *prometheus.Registry
	stop     func()
	// releases close the views that stay open until stop.
	releases []func()
	// Each hook, if not nil, is called once, at that step of the next batch.
	beforeCommit, beforePublish func()

	// mutex stands in for replication.Host.Capture. It guards replicas and commitTimestamps.
	mutex    sync.RWMutex
	replicas []*replica
	// commitTimestamps maps the start_ts of each committed transaction to its commit_ts.
	commitTimestamps map[protocol.Timestamp]protocol.Timestamp
	lastID           uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

type replica struct {
	descriptor *protocol.RegionDescriptor
	machine    replication.RegionMachine
}

func newFixture(t testing.TB, config segment.Config) *fixture {
	config.Directory, config.Logger = segmentDirectory, slog.New(slog.DiscardHandler)
	if config.FS == nil {
		config.FS = vfs.NewCrashableMem()
	}
	f := &fixture{TB: t, config: config, commitTimestamps: map[protocol.Timestamp]protocol.Timestamp{}}
	f.replicas = []*replica{{descriptor: f.newDescriptor(keys.FullSpan())}}
	f.start()
	t.Cleanup(func() { f.stop() })
	return f
}

// disk is the durable state of a fixture.
type disk struct {
	files       *vfs.MemFS
	descriptors []*protocol.RegionDescriptor
}

// copyDisk returns what a crash would leave, with keptPercent of the unsynced data.
func (f *fixture) copyDisk(keptPercent int) *disk {
	copied := &disk{files: f.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(f.lastID, 0)),
	})}
	for _, r := range f.replicas {
		copied.descriptors = append(copied.descriptors, r.descriptor)
	}
	return copied
}

func (f *fixture) syncRowStore() { require.NoError(f, f.db.LogData(nil, pebble.Sync)) }

func (f *fixture) restartOn(source *disk) {
	f.stop()
	f.config.FS, f.replicas = source.files, nil
	for _, descriptor := range source.descriptors {
		f.replicas = append(f.replicas, &replica{descriptor: descriptor})
	}
	f.start()
}

func (f *fixture) start() {
	var err error
	f.db, err = pebble.Open("rows", &pebble.Options{
		FS: f.config.FS, Comparer: mvcc.NewComparer(), FormatMajorVersion: pebble.FormatNewest,
		Logger: quietLogger{pebble.DefaultLogger},
	})
	require.NoError(f, err)
	f.registry = prometheus.NewRegistry()
	f.config.DB, f.config.Registerer = f.db, f.registry
	f.segments, err = segment.OpenStore(f.config)
	require.NoError(f, err)
	f.engine = mvcc.NewEngine(f.db, f.segments)
	for _, r := range f.replicas {
		f.loadReplica(r)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func(segments *segment.Store, engine *mvcc.Engine) { result <- segments.Run(ctx, engine) }(f.segments, f.engine)
	f.stop = func() {
		cancel()
		require.NoError(f, <-result)
		for _, release := range f.releases {
			release()
		}
		f.releases = nil
		require.NoError(f, f.db.Close())
	}
}

func (f *fixture) loadReplica(r *replica) {
	var err error
	r.machine, err = f.engine.Load(r.descriptor, nil)
	require.NoError(f, err)
}

func (f *fixture) newDescriptor(span keys.Span) *protocol.RegionDescriptor {
	f.lastID++
	return &protocol.RegionDescriptor{RegionId: f.lastID, StartKey: span.Start, EndKey: span.End}
}

func runHook(hook *func()) {
	if run := *hook; run != nil {
		*hook = nil
		run()
	}
}

// applyBatch commits the batch that apply fills, and publishes it.
func (f *fixture) applyBatch(r *replica, apply func(batch *replication.ApplyBatch) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batch := &replication.ApplyBatch{Batch: f.db.NewIndexedBatch(), Region: r.descriptor}
	require.NoError(f, apply(batch))
	runHook(&f.beforeCommit)
	require.NoError(f, batch.Commit(pebble.NoSync))
	require.NoError(f, batch.Close())
	runHook(&f.beforePublish)
	r.machine.Publish()
}

func (f *fixture) applyCommand(r *replica, command *protocol.Command) (status mvcc.Status) {
	data, err := command.MarshalVT()
	require.NoError(f, err)
	f.lastID++
	f.applyBatch(r, func(batch *replication.ApplyBatch) error {
		result, err := r.machine.Apply(batch, replication.Command{Data: data, Index: f.lastID})
		if err == nil {
			status, err = result.(mvcc.Result).Status, r.machine.FinishBatch(batch)
		}
		return err
	})
	return status
}

func (f *fixture) splitAt(key keys.Key) {
	i := slices.IndexFunc(f.replicas, func(r *replica) bool { return r.descriptor.Span().ContainsKey(key) })
	left, span := f.replicas[i], f.replicas[i].descriptor.Span()
	if bytes.Equal(key, span.Start) {
		return
	}
	f.applyBatch(left, func(batch *replication.ApplyBatch) error {
		left.descriptor = f.newDescriptor(keys.Span{Start: span.Start, End: key})
		right := f.newDescriptor(keys.Span{Start: key, End: span.End})
		machines, err := left.machine.Split(batch, []*protocol.RegionDescriptor{left.descriptor, right})
		require.NoError(f, err)
		f.replicas = slices.Insert(f.replicas, i+1, &replica{right, machines[0]})
		return nil
	})
	f.syncRowStore() // No crash undoes the descriptors, which are not in Pebble.
}

// prewrite locks the keys of mutations, and reports whether every region agreed.
func (f *fixture) prewrite(startTS protocol.Timestamp, mutations []mvcc.Mutation) (isLocked bool) {
	slices.SortFunc(mutations, func(a, b mvcc.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	mutations = slices.CompactFunc(mutations, func(a, b mvcc.Mutation) bool { return bytes.Equal(a.Key, b.Key) })
	for _, r := range f.replicas {
		prewrite := &protocol.Prewrite{StartTs: uint64(startTS), PrimaryKey: mutations[0].Key}
		for _, mutation := range mutations {
			if r.descriptor.Span().ContainsKey(mutation.Key) {
				prewrite.Mutations = mvcc.AppendMutation(prewrite.Mutations, mutation)
			}
		}
		command := &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}}
		if len(prewrite.Mutations) > 0 && f.applyCommand(r, command) != mvcc.StatusOK {
			return false
		}
	}
	return true
}

// resolve turns the locks of a transaction into versions, or removes them if it has not committed.
func (f *fixture) resolve(startTS protocol.Timestamp) {
	resolve := &protocol.Resolve{Resolutions: []*protocol.Resolution{
		{StartTs: uint64(startTS), CommitTs: uint64(f.commitTimestamps[startTS])},
	}}
	for _, r := range f.replicas {
		for f.applyCommand(r, &protocol.Command{Operation: &protocol.Command_Resolve{Resolve: resolve}}) == mvcc.StatusIncomplete {
		}
	}
}

func (f *fixture) collectVersions(safePoint protocol.Timestamp) {
	for _, r := range f.replicas {
		require.NoError(f, f.engine.CollectGarbage(r.descriptor.ID(), mvcc.Collection{SafePoint: safePoint}, func(collect *protocol.Collect) error {
			require.Equal(f, mvcc.StatusOK, f.applyCommand(r, &protocol.Command{Operation: &protocol.Command_Collect{Collect: collect}}))
			return nil
		}))
	}
}

// writeRows commits rows at commitTS.
func (f *fixture) writeRows(table *schema.Table, commitTS protocol.Timestamp, rows [][]types.Datum) {
	codec, mutations := rowcodec.New(table), make([]mvcc.Mutation, len(rows))
	for i, row := range rows {
		mutations[i] = mvcc.Mutation{Key: codec.AppendKey(nil, row), Value: codec.AppendValue(nil, row)}
	}
	require.True(f, f.prewrite(commitTS-1, mutations))
	f.commitTimestamps[commitTS-1] = commitTS
	f.resolve(commitTS - 1)
}

// regionView is a view with the patches of its committed locks.
type regionView struct {
	view    *mvcc.View
	patches []mvcc.Patch
}

// takeViews returns the views of span. getReadTS runs atomically with taking them.
func (f *fixture) takeViews(span keys.Span, getReadTS func() protocol.Timestamp) (views []regionView, release func()) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var spans []mvcc.RegionSpan
	for _, r := range f.replicas {
		if part := r.descriptor.Span().Intersect(span); !part.IsEmpty() {
			spans = append(spans, mvcc.RegionSpan{RegionID: r.descriptor.ID(), Span: part})
		}
	}
	snapshot, err := f.engine.NewSnapshot(getReadTS(), spans)
	require.NoError(f, err)
	for i := range snapshot.Views {
		require.False(f, snapshot.Views[i].IsRejected)
		outcomes := map[protocol.Timestamp]mvcc.Outcome{}
		snapshot.Views[i].VisitLockHolders(func(holder mvcc.Transaction) {
			outcomes[holder.StartTS] = mvcc.NewOutcome(f.commitTimestamps[holder.StartTS], "")
		})
		patches, err := snapshot.Views[i].BuildPatches(outcomes)
		require.NoError(f, err)
		views = append(views, regionView{&snapshot.Views[i], patches})
	}
	return views, func() { require.NoError(f, snapshot.Close()) }
}

func (f *fixture) takeTableViews(table *schema.Table, readTS protocol.Timestamp) []regionView {
	views, release := f.takeViews(keys.TableSpan(table.ID), func() protocol.Timestamp { return readTS })
	f.releases = append(f.releases, release)
	return views
}

// runScan runs every morsel of views on one scanner. Every other one is past its deadline, and is resumed after each batch.
func runScan(options Options, views []regionView, prepare func(*Scanner), consume Consumer) (Statistics, error) {
	tableScan := New(options)
	var morsels []Morsel
	for _, v := range views {
		morsels = tableScan.AppendMorsels(morsels, v.view, v.patches)
	}
	scanner := tableScan.NewScanner()
	if prepare != nil {
		prepare(scanner)
	}
	var err error
	for i := 0; i < len(morsels) && err == nil; i++ {
		if scanner.Deadline = (time.Time{}); i%2 == 0 {
			scanner.Deadline = time.Unix(1, 0)
		}
		for morsel, isCovered := morsels[i], false; !isCovered && err == nil; {
			var covered keys.Span
			covered, err = scanner.Run(context.Background(), &morsel, consume)
			if isCovered = covered.Contains(morsel.Span); !isCovered && err == nil {
				morsel = morsel.SelectRemainder(covered)
			}
		}
	}
	return scanner.Statistics, errors.Join(err, scanner.Finish(), scanner.Close())
}

// readRows returns the encoded rows of a scan, sorted unless the scan is ordered.
func readRows(options Options, views []regionView) (rows []string, statistics Statistics, err error) {
	collector := new(rowCollector)
	statistics, err = runScan(options, views, func(scanner *Scanner) { scanner.Recorder = collector }, collector.addBatch)
	rows = collector.rows
	if !options.IsOrdered {
		slices.Sort(rows)
	}
	return rows, statistics, err
}

// rowCollector is a consumer whose partial results are its rows.
type rowCollector struct {
	rows        []string
	resultStart int
	// addCount and mergeCount count the calls of AddResult and MergeResults.
	addCount, mergeCount int
}

func (c *rowCollector) addBatch(batch *vector.Batch) (shouldStop bool, err error) {
	for row := range batch.RowCount {
		var encoded []byte
		for _, value := range batch.GetRow(row, nil) {
			encoded = types.AppendDatum(encoded, value)
		}
		c.rows = append(c.rows, string(encoded))
	}
	return false, nil
}

func (c *rowCollector) BeginResult(int) { c.resultStart = len(c.rows) }

func (c *rowCollector) EndResult() (result []byte, isRecorded bool, err error) {
	for _, row := range c.rows[c.resultStart:] {
		result = protowire.AppendString(result, row)
	}
	return result, true, nil
}

func (c *rowCollector) MergeResults(results [][]byte) (merged []byte, isMerged bool, err error) {
	c.mergeCount++
	return slices.Concat(results...), true, nil
}

func (c *rowCollector) AddResult(result []byte) error {
	c.addCount++
	for len(result) > 0 {
		row, length := protowire.ConsumeString(result)
		c.rows, result = append(c.rows, row), result[length:]
	}
	return nil
}

// getMetric returns the value of a counter or gauge of the segment store.
func (f *fixture) getMetric(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f, err)
	for _, family := range families {
		if family.GetName() == "tessel_segment_"+name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	f.Fatalf("no metric is called %q", name)
	return 0
}

func (f *fixture) invalidateSpan(span keys.Span) {
	require.NoError(f, mvcc.InvalidateSpan(f.db, f.segments, span))
}

// reportVersions passes versions to the segments only.
func (f *fixture) reportVersions(versions ...mvcc.Version) {
	f.segments.ObserveChanges(&mvcc.Report{Changes: mvcc.Changes{Versions: versions}})
}

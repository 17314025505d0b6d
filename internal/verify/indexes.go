package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/store/checksum"
	"tessel/internal/txn"
)

// tableConcurrency is the number of tables whose indexes are compared at a time.
const tableConcurrency = 4

var digestLimits = routing.VisitLimits{Concurrency: 2, RegionCount: 16}

// indexReport is the result of comparing all indexes with their tables.
type indexReport struct {
	indexCount int
	// problems describes each index that differs, by its ID.
	problems map[keys.TableID]string
}

// compareIndexes reads each of relations that is an indexed table, and its indexes, at readTS, on one replica.
// It skips a table with a data loss, which answers nothing until its indexes are rebuilt.
func (j Job) compareIndexes(ctx context.Context, relations []catalog.Relation, readTS protocol.Timestamp) (report indexReport, err error) {
	report.problems = map[keys.TableID]string{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tableConcurrency)
	for _, relation := range relations {
		if table := relation.Table; table != nil && len(table.Indexes) > 0 && j.Catalog.FindDataLoss(table) == nil {
			report.indexCount += len(table.Indexes)
			group.Go(func() error {
				problems, err := j.compareTableIndexes(ctx, table, readTS)
				mutex.Lock()
				defer mutex.Unlock()
				maps.Copy(report.problems, problems)
				return err
			})
		}
	}
	return report, group.Wait()
}

// newError returns nil if no index differs.
func (r indexReport) newError() error {
	if len(r.problems) == 0 {
		return nil
	}
	return sqlerror.New(sqlerror.IndexCorrupted, "%d indexes differ from their tables", len(r.problems)).
		WithHint("Queries use them no more. ALTER TABLE ... SET (accept_data_loss) builds them again from the rows.")
}

// disableIndexes reports the problems, and keeps queries from using those indexes.
func (v *verifier) disableIndexes(ctx context.Context, problems map[keys.TableID]string) error {
	if len(problems) == 0 {
		return nil
	}
	for _, problem := range slices.Sorted(maps.Values(problems)) {
		v.ReportFinding(problem)
	}
	if err := v.markIndexes(ctx, problems); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(problems)) {
		if err := v.fenceIndex(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (j Job) markIndexes(ctx context.Context, problems map[keys.TableID]string) error {
	return j.Catalog.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error {
		isNewlyDamaged := func(index schema.Index) bool { return problems[index.ID] != "" && !index.IsDamaged }
		for _, relation := range editor.Snapshot().ListRelations() {
			if relation.Table == nil || !slices.ContainsFunc(relation.Table.Indexes, isNewlyDamaged) {
				continue
			}
			changed := *relation
			changed.Table = relation.Table.Clone()
			for i, index := range changed.Table.Indexes {
				changed.Table.Indexes[i].IsDamaged = index.IsDamaged || isNewlyDamaged(index)
			}
			if err := editor.Put(changed); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j Job) compareTableIndexes(ctx context.Context, table *schema.Table, readTS protocol.Timestamp) (problems map[keys.TableID]string, err error) {
	computed, err := planner.BindComputedValues(table)
	if err != nil {
		return nil, err
	}
	encoded, err := cbor.Marshal(checksum.IndexedTable{Table: table, Expressions: computed.Indexes})
	if err != nil {
		return nil, err
	}
	var spans []keys.Span
	for _, id := range slices.Sorted(slices.Values(table.ListStorageIDs())) {
		spans = append(spans, keys.TableSpan(id))
	}
	var mutex sync.Mutex
	var rowCount int64
	totals := make([]protocol.IndexDigest, len(table.Indexes))
	err = j.Router.VisitSpans(ctx, spans, digestLimits, func(ctx context.Context, store *routing.Store, spans []keys.Span) ([]keys.Span, error) {
		request := &protocol.IndexDigestRequest{ReadTs: uint64(readTS), Spans: protocol.NewSpans(spans), Table: encoded}
		response, err := routing.Call(ctx, store, protocol.StoreIndexDigest, request)
		if err != nil {
			return spans, err
		} else if response.IsSnapshotTooOld {
			return nil, &txn.SnapshotTooOldError{Timestamp: readTS}
		}
		j.Router.UpdateRoutes(response.Rejection.GetRoutes())
		mutex.Lock()
		defer mutex.Unlock()
		rowCount += response.RowCount
		for i, digest := range response.Digests {
			totals[i].EntryCount += digest.EntryCount
			totals[i].HashDifference += digest.HashDifference
		}
		return protocol.KeySpans(response.Rejection.GetSpans()), nil
	})
	if err != nil {
		return nil, err
	}
	problems = map[keys.TableID]string{}
	for i, index := range table.Indexes {
		if totals[i].HashDifference != 0 || index.IsDamaged {
			problems[index.ID] = fmt.Sprintf("index %q differs from table %q (%d entries, %d rows)", index.Name, table.FormatName(), totals[i].EntryCount, rowCount)
		}
	}
	return problems, nil
}

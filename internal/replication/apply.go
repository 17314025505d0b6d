package replication

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/raftlog"
	"tessel/internal/storage"
)

// applier applies the committed entries of one replica at a time. It runs with the replica's ownership.
type applier struct {
	replica *Replica
	output  *dispatcher
	// batch.Batch is nil between batches.
	batch ApplyBatch
	// entries are those in the batch, and results the outcomes of their commands.
	entries []appliedEntry
	results []Result
	// hasCommands is set once the state machine has applied a command to the batch.
	hasCommands bool
}

type appliedEntry struct {
	position    raftlog.Position
	resultCount int
}

// applyEntries applies consecutive commands in one batch, and each admin command in its own.
func (a *applier) applyEntries(replica *Replica, entries []*raftpb.Entry, output *dispatcher) {
	a.replica, a.output = replica, output
	for _, entry := range entries {
		position := raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		command := decodeAdminEntry(entry)
		if command == nil {
			isIsolated := len(entry.Data) > 0 && entry.Data[0] != commandsFormat
			if isIsolated {
				a.commit(nil)
			}
			a.beginBatch()
			a.entries = append(a.entries, appliedEntry{position, a.applyCommands(entry)})
			if state := enterTimeline(replica.state, position.Term); state != replica.state {
				a.commitState(state, func() { replica.setStateLocked(state) })
			} else if isIsolated || a.batch.Len() >= maxApplySize {
				// Raft bounds the size of the entries, but a short one that resolves locks writes all of their rows.
				a.commit(nil)
			}
			continue
		}
		a.commit(nil)
		a.beginBatch()
		a.entries = append(a.entries, appliedEntry{position, 1})
		if !a.applyAdminCommand(command) {
			mustSucceed(a.batch.Close(), "discard a batch")
			a.endBatch()
			return
		}
	}
	a.commit(nil)
}

func decodeAdminEntry(entry *raftpb.Entry) *protocol.AdminCommand {
	var data []byte
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		mustSucceed(proto.Unmarshal(entry.Data, change), "decode a membership change")
		data = change.Context
	} else if len(entry.Data) > 0 && entry.Data[0] == adminFormat {
		data = entry.Data[1:]
	} else {
		return nil
	}
	command := &protocol.AdminCommand{}
	mustSucceed(command.UnmarshalVT(data), "decode an admin command")
	return command
}

func (a *applier) beginBatch() {
	if r := a.replica; a.batch.Batch == nil {
		a.batch = ApplyBatch{Batch: r.host.config.Engine.NewIndexedBatch(), Region: r.state.Region, Attributes: r.attributes}
	}
}

func (a *applier) endBatch() {
	clear(a.results)
	a.batch, a.entries, a.results, a.hasCommands = ApplyBatch{}, a.entries[:0], a.results[:0], false
}

// applyCommands returns the number of commands in entry.
func (a *applier) applyCommands(entry *raftpb.Entry) (count int) {
	data, file := entry.Data, storage.DurableFile{}
	if raftlog.HasFile(entry) {
		var attached raftlog.File
		data, attached = raftlog.DecodeFileEntry(data)
		file = storage.DurableFile{Content: attached.Content, Path: a.replica.host.entryFiles.FindPath(attached.ID)}
	}
	if len(data) == 0 {
		return 0
	} else if data[0] != commandsFormat && data[0] != isolatedFormat {
		panic(fmt.Sprintf("region %d: entry %d has unknown format %d", a.replica.regionID, entry.GetIndex(), data[0]))
	}
	input := codec.Decoder{Input: data[1:]}
	rejection := a.replica.checkServing(protocol.Epoch(input.ReadUvarint()))
	minCommitTS := protocol.Timestamp(input.ReadUvarint())
	for ; len(input.Input) > 0; count++ {
		command := Command{Index: entry.GetIndex(), File: file}
		if input.ReadUvarint() != 0 {
			command.MinCommitTimestamp = minCommitTS
		}
		command.Data = input.ReadBytes()
		mustSucceed(input.Err, "decode a command")
		result := Result{Err: rejection}
		if rejection == nil {
			var err error
			result.Value, err = a.replica.machine.Apply(&a.batch, command)
			mustSucceed(err, "apply a command")
			a.hasCommands = true
		}
		a.results = append(a.results, result)
	}
	return count
}

// commit commits the open batch, if there is one, and publishes its effects. publishLocked, if not nil,
// changes the replica atomically with them.
func (a *applier) commit(publishLocked func()) {
	r := a.replica
	if a.batch.Batch == nil {
		return
	}
	if a.hasCommands {
		mustSucceed(r.machine.FinishBatch(&a.batch), "finish a batch")
	}
	position := a.entries[len(a.entries)-1].position
	putRecord(a.batch.Batch, layout.MakeRecordKey(r.regionID, layout.AppliedStateSuffix), newAppliedState(position, a.batch.Attributes))

	r.viewMutex.Lock()
	commitBatch(a.batch.Batch, pebble.NoSync)
	r.machine.Publish()
	r.mutex.Lock()
	r.appliedIndex, r.attributes = position.Index, a.batch.Attributes
	if publishLocked != nil {
		publishLocked()
	}
	r.viewMutex.Unlock()

	results := a.results
	for _, entry := range a.entries {
		r.completeProposalsLocked(entry.position, results[:entry.resultCount])
		results = results[entry.resultCount:]
	}
	r.completeAppliedWaitsLocked()
	if drift := r.attributes.SizeBytes - r.reportedSize; publishLocked != nil || max(drift, -drift) > r.reportedSize/16 {
		r.reportedSize = r.attributes.SizeBytes
		r.host.changes.add(r)
	}
	r.mutex.Unlock()
	a.endBatch()
}

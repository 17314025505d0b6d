package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage implements raft.Storage. Raft calls it with the replica's mutex held.
type raftStorage Replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commitIndex)}
	return hardState, newConfState(s.state.Region), nil
}

func (s *raftStorage) FirstIndex() (uint64, error) { return s.log.GetTruncatedIndex() + 1, nil }

func (s *raftStorage) LastIndex() (uint64, error) { return s.log.GetLastIndex(), nil }

func (s *raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.GetTruncatedIndex() {
		return 0, raft.ErrCompacted
	} else if index > s.log.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.log.GetPosition(index).Term, nil
}

// Snapshot always declines, because the host sends snapshots outside Raft.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *raftStorage) Entries(startIndex, endIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	r := (*Replica)(s)
	if startIndex <= r.log.GetTruncatedIndex() {
		return nil, raft.ErrCompacted
	} else if startIndex <= r.appliedIndex && startIndex <= r.raft.BasicStatus().Applied {
		return r.readEntriesForFollowerLocked(startIndex, endIndex, maxSize)
	}
	return r.readEntriesLocked(startIndex, endIndex, maxSize)
}

func (r *Replica) readEntriesLocked(startIndex, endIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	return r.log.ReadEntries(r.host.config.Engine.DB, r.host.entryFiles, startIndex, endIndex, maxSize)
}

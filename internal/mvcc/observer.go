package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Version is one committed state of a row.
type Version struct {
	Key       keys.Key
	Value     []byte
	CommitTS  protocol.Timestamp
	IsDeleted bool
	// isInsert is set if the prewrite has checked that the key had no row.
	isInsert bool
	// earlierRemoval is that of the put.
	earlierRemoval Removal
}

// Changes is what commands have done to the rows of one region, except garbage collection.
type Changes struct {
	// Versions of a key may arrive in any order. A version replaces an earlier one with the same Key and CommitTS.
	Versions []Version
	// InvalidSpans are ranges whose rows are deleted or replaced without versions.
	InvalidSpans []keys.Span
	// StagingCommit is the zero value, or the cause of one of InvalidSpans.
	StagingCommit StagingCommit
}

// StagingCommit is the commit of a transaction's stagings in one region.
type StagingCommit struct{ StartTS, CommitTS protocol.Timestamp }

// Report holds the changes of one Pebble batch.
type Report struct {
	Changes
	// Sequence belongs to the observer. It is 0 until PrepareChanges is called.
	Sequence uint64
}

// Observer follows the changes of an Engine. Its methods are called concurrently for different
// regions, delay the apply loop, and must not retain their arguments.
type Observer interface {
	// PrepareChanges is called once for a batch that has changes. Records that it
	// writes to batch become durable together with them. ObserveChanges follows for the same report.
	PrepareChanges(batch *pebble.Batch, report *Report) error
	// ObserveChanges is called after the batch is in Pebble, and before the locks of its versions
	// disappear from new snapshots.
	ObserveChanges(report *Report)
	// ObserveLoad is called after the engine has loaded a replica of span.
	ObserveLoad(span keys.Span)
}

type noObserver struct{}

func (noObserver) PrepareChanges(*pebble.Batch, *Report) error { return nil }
func (noObserver) ObserveChanges(*Report)                      {}
func (noObserver) ObserveLoad(keys.Span)                       {}

func (m *machine) getChanges() *Changes {
	if m.report == nil {
		m.report = m.engine.reports.Get().(*Report)
	}
	return &m.report.Changes
}

func (m *machine) prepareChanges() error {
	if m.report == nil {
		return nil
	}
	return m.engine.observer.PrepareChanges(m.batch.Batch, m.report)
}

func (m *machine) publishChanges() {
	if r := m.report; r != nil {
		m.engine.observer.ObserveChanges(r)
		m.engine.logVersions(m.region, r.Versions)
		clear(r.Versions)
		*r = Report{Changes: Changes{Versions: r.Versions[:0]}}
		m.engine.reports.Put(r)
	}
}

// InvalidateSpan reports to observer that the rows of span are about to change without versions. Pebble
// recovers a prefix of its batches, so no crash keeps such a change and loses the observer's records.
func InvalidateSpan(db *pebble.DB, observer Observer, span keys.Span) error {
	batch, report := db.NewBatch(), Report{Changes: Changes{InvalidSpans: []keys.Span{span}}}
	err := observer.PrepareChanges(batch, &report)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	observer.ObserveChanges(&report)
	return errors.Join(err, batch.Close())
}

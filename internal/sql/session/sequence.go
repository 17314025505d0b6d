package session

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// restartTimeout bounds the change of the catalog by which setval outlasts the rollback of its transaction.
const restartTimeout = 15 * time.Second

// sequenceRestart is the effect of a transaction's calls of setval on one sequence. It is stored as a change of
// the catalog, so that every gateway notices it. As in PostgreSQL, a rollback does not undo it.
type sequenceRestart struct {
	// replacedCounterIDs holds the counters that the calls have replaced. A sequence with another one was
	// created or restarted by DDL, whose rollback does undo the calls.
	replacedCounterIDs []keys.TableID
	restarted          *catalog.Relation
}

// appliesTo reports whether relation, which may be nil, lacks the restart.
func (r sequenceRestart) appliesTo(relation *catalog.Relation) bool {
	return relation != nil && slices.Contains(r.replacedCounterIDs, relation.Sequence.CounterID)
}

// applyRestart returns sequence after the transaction's calls of setval.
func (s *Session) applyRestart(sequence *catalog.Relation) *catalog.Relation {
	s.mu.Lock()
	defer s.mu.Unlock()
	if restart := s.transaction.sequenceRestarts[sequence.ID]; restart.appliesTo(sequence) {
		return sequence.WithCounterOf(restart.restarted)
	}
	return sequence
}

// findCurrentCounter returns sequence after the calls of setval by this transaction, or by others since its snapshot.
func (x *execution) findCurrentCounter(sequence *catalog.Relation) (*catalog.Relation, error) {
	restarted := x.session.applyRestart(sequence)
	if restarted != sequence || hasStatementSnapshots(x.settings) || !x.snapshot.WithoutUncommittedChanges().HasDefinition(sequence) {
		return restarted, nil
	}
	current, err := x.Cluster().Catalog.GetCurrentSnapshot(x.ctx)
	if err != nil {
		return nil, err
	}
	return cmp.Or(current.LookupID(sequence.ID), sequence), nil
}

func (x *execution) NextValue(sequence *catalog.Relation) (int64, error) {
	if err := x.checkWritable("nextval()"); err != nil {
		return 0, err
	}
	if err := x.requireSequencePrivilege(sequence, privilege.Usage|privilege.Update); err != nil {
		return 0, err
	}
	sequence, err := x.findCurrentCounter(sequence)
	if err != nil {
		return 0, err
	}
	value, err := x.Cluster().Catalog.NextValue(x.ctx, sequence)
	if err == nil {
		x.session.setLastValue(sequence, value)
	}
	return value, err
}

func (s *Session) setLastValue(sequence *catalog.Relation, value int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := &s.transaction; t.initialSequenceValues == nil && t.state != stateNone {
		t.initialSequenceValues = maps.Clone(s.lastSequenceValues)
	}
	s.lastSequenceValues[sequence.ID] = value
}

func (x *execution) GetLastValue(sequence *catalog.Relation) (int64, error) {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	value, isSet := x.session.lastSequenceValues[sequence.ID]
	if !isSet {
		return 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "currval of sequence %q is not yet defined in this session", sequence.Name)
	}
	return value, nil
}

func (x *execution) SetValue(sequence *catalog.Relation, value int64, isCalled bool) error {
	if x.isSuspendable {
		return sqlerror.Unsupported("setval() in a cursor or with a row limit")
	}
	if err := x.checkWritable("setval()"); err != nil {
		return err
	}
	if err := x.requirePrivileges(requirement{relation: sequence, privileges: privilege.Update}); err != nil {
		return err
	}
	restarted, err := x.Cluster().Catalog.AllocateCounter(x.ctx, *sequence, value, isCalled)
	if err != nil {
		return err
	}
	s, t := x.session, &x.session.transaction
	if isCalled {
		s.setLastValue(sequence, value)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.sequenceRestarts == nil {
		t.sequenceRestarts = map[keys.TableID]sequenceRestart{}
	}
	replaced := append(t.sequenceRestarts[sequence.ID].replacedCounterIDs, sequence.Sequence.CounterID)
	t.sequenceRestarts[sequence.ID], x.hasSetValue = sequenceRestart{slices.Compact(replaced), restarted}, true
	return nil
}

// lacksRestarts reports whether storeRestarts would change snapshot.
func lacksRestarts(snapshot *catalog.Snapshot, restarts map[keys.TableID]sequenceRestart) bool {
	for id, restart := range restarts {
		if restart.appliesTo(snapshot.LookupID(id)) {
			return true
		}
	}
	return false
}

func storeRestarts(editor *catalog.Editor, restarts map[keys.TableID]sequenceRestart) error {
	for id, restart := range restarts {
		if current := editor.Snapshot().LookupID(id); restart.appliesTo(current) {
			if err := editor.Put(*current.WithCounterOf(restart.restarted)); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeRestarts adds the calls of setval to the transaction's writes, after their statement or a ROLLBACK TO.
func (x *execution) writeRestarts() error {
	t := &x.session.transaction
	if t.snapshot == nil || !lacksRestarts(t.snapshot, t.sequenceRestarts) {
		return nil
	}
	return x.editCatalogUnchecked("setval()", func(editor *catalog.Editor) error { return storeRestarts(editor, t.sequenceRestarts) })
}

// commitRestarts stores the calls of setval of a transaction that has rolled back.
func (s *Session) commitRestarts(restarts map[keys.TableID]sequenceRestart) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), restartTimeout)
	defer cancel()
	definitions := s.engine.config.Catalog
	if current, err := definitions.FetchCurrentSnapshot(ctx); err != nil || !lacksRestarts(current, restarts) {
		return err
	}
	return definitions.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error { return storeRestarts(editor, restarts) })
}

package session

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// An execution is the system.State of its functions and virtual tables.

func (x *execution) Context() context.Context    { return x.ctx }
func (x *execution) Cluster() *system.Cluster    { return &x.session.engine.config.Cluster }
func (x *execution) Registry() *system.Registry  { return x.session.engine.registry }
func (x *execution) Snapshot() *catalog.Snapshot { return x.snapshot }
func (x *execution) Settings() *settings.Values  { return x.settings }
func (x *execution) IsSuperuser() bool           { return x.privileges.IsSuperuser }
func (x *execution) ProcessID() uint32           { return x.session.key.ProcessID }
func (x *execution) RoleID() catalog.RoleID      { return cmp.Or(x.ownerID, x.session.roleID) }
func (x *execution) GetCurrentUser() string      { return x.settings.User }

func (x *execution) GetSetting(name string) (settings.Setting, error) {
	return x.session.getSetting(x.settings, name)
}

func (x *execution) SendProgress(text string) {
	x.sendNotice(Notice, sqlerror.New(sqlerror.SuccessfulCompletion, "%s", text))
	x.writer.Flush()
}

func (x *execution) ListAwaitedRowLocks() ([]*protocol.RowLockInfo, error) {
	x.session.mu.Lock()
	if x.listRowLocks == nil {
		x.listRowLocks = sync.OnceValues(func() ([]*protocol.RowLockInfo, error) { return x.Cluster().Transactions.ListAwaitedRowLocks(x.ctx) })
	}
	x.session.mu.Unlock()
	return x.listRowLocks()
}

func (x *execution) ListSessionLocks() ([]activity.SessionLock, error) {
	x.session.mu.Lock()
	if x.listSessionLocks == nil {
		x.listSessionLocks = sync.OnceValues(func() ([]activity.SessionLock, error) { return x.Cluster().Activity.ListSessionLocks(x.ctx) })
	}
	x.session.mu.Unlock()
	return x.listSessionLocks()
}

// ReadVirtualTable implements exec.VirtualTableReader.
func (x *execution) ReadVirtualTable(_ context.Context, schemaName, tableName string, visit func([]types.Datum) error) error {
	if schemaName == planner.WithSchema && x.steps != nil {
		index, _ := strconv.Atoi(tableName)
		return x.steps.rows[index].visitRows(visit)
	}
	if table := x.Registry().LookupTable(schemaName, tableName); table != nil {
		return table.Read(x, visit)
	}
	sequence := x.snapshot.Lookup(schemaName, tableName)
	if sequence == nil || sequence.Sequence == nil { // Only the source has it.
		return sqlerror.New(sqlerror.UndefinedTable, "sequence %q no longer exists", tableName)
	}
	lastValue, isCalled, err := x.Cluster().Catalog.Counters.ReadLastValue(x.ctx, sequence)
	if err != nil {
		return err
	}
	return visit([]types.Datum{types.NewInt(lastValue), types.NewInt(0), types.NewBool(isCalled)})
}

func (x *execution) NextValue(sequence *catalog.Relation) (int64, error) {
	if err := x.checkWritable("nextval()"); err != nil {
		return 0, err
	}
	if err := x.requireSequencePrivilege(sequence, privilege.Usage|privilege.Update); err != nil {
		return 0, err
	}
	return x.takeNextValue(sequence)
}

// takeNextValue is NextValue within a statement that writes, for a caller that has checked the privileges.
func (x *execution) takeNextValue(sequence *catalog.Relation) (int64, error) {
	sequence, err := x.getCurrentSequence(sequence)
	if err != nil {
		return 0, err
	}
	value, isRepeated := x.takeRepeatedValue(sequence)
	if !isRepeated {
		if value, err = x.drawValue(sequence); err != nil {
			return 0, err
		}
	}
	x.recordDrawnValue(sequence, value)
	x.session.setLastValue(sequence, value)
	return value, nil
}

func (x *execution) drawValue(sequence *catalog.Relation) (int64, error) {
	cache := &x.session.cachedSequenceValues
	x.session.mu.Lock()
	if sequence.Sequence.CacheSize <= 1 {
		if x.sequenceValues == nil {
			x.sequenceValues = &catalog.SequenceCache{}
		}
		cache = x.sequenceValues
	}
	setval := x.session.transaction.lastSetvals[sequence.ID]
	x.session.mu.Unlock()
	return x.Cluster().Catalog.Counters.NextValue(x.ctx, sequence, cache, setval)
}

// returnSequenceValues gives back the values that the statement has taken ahead and not used.
func (x *execution) returnSequenceValues() {
	x.session.mu.Lock()
	cache := x.sequenceValues
	x.session.mu.Unlock()
	if cache != nil {
		x.Cluster().Catalog.Counters.ReturnValues(x.ctx, cache)
	}
}

// getCurrentSequence returns sequence with every setval that was acknowledged before the statement, which an older snapshot may lack,
// and with those of the statement itself.
func (x *execution) getCurrentSequence(sequence *catalog.Relation) (*catalog.Relation, error) {
	if restarted := x.findRestart(sequence); restarted != nil {
		return restarted, nil
	}
	isStale := x.isSnapshotStale()
	if hasStatementSnapshots(x.settings) && !isStale || x.snapshot.WithoutUncommittedChanges().LookupID(sequence.ID) != sequence {
		return sequence, nil
	}
	x.session.mu.Lock()
	current := x.currentCatalog
	x.session.mu.Unlock()
	if current == nil {
		var err error
		if current, err = x.Cluster().Catalog.FetchCurrentSnapshot(x.ctx); err != nil {
			return nil, err
		}
		x.session.mu.Lock()
		x.currentCatalog = current
		x.session.mu.Unlock()
	}
	if isStale && current.LookupID(sequence.ID) == nil {
		return nil, catalog.ErrTableChanged // The rerun resolves the name in a fresh snapshot.
	}
	latest := cmp.Or(current.LookupID(sequence.ID), sequence)
	if latest.Sequence.CounterID == sequence.Sequence.CounterID {
		return latest, nil
	}
	x.session.mu.Lock()
	x.session.transaction.restartCatalog = current
	x.session.mu.Unlock()
	return latest, x.checkNotTruncated()
}

// checkNotTruncated fails if a written table has lost its rows in restartCatalog. The values of a restarted sequence would collide with them.
func (x *execution) checkNotTruncated() error {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	t := &x.session.transaction
	if t.restartCatalog != nil && slices.ContainsFunc(t.writtenTables, func(table *catalog.Relation) bool {
		committed, current := x.snapshot.WithoutUncommittedChanges().LookupID(table.ID), t.restartCatalog.LookupID(table.ID)
		return committed != nil && (current == nil || current.Table.ID != committed.Table.ID)
	}) {
		return catalog.ErrTableChanged
	}
	return nil
}

// isSnapshotStale reports whether tessel.max_staleness applies to a transaction that has passed checkWritable.
func (x *execution) isSnapshotStale() bool {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	transaction := x.session.transaction.buffer.Transaction // It is nil in the validation that follows a commit.
	return transaction != nil && transaction.IsReadOnly()
}

func (s *Session) setLastValue(sequence *catalog.Relation, value int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
	if err := x.requirePrivileges(requirement{relation: sequence, privileges: privilege.Update}); err != nil {
		return err
	}
	return x.setValueUnchecked(sequence, value, isCalled)
}

func (x *execution) setValueUnchecked(sequence *catalog.Relation, value int64, isCalled bool) error {
	if x.isSuspendable {
		return sqlerror.Unsupported("setval() in a cursor")
	}
	if err := x.checkWritable("setval()"); err != nil {
		return err
	}
	if x.isSnapshotStale() {
		return catalog.ErrTableChanged // The rerun has a fresh snapshot, and can write.
	}
	x.returnSequenceValues()
	editor := x.Cluster().Catalog.NewEditor(x.ctx, x.session.transaction.buffer.Transaction, x.snapshot)
	t := &x.session.transaction
	x.session.mu.Lock()
	callIndex, earlier := t.setvalCount, t.initial.setvalResults[t.setvalCount]
	t.setvalCount++
	x.session.mu.Unlock()
	setval, err := editor.SetSequenceValue(x.ctx, *cmp.Or(x.findRestart(sequence), sequence), value, isCalled, earlier)
	if err != nil {
		return err
	}
	if isCalled {
		x.session.setLastValue(sequence, value)
	}
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	if x.restarts == nil {
		x.restarts = map[keys.TableID]*catalog.Relation{}
	}
	if t.initial.setvalResults == nil {
		t.initial.setvalResults = map[int]*catalog.SetvalCall{}
	}
	if t.lastSetvals == nil {
		t.lastSetvals = map[keys.TableID]*catalog.SetvalCall{}
	}
	x.restarts[sequence.ID], t.initial.setvalResults[callIndex], t.lastSetvals[sequence.ID] = setval.Relation, setval, setval
	return nil
}

// hasLastingCall reports whether node or one of its inputs calls setval or a function of advisory locks for a row.
func hasLastingCall(node *plan.Node) bool {
	return slices.ContainsFunc(node.Inputs, hasLastingCall) || slices.ContainsFunc(append(slices.Concat(node.Rows...), node.ListExpressions()...), func(e *expr.Expr) bool {
		return e.Contains(func(e *expr.Expr) bool {
			return e.Kind == expr.KindCall && (e.Function.Name == "setval" || planner.IsAdvisoryFunction(e.Function.Name))
		})
	})
}

// findRestart returns the definition of sequence after the statement's last setval, or nil.
func (x *execution) findRestart(sequence *catalog.Relation) *catalog.Relation {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	return x.restarts[sequence.ID]
}

// restartSequences applies setval as a change of the catalog, so that every gateway notices it.
func (x *execution) restartSequences() error {
	return x.editCatalogUnchecked("setval()", func(editor *catalog.Editor) error {
		for _, id := range slices.Sorted(maps.Keys(x.restarts)) {
			if err := editor.Put(*x.restarts[id]); err != nil {
				return err
			}
		}
		return nil
	})
}

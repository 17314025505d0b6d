package session

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// A statement enforces its foreign keys after its last row. A new reference locks the parent's entry in a unique index,
// which whoever removes the key locks exclusively before it searches for referring rows.

const foreignKeyCommand = "a foreign key check"

// foreignKeyState is the part of a transaction that a savepoint copies. Its slices only grow, or are replaced.
type foreignKeyState struct {
	// references has the index entries that the commit verifies.
	references []keys.Key
	// deferred has the events whose checks are left for the commit.
	deferred []foreignkey.Event
	modes    []constraintMode
}

// listRelatedTables is that of the snapshot for write.
func (x *execution) listRelatedTables(target *catalog.Relation, write *planner.Write) []*catalog.Relation {
	return x.snapshot.ListRelatedTables(target, write.Kind != planner.Insert || write.OnConflict != nil && len(write.OnConflict.AssignedColumns) > 0)
}

// trackChanges makes writer record its rows for enforceForeignKeys. A replica and a rewrite repeat rows that have been checked.
func (x *execution) trackChanges(writer *dml.Writer) error {
	writer.References = x.session.transaction.foreignKeys.references // The commit verifies them even if their key has been dropped.
	foreignKeys := x.snapshot.ListForeignKeys(writer.Table.ID)
	if len(foreignKeys) == 0 || x.session.isReplica || x.isRewrite {
		return nil
	}
	for _, related := range x.listRelatedTables(writer.Table, writer.Write) {
		if err := x.beginWrite(foreignKeyCommand, related); err != nil {
			return err
		}
	}
	changes := &foreignkey.Changes{
		Table: writer.Table, Partitioned: x.snapshot.GetPartitioned(writer.Table), Keys: foreignKeys, Storage: &x.session.foreignKeyValues,
	}
	x.changes, writer.RecordChange = append(x.changes, changes), changes.Record
	return nil
}

// enforceForeignKeys follows the writes of a statement. It performs all actions, and those that they cause, before the checks.
// As in PostgreSQL, the references of one part of a WITH are checked before the actions of a later part, which could remove them.
func (x *execution) enforceForeignKeys() error {
	t := &x.session.transaction
	var checks []foreignkey.Event
	// A reference is certain to be still there if only one write has run.
	isOnlyWrite := len(x.changes) == 1
	for partCount := len(x.changes); len(x.changes) > 0; x.changes, partCount = x.changes[1:], partCount-1 {
		events, err := x.changes[0].ListEvents()
		if err == nil && partCount > 0 && slices.ContainsFunc(events, func(event foreignkey.Event) bool { return catalog.WritesChildren(event.GetAction()) }) {
			checks, err = x.checkReferences(checks)
		}
		if err != nil {
			return err
		}
		for _, event := range events {
			action := event.GetAction()
			if catalog.WritesChildren(action) {
				isOnlyWrite = false
				if err := x.runAction(event); err != nil {
					return err
				}
			}
			switch {
			case action == schema.NoAction && t.foreignKeys.isDeferred(event.Key):
				t.foreignKeys.deferred = append(t.foreignKeys.deferred, event)
			case event.NeedsCheck():
				checks = append(checks, event)
			}
		}
	}
	for _, event := range checks {
		if err := x.checkEvent(event, isOnlyWrite); err != nil {
			return err
		}
	}
	return nil
}

// checkReferences checks those of events that are new references, and returns the others.
func (x *execution) checkReferences(events []foreignkey.Event) (others []foreignkey.Event, _ error) {
	for _, event := range events {
		if event.Kind != foreignkey.Referenced {
			others = append(others, event)
		} else if err := x.checkEvent(event, false); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// runAction performs the action of event, which writes the child.
func (x *execution) runAction(event foreignkey.Event) error {
	writeChildren := func(values [][]types.Datum) (err error) {
		if len(values) > 0 {
			_, err = x.runForeignKeyQuery(foreignkey.NewActionQuery(event, values))
		}
		return err
	}
	if err := writeChildren(event.Values); err != nil {
		return err
	}
	return x.session.foreignKeyValues.VisitSpilled(event, writeChildren)
}

// checkEvent fails if a child row has one of the values of event and the parent has not, or for RESTRICT regardless of the parent.
func (x *execution) checkEvent(event foreignkey.Event, isOnlyWrite bool) error {
	if err := x.checkValues(event, event.Values, isOnlyWrite, nil); err != nil || len(event.Spilled) == 0 {
		return err
	}
	var staging *txn.ChangeStaging
	if event.Kind == foreignkey.Referenced {
		staging = x.session.transaction.buffer.NewReferenceStaging()
	}
	return x.session.foreignKeyValues.VisitSpilled(event, func(values [][]types.Datum) error { return x.checkValues(event, values, isOnlyWrite, staging) })
}

// checkValues is checkEvent for eventValues. staging is that of lockParents.
func (x *execution) checkValues(event foreignkey.Event, eventValues [][]types.Datum, isOnlyWrite bool, staging *txn.ChangeStaging) (err error) {
	const queryValueCount = 16 * vector.BatchSize
	key, zone := event.Key, x.settings.TimeZone
	for values := range slices.Chunk(eventValues, queryValueCount) {
		if event.GetAction() != schema.Restrict {
			if values, err = x.lockParents(key, values, staging); err != nil {
				return err
			} else if len(values) == 0 {
				continue
			}
		}
		if event.Kind != foreignkey.Referenced || !isOnlyWrite {
			if values, err = x.runForeignKeyQuery(foreignkey.NewChildQuery(key, values)); err != nil {
				return err
			}
		}
		if len(values) > 0 && event.Kind == foreignkey.Referenced {
			return foreignkey.NewMissingParentError(key, values[0], zone)
		} else if len(values) > 0 {
			return foreignkey.NewReferencedError(key, values[0], zone)
		}
	}
	return nil
}

// lockParents keeps those of values that the parent has from being removed until the transaction ends, and returns the others.
// With a staging, most of them then take no memory.
func (x *execution) lockParents(key *catalog.ForeignKey, values [][]types.Datum, staging *txn.ChangeStaging) (missing [][]types.Datum, err error) {
	t, index := &x.session.transaction, foreignkey.FindIndex(key)
	if index == nil || t.snapshot.IsNewTable(key.Parent) || !t.snapshot.WithoutUncommittedChanges().HasDefinitions([]*catalog.Relation{key.Parent}) {
		return x.lockParentRows(key, values)
	}
	if staging != nil {
		unstagedIndexes, err := t.buffer.StageReferences(x.ctx, staging, foreignkey.EncodeEntryKeys(key, index, values))
		if err != nil {
			return nil, err
		}
		unstaged := make([][]types.Datum, len(unstagedIndexes))
		for i, valueIndex := range unstagedIndexes {
			unstaged[i] = values[valueIndex]
		}
		values = unstaged
	}
	for chunk := range slices.Chunk(values, vector.BatchSize) {
		entryKeys := foreignkey.EncodeEntryKeys(key, index, chunk)
		exists, err := t.buffer.LockReferences(x.ctx, entryKeys)
		if err != nil {
			return nil, err
		}
		for i := range chunk {
			if exists[i] {
				t.foreignKeys.references = append(t.foreignKeys.references, entryKeys[i])
			} else {
				missing = append(missing, chunk[i])
			}
		}
	}
	return missing, nil
}

// lockParentRows is lockParents with FOR SHARE, for a parent whose index entries cannot be used.
func (x *execution) lockParentRows(key *catalog.ForeignKey, values [][]types.Datum) (missing [][]types.Datum, err error) {
	rows, err := x.runForeignKeyQuery(foreignkey.NewParentQuery(key, values))
	found := make(map[string]bool, len(rows))
	for _, row := range rows {
		found[foreignkey.EncodeValues(key, row)] = true
	}
	return slices.DeleteFunc(slices.Clone(values), func(row []types.Datum) bool { return found[foreignkey.EncodeValues(key, row)] }), err
}

// newNestedExecution returns an execution of query, with its plan, inside the statement. It needs no privileges.
func (x *execution) newNestedExecution(query foreignkey.Query) (*execution, error) {
	parsed, err := parser.Parse(query.Text)
	if err != nil {
		return nil, err
	}
	nested := &execution{
		session: x.session, ctx: x.ctx, snapshot: x.session.transaction.snapshot, hasSnapshot: true, privileges: x.privileges,
		call: call{prepared: &Prepared{statement: newStatement(parsed[0], query.ParameterTypes)}, parameters: query.Parameters, settings: x.settings},
	}
	nested.environment = expr.Environment{
		Monitor: x.environment.Monitor, Parameters: query.Parameters, TimeZone: x.environment.TimeZone, DateOrder: x.environment.DateOrder, Session: x,
	}
	nested.startClock()
	nested.plan, err = x.session.engine.getPlan(x.ctx, nested.prepared.statement, nested.snapshot, storedPath)
	if err == nil && nested.plan.target != nil {
		nested.environment.Session = x.getOwnerState(nested.plan.target)
	}
	return nested, err
}

// runForeignKeyQuery returns the rows of query. At READ COMMITTED it sees every commit that a lock of the transaction has followed.
// Otherwise the commit of a removed key fails if a reference to it has committed since the snapshot.
func (x *execution) runForeignKeyQuery(query foreignkey.Query) (rows [][]types.Datum, err error) {
	transaction := x.session.transaction.buffer.Transaction
	if err := transaction.LockIncrementedRows(x.ctx); err != nil {
		return nil, err
	}
	if transaction.IsSnapshotBehind() && hasStatementSnapshots(x.settings) {
		if err := x.session.moveSnapshot(x.ctx, transaction.GetLockTS()); err != nil {
			return nil, err
		}
	}
	nested, err := x.newNestedExecution(query)
	if err != nil {
		return nil, err
	}
	nested.sink, nested.isNested = nested.collectRows(&rows), true
	_, err = nested.runPlan(nested.plan, nil)
	x.changes = append(x.changes, nested.changes...)
	return rows, err
}

// releaseForeignKeyMemory follows each statement and transaction. The values of deferred checks stay charged.
func (s *Session) releaseForeignKeyMemory() {
	if len(s.transaction.foreignKeys.deferred) == 0 {
		s.foreignKeyValues.Memory.Clear()
	}
}

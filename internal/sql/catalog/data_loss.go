package catalog

import (
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
)

// An abandonment lists the tables that may lack acknowledged writes. Such a table may hold parts of transactions, and
// its indexes may disagree with its rows. If the catalog is among them, that is true of each table: its definition may be
// older than its rows. No statement uses the table until its definition names that abandonment as accepted.

// FindDataLoss returns the last abandonment that may have lost writes of table and has not been accepted, or nil.
func (c *Catalog) FindDataLoss(table *schema.Table) *protocol.Abandonment {
	return findDataLoss(c.meta.GetAbandonmentLog(), table.AcceptedEpoch, table.ListStorageIDs)
}

// findDataLoss returns the last abandonment of log after afterEpoch that may have lost writes of the catalog or under one of some key prefixes, or nil.
func findDataLoss(log *protocol.AbandonmentLog, afterEpoch uint64, listStorageIDs func() []keys.TableID) *protocol.Abandonment {
	for _, abandonment := range slices.Backward(log.GetAbandonments()) {
		if abandonment.Epoch <= afterEpoch {
			break
		}
		isLost := func(id keys.TableID) bool { return abandonment.MayHaveLost(keys.TableSpan(id)) }
		if abandonment.MayHaveLostCatalog() || slices.ContainsFunc(listStorageIDs(), isLost) {
			return abandonment
		}
	}
	return nil
}

// CheckTableIntact fails if table, which may be nil, has a data loss that has not been accepted.
func (c *Catalog) CheckTableIntact(table *schema.Table) error {
	if table == nil || c.FindDataLoss(table) == nil {
		return nil
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %q may have lost writes when a node was abandoned or the catalog repaired: "+
		"restore a backup, or run ALTER TABLE ... SET (accept_data_loss)", table.FormatName()).
		WithHint("It may hold parts of transactions. The statement rebuilds its indexes; tessel.data_loss lists all such tables and sequences.")
}

// NeedsOperator reports whether relation is a table or a sequence that fails because of a data loss.
func (c *Catalog) NeedsOperator(relation *Relation) bool {
	return relation.Table != nil && c.FindDataLoss(relation.Table) != nil || relation.Sequence != nil && !c.isSequenceIntact(relation.Sequence)
}

// getTimeline returns 0, or the timeline of the last abandonment that may have lost writes of the catalog, which is a time in seconds.
func (s *services) getTimeline() uint64 {
	for _, abandonment := range slices.Backward(s.meta.GetAbandonmentLog().GetAbandonments()) {
		if abandonment.MayHaveLostCatalog() {
			return abandonment.Epoch >> protocol.TimelineBits
		}
	}
	return 0
}

// recordIntactTable sets the AcceptedEpoch of a definition that is about to be stored, unless it keeps rows with a data
// loss. Its new key prefixes may lie in the lost spans.
func (e *Editor) recordIntactTable(definition *Relation) {
	previous, table := e.snapshot.byID[definition.ID], definition.Table
	if table != nil && (previous == nil || previous.Table.ID != table.ID ||
		findDataLoss(e.abandonmentLog, previous.Table.AcceptedEpoch, previous.Table.ListStorageIDs) == nil) {
		definition.Table = new(*table)
		definition.Table.AcceptedEpoch = e.abandonmentLog.GetLastEpoch()
	}
}

// CheckColumnIDsKnown precedes the addition of a column to table. Its rows may have fields of lost columns.
func (e *Editor) CheckColumnIDsKnown(table *schema.Table) error {
	if e.snapshot.MapKeyPrefixes()[table.ID] == nil {
		return nil
	}
	return e.catalog.CheckTableIntact(table)
}

// AcceptDataLoss changes table so that statements use it again, and reports whether it had a loss. The caller must
// then build its indexes anew, and validate its constraints.
func (e *Editor) AcceptDataLoss(table *schema.Table) (hadLoss bool, err error) {
	if findDataLoss(e.abandonmentLog, table.AcceptedEpoch, table.ListStorageIDs) == nil {
		return false, nil
	} else if e.catalog.getTimeline() > table.AcceptedEpoch>>protocol.TimelineBits {
		err = e.skipLostColumnIDs(table)
	}
	table.AcceptedEpoch = e.abandonmentLog.GetLastEpoch()
	return true, err
}

// InvalidateForeignKeys makes each valid foreign key from or to a table that mayLackRows NOT VALID, and passes a message about it to report.
// A validation could not replace this: the key's other table may be unreadable until its own acceptance or repair.
func (e *Editor) InvalidateForeignKeys(mayLackRows func(*Relation) bool, report func(message string)) error {
	for _, key := range e.snapshot.ListAllForeignKeys() {
		if key.IsNotValid || !slices.ContainsFunc(e.snapshot.AddPartitions([]*Relation{key.Child, key.Parent}), mayLackRows) {
			continue
		}
		if err := e.InvalidateForeignKey(key, report); err != nil {
			return err
		}
	}
	return nil
}

// InvalidateForeignKey makes key NOT VALID unless it is so or has been dropped, and passes a message about it to report.
func (e *Editor) InvalidateForeignKey(key *ForeignKey, report func(message string)) error {
	current := e.snapshot.LookupID(key.Child.ID)
	if current == nil {
		return nil
	}
	index := slices.IndexFunc(current.Table.ForeignKeys, func(other schema.ForeignKey) bool { return other.Number == key.Number && !other.IsNotValid })
	if index < 0 {
		return nil
	}
	child := *current
	child.Table = child.Table.Clone()
	child.Table.ForeignKeys[index].IsNotValid = true
	if err := e.Put(child); err != nil {
		return err
	}
	report(fmt.Sprintf("foreign key %q of table %q is now NOT VALID: check it with ALTER TABLE ... VALIDATE CONSTRAINT", key.Name, child.FormatName()))
	return nil
}

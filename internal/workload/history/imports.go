package history

import (
	"context"
	"strings"
)

const (
	maxImportRowCount = 100
	// stageAllSQL makes the transaction's further statements take the path of one of any size.
	stageAllSQL = "SET LOCAL tessel.staging_threshold = 1"
)

// importRows stages the missing rows of a part of block, or deletes that part if it is full. It may first stage
// other values and roll back to a savepoint. Afterwards it changes one of the staged rows, and reads them.
func (t *transaction) importRows(ctx context.Context, block idRange) error {
	first := block.first + t.random.Int64N(block.last-block.first+1)
	ids := idRange{first, min(first+t.random.Int64N(maxImportRowCount), block.last)}
	deletions, err := t.beginRangeWrite(ctx, ids, mutation{kind: mutationDelete})
	if err != nil {
		return err
	}
	if err := t.execute(ctx, stageAllSQL); err != nil {
		return err
	}
	if int64(len(deletions)) > ids.last-ids.first {
		return t.sendRangeWrite(ctx, deletions, deleteRangeSQL, ids.first, ids.last)
	}
	isStored := map[int64]bool{}
	for _, deletion := range deletions {
		isStored[deletion.row.id] = true
	}
	drawRows := func() (rows []row) {
		for id := ids.first; id <= ids.last; id++ {
			if !isStored[id] {
				rows = append(rows, t.drawRow(id))
			}
		}
		return rows
	}
	rows := drawRows()
	keptCount := t.random.IntN(len(rows))
	if err := t.copyRows(ctx, rows[:keptCount]); err != nil {
		return err
	}
	if t.random.IntN(2) == 0 {
		if err := t.copyAndRollBack(ctx, drawRows()[keptCount:]); err != nil {
			return err
		}
	}
	rows[keptCount].note += strings.Repeat(".", t.random.IntN(t.options.LargeNoteSize))
	if err := t.copyRows(ctx, rows[keptCount:]); err != nil {
		return err
	}
	if err := t.sendMutation(ctx, t.drawMutation(rows[t.random.IntN(len(rows))].id, mutationUpdate, mutationAdd, mutationDelete)); err != nil {
		return err
	}
	_, err = t.readRows(ctx, newRangeQuery(ids))
	return err
}

func (t *transaction) copyAndRollBack(ctx context.Context, rows []row) error {
	mutationCount := len(t.mutations)
	if err := t.execute(ctx, "SAVEPOINT before_copy"); err != nil {
		return err
	}
	if err := t.copyRows(ctx, rows); err != nil {
		return err
	}
	t.mutations = t.mutations[:mutationCount]
	return t.execute(ctx, "ROLLBACK TO before_copy")
}

package session

import (
	"cmp"
	"fmt"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// stepResults is the state of a statement with a data-modifying WITH. Its parts read one pinned snapshot.
type stepResults struct {
	// rows has the tables of planner.WithSchema.
	rows   []stepRows
	hasRun []bool
	memory admission.MemoryAccount
	// source is that of the statement, or nil.
	source *pinnedSnapshot
	// sharedIDs has the tables, by getRootID, that several parts write, unless all of those only insert.
	sharedIDs []keys.TableID
}

// stepRows is the result of a step: the first rows in memory, and the rest in a file.
type stepRows struct {
	first   [][]types.Datum
	file    *spill.File
	batches []spilledBatch
}

type spilledBatch struct {
	extent      spill.Extent
	columnTypes []types.Type
}

// newStepSink returns the receiver of rows.
func (x *execution) newStepSink(rows *stepRows) func(*vector.Batch) error {
	memory, directory := &x.steps.memory, x.session.engine.config.SpillDirectory
	keepRows := collectRows(memory, &rows.first)
	return func(batch *vector.Batch) (err error) {
		if rows.file == nil {
			if directory == nil || memory.GetUsed() < min(x.settings.StagingThreshold, memory.Limit/4) {
				return keepRows(batch)
			} else if rows.file, err = directory.Create(); err != nil {
				return err
			}
		}
		var spilled spilledBatch
		for _, column := range batch.Columns {
			spilled.columnTypes = append(spilled.columnTypes, column.Type)
		}
		spilled.extent, err = rows.file.Append(batch.AppendEncoded(nil))
		rows.batches = append(rows.batches, spilled)
		return err
	}
}

func (r *stepRows) visitRows(visit func([]types.Datum) error) error {
	if err := exec.VisitRows(r.first, visit); err != nil {
		return err
	}
	return exec.VisitRows(r.batches, func(batch spilledBatch) error { return r.file.VisitRows(batch.extent, batch.columnTypes, visit) })
}

// getRootID returns the ID of table, or of the table of which it is a partition.
func getRootID(table *catalog.Relation) keys.TableID { return cmp.Or(table.GetParentID(), table.ID) }

// listSharedTables returns the sharedIDs of planned.
func (x *execution) listSharedTables(planned *cachedPlan) (sharedIDs []keys.TableID) {
	onlyInserts := map[keys.TableID]bool{}
	for _, part := range append(slices.Clone(planned.Steps), planner.Step{Statement: planned.Statement}) {
		if part.Write == nil {
			continue
		}
		id := getRootID(x.snapshot.LookupTable(part.Write.Table))
		if hasOnlyInserts, isWritten := onlyInserts[id]; !isWritten {
			onlyInserts[id] = isPlainInsert(part.Write)
		} else if !hasOnlyInserts || !isPlainInsert(part.Write) {
			sharedIDs = append(sharedIDs, id)
		}
	}
	return sharedIDs
}

// sharesTable reports whether another part looks for the writes to table in the write buffer. r may be nil.
func (r *stepResults) sharesTable(table *catalog.Relation) bool {
	return r != nil && slices.Contains(r.sharedIDs, getRootID(table))
}

// getSource returns the source if part reads it, and otherwise nil.
func (r *stepResults) getSource(part *planner.Statement) *pinnedSnapshot {
	if part.ReadsSource {
		return r.source
	}
	return nil
}

// runWithSteps runs the statement after the steps that it reads. As in PostgreSQL, the other writes follow in reverse order.
func (x *execution) runWithSteps(planned *cachedPlan, statistics *exec.Statistics) (tag CommandTag, err error) {
	x.steps = &stepResults{rows: make([]stepRows, len(planned.Steps)), hasRun: make([]bool, len(planned.Steps)), sharedIDs: x.listSharedTables(planned)}
	x.steps.memory.Pool, x.steps.memory.Limit = x.session.engine.config.Memory, x.settings.QueryMemoryLimit
	x.steps.source, x.source = x.source, nil
	x.pinned = &pinnedSnapshot{rows: x.freezeRows(), catalog: x.snapshot}
	x.source = x.steps.getSource(planned.Statement)
	defer func() {
		x.steps.memory.Clear()
		for _, rows := range x.steps.rows {
			rows.file.Close()
		}
		x.source, x.steps, x.pinned = x.steps.source, nil, nil
	}()
	if err := x.runSteps(planned, planned.Inputs); err != nil {
		return tag, err
	}
	tag, err = x.runWriteOrSelect(planned, statistics)
	for index, step := range slices.Backward(planned.Steps) {
		if err == nil && step.Write != nil {
			err = x.runSteps(planned, []int{index})
		}
	}
	return tag, err
}

// runSteps runs those of the steps at indexes that have not run, after their inputs.
func (x *execution) runSteps(planned *cachedPlan, indexes []int) error {
	for _, index := range indexes {
		step := planned.Steps[index]
		if x.steps.hasRun[index] {
			continue
		}
		x.steps.hasRun[index] = true
		if err := x.runSteps(planned, step.Inputs); err != nil {
			return err
		}
		nested, stepPlan := *x, *planned
		stepPlan.Statement, stepPlan.target, stepPlan.vectorNodeCount, stepPlan.clockReadings = step.Statement, nil, step.Query.CountVectorNodes(), step.Query.ListClockReadings()
		if step.Write != nil {
			stepPlan.target = x.snapshot.LookupTable(step.Write.Table)
		}
		nested.outcome, nested.cursor, nested.isNested, nested.changes = outcome{}, nil, true, nil
		nested.plan, nested.source = &stepPlan, x.steps.getSource(step.Statement)
		nested.sink = x.newStepSink(&x.steps.rows[index])
		nested.prepared = &Prepared{statement: &statement{Statement: x.prepared.statement.Statement}} // Its plan has a history of its own.
		_, err := nested.runPlan(&stepPlan, nil)
		if x.changes = append(x.changes, nested.changes...); err != nil {
			return err
		}
	}
	return nil
}

// explainSteps returns the lines of EXPLAIN for the steps of planned.
func explainSteps(planned *planner.Statement, reserve func(sizeBytes int) bool) (lines []string) {
	for index, step := range planned.Steps {
		lines = append(lines, fmt.Sprintf("WITH item %s.%d", planner.WithSchema, index))
		for _, line := range explainPlan(&cachedPlan{Statement: step.Statement}, nil, reserve) {
			lines = append(lines, "  "+line)
		}
	}
	return lines
}

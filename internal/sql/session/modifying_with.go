package session

import (
	"fmt"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// stepResults is the state of a statement with a data-modifying WITH. Its parts read one pinned snapshot.
type stepResults struct {
	// rows has the tables of planner.WithSchema.
	rows   [][][]types.Datum
	hasRun []bool
	memory admission.MemoryAccount
	// source is that of the statement, or nil.
	source *pinnedSnapshot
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
	x.steps = &stepResults{rows: make([][][]types.Datum, len(planned.Steps)), hasRun: make([]bool, len(planned.Steps))}
	x.steps.memory.Pool, x.steps.memory.Limit = x.session.engine.config.Memory, x.settings.QueryMemoryLimit
	x.steps.source, x.source = x.source, nil
	x.pinned = &pinnedSnapshot{rows: x.freezeRows(), catalog: x.snapshot}
	x.source = x.steps.getSource(planned.Statement)
	defer func() {
		x.steps.memory.Clear()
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
		nested.sink = collectRows(&x.steps.memory, &x.steps.rows[index])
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

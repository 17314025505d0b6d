package session

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/plan"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const explainColumnName = "QUERY PLAN"

// parseExplainOptions reports whether the statement is to be run.
func parseExplainOptions(options []*pg.Node) (isAnalyzed bool, err error) {
	for _, node := range options {
		option := node.GetDefElem()
		text, err := parser.FormatBoolOption(option)
		if err != nil {
			return false, err
		} else if option.Defname == "format" && text == "text" {
			continue
		}
		// The output is always as detailed as it can be, and has no costs.
		value, err := types.ParseText(types.Bool, text, time.UTC)
		if err != nil || !slices.Contains([]string{"analyze", "verbose", "costs", "timing", "summary"}, option.Defname) {
			return false, sqlerror.Unsupported("the EXPLAIN option %s %s", strings.ToUpper(option.Defname), text)
		}
		if option.Defname == "analyze" {
			isAnalyzed = value.Bool()
		}
	}
	return isAnalyzed, nil
}

func (x *execution) runExplain(node *pg.ExplainStmt) error {
	isAnalyzed, err := parseExplainOptions(node.Options)
	if err != nil {
		return err
	}
	planned, err := x.getPlan()
	if err != nil {
		return err
	}
	var annotate func(*plan.Node) []string
	var summary []string
	if isAnalyzed {
		if planned.isRestricted {
			return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: EXPLAIN ANALYZE needs SELECT on the tables of a view that hides rows")
		}
		statistics, startTime := &exec.Statistics{}, time.Now()
		x.sink, annotate = discardRows, statistics.Annotate
		if _, err := x.runPlan(planned, statistics); err != nil {
			return err
		}
		x.sink = nil
		summary = []string{
			fmt.Sprintf("Read Timestamp: %d", x.session.lastReadTS),
			fmt.Sprintf("Execution Time: %.3f ms", float64(time.Since(startTime))/float64(time.Millisecond)),
		}
	}
	memory := admission.MemoryAccount{Pool: x.session.engine.config.Memory}
	defer memory.Clear()
	reserve := func(sizeBytes int) bool {
		if err == nil {
			err = cmp.Or(memory.Resize(memory.GetUsed()+int64(sizeBytes)), context.Cause(x.ctx))
		}
		return err == nil
	}
	lines := slices.Concat(explainPlan(planned, annotate, reserve), explainSteps(planned.Statement, reserve), summary)
	if err != nil {
		return err
	}
	return x.returnTextRows(listTextColumns(explainColumnName), slices.Collect(slices.Chunk(lines, 1)))
}

func explainPlan(planned *cachedPlan, annotate func(*plan.Node) []string, reserve func(sizeBytes int) bool) (lines []string) {
	var indent string
	if write := planned.Write; write != nil {
		command := writeCommands[write.Kind]
		lines, indent = []string{command[:1] + strings.ToLower(command[1:]) + " on " + write.Table.Name}, "  "
		if write.Point != nil {
			return append(lines, indent+"By primary key")
		}
		if write.Rows != nil {
			return append(lines, fmt.Sprintf("%sValues: %d rows", indent, len(write.Rows)))
		}
	}
	for _, line := range plan.ExplainWithinBudget(planned.Query, annotate, reserve) {
		lines = append(lines, indent+line)
	}
	return lines
}

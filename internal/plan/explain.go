package plan

import (
	"fmt"
	"slices"
	"strings"

	"tessel/internal/expr"
)

// Explain returns the lines of EXPLAIN. annotate is nil, or returns the lines that
// EXPLAIN ANALYZE adds to a node.
func Explain(root *Node, annotate func(*Node) []string) []string {
	return ExplainWithinBudget(root, annotate, func(int) bool { return true })
}

// ExplainWithinBudget is Explain that passes the size of each text to reserve: a plan shares a constant that
// its lines repeat. Once reserve returns false, the result is incomplete.
func ExplainWithinBudget(root *Node, annotate func(*Node) []string, reserve func(sizeBytes int) bool) []string {
	return explainer{annotate: annotate, reserve: reserve}.explain(root).lines
}

type explainer struct {
	annotate func(*Node) []string
	reserve  func(sizeBytes int) bool
	// leafInputs holds the later inputs of the enclosing Gather or Stage.
	leafInputs []*Node
}

// description is the text of a subtree and the names of its output columns.
type description struct {
	lines   []string
	columns columnNames
	reserve func(sizeBytes int) bool
}

func (d *description) setTitle(format string, arguments ...any) {
	d.lines = []string{fmt.Sprintf(format, arguments...)}
}

func (d *description) addProperty(name string, values ...string) {
	if !d.reserve(0) {
		return
	}
	if text := strings.Join(values, ", "); text != "" && d.reserve(len(text)) {
		d.lines = append(d.lines, "  "+name+": "+text)
	}
}

// explain prints the input of a Broadcast or an Exchange below that node, where its rows are used.
func (e explainer) explain(node *Node) description {
	inputNodes := node.Inputs
	switch node.Kind {
	case KindGather, KindStage:
		inputNodes, e.leafInputs = node.Inputs[:1], node.Inputs[1:]
	case KindBroadcast, KindExchange:
		inputNodes = e.leafInputs[node.Index : node.Index+1]
	}
	var inputLines []string
	inputs := make([]columnNames, len(inputNodes))
	for i, inputNode := range inputNodes {
		input := e.explain(inputNode)
		inputs[i] = input.columns
		inputLines = append(inputLines, "  -> "+input.lines[0])
		for i := 1; i < len(input.lines) && e.reserve(0); i++ {
			inputLines = append(inputLines, "     "+input.lines[i])
		}
	}
	d := description{reserve: e.reserve}
	if len(inputs) == 0 {
		d.describeLeaf(node)
	} else {
		d.describeOperator(node, inputs)
	}
	if e.annotate != nil {
		for _, line := range e.annotate(node) {
			d.lines = append(d.lines, "  "+line)
		}
	}
	d.lines = append(d.lines, inputLines...)
	return d
}

func (d *description) describeLeaf(node *Node) {
	for i := range node.Types {
		d.columns = append(d.columns, fmt.Sprintf("column%d", i+1))
	}
	switch node.Kind {
	case KindScan, KindGet:
		d.describeScan(node)
	case KindVirtualScan:
		d.setTitle("Virtual Scan on %s.%s", node.VirtualScan.SchemaName, node.VirtualScan.Table.Name)
		for i, ordinal := range node.VirtualScan.Columns {
			d.columns[i] = node.VirtualScan.Table.Columns[ordinal].Name
		}
	case KindTableFunction:
		d.setTitle("Function Scan on %s", d.formatCall(nil, string(node.TableFunction), node.Expressions))
		d.columns[0] = string(node.TableFunction)
	case KindWorkTable:
		d.setTitle("Work Table %d", node.Index)
	default:
		d.setTitle("Values (rows=%d)", len(node.Rows))
	}
}

func (d *description) describeScan(node *Node) {
	scan := node.Scan
	var tableColumns, keyColumns columnNames
	for _, column := range scan.Table.Columns {
		tableColumns = append(tableColumns, column.Name)
	}
	for _, ordinal := range scan.Table.PrimaryKey {
		keyColumns = append(keyColumns, tableColumns[ordinal])
	}
	for i, ordinal := range scan.Columns {
		d.columns[i] = tableColumns[ordinal]
	}
	switch {
	case node.Kind == KindGet:
		d.setTitle("Get on %s", scan.Table.Name)
	case scan.IsReverse:
		d.setTitle("Reverse Scan on %s", scan.Table.Name)
	case scan.IsOrdered:
		d.setTitle("Ordered Scan on %s", scan.Table.Name)
	default:
		d.setTitle("Scan on %s", scan.Table.Name)
	}
	d.addProperty("Columns", d.columns...)
	for _, keyRange := range scan.Ranges {
		d.addProperty("Key Range", d.formatRange(keyColumns, keyRange))
	}
	if scan.Partitions != nil {
		d.describePartitions(scan.Partitions)
	}
	d.addProperty("Filter", d.format(tableColumns, scan.Filter))
}

func (d *description) describeOperator(node *Node, inputs []columnNames) {
	input := inputs[0]
	d.columns = input
	d.setTitle("%s", getTitle(node))
	switch node.Kind {
	case KindProject:
		d.columns = d.formatAll(input, node.Expressions)
		d.addProperty("Output", d.columns...)
	case KindDistinct, KindExchange:
		d.addProperty("Key", d.formatAll(input, node.Expressions)...)
	case KindAggregate:
		d.columns = d.formatAll(input, node.Aggregate.GroupBy)
		d.addProperty("Group Key", d.columns...)
		for _, call := range node.Aggregate.Calls {
			d.columns = append(d.columns, d.formatAggregate(input, string(call.Function), call))
		}
		d.addProperty("Aggregates", d.columns[len(node.Aggregate.GroupBy):]...)
	case KindJoin, KindApply:
		d.describeJoin(node, input, inputs[1])
	case KindWindow:
		d.addProperty("Partition Key", d.formatAll(input, node.Window.PartitionBy)...)
		d.addProperty("Sort Key", d.formatSortKeys(input, node.Window.OrderBy)...)
		d.columns = slices.Clone(input)
		for _, call := range node.Window.Calls {
			d.columns = append(d.columns, d.formatAggregate(input, string(call.WindowFunction)+string(call.Function), call.AggregateCall))
		}
		d.addProperty("Functions", d.columns[len(input):]...)
		d.addProperty("Rank Limit", d.format(input, node.Window.RankLimit))
	default:
		d.addProperty("Filter", d.format(input, node.Filter))
		d.addProperty("Sort Key", d.formatSortKeys(input, node.SortKeys)...)
		if node.Limit != nil {
			d.addProperty("Count", d.format(input, node.Limit.Count))
			d.addProperty("Offset", d.format(input, node.Limit.Offset))
		}
	}
}

func (d *description) describeJoin(node *Node, left, right columnNames) {
	join, both := node.Join, slices.Concat(left, right)
	formatKeys := func(leftKeys, rightKeys []*expr.Expr) (keys []string) {
		for i, key := range leftKeys {
			keys = append(keys, d.format(left, key)+" = "+d.format(right, rightKeys[i]))
		}
		return keys
	}
	var parameters []string
	for i, argument := range node.Expressions {
		parameters = append(parameters, fmt.Sprintf("$%d = %s", node.Index+i+1, d.format(left, argument)))
	}
	d.addProperty("Parameters", parameters...)
	d.addProperty("Key", formatKeys(join.LeftKeys, join.RightKeys)...)
	for _, alternative := range join.Alternatives {
		d.addProperty("Alternative Key", formatKeys(alternative.LeftKeys, alternative.RightKeys)...)
	}
	d.addProperty("Condition", d.format(both, join.Condition))
	d.addProperty("Mark", d.format(both, join.MarkCondition))
	if join.Kind.HasRightColumns() {
		d.columns = both
	} else if join.Kind == MarkJoin {
		d.columns = append(slices.Clone(left), "mark")
	}
}

var (
	operatorNames = [...]string{
		KindGather: "Gather", KindBroadcast: "Broadcast", KindFilter: "Filter", KindProject: "Project",
		KindAggregate: "Aggregate", KindDistinct: "Distinct", KindJoin: "Join", KindApply: "Apply", KindSort: "Sort",
		KindLimit: "Limit", KindUnionAll: "Union All", KindWindow: "Window", KindRecursiveUnion: "Recursive Union",
		KindExchange: "Exchange", KindStage: "Gather Partitions", KindSpeculation: "Speculation", KindRetry: "Retry", KindLeadingRows: "Leading Rows",
		KindCandidateKeys: "Candidate Keys",
	}
	joinKindNames = [...]string{
		InnerJoin: "Inner", LeftJoin: "Left", RightJoin: "Right", FullJoin: "Full",
		SemiJoin: "Semi", AntiJoin: "Anti", MarkJoin: "Mark", SingleJoin: "Single",
	}
	initPlanKindNames = [...]string{InitPlanScalar: "Scalar", InitPlanExists: "Exists", InitPlanArray: "Array", InitPlanRows: "Rows"}
	setOperationNames = [...]string{Intersect: "Intersect", Except: "Except"}
)

func getTitle(node *Node) string {
	var words []string
	addWord := func(condition bool, word string) {
		if condition {
			words = append(words, word)
		}
	}
	addWord(node.IsPartial(), "Partial")
	addWord(node.Kind == KindSort && node.Limit != nil, "Top-N")
	if join := node.Join; join != nil {
		hasKeys := len(join.LeftKeys)+len(join.Alternatives) > 0
		addWord(join.IsBatched, "Batched")
		addWord(join.LookupKeyCount > 0, "Lookup")
		addWord(join.LookupKeyCount == 0 && hasKeys, "Hash")
		addWord(node.Kind == KindJoin && !hasKeys, "Nested Loop")
		addWord(join.IsNullAware, "Null-Aware")
		words = append(words, joinKindNames[join.Kind])
	}
	switch node.Kind {
	case KindInitPlan:
		target := fmt.Sprintf("$%d", node.Index+1)
		if node.InitPlanKind == InitPlanRows {
			target = fmt.Sprintf("work table %d", node.Index)
		}
		words = append(words, initPlanKindNames[node.InitPlanKind], "InitPlan (sets "+target+")")
	case KindSetOperation:
		words = append(words, setOperationNames[node.SetOperation])
	case KindSpeculation:
		addWord(node.Speculation.IsStreamed, "Fallback")
		addWord(!node.Speculation.IsStreamed, operatorNames[node.Kind])
	default:
		words = append(words, operatorNames[node.Kind])
	}
	addWord(node.IsAll, "All")
	addWord(node.Join != nil && node.Join.IsBatched, fmt.Sprintf("(sets work table %d)", node.Index))
	addWord(node.Kind == KindRetry || node.Kind == KindCandidateKeys && node.Index >= 0, fmt.Sprintf("(sets $%d)", node.Index+1))
	addWord(node.HasSharedKey, "by Key Range")
	return strings.Join(words, " ")
}

// columnNames names the columns that expressions refer to.
type columnNames []string

// format returns the text of e, which is empty for nil.
func (d *description) format(n columnNames, e *expr.Expr) string {
	if e == nil || !d.reserve(0) {
		return ""
	}
	return e.Format(func(column int) string { return n[column] }, d.reserve)
}

func (d *description) formatAll(n columnNames, expressions []*expr.Expr) []string {
	texts := make([]string, len(expressions))
	for i, e := range expressions {
		texts[i] = d.format(n, e)
	}
	return texts
}

func (d *description) formatCall(n columnNames, name string, arguments []*expr.Expr) string {
	return name + "(" + strings.Join(d.formatAll(n, arguments), ", ") + ")"
}

func (d *description) formatAggregate(n columnNames, name string, call AggregateCall) string {
	arguments := strings.Join(d.formatAll(n, call.Arguments), ", ")
	if arguments == "" && call.Function == Count {
		arguments = "*"
	}
	if call.IsDistinct {
		arguments = "DISTINCT " + arguments
	}
	if len(call.OrderBy) > 0 {
		arguments += " ORDER BY " + strings.Join(d.formatSortKeys(n, call.OrderBy), ", ")
	}
	if call.Filter != nil {
		arguments += ") FILTER (WHERE " + d.format(n, call.Filter)
	}
	return name + "(" + arguments + ")"
}

func (d *description) formatSortKeys(n columnNames, keys []SortKey) []string {
	texts := make([]string, len(keys))
	for i, key := range keys {
		texts[i] = d.format(n, key.Expr)
		if key.IsDescending {
			texts[i] += " DESC"
		}
		if key.NullsFirst && !key.IsDescending {
			texts[i] += " NULLS FIRST"
		} else if !key.NullsFirst && key.IsDescending {
			texts[i] += " NULLS LAST"
		}
	}
	return texts
}

// formatRange formats keyRange over the key columns n.
func (d *description) formatRange(n columnNames, keyRange KeyRange) string {
	var conditions []string
	for i, value := range keyRange.Prefix {
		if value.Type.IsArray {
			conditions = append(conditions, n[i]+" = "+d.formatCall(n, "ANY ", keyRange.Prefix[i:i+1]))
		} else {
			conditions = append(conditions, n[i]+" = "+d.format(n, value))
		}
	}
	addBound := func(operator string, isInclusive bool, values []*expr.Expr) {
		if isInclusive {
			operator += "="
		}
		if columns := n[len(keyRange.Prefix):][:len(values)]; len(values) == 1 {
			conditions = append(conditions, columns[0]+" "+operator+" "+d.format(n, values[0]))
		} else if len(values) > 1 {
			conditions = append(conditions, "("+strings.Join(columns, ", ")+") "+operator+" "+d.formatCall(n, "", values))
		}
	}
	addBound(">", keyRange.IsLowInclusive, keyRange.Low)
	addBound("<", keyRange.IsHighInclusive, keyRange.High)
	return strings.Join(conditions, " AND ")
}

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
	e := explainer{annotate: annotate}
	return e.explain(root).lines
}

type explainer struct {
	annotate func(*Node) []string
	// leafInputs holds the later inputs of the enclosing Gather or Stage.
	leafInputs []*Node
}

// description is the text of a subtree and the names of its output columns.
type description struct {
	lines   []string
	columns columnNames
}

func (d *description) setTitle(format string, arguments ...any) {
	d.lines = []string{fmt.Sprintf(format, arguments...)}
}

func (d *description) addProperty(name string, values ...string) {
	if text := strings.Join(values, ", "); text != "" {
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
		for _, line := range input.lines[1:] {
			inputLines = append(inputLines, "     "+line)
		}
	}
	var d description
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
		d.setTitle("Function Scan on %s", columnNames(nil).formatCall(string(node.TableFunction), node.Expressions))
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
		d.addProperty("Key Range", keyColumns.formatRange(keyRange))
	}
	d.addProperty("Filter", tableColumns.format(scan.Filter))
}

func (d *description) describeOperator(node *Node, inputs []columnNames) {
	input := inputs[0]
	d.columns = input
	d.setTitle("%s", getTitle(node))
	switch node.Kind {
	case KindProject:
		d.columns = input.formatAll(node.Expressions)
		d.addProperty("Output", d.columns...)
	case KindDistinct, KindExchange:
		d.addProperty("Key", input.formatAll(node.Expressions)...)
	case KindAggregate:
		d.columns = input.formatAll(node.Aggregate.GroupBy)
		d.addProperty("Group Key", d.columns...)
		for _, call := range node.Aggregate.Calls {
			d.columns = append(d.columns, input.formatAggregate(string(call.Function), call))
		}
		d.addProperty("Aggregates", d.columns[len(node.Aggregate.GroupBy):]...)
	case KindJoin, KindApply:
		d.describeJoin(node, input, inputs[1])
	case KindWindow:
		d.addProperty("Partition Key", input.formatAll(node.Window.PartitionBy)...)
		d.addProperty("Sort Key", input.formatSortKeys(node.Window.OrderBy)...)
		d.columns = slices.Clone(input)
		for _, call := range node.Window.Calls {
			d.columns = append(d.columns, input.formatAggregate(string(call.WindowFunction)+string(call.Function), call.AggregateCall))
		}
		d.addProperty("Functions", d.columns[len(input):]...)
		d.addProperty("Rank Limit", input.format(node.Window.RankLimit))
	default:
		d.addProperty("Filter", input.format(node.Filter))
		d.addProperty("Sort Key", input.formatSortKeys(node.SortKeys)...)
		if node.Limit != nil {
			d.addProperty("Count", input.format(node.Limit.Count))
			d.addProperty("Offset", input.format(node.Limit.Offset))
		}
	}
}

func (d *description) describeJoin(node *Node, left, right columnNames) {
	join, both := node.Join, slices.Concat(left, right)
	var keys, parameters []string
	for i, key := range join.LeftKeys {
		keys = append(keys, left.format(key)+" = "+right.format(join.RightKeys[i]))
	}
	for i, argument := range node.Expressions {
		parameters = append(parameters, fmt.Sprintf("$%d = %s", node.Index+i+1, left.format(argument)))
	}
	d.addProperty("Parameters", parameters...)
	d.addProperty("Key", keys...)
	d.addProperty("Condition", both.format(join.Condition))
	d.addProperty("Mark", both.format(join.MarkCondition))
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
		KindExchange: "Exchange", KindStage: "Gather Partitions",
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
		addWord(join.LookupKeyCount > 0, "Lookup")
		addWord(join.LookupKeyCount == 0 && len(join.LeftKeys) > 0, "Hash")
		addWord(node.Kind == KindJoin && len(join.LeftKeys) == 0, "Nested Loop")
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
	default:
		words = append(words, operatorNames[node.Kind])
	}
	addWord(node.IsAll, "All")
	addWord(node.HasSharedKey, "by Key Range")
	return strings.Join(words, " ")
}

// columnNames formats expressions over named columns.
type columnNames []string

// format returns the text of e, which is empty for nil.
func (n columnNames) format(e *expr.Expr) string {
	if e == nil {
		return ""
	}
	return e.Format(func(column int) string { return n[column] })
}

func (n columnNames) formatAll(expressions []*expr.Expr) []string {
	texts := make([]string, len(expressions))
	for i, e := range expressions {
		texts[i] = n.format(e)
	}
	return texts
}

func (n columnNames) formatCall(name string, arguments []*expr.Expr) string {
	return name + "(" + strings.Join(n.formatAll(arguments), ", ") + ")"
}

func (n columnNames) formatAggregate(name string, call AggregateCall) string {
	arguments := strings.Join(n.formatAll(call.Arguments), ", ")
	if arguments == "" && call.Function == Count {
		arguments = "*"
	}
	if call.IsDistinct {
		arguments = "DISTINCT " + arguments
	}
	if len(call.OrderBy) > 0 {
		arguments += " ORDER BY " + strings.Join(n.formatSortKeys(call.OrderBy), ", ")
	}
	if call.Filter != nil {
		arguments += ") FILTER (WHERE " + n.format(call.Filter)
	}
	return name + "(" + arguments + ")"
}

func (n columnNames) formatSortKeys(keys []SortKey) []string {
	texts := make([]string, len(keys))
	for i, key := range keys {
		texts[i] = n.format(key.Expr)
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
func (n columnNames) formatRange(keyRange KeyRange) string {
	var conditions []string
	for i, value := range keyRange.Prefix {
		if value.Type.IsArray {
			conditions = append(conditions, n[i]+" = "+n.formatCall("ANY ", keyRange.Prefix[i:i+1]))
		} else {
			conditions = append(conditions, n[i]+" = "+n.format(value))
		}
	}
	addBound := func(operator string, isInclusive bool, values []*expr.Expr) {
		if isInclusive {
			operator += "="
		}
		if columns := n[len(keyRange.Prefix):][:len(values)]; len(values) == 1 {
			conditions = append(conditions, columns[0]+" "+operator+" "+n.format(values[0]))
		} else if len(values) > 1 {
			conditions = append(conditions, "("+strings.Join(columns, ", ")+") "+operator+" "+n.formatCall("", values))
		}
	}
	addBound(">", keyRange.IsLowInclusive, keyRange.Low)
	addBound("<", keyRange.IsHighInclusive, keyRange.High)
	return strings.Join(conditions, " AND ")
}

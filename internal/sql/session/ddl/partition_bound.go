package ddl

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// bindBound evaluates a FOR VALUES or DEFAULT clause. The result has no ColumnID.
func (e *Executor) bindBound(parent *catalog.Relation, spec *pg.PartitionBoundSpec) (schema.PartitionBound, error) {
	bound := schema.PartitionBound{ParentID: parent.ID, IsDefault: spec.IsDefault}
	switch {
	case spec.IsDefault:
		return bound, nil
	case spec.Strategy != "r":
		return bound, sqlerror.New(sqlerror.InvalidTableDefinition, "invalid bound specification for a range partition")
	case len(spec.Lowerdatums) != 1 || len(spec.Upperdatums) != 1:
		return bound, sqlerror.New(sqlerror.InvalidTableDefinition, "FROM and TO must specify exactly one value per partitioning column")
	}
	keyType := parent.Table.Columns[parent.Table.GetPartitionKeyOrdinal()].Type
	var err error
	if bound.Low, err = e.evaluateBound(spec.Lowerdatums[0], keyType, "minvalue"); err == nil {
		bound.High, err = e.evaluateBound(spec.Upperdatums[0], keyType, "maxvalue")
	}
	if err == nil && tablepartition.EncodeBound(keyType, &bound).IsEmpty() {
		err = errEmptyRange
	}
	return bound, err
}

var errEmptyRange = sqlerror.New(sqlerror.InvalidObjectDefinition, "empty range bound specified for partition").
	WithDetail("The lower bound is greater than or equal to the upper bound.")

// evaluateBound returns NULL for the keyword unboundedName.
func (e *Executor) evaluateBound(node *pg.Node, keyType types.Type, unboundedName string) (types.Datum, error) {
	switch name := strings.Join(parser.ListNames(node.GetColumnRef().GetFields()), "."); {
	case name == unboundedName:
		return types.Null, nil
	case name == "minvalue" || name == "maxvalue":
		return types.Null, errEmptyRange
	case len(parser.ListColumnNames(node)) > 0:
		return types.Null, sqlerror.New(sqlerror.FeatureNotSupported, "cannot use column reference in partition bound expression")
	}
	bound, parameterTypes, err := planner.BindScalar(e.Catalog, node, keyType, nil)
	if err != nil {
		return types.Null, err
	} else if len(parameterTypes) > 0 {
		return types.Null, sqlerror.New(sqlerror.UndefinedParameter, "a partition bound cannot have a parameter")
	}
	value, err := bound.Evaluate(e.Environment, nil)
	if err == nil && value.IsNull() {
		err = sqlerror.New(sqlerror.InvalidObjectDefinition, "cannot specify NULL in range bound")
	}
	return value, err
}

// checkOverlap fails if the partition called name with bound would share a value with one of siblings.
func checkOverlap(siblings *catalog.Partitioned, name string, bound *schema.PartitionBound) error {
	switch index := siblings.FindOverlap(bound); {
	case index == tablepartition.NotFound:
		return nil
	case bound.IsDefault:
		return sqlerror.New(sqlerror.InvalidObjectDefinition, "partition %q conflicts with existing default partition %q", name, siblings.Partitions[index].Name)
	default:
		return sqlerror.New(sqlerror.InvalidObjectDefinition, "partition %q would overlap partition %q", name, siblings.Partitions[index].Name)
	}
}

var unquotedPatterns = map[types.Kind]*regexp.Regexp{types.KindInt4: regexp.MustCompile(`^\d+$`), types.KindNumeric: regexp.MustCompile(`^\d+\.\d+$`)}

// formatLiteral returns value as PostgreSQL prints a constant, and whether that is quoted.
func formatLiteral(keyType types.Type, value types.Datum, zone *time.Location) (text string, isQuoted bool) {
	text = types.FormatText(keyType, value, zone)
	if pattern := unquotedPatterns[keyType.Kind]; pattern != nil && pattern.MatchString(text) {
		return text, false
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'", true
}

// FormatBound returns the FOR VALUES or DEFAULT clause of a partition.
func FormatBound(table *schema.Table, zone *time.Location) string {
	bound := table.PartitionOf
	if bound.IsDefault {
		return "DEFAULT"
	}
	texts := []any{"MINVALUE", "MAXVALUE"}
	for i, value := range []types.Datum{bound.Low, bound.High} {
		if !value.IsNull() {
			texts[i], _ = formatLiteral(table.Columns[table.GetPartitionKeyOrdinal()].Type, value, zone)
		}
	}
	return fmt.Sprintf("FOR VALUES FROM (%s) TO (%s)", texts...)
}

// FormatPartitionConstraint returns the condition that the rows of a partition satisfy, which is never NULL. It is empty if all rows do.
func FormatPartitionConstraint(snapshot *catalog.Snapshot, partition *catalog.Relation, zone *time.Location) string {
	siblings := snapshot.GetPartitioned(snapshot.LookupID(partition.GetParentID()))
	if bound := partition.Table.PartitionOf; !bound.IsDefault {
		return formatRangeCondition(siblings, bound, zone)
	}
	var ranges []string
	for _, member := range siblings.Members[:siblings.FindDefault()] {
		ranges = append(ranges, joinConditions(" AND ", listComparisons(siblings, member.Table.PartitionOf, zone)))
	}
	if ranges == nil {
		return ""
	}
	return "(NOT " + joinConditions(" AND ", []string{formatNotNull(siblings), joinConditions(" OR ", ranges)}) + ")"
}

func formatNotNull(table *catalog.Partitioned) string {
	return "(" + formatNotNullCheck(table.KeyName) + ")"
}

func formatRangeCondition(table *catalog.Partitioned, bound *schema.PartitionBound, zone *time.Location) string {
	return joinConditions(" AND ", slices.Insert(listComparisons(table, bound, zone), 0, formatNotNull(table)))
}

func listComparisons(table *catalog.Partitioned, bound *schema.PartitionBound, zone *time.Location) (comparisons []string) {
	for i, value := range []types.Datum{bound.Low, bound.High} {
		if value.IsNull() {
			continue
		}
		text, isQuoted := formatLiteral(table.KeyType, value, zone)
		if isQuoted {
			text += "::" + table.KeyType.WithoutModifier().String()
		}
		comparisons = append(comparisons, fmt.Sprintf("(%s %s %s)", expr.QuoteIdentifier(table.KeyName), [...]string{">=", "<"}[i], text))
	}
	return comparisons
}

func joinConditions(operator string, conditions []string) string {
	switch len(conditions) {
	case 0:
		return "true"
	case 1:
		return conditions[0]
	default:
		return "(" + strings.Join(conditions, operator) + ")"
	}
}

// BoundCheck is a condition that no row of a table may satisfy after a statement has added a partition or widened a column. The statement
// locks that table, and dml.Writer checks the transaction's later rows, so one validation after the lock suffices.
type BoundCheck struct {
	table     *schema.Table
	condition string
	violation error
}

// newDefaultCheck keeps the rows of a new partition with bound out of the default one.
func newDefaultCheck(fallback *schema.Table, table *catalog.Partitioned, bound *schema.PartitionBound) BoundCheck {
	return BoundCheck{fallback, formatRangeCondition(table, bound, time.UTC),
		sqlerror.New(sqlerror.CheckViolation, "updated partition constraint for default partition %q would be violated by some row", fallback.Name)}
}

func newAttachmentCheck(snapshot *catalog.Snapshot, attached *catalog.Relation) BoundCheck {
	check := BoundCheck{attached.Table, "false", sqlerror.New(sqlerror.CheckViolation, "partition constraint of relation %q is violated by some row", attached.Name)}
	if constraint := FormatPartitionConstraint(snapshot, attached, time.UTC); constraint != "" {
		check.condition = "NOT " + constraint
	}
	return check
}

// ValidateBounds runs checks, whose tables transaction has locked or created. snapshot is its catalog.
func (b *Builder) ValidateBounds(ctx context.Context, transaction *txn.Transaction, snapshot *catalog.Snapshot, checks []BoundCheck) error {
	for _, check := range checks {
		rows := transaction.Freeze()
		if transaction.TableLockTS > rows.GetStatementTS() {
			rows.AdvanceSnapshot(transaction.TableLockTS) // The snapshot of REPEATABLE READ may precede the lock.
		}
		if err := b.requireNoRow(ctx, b.newReader(rows), snapshot, check.table, check.condition, check.violation); err != nil {
			return err
		}
	}
	return nil
}

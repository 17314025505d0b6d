package ddl

import (
	"fmt"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// validateAcceptedRows adds the validation of each rule that is no index or check of the table: its partition constraint, its
// domains and its generated columns. The rows may have been written under a definition without it, or have lost a later correction.
func (b *tableBuilder) validateAcceptedRows() {
	if b.table.PartitionKey != nil {
		return // Only its partitions have rows.
	}
	if b.table.PartitionOf != nil {
		b.BoundChecks = append(b.BoundChecks, newAttachmentCheck(b.Editor.Snapshot(), &b.relation))
	}
	for _, column := range b.table.Columns {
		name, typeName := expr.QuoteIdentifier(column.Name), formatCastTarget(column.Type)
		requireEqual := func(expected string, violation error) {
			// Not all types have an equality.
			b.BoundChecks = append(b.BoundChecks, BoundCheck{b.table, fmt.Sprintf("%s::text IS DISTINCT FROM %s::text", name, expected), violation})
		}
		if column.Generated != "" {
			requireEqual("("+column.Generated+")::"+typeName,
				sqlerror.New(sqlerror.CheckViolation, "generated column %q of relation %q differs from its expression in some row", column.Name, b.table.Name).
					WithHint("Drop the column, accept the loss, and add the column again."))
		}
		if domain := column.Domain; domain.HasConstraints() {
			// The second cast fails with the domain's own error.
			requireEqual(name+"::"+typeName+"::"+formatQualifiedName(domain.Schema, domain.Name), newDomainError(b.table, column))
		}
	}
}

func newDomainError(table *schema.Table, column schema.Column) error {
	return sqlerror.New(sqlerror.CheckViolation, "column %q of relation %q has a value outside domain %s", column.Name, table.Name, column.Domain.FormatName())
}

// formatCastTarget returns the name of valueType for a cast that keeps each of its values, under any search path.
func formatCastTarget(valueType types.Type) string {
	switch {
	case valueType.IsArray:
		return formatCastTarget(valueType.Element()) + "[]"
	case valueType.Kind == types.KindEnum:
		return formatQualifiedName(valueType.Enum.Schema, valueType.Enum.Name)
	case valueType.Modifier == 0 && (valueType.Kind == types.KindChar || valueType.Kind == types.KindPaddedChar):
		return "bpchar" // The name character has the length 1.
	default:
		return valueType.String()
	}
}

func formatQualifiedName(schemaName, name string) string {
	return expr.QuoteIdentifier(schemaName) + "." + expr.QuoteIdentifier(name)
}

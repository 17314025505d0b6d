package apply

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

// The uses of a column in an UPDATE or DELETE.
const (
	isAssigned byte = 1 << iota
	isCompared
)

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// write runs changes in the open transaction of replica.
func (t *tableChanges) write(replica *session.Replica, changes changeList) error {
	statements, calls := map[string]string{}, make([]session.Call, len(changes.modifications))
	for i, modification := range changes.modifications {
		calls[i] = t.buildCall(modification, statements)
	}
	rowCounts, err := replica.RunAll(calls)
	if err != nil {
		return addTableName(err, t.relation.Namespace, t.relation.RelationName)
	}
	if index := slices.IndexFunc(rowCounts, func(rowCount int64) bool { return rowCount != 1 }); index >= 0 {
		return t.newMissingRowError(changes.modifications[index], rowCounts[index])
	}
	data := encodeInserts(changes.inserts, t.missingValues)
	if data.Len() == 0 {
		return nil
	}
	_, err = replica.Run(formatCopyFrom(t.quotedName, slices.Concat(t.columns, t.missingColumns)), data)
	return addTableName(err, t.relation.Namespace, t.relation.RelationName)
}

// encodeInserts appends missingValues to each row.
func encodeInserts(inserts []*change, missingValues row) *bytes.Buffer {
	var data bytes.Buffer
	for _, insert := range inserts {
		values := insert.newRow
		if values != nil && missingValues != nil {
			values = slices.Concat(values, missingValues)
		}
		for i, value := range values {
			if isNull(value) {
				data.WriteString(`\N`)
			} else if bytes.ContainsAny(value.Data, "\\\t\n\r") {
				data.WriteString(copyEscaper.Replace(string(value.Data)))
			} else {
				data.Write(value.Data)
			}
			if i+1 < len(values) {
				data.WriteByte('\t')
			} else {
				data.WriteByte('\n')
			}
		}
	}
	return &data
}

// buildCall returns the UPDATE or DELETE of modification. statements caches the text by the uses of the columns.
func (t *tableChanges) buildCall(modification *change, statements map[string]string) (call session.Call) {
	uses := t.listColumnUses(modification)
	if call.SQL = statements[string(uses)]; call.SQL == "" {
		call.SQL = t.versionComment + t.formatStatement(uses)
		statements[string(uses)] = call.SQL
	}
	for i, use := range uses {
		if use&isAssigned != 0 {
			call.Parameters = append(call.Parameters, getText(modification.newRow[i]))
		}
		if use&isCompared != 0 {
			call.Parameters = append(call.Parameters, getText(modification.oldRow[i]))
		}
	}
	return call
}

// listColumnUses lets an update assign at least one column.
func (t *tableChanges) listColumnUses(modification *change) []byte {
	uses, hasAssignment := make([]byte, len(t.columns)), false
	for _, index := range t.keyIndexes {
		uses[index] = isCompared
	}
	for i, value := range modification.newRow {
		isKey := uses[i] == isCompared
		if !isUnchanged(value) && (!isKey || !bytes.Equal(value.Data, modification.oldRow[i].Data)) {
			uses[i], hasAssignment = uses[i]|isAssigned, true
		}
	}
	if modification.newRow != nil && !hasAssignment {
		uses[t.keyIndexes[0]] |= isAssigned
	}
	return uses
}

func (t *tableChanges) formatStatement(uses []byte) string {
	var assignments, conditions []string
	for i, use := range uses {
		formatTerm := func() string {
			return fmt.Sprintf("%s = $%d", pgx.Identifier{t.columns[i].Name}.Sanitize(), len(assignments)+len(conditions)+1)
		}
		if use&isAssigned != 0 {
			assignments = append(assignments, formatTerm())
		}
		if use&isCompared != 0 {
			conditions = append(conditions, formatTerm())
		}
	}
	if assignments == nil {
		return fmt.Sprintf("DELETE FROM %s WHERE %s", t.quotedName, strings.Join(conditions, " AND "))
	}
	return fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.quotedName, strings.Join(assignments, ", "), strings.Join(conditions, " AND "))
}

// getText returns nil only for NULL.
func getText(value *pglogrepl.TupleDataColumn) []byte {
	if isNull(value) || value.Data != nil {
		return value.Data
	}
	return []byte{}
}

func (t *tableChanges) newMissingRowError(modification *change, rowCount int64) error {
	var names, values []string
	for _, index := range t.keyIndexes {
		names, values = append(names, t.columns[index].Name), append(values, string(modification.oldRow[index].Data))
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has changed the row (%s)=(%s) of table %s, which has %d such rows here",
		strings.Join(names, ", "), strings.Join(values, ", "), t.quotedName, rowCount).
		WithHint("Insert that row as the publisher had it, or delete its duplicates. %s", subscription.FormatCopyHint(t.quotedName))
}

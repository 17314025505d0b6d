package sqltest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const nullText = "NULL"

// statement is SQL with the text of its parameters, whose types the engine infers.
type statement struct {
	sql        string
	parameters []string
	// hasTies is set if the ORDER BY does not determine the order of all rows.
	hasTies bool
}

func (s statement) String() string { return fmt.Sprintf("%s\n-- parameters: %q", s.sql, s.parameters) }

// isOrdered reports whether the statement specifies the order of its rows.
func (s statement) isOrdered() bool {
	parsed, err := parser.Parse(s.sql)
	return err == nil && !s.hasTies && len(parsed[0].Node.GetSelectStmt().GetSortClause()) > 0
}

type resultColumn struct {
	name string
	oid  uint32
}

// result is the outcome of a statement, with values in text format.
type result struct {
	columns []resultColumn
	rows    [][]string
	// tag is the command tag of a statement other than SELECT. The memory engine has none.
	tag string
	err *sqlerror.Error
}

type engine interface {
	execute(ctx context.Context, s statement) result
}

// connectionEngine is PostgreSQL or a Tessel gateway.
type connectionEngine struct{ connection *pgconn.PgConn }

func (e connectionEngine) execute(ctx context.Context, s statement) (r result) {
	values := make([][]byte, len(s.parameters))
	for i, parameter := range s.parameters {
		if parameter != nullText {
			values[i] = []byte(parameter)
		}
	}
	reader := e.connection.ExecParams(ctx, s.sql, values, nil, nil, nil)
	for _, field := range reader.FieldDescriptions() {
		r.columns = append(r.columns, resultColumn{field.Name, field.DataTypeOID})
	}
	for reader.NextRow() {
		row := slices.Repeat([]string{nullText}, len(r.columns))
		for i, value := range reader.Values() {
			if value != nil {
				row[i] = string(value)
			}
		}
		r.rows = append(r.rows, row)
	}
	tag, err := reader.Close()
	if !tag.Select() {
		r.tag = tag.String()
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return result{err: sqlerror.New(sqlerror.Code(serverError.Code), "%s", serverError.Message)}
	} else if err != nil {
		return result{err: sqlerror.From(err)}
	}
	return r
}

// trimScales removes the trailing zeros of numerics. Which of two equal values such
// as 1 and 1.0 represents a group depends on the plan.
func (r result) trimScales() {
	for _, row := range r.rows {
		for i, value := range row {
			if r.columns[i].oid == types.NumericType.OID() && strings.Contains(value, ".") {
				row[i] = strings.TrimSuffix(strings.TrimRight(value, "0"), ".")
			}
		}
	}
}

// format returns the text by which results are compared.
func (r result) format(isOrdered bool) string {
	if r.err != nil {
		return "error " + string(r.err.Code)
	}
	lines := make([]string, len(r.rows))
	for i, row := range r.rows {
		lines[i] = strings.Join(row, " | ")
	}
	if !isOrdered {
		slices.Sort(lines)
	}
	return fmt.Sprintf("%v\n%s", r.columns, strings.Join(lines, "\n"))
}

// describeDifference returns "" if both results of s are the same.
func describeDifference(s statement, expected, actual result) string {
	const maxLength = 600
	isOrdered := s.isOrdered()
	expectedText, actualText := expected.format(isOrdered), actual.format(isOrdered)
	if actual.tag != "" {
		expectedText, actualText = expected.tag+expectedText, actual.tag+actualText
	}
	if expectedText == actualText {
		return ""
	}
	return fmt.Sprintf("%s\nPostgreSQL (%d rows, error %v): %.*s\nTessel (%d rows, error %v): %.*s",
		s, len(expected.rows), expected.err, maxLength, expectedText, len(actual.rows), actual.err, maxLength, actualText)
}

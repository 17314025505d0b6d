package main

import (
	"context"
	"database/sql"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// relativeTolerance allows for DuckDB's floating-point quotients.
const relativeTolerance = 1e-6

func connect(ctx context.Context) (*pgconn.PgConn, error) { return pgconn.Connect(ctx, *url) }

// runOnTessel returns the rows of the last statement as text, with "" for NULL.
func runOnTessel(ctx context.Context, conn *pgconn.PgConn, text string) (rows [][]string, err error) {
	results, err := conn.Exec(ctx, text).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, values := range results[len(results)-1].Rows {
		row := make([]string, len(values))
		for i, value := range values {
			row[i] = string(value)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// runOnDuckDB is runOnTessel for DuckDB.
func runOnDuckDB(peer *sql.DB, text string) (rows [][]string, err error) {
	result, err := peer.Query(text)
	if err != nil {
		return nil, err
	}
	defer result.Close()
	names, err := result.Columns()
	values, targets := make([]any, len(names)), make([]any, len(names))
	for i := range values {
		targets[i] = &values[i]
	}
	for err == nil && result.Next() {
		err = result.Scan(targets...)
		row := make([]string, len(values))
		for i, value := range values {
			if date, isDate := value.(time.Time); isDate {
				row[i] = date.Format(time.DateOnly)
			} else if value != nil {
				row[i] = fmt.Sprint(value)
			}
		}
		rows = append(rows, row)
	}
	if err != nil {
		return nil, err
	}
	return rows, result.Err()
}

func isSameValue(actual, expected string) bool {
	a, actualErr := strconv.ParseFloat(actual, 64)
	b, expectedErr := strconv.ParseFloat(expected, 64)
	return actual == expected || actualErr == nil && expectedErr == nil && math.Abs(a-b) <= relativeTolerance*math.Abs(b)
}

// compareRows accepts any order, because some queries leave that of equal sort keys open.
func compareRows(actual, expected [][]string) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("wrong answer: %d rows, expected %d", len(actual), len(expected))
	}
	for _, row := range actual {
		index := slices.IndexFunc(expected, func(other []string) bool { return slices.EqualFunc(row, other, isSameValue) })
		if index < 0 {
			return fmt.Errorf("wrong answer: DuckDB lacks the row %q", row)
		}
		expected[index] = expected[0]
		expected = expected[1:]
	}
	return nil
}

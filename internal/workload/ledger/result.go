package ledger

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	// numericScale is the number of decimal places to which numeric results are compared.
	numericScale = 4
	numericUnit  = 10_000
)

// cell is one value of a result. Timestamps are Unix microseconds, and numerics are truncated
// multiples of 1/numericUnit.
type cell struct {
	number int64
	text   string
	isNull bool
}

type row []cell

func newInteger(value int64) cell { return cell{number: value} }

// newNumeric returns the cell of an integer that has the SQL type numeric, such as a sum of bigints.
func newNumeric(value int64) cell { return cell{number: value * numericUnit} }

// newText returns NULL for the empty string, which the ledger does not contain.
func newText(value string) cell { return cell{text: value, isNull: value == ""} }

func (c cell) String() string {
	switch {
	case c.isNull:
		return "NULL"
	case c.text != "":
		return c.text
	default:
		return strconv.FormatInt(c.number, 10)
	}
}

// compareCells orders cells as ORDER BY ... ASC does.
func compareCells(a, b cell) int {
	switch {
	case a.isNull == b.isNull:
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text))
	case a.isNull:
		return 1
	default:
		return -1
	}
}

func convertValue(value any) (cell, error) {
	switch value := value.(type) {
	case nil:
		return cell{isNull: true}, nil
	case int16:
		return newInteger(int64(value)), nil
	case int64:
		return newInteger(value), nil
	case string:
		return cell{text: value}, nil
	case time.Time:
		return newInteger(value.UnixMicro()), nil
	case pgtype.Numeric:
		if value.Int != nil {
			return newInteger(scaleNumeric(value)), nil
		}
	}
	return cell{}, fmt.Errorf("%w: unexpected value %v of type %T", ErrWrongAnswer, value, value)
}

func scaleNumeric(value pgtype.Numeric) int64 {
	exponent := int64(value.Exp) + numericScale
	factor := new(big.Int).Exp(big.NewInt(10), big.NewInt(max(exponent, -exponent)), nil)
	if exponent < 0 {
		return factor.Quo(value.Int, factor).Int64()
	}
	return factor.Mul(value.Int, factor).Int64()
}

type querier interface {
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// forEachRow runs sql and calls consume with each row, which consume may keep.
func forEachRow(ctx context.Context, conn querier, consume func(row), sql string, arguments ...any) error {
	rows, err := conn.Query(ctx, sql, arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		values, err := rows.Values()
		if err != nil {
			return err
		}
		converted := make(row, len(values))
		for i, value := range values {
			if converted[i], err = convertValue(value); err != nil {
				return err
			}
		}
		consume(converted)
	}
	return rows.Err()
}

func fetchRows(ctx context.Context, conn querier, sql string, arguments ...any) (rows []row, err error) {
	err = forEachRow(ctx, conn, func(r row) { rows = append(rows, r) }, sql, arguments...)
	return rows, err
}

// compareResults returns an error that names the first difference, if there is one.
func compareResults(expected, actual []row) error {
	for i := range min(len(expected), len(actual)) {
		if !slices.Equal(expected[i], actual[i]) {
			return fmt.Errorf("row %d is %v, expected %v", i+1, actual[i], expected[i])
		}
	}
	if len(expected) != len(actual) {
		return fmt.Errorf("the result has %d rows, expected %d", len(actual), len(expected))
	}
	return nil
}

// sortKey is one item of an ORDER BY clause.
type sortKey struct {
	column       int
	isDescending bool
}

type rowOrder []sortKey

func (order rowOrder) compare(a, b row) int {
	for _, key := range order {
		if result := compareCells(a[key.column], b[key.column]); result != 0 {
			if key.isDescending {
				return -result
			}
			return result
		}
	}
	return 0
}

func sumColumn(rows []row, column int) (sum int64) {
	for _, r := range rows {
		sum += r[column].number
	}
	return sum
}

package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

type testCatalog map[string]*Relation

func (c testCatalog) LookupRelation(_, name string) (*Relation, error) { return c[name], nil }

func (testCatalog) GetFunctions() map[string][]*expr.Function {
	return map[string][]*expr.Function{"session_label": {{
		Name: "session_label", Signature: expr.Signature{Arguments: []types.Type{types.Text}, Result: types.Text},
	}}}
}

// addTable adds a table whose first keyLength columns are its primary key.
func (c testCatalog) addTable(name string, rowCount float64, keyLength int, columns string) *schema.Table {
	table := &schema.Table{Name: name}
	for definition := range strings.SplitSeq(columns, ", ") {
		columnName, typeName, _ := strings.Cut(definition, " ")
		columnType, _ := types.LookupName(typeName)
		if ordinal := table.AddColumn(schema.Column{Name: columnName, Type: columnType}); ordinal < keyLength {
			table.PrimaryKey, table.Columns[ordinal].NotNull = append(table.PrimaryKey, ordinal), true
		}
	}
	c[name] = &Relation{Schema: "public", Name: name, Table: table, RowCount: rowCount}
	return table
}

func newTestCatalog() testCatalog {
	c := testCatalog{
		"nodes":   {Schema: "tessel", Name: "nodes", Columns: []Column{{Name: "name", Type: types.Text}, {Name: "is_live", Type: types.Bool}}},
		"debits":  {Schema: "public", Name: "debits", ViewQuery: "SELECT account_id, -amount FROM entries WHERE amount < 0", Columns: []Column{{Name: "id"}, {Name: "debit"}}},
		"endless": {Schema: "public", Name: "endless", ViewQuery: "SELECT * FROM endless"},
	}
	c.addTable("merchants", 1e4, 1, "merchant_id int8, name text, category text, risk_tier int2")
	c.addTable("accounts", 1e6, 1, "account_id int8, currency text, opening_balance int8, balance int8")
	c.addTable("entries", 2e7, 3, "account_id int8, created_at timestamptz, transfer_id int8, amount int8, currency text")
	c.addTable("transfers", 1e7, 3, "merchant_id int8, created_at timestamptz, transfer_id int8, debit_account_id int8, amount int8, "+
		"fee numeric, currency text, channel text, status text, card_country text, risk_score int2, reference text")
	cards := c.addTable("cards", 1e6, 1, "card_id int8, account_id int8, number text, issued_at timestamptz, holder text")
	cards.Indexes = []schema.Index{{Name: "by_account", Columns: []int{1}}, {Name: "by_number", Columns: []int{2}, IsUnique: true}, {Name: "by_time", Columns: []int{3}}}
	counters := c.addTable("counters", 100, 1, "id int4, hits int2, total numeric, credit int8, ratio float8, serial int8")
	counters.Checks = []schema.Check{{Name: "has_credit", Expression: "credit >= 0"}}
	counters.Columns[1].Default = "1"
	counters.Columns[5].Default, counters.Columns[5].Identity = "7", schema.IdentityAlways
	return c
}

func planSQL(catalog Catalog, sql string) (*Statement, error) {
	statements, err := parser.Parse(sql)
	if err != nil {
		return nil, err
	}
	return Plan(catalog, statements[0], nil)
}

func formatStatement(statement *Statement) string {
	var lines []string
	addLine := func(name string, value any) {
		if text := fmt.Sprint(value); text != "[]" {
			lines = append(lines, name+": "+text)
		}
	}
	addLine("parameters", statement.ParameterTypes)
	for _, lock := range statement.Locks {
		addLine("lock "+lock.Table.Name, lock.KeyColumns)
	}
	if write := statement.Write; write != nil {
		addLine("rows", write.Rows)
		addLine("assigned", write.AssignedColumns)
		addLine("checks", mapSlice(write.Checks, func(check Check) *expr.Expr { return check.Condition }))
		addLine("returning", write.Returning)
		if point := write.Point; point != nil {
			addLine("key", point.Key)
			addLine("filter", point.Filter.Conjuncts())
			addLine("values", point.Values)
			addLine("increments", point.Increments)
		}
	}
	if statement.Query != nil {
		lines = append(lines, plan.Explain(statement.Query, nil)...)
	}
	return strings.Join(lines, "\n")
}

// TestPlans checks the shapes of plans. Package sqltest checks their results.
func TestPlans(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			statement, err := planSQL(newTestCatalog(), data.Input)
			if err != nil {
				return fmt.Sprintf("error %s at position %d: %v", sqlerror.GetCode(err), sqlerror.From(err).Position, err)
			}
			return formatStatement(statement)
		})
	})
}

func TestDependenciesIncludeTablesOfViews(t *testing.T) {
	statement, err := planSQL(newTestCatalog(), "SELECT * FROM debits, nodes WHERE id IN (SELECT account_id FROM entries)")
	require.NoError(t, err)
	require.Equal(t, []string{"debits", "entries", "nodes"}, mapSlice(statement.Dependencies, func(r *Relation) string { return r.Name }))
}

func nest(template, innermost string, depth int) string {
	for range depth {
		innermost = strings.Replace(template, "#", innermost, 1)
	}
	return innermost
}

func TestStatementsThatExpandAreRejected(t *testing.T) {
	with := "WITH w0 AS (SELECT 1)"
	for i := range 40 {
		with += fmt.Sprintf(", w%d AS (SELECT 1 FROM w%d x, w%[2]d y)", i+1, i)
	}
	for _, sql := range []string{
		with + " SELECT 1",
		"SELECT " + nest("(# BETWEEN true AND false)", "$1", 40),
		"SELECT " + nest("CASE # WHEN 1 THEN 1 WHEN 2 THEN 2 END", "$1::int", 40),
		"SELECT " + nest("((#, 1) < (true, 2))", "$1", 40),
		nest("SELECT x FROM (#) q GROUP BY CUBE (x, x, x, x)", "SELECT 1 AS x", 20),
		"SELECT FROM accounts WHERE true" + strings.Repeat(" AND EXISTS (SELECT balance)", 5000),
	} {
		_, err := planSQL(newTestCatalog(), sql)
		require.Equal(t, sqlerror.StatementTooComplex, sqlerror.GetCode(err), "%.100s: %v", sql, err)
	}
}

func TestLargeStatementsArePlanned(t *testing.T) {
	joins := "SELECT 1 FROM accounts a0"
	for i := range 200 {
		joins += fmt.Sprintf(" JOIN accounts a%d ON a%[1]d.account_id = a%d.balance", i+1, i)
	}
	for name, sql := range map[string]string{
		"joins":       joins + " WHERE a0.balance = 1",
		"projections": nest("SELECT x + x AS x FROM (#) q", "SELECT balance AS x FROM accounts", 100) + " WHERE x > 0",
		"correlation": "SELECT " + nest("(SELECT max(balance) FROM accounts WHERE account_id = merchant_id AND balance = #)", "1", 50) + " FROM merchants",
		"exists":      "SELECT FROM accounts" + nest(" WHERE EXISTS (SELECT FROM merchants#)", " WHERE merchant_id = balance", 100),
		"unions":      "SELECT balance FROM accounts" + strings.Repeat(" UNION SELECT balance FROM accounts", 500),
		"disjunction": "SELECT FROM entries WHERE (account_id, created_at) IN ((0, $1)" + strings.Repeat(", (1, $1)", 10_000) + ")",
		"insert":      "INSERT INTO accounts VALUES (0)" + strings.Repeat(", (1)", 10_000),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := planSQL(newTestCatalog(), sql)
			require.NoError(t, err)
		})
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, query := range []struct{ name, sql string }{
		{"point_select", "SELECT balance FROM accounts WHERE account_id = $1"},
		{"increment", "UPDATE accounts SET balance = balance + $1 WHERE account_id = $2"},
		{"join", "SELECT category, currency, sum(fee) FROM transfers JOIN merchants USING (merchant_id) WHERE created_at >= $1 GROUP BY 1, 2 ORDER BY 1, 2"},
	} {
		b.Run(query.name, func(b *testing.B) {
			catalog := newTestCatalog()
			statements, err := parser.Parse(query.sql)
			require.NoError(b, err)
			for b.Loop() {
				_, err = Plan(catalog, statements[0], nil)
			}
			require.NoError(b, err)
		})
	}
}

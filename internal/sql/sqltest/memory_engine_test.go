package sqltest

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/statistics"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// memoryEngine runs CREATE TABLE, CREATE INDEX, CREATE VIEW, INSERT and SELECT without a cluster.
type memoryEngine struct {
	database  *exectest.Database
	relations map[string]*planner.Relation
	// statistics describes the rows of the last INSERT into each table.
	statistics map[string]*statistics.Table
	random     *rand.Rand
	// lastRowID is the last hidden key of a table without a primary key.
	lastRowID int64
	// smallTableName, unless empty, names a table with an estimate of at most 100 rows, and makes most indexes usable.
	smallTableName string
	// lastStatistics is that of lastQuery, or nil unless recordsStatistics is set.
	recordsStatistics bool
	lastQuery         *plan.Node
	lastStatistics    *exec.Statistics
}

func newMemoryEngine(seed uint64) *memoryEngine {
	return &memoryEngine{
		database: exectest.NewDatabase(seed), relations: map[string]*planner.Relation{}, statistics: map[string]*statistics.Table{},
		random: rand.New(rand.NewPCG(seed, 1)),
	}
}

// LookupRelation returns a relation with a random estimate between 1 and 10^8 rows,
// with or without statistics, and with a random subset of usable indexes.
func (e *memoryEngine) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	found := e.relations[name]
	if found == nil || (schemaName != "" && schemaName != found.Schema) {
		return nil, nil
	}
	if found.RowCount = math.Pow(10, 8*e.random.Float64()); name == e.smallTableName {
		found.RowCount = math.Pow(found.RowCount, 0.25)
	}
	if found.Statistics = nil; e.random.IntN(2) == 0 {
		found.Statistics = e.statistics[name]
	}
	for i := 0; found.Table != nil && i < len(found.Table.Indexes); i++ {
		found.Table.Indexes[i].IsBuilding = e.random.IntN(2) == 0 && (e.smallTableName == "" || e.random.IntN(4) == 0)
	}
	return found, nil
}

func (e *memoryEngine) GetFunctions() map[string][]*expr.Function {
	return map[string][]*expr.Function{"next_row_id": {{
		Name: "next_row_id", Signature: expr.Signature{Result: types.Int8}, Volatility: expr.Volatile,
		Evaluate: func(*expr.Call, []types.Datum) (types.Datum, error) {
			e.lastRowID++
			return types.NewInt(e.lastRowID), nil
		},
	}}}
}

func (e *memoryEngine) execute(ctx context.Context, s statement) result {
	r, err := e.run(ctx, s)
	if err != nil {
		return result{err: sqlerror.From(err)}
	}
	return r
}

func (e *memoryEngine) run(ctx context.Context, s statement) (r result, err error) {
	parsed, err := parser.Parse(s.sql)
	if err != nil {
		return r, err
	}
	switch node := parsed[0].Node.Node.(type) {
	case *pg.Node_CreateStmt:
		return r, e.createTable(node.CreateStmt)
	case *pg.Node_IndexStmt:
		return r, e.createIndex(parser.NewExcerpter(parsed[0]), node.IndexStmt)
	case *pg.Node_ViewStmt:
		view := &planner.Relation{Schema: "public", Name: node.ViewStmt.View.Relname, IsStored: true}
		e.relations[view.Name] = view
		view.ViewQuery, err = parser.NewExcerpter(parsed[0]).ExtractViewQuery(node.ViewStmt)
		return r, err
	}
	planned, err := planner.Plan(e, parsed[0], nil)
	if err != nil {
		return r, err
	}
	if planned.Restricted != nil && e.random.IntN(2) == 0 {
		planned = planned.Restricted
	}
	rows, err := e.computeRows(ctx, planned, s.parameters)
	if planned.Write != nil {
		table := planned.Write.Table
		computed, bindErr := planner.BindComputedValues(table)
		err = errors.Join(err, bindErr, e.database.PutWithExpressions(table, computed.Indexes, rows...))
		sample := statistics.Sample{Ordinals: table.ListOrdinals(), Blocks: slices.Collect(slices.Chunk(rows, 1)), RowCount: float64(len(rows))}
		e.statistics[table.Name] = sample.Summarize(table)
		return r, err
	}
	for _, column := range planned.Columns {
		r.columns = append(r.columns, resultColumn{column.Name, column.Type.OID()})
	}
	for _, row := range rows {
		texts := make([]string, len(planned.Columns))
		for i, column := range planned.Columns {
			if texts[i] = nullText; !row[i].IsNull() {
				texts[i] = types.FormatText(column.Type, row[i], time.UTC)
			}
		}
		r.rows = append(r.rows, texts)
	}
	return r, err
}

func (e *memoryEngine) computeRows(ctx context.Context, planned *planner.Statement, parameters []string) (rows [][]types.Datum, err error) {
	environment := &expr.Environment{Parameters: make([]types.Datum, len(planned.ParameterTypes))}
	for i, parameterType := range planned.ParameterTypes {
		if parameters[i] != nullText {
			if environment.Parameters[i], err = types.ParseText(parameterType, parameters[i], time.UTC); err != nil {
				return nil, err
			}
		}
	}
	if planned.Query != nil {
		e.lastQuery, e.lastStatistics = planned.Query, nil
		if e.recordsStatistics {
			e.lastStatistics = &exec.Statistics{}
		}
		return e.database.Query(ctx, planned.Query, exec.Options{Environment: environment, Statistics: e.lastStatistics})
	}
	for _, values := range planned.Write.Rows {
		row := make([]types.Datum, len(values))
		for i, value := range values {
			if row[i], err = value.Evaluate(environment, nil); err != nil {
				return nil, err
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// explainLastQuery requires recordsStatistics.
func (e *memoryEngine) explainLastQuery() string {
	return strings.Join(plan.Explain(e.lastQuery, e.lastStatistics.Annotate), "\n")
}

// createTable supports column types and a PRIMARY KEY (...) clause.
func (e *memoryEngine) createTable(create *pg.CreateStmt) error {
	table := &schema.Table{ID: keys.TableID(100 + len(e.relations)), Name: create.Relation.Relname}
	for _, element := range create.TableElts {
		if column := element.GetColumnDef(); column != nil {
			declared, err := planner.BindType(nil, column.TypeName)
			if err != nil {
				return err
			}
			table.AddColumn(schema.Column{Name: column.Colname, Type: declared.Type})
		}
		for _, name := range parser.ListNames(element.GetConstraint().GetKeys()) {
			ordinal, _ := table.FindColumn(name)
			table.PrimaryKey, table.Columns[ordinal].NotNull = append(table.PrimaryKey, ordinal), true
		}
	}
	if table.PrimaryKey == nil {
		table.PrimaryKey = []int{table.AddColumn(schema.Column{Name: "row_id", Type: types.Int8, NotNull: true, IsHidden: true, Default: "next_row_id()"})}
	}
	e.relations[table.Name] = &planner.Relation{Schema: "public", Name: table.Name, Table: table}
	return nil
}

// createIndex indexes the rows that the table will get. It ignores existing ones.
func (e *memoryEngine) createIndex(excerpter *parser.Excerpter, create *pg.IndexStmt) (err error) {
	table := e.relations[create.Relation.Relname].Table
	index := schema.Index{ID: table.ID*100 + keys.TableID(len(table.Indexes)), Name: create.Idxname, IsUnique: create.Unique}
	for _, element := range create.IndexParams {
		ordinal, _ := table.FindColumn(element.GetIndexElem().Name)
		if value := element.GetIndexElem().Expr; value != nil {
			text, err := excerpter.ExtractExpression(value)
			if err != nil {
				return err
			}
			ordinal, index.Expressions = schema.ToExpressionOrdinal(len(index.Expressions)), append(index.Expressions, schema.IndexExpression{Text: text})
		}
		index.Columns = append(index.Columns, ordinal)
	}
	if create.WhereClause != nil {
		if index.Predicate, err = excerpter.ExtractExpression(create.WhereClause); err != nil {
			return err
		}
	}
	table.Indexes = append(table.Indexes, index)
	computed, err := planner.BindComputedValues(table)
	for i := 0; i < len(index.Expressions) && err == nil; i++ {
		index.Expressions[i].Type = computed.Indexes[len(table.Indexes)-1].Keys[i].Type
	}
	return err
}

package ddl

import (
	"context"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (e *Executor) createSequence(ctx context.Context, statement *pg.CreateSeqStmt) error {
	if isFree, err := e.checkNewName(statement.Sequence, statement.IfNotExists); !isFree {
		return err
	}
	sequence, err := buildSequence(types.Int8, statement.Options)
	if err != nil {
		return err
	}
	return e.Editor.RestartSequence(ctx, catalog.Relation{Name: statement.Sequence.Relname, Sequence: &sequence}, sequence.Start, false)
}

// attachSequence makes column a serial or identity column.
func (b *tableBuilder) attachSequence(ctx context.Context, column *schema.Column, options []*pg.Node) error {
	sequence, err := buildSequence(column.Type, options)
	if err != nil {
		return err
	}
	sequence.OwnerID, sequence.OwnerColumnID = b.relation.ID, column.ID
	name := chooseName(b.table.Name, []string{column.Name}, "seq", b.Editor.Snapshot().HasName)
	column.NotNull = true
	column.Default = "nextval('" + strings.ReplaceAll(expr.QuoteIdentifier(name), "'", "''") + "'::regclass)"
	return b.Editor.RestartSequence(ctx, catalog.Relation{Name: name, Sequence: &sequence}, sequence.Start, false)
}

func buildSequence(valueType types.Type, options []*pg.Node) (sequence catalog.Sequence, err error) {
	numbers := map[string]int64{"increment": 1}
	for _, node := range options {
		switch option := node.GetDefElem(); option.Defname {
		case "as":
			valueType, err = planner.BindType(option.Arg.GetTypeName())
		case "start", "increment", "minvalue", "maxvalue", "cache":
			if option.Arg != nil {
				numbers[option.Defname], err = parseInteger(option.Arg)
			}
		case "cycle":
			if option.Arg.GetBoolean().GetBoolval() {
				err = sqlerror.Unsupported("CYCLE")
			}
		default:
			err = sqlerror.Unsupported("the sequence option %s", option.Defname)
		}
		if err != nil {
			return sequence, err
		}
	}
	if !valueType.IsInteger() {
		return sequence, sqlerror.New(sqlerror.InvalidParameterValue, "sequence type must be smallint, integer, or bigint, not %s", valueType)
	}
	getNumber := func(name string, defaultValue int64) int64 {
		if value, isSet := numbers[name]; isSet {
			return value
		}
		return defaultValue
	}
	typeMinimum, typeMaximum := valueType.IntRange()
	if sequence.Increment = numbers["increment"]; sequence.Increment > 0 {
		sequence.Minimum, sequence.Maximum = getNumber("minvalue", 1), getNumber("maxvalue", typeMaximum)
		sequence.Start = getNumber("start", sequence.Minimum)
	} else {
		sequence.Minimum, sequence.Maximum = getNumber("minvalue", typeMinimum), getNumber("maxvalue", -1)
		sequence.Start = getNumber("start", sequence.Maximum)
	}
	if sequence.Increment == 0 || !slices.IsSorted([]int64{typeMinimum, sequence.Minimum, sequence.Start, sequence.Maximum, typeMaximum}) {
		return sequence, sqlerror.New(sqlerror.InvalidParameterValue,
			"a sequence needs INCREMENT (%d) <> 0, and MINVALUE (%d) <= START (%d) <= MAXVALUE (%d) within the range of %s",
			sequence.Increment, sequence.Minimum, sequence.Start, sequence.Maximum, valueType)
	}
	cacheSize := getNumber("cache", 1)
	if cacheSize < 1 {
		return sequence, sqlerror.New(sqlerror.InvalidParameterValue, "CACHE (%d) must be greater than zero", cacheSize)
	}
	sequence.CacheSize = uint64(cacheSize)
	return sequence, nil
}

// parseInteger reads a number of the syntax tree, where one beyond 32 bits is a Float.
func parseInteger(node *pg.Node) (int64, error) {
	if integer := node.GetInteger(); integer != nil {
		return int64(integer.Ival), nil
	}
	value, err := strconv.ParseInt(node.GetFloat().GetFval(), 10, 64)
	if err != nil {
		return 0, sqlerror.New(sqlerror.InvalidParameterValue, "sequence option %s is not a bigint", node.GetFloat().GetFval())
	}
	return value, nil
}

// listOwnedSequences returns the sequences of a table's serial and identity columns.
func (e *Executor) listOwnedSequences(tableID keys.TableID) []*catalog.Relation {
	return slices.DeleteFunc(e.Editor.Snapshot().ListRelations(), func(relation *catalog.Relation) bool {
		return relation.Sequence == nil || relation.Sequence.OwnerID != tableID
	})
}

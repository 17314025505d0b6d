package ddl

import (
	"cmp"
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
	relation, err := e.beginRelation(ctx, statement.Sequence, statement.IfNotExists)
	if relation == nil {
		return err
	}
	options, ownedBy := takeOption(statement.Options, "owned_by")
	sequence, err := buildSequence(types.Int8, options)
	if err != nil {
		return err
	}
	if relation.Sequence = &sequence; ownedBy != nil {
		if err := e.setOwningColumn(relation, ownedBy.Arg.GetList().GetItems()); err != nil {
			return err
		}
	}
	return e.Editor.RestartSequence(ctx, *relation, sequence.Start, false)
}

// takeOption separates the option called name, which may be absent, from the others.
func takeOption(options []*pg.Node, name string) (others []*pg.Node, taken *pg.DefElem) {
	return slices.DeleteFunc(slices.Clone(options), func(node *pg.Node) bool {
		if node.GetDefElem().Defname == name {
			taken = node.GetDefElem()
		}
		return node.GetDefElem().Defname == name
	}), taken
}

func (e *Executor) alterSequence(ctx context.Context, statement *pg.AlterSeqStmt) error {
	found, err := e.lookupOwned(statement.Sequence, "sequence", statement.MissingOk)
	if found == nil {
		return err
	}
	relation := *found
	relation.Sequence = new(*found.Sequence)
	options, ownedBy := takeOption(statement.Options, "owned_by")
	options, restart := takeOption(options, "restart")
	options, declaredType := takeOption(options, "as")
	if declaredType != nil {
		valueType, err := bindBuiltinType(declaredType.Arg.GetTypeName())
		if err == nil {
			err = changeSequenceType(relation.Sequence, valueType)
		}
		if err != nil {
			return err
		}
	}
	if len(options) > 0 {
		return sqlerror.Unsupported("ALTER SEQUENCE with the option %s", options[0].GetDefElem().Defname)
	}
	if ownedBy != nil {
		if err := e.setOwningColumn(&relation, ownedBy.Arg.GetList().GetItems()); err != nil {
			return err
		}
	}
	if restart == nil {
		return e.Editor.Put(relation)
	}
	origin := relation.Sequence.Start
	if restart.Arg != nil {
		if origin, err = parseInteger(restart.Arg); err != nil {
			return err
		}
	}
	return e.Editor.RestartSequence(ctx, relation, origin, false)
}

var errIdentityType = sqlerror.New(sqlerror.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")

func bindBuiltinType(name *pg.TypeName) (types.Type, error) {
	declared, err := planner.BindType(nil, name)
	if err != nil {
		return types.Unknown, err
	}
	return declared.Type, nil
}

// changeSequenceType moves each bound of sequence that is the bound of its type to that of valueType.
func changeSequenceType(sequence *catalog.Sequence, valueType types.Type) error {
	if !valueType.IsInteger() {
		return sqlerror.New(sqlerror.InvalidParameterValue, "sequence type must be smallint, integer, or bigint, not %s", valueType)
	}
	minimum, maximum := valueType.IntRange()
	previousMinimum, previousMaximum := sequence.GetType().IntRange()
	if sequence.TypeSize = valueType.Size(); sequence.Minimum == previousMinimum {
		sequence.Minimum = minimum
	}
	if sequence.Maximum == previousMaximum {
		sequence.Maximum = maximum
	}
	if !slices.IsSorted([]int64{minimum, sequence.Minimum, sequence.Origin, sequence.Maximum, maximum}) {
		return sqlerror.New(sqlerror.InvalidParameterValue, "the values of the sequence, %d to %d from %d, are out of range for type %s",
			sequence.Minimum, sequence.Maximum, sequence.Origin, valueType)
	}
	return nil
}

// setOwningColumn applies OWNED BY to a sequence that is not shared.
func (e *Executor) setOwningColumn(relation *catalog.Relation, names []*pg.Node) error {
	sequence := relation.Sequence
	if owner := e.Editor.Snapshot().LookupID(sequence.OwnerID); owner != nil && slices.ContainsFunc(owner.Table.Columns, func(column schema.Column) bool {
		return column.ID == sequence.OwnerColumnID && column.Identity != schema.IdentityNone
	}) {
		return sqlerror.Unsupported("changing the column that an identity sequence belongs to")
	}
	if len(names) == 1 && names[0].GetString_().Sval == "none" {
		sequence.OwnerID, sequence.OwnerColumnID = 0, 0
		return nil
	}
	owner, err := e.lookupOwned(convertNames(names[:len(names)-1]), "table", false)
	if err != nil {
		return err
	}
	if owner.Schema != relation.Schema || owner.Owner != relation.Owner {
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "sequence must have the same schema and owner as the table that it is linked to")
	}
	ordinal, findErr := (&tableBuilder{table: owner.Table}).findColumn(convertNames(names).Relname)
	if findErr != nil {
		return findErr
	}
	sequence.OwnerID, sequence.OwnerColumnID = owner.ID, owner.Table.Columns[ordinal].ID
	return nil
}

// addIdentity runs ALTER COLUMN ... ADD GENERATED.
func (b *tableBuilder) addIdentity(ctx context.Context, name string, constraint *pg.Constraint) error {
	ordinal, err := b.findColumn(name)
	if err != nil {
		return err
	}
	if column := &b.table.Columns[ordinal]; column.NotNull && column.Default == "" && column.Generated == "" {
		return b.makeIdentity(ctx, column, constraint)
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "column %q of relation %q must be NOT NULL and have no default before identity can be added", name, b.table.Name)
}

func (b *tableBuilder) makeIdentity(ctx context.Context, column *schema.Column, constraint *pg.Constraint) error {
	if column.Domain != nil {
		return errIdentityType
	}
	if column.Identity = schema.IdentityByDefault; constraint.GeneratedWhen == "a" {
		column.Identity = schema.IdentityAlways
	}
	return b.attachSequence(ctx, column, constraint.Options)
}

// attachSequence makes column a serial or identity column.
func (b *tableBuilder) attachSequence(ctx context.Context, column *schema.Column, options []*pg.Node) error {
	options, nameOption := takeOption(options, "sequence_name")
	sequence, err := buildSequence(column.Type, options)
	if err != nil {
		return err
	}
	sequence.OwnerID, sequence.OwnerColumnID = b.relation.ID, column.ID
	schemaName, name := b.relation.Schema, chooseName(b.table.Name, []string{column.Name}, "seq", b.isNameUsed)
	if nameOption != nil {
		written := convertNames(nameOption.Arg.GetList().GetItems())
		if name = written.Relname; cmp.Or(written.Schemaname, schemaName) != schemaName {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "sequence must be in the same schema as the table that it is linked to")
		}
		if _, err := b.checkNewName(schemaName, name, false); err != nil {
			return err
		}
	}
	// A name without its schema is stored only if it means the same to this session as to all.
	text := expr.QuoteIdentifier(name)
	if schemaName != catalog.PublicSchema || b.Path.FindSchema(b.Editor.Snapshot(), "", name) != "" {
		text = expr.QuoteIdentifier(schemaName) + "." + text
	}
	column.NotNull, column.Default = true, "nextval('"+strings.ReplaceAll(text, "'", "''")+"'::regclass)"
	return b.Editor.RestartSequence(ctx, catalog.Relation{Schema: schemaName, Name: name, Owner: b.relation.Owner, Sequence: &sequence}, sequence.Start, false)
}

func buildSequence(valueType types.Type, options []*pg.Node) (sequence catalog.Sequence, err error) {
	numbers := map[string]int64{"increment": 1}
	for _, node := range options {
		switch option := node.GetDefElem(); option.Defname {
		case "as":
			valueType, err = bindBuiltinType(option.Arg.GetTypeName())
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
	sequence.CacheSize, sequence.TypeSize = uint64(cacheSize), valueType.Size()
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

package system

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

func defineCatalogFunctions() []*expr.Function {
	formatType := defineFunctions("format_type(oid, int4) text", formatType)
	formatType[0].AcceptsNull = true
	return slices.Concat(
		formatType,
		defineFunctions("regclass(text) regclass", func(state State, arguments []types.Datum) (any, error) {
			if oid, err := strconv.ParseUint(arguments[0].Text(), 10, 32); err == nil {
				return int64(oid), nil
			}
			return resolveRelationName(state, arguments[0].Text())
		}),
		defineFunctions("to_regclass(text) regclass", func(state State, arguments []types.Datum) (any, error) {
			if oid, err := resolveRelationName(state, arguments[0].Text()); err == nil {
				return oid, nil
			}
			return nil, nil
		}),
		defineFunctions("text(regclass) text",
			func(state State, arguments []types.Datum) (any, error) {
				return formatRelationName(state, arguments[0].Int()), nil
			}),
		defineFunctions("acldefault(char, oid) _text", formatDefaultAccessList),
		defineTypeFunctions(),
		defineFunctions("pg_table_is_visible(oid) bool", func(state State, arguments []types.Datum) (any, error) {
			if found, ok := findClass(state, arguments[0].Int()); ok {
				return found.isVisible(state), nil
			}
			return nil, nil
		}),
		defineFunctions("pg_function_is_visible(oid) bool; pg_collation_is_visible(oid) bool", returnConstant(true)),
		// These describe objects that cannot exist.
		defineFunctions(`shobj_description(oid, name) text; pg_get_statisticsobjdef_columns(oid) text;
			pg_get_triggerdef(oid) text; pg_get_triggerdef(oid, bool) text; pg_get_ruledef(oid, bool) text;
			pg_get_function_result(oid) text; pg_get_function_arguments(oid) text; pg_tablespace_location(oid) text`, returnConstant(nil)),
		// The catalog stores expressions as text.
		defineFunctions("pg_get_expr(text, oid) text; pg_get_expr(text, oid, bool) text",
			func(_ State, arguments []types.Datum) (any, error) { return arguments[0], nil }),
		defineFunctions("pg_get_indexdef(oid) text; pg_get_indexdef(oid, int4, bool) text", getIndexDefinition),
		defineFunctions("pg_get_constraintdef(oid) text; pg_get_constraintdef(oid, bool) text", getConstraintDefinition),
		defineFunctions("pg_get_viewdef(oid) text; pg_get_viewdef(oid, bool) text", func(state State, arguments []types.Datum) (any, error) {
			if relation := findRelation(state, arguments[0].Int()); relation != nil && relation.View != nil {
				query, err := formatViewQuery(state, relation)
				return " " + query + ";", err
			}
			return nil, nil
		}),
		defineFunctions("pg_get_serial_sequence(text, text) text", getSerialSequence),
		defineFunctions("pg_table_size(regclass) int8; pg_relation_size(regclass) int8; pg_total_relation_size(regclass) int8", getTableSize),
		defineFunctions("pg_database_size(name) int8",
			func(state State, _ []types.Datum) (any, error) { return sumRegionSizes(state, keys.FullSpan()) }),
		defineFunctions("pg_size_pretty(int8) text", func(_ State, arguments []types.Datum) (any, error) {
			return formatSize(float64(arguments[0].Int())), nil
		}),
		defineFunctions("pg_size_pretty(numeric) text", func(_ State, arguments []types.Datum) (any, error) {
			size, err := strconv.ParseFloat(types.FormatText(types.NumericType, arguments[0], nil), 64)
			return formatSize(size), err
		}),
	)
}

// needsQualifiedNames reports whether the session may resolve the names in stored SQL otherwise than the catalog does.
func needsQualifiedNames(state State) bool {
	return state.SearchPath().FindCurrentSchema(state.Snapshot()) != catalog.PublicSchema
}

// formatViewQuery returns a query whose columns have the names of the view's.
func formatViewQuery(state State, relation *catalog.Relation) (query string, err error) {
	if query = relation.View.Query; needsQualifiedNames(state) {
		query, err = planner.QualifyView(state.Names(), query)
	}
	if !slices.ContainsFunc(relation.View.Columns, func(column catalog.ViewColumn) bool { return column.Name != column.QueryName }) {
		return query, err
	}
	var names []string
	for _, column := range relation.View.Columns {
		names = append(names, expr.QuoteIdentifier(column.Name))
	}
	return "SELECT * FROM (" + query + ") renamed (" + strings.Join(names, ", ") + ")", err
}

func formatRelationName(state State, oid int64) string {
	found, ok := findClass(state, oid)
	switch {
	case !ok:
		return strconv.FormatInt(oid, 10)
	case found.isVisible(state):
		return expr.QuoteIdentifier(found.name)
	default:
		return formatQualifiedName(found.schemaName, found.name)
	}
}

func formatType(state State, arguments []types.Datum) (any, error) {
	if arguments[0].IsNull() {
		return nil, nil
	}
	if relation := findUserType(state, arguments[0].Int()); relation != nil {
		return formatUserType(state, relation, arguments[0].Int()), nil
	}
	found, ok := types.LookupOID(uint32(arguments[0].Int()))
	if !ok {
		return "???", nil
	}
	if typmod := arguments[1]; !typmod.IsNull() && typmod.Int() >= 0 {
		found.Modifier = int32(typmod.Int()) + 1
	} else if !typmod.IsNull() && found.Element().WithoutPadding().Kind == types.KindChar {
		// The name character would imply the length 1.
		return strings.Replace(found.String(), "character", "bpchar", 1), nil
	}
	return found.String(), nil
}

func getIndexDefinition(state State, arguments []types.Datum) (any, error) {
	index, ok := findClass(state, arguments[0].Int())
	switch {
	case !ok || index.kind != "i":
		return nil, nil
	case len(arguments) == 1 || arguments[1].Int() == 0:
		classes := describeRelation(state, qualifyTable(state, index.relation))
		return formatIndexDefinition(classes[slices.IndexFunc(classes, func(candidate class) bool { return candidate.oid == index.oid })]), nil
	case arguments[1].Int() < 0 || arguments[1].Int() > int64(len(index.columns)):
		return "", nil
	default:
		return formatIndexColumn(index, int(arguments[1].Int()-1)), nil
	}
}

func getConstraintDefinition(state State, arguments []types.Datum) (any, error) {
	var candidates []constraint
	if relation := findOwner(state, arguments[0].Int()); relation != nil && relation.Table != nil {
		candidates = listConstraints(state, describeRelation(state, qualifyTable(state, relation))[0])
	} else if relation := findTypeOwner(state, arguments[0].Int()); relation != nil {
		candidates = listDomainConstraints(state, relation)
	}
	for _, candidate := range candidates {
		if candidate.oid == arguments[0].Int() {
			return candidate.keywords + " " + candidate.argument, nil
		}
	}
	return nil, nil
}

func getSerialSequence(state State, arguments []types.Datum) (any, error) {
	owner, err := resolveTable(state, arguments[0].Text())
	if err != nil {
		return nil, err
	}
	if sequence := state.Snapshot().FindOwnedSequence(owner, arguments[1].Text()); sequence != nil {
		return formatQualifiedName(sequence.Schema, sequence.Name), nil
	}
	return nil, nil
}

// getTableSize returns the approximate size of one replica of the table's regions.
func getTableSize(state State, arguments []types.Datum) (any, error) {
	relation := findRelation(state, arguments[0].Int())
	if relation == nil || relation.Table == nil {
		return 0, nil
	}
	return sumRegionSizes(state, keys.TableSpan(relation.Table.ID))
}

func sumRegionSizes(state State, span keys.Span) (size int64, err error) {
	regions, err := state.Cluster().Meta.ListRegions(state.Context(), span)
	for _, region := range regions {
		size += int64(region.SizeBytes)
	}
	return size, err
}

// formatSize uses the smallest unit in which the size is below 10240.
func formatSize(size float64) string {
	units := []string{"bytes", "kB", "MB", "GB", "TB", "PB"}
	for math.Abs(math.Round(size)) >= 10<<10 && len(units) > 1 {
		size, units = size/(1<<10), units[1:]
	}
	return strconv.FormatFloat(math.Round(size), 'f', 0, 64) + " " + units[0]
}

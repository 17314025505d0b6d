package system

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/types"
)

const (
	defaultCollationOID = 100
	// keywordsTableName is that of a function, whose result the planner reads as a table.
	keywordsTableName = "pg_get_keywords"
)

// identityCodes holds pg_attribute.attidentity.
var identityCodes = map[schema.Identity]string{schema.IdentityByDefault: "d", schema.IdentityAlways: "a"}

func listFixedRows(rows ...row) func(State) ([]row, error) {
	return func(State) ([]row, error) { return rows, nil }
}

// listForClasses returns a row source that calls describe for each class that list returns.
func listForClasses(list func(State) []class, describe func(State, class) []row) func(State) ([]row, error) {
	return func(state State) (rows []row, err error) {
		for _, described := range list(state) {
			rows = append(rows, describe(state, described)...)
		}
		return rows, nil
	}
}

func defineCatalogTables() []*Table {
	define := func(name, columnList string, listRows func(State) ([]row, error)) *Table {
		return defineTable(catalogSchema, name, columnList, listRows)
	}
	return []*Table{
		define("pg_namespace", `oid oid, nspname name, nspowner oid, nspacl _text`, listNamespaces),
		define("pg_class", `oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0, relowner oid, relam oid=0,
			relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1, relallvisible int4=0, reltoastrelid oid=0,
			relhasindex bool=f, relisshared bool=f, relpersistence char=p, relkind char, relnatts int2, relchecks int2=0,
			relhasrules bool=f, relhastriggers bool=f, relhassubclass bool=f, relrowsecurity bool=f, relforcerowsecurity bool=f,
			relispopulated bool=t, relreplident char=d, relispartition bool=f, relrewrite oid=0, relfrozenxid oid=0, relminmxid oid=0,
			relacl _text, reloptions _text, relpartbound text`, listForClasses(listClasses, describeClass)),
		define("pg_attribute", `attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2, attndims int4=0,
			attcacheoff int4=-1, atttypmod int4, attbyval bool=f, attalign char=i, attstorage char, attcompression char=, attnotnull bool,
			atthasdef bool, atthasmissing bool, attidentity char, attgenerated char=, attisdropped bool=f, attislocal bool=t,
			attinhcount int4=0, attcollation oid, attacl _text, attoptions _text, attfdwoptions _text, attmissingval _text`,
			listForClasses(listClasses, describeAttributes)),
		define("pg_attrdef", `oid oid, adrelid oid, adnum int2, adbin text`, listForClasses(listTables, describeDefaults)),
		define("pg_index", `indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool=f,
			indisprimary bool, indisexclusion bool=f, indimmediate bool=t, indisclustered bool=f, indisvalid bool, indcheckxmin bool=f,
			indisready bool=t, indislive bool=t, indisreplident bool=f, indkey int2vector, indcollation _oid, indclass _oid, indoption int2vector,
			indexprs text, indpred text`, listForClasses(listTables, describeIndexes)),
		define("pg_constraint", `oid oid, conname name, connamespace oid, contype char, condeferrable bool=f, condeferred bool=f,
			convalidated bool, conrelid oid, contypid oid=0, conindid oid=0, conparentid oid=0, confrelid oid=0, confupdtype char=,
			confdeltype char=, confmatchtype char=, conislocal bool=t, coninhcount int4=0, connoinherit bool=f, conkey _int2, confkey _int2,
			conpfeqop _oid, conppeqop _oid, conffeqop _oid, confdelsetcols _int2, conexclop _oid, conbin text`,
			listAllConstraints),
		define("pg_enum", `oid oid, enumtypid oid, enumsortorder float4, enumlabel name`, listEnumLabels),
		define("pg_type", `oid oid, typname name, typnamespace oid=11, typowner oid=10, typlen int2, typbyval bool=f, typtype char=b,
			typcategory char, typispreferred bool=f, typisdefined bool=t, typdelim char, typrelid oid=0, typelem oid=0, typarray oid=0,
			typinput regproc, typoutput text, typreceive text, typsend text, typalign char=i, typstorage char, typnotnull bool=f,
			typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid, typdefaultbin text, typdefault text, typacl _text`, listTypes),
		define("pg_sequence", `seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8,
			seqcycle bool=f`, listSequences),
		define("pg_am", `oid oid, amname name, amhandler text, amtype char`, listFixedRows(
			row{"oid": heapOID, "amname": "heap", "amtype": "t"}, row{"oid": btreeOID, "amname": "btree", "amtype": "i"})),
		define("pg_collation", `oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char=d,
			collisdeterministic bool=t, collencoding int4=-1, collcollate text, collctype text, colliculocale text, collversion text`,
			listFixedRows(row{"oid": defaultCollationOID, "collname": "default"})),
		define("pg_tablespace", `oid oid=1663, spcname name=pg_default, spcowner oid=10, spcacl _text, spcoptions _text`, listFixedRows(row{})),
		define("pg_database", `oid oid, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, datistemplate bool=f,
			datallowconn bool=t, datconnlimit int4=-1, datfrozenxid oid=0, datminmxid oid=0, dattablespace oid=1663, datcollate text=C,
			datctype text=C, daticulocale text, datcollversion text, datacl _text`, func(state State) ([]row, error) {
			return []row{{"oid": databaseOID, "datname": state.Settings().Database}}, nil
		}),
		define("pg_settings", `name text, setting text, unit text, category text, short_desc text, extra_desc text, context text=user,
			vartype text=string, source text=default`, listSettings),
		define(keywordsTableName, `word text, catcode char`, listKeywords),
		define("pg_tables", `schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool, hasrules bool=f,
			hastriggers bool=f, rowsecurity bool=f`, listForClasses(listTables, func(state State, table class) []row {
			return []row{{"schemaname": table.schemaName, "tablename": table.name, "tableowner": getRoleName(state, table.getOwnerID()), "hasindexes": len(listIndexes(table)) > 0}}
		})),
		define("pg_indexes", `schemaname name, tablename name, indexname name, tablespace name, indexdef text`,
			listForClasses(listTables, describeIndexes)),
		define("pg_sequences", `schemaname name, sequencename name, sequenceowner name, data_type text, start_value int8, min_value int8,
			max_value int8, increment_by int8, cycle bool=f, cache_size int8, last_value int8`, listSequenceStates),
		define("pg_views", `schemaname name, viewname name, viewowner name, definition text`, listViews),
		define("pg_stat_user_tables", `relid oid, schemaname name, relname name, n_live_tup int8`,
			listForClasses(listTables, func(state State, table class) []row {
				rowCount := state.Cluster().Catalog.Estimator.GetRowCount(state.Context(), table.table)
				return []row{{"relid": table.oid, "schemaname": table.schemaName, "relname": table.name, "n_live_tup": int64(rowCount)}}
			})),
	}
}

// defineEmptyTables covers features that do not exist, but that clients ask about.
func defineEmptyTables() []*Table {
	columnLists := map[string]string{
		"pg_foreign_table":        `ftrelid oid, ftserver oid, ftoptions _text`,
		"pg_language":             `oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl _text`,
		"pg_amop":                 `oid oid, amopfamily oid`,
		"pg_amproc":               `oid oid, amprocfamily oid`,
		"pg_cast":                 `oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, castmethod char`,
		"pg_conversion":           `oid oid, conname name, connamespace oid, conowner oid`,
		"pg_default_acl":          `oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _text`,
		"pg_event_trigger":        `oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, evttags _text`,
		"pg_foreign_data_wrapper": `oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl _text, fdwoptions _text`,
		"pg_foreign_server":       `oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl _text, srvoptions _text`,
		"pg_init_privs":           `objoid oid, classoid oid, objsubid int4, privtype char, initprivs _text`,
		"pg_largeobject_metadata": `oid oid, lomowner oid, lomacl _text`,
		"pg_operator":             `oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid, oprright oid, oprcode oid`,
		"pg_opfamily":             `oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid`,
		"pg_parameter_acl":        `oid oid, parname text, paracl _text`,
		"pg_seclabels":            `objoid oid, classoid oid, objsubid int4, provider text, label text`,
		"pg_shseclabel":           `objoid oid, classoid oid, provider text, label text`,
		"pg_transform":            `oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid`,
		"pg_ts_config":            `oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid`,
		"pg_ts_dict":              `oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text`,
		"pg_ts_parser":            `oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend oid, prsheadline oid, prslextype oid`,
		"pg_ts_template":          `oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid`,
		"pg_matviews":             `schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool, ispopulated bool, definition text`,
		"pg_opclass":              `oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid, opcintype oid, opcdefault bool, opckeytype oid`,
		"pg_policy":               `oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, polqual text, polwithcheck text`,
		"pg_proc": `oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char, prosecdef bool, proisstrict bool,
			proretset bool, provolatile char, pronargs int2, prorettype oid, proargtypes _oid, proallargtypes _oid, proargmodes _char,
			proargnames _text, prosrc text, proacl _text`,
		"pg_range":         `rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid`,
		"pg_shdescription": `objoid oid, classoid oid, description text`,
		"pg_statistic_ext": `oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, stxkeys _int2,
			stxkind _char, stxexprs text`,
		"pg_trigger": `oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled char, tgisinternal bool, tgconstraint oid`,
	}
	var tables []*Table
	for _, name := range slices.Sorted(maps.Keys(columnLists)) {
		tables = append(tables, defineTable(catalogSchema, name, columnLists[name], nil))
	}
	return tables
}

func describeClass(state State, described class) []row {
	values := row{"oid": described.oid, "relname": described.name, "relnamespace": getSchemaOID(state, described.schemaName), "relowner": int64(described.getOwnerID()),
		"relkind": described.kind, "relnatts": countAttributes(described), "relacl": formatAccessList(state, findRelation(state, described.oid))}
	if catalog.IsTemporarySchema(described.schemaName) {
		values["relpersistence"] = "t"
	}
	switch described.kind {
	case "r":
		values["relam"], values["relhasindex"], values["relchecks"] = heapOID, len(listIndexes(described)) > 0, len(described.table.Checks)
		if described.table.HasFullIdentity {
			values["relreplident"] = "f"
		}
		// Clients look for foreign keys only in tables with triggers, by which PostgreSQL enforces them.
		values["relhastriggers"] = described.relation != nil && len(state.Snapshot().ListForeignKeys(described.relation.ID)) > 0
	case "i":
		values["relam"] = btreeOID
	}
	describePartitioning(state, described, values)
	return []row{values}
}

func getCollationOID(valueType types.Type) int {
	if valueType.Element().Category() == types.CategoryString {
		return defaultCollationOID
	}
	return 0
}

func getStorageCode(valueType types.Type) string {
	if valueType.Size() < 0 && valueType.Category() != types.CategoryEnum {
		return "x"
	}
	return "p"
}

// getVisibleDefault hides the default that implements an identity column.
func getVisibleDefault(column schema.Column) string {
	if column.Identity != schema.IdentityNone {
		return ""
	}
	return cmp.Or(column.Generated, column.Default)
}

// countAttributes includes the dropped columns before the last one.
func countAttributes(described class) int {
	if len(described.columns) == 0 {
		return 0
	}
	return int(described.columns[len(described.columns)-1].ID)
}

func describeAttributes(state State, described class) (rows []row) {
	for _, column := range listDeclaredColumns(state, described) {
		// The numbers have no gaps, on which pg_dump relies.
		for number := len(rows) + 1; number < int(column.ID); number++ {
			rows = append(rows, row{
				"attrelid": described.oid, "attname": fmt.Sprintf("........pg.dropped.%d........", number), "attnum": number, "attisdropped": true,
				"atttypid": 0, "attlen": 0, "atttypmod": -1, "attstorage": "p", "attnotnull": false, "atthasdef": false, "atthasmissing": false,
				"attidentity": "", "attgenerated": "", "attcollation": 0,
			})
		}
		rows = append(rows, row{
			"attrelid": described.oid, "attname": column.Name, "attnum": int(column.ID), "atttypid": getColumnTypeOID(state, column),
			"attlen": int(column.Type.Size()), "atttypmod": getColumnTypmod(column), "attstorage": getStorageCode(column.Type),
			"attnotnull": column.NotNull, "atthasdef": getVisibleDefault(column) != "", "atthasmissing": !column.MissingValue.IsNull(),
			"attidentity": identityCodes[column.Identity], "attgenerated": "s"[:min(len(column.Generated), 1)], "attcollation": getCollationOID(column.Type),
		})
		if described.kind == "r" && described.table.PartitionOf != nil {
			rows[len(rows)-1]["attislocal"], rows[len(rows)-1]["attinhcount"] = false, 1
		}
	}
	return rows
}

// getDefaultOID takes the index of a default among the visible ones of table. The result is unique only within pg_attrdef.
func getDefaultOID(table class, index int) int64 { return table.oid + int64(index)%(1<<partBits) }

// parenthesizeDefault returns a form of text that may follow DEFAULT in a column definition.
func parenthesizeDefault(text string) string {
	node, _ := parser.ParseExpression(text)
	if node.GetAConst() != nil || node.GetTypeCast() != nil || node.GetSqlvalueFunction() != nil ||
		node.GetFuncCall().GetFuncformat() == pg.CoercionForm_COERCE_EXPLICIT_CALL {
		return text
	}
	return "(" + text + ")"
}

func describeDefaults(_ State, table class) (rows []row) {
	for _, column := range table.columns {
		if text := getVisibleDefault(column); text != "" {
			rows = append(rows, row{"oid": getDefaultOID(table, len(rows)), "adrelid": table.oid, "adnum": int(column.ID), "adbin": parenthesizeDefault(text)})
		}
	}
	return rows
}

// listAttributeNumbers has 0 for an expression.
func listAttributeNumbers(table *schema.Table, ordinals []int) types.Datum {
	numbers := slices.Repeat([]types.Datum{types.NewInt(0)}, len(ordinals))
	for i, ordinal := range ordinals {
		if ordinal >= 0 {
			numbers[i] = types.NewInt(int64(table.GetAttributeNumber(ordinal)))
		}
	}
	return types.NewArray(numbers)
}

// describeIndexes serves both pg_index and pg_indexes.
func describeIndexes(_ State, table class) (rows []row) {
	for _, described := range listIndexes(table) {
		index := described.index
		var expressions []string
		for _, expression := range index.Expressions {
			expressions = append(expressions, expression.Text)
		}
		zeros := types.NewArray(slices.Repeat([]types.Datum{types.NewInt(0)}, len(index.Columns)))
		rows = append(rows, row{
			"indexrelid": described.oid, "indrelid": table.oid, "indnatts": len(described.columns), "indnkeyatts": len(index.Columns),
			"indisunique": index.IsUnique, "indisprimary": index.Origin == schema.OriginPrimaryKey, "indisvalid": !index.IsBuilding && !index.IsDamaged,
			"indkey":   listAttributeNumbers(table.table, slices.Concat(index.Columns, index.Included)),
			"indexprs": nullIfEmpty(strings.Join(expressions, ", ")), "indpred": nullIfEmpty(index.Predicate), "indcollation": zeros, "indclass": zeros, "indoption": zeros,
			"schemaname": table.schemaName, "tablename": table.name, "indexname": index.Name, "indexdef": formatIndexDefinition(described),
		})
	}
	return rows
}

func describeConstraints(state State, table class) (rows []row) {
	for _, described := range listConstraints(state, table) {
		values := row{"oid": described.oid, "conname": described.name, "contype": strings.ToLower(described.keywords[:1]),
			"connamespace": getSchemaOID(state, table.schemaName), "conrelid": table.oid, "convalidated": described.isValid}
		if ordinals := described.listOrdinals(table.table); len(ordinals) > 0 {
			values["conkey"] = listAttributeNumbers(table.table, ordinals)
		}
		if described.index != nil {
			values["conindid"] = described.index.oid
		} else if described.foreignKey != nil {
			describeForeignKey(state, described.foreignKey, values)
		} else {
			values["conbin"] = described.argument
		}
		describeInheritedConstraint(state, table, described, values)
		if described.isUnfinishedCheck() {
			values["conislocal"] = false // pg_dump writes an invalid CHECK only if conislocal is true.
		}
		rows = append(rows, values)
	}
	return rows
}

func listTypes(state State) (rows []row, err error) {
	for _, listed := range types.ListTypes() {
		values := row{"oid": int64(listed.OID()), "typname": listed.CatalogName(), "typlen": int(listed.Size()), "typdelim": ",",
			"typcategory": string(rune(listed.Category())), "typstorage": getStorageCode(listed), "typcollation": getCollationOID(listed)}
		if listed.IsArray {
			values["typelem"], values["typinput"] = int64(listed.Element().OID()), "array_in"
		} else {
			values["typarray"], values["typinput"] = int64(listed.Array().OID()), listed.CatalogName()+"in"
		}
		rows = append(rows, values)
	}
	for _, relation := range state.Snapshot().ListUserTypes() {
		rows = append(rows, describeUserType(state, relation)...)
	}
	return rows, nil
}

func listSequences(state State) (rows []row, err error) {
	for _, relation := range listVisibleRelations(state) {
		if sequence := relation.Sequence; sequence != nil {
			rows = append(rows, row{"seqrelid": getOID(relation), "seqtypid": int64(sequence.GetType().OID()), "seqstart": sequence.Start, "seqincrement": sequence.Increment,
				"seqmax": sequence.Maximum, "seqmin": sequence.Minimum, "seqcache": int64(max(sequence.CacheSize, 1))})
		}
	}
	return rows, nil
}

// listSequenceStates has no last_value for a sequence that is unused, or that the role may not read.
func listSequenceStates(state State) (rows []row, err error) {
	privileges := state.Snapshot().ResolvePrivileges(state.RoleID())
	for _, relation := range listVisibleRelations(state) {
		sequence := relation.Sequence
		if sequence == nil {
			continue
		}
		described := row{
			"schemaname": relation.Schema, "sequencename": relation.Name, "sequenceowner": getRoleName(state, relation.Owner), "start_value": sequence.Start,
			"data_type": sequence.GetType().String(),
			"min_value": sequence.Minimum, "max_value": sequence.Maximum, "increment_by": sequence.Increment, "cache_size": int64(max(sequence.CacheSize, 1)),
		}
		if privileges.Get(relation.ID)&(privilege.Select|privilege.Usage) != 0 {
			if lastValue, isCalled, err := state.Cluster().Catalog.Counters.ReadLastValue(state.Context(), relation); err != nil {
				return nil, err
			} else if isCalled {
				described["last_value"] = lastValue
			}
		}
		rows = append(rows, described)
	}
	return rows, nil
}

// listViews serves both pg_views and information_schema.views.
func listViews(state State) (rows []row, err error) {
	for _, relation := range listVisibleRelations(state) {
		if view := relation.View; view != nil {
			rows = append(rows, row{"schemaname": relation.Schema, "table_schema": relation.Schema,
				"viewname": relation.Name, "viewowner": getRoleName(state, relation.Owner), "definition": view.Query,
				"table_catalog": state.Settings().Database, "table_name": relation.Name, "view_definition": view.Query})
		}
	}
	return rows, nil
}

// listKeywords scans the name of each of the parser's tokens. Those of some keywords end with _P.
func listKeywords(State) (rows []row, err error) {
	categories := map[pg.KeywordKind]string{
		pg.KeywordKind_UNRESERVED_KEYWORD: "U", pg.KeywordKind_COL_NAME_KEYWORD: "C",
		pg.KeywordKind_TYPE_FUNC_NAME_KEYWORD: "T", pg.KeywordKind_RESERVED_KEYWORD: "R",
	}
	words := strings.ReplaceAll(strings.ToLower(strings.Join(slices.Sorted(maps.Keys(pg.Token_value)), " ")+" "), "_p ", " ")
	scanned, err := pg.Scan(words)
	for _, token := range scanned.GetTokens() {
		if category, isKeyword := categories[token.KeywordKind]; isKeyword {
			rows = append(rows, row{"word": words[token.Start:token.End], "catcode": category})
		}
	}
	return rows, err
}

func listSettings(state State) (rows []row, err error) {
	for setting := range state.Settings().All() {
		rows = append(rows, row{"name": setting.Name, "setting": setting.Value, "short_desc": setting.Description})
	}
	return rows, nil
}

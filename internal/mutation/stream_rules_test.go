package mutation

const (
	administrationGenerator = "integration/subscription GeneratedAdministration"
	migrationGenerator      = "integration/subscription GeneratedMigrations"
	feedGenerator           = "integration/changefeed RandomChanges"
	// The generator needs more than its default seeds for the mutations with migrationTests.
	migrationTests = "integration/subscription PendingChangeIsWidened|AfterAnUnloggedPeriod|WithoutRemovals|PendingRowThat"
)

var streamMutations = []mutation{
	{
		"subscription ignores the position of its slot", "subscription/apply/source_log.go",
		"if appliedLSN < confirmedLSN {", "if false {", administrationGenerator,
	},
	{
		"SET PUBLICATION applies to pending changes", "subscription/refresh.go",
		"if p.former != nil {", "if false {", administrationGenerator,
	},
	{
		"subscription ignores the rows of an attached partition", "subscription/continuity.go",
		"} else if hasBegunEmpty {", "} else if true {", administrationGenerator,
	},
	{
		"subscription merges changes by the key alone", "subscription/apply/table_changes.go",
		"for isComplete && len(", "for false && len(", administrationGenerator,
	},
	{
		"subscription inserts an omitted large value", "subscription/apply/table_changes.go",
		"slices.IndexFunc(values, isUnchanged); index >= 0", "slices.IndexFunc(values, isUnchanged); false", administrationGenerator,
	},
	{
		"subscription does not resolve a domain", "subscription/column_type.go",
		"case row.BaseOID != 0:", "case false:", migrationGenerator,
	},
	{
		"table is readable while its rewrite is pending", "subscription/continuity.go",
		"t.next.IsRewritePending = !hasKeptRows", "_ = hasKeptRows", migrationGenerator,
	},
	{
		"accepted table gets an unconverted change", "subscription/local_conversion.go",
		"isAccepted && received.ConversionVersion != 0", "false", migrationTests,
	},
	{
		"archive ignores an unlogged period", "subscription/continuity.go",
		`!sendsTruncations && !t.table.HasActions("i")`, `!sendsTruncations && !t.table.HasActions("iud")`, migrationGenerator,
	},
	{
		"archive stops at a purge", "subscription/continuity.go",
		"case isMigrated || t.movedLeaves != nil:", "case isMigrated:", migrationTests,
	},
	{
		"pending change is not widened", "subscription/local_conversion.go",
		"&& types.IsWidening(", "&& received.Type.IsInteger() && types.IsWidening(", migrationTests,
	},
	{
		"archive gets an unconverted change", "subscription/local_conversion.go",
		`if table == nil || table.HasActions("udt") {`, "if true {", migrationTests,
	},
	{
		"unquoted option is empty", "sql/parser/option.go",
		`return strings.Join(ListNames(name.Names), "."), nil`, `return "", nil`, feedGenerator,
	},
	{
		"feed skips the commits before the name of its publication", "changefeed/selection.go",
		"found = cmp.Or(snapshot.LookupID(found.ID), found)", "_ = cmp.Or(found); continue", feedGenerator,
	},
	{
		"feed omits the changes of a removed partition", "changefeed/read_plan.go",
		"return []*readPlan{members, removed}, truncated", "return []*readPlan{members}, truncated", feedGenerator,
	},
	{
		"row filter ignores DateStyle", "sql/session/ddl/publication.go",
		"return indexed.Indexes[0].Predicate, err", "return text, err", feedGenerator,
	},
	{
		"feed omits a stable default", "sql/session/ddl/alter_table.go",
		"!defaultValue.IsVolatile() && !defaultValue.IsRepeatable()", "false", feedGenerator,
	},
	{
		"feed omits the rows that a conversion moves across a filter", "changefeed/filter_crossing.go",
		"plan.crossings = append(plan.crossings, c)", "", feedGenerator,
	},
}

package system

import (
	"slices"

	"tessel/internal/changefeed/publication"
	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

func definePublicationTables() []*Table {
	define := func(name, columnList string, describe func(State, *catalog.Relation) []row) *Table {
		return defineTable(catalogSchema, name, columnList, func(state State) (rows []row, err error) {
			for _, found := range state.Snapshot().ListPublications() {
				rows = append(rows, describe(state, found)...)
			}
			return rows, nil
		})
	}
	return []*Table{
		define("pg_publication", `oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool,
			pubtruncate bool, pubviaroot bool`, describePublication),
		define("pg_publication_namespace", `oid oid, pnpubid oid, pnnspid oid`, describePublishedSchemas),
		define("pg_publication_rel", `oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector`, describePublishedTables),
		define("pg_publication_tables", `pubname name, schemaname name, tablename name, attnames _name, rowfilter text`, describeMembers),
	}
}

func describePublication(_ State, found *catalog.Relation) []row {
	definition := found.Publication
	return []row{{
		"oid": getOID(found), "pubname": found.Name, "pubowner": int64(found.Owner), "puballtables": definition.HasAllTables, "pubviaroot": definition.IsViaRoot,
		"pubinsert": definition.Actions&catalog.PublishInsert != 0, "pubupdate": definition.Actions&catalog.PublishUpdate != 0,
		"pubdelete": definition.Actions&catalog.PublishDelete != 0, "pubtruncate": definition.Actions&catalog.PublishTruncate != 0,
	}}
}

func describePublishedSchemas(state State, found *catalog.Relation) (rows []row) {
	for i, id := range found.Publication.SchemaIDs {
		if published := state.Snapshot().LookupID(id); published != nil {
			rows = append(rows, row{"oid": getOID(found) + 1 + int64(i), "pnpubid": getOID(found), "pnnspid": getSchemaOID(state, published.Name)})
		}
	}
	return rows
}

func describePublishedTables(state State, found *catalog.Relation) (rows []row) {
	for i, options := range found.Publication.Tables {
		if member := (publication.Member{Relation: state.Snapshot().LookupID(options.RelationID), Options: options}); member.Relation != nil {
			rows = append(rows, row{
				"oid": getOID(found) + 1 + int64(i), "prpubid": getOID(found), "prrelid": member.GetOID(), "prqual": formatRowFilter(member), "prattrs": listPublishedNumbers(member),
			})
		}
	}
	return rows
}

func describeMembers(state State, found *catalog.Relation) (rows []row) {
	for _, member := range publication.ListMembers(state.Snapshot(), found.Publication) {
		var names []types.Datum
		for _, ordinal := range member.ListOrdinals() {
			names = append(names, types.NewString(member.Table.Columns[ordinal].Name))
		}
		rows = append(rows, row{
			"pubname": found.Name, "schemaname": member.Schema, "tablename": member.Name, "attnames": types.NewArray(names), "rowfilter": formatRowFilter(member),
		})
	}
	return rows
}

// formatRowFilter adds parentheses, because a subscriber joins filters with OR.
func formatRowFilter(member publication.Member) any {
	if member.Options.Filter == "" {
		return nil
	}
	return "(" + member.Options.Filter + ")"
}

func listPublishedNumbers(member publication.Member) any {
	if len(member.Options.ColumnIDs) == 0 {
		return nil
	}
	return listAttributeNumbers(member.Table, member.ListOrdinals())
}

// definePublicationFunctions includes those from which the planner derives the rows of pg_get_publication_tables.
func definePublicationFunctions() []*expr.Function {
	bindMembers := func(describe func([]publication.Member, []types.Datum) any) functionBody {
		return func(state State, arguments []types.Datum) (any, error) {
			found, err := publication.Lookup(state.Snapshot(), arguments[0].Text())
			if err != nil {
				return nil, err
			}
			return describe(publication.ListMembers(state.Snapshot(), found.Publication), arguments[1:]), nil
		}
	}
	bindMember := func(describe func(publication.Member) any) functionBody {
		return bindMembers(func(members []publication.Member, arguments []types.Datum) any {
			if index := slices.IndexFunc(members, func(member publication.Member) bool { return member.GetOID() == arguments[0].Int() }); index >= 0 {
				return describe(members[index])
			}
			return nil
		})
	}
	return slices.Concat(
		defineFunctions("tessel_publication_tables(text) _oid", bindMembers(func(members []publication.Member, _ []types.Datum) any {
			oids := make([]types.Datum, len(members))
			for i, member := range members {
				oids[i] = types.NewInt(member.GetOID())
			}
			return types.NewArray(oids)
		})),
		defineFunctions("tessel_publication_columns(text, oid) int2vector", bindMember(listPublishedNumbers)),
		defineFunctions("tessel_publication_filter(text, oid) text", bindMember(formatRowFilter)),
		defineFunctions("pg_relation_is_publishable(oid) bool", func(state State, arguments []types.Datum) (any, error) {
			return publication.IsPublishable(findRelation(state, arguments[0].Int())), nil
		}),
		defineFunctions("pg_get_replica_identity_index(oid) oid", func(state State, arguments []types.Datum) (any, error) {
			if found, isFound := findClass(state, arguments[0].Int()); isFound && found.kind == "r" && !found.table.HasFullIdentity {
				for _, described := range listIndexes(found) {
					if described.index.Origin == schema.OriginPrimaryKey {
						return described.oid, nil
					}
				}
			}
			return nil, nil
		}),
	)
}

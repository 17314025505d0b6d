// Package publication derives, from one state of the catalog, the tables, columns and rows that publications select.
package publication

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// Member is a table under whose name a publication sends changes.
type Member struct {
	*catalog.Relation
	// Options has the column list and the filter that apply, if any.
	Options catalog.PublishedTable
}

// IsPublishable reports whether a publication may have relation.
func IsPublishable(relation *catalog.Relation) bool {
	return relation != nil && relation.Table != nil && !relation.IsTemporary()
}

// ListMembers returns the rows of pg_publication_tables for definition, sorted by ID.
func ListMembers(snapshot *catalog.Snapshot, definition *catalog.Publication) (members []Member) {
	listed := make(map[keys.TableID]catalog.PublishedTable, len(definition.Tables))
	for _, table := range definition.Tables {
		listed[table.RelationID] = table
	}
	findOptions := func(relation *catalog.Relation) (options catalog.PublishedTable, isIncluded bool) {
		if !IsPublishable(relation) {
			return options, false
		} else if definition.HasAllTables || slices.Contains(definition.SchemaIDs, snapshot.LookupSchema(relation.Schema).ID) {
			return options, true
		}
		options, isIncluded = listed[relation.ID]
		return options, isIncluded
	}
	for _, relation := range snapshot.ListRelations() {
		options, isMember := findOptions(relation)
		if _, hasParent := findOptions(snapshot.LookupID(relation.GetParentID())); hasParent {
			isMember = !definition.IsViaRoot
		} else if relation.IsPartitioned() {
			isMember = isMember && definition.IsViaRoot
		}
		if isMember {
			members = append(members, Member{Relation: relation, Options: options})
		}
	}
	return members
}

// FindPublishedTables returns the IDs of the members of all publications.
func FindPublishedTables(snapshot *catalog.Snapshot) map[keys.TableID]bool {
	isPublished := map[keys.TableID]bool{}
	for _, found := range snapshot.ListPublications() {
		for _, member := range ListMembers(snapshot, found.Publication) {
			isPublished[member.ID] = true
		}
	}
	return isPublished
}

// ListOrdinals returns the published columns in ascending order. As in PostgreSQL 15, generated ones are omitted.
func (m Member) ListOrdinals() (ordinals []int) {
	for ordinal, column := range m.Table.Columns {
		if !column.IsHidden && column.Generated == "" && (len(m.Options.ColumnIDs) == 0 || slices.Contains(m.Options.ColumnIDs, column.ID)) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// ListKeyOrdinals returns the columns of the table's primary key, or nil if a subscriber gets none.
func ListKeyOrdinals(table *schema.Table) []int {
	ordinals := table.PrimaryKey
	if table.HasHiddenKey() {
		ordinals = nil
		for _, index := range table.Indexes {
			if index.Origin == schema.OriginPrimaryKey && !index.IsBuilding {
				ordinals = index.Columns
			}
		}
	}
	if slices.ContainsFunc(ordinals, func(ordinal int) bool { return table.Columns[ordinal].Generated != "" }) {
		return nil
	}
	return ordinals
}

// ListKeyIDs returns the IDs of the columns of ListKeyOrdinals.
func ListKeyIDs(table *schema.Table) (ids []schema.ColumnID) {
	for _, ordinal := range ListKeyOrdinals(table) {
		ids = append(ids, table.Columns[ordinal].ID)
	}
	return ids
}

// ListIdentityOrdinals returns the columns by which a subscriber finds a row of table, or nil if it needs the whole row.
func ListIdentityOrdinals(table *schema.Table) []int {
	if table.HasFullIdentity {
		return nil
	}
	return ListKeyOrdinals(table)
}

// BindFilter returns the row filter over a row of the table, or nil if there is none.
func (m Member) BindFilter() (*expr.Expr, error) {
	if m.Options.Filter == "" {
		return nil, nil
	}
	// A filter has the restrictions of an index's predicate.
	table := *m.Table
	table.Indexes = []schema.Index{{Predicate: m.Options.Filter}}
	computed, err := planner.BindComputedValues(&table)
	if sqlerror.GetCode(err) == sqlerror.InvalidObjectDefinition {
		return nil, sqlerror.New(sqlerror.FeatureNotSupported, "invalid publication WHERE expression").WithDetail("%s is not immutable.", m.Options.Filter)
	} else if err != nil {
		return nil, err
	}
	return computed.Indexes[0].Predicate, nil
}

// Check fails unless definition can publish the table with the member's options.
func (m Member) Check(definition *catalog.Publication) error {
	if m.IsPartitioned() && !definition.IsViaRoot && (m.Options.Filter != "" || len(m.Options.ColumnIDs) > 0) {
		return sqlerror.New(sqlerror.InvalidParameterValue, "cannot use a WHERE clause or a column list for the partitioned table %q", m.Name).
			WithHint("Set publish_via_partition_root.")
	}
	ordinals := m.ListOrdinals()
	if len(ordinals) < len(m.Options.ColumnIDs) {
		return sqlerror.New(sqlerror.InvalidColumnReference, "the column list for table %q has a missing or generated column", m.Name)
	}
	for _, ordinal := range ListIdentityOrdinals(m.Table) {
		if definition.Actions&(catalog.PublishUpdate|catalog.PublishDelete) != 0 && !slices.Contains(ordinals, ordinal) {
			return sqlerror.New(sqlerror.InvalidColumnReference, "the column list for table %q lacks the primary key column %q", m.Name, m.Table.Columns[ordinal].Name).
				WithHint("Add the column, or publish neither updates nor deletes.")
		}
	}
	_, err := m.BindFilter()
	return err
}

// Lookup returns the publication called name, or an error.
func Lookup(snapshot *catalog.Snapshot, name string) (*catalog.Relation, error) {
	if found := snapshot.LookupPublication(name); found != nil {
		return found, nil
	}
	return nil, sqlerror.New(sqlerror.UndefinedObject, "publication %q does not exist", name)
}

package catalog

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Selection is the part of an Image that a restore adds. The zero value is all of it.
type Selection struct {
	// Tables is empty for all tables.
	Tables []planner.QualifiedName
	// Schema, unless it is empty, receives the tables instead of their own schemas.
	Schema string
	// Names has the functions and the system's relations that stored expressions may use.
	Names planner.Catalog
}

// IsComplete reports whether the views and roles are restored too.
func (s Selection) IsComplete() bool { return len(s.Tables) == 0 && s.Schema == "" }

// partialImage relates selected tables to the cluster that receives them.
type partialImage struct {
	// roleIDs and namesakeIDs map the roles and the relations of the backup to those of the cluster with the same names.
	roleIDs, namesakeIDs map[keys.TableID]keys.TableID
	// dependencies has the schemas, types and sequences of the cluster that the tables use.
	dependencies []*Relation
}

func (p *partialImage) checkDependencies(snapshot *Snapshot) error {
	for _, used := range p.dependencies {
		if found := snapshot.Lookup(used.Schema, used.Name); found == nil || found.ID != used.ID || !reflect.DeepEqual(found.UserType, used.UserType) {
			return NewConflict(fmt.Sprintf("The %s %s has changed during the restore.", used.GetKindName(), used.FormatName()))
		}
	}
	return nil
}

// tableSelector builds the image of a selection. As a planner.Catalog, it adds each type and sequence that an expression names.
type tableSelector struct {
	Selection
	live, backedUp *Snapshot
	result         *Image
	// tableIDs has the selected tables.
	tableIDs map[keys.TableID]bool
	// resolved has, for each other object of the backup that they use, the one that takes its place.
	resolved map[keys.TableID]*Relation
	// hasMovedSequence is set when an expression names a sequence that changes its schema.
	hasMovedSequence bool
	reportOmission   func(text string)
	err              error
}

// SelectTables returns the image of some tables, with their partitions, indexes and sequences. Of the other schemas, types and
// sequences that they use, it has those that the cluster lacks. It has no views, and its roles only carry grants.
func (c *Catalog) SelectTables(ctx context.Context, image *Image, selection Selection, reportOmission func(text string)) (*Image, error) {
	live, err := c.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	s := &tableSelector{
		Selection: selection, live: live, backedUp: newSnapshot(0), tableIDs: map[keys.TableID]bool{}, resolved: map[keys.TableID]*Relation{}, reportOmission: reportOmission,
		result: &Image{Counters: image.Counters, Statistics: image.Statistics, partial: matchNames(image, live)},
	}
	for i := range image.Relations {
		s.backedUp.add(&image.Relations[i])
	}
	if err := s.findTables(); err != nil {
		return nil, err
	}
	for _, relation := range s.backedUp.ListRelations() {
		if s.tableIDs[relation.ID] {
			s.addTable(*relation)
		} else if relation.Sequence != nil && s.tableIDs[relation.Sequence.OwnerID] {
			s.resolveObject(relation)
		}
	}
	s.result.Roles = slices.DeleteFunc(slices.Clone(image.Roles), func(role *Role) bool {
		return !role.IsPredefined() && s.result.partial.roleIDs[keys.TableID(role.ID)] == 0
	})
	return s.result, cmp.Or(s.err, checkNamesDistinct(s.result))
}

func matchNames(image *Image, live *Snapshot) *partialImage {
	partial := &partialImage{roleIDs: map[keys.TableID]keys.TableID{}, namesakeIDs: map[keys.TableID]keys.TableID{}}
	for _, role := range image.Roles {
		if found := live.LookupRole(role.Name); found != nil && !role.IsPredefined() {
			partial.roleIDs[keys.TableID(role.ID)] = keys.TableID(found.ID)
		}
	}
	for _, relation := range image.Relations {
		if found := live.Lookup(relation.Schema, relation.Name); found != nil {
			partial.namesakeIDs[relation.ID] = found.ID
		}
	}
	return partial
}

func checkNamesDistinct(image *Image) error {
	isUsed := map[qualifiedName]bool{}
	for _, relation := range image.Relations {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(relation.ListNames()))) {
			if isUsed[qualifiedName{relation.Schema, name}] && name != "" {
				return sqlerror.New(sqlerror.DuplicateTable, "two relations of the backup would be named %q", schema.FormatName(relation.Schema, name)).
					WithHint("Restore the tables of each schema into a separate one.")
			}
			isUsed[qualifiedName{relation.Schema, name}] = true
		}
	}
	return nil
}

// findTables sets tableIDs.
func (s *tableSelector) findTables() error {
	for _, name := range s.Tables {
		found := s.backedUp.Lookup(name.Schema, name.Name)
		if found == nil || found.Table == nil {
			return sqlerror.New(sqlerror.UndefinedTable, "the backup has no table %q at that time", schema.FormatName(name.Schema, name.Name))
		}
		s.tableIDs[found.ID] = true
	}
	for _, relation := range s.backedUp.ListRelations() {
		if table := relation.Table; table != nil && (len(s.Tables) == 0 || table.PartitionOf != nil && s.tableIDs[table.PartitionOf.ParentID]) {
			s.tableIDs[relation.ID] = true
		}
	}
	return nil
}

func (s *tableSelector) addTable(relation Relation) {
	table := relation.Table.Clone()
	table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key schema.ForeignKey) bool {
		if !s.tableIDs[key.ParentID] {
			s.reportOmission(fmt.Sprintf("leaving out the foreign key %s of %s, whose parent is not selected", key.Name, table.FormatName()))
		}
		return !s.tableIDs[key.ParentID]
	})
	if table.PartitionOf != nil && !s.tableIDs[table.PartitionOf.ParentID] {
		s.reportOmission(fmt.Sprintf("restoring the partition %s as a table of its own", table.FormatName()))
		table.PartitionOf = nil
		for i := range table.Indexes {
			table.Indexes[i].ParentNumber = 0
		}
	}
	if s.Schema != "" && table.PartitionKey != nil && table.PartitionKey.Policy != nil {
		s.reportOmission(fmt.Sprintf("leaving out the partition policy of %s, which would drop restored partitions", table.FormatName()))
		table.PartitionKey = &schema.PartitionKey{ColumnID: table.PartitionKey.ColumnID}
	}
	relation.Table = s.resolveNames(table)
	relation.Schema = cmp.Or(s.Schema, relation.Schema)
	relation.Table.Schema = relation.Schema
	s.addRelation(relation)
}

// resolveNames changes table so that it uses the types and sequences that it will have, and adds those.
func (s *tableSelector) resolveNames(table *schema.Table) *schema.Table {
	for i, column := range table.Columns {
		if table.Columns[i].Type = s.resolveEnum(column.Type); column.Domain != nil {
			table.Columns[i].Domain = s.LookupType(column.Domain.Schema, column.Domain.Name)
		}
	}
	for _, index := range table.Indexes {
		for i, expression := range index.Expressions {
			index.Expressions[i].Type = s.resolveEnum(expression.Type)
		}
	}
	s.hasMovedSequence = false
	qualified, err := planner.QualifyTable(s, table)
	if s.err = cmp.Or(s.err, err); err != nil || !s.hasMovedSequence {
		return table
	}
	return qualified
}

func (s *tableSelector) resolveEnum(valueType types.Type) types.Type {
	if valueType.Kind == types.KindEnum {
		valueType.Enum = s.LookupType(valueType.Enum.Schema, valueType.Enum.Name).Type.Enum
	}
	return valueType
}

// addRelation adds relation to the result, after its schema if the cluster lacks that.
func (s *tableSelector) addRelation(relation Relation) {
	if relation.Namespace == nil {
		// No object of the backup has the ID of a new schema.
		s.resolveObject(cmp.Or(s.backedUp.LookupSchema(relation.Schema), &Relation{ID: keys.MaxTableID, Name: relation.Schema, Namespace: &Namespace{}}))
	}
	s.result.Relations = append(s.result.Relations, relation)
}

// resolveObject returns the schema, type or sequence that takes the place of one of the backup.
func (s *tableSelector) resolveObject(old *Relation) *Relation {
	if found := s.resolved[old.ID]; found != nil {
		return found
	}
	object, existing := *old, s.live.Lookup(old.Schema, old.Name)
	s.resolved[old.ID] = &object
	if old.UserType != nil && old.UserType.IsDomain {
		object.UserType = new(*old.UserType)
		object.UserType.Type = s.resolveEnum(old.UserType.Type)
		_, err := planner.QualifyTable(s, object.UserType.ToTable())
		s.err = cmp.Or(s.err, err)
	}
	switch {
	case old.Sequence != nil && s.tableIDs[old.Sequence.OwnerID]:
		object.Schema = cmp.Or(s.Schema, old.Schema)
	case existing == nil && old.Sequence != nil:
		object.Sequence = new(*old.Sequence)
		object.Sequence.OwnerID, object.Sequence.OwnerColumnID = 0, 0
	case existing == nil:
	case existing.GetKindName() == old.GetKindName() && isCompatibleType(existing.UserType, object.UserType):
		s.resolved[old.ID], s.result.partial.dependencies = existing, append(s.result.partial.dependencies, existing)
		return existing
	default:
		s.err = cmp.Or(s.err, error(sqlerror.New(sqlerror.DuplicateObject, "%s %q of the backup differs from the existing %s",
			old.GetKindName(), old.FormatName(), existing.GetKindName()).WithHint("Rename the existing one, or restore into another cluster.")))
	}
	s.addRelation(object)
	return &object
}

// isCompatibleType reports whether the stored values of old mean the same with existing. Both may be nil.
func isCompatibleType(existing, old *schema.UserType) bool {
	if old == nil || old.IsDomain || existing.IsDomain {
		return reflect.DeepEqual(existing, old)
	}
	labels, oldLabels := existing.Type.Enum.Labels, old.Type.Enum.Labels
	return slices.Equal(labels[:min(len(labels), len(oldLabels))], oldLabels)
}

// LookupRelation implements planner.Catalog.
func (s *tableSelector) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	old := s.backedUp.Lookup(schemaName, name)
	if old == nil {
		return s.Names.LookupRelation(schemaName, name)
	} else if old.Sequence == nil {
		return nil, nil
	}
	sequence := s.resolveObject(old)
	s.hasMovedSequence = s.hasMovedSequence || sequence.Schema != schemaName
	return &planner.Relation{Schema: sequence.Schema, Name: name, IsStored: true}, nil
}

// GetFunctions implements planner.Catalog.
func (s *tableSelector) GetFunctions() map[string][]*expr.Function { return s.Names.GetFunctions() }

// LookupType implements planner.TypeCatalog.
func (s *tableSelector) LookupType(schemaName, name string) *schema.UserType {
	if old := s.backedUp.Lookup(schemaName, name); old != nil && old.UserType != nil {
		return s.resolveObject(old).UserType
	}
	return nil
}

// HasUserTypes implements planner.TypeCatalog.
func (s *tableSelector) HasUserTypes() bool { return true }

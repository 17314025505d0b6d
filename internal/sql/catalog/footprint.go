package catalog

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// Footprint has the parts of the catalog that a change replaces, as exclusive keys, and those that it relies on, as shared keys.
// Two changes of one catalog commute unless their footprints conflict. Package tablelock takes row locks on the keys.
type Footprint map[string]protocol.RowLockMode

// The byte that follows GetTableLockKey in the key of a part.
const (
	definitionPart = intentSuffix + 1 + iota
	// partitionsPart is the set of a table's partitions, with their bounds.
	partitionsPart
	// rolePart is the existence of a role. attributesPart is all of it but its grants, each of which is a grantPart.
	rolePart
	attributesPart
	grantPart
	// These have the ID 0. membershipsPart keeps two new memberships from closing a cycle.
	namePart
	roleNamePart
	membershipsPart
	commitPart
)

func (f Footprint) addPart(mode protocol.RowLockMode, id keys.TableID, part byte, suffix string) {
	key := string(append(GetTableLockKey(id), part)) + suffix
	f[key] = max(f[key], mode)
}

// AddTables adds the definitions of the relations with ids.
func (f Footprint) AddTables(mode protocol.RowLockMode, ids ...keys.TableID) {
	for _, id := range ids {
		f.addPart(mode, id, definitionPart, "")
	}
}

// GetCommitFootprint returns a footprint with which the commits of changes take turns. They would otherwise conflict on the version key.
func GetCommitFootprint() Footprint {
	return Footprint{string(getCommitKey()): protocol.RowLockExclusive}
}

func getCommitKey() keys.Key { return append(GetTableLockKey(0), commitPart) }

// GetOwningLockKey returns the GetTableLockKey of the relation that key, of a footprint or an intent, belongs to, or else key.
func GetOwningLockKey(key keys.Key) keys.Key {
	if length := len(GetHolderKey()); len(key) == length+1 && key[length] <= partitionsPart {
		return key[:length]
	}
	return key
}

// conflictsWith ignores changes that both make to the partitions of a table, if allowsPartitions is set.
func (f Footprint) conflictsWith(other Footprint, allowsPartitions bool) bool {
	for key, mode := range f {
		otherMode, isCommon := other[key]
		isAllowed := allowsPartitions && mode == otherMode && key[len(GetHolderKey())] == partitionsPart
		if isCommon && max(mode, otherMode) == protocol.RowLockExclusive && !isAllowed {
			return true
		}
	}
	return false
}

// footprintBuilder collects the footprint of the change from earlier to later.
type footprintBuilder struct {
	Footprint
	earlier, later *Snapshot
	// committed is earlier without uncommitted changes. No other transaction can know of an object that it lacks.
	committed *Snapshot
	// mentionable is nil, or has the sequences and types of committed.
	mentionable []*Relation
}

// ComputeFootprint returns that of the changes from earlier to s. Both are committed, or both are states of one transaction.
func (s *Snapshot) ComputeFootprint(earlier *Snapshot) Footprint {
	b := &footprintBuilder{Footprint: Footprint{}, earlier: earlier, later: s, committed: earlier.WithoutUncommittedChanges()}
	for _, id := range listChangedIDs(earlier.byID, s.byID) {
		// A transaction also writes a definition that it has stored unchanged, which committed snapshots need not share.
		if previous, next := earlier.byID[id], s.byID[id]; s.HasUncommittedChanges() || next == nil || !previous.HasDefinitionOf(next) {
			b.addRelation(id, previous, next)
		}
	}
	for _, id := range listChangedIDs(earlier.roles, s.roles) {
		b.addRole(id, earlier.roles[id], s.roles[id])
	}
	b.AddTables(protocol.RowLockExclusive, listChangedIDs(b.committed.incompleteCopies, s.WithoutUncommittedChanges().incompleteCopies)...)
	return b.Footprint
}

// addRelationPart ignores a relation that no other transaction can use.
func (b *footprintBuilder) addRelationPart(mode protocol.RowLockMode, id keys.TableID, part byte) {
	if committed := b.committed.byID[id]; committed != nil && !committed.IsTemporary() {
		b.addPart(mode, id, part, "")
	}
}

func (b *footprintBuilder) addDependencies(ids ...keys.TableID) {
	for _, id := range ids {
		b.addRelationPart(protocol.RowLockShared, id, definitionPart)
	}
}

// addRelation takes two definitions, of which one may be nil.
func (b *footprintBuilder) addRelation(id keys.TableID, previous, next *Relation) {
	if b.committed.byID[id] != nil {
		b.AddTables(protocol.RowLockExclusive, id)
	}
	if !reflect.DeepEqual(getPartitionBound(previous), getPartitionBound(next)) {
		b.addRelationPart(protocol.RowLockExclusive, previous.GetParentID(), partitionsPart)
		b.addRelationPart(protocol.RowLockExclusive, next.GetParentID(), partitionsPart)
	}
	if next == nil {
		return
	}
	if previous == nil {
		previous = &Relation{}
	}
	for _, name := range next.ListNames() {
		if !next.IsTemporary() && (previous.Schema != next.Schema || !slices.Contains(previous.ListNames(), name)) {
			b.addPart(protocol.RowLockExclusive, 0, namePart, next.Schema+"\x00"+name)
		}
	}
	if namespace := b.committed.LookupSchema(next.Schema); namespace != nil && previous.Schema != next.Schema {
		b.addDependencies(namespace.ID)
	}
	if previous.Owner != next.Owner {
		b.addPart(protocol.RowLockShared, keys.TableID(next.Owner), rolePart, "")
	}
	b.addReferences(previous, next)
	b.addMentions(previous, next)
}

func getPartitionBound(relation *Relation) *schema.PartitionBound {
	if relation == nil || relation.Table == nil {
		return nil
	}
	return relation.Table.PartitionOf
}

// addReferences adds the relations to which next refers. It omits a reference that previous has in the same way: the other
// transaction sees that, and changes this relation too if it needs to.
func (b *footprintBuilder) addReferences(previous, next *Relation) {
	switch {
	case next.Table != nil:
		b.addDependencies(next.GetParentID())
		for _, key := range next.Table.ForeignKeys {
			if parent := b.committed.byID[key.ParentID]; parent != nil && !hasSameForeignKey(previous.Table, next.Table, key) {
				b.addRelationPart(protocol.RowLockShared, parent.ID, partitionsPart)
				for _, table := range b.committed.AddPartitions([]*Relation{parent}) {
					b.addDependencies(table.ID)
				}
			}
		}
	case next.View != nil:
		for _, used := range b.committed.byID {
			if slices.Contains(next.View.Dependencies, used.FormatName()) {
				b.addDependencies(used.ID)
			}
		}
	case next.Sequence != nil:
		if known := previous.Sequence; known == nil || known.OwnerID != next.Sequence.OwnerID || known.OwnerColumnID != next.Sequence.OwnerColumnID {
			b.addDependencies(next.Sequence.OwnerID)
		}
	case next.Publication != nil:
		b.addDependencies(next.Publication.SchemaIDs...)
		for _, table := range next.Publication.Tables {
			b.addDependencies(table.RelationID)
		}
	}
}

// hasSameForeignKey reports whether previous, which may be nil, has key, a foreign key of next, on columns of the same types.
func hasSameForeignKey(previous, next *schema.Table, key schema.ForeignKey) bool {
	listTypes := func(table *schema.Table) (columnTypes []types.Type) {
		for _, ordinal := range table.FindOrdinals(key.ColumnIDs) {
			columnTypes = append(columnTypes, table.Columns[ordinal].Type)
		}
		return columnTypes
	}
	return previous != nil && slices.ContainsFunc(previous.ForeignKeys, func(other schema.ForeignKey) bool { return reflect.DeepEqual(key, other) }) &&
		reflect.DeepEqual(listTypes(previous), listTypes(next))
}

// addMentions adds the sequences and types that next may name in another way than previous.
func (b *footprintBuilder) addMentions(previous, next *Relation) {
	knownTexts := previous.listTexts()
	newText := strings.Join(slices.DeleteFunc(next.listTexts(), func(text string) bool { return slices.Contains(knownTexts, text) }), "\x00")
	if newText == "" {
		return
	}
	if b.mentionable == nil {
		b.mentionable = slices.DeleteFunc(slices.Collect(maps.Values(b.committed.byID)), func(other *Relation) bool { return other.Sequence == nil && other.UserType == nil })
	}
	for _, other := range b.mentionable {
		if mayMention(newText, other.Schema, other.Name) {
			b.addDependencies(other.ID)
		}
	}
}

// listTexts returns the SQL texts of r and the names of its enums and domains, in lower case.
func (r *Relation) listTexts() (texts []string) {
	addType := func(columnType types.Type) {
		if columnType.Kind == types.KindEnum {
			texts = append(texts, columnType.Enum.Schema+"."+columnType.Enum.Name)
		}
	}
	addUserType := func(userType *schema.UserType) {
		addType(userType.Type)
		texts = append(texts, userType.Schema+"."+userType.Name, userType.Default)
		for _, check := range userType.Checks {
			texts = append(texts, check.Expression)
		}
	}
	switch {
	case r.Table != nil:
		for _, text := range r.Table.ListRowExpressions() {
			texts = append(texts, *text)
		}
		for _, column := range r.Table.Columns {
			if addType(column.Type); column.Domain != nil {
				addUserType(column.Domain)
			}
			texts = append(texts, column.Default)
		}
	case r.View != nil:
		texts = append(texts, r.View.Query)
		for _, column := range r.View.Columns {
			addType(column.Type)
		}
	case r.UserType != nil:
		addUserType(r.UserType)
	}
	texts = slices.DeleteFunc(texts, func(text string) bool { return text == "" })
	for i, text := range texts {
		texts[i] = strings.ToLower(text)
	}
	return texts
}

// addRole takes two definitions, of which one may be nil.
func (b *footprintBuilder) addRole(id RoleID, previous, next *Role) {
	roleID := keys.TableID(id)
	if next == nil {
		b.addPart(protocol.RowLockExclusive, roleID, rolePart, "")
		return
	} else if previous == nil {
		previous = &Role{}
	}
	if previous.Name != next.Name {
		b.addPart(protocol.RowLockExclusive, 0, roleNamePart, next.Name)
	}
	if !previous.hasAttributesOf(next) {
		b.addPart(protocol.RowLockShared, roleID, rolePart, "")
		b.addPart(protocol.RowLockExclusive, roleID, attributesPart, "")
	}
	for _, groupID := range next.MemberOf {
		if !slices.Contains(previous.MemberOf, groupID) {
			b.addPart(protocol.RowLockShared, keys.TableID(groupID), rolePart, "")
			b.addPart(protocol.RowLockExclusive, 0, membershipsPart, "")
		}
	}
	for _, relationID := range listChangedGrants(previous, next) {
		if b.earlier.byID[relationID] != nil || b.later.byID[relationID] != nil { // Each change removes grants on dropped relations.
			b.addPart(protocol.RowLockShared, roleID, rolePart, "")
			b.addPart(protocol.RowLockExclusive, roleID, grantPart, string(keys.TablePrefix(relationID)))
		}
	}
}

// hasAttributesOf reports whether r and other differ at most in their grants.
func (r *Role) hasAttributesOf(other *Role) bool {
	removeGrants := func(role Role) Role {
		role.Grants, role.DropTimestamps, role.RevokedOnPublicSchema = nil, nil, 0
		if len(role.MemberOf) == 0 {
			role.MemberOf = nil
		}
		if len(role.Settings) == 0 {
			role.Settings = nil
		}
		return role
	}
	return reflect.DeepEqual(removeGrants(*r), removeGrants(*other))
}

// listChangedGrants returns relation IDs.
func listChangedGrants(previous, next *Role) []keys.TableID {
	ids := listChangedIDs(previous.Grants, next.Grants)
	if previous.RevokedOnPublicSchema != next.RevokedOnPublicSchema {
		ids = append(ids, publicSchemaID)
	}
	return ids
}

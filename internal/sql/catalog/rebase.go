package catalog

import (
	"maps"
	"slices"
	"strings"

	"tessel/internal/schema"
	"tessel/internal/sql/privilege"
	"tessel/internal/types"
)

// Rebase returns current, a committed snapshot, with the uncommitted changes that the role with the ID roleID has made in s.
// It returns nil unless they commute with the changes up to current, and accepts only new tables, sequences and schemas.
// An import into a new table would otherwise fail whenever another session creates a temporary table meanwhile.
func (s *Snapshot) Rebase(current *Snapshot, roleID RoleID) *Snapshot {
	base := s.WithoutUncommittedChanges()
	if current.version <= s.version {
		return s
	} else if !maps.Equal(s.roles, base.roles) {
		return nil
	}
	var changed []*Relation
	for id, committed := range base.byID {
		if s.byID[id] != committed {
			return nil
		} else if !current.HasDefinitions([]*Relation{committed}) {
			changed = append(changed, committed)
		}
	}
	rebased, privileges := current.cloneUncommitted(), current.ResolvePrivileges(roleID)
	for id, added := range s.byID {
		if base.byID[id] != nil {
			continue
		}
		isTaken := func(name string) bool { return current.HasName(added.Schema, name) }
		if added.View != nil || added.Publication != nil || added.UserType != nil || current.roles[added.Owner] == nil || !privileges.canCreate(added) ||
			slices.ContainsFunc(added.listNames(), isTaken) || slices.ContainsFunc(changed, added.mayDependOn) || !current.canAddPartition(added, base) {
			return nil
		}
		rebased.add(added)
	}
	return rebased
}

func (p *Privileges) canCreate(relation *Relation) bool {
	if relation.IsTemporary() {
		return p.CanCreateTemporary
	}
	namespace := p.Snapshot.LookupSchema(relation.Schema)
	return p.IsSuperuser || namespace != nil && p.HasRole(relation.Owner) && p.Get(namespace.ID).Contains(privilege.Create)
}

// listNames returns the names that r takes in its schema.
func (r *Relation) listNames() []string {
	names := []string{r.Name}
	if r.Table == nil {
		return names
	}
	if r.Table.PrimaryKeyName != "" {
		names = append(names, r.Table.PrimaryKeyName)
	}
	for _, index := range r.Table.Indexes {
		names = append(names, index.Name)
	}
	return names
}

// mayDependOn reports whether the definition of the table, sequence or schema r may refer to other.
func (r *Relation) mayDependOn(other *Relation) bool {
	switch {
	case other.Namespace != nil:
		return other.Name == r.Schema
	case r.Sequence != nil:
		return r.Sequence.OwnerID == other.ID
	case r.GetParentID() == other.ID:
		return true
	case r.Table == nil || other.Sequence == nil && other.UserType == nil:
		return false
	}
	// Quoting changes a name that has quotes.
	mayName := func(text *string) bool {
		return strings.ContainsAny(other.Name, `'"`) || strings.Contains(strings.ToLower(*text), strings.ToLower(other.Name))
	}
	return slices.ContainsFunc(r.Table.ListRowExpressions(), mayName) || slices.ContainsFunc(r.Table.Columns, func(column schema.Column) bool {
		return mayName(&column.Default) || other.UserType != nil && (column.Domain != nil || column.Type.Kind == types.KindEnum)
	})
}

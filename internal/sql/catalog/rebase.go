package catalog

import (
	"maps"
	"slices"
	"strings"

	"tessel/internal/schema"
)

// Rebase returns current with the uncommitted changes of s, or nil unless they commute with the changes up to current.
// It accepts only new tables, sequences and schemas. An import into a new table would otherwise fail
// whenever another session creates or drops a temporary table meanwhile.
func (s *Snapshot) Rebase(current *Snapshot) *Snapshot {
	base, rebased := s.WithoutUncommittedChanges(), current.cloneUncommitted()
	if !maps.Equal(s.roles, base.roles) {
		return nil
	}
	var changed []*Relation
	for id, committed := range base.byID {
		if s.byID[id] != committed {
			return nil
		} else if !current.HasDefinition(committed) {
			changed = append(changed, committed)
		}
	}
	for id, added := range s.byID {
		if base.byID[id] != nil {
			continue
		}
		isTaken := func(name string) bool { return name != "" && current.HasName(added.Schema, name) }
		if added.View != nil || added.UserType != nil || current.roles[added.Owner] == nil ||
			slices.ContainsFunc(added.listNames(), isTaken) || slices.ContainsFunc(changed, added.mayDependOn) {
			return nil
		}
		rebased.add(added)
	}
	return rebased
}

// listNames returns the names that r takes in its schema. That of a hidden primary key is empty.
func (r *Relation) listNames() []string {
	names := []string{r.Name}
	if r.Table != nil {
		names = append(names, r.Table.PrimaryKeyName)
		for _, index := range r.Table.Indexes {
			names = append(names, index.Name)
		}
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
	case r.Table == nil:
		return false
	case other.Sequence != nil:
		// Quoting changes a name that has quotes.
		return strings.ContainsAny(other.Name, `'"`) ||
			slices.ContainsFunc(r.Table.Columns, func(column schema.Column) bool {
				return strings.Contains(strings.ToLower(column.Default), strings.ToLower(other.Name))
			})
	default:
		return other.UserType != nil
	}
}

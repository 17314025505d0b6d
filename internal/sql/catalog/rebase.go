package catalog

import (
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sql/privilege"
)

// Rebase returns current, a committed snapshot, with the uncommitted changes that the role with the ID roleID has made in s.
// It returns nil unless they commute with the changes up to current. The transaction must then call Editor.StoreRebasedRoles.
func (s *Snapshot) Rebase(current *Snapshot, roleID RoleID) *Snapshot {
	if current.version <= s.version {
		return s
	}
	base := s.WithoutUncommittedChanges()
	changedIDs := listChangedIDs(base.byID, s.byID)
	// An import into a new partition would otherwise fail whenever the policy adds another one meanwhile.
	onlyAdds := !slices.ContainsFunc(changedIDs, func(id keys.TableID) bool { return base.byID[id] != nil })
	if s.ComputeFootprint(base).conflictsWith(current.ComputeFootprint(base), onlyAdds) {
		return nil
	}
	rebased, previousPrivileges, privileges := current.cloneUncommitted(), base.ResolvePrivileges(roleID), current.ResolvePrivileges(roleID)
	for _, id := range changedIDs {
		rebased.remove(id)
	}
	for _, id := range changedIDs {
		changed := s.byID[id]
		if base.byID[id] == nil && (previousPrivileges.canCreate(changed) && !privileges.canCreate(changed) || onlyAdds && !current.canAddPartition(changed, base)) {
			return nil
		} else if changed != nil {
			rebased.add(changed)
		}
	}
	for _, id := range listChangedIDs(base.roles, s.roles) {
		if rebased.roles[id] = mergeRoles(base.roles[id], s.roles[id], current.roles[id]); rebased.roles[id] == nil {
			delete(rebased.roles, id)
		}
	}
	return rebased
}

// mergeRoles returns the role with the changes from base to both own and other, whose footprints do not conflict. Each may be nil.
func mergeRoles(base, own, other *Role) *Role {
	if base == nil || own == nil {
		return own
	} else if other == nil {
		return nil
	}
	merged := *other
	if !base.hasAttributesOf(own) {
		merged = *own
	}
	merged.Grants, merged.DropTimestamps, merged.RevokedOnPublicSchema = map[keys.TableID]privilege.Set{}, other.DropTimestamps, other.RevokedOnPublicSchema
	maps.Copy(merged.Grants, other.Grants)
	for _, id := range listChangedGrants(base, own) {
		if merged.Grants[id] = own.Grants[id]; id == publicSchemaID {
			merged.RevokedOnPublicSchema = own.RevokedOnPublicSchema
		}
	}
	maps.DeleteFunc(merged.Grants, func(_ keys.TableID, granted privilege.Set) bool { return granted == 0 })
	return &merged
}

// StoreRebasedRoles writes the changed roles again, because a rebase may have merged them with those of other transactions.
func (e *Editor) StoreRebasedRoles() error {
	for _, id := range listChangedIDs(e.snapshot.WithoutUncommittedChanges().roles, e.snapshot.roles) {
		if role := e.snapshot.roles[id]; role != nil {
			if err := e.PutRole(*role); err != nil {
				return err
			}
		}
		e.transaction.RenewRead(newSystemKey(rolesTableID, keys.TableID(id)))
	}
	return nil
}

func (p *Privileges) canCreate(relation *Relation) bool {
	if relation.IsTemporary() {
		return p.CanCreateTemporary
	}
	namespace := p.Snapshot.LookupSchema(relation.Schema)
	return p.IsSuperuser || namespace != nil && p.HasRole(relation.Owner) && p.Get(namespace.ID).Contains(privilege.Create)
}

// ListNames returns the names that r takes in its schema.
func (r *Relation) ListNames() []string {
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

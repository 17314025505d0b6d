package catalog

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/sql/privilege"
	"tessel/internal/timeutil"
)

const (
	// maxWatermarkAge bounds how long a gateway that receives no timestamps may miss a change of the catalog.
	maxWatermarkAge   = time.Second
	watermarkInterval = maxWatermarkAge / 2
)

// Privileges is what one role may do according to one snapshot. It is immutable.
type Privileges struct {
	// Snapshot is the source of the privileges.
	Snapshot           *Snapshot
	IsSuperuser        bool
	CanCreateTemporary bool

	// onAll applies to every relation in Snapshot, and byRelation to some of them.
	onAll                         privilege.Set
	byRelation, byDroppedRelation map[keys.TableID]privilege.Set
	// roles holds the role and those that it inherits.
	roles map[RoleID]*Role
}

// ResolvePrivileges combines the grants to a role, to the roles that it inherits and to the public.
// A dropped role has no privileges.
func (s *Snapshot) ResolvePrivileges(id RoleID) *Privileges {
	resolved := &Privileges{Snapshot: s, byRelation: map[keys.TableID]privilege.Set{}, byDroppedRelation: map[keys.TableID]privilege.Set{}}
	if s.roles[id] == nil {
		return resolved
	}
	resolved.IsSuperuser = s.roles[id].IsSuperuser
	inherited := s.ListInheritedRoles(id)
	inherited[PublicID], resolved.roles = s.roles[PublicID], inherited
	resolved.CanCreateTemporary = resolved.IsSuperuser || s.roles[PublicID].TemporaryGrant == nil
	if inherited[ReadAllDataID] != nil {
		resolved.onAll |= privilege.Select
	}
	if inherited[WriteAllDataID] != nil {
		resolved.onAll |= privilege.Insert | privilege.Update | privilege.Delete
	}
	for _, role := range inherited {
		resolved.CanCreateTemporary = resolved.CanCreateTemporary || role.TemporaryGrant != nil && *role.TemporaryGrant
		for relationID, granted := range role.Grants {
			if s.byID[relationID] != nil {
				resolved.byRelation[relationID] |= granted
			} else {
				resolved.byDroppedRelation[relationID] |= granted
			}
		}
	}
	return resolved
}

// HasRole reports whether the role is or inherits the one with the ID id, or is a superuser.
func (p *Privileges) HasRole(id RoleID) bool { return p.IsSuperuser || p.roles[id] != nil }

const allPrivileges = privilege.AllOnTable | privilege.AllOnSequence | privilege.AllOnSchema

// Get returns the privileges on the relation with the ID id. Nobody has any without USAGE on its schema.
func (p *Privileges) Get(id keys.TableID) privilege.Set {
	if p.IsSuperuser {
		return allPrivileges
	}
	switch relation := p.Snapshot.byID[id]; {
	case relation == nil:
		return 0
	case relation.Publication != nil:
		return p.onAll
	case relation.Namespace == nil && !p.Get(p.Snapshot.LookupSchema(relation.Schema).ID).Contains(privilege.Usage):
		return 0
	case relation.Namespace == nil:
		return p.getAsOwner(relation) | p.onAll | p.byRelation[id]
	case p.onAll != 0 || id == publicSchemaID && p.roles != nil:
		return p.getAsOwner(relation) | privilege.Usage | p.byRelation[id]
	default:
		return p.getAsOwner(relation) | p.byRelation[id]
	}
}

func (p *Privileges) getAsOwner(relation *Relation) privilege.Set {
	if !p.HasRole(relation.Owner) {
		return 0
	}
	return allPrivileges &^ relation.RevokedFromOwner
}

// GetOnDropped returns the grants that relation had when it was dropped, or none if it exists. They cannot
// be revoked any more, so they are limited to those on the relation that now has its name, if there is one.
func (p *Privileges) GetOnDropped(relation *Relation) privilege.Set {
	granted := p.byDroppedRelation[relation.ID]
	if p.Snapshot.byID[relation.ID] == nil {
		granted |= p.getAsOwner(relation) | p.onAll
	}
	if replacement := p.Snapshot.Lookup(relation.Schema, relation.Name); replacement != nil {
		granted &= p.Get(replacement.ID)
	}
	return granted
}

// GetCurrentSnapshot returns a catalog with every change that committed before the last timestamp
// that this gateway has received. It sends no request unless a change is new or in flight, or the
// watermark is older than maxWatermarkAge.
func (c *Catalog) GetCurrentSnapshot(ctx context.Context) (*Snapshot, error) {
	isRecent := time.Since(c.startTime)-time.Duration(c.watermarkTime.Load()) < maxWatermarkAge
	if versions := *c.versions.Load(); isRecent && len(versions) > 0 && c.isCurrent(versions[0], c.meta.CatalogWatermark()) {
		return versions[0].Snapshot, nil
	}
	return c.FetchCurrentSnapshot(ctx)
}

// FetchCurrentSnapshot returns a catalog with every change that committed before the call.
func (c *Catalog) FetchCurrentSnapshot(ctx context.Context) (*Snapshot, error) {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.GetSnapshot(ctx, now)
}

// TrackWatermark keeps GetCurrentSnapshot current until ctx ends, so that a revocation also reaches
// sessions that never ask for a timestamp.
func (c *Catalog) TrackWatermark(ctx context.Context) {
	for timeutil.Sleep(ctx, watermarkInterval) {
		requestTime := time.Since(c.startTime)
		if _, err := c.meta.GetTimestamp(ctx); err == nil {
			c.watermarkTime.Store(int64(requestTime))
		} else if ctx.Err() == nil {
			c.logger.Debug("cannot refresh the catalog watermark", "error", err)
		}
	}
}

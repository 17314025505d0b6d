package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tessel/internal/credentials"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/privilege"
)

// RoleID identifies a role. It comes from Editor.AllocateID, so it is never reused.
type RoleID keys.TableID

// The predefined roles, which cannot be dropped.
const (
	// PublicID holds the grants to every role.
	PublicID RoleID = 1
	// AdministratorID is a superuser whose password is in the nodes' credentials.
	AdministratorID RoleID = 10
	ReadAllDataID   RoleID = 11
	WriteAllDataID  RoleID = 12
)

// Role is a user or a group of users. It is immutable.
type Role struct {
	ID          RoleID
	Name        string
	IsSuperuser bool `cbor:",omitempty"`
	CanLogin    bool `cbor:",omitempty"`
	// IsReplication lets the role use replication slots, and so read every publication.
	IsReplication bool `cbor:",omitempty"`
	// Verifier is empty if the role has no password.
	Verifier credentials.Verifier `cbor:",omitempty"`
	// MemberOf lists the roles whose grants this one inherits. It may list dropped roles.
	MemberOf []RoleID `cbor:",omitempty"`
	// TemporaryGrant is nil unless TEMPORARY on the database has been granted or revoked. PublicID has it by default.
	TemporaryGrant *bool `cbor:",omitempty"`
	// Grants is indexed by Relation.ID. It may hold dropped relations.
	Grants map[keys.TableID]privilege.Set `cbor:",omitempty"`
	// RevokedOnPublicSchema holds the privileges on the schema public whose last change was a REVOKE. A restore does not grant them.
	RevokedOnPublicSchema privilege.Set `cbor:",omitempty"`
	// DropTimestamps has, for dropped relations in Grants, a timestamp from which no snapshot has the relation.
	DropTimestamps map[keys.TableID]protocol.Timestamp `cbor:",omitempty"`
	// ConnectionLimit, if not nil, bounds the role's sessions on each gateway.
	ConnectionLimit *int32 `cbor:",omitempty"`
	// Settings holds the values with which its sessions start, by canonical name.
	Settings map[string]string `cbor:",omitempty"`
}

// NewAdministrator returns the role AdministratorID.
func NewAdministrator() *Role {
	return &Role{ID: AdministratorID, Name: credentials.Administrator, IsSuperuser: true, CanLogin: true, IsReplication: true}
}

func newPredefinedRoles() map[RoleID]*Role {
	return map[RoleID]*Role{
		PublicID:        {ID: PublicID, Name: "public"},
		AdministratorID: NewAdministrator(),
		ReadAllDataID:   {ID: ReadAllDataID, Name: "pg_read_all_data"},
		WriteAllDataID:  {ID: WriteAllDataID, Name: "pg_write_all_data"},
	}
}

// IsPredefined reports whether the role exists in every cluster.
func (r *Role) IsPredefined() bool { return keys.TableID(r.ID) < keys.FirstUserTableID }

// WithChangedGrants returns a copy of r that has or lacks the privileges in changes, which is indexed by Relation.ID.
func (r *Role) WithChangedGrants(changes map[keys.TableID]privilege.Set, isGrant bool) Role {
	role := *r
	role.Grants = map[keys.TableID]privilege.Set{}
	maps.Copy(role.Grants, r.Grants)
	for id, changed := range changes {
		if role.Grants[id] &^= changed; isGrant {
			role.Grants[id] |= changed
		}
	}
	role.RevokedOnPublicSchema = (r.RevokedOnPublicSchema | changes[publicSchemaID]) &^ role.Grants[publicSchemaID]
	return role
}

// LookupRoleID returns the role with the ID id, or nil.
func (s *Snapshot) LookupRoleID(id RoleID) *Role { return s.roles[id] }

// LookupRole returns the role called name, or nil. It never returns PublicID.
func (s *Snapshot) LookupRole(name string) *Role {
	for _, role := range s.roles {
		if role.Name == name && role.ID != PublicID {
			return role
		}
	}
	return nil
}

// ListRoles returns all roles, PublicID included, sorted by ID.
func (s *Snapshot) ListRoles() []*Role {
	return slices.SortedFunc(maps.Values(s.roles), func(a, b *Role) int { return cmp.Compare(a.ID, b.ID) })
}

// ListInheritedRoles returns the role with the ID id, if it exists, and all that it is directly or indirectly a member of.
func (s *Snapshot) ListInheritedRoles(id RoleID) map[RoleID]*Role {
	inherited := map[RoleID]*Role{}
	for pending := []RoleID{id}; len(pending) > 0; pending = pending[1:] {
		if role := s.roles[pending[0]]; role != nil && inherited[role.ID] == nil {
			inherited[role.ID], pending = role, append(pending, role.MemberOf...)
		}
	}
	return inherited
}

// addStoredRoles takes all values of rolesTableID.
func (s *Snapshot) addStoredRoles(values [][]byte) error {
	for _, value := range values {
		role := &Role{}
		if err := decodeValue(value, role); err != nil {
			return fmt.Errorf("decode role: %w", err)
		}
		s.roles[role.ID] = role
	}
	s.storedRoles = values
	return nil
}

// PutRole creates the role, or replaces the one with its ID. It removes obsolete memberships and grants.
func (e *Editor) PutRole(role Role) error {
	if err := e.ctx.Err(); err != nil {
		return err
	}
	role.MemberOf = slices.DeleteFunc(slices.Clone(role.MemberOf), func(id RoleID) bool { return e.snapshot.roles[id] == nil })
	e.pruneGrants(&role)
	encoded, err := encodeValue(role)
	if err != nil {
		return err
	}
	e.snapshot = e.snapshot.cloneUncommitted()
	e.snapshot.roles[role.ID] = &role
	return e.transaction.Put(newSystemKey(rolesTableID, keys.TableID(role.ID)), encoded)
}

// pruneGrants keeps the grants on a dropped relation while a snapshot may still have it, so that DROP differs from REVOKE.
func (e *Editor) pruneGrants(role *Role) {
	grants, dropTimestamps := map[keys.TableID]privilege.Set{}, map[keys.TableID]protocol.Timestamp{}
	for id, granted := range role.Grants {
		if granted == 0 || id == 0 {
			continue
		}
		if e.snapshot.byID[id] == nil && e.snapshot.WithoutUncommittedChanges().byID[id] == nil {
			dropTS := cmp.Or(role.DropTimestamps[id], e.transaction.GetStatementTS())
			hold, err := e.catalog.meta.HoldSafePoint(dropTS)
			if hold.Release(); errors.Is(err, metaclient.ErrBelowSafePoint) {
				continue
			}
			dropTimestamps[id] = dropTS
		}
		grants[id] = granted
	}
	role.Grants, role.DropTimestamps = grants, dropTimestamps
}

// DropRole removes the role with its grants and memberships.
func (e *Editor) DropRole(id RoleID) error {
	if err := e.ctx.Err(); err != nil {
		return err
	}
	e.snapshot = e.snapshot.cloneUncommitted()
	delete(e.snapshot.roles, id)
	return e.transaction.Delete(newSystemKey(rolesTableID, keys.TableID(id)))
}

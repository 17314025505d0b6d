package session

import (
	"cmp"
	"sync"

	"tessel/internal/changefeed/slot"
	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/system"
	"tessel/internal/sqlerror"
)

// The owner of a table writes its defaults and checks, which may call functions that need privileges. A role that names
// the table in a write accepts them. Everywhere else they get no privilege that the owner lacks:
//
//   - A foreign key's action and a subscription run as the owner.
//   - A rewrite, a validation and the own checks of a partition with another owner than its parent need the privileges
//     of both the caller and the owner. The owner's alone would lend them to whoever can add a check to a domain or a parent.

// restrictedState is State with only those privileges that the role with the ID ownerID also has.
type restrictedState struct {
	system.State
	ownerID catalog.RoleID
	// sessionRoleID is that of the connection, whose settings only a member of that role may change.
	sessionRoleID catalog.RoleID
	// getOwner returns an execution that serves only for checks of the owner's privileges.
	getOwner func() (*execution, error)
}

// restrictToOwner returns a copy of environment that has no privilege which the owner of table lacks.
func (x *execution) restrictToOwner(environment expr.Environment, table *catalog.Relation) *expr.Environment {
	if state := environment.Session.(system.State); table.Owner != catalog.AdministratorID && table.Owner != state.RoleID() {
		environment.Session = x.newRestrictedState(state, table.Owner)
	}
	return &environment
}

// getOwnerState returns the system.State in which the expressions of table run as its owner.
func (x *execution) getOwnerState(table *catalog.Relation) system.State {
	if table.Owner == x.RoleID() || table.Owner == catalog.AdministratorID && x.privileges.IsSuperuser {
		return x
	}
	return x.newRestrictedState(uncheckedState{x, table.Owner}, table.Owner)
}

func (x *execution) newRestrictedState(state system.State, ownerID catalog.RoleID) *restrictedState {
	snapshot := x.snapshot
	return &restrictedState{state, ownerID, x.session.roleID, sync.OnceValues(func() (_ *execution, err error) {
		grants := snapshot // The transaction may have created the role, or granted it a privilege.
		if !grants.HasUncommittedChanges() {
			if grants, err = x.Cluster().Catalog.GetCurrentSnapshot(x.ctx); err != nil {
				return nil, err
			}
		}
		return &execution{session: x.session, snapshot: snapshot, ownerID: ownerID, privileges: grants.ResolvePrivileges(ownerID)}, nil
	})}
}

func (s *restrictedState) checkOwner(check func(owner *execution) error) error {
	owner, err := s.getOwner()
	if err != nil {
		return err
	}
	return check(owner)
}

// requireMembership fails unless the owner has the role with the ID id. action completes the message.
func (s *restrictedState) requireMembership(id catalog.RoleID, action string) error {
	return s.checkOwner(func(owner *execution) error {
		if owner.privileges.HasRole(id) {
			return nil
		}
		return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: a default or check of another role's table cannot %s", action)
	})
}

// RoleID returns the role that both have, or catalog.PublicID, which has no session.
func (s *restrictedState) RoleID() catalog.RoleID {
	if s.State.IsSuperuser() {
		return s.ownerID
	} else if id := s.State.RoleID(); s.requireMembership(id, "") == nil {
		return id
	}
	return catalog.PublicID
}

func (s *restrictedState) IsSuperuser() bool { return s.RequireSuperuser("") == nil }

func (s *restrictedState) RequireSuperuser(action string) error {
	return cmp.Or(s.State.RequireSuperuser(action), s.checkOwner(func(owner *execution) error { return owner.RequireSuperuser(action) }))
}

func (s *restrictedState) requireSequencePrivilege(sequence *catalog.Relation, accepted privilege.Set) error {
	return s.checkOwner(func(owner *execution) error { return owner.requireSequencePrivilege(sequence, accepted) })
}

func (s *restrictedState) NextValue(sequence *catalog.Relation) (int64, error) {
	if err := s.requireSequencePrivilege(sequence, privilege.Usage|privilege.Update); err != nil {
		return 0, err
	}
	return s.State.NextValue(sequence)
}

func (s *restrictedState) GetLastValue(sequence *catalog.Relation) (int64, error) {
	if err := s.requireSequencePrivilege(sequence, privilege.Usage|privilege.Select); err != nil {
		return 0, err
	}
	return s.State.GetLastValue(sequence)
}

func (s *restrictedState) SetValue(sequence *catalog.Relation, value int64, isCalled bool) error {
	if err := s.checkOwner(func(owner *execution) error {
		return owner.requirePrivileges(requirement{relation: sequence, privileges: privilege.Update})
	}); err != nil {
		return err
	}
	return s.State.SetValue(sequence, value, isCalled)
}

const changeSettingAction = "change a setting of the session"

func (s *restrictedState) ChangeSetting(name, value string, isLocal bool) error {
	if err := s.requireMembership(s.sessionRoleID, changeSettingAction); err != nil {
		return err
	}
	return s.State.ChangeSetting(name, value, isLocal)
}

func (s *restrictedState) ResetSetting(name string, isLocal bool) error {
	if err := s.requireMembership(s.sessionRoleID, changeSettingAction); err != nil {
		return err
	}
	return s.State.ResetSetting(name, isLocal)
}

func (s *restrictedState) CallAdvisory(call system.AdvisoryCall) (bool, error) {
	if err := s.requireMembership(s.sessionRoleID, "use the advisory locks of the session"); err != nil {
		return false, err
	}
	return s.State.CallAdvisory(call)
}

func (s *restrictedState) Slots() (*slot.Holder, error) {
	if err := s.checkOwner(func(owner *execution) error {
		return checkMayReplicate(owner.privileges.Snapshot.LookupRoleID(s.ownerID))
	}); err != nil {
		return nil, err
	}
	return s.State.Slots()
}

// uncheckedState is an execution that checks no privilege, with another current user. Only a restrictedState may expose it.
type uncheckedState struct {
	*execution
	userID catalog.RoleID
}

func (s uncheckedState) IsSuperuser() bool             { return true }
func (s uncheckedState) RequireSuperuser(string) error { return nil }

func (s uncheckedState) GetCurrentUser() string {
	if role := s.snapshot.LookupRoleID(s.userID); role != nil {
		return role.Name
	}
	return ""
}

func (s uncheckedState) NextValue(sequence *catalog.Relation) (int64, error) {
	return s.takeNextValue(sequence)
}

func (s uncheckedState) SetValue(sequence *catalog.Relation, value int64, isCalled bool) error {
	return s.setValueUnchecked(sequence, value, isCalled)
}

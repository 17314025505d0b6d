package session

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/credentials"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// Every statement is authorized when it runs, by the current catalog and not by its transaction's,
// so that no cached plan, open transaction or historical read outlasts a revocation. The session
// resolves its role's privileges once for each version of the catalog.

// requirement is what a plan needs on one stored relation.
type requirement struct {
	relation   *catalog.Relation
	privileges privilege.Set
	// view is nil, or its owner needs the privileges in place of the session's role.
	view *catalog.Relation
}

// listRequirements omits virtual tables, which restrict their own rows. isSource is as in newCachedPlan.
func listRequirements(planned *planner.Statement, snapshot *catalog.Snapshot, isSource bool) (requirements []requirement) {
	for _, access := range planned.Accesses {
		if access.Relation.IsInSource != isSource {
			continue
		}
		required := requirement{relation: snapshot.Lookup(access.Relation.Schema, access.Relation.Name), privileges: access.Privileges}
		if access.View != nil {
			required.view = snapshot.Lookup(access.View.Schema, access.View.Name)
		}
		if access.Relation.IsStored && (required.view == nil || required.view.Owner != catalog.AdministratorID) && !slices.Contains(requirements, required) {
			requirements = append(requirements, required)
		}
	}
	if isSource {
		return requirements
	}
	for _, lock := range planned.ListLocks() {
		requirements = append(requirements, requirement{relation: snapshot.LookupTable(lock.Table), privileges: privilege.Update})
	}
	return requirements
}

// FindRole returns the current definition of the role called name, or nil. The administrator can
// log in while the catalog is unavailable.
func (e *Engine) FindRole(ctx context.Context, name string) (*catalog.Role, error) {
	if name == credentials.Administrator {
		return catalog.NewAdministrator(), nil
	}
	snapshot, err := e.config.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		// The client has not authenticated, so it learns nothing about the cluster.
		return nil, sqlerror.New(sqlerror.CannotConnectNow, "the gateway cannot read the roles now")
	}
	return snapshot.LookupRole(name), nil
}

// refreshPrivileges sets x.privileges. With needsTimestamp, the gateway may have received no recent timestamp.
func (x *execution) refreshPrivileges(needsTimestamp bool) (err error) {
	s := x.session
	if s.roleID == catalog.AdministratorID {
		return nil
	}
	var current *catalog.Snapshot
	if needsTimestamp {
		current, err = s.engine.config.Catalog.FetchCurrentSnapshot(x.ctx)
	} else {
		current, err = s.engine.config.Catalog.GetCurrentSnapshot(x.ctx)
	}
	if err == nil && current != s.privileges.Snapshot {
		s.privileges = current.ResolvePrivileges(s.roleID)
	}
	x.privileges = s.privileges
	return err
}

func newPermissionError(relation *catalog.Relation) error {
	return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied for %s %s", relation.GetKindName(), relation.Name)
}

// requirePrivileges must follow acquireSnapshot, like the other checks.
func (x *execution) requirePrivileges(requirements ...requirement) error {
	for _, required := range requirements {
		if !x.hasPrivileges(required) {
			return newPermissionError(required.relation)
		}
	}
	return nil
}

// hasPrivileges also needs SELECT in the statement's own catalog, if that is not the current one.
// Otherwise a new grant would expose the rows, columns and view definitions removed before it.
func (x *execution) hasPrivileges(required requirement) bool {
	if x.privileges.IsSuperuser {
		return true
	}
	roleID, current := x.RoleID(), x.privileges
	if required.view != nil {
		roleID = required.view.Owner
		current = current.Snapshot.ResolvePrivileges(roleID)
	}
	switch id := required.relation.ID; {
	case x.isUncommitted(required.relation):
		return x.snapshot.ResolvePrivileges(roleID).Get(id).Contains(required.privileges)
	case !current.Get(id).Contains(required.privileges) && !x.hasPrivilegesOnDropped(current, required):
		return false
	default:
		return current.IsSuperuser || x.snapshot == current.Snapshot || !required.privileges.Contains(privilege.Select) ||
			x.snapshot.ResolvePrivileges(roleID).Get(id).Contains(privilege.Select)
	}
}

// isUncommitted reports whether the transaction has created relation, so that the current catalog lacks it.
func (x *execution) isUncommitted(relation *catalog.Relation) bool {
	return x.snapshot.HasUncommittedChanges() && x.snapshot.WithoutUncommittedChanges().LookupID(relation.ID) == nil
}

// getPrivileges returns what the session's role may do with relation.
func (x *execution) getPrivileges(relation *catalog.Relation) privilege.Set {
	if !x.privileges.IsSuperuser && x.isUncommitted(relation) {
		return x.snapshot.ResolvePrivileges(x.RoleID()).Get(relation.ID)
	}
	return x.privileges.Get(relation.ID)
}

// hasPrivilegesOnDropped lets open cursors and transactions go on using a dropped relation. It excludes
// a read of the past that has started after the DROP.
func (x *execution) hasPrivilegesOnDropped(current *catalog.Privileges, required requirement) bool {
	t := &x.session.transaction
	return x.source == nil && current.GetOnDropped(required.relation).Contains(required.privileges) &&
		(x.isFetched || !t.buffer.Transaction.IsReadOnly() || t.firstCatalog.LookupID(required.relation.ID) != nil)
}

// restrictPlan returns the variant of planned that reveals no row that a view hides from the role.
func (x *execution) restrictPlan(planned *cachedPlan) *cachedPlan {
	if planned.Restricted == nil || !slices.ContainsFunc(planned.relations, func(used *catalog.Relation) bool {
		return used.Table != nil && !x.hasPrivileges(requirement{relation: used, privileges: privilege.Select})
	}) {
		return planned
	}
	restricted := *planned
	restricted.Statement, restricted.isRestricted = planned.Restricted, true
	return &restricted
}

// authorizeFetch checks the query of a cursor, which source runs, against the current privileges.
func (x *execution) authorizeFetch(source *execution) error {
	if err := x.refreshPrivileges(true); err != nil || source.plan == nil || x.privileges == source.privileges {
		return err
	}
	source.isFetched = true
	wasSuperuser, wasRestricted := source.privileges.IsSuperuser, source.restrictPlan(source.plan).isRestricted
	source.privileges = x.privileges
	if err := source.requirePrivileges(source.plan.requirements...); err != nil {
		return err
	}
	readsSystemTable := slices.ContainsFunc(source.plan.Dependencies, func(relation *planner.Relation) bool { return !relation.IsStored })
	if (readsSystemTable && wasSuperuser && !x.privileges.IsSuperuser) || (!wasRestricted && source.restrictPlan(source.plan).isRestricted) {
		return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: the cursor was opened with privileges that have been revoked")
	}
	return nil
}

// requireSequencePrivilege passes with any of accepted, or with INSERT on the table that owns the sequence.
func (x *execution) requireSequencePrivilege(sequence *catalog.Relation, accepted privilege.Set) error {
	ownerID := sequence.Sequence.OwnerID
	if x.getPrivileges(sequence)&accepted != 0 || (ownerID != 0 && x.privileges.Get(ownerID).Contains(privilege.Insert)) {
		return nil
	}
	return newPermissionError(sequence)
}

// RequireSuperuser fails unless the role is a superuser. action completes the message.
func (x *execution) RequireSuperuser(action string) error {
	if x.privileges.IsSuperuser {
		return nil
	}
	return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: only a superuser can %s", action)
}

// authorizeCatalogChange reserves a change for superusers, unless it is listed here or ddl.Executor checks it.
func (x *execution) authorizeCatalogChange(command string) error {
	if x.privileges.IsSuperuser {
		return nil
	}
	node := x.prepared.statement.Node
	if truncate := node.GetTruncateStmt(); truncate != nil {
		return x.authorizeTruncate(truncate)
	}
	if ddl.ChecksPrivileges(node) {
		return nil
	}
	if alter := node.GetAlterRoleStmt(); alter != nil {
		role, err := ddl.LookupRole(x.snapshot, alter.Role, x.session.roleID)
		changesMore := slices.ContainsFunc(alter.Options, func(option *pg.Node) bool { return option.GetDefElem().Defname != "password" })
		if err != nil || (role.ID == x.session.roleID && !changesMore) {
			return err
		}
	}
	if alter := node.GetAlterRoleSetStmt(); alter.GetRole() != nil && alter.Setstmt.Kind != pg.VariableSetKind_VAR_RESET_ALL && !settings.IsCeiling(alter.Setstmt.Name) {
		if role, err := ddl.LookupRole(x.snapshot, alter.Role, x.session.roleID); err != nil || role.ID == x.session.roleID {
			return err
		}
	}
	return x.RequireSuperuser("run " + command)
}

func (x *execution) authorizeTruncate(statement *pg.TruncateStmt) error {
	for _, name := range statement.Relations {
		relation, err := ddl.LookupRelation(x.snapshot, x.SearchPath(), name.GetRangeVar(), "table")
		if err != nil {
			return err
		}
		if err := x.requirePrivileges(requirement{relation: relation, privileges: privilege.Truncate}); err != nil {
			return err
		}
	}
	return nil
}

// redactError removes from failure the keys and row values that the role may not read.
func (s *Session) redactError(failure *sqlerror.Error) *sqlerror.Error {
	if s.privileges.IsSuperuser {
		return failure
	}
	redacted := *failure
	redacted.Message, redacted.Detail = keys.Redact(failure.Message), keys.Redact(failure.Detail)
	if failure.TableName != "" && !s.privileges.Get(keys.TableID(failure.RelationID)).Contains(privilege.Select) {
		redacted.Detail = ""
	}
	return &redacted
}

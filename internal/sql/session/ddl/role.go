package ddl

import (
	"context"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/credentials"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
)

var md5HashPattern = regexp.MustCompile(`^md5[0-9a-f]{32}$`)

// fixedRoleOptions holds the only supported value of each of these attributes.
var fixedRoleOptions = map[string]string{
	"inherit": "true", "createdb": "false", "createrole": "false", "bypassrls": "false",
}

// LookupRole returns the role that name denotes in a session of the role currentID.
func LookupRole(snapshot *catalog.Snapshot, name *pg.RoleSpec, currentID catalog.RoleID) (*catalog.Role, error) {
	role, text := snapshot.LookupRoleID(currentID), "current_user"
	switch name.Roletype {
	case pg.RoleSpecType_ROLESPEC_CSTRING:
		role, text = snapshot.LookupRole(name.Rolename), name.Rolename
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		role, text = nil, "public"
	}
	if role == nil {
		return nil, sqlerror.New(sqlerror.UndefinedObject, "role %q does not exist", text)
	}
	return role, nil
}

func (e *Executor) lookupRole(name *pg.RoleSpec) (*catalog.Role, error) {
	return LookupRole(e.Editor.Snapshot(), name, e.RoleID)
}

func (e *Executor) createRole(ctx context.Context, statement *pg.CreateRoleStmt) error {
	switch {
	case strings.HasPrefix(statement.Role, "pg_"):
		return sqlerror.New(sqlerror.ReservedName, "role name %q is reserved", statement.Role)
	case e.Editor.Snapshot().LookupRole(statement.Role) != nil:
		return sqlerror.New(sqlerror.DuplicateObject, "role %q already exists", statement.Role)
	}
	id, err := e.Editor.AllocateID(ctx)
	if err != nil {
		return err
	}
	role := catalog.Role{ID: catalog.RoleID(id), Name: statement.Role, CanLogin: statement.StmtType == pg.RoleStmtType_ROLESTMT_USER}
	return e.applyRoleOptions(role, statement.Options, true)
}

func (e *Executor) lookupAlterableRole(name *pg.RoleSpec) (*catalog.Role, error) {
	role, err := e.lookupRole(name)
	switch {
	case err != nil:
		return nil, err
	case role.ID == catalog.AdministratorID:
		return nil, sqlerror.New(sqlerror.ReservedName, "role %q cannot be altered", role.Name).
			WithHint("Its password is in the cluster's credentials. Change it there, or create another role with SUPERUSER.")
	case role.IsPredefined():
		return nil, sqlerror.New(sqlerror.ReservedName, "role %q cannot be altered", role.Name)
	default:
		return role, nil
	}
}

func (e *Executor) alterRole(statement *pg.AlterRoleStmt) error {
	role, err := e.lookupAlterableRole(statement.Role)
	if err != nil {
		return err
	}
	return e.applyRoleOptions(*role, statement.Options, statement.Action >= 0)
}

// parseConnectionLimit returns nil for -1, which means no limit.
func parseConnectionLimit(limit int32) (*int32, error) {
	switch {
	case limit < -1:
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "invalid connection limit: %d", limit)
	case limit == -1:
		return nil, nil
	default:
		return &limit, nil
	}
}

// applyRoleOptions stores role with the options. Without addsMembers, the listed members are removed.
func (e *Executor) applyRoleOptions(role catalog.Role, options []*pg.Node, addsMembers bool) (err error) {
	var seenNames []string
	var groups, members []*pg.Node
	for _, node := range options {
		option := node.GetDefElem()
		if slices.Contains(seenNames, option.Defname) {
			return sqlerror.New(sqlerror.SyntaxError, "conflicting or redundant options")
		}
		seenNames = append(seenNames, option.Defname)
		switch option.Defname {
		case "canlogin":
			role.CanLogin = option.Arg.GetBoolean().GetBoolval()
		case "superuser":
			role.IsSuperuser = option.Arg.GetBoolean().GetBoolval()
		case "isreplication":
			role.IsReplication = option.Arg.GetBoolean().GetBoolval()
		case "connectionlimit":
			if role.ConnectionLimit, err = parseConnectionLimit(option.Arg.GetInteger().GetIval()); err != nil {
				return err
			}
		case "password":
			if role.Verifier, err = buildVerifier(option.Arg.GetString_().GetSval()); err != nil {
				return err
			}
		case "addroleto":
			groups = option.Arg.GetList().GetItems()
		case "rolemembers":
			members = option.Arg.GetList().GetItems()
		default:
			value, err := parser.FormatOption(option)
			if expected, isKnown := fixedRoleOptions[option.Defname]; !isKnown || err != nil || value != expected {
				return sqlerror.Unsupported("this value of the role option %s", strings.ToUpper(option.Defname))
			}
		}
	}
	if err := e.Editor.PutRole(role); err != nil {
		return err
	}
	self := newRoleName(role.Name)
	for _, group := range groups {
		if err := e.changeMembers(group.GetRoleSpec(), []*pg.Node{{Node: &pg.Node_RoleSpec{RoleSpec: self}}}, true); err != nil {
			return err
		}
	}
	return e.changeMembers(self, members, addsMembers)
}

func newRoleName(name string) *pg.RoleSpec {
	return &pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CSTRING, Rolename: name}
}

// buildVerifier accepts a password, a verifier such as psql's \password sends, or the empty string for none.
func buildVerifier(password string) (credentials.Verifier, error) {
	switch verifier := credentials.Verifier(password); {
	case password == "" || verifier.IsValid():
		return verifier, nil
	case md5HashPattern.MatchString(password):
		return "", sqlerror.Unsupported("an MD5 password hash")
	default:
		return credentials.NewVerifier(password)
	}
}

func (e *Executor) dropRoles(statement *pg.DropRoleStmt) error {
	for _, name := range statement.Roles {
		role, err := e.lookupRole(name.GetRoleSpec())
		switch {
		case err != nil:
			err = e.skipOrFail(statement.MissingOk, sqlerror.From(err))
		case role.ID == e.RoleID:
			err = sqlerror.New(sqlerror.ObjectInUse, "current user cannot be dropped")
		case role.IsPredefined():
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop role %s because it is required by the database system", role.Name)
		case len(e.listOwnedBy(role)) > 0:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "role %q cannot be dropped because it owns %s", role.Name, e.listOwnedBy(role)[0].FormatName()).
				WithHint("Use REASSIGN OWNED first.")
		default:
			err = e.Editor.DropRole(role.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) grantRoles(statement *pg.GrantRoleStmt) error {
	if len(statement.Opt) > 0 || statement.Grantor != nil {
		return sqlerror.Unsupported("a role membership with an option or GRANTED BY")
	}
	for _, group := range statement.GrantedRoles {
		if err := e.changeMembers(newRoleName(group.GetAccessPriv().PrivName), statement.GranteeRoles, statement.IsGrant); err != nil {
			return err
		}
	}
	return nil
}

// changeMembers adds the named roles to a group, or removes them from it.
func (e *Executor) changeMembers(groupName *pg.RoleSpec, memberNames []*pg.Node, isAddition bool) error {
	group, err := e.lookupRole(groupName)
	if err != nil {
		return err
	}
	for _, name := range memberNames {
		member, err := e.lookupRole(name.GetRoleSpec())
		switch {
		case err != nil:
			return err
		case isAddition && group.ID == catalog.AdministratorID:
			return sqlerror.Unsupported("membership in the role %q", group.Name).WithHint("Use ALTER ROLE ... SUPERUSER.")
		case isAddition && e.Editor.Snapshot().ListInheritedRoles(group.ID)[member.ID] != nil:
			return sqlerror.New(sqlerror.InvalidGrantOperation, "role %q is a member of role %q", group.Name, member.Name)
		}
		changed := *member
		changed.MemberOf = slices.DeleteFunc(slices.Clone(member.MemberOf), func(id catalog.RoleID) bool { return id == group.ID })
		if isAddition {
			changed.MemberOf = append(changed.MemberOf, group.ID)
		}
		if err := e.Editor.PutRole(changed); err != nil {
			return err
		}
	}
	return nil
}

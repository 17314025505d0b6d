// Package ddl runs the statements that change the catalog.
//
// An Executor edits descriptors inside the statement's transaction, and neither reads
// nor writes rows: it returns a Rewrite for that. An index or constraint that it adds to an existing table is pending:
// writes obey it, and queries do not rely on it until a Builder has covered the older rows.
package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// Executor runs one statement.
type Executor struct {
	Editor *catalog.Editor
	// RoleID is the role of the session. The caller has authorized the statement, unless ChecksPrivileges.
	RoleID catalog.RoleID
	Path   catalog.SearchPath
	// ClaimTemporarySchema is called before Path.TemporarySchema is created, and returns its definition.
	ClaimTemporarySchema func() catalog.Namespace
	// Catalog resolves names by Path in the current snapshot of Editor.
	Catalog planner.Catalog
	// StoredCatalog is for stored SQL, which may be that of another session's temporary view. InitialCatalog is the same before the statement.
	StoredCatalog, InitialCatalog planner.Catalog
	Environment                   *expr.Environment
	SendNotice                    func(*sqlerror.Error)
	// excerpter has the statement that Execute runs.
	excerpter *parser.Excerpter
	// FinishBuild is Builder.FinishBuild.
	FinishBuild func(context.Context, Pending) error
	// Rewrites is set by Execute. The caller runs them once it has locked the tables.
	Rewrites []Rewrite
	// BoundChecks is a result of Execute, which the caller passes to Builder.ValidateBounds.
	BoundChecks []BoundCheck
	// Validations is a result of Execute, which the caller runs.
	Validations []Validation
	// newParentIDs has the tables that need a new version because of a foreign key of another table.
	newParentIDs []keys.TableID
	// ignoresLiterals lets a table be dropped that a regclass literal names. Any role can store one, which must not stop an expiry.
	ignoresLiterals bool
	// isOnly is set if the statement names its table with ONLY.
	isOnly bool
	// action is the running one of an ALTER TABLE, or else the zero value.
	action tableAction
}

// GetCommand returns the command tag of node, or "" if this package does not run it.
func GetCommand(node *pg.Node) string {
	switch statement := node.Node.(type) {
	case *pg.Node_CreateStmt:
		return "CREATE TABLE"
	case *pg.Node_ViewStmt:
		return "CREATE VIEW"
	case *pg.Node_CreateSeqStmt:
		return "CREATE SEQUENCE"
	case *pg.Node_IndexStmt:
		return "CREATE INDEX"
	case *pg.Node_TruncateStmt:
		return "TRUNCATE TABLE"
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA"
	case *pg.Node_CreatePublicationStmt:
		return "CREATE PUBLICATION"
	case *pg.Node_AlterPublicationStmt:
		return "ALTER PUBLICATION"
	case *pg.Node_CreateEnumStmt:
		return "CREATE TYPE"
	case *pg.Node_AlterEnumStmt:
		return "ALTER TYPE"
	case *pg.Node_CreateDomainStmt:
		return "CREATE DOMAIN"
	case *pg.Node_AlterOwnerStmt:
		return "ALTER " + formatEnum(statement.AlterOwnerStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_ReassignOwnedStmt:
		return "REASSIGN OWNED"
	case *pg.Node_AlterSeqStmt:
		return "ALTER SEQUENCE"
	case *pg.Node_CommentStmt:
		return "COMMENT"
	case *pg.Node_AlterTableStmt:
		return "ALTER " + formatEnum(statement.AlterTableStmt.Objtype.String(), "OBJECT_")
	case *pg.Node_RenameStmt:
		if kind := statement.RenameStmt.RenameType; kind == pg.ObjectType_OBJECT_INDEX || kind == pg.ObjectType_OBJECT_TYPE || kind == pg.ObjectType_OBJECT_PUBLICATION {
			return "ALTER " + formatEnum(kind.String(), "OBJECT_")
		}
		return "ALTER TABLE"
	case *pg.Node_CreateRoleStmt:
		return "CREATE ROLE"
	case *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt:
		return "ALTER ROLE"
	case *pg.Node_DropRoleStmt:
		return "DROP ROLE"
	case *pg.Node_GrantRoleStmt:
		return formatGrantCommand(statement.GrantRoleStmt.IsGrant) + " ROLE"
	case *pg.Node_GrantStmt:
		return formatGrantCommand(statement.GrantStmt.IsGrant)
	case *pg.Node_DropStmt:
		return "DROP " + formatEnum(statement.DropStmt.RemoveType.String(), "OBJECT_")
	default:
		return ""
	}
}

// ChecksPrivileges reports whether an Executor refuses node to a role that may not run it.
func ChecksPrivileges(node *pg.Node) bool {
	switch node.Node.(type) {
	case *pg.Node_CreateStmt, *pg.Node_CreateTableAsStmt, *pg.Node_ViewStmt, *pg.Node_CreateSeqStmt, *pg.Node_IndexStmt, *pg.Node_AlterOwnerStmt,
		*pg.Node_AlterSeqStmt, *pg.Node_CommentStmt, *pg.Node_AlterTableStmt, *pg.Node_RenameStmt, *pg.Node_GrantStmt, *pg.Node_DropStmt,
		*pg.Node_CreateEnumStmt, *pg.Node_AlterEnumStmt, *pg.Node_CreateDomainStmt, *pg.Node_AlterPublicationStmt:
		return true
	default:
		return false
	}
}

// formatEnum turns the name of a syntax tree constant into SQL words.
func formatEnum(name, prefix string) string {
	return strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " ")
}

// Execute runs parsed, for which GetCommand is not "".
func (e *Executor) Execute(ctx context.Context, parsed parser.Statement) error {
	e.excerpter = parser.NewExcerpter(parsed)
	previous := e.Editor.Snapshot()
	if err := e.executeStatement(ctx, parsed); err != nil {
		return err
	}
	cascade := parsed.Node.GetDropStmt().GetBehavior() == pg.DropBehavior_DROP_CASCADE ||
		slices.ContainsFunc(parsed.Node.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool {
			return command.GetAlterTableCmd().Behavior == pg.DropBehavior_DROP_CASCADE
		})
	if err := e.reconcileForeignKeys(ctx, cascade); err != nil {
		return err
	}
	return e.reconcilePublications(previous, cascade)
}

func (e *Executor) executeStatement(ctx context.Context, parsed parser.Statement) error {
	switch statement := parsed.Node.Node.(type) {
	case *pg.Node_CreateStmt:
		return e.createTable(ctx, statement.CreateStmt)
	case *pg.Node_ViewStmt:
		return e.createView(ctx, statement.ViewStmt, parsed.Source)
	case *pg.Node_CreateSeqStmt:
		return e.createSequence(ctx, statement.CreateSeqStmt)
	case *pg.Node_IndexStmt:
		return e.createIndex(ctx, statement.IndexStmt)
	case *pg.Node_TruncateStmt:
		return e.truncateTables(ctx, statement.TruncateStmt)
	case *pg.Node_AlterTableStmt:
		return e.alterTable(ctx, statement.AlterTableStmt)
	case *pg.Node_CreateSchemaStmt:
		return e.createSchema(ctx, statement.CreateSchemaStmt)
	case *pg.Node_CreatePublicationStmt:
		return e.createPublication(ctx, statement.CreatePublicationStmt)
	case *pg.Node_AlterPublicationStmt:
		return e.alterPublication(statement.AlterPublicationStmt)
	case *pg.Node_CreateEnumStmt:
		return e.createEnum(ctx, statement.CreateEnumStmt)
	case *pg.Node_AlterEnumStmt:
		return e.alterEnum(ctx, statement.AlterEnumStmt)
	case *pg.Node_CreateDomainStmt:
		return e.createDomain(ctx, statement.CreateDomainStmt)
	case *pg.Node_AlterOwnerStmt:
		return e.alterOwner(statement.AlterOwnerStmt)
	case *pg.Node_ReassignOwnedStmt:
		return e.reassignOwned(statement.ReassignOwnedStmt)
	case *pg.Node_AlterSeqStmt:
		return e.alterSequence(ctx, statement.AlterSeqStmt)
	case *pg.Node_CommentStmt:
		return e.setComment(statement.CommentStmt)
	case *pg.Node_RenameStmt:
		return e.rename(ctx, statement.RenameStmt)
	case *pg.Node_CreateRoleStmt:
		return e.createRole(ctx, statement.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		return e.alterRole(statement.AlterRoleStmt)
	case *pg.Node_AlterRoleSetStmt:
		return e.alterRoleSetting(statement.AlterRoleSetStmt)
	case *pg.Node_DropRoleStmt:
		return e.dropRoles(statement.DropRoleStmt)
	case *pg.Node_GrantRoleStmt:
		return e.grantRoles(statement.GrantRoleStmt)
	case *pg.Node_GrantStmt:
		return e.grantPrivileges(statement.GrantStmt)
	default:
		return e.dropObjects(ctx, parsed.Node.GetDropStmt())
	}
}

// skipOrFail returns err, or turns it into a notice after IF EXISTS or IF NOT EXISTS.
func (e *Executor) skipOrFail(isSkipped bool, err *sqlerror.Error) error {
	if !isSkipped {
		return err
	}
	e.SendNotice(sqlerror.New(err.Code, "%s, skipping", err.Message))
	return nil
}

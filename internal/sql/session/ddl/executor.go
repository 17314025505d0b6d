// Package ddl runs the statements that change the catalog.
//
// An Executor edits descriptors inside the statement's transaction, and neither reads
// nor rewrites rows. An index or constraint that it adds to an existing table is pending:
// writes obey it, and queries do not rely on it until a Builder has covered the older rows.
package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// Executor runs one statement.
type Executor struct {
	Editor *catalog.Editor
	// RoleID is the role of the session, which the caller has authorized.
	RoleID catalog.RoleID
	// Catalog resolves names in the current snapshot of Editor, and InitialCatalog in the one before the statement.
	Catalog, InitialCatalog planner.Catalog
	Environment             *expr.Environment
	SendNotice              func(*sqlerror.Error)
	// excerpter has the statement that Execute runs.
	excerpter *parser.Excerpter
	// FinishBuild is Builder.FinishBuild.
	FinishBuild func(context.Context, Pending) error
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
	case *pg.Node_AlterTableStmt, *pg.Node_RenameStmt:
		return "ALTER TABLE"
	case *pg.Node_CreateRoleStmt:
		return "CREATE ROLE"
	case *pg.Node_AlterRoleStmt:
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

// formatEnum turns the name of a syntax tree constant into SQL words.
func formatEnum(name, prefix string) string {
	return strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " ")
}

// Execute runs parsed, for which GetCommand is not "".
func (e *Executor) Execute(ctx context.Context, parsed parser.Statement) error {
	e.excerpter = parser.NewExcerpter(parsed)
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
	case *pg.Node_RenameStmt:
		return e.rename(ctx, statement.RenameStmt)
	case *pg.Node_CreateRoleStmt:
		return e.createRole(ctx, statement.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		return e.alterRole(statement.AlterRoleStmt)
	case *pg.Node_DropRoleStmt:
		return e.dropRoles(statement.DropRoleStmt)
	case *pg.Node_GrantRoleStmt:
		return e.grantRoles(statement.GrantRoleStmt)
	case *pg.Node_GrantStmt:
		return e.grantPrivileges(statement.GrantStmt)
	default:
		return e.dropRelations(ctx, parsed.Node.GetDropStmt())
	}
}

// LookupRelation returns the relation of kindName ("table", "view" or "sequence") that name denotes.
func LookupRelation(snapshot *catalog.Snapshot, name *pg.RangeVar, kindName string) (*catalog.Relation, error) {
	if err := checkSchema(name); err != nil {
		return nil, err
	}
	relation := snapshot.Lookup(name.Relname)
	if relation == nil {
		return nil, sqlerror.New(sqlerror.UndefinedTable, "relation %q does not exist", name.Relname)
	}
	if relation.GetKindName() != kindName {
		return nil, sqlerror.New(sqlerror.WrongObjectType, "%q is not a %s", name.Relname, kindName)
	}
	return relation, nil
}

func checkSchema(name *pg.RangeVar) error {
	switch {
	case name.Catalogname != "":
		return sqlerror.Unsupported("a relation name qualified by a database")
	case name.Relpersistence == "t" || name.Schemaname == "pg_temp":
		return sqlerror.Unsupported("TEMPORARY")
	case name.Relpersistence == "u":
		return sqlerror.Unsupported("UNLOGGED")
	case name.Schemaname == "" || name.Schemaname == "public":
		return nil
	case slices.Contains([]string{"pg_catalog", "information_schema", "tessel"}, name.Schemaname):
		return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: schema %q is read-only", name.Schemaname)
	default:
		return sqlerror.New(sqlerror.InvalidSchemaName, "schema %q does not exist", name.Schemaname)
	}
}

// lookupOptional is LookupRelation, except that with isOptional a missing relation yields a notice and nil.
func (e *Executor) lookupOptional(name *pg.RangeVar, kindName string, isOptional bool) (*catalog.Relation, error) {
	relation, err := LookupRelation(e.Editor.Snapshot(), name, kindName)
	if code := sqlerror.GetCode(err); code == sqlerror.UndefinedTable || code == sqlerror.InvalidSchemaName {
		return nil, e.skipOrFail(isOptional, sqlerror.From(err))
	}
	return relation, err
}

// skipOrFail returns err, or turns it into a notice after IF EXISTS or IF NOT EXISTS.
func (e *Executor) skipOrFail(isSkipped bool, err *sqlerror.Error) error {
	if !isSkipped {
		return err
	}
	e.SendNotice(sqlerror.New(err.Code, "%s, skipping", err.Message))
	return nil
}

// checkNewName reports whether a relation called name is to be created.
func (e *Executor) checkNewName(name *pg.RangeVar, ifNotExists bool) (isFree bool, err error) {
	if err := checkSchema(name); err != nil {
		return false, err
	}
	if !e.Editor.Snapshot().HasName(name.Relname) {
		return true, nil
	}
	return false, e.skipOrFail(ifNotExists, sqlerror.New(sqlerror.DuplicateTable, "relation %q already exists", name.Relname))
}

package ddl

import (
	"maps"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

func (e *Executor) alterRoleSetting(statement *pg.AlterRoleSetStmt) error {
	if statement.Role == nil || statement.Database != "" {
		return sqlerror.Unsupported("ALTER ROLE with ALL or IN DATABASE").WithHint("Name the role. A group's ceilings apply to its members.")
	}
	role, err := e.lookupAlterableRole(statement.Role)
	if err != nil {
		return err
	}
	changed := *role
	changed.Settings = map[string]string{}
	maps.Copy(changed.Settings, role.Settings)
	switch assignment := statement.Setstmt; assignment.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		text, err := settings.FormatAssignment(assignment)
		if err != nil {
			return err
		}
		setting, err := settings.ParseRoleSetting(assignment.Name, text)
		if err != nil {
			return err
		}
		changed.Settings[setting.Name] = setting.Value
	case pg.VariableSetKind_VAR_SET_DEFAULT, pg.VariableSetKind_VAR_RESET:
		maps.DeleteFunc(changed.Settings, func(name, _ string) bool { return strings.EqualFold(name, assignment.Name) })
	case pg.VariableSetKind_VAR_RESET_ALL:
		changed.Settings = nil
	default:
		return sqlerror.Unsupported("this form of ALTER ROLE ... SET %s", assignment.Name)
	}
	return e.Editor.PutRole(changed)
}

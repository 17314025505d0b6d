package session

import (
	"context"
	"sync"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// getRoleSettings returns the settings with which a session of role starts, before its startup parameters.
func (e *Engine) getRoleSettings(ctx context.Context, role *catalog.Role, database string) (*settings.Values, error) {
	var groups []map[string]string
	if len(role.MemberOf) > 0 {
		snapshot, err := e.config.Catalog.GetCurrentSnapshot(ctx)
		if err != nil {
			return nil, convertError(ctx, err)
		}
		for _, group := range snapshot.ListInheritedRoles(role.ID) {
			groups = append(groups, group.Settings)
		}
	}
	return e.defaults.WithIdentity(role.Name, database, role.IsSuperuser).WithRoleSettings(role.Settings, groups)
}

// roleSessionCounts counts a gateway's sessions by role.
type roleSessionCounts struct {
	mutex  sync.Mutex
	counts map[catalog.RoleID]int32
}

// add counts a session, unless role has reached its limit. As in PostgreSQL, a superuser has none.
func (c *roleSessionCounts) add(role *catalog.Role) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if role.ConnectionLimit != nil && !role.IsSuperuser && c.counts[role.ID] >= *role.ConnectionLimit {
		return sqlerror.New(sqlerror.TooManyConnections, "too many connections for role %q", role.Name)
	}
	if c.counts == nil {
		c.counts = map[catalog.RoleID]int32{}
	}
	c.counts[role.ID]++
	return nil
}

func (c *roleSessionCounts) remove(id catalog.RoleID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[id]--; c.counts[id] == 0 {
		delete(c.counts, id)
	}
}

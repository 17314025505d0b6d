package session

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// An execution is the system.State of its functions and virtual tables.

func (x *execution) Context() context.Context    { return x.ctx }
func (x *execution) Cluster() *system.Cluster    { return &x.session.engine.config.Cluster }
func (x *execution) Registry() *system.Registry  { return x.session.engine.registry }
func (x *execution) Snapshot() *catalog.Snapshot { return x.snapshot }
func (x *execution) Settings() *settings.Values  { return x.settings }
func (x *execution) IsSuperuser() bool           { return x.privileges.IsSuperuser }
func (x *execution) ProcessID() uint32           { return x.session.key.ProcessID }
func (x *execution) RoleID() catalog.RoleID      { return x.session.roleID }

func (x *execution) GetSetting(name string) (settings.Setting, error) {
	return x.session.getSetting(x.settings, name)
}

func (x *execution) SendProgress(text string) {
	x.sendNotice(Notice, sqlerror.New(sqlerror.SuccessfulCompletion, "%s", text))
	x.writer.Flush()
}

func (x *execution) ListAwaitedRowLocks() ([]*protocol.RowLockInfo, error) {
	x.session.mu.Lock()
	if x.listRowLocks == nil {
		x.listRowLocks = sync.OnceValues(func() ([]*protocol.RowLockInfo, error) { return x.Cluster().Transactions.ListAwaitedRowLocks(x.ctx) })
	}
	x.session.mu.Unlock()
	return x.listRowLocks()
}

// ReadVirtualTable implements exec.VirtualTableReader.
func (x *execution) ReadVirtualTable(_ context.Context, schemaName, tableName string, visit func([]types.Datum) error) error {
	if table := x.Registry().LookupTable(schemaName, tableName); table != nil {
		return table.Read(x, visit)
	}
	lastValue, isCalled, err := x.Cluster().Catalog.ReadLastValue(x.ctx, x.snapshot.Lookup(schemaName, tableName))
	if err != nil {
		return err
	}
	return visit([]types.Datum{types.NewInt(lastValue), types.NewInt(0), types.NewBool(isCalled)})
}

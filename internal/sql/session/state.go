package session

import (
	"context"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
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

// ReadVirtualTable implements exec.VirtualTableReader.
func (x *execution) ReadVirtualTable(_ context.Context, schemaName, tableName string, visit func([]types.Datum) error) error {
	return x.Registry().LookupTable(schemaName, tableName).Read(x, visit)
}

func (x *execution) NextValue(sequence *catalog.Relation) (int64, error) {
	if err := x.checkWritable("nextval()"); err != nil {
		return 0, err
	}
	if err := x.requireSequencePrivilege(sequence, privilege.Usage|privilege.Update); err != nil {
		return 0, err
	}
	value, err := x.Cluster().Catalog.NextValue(x.ctx, sequence)
	if err == nil {
		x.session.setLastValue(sequence, value)
	}
	return value, err
}

func (s *Session) setLastValue(sequence *catalog.Relation, value int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSequenceValues[sequence.ID] = value
}

func (x *execution) GetLastValue(sequence *catalog.Relation) (int64, error) {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	value, isSet := x.session.lastSequenceValues[sequence.ID]
	if !isSet {
		return 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "currval of sequence %q is not yet defined in this session", sequence.Name)
	}
	return value, nil
}

// sequenceRestart is one call of setval.
type sequenceRestart struct {
	sequence *catalog.Relation
	value    int64
	isCalled bool
}

func (x *execution) SetValue(sequence *catalog.Relation, value int64, isCalled bool) error {
	if x.isSuspendable {
		return sqlerror.Unsupported("setval() in a cursor or with a row limit")
	}
	if err := x.requirePrivileges(requirement{sequence, privilege.Update}); err != nil {
		return err
	}
	x.restarts = append(x.restarts, sequenceRestart{sequence, value, isCalled})
	return nil
}

// restartSequences applies setval as a change of the catalog, so that every gateway notices it.
func (x *execution) restartSequences() error {
	return x.editCatalogUnchecked("setval()", func(editor *catalog.Editor) error {
		for _, restart := range x.restarts {
			if err := editor.RestartSequence(x.ctx, *restart.sequence, restart.value, restart.isCalled); err != nil {
				return err
			}
			if restart.isCalled {
				x.session.setLastValue(restart.sequence, restart.value)
			}
		}
		return nil
	})
}

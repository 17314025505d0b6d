package session

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"tessel/internal/changefeed"
	"tessel/internal/changefeed/slot"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// TakeReplicationParameter removes the startup parameter "replication", and reports whether it asks for logical replication.
func TakeReplicationParameter(role *catalog.Role, parameters map[string]string) (isLogical bool, err error) {
	value, isSet := parameters["replication"]
	delete(parameters, "replication")
	if strings.EqualFold(value, "database") {
		return true, checkMayReplicate(role)
	} else if isPhysical, err := types.ParseText(types.Bool, value, nil); isSet && (err != nil || isPhysical.Bool()) {
		return false, sqlerror.Unsupported("replication=%s", value).WithHint("Connect with replication=database.")
	}
	return false, nil
}

// checkMayReplicate takes nil for a dropped role.
func checkMayReplicate(role *catalog.Role) error {
	if role == nil || !role.IsSuperuser && !role.IsReplication {
		return sqlerror.New(sqlerror.InsufficientPrivilege, "must be superuser or replication role to use replication slots")
	}
	return nil
}

// Slots implements system.State.
func (x *execution) Slots() (*slot.Holder, error) {
	x.session.transaction.log.ForbidRerun()
	return &x.session.slots, x.session.NewSender().checkPrivileges(x.ctx)
}

// Sender runs the commands of the replication protocol in a session.
type Sender struct {
	session *Session
}

// NewSender returns the session's sender.
func (s *Session) NewSender() Sender { return Sender{s} }

// CommandResult is the response to a replication command.
type CommandResult struct {
	Tag string
	// Columns is nil for a command without a row. A nil value is NULL.
	Columns []planner.Column
	Values  [][]byte
}

func (s Sender) checkPrivileges(ctx context.Context) error {
	if s.session.roleID == catalog.AdministratorID {
		return nil
	}
	snapshot, err := s.session.engine.config.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	return checkMayReplicate(snapshot.LookupRoleID(s.session.roleID))
}

// Run runs a command of changefeed.ParseCommand, whose source is text. For START_REPLICATION it calls serve, which runs the stream.
func (s Sender) Run(command any, text string, serve func(context.Context, *changefeed.Stream) error) (result CommandResult, err error) {
	session := s.session
	if session.transaction.getState() == sqltxn.Failed {
		return result, sqltxn.ErrFailed
	}
	err = func() (err error) {
		ctx := session.beginWork()
		defer session.endWork()
		defer session.finishStatement(ctx, &err)
		session.publishStatement(&statement{visibleText: parser.Truncate(text, maxDescribedBytes), tracked: activity.NewUnparsedStatement()})
		if err = s.checkPrivileges(ctx); err == nil {
			result, err = s.runCommand(ctx, command, serve)
		}
		return err
	}()
	if create, isCreate := command.(changefeed.CreateSlot); err == nil && isCreate && create.Snapshot == changefeed.UseSnapshot {
		_, err = (&Replica{session: session}).Run(fmt.Sprintf("SET TRANSACTION SNAPSHOT '%s'", result.Values[snapshotColumn]), nil)
	}
	if create, isCreate := command.(changefeed.CreateSlot); err == nil && isCreate && create.Snapshot != changefeed.ExportSnapshot {
		result.Values[snapshotColumn] = nil
	}
	return result, err
}

// snapshotColumn is the position of snapshot_name in the result of CREATE_REPLICATION_SLOT.
const snapshotColumn = 2

func newCommandResult(tag string, columns []planner.Column, values ...string) CommandResult {
	result := CommandResult{Tag: tag, Columns: columns}
	for _, value := range values {
		result.Values = append(result.Values, []byte(value))
	}
	return result
}

func (s Sender) runCommand(ctx context.Context, command any, serve func(context.Context, *changefeed.Stream) error) (CommandResult, error) {
	session, config := s.session, &s.session.engine.config
	switch command := command.(type) {
	case changefeed.CreateSlot:
		return s.createSlot(ctx, command)
	case changefeed.DropSlot:
		return CommandResult{Tag: "DROP_REPLICATION_SLOT"}, session.slots.Drop(ctx, command.Name, command.Waits)
	case changefeed.StartReplication:
		if session.transaction.getState() != sqltxn.None {
			return CommandResult{}, sqlerror.New(sqlerror.ActiveSQLTransaction, "START_REPLICATION cannot run inside a transaction block")
		}
		stream, err := changefeed.Open(ctx, changefeed.Config{
			Meta: config.Meta, Router: config.Router, Catalog: config.Catalog, Memory: config.Memory, SpillDirectory: config.SpillDirectory,
			Slots: &session.slots, TimeZone: session.settings.TimeZone, UnfilledColumns: session.settings.UnfilledColumns, CheckPrivileges: s.checkPrivileges,
		}, command)
		if err != nil {
			return CommandResult{}, err
		}
		defer stream.Close(ctx)
		return CommandResult{Tag: "START_REPLICATION"}, serve(ctx, stream)
	default:
		now, err := config.Meta.GetTimestamp(ctx)
		columns := listTextColumns("systemid", "timeline", "xlogpos", "dbname")
		columns[1].Type = types.Int4
		return newCommandResult("IDENTIFY_SYSTEM", columns, strconv.FormatUint(config.Meta.GetClusterID(), 10), "1", slot.ToLSN(now).String(), session.settings.Database), err
	}
}

func (s Sender) createSlot(ctx context.Context, command changefeed.CreateSlot) (CommandResult, error) {
	session := s.session
	switch t := &session.transaction; {
	case command.Snapshot == changefeed.ExportSnapshot && t.getState() != sqltxn.None:
		return CommandResult{}, sqlerror.New(sqlerror.ActiveSQLTransaction, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export') must not be called inside a transaction")
	case command.Snapshot == changefeed.UseSnapshot && (t.getState() != sqltxn.Explicit || t.snapshot != nil || t.hasSavepoints() || !promisesSnapshot(session.settings.Isolation)):
		return CommandResult{}, sqlerror.New(sqlerror.ActiveSQLTransaction, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be the first command of a REPEATABLE READ transaction")
	}
	command.MaxLag = session.settings.MaxSlotLag
	snapshotTS, err := session.slots.Create(ctx, command.Definition)
	return newCommandResult("CREATE_REPLICATION_SLOT", listTextColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
		command.Name, slot.ToLSN(snapshotTS).String(), strconv.FormatUint(uint64(snapshotTS), 10), slot.Plugin), err
}

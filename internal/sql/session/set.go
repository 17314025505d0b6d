package session

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
)

// The read-only settings whose values the session keeps itself.
const (
	lastReadTimestampName   = "tessel.last_read_timestamp"
	lastCommitTimestampName = "tessel.last_commit_timestamp"
)

func (s *Session) getSetting(values *settings.Values, name string) (settings.Setting, error) {
	switch name = strings.ToLower(name); name {
	case lastReadTimestampName:
		return settings.Setting{Name: name, Value: strconv.FormatUint(uint64(s.lastReadTS), 10)}, nil
	case lastCommitTimestampName:
		return settings.Setting{Name: name, Value: strconv.FormatUint(uint64(s.lastCommitTS), 10)}, nil
	default:
		return values.Get(name)
	}
}

func (s *Session) showSetting(name string) (columns []planner.Column, rows [][]string, err error) {
	if name != "all" {
		setting, err := s.getSetting(s.settings, name)
		return listTextColumns(setting.Name), [][]string{{setting.Value}}, err
	}
	for setting := range s.settings.All() {
		rows = append(rows, []string{setting.Name, setting.Value, setting.Description})
	}
	return listTextColumns("name", "setting", "description"), rows, nil
}

func (x *execution) runShow(node *pg.VariableShowStmt) error {
	columns, rows, err := x.session.showSetting(node.Name)
	if err != nil {
		return err
	}
	err = x.returnTextRows(columns, rows)
	// A rerun can compare these rows.
	x.hasRows, x.texts = false, slices.Concat(rows...)
	return err
}

// ChangeSetting sets a setting until the end of the session, or with isLocal of the transaction.
func (x *execution) ChangeSetting(name, text string, isLocal bool) error {
	if x.isSuspendable {
		return sqlerror.Unsupported("set_config() in a cursor")
	}
	s, t := x.session, &x.session.transaction
	text, err := s.engine.resolveSnapshotName(x.ctx, name, text)
	if err != nil {
		return err
	}
	changed, err := s.settings.With(name, text)
	if err != nil {
		return err
	}
	if err := x.checkSettingsChange(changed); err != nil {
		return err
	}
	lasting := t.block.GetSessionSettings()
	if !isLocal {
		if lasting, err = lasting.With(name, text); err != nil {
			return err
		}
	}
	if err := s.memory.addRetained(changed.GetSize() - s.settings.GetSize() + lasting.GetSize() - t.block.GetSessionSettings().GetSize()); err != nil {
		return err
	}
	s.settings, x.settings = changed, changed
	t.block.SetSessionSettings(lasting)
	if zone := x.environment.TimeZone.Changed; zone != nil {
		zone.Store(changed.TimeZone)
		x.writer.SetTimeZone(changed.TimeZone)
	}
	return nil
}

// allowTimeZoneChange lets set_config change the zone of the rest of the statement, except that of its literals.
func (x *execution) allowTimeZoneChange() {
	if x.environment.Literals == nil {
		x.environment.Literals = &expr.Environment{Clock: x, TimeZone: x.environment.TimeZone, DateOrder: x.environment.DateOrder}
	}
	x.environment.TimeZone.Changed = &atomic.Pointer[time.Location]{}
}

// checkSettingsChange refuses settings that contradict the snapshot that the transaction already reads.
func (x *execution) checkSettingsChange(changed *settings.Values) error {
	s, t := x.session, &x.session.transaction
	if err := s.checkCommitFault(changed); err != nil {
		return err
	}
	if (t.snapshot != nil || t.hasSavepoints()) && (changed.Isolation != s.settings.Isolation || (s.settings.IsReadOnly && !changed.IsReadOnly)) {
		return sqlerror.New(sqlerror.ActiveSQLTransaction, "the isolation level and read-write mode must be set before any query or savepoint")
	}
	if changed.ReadTimestamp == s.settings.ReadTimestamp {
		return nil
	}
	if t.snapshot != nil {
		if x.prepared.statement.query != nil || t.getState() != sqltxn.Implicit || t.buffer.Transaction.HasWrites() {
			return sqlerror.New(sqlerror.ActiveSQLTransaction, "%s must be set by SET, before any query of the transaction", settings.ReadTimestamp)
		}
		// In a query string such as "SET ...; SELECT ...; RESET ...", the next statement starts a new snapshot.
		s.closePortals()
		t.releaseSnapshot()
		t.log.DropEntries()
		t.pipelineState = pipelineState{}
	}
	return s.engine.checkReadTimestamp(x.ctx, settings.ReadTimestamp, changed.ReadTimestamp)
}

func (x *execution) runSet(node *pg.VariableSetStmt) (CommandTag, error) {
	tag := CommandTag{Command: "SET"}
	if isTransactional := node.IsLocal || node.Name == "TRANSACTION"; isTransactional && x.session.GetStatus() == Idle && x.isLast {
		x.sendNotice(Warning, sqlerror.New(sqlerror.NoActiveSQLTransaction, "SET LOCAL and SET TRANSACTION can only be used in transaction blocks"))
	}
	switch node.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		text, err := settings.FormatAssignment(node)
		if err != nil {
			return tag, err
		}
		return tag, x.ChangeSetting(node.Name, text, node.IsLocal)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return tag, x.ResetSetting(node.Name, node.IsLocal)
	case pg.VariableSetKind_VAR_RESET:
		return CommandTag{Command: "RESET"}, x.ResetSetting(node.Name, false)
	case pg.VariableSetKind_VAR_RESET_ALL:
		return CommandTag{Command: "RESET"}, x.resetSettings()
	}
	switch node.Name {
	case "TRANSACTION":
		return tag, x.applyTransactionModes(node.Args, "")
	case "TRANSACTION SNAPSHOT":
		return tag, x.importSnapshot(node.Args[0].GetAConst().GetSval().GetSval())
	case "SESSION CHARACTERISTICS":
		return tag, x.applyTransactionModes(node.Args, "default_")
	default:
		return tag, sqlerror.Unsupported("this form of SET %s", node.Name)
	}
}

// ResetSetting is ChangeSetting to the value at the start of the session.
func (x *execution) ResetSetting(name string, isLocal bool) error {
	if strings.EqualFold(name, "session_authorization") {
		return nil
	}
	// An application's setting without a startup value becomes empty, and any other unknown name fails below.
	initial, _ := x.session.startupSettings.Get(name)
	return x.ChangeSetting(name, initial.Value, isLocal)
}

func (x *execution) resetSettings() error {
	s := x.session
	changed := s.startupSettings.WithTransactionModes(s.settings)
	if err := x.checkSettingsChange(changed); err != nil {
		return err
	}
	s.settings = changed
	s.transaction.block.SetSessionSettings(s.startupSettings)
	return nil
}

// applyTransactionModes applies options such as ISOLATION LEVEL. Each is named after its setting, to which prefix is added.
func (x *execution) applyTransactionModes(options []*pg.Node, prefix string) error {
	for _, node := range options {
		option := node.GetDefElem()
		if err := x.ChangeSetting(prefix+option.Defname, settings.FormatConstant(option.Arg.GetAConst()), prefix == ""); err != nil {
			return err
		}
	}
	return nil
}

func (x *execution) runDiscard(node *pg.DiscardStmt) (CommandTag, error) {
	s := x.session
	tag := CommandTag{Command: "DISCARD " + strings.TrimPrefix(node.Target.String(), "DISCARD_")}
	if node.Target == pg.DiscardMode_DISCARD_TEMP {
		return tag, x.discardTemporary()
	}
	if node.Target != pg.DiscardMode_DISCARD_ALL && node.Target != pg.DiscardMode_DISCARD_SEQUENCES {
		return tag, nil
	}
	if node.Target == pg.DiscardMode_DISCARD_ALL {
		if s.GetStatus() != Idle {
			return tag, sqlerror.New(sqlerror.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
		}
		if x.pipeline != nil {
			// A rerun must keep the statements that were prepared since.
			x.closeNamedStatements()
			s.advisoryLocks.ReleaseSessionLocks()
		}
		if err := x.resetSettings(); err != nil {
			return tag, err
		}
		x.settings = s.settings
		if err := x.discardTemporary(); err != nil {
			return tag, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.lastSequenceValues)
	s.cachedSequenceValues.Clear()
	return tag, nil
}

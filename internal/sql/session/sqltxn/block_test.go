package sqltxn_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
)

const maxSavepointCount = 3

// scriptedSession carries out the results of a Block on a list of writes. The mark of a savepoint is the length of that list.
type scriptedSession struct {
	block              sqltxn.Block[int]
	settings           *settings.Values
	pending, committed []string
	warning            *sqlerror.Error
}

func (s *scriptedSession) endTransaction(isCommitted bool) {
	if isCommitted {
		s.committed = append(s.committed, s.pending...)
	}
	s.pending, s.settings = nil, s.block.End(isCommitted)
}

func (s *scriptedSession) runStatement(command, argument string) (err error) {
	s.block.BeginImplicit(s.settings)
	if err := s.block.CheckStatement(command == "commit" || command == "rollback" || command == "rollback-to"); err != nil {
		return err
	}
	switch command {
	case "begin":
		s.warning = s.block.Begin()
	case "commit", "rollback":
		var commits bool
		if commits, s.warning, err = s.block.PlanEnd(command == "commit", argument == "and-chain"); err == nil {
			s.endTransaction(commits)
		}
	case "savepoint":
		if err = s.block.CheckNewSavepoint(maxSavepointCount); err == nil {
			s.block.AddSavepoint(argument, s.settings, len(s.pending))
		}
	case "release":
		s.settings, err = s.block.ReleaseSavepoint(argument, s.settings)
	case "rollback-to":
		var target sqltxn.Savepoint[int]
		if target, err = s.block.RollBackToSavepoint(argument); err == nil {
			s.settings, s.pending = target.Settings, s.pending[:target.Mark]
		}
	case "set", "set-local":
		name, text, _ := strings.Cut(argument, "=")
		if s.settings, err = s.settings.With(name, text); err == nil && command == "set" {
			lasting, _ := s.block.GetSessionSettings().With(name, text)
			s.block.SetSessionSettings(lasting)
		}
	case "write":
		s.pending = append(s.pending, argument)
	case "sync":
		if s.block.GetState() == sqltxn.Implicit {
			s.endTransaction(true)
		}
	case "divide-by-zero":
		err = sqlerror.New(sqlerror.DivisionByZero, "division by zero")
	default:
		panic("unknown command " + command)
	}
	return err
}

func (s *scriptedSession) failTransaction() {
	switch isOpen, recoverable := s.block.Fail(); {
	case !isOpen:
		s.endTransaction(false)
	case recoverable == nil:
		s.pending = nil
	default:
		s.pending = s.pending[:recoverable.Mark]
	}
}

// TestBlockScripts runs each script in a new session, and prints the state and the setting called by "show" after each statement.
func TestBlockScripts(t *testing.T) {
	datadriven.RunTest(t, "testdata/block", func(t *testing.T, data *datadriven.TestData) string {
		var shownName string
		data.MaybeScanArgs(t, "show", &shownName)
		session := scriptedSession{settings: settings.NewDefaults(1 << 30)}
		var output strings.Builder
		for line := range strings.SplitSeq(data.Input, "\n") {
			command, argument, _ := strings.Cut(line, " ")
			session.warning = nil
			err := session.runStatement(command, argument)
			if err != nil {
				session.failTransaction()
			}
			state := []string{"none", "implicit", "explicit", "failed"}[session.block.GetState()]
			fmt.Fprintf(&output, "%s: %s, pending %v, committed %v", line, state, session.pending, session.committed)
			if shownName != "" {
				setting, err := session.settings.Get(shownName)
				require.NoError(t, err)
				fmt.Fprintf(&output, ", %q", setting.Value)
			}
			if session.warning != nil {
				fmt.Fprintf(&output, ", warning %s", session.warning.Code)
			}
			if err != nil {
				var sqlErr *sqlerror.Error
				require.ErrorAs(t, err, &sqlErr)
				fmt.Fprintf(&output, ", error %s", sqlErr.Code)
			}
			output.WriteString("\n")
		}
		return output.String()
	})
}

func TestCloneKeepsItsSavepoints(t *testing.T) {
	session := scriptedSession{settings: settings.NewDefaults(1 << 30)}
	require.NoError(t, session.runStatement("begin", ""))
	require.NoError(t, session.runStatement("savepoint", "first"))
	cloned := session.block.Clone()
	require.NoError(t, session.runStatement("release", "first"))
	require.NoError(t, session.runStatement("savepoint", "second"))
	_, err := cloned.RollBackToSavepoint("first")
	require.NoError(t, err)
}

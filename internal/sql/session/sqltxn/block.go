package sqltxn

import (
	"slices"

	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// State is that of a Block.
type State uint8

// The states.
const (
	None State = iota
	// Implicit ends with the simple query, or at the next Sync.
	Implicit
	// Explicit is inside BEGIN.
	Explicit
	// Failed is an explicit transaction after an error.
	Failed
)

// ErrFailed refuses a statement in the state Failed.
var ErrFailed = sqlerror.New(sqlerror.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")

// Block is the transaction block of a session. Mark is the caller's state at a savepoint, which Block only stores.
// The zero value is in the state None. Methods that take and return settings do so with those that are in effect.
type Block[Mark any] struct {
	state State
	// initialSettings is restored by a rollback. sessionSettings, which lacks SET LOCAL, remains after a commit.
	initialSettings, sessionSettings *settings.Values
	// savepoints is empty in the states None and Implicit.
	savepoints []Savepoint[Mark]
}

// Savepoint is the state that ROLLBACK TO restores.
type Savepoint[Mark any] struct {
	name            string
	sessionSettings *settings.Values
	Settings        *settings.Values
	Mark            Mark
}

// GetState returns the current state.
func (b *Block[Mark]) GetState() State { return b.state }

// ListSavepoints returns the open savepoints, oldest first. The caller must not change them.
func (b *Block[Mark]) ListSavepoints() []Savepoint[Mark] { return b.savepoints }

// GetSessionSettings returns the settings that a commit would leave. The state must not be None.
func (b *Block[Mark]) GetSessionSettings() *settings.Values { return b.sessionSettings }

// SetSessionSettings follows a SET without LOCAL.
func (b *Block[Mark]) SetSessionSettings(values *settings.Values) { b.sessionSettings = values }

// Clone returns a copy that shares nothing mutable with b.
func (b *Block[Mark]) Clone() Block[Mark] {
	cloned := *b
	cloned.savepoints = slices.Clone(b.savepoints)
	return cloned
}

// BeginImplicit precedes each statement. It reports whether a transaction has started.
func (b *Block[Mark]) BeginImplicit(current *settings.Values) bool {
	if b.state != None {
		return false
	}
	b.state, b.initialSettings, b.sessionSettings = Implicit, current, current
	return true
}

// CheckStatement fails with ErrFailed if the state refuses a statement. endsFailure is set for COMMIT, ROLLBACK and ROLLBACK TO.
func (b *Block[Mark]) CheckStatement(endsFailure bool) error {
	if b.state == Failed && !endsFailure {
		return ErrFailed
	}
	return nil
}

// RequireExplicit fails unless command runs inside BEGIN.
func (b *Block[Mark]) RequireExplicit(command string) error {
	if b.state == None || b.state == Implicit {
		return sqlerror.New(sqlerror.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
	}
	return nil
}

// Begin applies BEGIN, or the second half of AND CHAIN, after BeginImplicit. warning is nil or for the client.
func (b *Block[Mark]) Begin() (warning *sqlerror.Error) {
	if b.state == Explicit {
		warning = sqlerror.New(sqlerror.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	b.state = Explicit
	return warning
}

// PlanEnd precedes COMMIT or ROLLBACK, and reports whether the caller commits. warning is nil or for the client.
func (b *Block[Mark]) PlanEnd(isCommit, isChained bool) (commits bool, warning *sqlerror.Error, err error) {
	if b.state == Implicit {
		if isChained {
			return false, nil, b.RequireExplicit("AND CHAIN")
		}
		warning = sqlerror.New(sqlerror.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	return isCommit && b.state != Failed, warning, nil
}

// End returns to the state None from any other.
func (b *Block[Mark]) End(isCommitted bool) *settings.Values {
	remaining := b.initialSettings
	if isCommitted && b.sessionSettings != b.initialSettings {
		remaining = b.sessionSettings.WithTransactionDefaults()
	}
	*b = Block[Mark]{}
	return remaining
}

// Fail applies an error. Unless isOpen is set, the caller rolls back and calls End. Otherwise nothing after recoverable can
// commit any more, and if that is nil, nothing at all, so the caller releases it without waiting for the ROLLBACK.
func (b *Block[Mark]) Fail() (isOpen bool, recoverable *Savepoint[Mark]) {
	if b.state == None || b.state == Implicit {
		return false, nil
	}
	if b.state = Failed; len(b.savepoints) == 0 {
		return true, nil
	}
	return true, &b.savepoints[len(b.savepoints)-1]
}

// CheckNewSavepoint precedes AddSavepoint, in a transaction that may have maxCount savepoints.
func (b *Block[Mark]) CheckNewSavepoint(maxCount int) error {
	if len(b.savepoints) >= maxCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a transaction can have at most %d savepoints", maxCount)
	}
	return b.RequireExplicit("SAVEPOINT")
}

// AddSavepoint applies SAVEPOINT.
func (b *Block[Mark]) AddSavepoint(name string, current *settings.Values, mark Mark) {
	b.savepoints = append(b.savepoints, Savepoint[Mark]{name: name, sessionSettings: b.sessionSettings, Settings: current, Mark: mark})
}

// DropSavepoints follows the loss of the state that their marks refer to.
func (b *Block[Mark]) DropSavepoints() { b.savepoints = nil }

// ReleaseSavepoint applies RELEASE. After an error, it returns current.
func (b *Block[Mark]) ReleaseSavepoint(name string, current *settings.Values) (*settings.Values, error) {
	index, err := b.findSavepoint("RELEASE SAVEPOINT", name)
	if err != nil {
		return current, err
	}
	// A read-only mode ends with the savepoint in which it was set.
	current = current.WithTransactionModes(b.savepoints[index].Settings)
	b.savepoints = slices.Delete(b.savepoints, index, len(b.savepoints))
	return current, nil
}

// RollBackToSavepoint applies ROLLBACK TO, and returns the savepoint whose settings and mark the caller restores.
func (b *Block[Mark]) RollBackToSavepoint(name string) (Savepoint[Mark], error) {
	index, err := b.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return Savepoint[Mark]{}, err
	}
	b.savepoints = slices.Delete(b.savepoints, index+1, len(b.savepoints))
	b.state, b.sessionSettings = Explicit, b.savepoints[index].sessionSettings
	return b.savepoints[index], nil
}

// findSavepoint returns the index of the newest savepoint called name.
func (b *Block[Mark]) findSavepoint(command, name string) (int, error) {
	if err := b.RequireExplicit(command); err != nil {
		return 0, err
	}
	for index := len(b.savepoints) - 1; index >= 0; index-- {
		if b.savepoints[index].name == name {
			return index, nil
		}
	}
	return 0, sqlerror.New(sqlerror.InvalidSavepointSpecification, "savepoint %q does not exist", name)
}

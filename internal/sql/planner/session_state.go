package planner

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

const (
	sequenceKind = "sequence"
	settingKind  = "setting"
	advisoryKind = "advisory lock"
)

// IsAdvisoryFunction reports whether the function called name takes or releases advisory locks.
func IsAdvisoryFunction(name string) bool {
	return strings.HasPrefix(name, "pg_advisory_") || strings.HasPrefix(name, "pg_try_advisory_")
}

// sessionState is the sequence, the setting or the lock that a statefulCall uses. It is zero for none.
type sessionState struct {
	kind string
	// name is empty if only the execution computes it. That of a sequence has no schema.
	name string
}

func (s sessionState) mayEqual(other sessionState) bool {
	return s.kind == other.kind && (s.name == other.name || s.name == "" || other.name == "")
}

func (ct *callTracker) identifyState(c statefulCall) sessionState {
	switch c.name {
	case "nextval", "currval", "setval":
		return sessionState{sequenceKind, ct.findSequenceName(c.call.Arguments[0])}
	case "set_config", "current_setting":
		return sessionState{settingKind, strings.ToLower(getConstantText(c.call.Arguments[0]))}
	case settingsTableName:
		return sessionState{kind: settingKind}
	}
	if IsAdvisoryFunction(c.name) {
		return sessionState{kind: advisoryKind}
	}
	return sessionState{}
}

// getConstantText returns the value of e if it is a string constant, and otherwise "".
func getConstantText(e *expr.Expr) string {
	if e.Kind != expr.KindConstant || e.Value.IsNull() || !isString(e) {
		return ""
	}
	return e.Value.Text()
}

func isCallOf(e *expr.Expr, name string) bool {
	return e.Kind == expr.KindCall && e.Function.Name == name
}

// findSequenceName returns the name of the sequence that the regclass e refers to, or "".
func (ct *callTracker) findSequenceName(e *expr.Expr) string {
	if !isCallOf(e, types.RegClass.CatalogName()) {
		return ""
	}
	if e = e.Arguments[0]; isCallOf(e, "pg_get_serial_sequence") {
		return ct.findSerialSequenceName(getConstantText(e.Arguments[0]), getConstantText(e.Arguments[1]))
	}
	parts, err := parser.ParseQualifiedName(getConstantText(e))
	if err != nil {
		return ""
	}
	return parts[len(parts)-1]
}

// findSerialSequenceName returns the name of the sequence that a column owns, or "".
func (ct *callTracker) findSerialSequenceName(tableName, columnName string) string {
	defer ct.enterTargetCatalog()() // The function reads the present.
	parts, err := parser.ParseQualifiedName(tableName)
	sequences, hasSequences := ct.catalog.(SequenceCatalog)
	if err != nil || !hasSequences {
		return ""
	}
	parts = slices.Insert(parts, 0, "")
	return sequences.FindOwnedSequence(parts[len(parts)-2], parts[len(parts)-1], columnName)
}

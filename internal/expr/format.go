package expr

import (
	"fmt"
	"strings"

	"tessel/internal/types"
)

// String formats e with columns as @index.
func (e *Expr) String() string {
	return e.Format(func(column int) string { return fmt.Sprintf("@%d", column) }, func(int) bool { return true })
}

// Format returns e in SQL syntax, with the given names for columns. It passes the bytes that each node
// adds to reserve. Once that returns false, the result is incomplete.
func (e *Expr) Format(getColumnName func(column int) string, reserve func(sizeBytes int) bool) string {
	arguments, argumentBytes := make([]string, len(e.Arguments)), 0
	for i, argument := range e.Arguments {
		if arguments[i] = argument.Format(getColumnName, reserve); !reserve(0) {
			return ""
		}
		argumentBytes += len(arguments[i])
	}
	text := e.formatNode(getColumnName, arguments)
	reserve(len(text) - argumentBytes)
	return text
}

func (e *Expr) formatNode(getColumnName func(column int) string, arguments []string) string {
	switch e.Kind {
	case KindConstant:
		return formatConstant(e.Type, e.Value)
	case KindColumn:
		return getColumnName(e.Index)
	case KindParameter:
		return fmt.Sprintf("$%d", e.Index+1)
	case KindCall:
		return formatCall(e.Function.Name, arguments)
	case KindCast:
		return fmt.Sprintf("%s::%s", arguments[0], e.Type)
	case KindCompare:
		return formatInfix(e.Comparison.String(), arguments...)
	case KindNotDistinct:
		return formatInfix("IS NOT DISTINCT FROM", arguments...)
	case KindIn:
		return formatInfix("IN", arguments[0], formatCall("", arguments[1:]))
	case KindAny:
		return e.formatQuantified("ANY", arguments)
	case KindAll:
		return e.formatQuantified("ALL", arguments)
	case KindAnd:
		return formatInfix("AND", arguments...)
	case KindOr:
		return formatInfix("OR", arguments...)
	case KindNot:
		return "(NOT " + arguments[0] + ")"
	case KindIsNull:
		return formatInfix("IS", arguments[0], "NULL")
	case KindCase:
		words := []string{"CASE"}
		for ; len(arguments) > 1; arguments = arguments[2:] {
			words = append(words, "WHEN", arguments[0], "THEN", arguments[1])
		}
		return strings.Join(append(words, "ELSE", arguments[0], "END"), " ")
	case KindTry:
		return formatCall("TRY", arguments)
	default:
		return formatCall("COALESCE", arguments)
	}
}

func (e *Expr) formatQuantified(keyword string, arguments []string) string {
	operator := e.Comparison.String()
	if e.Function != nil {
		operator = e.Function.Name
	}
	return formatInfix(operator, arguments[0], keyword+" ("+arguments[1]+")")
}

func formatInfix(operator string, operands ...string) string {
	return "(" + strings.Join(operands, " "+operator+" ") + ")"
}

func formatCall(name string, arguments []string) string {
	switch {
	case name == "array":
		return "ARRAY[" + strings.Join(arguments, ", ") + "]"
	case name == "subscript":
		return "(" + arguments[0] + ")[" + strings.Join(arguments[1:], ":") + "]"
	case name == "" || !isOperatorName(name):
		return name + "(" + strings.Join(arguments, ", ") + ")"
	case len(arguments) == 1:
		return "(" + name + " " + arguments[0] + ")"
	default:
		return formatInfix(name, arguments...)
	}
}

func formatConstant(t types.Type, value types.Datum) string {
	switch {
	case value.IsNull():
		return "NULL"
	case t == types.Bool:
		return fmt.Sprint(value.Bool())
	case t.IsInteger() || (t.Class() == types.ClassNumeric && !value.Numeric().IsNaN()):
		return types.FormatText(t, value, nil)
	case isTextual(t):
		return formatText(value.Text())
	default:
		return fmt.Sprintf("%s::%s", quoteLiteral(types.FormatForMessage(t, value, nil)), t)
	}
}

// formatText is quoteLiteral for a constant of a plan. The upper bound of a pattern's prefix ends with a byte that is not UTF-8.
func formatText(text string) string {
	if prefix, isBound := strings.CutSuffix(text, "\xff"); isBound {
		return "E" + strings.TrimPrefix(strings.TrimSuffix(quoteLiteral(prefix), "'"), "E") + `\xff'`
	}
	return quoteLiteral(text)
}

func quoteLiteral(text string) string {
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if strings.Contains(text, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

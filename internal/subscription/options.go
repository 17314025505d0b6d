package subscription

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// neutralOptions has the values of PostgreSQL's other options that describe what every subscription does. Dumps have them.
var neutralOptions = map[string]string{
	"binary": "false", "streaming": "false", "two_phase": "false", "disable_on_error": "true", "origin": "any",
}

// Rows are always applied as the table's owner, which is run_as_owner = false. pg_dump writes true for every server of version 15.
const runAsOwnerOption = "run_as_owner"

// options holds the WITH clause of a statement. A Boolean is "true" or "false".
type options map[string]string

// parseOptions accepts allowedNames and the neutral options.
func parseOptions(nodes []*pg.Node, allowedNames ...string) (options, error) {
	parsed, allowedNames := options{}, append(slices.Clip(allowedNames), runAsOwnerOption)
	for _, node := range nodes {
		name := node.GetDefElem().Defname
		value, err := parser.FormatBoolOption(node.GetDefElem())
		if err != nil {
			return nil, err
		} else if _, isRepeated := parsed[name]; isRepeated {
			return nil, sqlerror.New(sqlerror.SyntaxError, "the subscription parameter %q is given twice", name)
		} else if name == "slot_name" && (node.GetDefElem().Arg == nil || value == "") {
			return nil, sqlerror.New(sqlerror.SyntaxError, "slot_name requires the name of a slot, or NONE")
		}
		if name != "slot_name" {
			if boolean, err := types.ParseText(types.Bool, value, nil); err == nil {
				value = map[bool]string{false: "false", true: "true"}[boolean.Bool()]
			} else if slices.Contains(allowedNames, name) {
				return nil, sqlerror.New(sqlerror.SyntaxError, "%s requires a Boolean value, not %q", name, value)
			}
		}
		if neutral, isKnown := neutralOptions[name]; !slices.Contains(allowedNames, name) && (!isKnown || value != neutral) {
			return nil, sqlerror.Unsupported("the subscription parameter %s = %s", name, value)
		}
		parsed[name] = value
	}
	return parsed, nil
}

func (o options) getBool(name string, defaultValue bool) bool {
	if value, isSet := o[name]; isSet {
		return value == "true"
	}
	return defaultValue
}

// getSlotName returns "" for NONE.
func (o options) getSlotName(defaultName string) string {
	switch name, isSet := o["slot_name"]; {
	case !isSet:
		return defaultName
	case name == "none":
		return ""
	default:
		return name
	}
}

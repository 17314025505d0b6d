package system

import (
	"maps"

	"tessel/internal/expr"
	"tessel/internal/sql/planner"
)

// VolatileSettings is the catalog of a statement that calls set_config, in which current_setting is not constant.
type VolatileSettings struct{ planner.Catalog }

// GetFunctions implements planner.Catalog.
func (v VolatileSettings) GetFunctions() map[string][]*expr.Function {
	functions := maps.Clone(v.Catalog.GetFunctions())
	functions["current_setting"] = defineFunctions("current_setting(text) text!; current_setting(text, bool) text!", getCurrentSetting)
	return functions
}

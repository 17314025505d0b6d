package settings

import (
	"errors"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var dateOrders = map[string]types.DateOrder{
	"mdy": types.MonthFirst, "us": types.MonthFirst, "noneuro": types.MonthFirst, "noneuropean": types.MonthFirst,
	"dmy": types.DayFirst, "euro": types.DayFirst, "european": types.DayFirst, "ymd": types.YearFirst,
}

// applyDateStyle keeps the date order unless text names one.
func applyDateStyle(values *Values, text string) (string, error) {
	hasOrder := false
	for element := range strings.SplitSeq(strings.ToLower(text), ",") {
		element = strings.Trim(element, ` "`)
		switch order, isOrder := dateOrders[element]; {
		case isOrder && hasOrder && order != values.DateOrder:
			return "", errors.New("expected one date order")
		case isOrder:
			values.DateOrder, hasOrder = order, true
		case element != "iso":
			return "", sqlerror.New(sqlerror.FeatureNotSupported, "The supported elements are ISO, and MDY, DMY or YMD.")
		}
	}
	return "ISO, " + [...]string{types.MonthFirst: "MDY", types.DayFirst: "DMY", types.YearFirst: "YMD"}[values.DateOrder], nil
}

// GetInputSettings returns the settings with which the session reads text. monitor may be nil.
func (v *Values) GetInputSettings(monitor types.Monitor) types.InputSettings {
	return types.InputSettings{Zone: v.TimeZone, DateOrder: v.DateOrder, Monitor: monitor}
}

package settings

import (
	"maps"
	"math"
	"slices"
	"strings"

	"tessel/internal/sqlerror"
)

// ceiling bounds a setting for the sessions of a role. A higher value, or 0 for none, becomes the ceiling
// without an error, because tools such as pg_dump turn the timeouts off whenever they connect.
type ceiling struct {
	name, boundedName string
	units             []unit
}

var ceilings = []ceiling{
	{maxIdleTimeoutName, idleTimeoutName, millisecondUnits},
	{maxQueryMemoryLimitName, queryMemoryLimitName, byteUnits},
	{maxStatementTimeoutName, statementTimeoutName, millisecondUnits},
}

func findCeiling(name string) int {
	return slices.IndexFunc(ceilings, func(c ceiling) bool { return strings.EqualFold(c.name, name) })
}

// IsCeiling reports whether only a superuser may assign the setting called name, and only to a role.
func IsCeiling(name string) bool { return findCeiling(name) >= 0 }

// selectLower returns the lower of two canonical texts, of which "0" is the highest.
func (c ceiling) selectLower(first, second string) string {
	// Canonical texts are valid.
	firstQuantity, _ := parseQuantity(first, c.units, math.MaxInt64)
	secondQuantity, _ := parseQuantity(second, c.units, math.MaxInt64)
	if firstQuantity == 0 || secondQuantity != 0 && secondQuantity < firstQuantity {
		return second
	}
	return first
}

// applyCeilings lowers the settings of v that exceed their ceilings.
func (v *Values) applyCeilings() {
	for _, c := range ceilings {
		if limit := v.texts[findDefinition(c.name)]; limit != "0" {
			index := findDefinition(c.boundedName)
			// Both texts are valid for the bounded setting.
			v.texts[index], _ = definitions[index].apply(v, c.selectLower(v.texts[index], limit))
		}
	}
}

// ParseRoleSetting returns the canonical form of an assignment of ALTER ROLE ... SET.
func ParseRoleSetting(name, text string) (Setting, error) {
	if index := findCeiling(name); index >= 0 {
		setting, err := ParseRoleSetting(ceilings[index].boundedName, text)
		setting.Name = ceilings[index].name
		return setting, err
	}
	if name = strings.ToLower(name); strings.HasPrefix(name, "transaction_") || strings.HasPrefix(name, "tessel.commit_") ||
		name == ReadTimestamp || name == SourceTimestamp || name == sourceSnapshotName {
		return Setting{}, sqlerror.New(sqlerror.CantChangeRuntimeParameter, "parameter %q cannot be set for a role", name)
	}
	values, err := NewDefaults(0).With(name, text)
	if err != nil {
		return Setting{}, err
	}
	return values.Get(name)
}

// WithRoleSettings returns v with the results of ParseRoleSetting for a role. Of the
// settings of the groups that it belongs to, only the ceilings apply. The lowest one wins.
func (v *Values) WithRoleSettings(own map[string]string, groups []map[string]string) (_ *Values, err error) {
	v = v.clone()
	for _, c := range ceilings {
		index := findDefinition(c.name)
		for _, assigned := range append(groups, own) {
			if text, isAssigned := assigned[c.name]; isAssigned {
				v.texts[index] = c.selectLower(v.texts[index], text)
			}
		}
	}
	v.applyCeilings()
	for _, name := range slices.Sorted(maps.Keys(own)) {
		if IsCeiling(name) {
			continue
		}
		if v, err = v.With(name, own[name]); err != nil {
			return nil, err
		}
	}
	return v, nil
}

package settings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

type unit struct {
	suffix     string
	multiplier int64
}

// Unit lists ascend, and start with the unit of a bare number.
var (
	millisecondUnits = []unit{{"ms", 1}, {"s", 1000}, {"min", 60_000}, {"h", 3_600_000}, {"d", 86_400_000}}
	byteUnits        = []unit{{"B", 1}, {"kB", 1 << 10}, {"MB", 1 << 20}, {"GB", 1 << 30}, {"TB", 1 << 40}}
)

// parseQuantity parses a non-negative number with an optional unit. KiB and the like are synonyms of kB.
func parseQuantity(text string, units []unit, maximum int64) (int64, error) {
	text = strings.TrimSpace(text)
	digits := strings.TrimRightFunc(text, unicode.IsLetter)
	suffix := cmp.Or(strings.Replace(text[len(digits):], "iB", "B", 1), units[0].suffix)
	index := slices.IndexFunc(units, func(u unit) bool { return strings.EqualFold(u.suffix, suffix) })
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	if index < 0 || err != nil {
		suffixes := make([]string, len(units))
		for i, u := range units {
			suffixes[i] = u.suffix
		}
		return 0, fmt.Errorf("expected a number with one of the units %s", strings.Join(suffixes, ", "))
	}
	quantity := math.Round(number * float64(units[index].multiplier))
	if quantity < 0 || quantity > float64(maximum) {
		return 0, fmt.Errorf("expected 0 to %s", formatQuantity(maximum, units))
	}
	return int64(quantity), nil
}

// formatQuantity uses the largest unit that divides quantity.
func formatQuantity(quantity int64, units []unit) string {
	if quantity == 0 {
		return "0"
	}
	chosen := units[0]
	for _, u := range units {
		if quantity%u.multiplier == 0 {
			chosen = u
		}
	}
	return strconv.FormatInt(quantity/chosen.multiplier, 10) + chosen.suffix
}

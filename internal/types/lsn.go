package types

import (
	"fmt"
	"strconv"
	"strings"
)

// parseLSN parses two hexadecimal numbers of up to 8 digits that a slash separates.
func parseLSN(text string) (Datum, error) {
	var value uint64
	high, low, _ := strings.Cut(text, "/")
	for _, half := range []string{high, low} {
		parsed, err := strconv.ParseUint(half, 16, 32)
		if err != nil || len(half) > 8 {
			return Null, newSyntaxError(LSN, text)
		}
		value = value<<32 | parsed
	}
	if int64(value) < 0 {
		return Null, newInputRangeError(LSN, text)
	}
	return NewInt(int64(value)), nil
}

func appendLSN(buffer []byte, value int64) []byte {
	return fmt.Appendf(buffer, "%X/%X", value>>32, uint32(value))
}

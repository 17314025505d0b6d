package types

import (
	"time"

	"tessel/internal/sqlerror"
)

// maxOutputBytes is PostgreSQL's limit on one value and on one result row.
const maxOutputBytes = 1 << 30

// CheckOutputSize fails if a value or a row of sizeBytes is too long for any memory limit.
func CheckOutputSize(sizeBytes int) error {
	if sizeBytes > maxOutputBytes {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a result of about %d bytes exceeds the limit of %d bytes", sizeBytes, maxOutputBytes)
	}
	return nil
}

// MeasureExpansion estimates the bytes that the text format has and that d does not store: the padding of char(n), and the zeros of 1e-16000.
func MeasureExpansion(t Type, d Datum) (sizeBytes int) {
	switch {
	case t.Kind != KindChar && t.Kind != KindNumeric || d.IsNull():
		return 0
	case t.IsArray:
		for encoded := viewBytes(d.text); len(encoded) > 0; {
			var element Datum
			element, encoded, _ = decodeDatumView(encoded)
			sizeBytes += MeasureExpansion(t.Element(), element)
		}
		return sizeBytes
	case t.Kind == KindChar:
		return max(t.MaxLength()-len(d.text), 0)
	default:
		// A byte holds fewer than 3 decimal digits.
		return max(d.Numeric().Scale()-MaxFixedScale-3*len(d.text), 0)
	}
}

// MeasureOutput estimates the variable-length bytes of the text or binary format of d.
func MeasureOutput(t Type, d Datum) int {
	if t.Kind == KindBytea || t.Kind == KindNumeric {
		return 2*len(d.text) + MeasureExpansion(t, d)
	}
	return len(d.text) + MeasureExpansion(t, d)
}

// FormatForMessage is FormatText for a caller without a memory budget. It omits a value whose text is far longer than d.
func FormatForMessage(t Type, d Datum, zone *time.Location) string {
	if MeasureExpansion(t, d) > maxExpansionBytes {
		return "..."
	}
	return FormatText(t, d, zone)
}

package types

import "tessel/internal/sqlerror"

const (
	// DecodedElementBytes estimates the peak memory for each element while an array or a JSON document is decoded or built.
	DecodedElementBytes = 128
	// ElementsPerCheck is the number of elements that a loop processes between two checks for a cancellation.
	ElementsPerCheck = 1 << 14
)

// Monitor bounds the time and memory of a computation on long values. It must be safe for concurrent use.
type Monitor interface {
	// Report records that the computation's memory has grown by growth bytes, which may be 0 or negative.
	// It returns an error if the computation must end.
	Report(growth int64) error
}

// maxExpansionBytes bounds what the exponents in one array or JSON document add to its size: 1e131071 has 131,072 digits.
const maxExpansionBytes = 16 << 20

// parseMeter bounds the work on the elements of one array or JSON document.
type parseMeter struct {
	// monitor may be nil.
	monitor Monitor
	// uncheckedBytes is the size of the elements since the last check for a cancellation.
	uncheckedBytes, expansionBytes int
}

// addElement records an element of sourceBytes that has been parsed into parsedBytes.
func (m *parseMeter) addElement(sourceBytes, parsedBytes int) error {
	if m.expansionBytes += max(parsedBytes-2*sourceBytes, 0); m.expansionBytes > maxExpansionBytes {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "the exponents of the numbers in one value add more than %d bytes to it", maxExpansionBytes)
	}
	if m.uncheckedBytes += 1 + parsedBytes; m.uncheckedBytes < ElementsPerCheck || m.monitor == nil {
		return nil
	}
	m.uncheckedBytes = 0
	return m.monitor.Report(0)
}

// EstimateParseMemory returns about the most bytes that parsing text as a value of type t takes.
func EstimateParseMemory(t Type, text string) int64 {
	sizeBytes := 2 * int64(len(text))
	if t.IsArray || t.Kind == KindJSONB {
		sizeBytes += DecodedElementBytes * estimateElementCount(text)
	}
	return sizeBytes
}

// estimateElementCount counts the delimiters of an array or a JSON document that are outside its quoted strings.
func estimateElementCount(text string) (count int64) {
	isQuoted := false
	for i := 0; i < len(text); i++ {
		switch character := text[i]; {
		case character == '\\':
			i++
		case character == '"':
			isQuoted = !isQuoted
		case isQuoted:
		case character == ',' || character == '[':
			count++
		case character == '{':
			count += 3 // An object is a map, which takes several elements' memory even for one member.
		}
	}
	return count
}

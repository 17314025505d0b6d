package types

import "strings"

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

// checkCanceled is called for each element, with its index. monitor may be nil.
func checkCanceled(monitor Monitor, index int) error {
	if monitor == nil || index%ElementsPerCheck != ElementsPerCheck-1 {
		return nil
	}
	return monitor.Report(0)
}

// EstimateParseMemory returns about the most bytes that parsing text as a value of type t takes.
func EstimateParseMemory(t Type, text string) int64 {
	sizeBytes := 2 * int64(len(text))
	if t.IsArray || t.Kind == KindJSON || t.Kind == KindJSONB {
		// An object is a map, which takes several elements' memory even for one member.
		sizeBytes += DecodedElementBytes * int64(strings.Count(text, ",")+strings.Count(text, "[")+3*strings.Count(text, "{"))
	}
	return sizeBytes
}

package expr

import (
	"strings"
	"unsafe"

	"tessel/internal/types"
)

const (
	// minMeteredBytes is the size of a call's arguments or result from which it is reported to the Monitor.
	minMeteredBytes = 64 << 10
	// minLongNumericBytes replaces it for numbers, whose functions take superlinear time. The planner then leaves
	// the call to the execution, which can be canceled.
	minLongNumericBytes = 128
	// A call is assumed to copy an array or a JSON document copiesPerCall times, and a text once.
	copiesPerCall = 2
	// The text of an array is built by element, joined, and converted to a string.
	copiesPerExpansion = 3
	// minWorkingBytes is the estimate below which a call reports no working memory.
	minWorkingBytes = 4 << 20
)

// apply computes a node that needs all of its arguments. Before a call with long arguments, it reports
// the memory that the call will work in, which can be 50 times their size.
func (c *Call) apply(arguments []types.Datum) (value types.Datum, err error) {
	argumentBytes := 0
	for i := range arguments {
		argumentBytes += len(arguments[i].Text())
	}
	if argumentBytes >= minMeteredBytes {
		err = c.reserve(c.estimateWorkingMemory(arguments))
	} else if argumentBytes >= minLongNumericBytes && c.Expr.Kind == KindCall && c.Expr.Arguments[0].Type.Kind == types.KindNumeric {
		err = c.Environment.report(0)
	}
	if err == nil && c.Expr.Type.Element().Class() == types.ClassString {
		err = c.reserveExpansion(arguments)
	}
	if err == nil {
		if value, err = c.compute(arguments); c.meter.Err != nil {
			err, c.meter.Err = c.meter.Err, nil
		}
	}
	if c.reservedBytes > 0 {
		_ = c.Environment.report(-c.reservedBytes) // The next report fails too.
		c.reservedBytes = 0
	}
	return value, err
}

// reserveExpansion reports the padding and the zeros that a call with a textual result may print for its arguments.
func (c *Call) reserveExpansion(arguments []types.Datum) error {
	e, sizeBytes := c.Expr, 0
	for i, argument := range arguments {
		source := e.Arguments[i].Type
		if source.Kind == types.KindNumeric || source.Kind == types.KindChar && e.printsPadding(source) {
			sizeBytes += types.MeasureExpansion(source, argument)
		}
	}
	if sizeBytes < minMeteredBytes {
		return nil
	}
	if err := types.CheckOutputSize(sizeBytes); err != nil {
		return err
	}
	return c.reserve(copiesPerExpansion * int64(sizeBytes))
}

// printsPadding reports whether e, which has a textual result, may restore the padding of an argument of type source.
func (e *Expr) printsPadding(source types.Type) bool {
	return e.Type.Kind == types.KindPaddedChar || !e.Type.IsArray && (e.Kind == KindCast && source.IsArray || e.Kind == KindCall && e.Type.Kind != types.KindChar)
}

// reserve reports memory that the call holds until apply returns.
func (c *Call) reserve(sizeBytes int64) error {
	if sizeBytes < minWorkingBytes {
		sizeBytes = 0
	}
	c.reservedBytes += sizeBytes
	return c.Environment.report(sizeBytes)
}

// addWork records that a call whose time is superlinear visits count bytes or elements.
// After a cancellation it fails, and so does the call, whatever it returns.
func (c *Call) addWork(count int) error {
	c.meter.Monitor = c.Environment.Monitor
	return c.meter.Add(count)
}

// reserveResult precedes the allocation of a result that can be much longer than the arguments.
func (c *Call) reserveResult(length int) error {
	if err := checkStringLength(length); err != nil || length < minMeteredBytes {
		return err
	}
	return c.reserve(int64(length))
}

func (c *Call) estimateWorkingMemory(arguments []types.Datum) (sizeBytes int64) {
	e := c.Expr
	if e.Kind != KindCall && e.Kind != KindCast && e.Kind != KindAny && e.Kind != KindAll || e.Function != nil && e.Function.isInPlace {
		return 0
	}
	for i, argument := range arguments {
		text := argument.Text()
		switch argumentType := e.Arguments[i].Type; {
		case argumentType.IsArray && e.searchesArray():
			sizeBytes += int64(unsafe.Sizeof(argument)) * int64(argument.ArrayLength())
		case argumentType.IsArray:
			sizeBytes += copiesPerCall*int64(len(text)) + types.DecodedElementBytes*int64(argument.ArrayLength())
		case e.Kind == KindCast:
			sizeBytes += types.EstimateParseMemory(e.Type, text)
		case isJSON(argumentType) && (e.Function == nil || !e.Function.scansJSON):
			sizeBytes += types.EstimateParseMemory(types.JSONB, text)
		case isJSON(argumentType):
			sizeBytes += copiesPerCall * int64(len(text))
		default:
			sizeBytes += int64(len(text))
		}
	}
	if e.Function != nil && e.Function.countResultElements != nil {
		sizeBytes += types.DecodedElementBytes * int64(e.Function.countResultElements(arguments))
	}
	return sizeBytes
}

// searchesArray reports whether e only lists the elements of an array, to compare them or to return one.
func (e *Expr) searchesArray() bool {
	return e.Kind == KindAny || e.Kind == KindAll || e.Function != nil && e.Function.searchesArray
}

// searchingArray marks a function that builds nothing from the elements of its array.
func searchingArray(function *Function) { function.searchesArray = true }

// scanningJSON marks a function that reads its documents as text.
func scanningJSON(function *Function) { function.scansJSON = true }

// embeddingJSON marks a function that copies documents into its result, which decodes them only if it is jsonb.
func embeddingJSON(function *Function) { function.scansJSON = function.Result == types.JSON }

// listingJSONMembers marks a function that returns an element for each member at the top level of a document.
func listingJSONMembers(function *Function) {
	scanningJSON(function)
	function.countResultElements = func(arguments []types.Datum) int { return countJSONMembers(arguments[0].Text()) }
}

// inPlace marks a function that neither copies nor decodes its arguments.
func inPlace(function *Function) { function.isInPlace = true }

// splittingAtDelimiter marks a function that returns an element for each occurrence of its second argument in its first.
func splittingAtDelimiter(function *Function) {
	function.countResultElements = func(arguments []types.Datum) int {
		if arguments[1] == types.NewString("") {
			return 1
		}
		return strings.Count(arguments[0].Text(), arguments[1].Text())
	}
}

// splittingAtDots marks a function that returns an element for each dot in its first argument.
func splittingAtDots(function *Function) {
	function.countResultElements = func(arguments []types.Datum) int { return strings.Count(arguments[0].Text(), ".") }
}

// parsingTemplate marks a function whose second argument is a template. Each character may be an item of it.
func parsingTemplate(function *Function) {
	function.countResultElements = func(arguments []types.Datum) int { return len(arguments[1].Text()) }
}

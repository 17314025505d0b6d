package expr

import (
	"slices"
	"strings"

	"tessel/internal/types"
)

func newTextArray(texts []string) datum {
	elements := make([]datum, len(texts))
	for i, text := range texts {
		elements[i] = types.NewString(text)
	}
	return types.NewArray(elements)
}

// isSameAs returns a test of the elements of the first argument of call for IS NOT DISTINCT FROM value.
func isSameAs(call *Call, value datum) func(datum) bool {
	elementType := call.Expr.Arguments[0].Type.Element()
	return func(element datum) bool {
		order, _ := compareAs(elementType, element, value) // Only jsonb could fail, which checkDatumComparisons rejects.
		return order == 0
	}
}

// countCommonElements counts the elements of candidates that equal an element of array.
func countCommonElements(array, candidates datum) int {
	elements, count := array.Elements(), 0
	slices.SortFunc(elements, types.Compare)
	for _, candidate := range candidates.Elements() {
		_, isFound := slices.BinarySearchFunc(elements, candidate, types.Compare)
		count += int(toInt(!candidate.IsNull() && isFound))
	}
	return count
}

// liftBound lifts a function of the length of dimension arguments[1], which is
// NULL for a dimension that does not exist.
func liftBound(getBound func(length int) int) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		if arguments[0].ArrayLength() == 0 || getOptional(arguments, 1, types.NewInt(1)).Int() != 1 {
			return types.Null, nil
		}
		return types.NewInt(int64(getBound(arguments[0].ArrayLength()))), nil
	}
}

func (r *registry) defineArrays() {
	r.define("array_length array_upper(anyarray, int4) int4", liftBound(func(length int) int { return length }), inPlace)
	r.define("array_lower(anyarray, int4) int4; array_ndims(anyarray) int4", liftBound(func(int) int { return 1 }), inPlace)
	r.define("cardinality(anyarray) int4", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(arguments[0].ArrayLength())), nil
	}, inPlace)
	r.define("subscript(anyarray, int8) anyelement", func(_ *Call, arguments []datum) (datum, error) {
		if position := arguments[1].Int(); position >= 1 {
			return getOptional(arguments[0].Elements(), int(position-1), types.Null), nil
		}
		return types.Null, nil
	}, searchingArray)
	r.define("subscript(anyarray, int8, int8) anyarray", func(_ *Call, arguments []datum) (datum, error) {
		end := max(min(arguments[2].Int(), int64(arguments[0].ArrayLength())), 0)
		return types.NewArray(arguments[0].Elements()[min(max(arguments[1].Int(), 1)-1, end):end]), nil
	})
	r.define("array_position(anyarray, anyelement) int4", func(call *Call, arguments []datum) (datum, error) {
		if index := slices.IndexFunc(arguments[0].Elements(), isSameAs(call, arguments[1])); index >= 0 {
			return types.NewInt(int64(index + 1)), nil
		}
		return types.Null, nil
	}, acceptingNull, searchingArray)
	r.define("array_positions(anyarray, anyelement) _int4", listPositions, acceptingNull)
	r.define("array_replace(anyarray, anyelement, anyelement) anyarray", replaceElements, acceptingNull)
	r.define("array_remove(anyarray, anyelement) anyarray", func(call *Call, arguments []datum) (datum, error) {
		if arguments[0].IsNull() {
			return types.Null, nil
		}
		return types.NewArray(slices.DeleteFunc(arguments[0].Elements(), isSameAs(call, arguments[1]))), nil
	}, acceptingNull)
	r.define("|| array_cat(anyarray, anyarray) anyarray; || array_append(anyarray, anyelement) anyarray;"+
		"|| array_prepend(anyelement, anyarray) anyarray", concatenateArrays, acceptingNull)

	contains := func(_ *Call, arguments []datum) (datum, error) {
		return types.NewBool(countCommonElements(arguments[0], arguments[1]) == arguments[1].ArrayLength()), nil
	}
	r.define("@>(anyarray, anyarray) bool", contains)
	r.define("<@(anyarray, anyarray) bool", commute(contains))
	r.define("&&(anyarray, anyarray) bool", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewBool(countCommonElements(arguments[0], arguments[1]) > 0), nil
	})
	r.define("array_to_string(anyarray, text, text?) text", joinArray, acceptingNull)
	r.define("string_to_array(text, text, text?) _text", splitString, acceptingNull, splittingAtDelimiter)
}

func listPositions(call *Call, arguments []datum) (datum, error) {
	if arguments[0].IsNull() {
		return types.Null, nil
	}
	var positions []datum
	for index, element := range arguments[0].Elements() {
		if isSameAs(call, arguments[1])(element) {
			positions = append(positions, types.NewInt(int64(index+1)))
		}
	}
	return types.NewArray(positions), nil
}

func replaceElements(call *Call, arguments []datum) (datum, error) {
	if arguments[0].IsNull() {
		return types.Null, nil
	}
	elements, size := arguments[0].Elements(), 0
	for index, element := range elements {
		if isSameAs(call, arguments[1])(element) {
			elements[index], size = arguments[2], size+len(arguments[2].Text())
		}
	}
	if err := checkStringLength(size); err != nil {
		return types.Null, err
	}
	return types.NewArray(elements), nil
}

func concatenateArrays(call *Call, arguments []datum) (datum, error) {
	if err := checkStringLength(arguments[0].MemorySize() + arguments[1].MemorySize()); err != nil {
		return types.Null, err
	}
	var elements []datum
	isNull := true
	for i, argument := range arguments {
		if !call.Expr.Arguments[i].Type.IsArray {
			argument = types.NewArray([]datum{argument})
		}
		elements, isNull = append(elements, argument.Elements()...), isNull && argument.IsNull()
	}
	if isNull {
		return types.Null, nil
	}
	return types.NewArray(elements), nil
}

func joinArray(call *Call, arguments []datum) (datum, error) {
	if arguments[0].IsNull() || arguments[1].IsNull() {
		return types.Null, nil
	}
	nullText := getOptional(arguments, 2, types.Null)
	if err := call.reserveResult(arguments[0].ArrayLength() * (len(arguments[1].Text()) + len(nullText.Text()))); err != nil {
		return types.Null, err
	}
	var parts []string
	elementType := call.Expr.Arguments[0].Type.Element()
	for _, element := range arguments[0].Elements() {
		if err := call.addWork(1 + types.MeasureOutput(elementType, element)); err != nil {
			return types.Null, err
		}
		if !element.IsNull() {
			parts = append(parts, types.FormatText(elementType, element, call.Environment.getLocation()))
		} else if !nullText.IsNull() {
			parts = append(parts, nullText.Text())
		}
	}
	return types.NewString(strings.Join(parts, arguments[1].Text())), nil
}

// splitString splits into characters for a NULL delimiter, and not at all for an empty one.
func splitString(_ *Call, arguments []datum) (datum, error) {
	text, delimiter, nullText := arguments[0], arguments[1], getOptional(arguments, 2, types.Null)
	if text.IsNull() {
		return types.Null, nil
	}
	parts := []string{text.Text()}
	if text.Text() == "" {
		parts = nil
	} else if delimiter != types.NewString("") {
		parts = strings.Split(text.Text(), delimiter.Text())
	}
	return types.MapElements(newTextArray(parts), func(element datum) (datum, error) {
		if element == nullText {
			return types.Null, nil
		}
		return element, nil
	})
}

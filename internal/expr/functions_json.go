package expr

import (
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const jsonTypes = "json jsonb"

func (r *registry) defineJSON() {
	r.define(forTypes("->($, text) $; ->($, int4) $; #>($, _text) $; $_extract_path($, text, text...) $;"+
		"->>($, text) text; ->>($, int4) text; #>>($, _text) text; $_extract_path_text($, text, text...) text", jsonTypes), extractJSON, scanningJSON)
	r.define(forTypes("$_typeof($) text", jsonTypes), liftString(getJSONType), scanningJSON)
	r.define(forTypes("$_array_length($) int4", jsonTypes), func(_ *Call, arguments []datum) (datum, error) {
		if jsonType := getJSONType(arguments[0].Text()); jsonType != "array" {
			return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot get array length of a JSON %s", jsonType)
		}
		return types.NewInt(int64(countJSONMembers(arguments[0].Text()))), nil
	}, scanningJSON)
	r.define(forTypes("to_$(any) $", jsonTypes)+"; array_to_json(anyarray) json", func(call *Call, arguments []datum) (datum, error) {
		return types.ParseText(call.Expr.Type, encodeJSON(call, call.Expr.Arguments[0].Type, arguments[0]), nil)
	}, embeddingJSON)
	r.define(forTypes("$_build_array(any...) $", jsonTypes), buildJSONArray, acceptingNull, embeddingJSON)
	r.define(forTypes("$_build_object(any...) $", jsonTypes), buildJSONObject, acceptingNull, embeddingJSON)

	contains := liftJSONPair(func(call *Call, document, pattern any) (datum, error) {
		// Only at the top level does an array contain a scalar.
		if _, isArray := document.([]any); isArray && isJSONScalar(pattern) {
			pattern = []any{pattern}
		}
		return types.NewBool(containsJSON(call, document, pattern)), nil
	})
	r.define("@>(jsonb, jsonb) bool", contains)
	r.define("<@(jsonb, jsonb) bool", commute(contains))
	r.define("||(jsonb, jsonb) jsonb", liftJSONPair(concatenateJSON))
	r.define("?(jsonb, text) bool; ?| ?&(jsonb, _text) bool", testJSONKeys)
	r.define("-(jsonb, text) jsonb; -(jsonb, _text) jsonb", deleteJSONKeys)
	r.define("-(jsonb, int4) jsonb", deleteJSONElement)
}

// iterateJSONMembers yields the undecoded keys and values of a valid document. The
// keys of an array are empty, and a scalar has no members.
func iterateJSONMembers(document string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		var key string
		depth, start, isInString := 0, 0, false
		for i := 0; i < len(document); i++ {
			switch character := document[i]; {
			case character == '\\':
				i++
			case character == '"' || isInString:
				isInString = isInString != (character == '"')
			case character == '{' || character == '[':
				if depth++; depth == 1 {
					start = i + 1
				}
			case depth > 1:
				depth -= int(toInt(character == '}' || character == ']'))
			case character == ':':
				key, start = strings.TrimSpace(document[start:i]), i+1
			case character == ',' || character == '}' || character == ']':
				if value := strings.TrimSpace(document[start:i]); value == "" || !yield(key, value) {
					return
				}
				start = i + 1
			}
		}
	}
}

func countJSONMembers(document string) (count int) {
	for range iterateJSONMembers(document) {
		count++
	}
	return count
}

// decodeJSONString decodes a valid string literal.
func decodeJSONString(literal string) string {
	text := literal[1 : len(literal)-1]
	if strings.Contains(text, `\`) {
		_ = json.Unmarshal([]byte(literal), &text)
	}
	return text
}

// findJSONKey returns the last value of an object with the given key, or "".
func findJSONKey(document, key string) (found string) {
	for literal, value := range iterateJSONMembers(document) {
		if literal != "" && decodeJSONString(literal) == key {
			found = value
		}
	}
	return found
}

// findJSONIndex returns an element of an array, or "". A negative index counts from the end.
func findJSONIndex(document string, index int) string {
	if index < 0 {
		index += countJSONMembers(document)
	}
	for key, value := range iterateJSONMembers(document) {
		if index--; index == -1 && key == "" {
			return value
		}
	}
	return ""
}

// parseJSONIndex parses a step of a path as an array index: a 32-bit integer after optional whitespace.
func parseJSONIndex(step string) (int, error) {
	index, err := strconv.ParseInt(strings.TrimLeft(step, " \t\n\v\f\r"), 10, 32)
	return int(index), err
}

func findJSONPath(call *Call, document string, path []datum) (string, error) {
	for _, step := range path {
		if err := call.addWork(len(document)); err != nil || step.IsNull() || document == "" {
			return "", err
		}
		if index, err := parseJSONIndex(step.Text()); err == nil && getJSONType(document) == "array" {
			document = findJSONIndex(document, index)
		} else {
			document = findJSONKey(document, step.Text())
		}
	}
	return document, nil
}

func extractJSON(call *Call, arguments []datum) (datum, error) {
	document := strings.TrimSpace(arguments[0].Text())
	if call.Expr.Function.Arguments[0] == types.JSON {
		if err := types.CheckJSONEscapes(document); err != nil {
			return types.Null, err
		}
	}
	switch function := call.Expr.Function; {
	case function.IsVariadic || function.Arguments[1].IsArray:
		path := arguments[1:]
		if !function.IsVariadic {
			path = arguments[1].Elements()
		}
		var err error
		if document, err = findJSONPath(call, document, path); err != nil {
			return types.Null, err
		}
	case function.Arguments[1] == types.Int4:
		if function.Arguments[0] == types.JSONB && !strings.ContainsAny(document[:1], "[{") {
			// jsonb treats a scalar as an array of one element.
			document = "[" + document + "]"
		}
		document = findJSONIndex(document, int(arguments[1].Int()))
	default:
		document = findJSONKey(document, arguments[1].Text())
	}
	return convertJSONMember(document, call.Expr.Type), nil
}

// convertJSONMember converts a part of a document, or "" for a missing one, to text, json or jsonb.
func convertJSONMember(member string, target types.Type) datum {
	switch isText := target == types.Text; {
	case member == "" || (isText && member == "null"):
		return types.Null
	case isText && member[0] == '"':
		return types.NewString(decodeJSONString(member))
	default:
		return types.NewString(member)
	}
}

func liftJSONPair(compute func(call *Call, left, right any) (datum, error)) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		left, err := types.DecodeJSON(arguments[0].Text(), call.Environment.Monitor)
		if err != nil {
			return types.Null, err
		}
		right, err := getCached(call, arguments[1].Text(), func(text string) (any, error) { return types.DecodeJSON(text, call.Environment.Monitor) })
		if err != nil {
			return types.Null, err
		}
		return compute(call, left, right)
	}
}

func isJSONScalar(value any) bool {
	switch value.(type) {
	case []any, map[string]any:
		return false
	}
	return true
}

func containsJSON(call *Call, document, pattern any) bool {
	if call.addWork(1) != nil {
		return false
	}
	switch pattern := pattern.(type) {
	case map[string]any:
		object, isObject := document.(map[string]any)
		for key, expected := range pattern {
			if member, hasKey := object[key]; !hasKey || !containsJSON(call, member, expected) {
				return false
			}
		}
		return isObject
	case []any:
		array, isArray := document.([]any)
		for _, expected := range pattern {
			if !slices.ContainsFunc(array, func(element any) bool { return containsJSON(call, element, expected) }) {
				return false
			}
		}
		return isArray
	case types.Numeric:
		number, isNumeric := document.(types.Numeric)
		return isNumeric && number.Compare(pattern) == 0
	default:
		return document == pattern
	}
}

func toJSONArray(value any) []any {
	if array, isArray := value.([]any); isArray {
		return array
	}
	return []any{value}
}

func concatenateJSON(_ *Call, left, right any) (datum, error) {
	merged, isLeftObject := left.(map[string]any)
	if added, isRightObject := right.(map[string]any); isLeftObject && isRightObject {
		maps.Copy(merged, added)
		return types.NewJSONB(merged), nil
	}
	return types.NewJSONB(slices.Concat(toJSONArray(left), toJSONArray(right))), nil
}

// decodeWithKeys decodes the arguments (jsonb, text) or (jsonb, text[]), without NULL keys.
func decodeWithKeys(call *Call, arguments []datum) (document any, keys []datum, err error) {
	if keys = arguments[1:]; call.Expr.Arguments[1].Type.IsArray {
		keys = slices.DeleteFunc(arguments[1].Elements(), datum.IsNull)
	}
	document, err = types.DecodeJSON(arguments[0].Text(), call.Environment.Monitor)
	return document, keys, err
}

func testJSONKeys(call *Call, arguments []datum) (datum, error) {
	document, keys, err := decodeWithKeys(call, arguments)
	object, _ := document.(map[string]any)
	fold := newQuantifier(call.Expr.Function.Name != "?&")
	for _, key := range keys {
		if err := call.addWork(len(toJSONArray(document))); err != nil {
			return types.Null, err
		}
		if _, hasKey := object[key.Text()]; fold.add(types.NewBool(hasKey || slices.Contains(toJSONArray(document), any(key.Text())))) {
			break
		}
	}
	return fold.result, err
}

func deleteJSONKeys(call *Call, arguments []datum) (datum, error) {
	document, keys, err := decodeWithKeys(call, arguments)
	deleted := make(map[string]bool, len(keys))
	for _, key := range keys {
		deleted[key.Text()] = true
	}
	isDeleted := func(value any) bool {
		text, isString := value.(string)
		return isString && deleted[text]
	}
	switch container := document.(type) {
	case map[string]any:
		maps.DeleteFunc(container, func(key string, _ any) bool { return isDeleted(key) })
		return types.NewJSONB(container), err
	case []any:
		return types.NewJSONB(slices.DeleteFunc(container, isDeleted)), err
	default:
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot delete from scalar")
	}
}

func deleteJSONElement(call *Call, arguments []datum) (datum, error) {
	document, err := types.DecodeJSON(arguments[0].Text(), call.Environment.Monitor)
	array, isArray := document.([]any)
	if !isArray {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot delete by index from a JSON %s", getJSONType(arguments[0].Text()))
	}
	index := int(arguments[1].Int())
	if index < 0 {
		index += len(array)
	}
	if index >= 0 && index < len(array) {
		array = slices.Delete(array, index, index+1)
	}
	return types.NewJSONB(array), err
}

// encodeJSON returns the JSON text for an SQL value.
func encodeJSON(call *Call, t types.Type, value datum) string {
	switch {
	case value.IsNull():
		return "null"
	case t.IsArray:
		var elements []string
		for _, element := range value.Elements() {
			if call.addWork(1+types.MeasureOutput(t.Element(), element)) != nil {
				return "null" // Call.apply returns the error.
			}
			elements = append(elements, encodeJSON(call, t.Element(), element))
		}
		return "[" + strings.Join(elements, ",") + "]"
	case t == types.Bool:
		return strconv.FormatBool(value.Bool())
	}
	text := types.FormatText(t, value, call.Environment.getLocation())
	if isJSON(t) || (isNumber(t) && json.Valid([]byte(text))) {
		return text
	}
	if isDated(t) && t.Kind != types.KindDate && getInfinitySign(t, value) == 0 {
		// JSON uses ISO 8601 with a T, and always shows the minutes of the offset.
		text = strings.Replace(text, " ", "T", 1)
		if end := len(strings.TrimSuffix(text, " BC")); t.Kind == types.KindTimestampTZ && strings.LastIndexAny(text, "+-") == end-len("+00") {
			text = text[:end] + ":00" + text[end:]
		}
	}
	return types.NewJSONB(text).Text()
}

// encodeJSONKey returns the string literal for the key of an object.
func encodeJSONKey(call *Call, t types.Type, value datum) (string, error) {
	if value.IsNull() || t.IsArray || isJSON(t) {
		return "", sqlerror.New(sqlerror.InvalidParameterValue, "the key of a JSON object must be a scalar and not null")
	}
	key := encodeJSON(call, t, value)
	if getJSONType(key) != "string" {
		key = `"` + key + `"`
	}
	return key, nil
}

func buildJSONArray(call *Call, arguments []datum) (datum, error) {
	elements := make([]string, len(arguments))
	for i, argument := range arguments {
		elements[i] = encodeJSON(call, call.Expr.Arguments[i].Type, argument)
	}
	return types.ParseText(call.Expr.Type, "["+strings.Join(elements, ", ")+"]", nil)
}

func buildJSONObject(call *Call, arguments []datum) (datum, error) {
	if len(arguments)%2 != 0 {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "argument list must have an even number of elements")
	}
	members, isCanonical := make([]jsonMember, len(arguments)/2), call.Expr.Type == types.JSONB
	for i := range members {
		key, err := encodeJSONKey(call, call.Expr.Arguments[2*i].Type, arguments[2*i])
		if err != nil {
			return types.Null, err
		}
		valueType := call.Expr.Arguments[2*i+1].Type
		members[i] = jsonMember{key, encodeJSON(call, valueType, arguments[2*i+1])}
		isCanonical = isCanonical && !valueType.IsArray && valueType != types.JSON && valueType.Class() != types.ClassFloat
	}
	if !isCanonical {
		return types.ParseText(call.Expr.Type, joinJSONMembers(members, " : "), nil)
	}
	// The values are in jsonb's form already, so sorting replaces parsing. The last of equal keys wins.
	slices.Reverse(members)
	slices.SortStableFunc(members, func(a, b jsonMember) int {
		return types.CompareJSONKeys(decodeJSONString(a.key), decodeJSONString(b.key))
	})
	return types.NewString(joinJSONMembers(slices.CompactFunc(members, func(a, b jsonMember) bool { return a.key == b.key }), ": ")), nil
}

// jsonMember is the JSON text of a key and its value.
type jsonMember struct{ key, value string }

func joinJSONMembers(members []jsonMember, colon string) string {
	text := append(make([]byte, 0, 128), '{')
	for i, member := range members {
		if i > 0 {
			text = append(text, ", "...)
		}
		text = append(append(append(text, member.key...), colon...), member.value...)
	}
	return string(append(text, '}'))
}

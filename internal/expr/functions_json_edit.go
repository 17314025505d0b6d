package expr

import (
	"maps"
	"slices"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (r *registry) defineJSONEditing() {
	r.define("jsonb_set(jsonb, _text, jsonb, bool?) jsonb; #-(jsonb, _text) jsonb", editJSONPath)
	r.define("jsonb_strip_nulls(jsonb) jsonb", func(call *Call, arguments []datum) (datum, error) {
		document, err := types.DecodeJSON(arguments[0].Text(), call.Environment.Monitor)
		stripJSONNulls(document)
		return types.NewJSONB(document), err
	})
	r.define("jsonb_pretty(jsonb) text", func(call *Call, arguments []datum) (datum, error) {
		text, err := appendIndentedJSON(call, nil, arguments[0].Text(), "\n")
		return types.NewString(string(text)), err
	})
}

func stripJSONNulls(value any) {
	switch container := value.(type) {
	case map[string]any:
		maps.DeleteFunc(container, func(_ string, member any) bool {
			stripJSONNulls(member)
			return member == nil
		})
	case []any:
		for _, element := range container {
			stripJSONNulls(element)
		}
	}
}

// appendIndentedJSON puts each member on a line of its own. lineStart is a line break and the current indentation.
func appendIndentedJSON(call *Call, text []byte, document, lineStart string) (_ []byte, err error) {
	if !strings.ContainsAny(document[:1], "[{") {
		return append(text, document...), checkStringLength(len(text))
	}
	if err := call.addWork(len(document)); err != nil {
		return nil, err
	}
	text = append(text, document[0])
	separator, memberStart := "", lineStart+"    "
	for key, value := range iterateJSONMembers(document) {
		if text = append(append(text, separator...), memberStart...); key != "" {
			text = append(append(text, key...), ": "...)
		}
		if text, err = appendIndentedJSON(call, text, value, memberStart); err != nil {
			return nil, err
		}
		separator = ","
	}
	return append(append(text, lineStart...), document[len(document)-1]), checkStringLength(len(text))
}

// jsonEdit replaces, creates or deletes the member at the end of a path.
type jsonEdit struct {
	replacement             any
	isDeletion, createsLast bool
}

func editJSONPath(call *Call, arguments []datum) (datum, error) {
	document, err := types.DecodeJSON(arguments[0].Text(), call.Environment.Monitor)
	if err != nil {
		return types.Null, err
	}
	if isJSONScalar(document) {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot set or delete a path in a scalar")
	}
	edit := jsonEdit{isDeletion: len(arguments) == 2}
	if !edit.isDeletion {
		edit.createsLast = getOptional(arguments, 3, types.NewBool(true)).Bool()
		if edit.replacement, err = types.DecodeJSON(arguments[2].Text(), call.Environment.Monitor); err != nil {
			return types.Null, err
		}
	}
	if arguments[1].ArrayLength() == 0 || (!edit.createsLast && countJSONMembers(arguments[0].Text()) == 0) {
		return arguments[0], nil
	}
	document, err = edit.apply(document, arguments[1].Elements())
	return types.NewJSONB(document), err
}

// apply returns value with the edit made at path, which is not empty. It may modify value.
func (e jsonEdit) apply(value any, path []datum) (_ any, err error) {
	if path[0].IsNull() {
		return nil, sqlerror.New(sqlerror.NullValueNotAllowed, "a path element is null")
	}
	step, isLast := path[0].Text(), len(path) == 1
	switch container := value.(type) {
	case map[string]any:
		switch member, exists := container[step]; {
		case exists && !isLast:
			container[step], err = e.apply(member, path[1:])
		case exists && e.isDeletion:
			delete(container, step)
		case exists || (isLast && e.createsLast):
			container[step] = e.replacement
		}
	case []any:
		index, parseErr := parseJSONIndex(step)
		if parseErr != nil {
			return nil, sqlerror.New(sqlerror.InvalidTextRepresentation, "the path element %q is not an integer", step)
		}
		if index < 0 {
			index += len(container)
		}
		switch exists := index >= 0 && index < len(container); {
		case exists && !isLast:
			container[index], err = e.apply(container[index], path[1:])
		case exists && e.isDeletion:
			return slices.Delete(container, index, index+1), nil
		case exists:
			container[index] = e.replacement
		case isLast && e.createsLast:
			return slices.Insert(container, min(max(index, 0), len(container)), e.replacement), nil
		}
	}
	return value, err
}

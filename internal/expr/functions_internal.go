package expr

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Internal functions are for the planner; SQL cannot call them. Most are the array
// form of the aggregate or set-returning function of the same name: a scalar function
// that takes the array_agg of each argument, or returns an array to unnest.

// Internal functions that are not the array form of a SQL function.
const (
	// ScalarSubquery takes the rows of a subquery as an array, and returns the only one.
	ScalarSubquery = "scalar_subquery"
	// nullIfConverted is nullif for a first argument that is converted only for the comparison.
	nullIfConverted = "nullif_converted"
	// RowJSON takes the name and the value of each field of a row, and returns its to_json.
	RowJSON = "row_json"
	// RowsJSON is the array form of json_agg for results of RowJSON, which it puts on separate lines.
	RowsJSON = "rows_json"
	// RowKey returns a bytea that is equal for rows whose fields are not distinct.
	RowKey = "row_key"
	// CheckedRowCount returns the row count of FETCH ... WITH TIES, which must not be negative. NULL means no limit.
	CheckedRowCount = "checked_row_count"
	// Require takes a value, a condition, a SQLSTATE and a message. It returns the value, or fails if the condition is false.
	Require = "require"
	// HashFraction maps a bytea to a float8 in [0, 1), and SampleFraction converts the percentage of TABLESAMPLE.
	HashFraction   = "hash_fraction"
	SampleFraction = "sample_fraction"
	// MemberKey, MemberValue and MemberText take an element of the array form of json[b]_each, an object with one member.
	MemberKey   = "member_key"
	MemberValue = "member_value"
	MemberText  = "member_text"
)

func (r *registry) defineInternal() {
	r.internal = r.defineHidden(func() {
		r.define(forTypes("$_agg(anyarray) $", jsonTypes)+";"+RowsJSON+"(_json) json", aggregateJSONArray)
		r.define(forTypes("$_object_agg(any, any) $", jsonTypes), aggregateJSONObject)
		r.define(forTypes("$_array_elements($) _$; $_array_elements_text($) _text", jsonTypes), listJSONElements, listingJSONMembers)
		r.define(forTypes("$_object_keys($) _text", jsonTypes), listJSONKeys, listingJSONMembers)
		r.define(forTypes("$_each $_each_text($) _$", jsonTypes), splitJSONObject, listingJSONMembers)
		r.define(forTypes(MemberKey+" "+MemberText+"($) text;"+MemberValue+"($) $", jsonTypes), getJSONMemberPart, scanningJSON)
		r.define(forTypes("$_to_record $_to_recordset($) _$", jsonTypes), listJSONRecords, listingJSONMembers)
		r.define("regexp_matches(text, text, text?) _text", liftRegexp(listMatches, optionGlobalFlags))
		r.define(HashFraction+"(bytea) float8", func(_ *Call, arguments []datum) (datum, error) {
			return types.NewFloat(float64(xxhash.Sum64String(arguments[0].Text())>>11) / (1 << 53)), nil
		})
		r.define(SampleFraction+"(float8) float8", convertSamplePercentage, acceptingNull)
		r.define(CheckedRowCount+"(int8) int8", checkRowCount, acceptingNull)
		r.define(Require+"(anyelement, bool, text, text) anyelement", func(_ *Call, arguments []datum) (datum, error) {
			if holds := arguments[1]; !holds.IsNull() && !holds.Bool() {
				return types.Null, sqlerror.New(sqlerror.Code(arguments[2].Text()), "%s", arguments[3].Text())
			}
			return arguments[0], nil
		}, acceptingNull)
		r.defineRegression()
		r.define(nullIfConverted+"(anyelement, any) anyelement", nullifyIfConvertedEquals, acceptingNull)
		r.define(ScalarSubquery+"(anyarray) anyelement", getOnlyElement)
		r.define(RowJSON+"(any...) json", encodeRowJSON, acceptingNull, scanningJSON)
		r.define(RowKey+"(any...) bytea", encodeRowKey, acceptingNull)
		r.define("string_to_table(text, text, text?) _text", splitString, acceptingNull, splittingAtDelimiter)
		r.define("regexp_split_to_table(text, text, text?) _text", liftRegexp(splitByPattern, optionFlags))
	})
}

// CallInternal resolves a call of an internal function.
func (r *Resolver) CallInternal(name string, arguments ...*Expr) (*Expr, error) {
	return r.resolveCall(name, builtins.internal[name], arguments)
}

// NewCardinalityError returns the error of a scalar subquery with several rows.
func NewCardinalityError() error {
	return sqlerror.New(sqlerror.CardinalityViolation, "more than one row returned by a subquery used as an expression")
}

func getOnlyElement(_ *Call, arguments []datum) (datum, error) {
	if arguments[0].ArrayLength() > 1 {
		return types.Null, NewCardinalityError()
	}
	return getOptional(arguments[0].Elements(), 0, types.Null), nil
}

func encodeRowJSON(call *Call, arguments []datum) (datum, error) {
	members := make([]string, len(arguments)/2)
	for i := range members {
		members[i] = encodeJSON(call, types.Text, arguments[2*i]) + ":" + encodeJSON(call, call.Expr.Arguments[2*i+1].Type, arguments[2*i+1])
	}
	return types.NewString("{" + strings.Join(members, ",") + "}"), nil
}

func encodeRowKey(call *Call, arguments []datum) (datum, error) {
	var key []byte
	for i, argument := range arguments {
		key = rowcodec.AppendKeyDatum(key, call.Expr.Arguments[i].Type, argument)
	}
	return types.NewString(string(key)), nil
}

// encodeJSONElements returns the JSON text of each element of the array argument at index.
func encodeJSONElements(call *Call, arguments []datum, index int) []string {
	var texts []string
	for _, element := range arguments[index].Elements() {
		texts = append(texts, encodeJSON(call, call.Expr.Arguments[index].Type.Element(), element))
	}
	return texts
}

func aggregateJSONArray(call *Call, arguments []datum) (datum, error) {
	elements := encodeJSONElements(call, arguments, 0)
	for i, element := range elements {
		if i > 0 && element != "null" && call.Expr.Function.Name == RowsJSON {
			elements[i] = "\n " + element
		}
	}
	return types.ParseText(call.Expr.Type, "["+strings.Join(elements, ", ")+"]", nil)
}

func aggregateJSONObject(call *Call, arguments []datum) (datum, error) {
	members := encodeJSONElements(call, arguments, 1)
	for i, key := range arguments[0].Elements() {
		literal, err := encodeJSONKey(call, call.Expr.Arguments[0].Type.Element(), key)
		if err != nil {
			return types.Null, err
		}
		members[i] = literal + " : " + members[i]
	}
	return types.ParseText(call.Expr.Type, "{ "+strings.Join(members, ", ")+" }", nil)
}

// listJSONMembers returns an array of convert(key, value) for the members of a document of expectedType.
func listJSONMembers(call *Call, document, expectedType string, convert func(key, value string) datum) (datum, error) {
	if jsonType := getJSONType(document); jsonType != expectedType {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot call %s on a JSON %s", call.Expr.Function.Name, jsonType)
	}
	if call.Expr.Function.Name != "json_array_elements" {
		if err := types.CheckJSONEscapes(document); err != nil {
			return types.Null, err
		}
	}
	var elements []datum
	for key, value := range iterateJSONMembers(document) {
		elements = append(elements, convert(key, value))
	}
	return types.NewArray(elements), nil
}

func listJSONElements(call *Call, arguments []datum) (datum, error) {
	return listJSONMembers(call, arguments[0].Text(), "array", func(_, value string) datum {
		return convertJSONMember(value, call.Expr.Type.Element())
	})
}

func listJSONKeys(call *Call, arguments []datum) (datum, error) {
	return listJSONMembers(call, arguments[0].Text(), "object", func(key, _ string) datum { return types.NewString(decodeJSONString(key)) })
}

func splitJSONObject(call *Call, arguments []datum) (datum, error) {
	return listJSONMembers(call, arguments[0].Text(), "object", func(key, value string) datum {
		return types.NewString("{" + key + ": " + value + "}")
	})
}

func getJSONMemberPart(call *Call, arguments []datum) (part datum, _ error) {
	for key, value := range iterateJSONMembers(arguments[0].Text()) {
		if call.Expr.Function.Name == MemberKey {
			value = key
		}
		part = convertJSONMember(value, call.Expr.Type)
	}
	return part, nil
}

// listJSONRecords returns the objects that json[b]_to_record[set] converts.
func listJSONRecords(call *Call, arguments []datum) (records datum, err error) {
	if records = types.NewArray(arguments); strings.HasSuffix(call.Expr.Function.Name, "set") {
		records, err = listJSONElements(call, arguments)
	}
	if err == nil && slices.ContainsFunc(records.Elements(), func(record datum) bool { return getJSONType(record.Text()) != "object" }) {
		err = sqlerror.New(sqlerror.InvalidParameterValue, "%s converts only JSON objects", call.Expr.Function.Name)
	}
	return records, err
}

func convertSamplePercentage(_ *Call, arguments []datum) (datum, error) {
	if percentage := arguments[0].Float(); !arguments[0].IsNull() && percentage >= 0 && percentage <= 100 {
		return types.NewFloat(percentage / 100), nil
	}
	return types.Null, sqlerror.New(sqlerror.InvalidTablesampleArgument, "the sample percentage must be between 0 and 100")
}

func checkRowCount(_ *Call, arguments []datum) (datum, error) {
	switch {
	case arguments[0].IsNull():
		return types.NewInt(math.MaxInt64), nil
	case arguments[0].Int() < 0:
		return types.Null, sqlerror.New(sqlerror.InvalidRowCountInLimitClause, "LIMIT must not be negative")
	default:
		return arguments[0], nil
	}
}

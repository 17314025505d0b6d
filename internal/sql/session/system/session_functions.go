package system

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/types"
)

// functionBody returns its result as a value of a row.
type functionBody func(state State, arguments []types.Datum) (any, error)

// defineFunctions parses signatures such as "name(text, bool) int4". Several, separated
// by semicolons, share body. A function is volatile if its result type ends with "!".
func defineFunctions(signatures string, body functionBody) (functions []*expr.Function) {
	for signature := range strings.SplitSeq(signatures, ";") {
		signature, isVolatile := strings.CutSuffix(signature, "!")
		words := strings.FieldsFunc(signature, func(character rune) bool { return strings.ContainsRune("(), \n\t", character) })
		function := &expr.Function{Name: words[0], Signature: expr.Signature{Result: lookupType(words[len(words)-1])}}
		for _, typeName := range words[1 : len(words)-1] {
			function.Arguments = append(function.Arguments, lookupType(typeName))
		}
		if isVolatile {
			function.Volatility = expr.Volatile
		}
		function.Evaluate = func(call *expr.Call, arguments []types.Datum) (types.Datum, error) {
			result, err := body(call.Environment.Session.(State), arguments)
			if err != nil {
				return types.Null, err
			}
			return newDatum(function.Result, result), nil
		}
		functions = append(functions, function)
	}
	return functions
}

func returnConstant(value any) functionBody {
	return func(State, []types.Datum) (any, error) { return value, nil }
}

func defineSessionFunctions() []*expr.Function {
	return slices.Concat(
		defineFunctions("version() text",
			returnConstant("PostgreSQL "+settings.ServerVersion+" (Tessel) on "+runtime.GOARCH+"-"+runtime.GOOS+", 64-bit")),
		defineFunctions("current_database() name; current_catalog() name",
			func(state State, _ []types.Datum) (any, error) { return state.Settings().Database, nil }),
		defineFunctions("current_user() name; current_role() name; user() name",
			func(state State, _ []types.Datum) (any, error) { return state.GetCurrentUser(), nil }),
		defineFunctions("session_user() name", func(state State, _ []types.Datum) (any, error) { return state.Settings().User, nil }),
		defineFunctions("pg_backend_pid() int4", func(state State, _ []types.Datum) (any, error) { return int64(state.ProcessID()), nil }),
		defineFunctions("pg_export_snapshot() text", func(state State, _ []types.Datum) (any, error) { return state.ExportSnapshot(), nil }),
		defineFunctions("tessel_decode_row(bytea, bytea) jsonb", decodeRow),
		defineFunctions("pg_is_in_recovery() bool", returnConstant(false)),
		defineFunctions("pg_encoding_to_char(int4) name; pg_client_encoding() name; getdatabaseencoding() name", returnConstant("UTF8")),
		defineFunctions("current_setting(text) text; current_setting(text, bool) text", getCurrentSetting),
		defineSetConfig(),
		defineAdvisoryFunctions(),
		defineFunctions("pg_sleep(float8) void!", func(state State, arguments []types.Datum) (any, error) {
			const maxSeconds = 1e9
			timeutil.Sleep(state.Context(), time.Duration(min(arguments[0].Float(), maxSeconds)*float64(time.Second)))
			return types.NewString(""), state.Context().Err()
		}),
		defineFunctions(ddl.RowIDFunction+"() int8!",
			func(state State, _ []types.Datum) (any, error) {
				return state.Cluster().Catalog.Counters.NextRowID(state.Context())
			}),
		defineFunctions("nextval(regclass) int8!", bindSequence(func(state State, sequence *catalog.Relation, _ []types.Datum) (any, error) {
			return state.NextValue(sequence)
		})),
		defineFunctions("currval(regclass) int8!", bindSequence(func(state State, sequence *catalog.Relation, _ []types.Datum) (any, error) {
			if err := state.CheckSequenceExists(sequence); err != nil {
				return nil, err
			}
			return state.GetLastValue(sequence)
		})),
		defineFunctions("setval(regclass, int8) int8!; setval(regclass, int8, bool) int8!",
			bindSequence(func(state State, sequence *catalog.Relation, arguments []types.Datum) (any, error) {
				return arguments[0], state.SetValue(sequence, arguments[0].Int(), len(arguments) == 1 || arguments[1].Bool())
			})),
	)
}

// defineSetConfig takes a NULL value for RESET, and a NULL is_local for false.
func defineSetConfig() []*expr.Function {
	functions := defineFunctions("set_config(text, text, bool) text!", func(state State, arguments []types.Datum) (_ any, err error) {
		switch name, value, isLocal := arguments[0], arguments[1], !arguments[2].IsNull() && arguments[2].Bool(); {
		case name.IsNull():
			err = sqlerror.New(sqlerror.NullValueNotAllowed, "SET requires parameter name")
		case value.IsNull():
			err = state.ResetSetting(name.Text(), isLocal)
		default:
			err = state.ChangeSetting(name.Text(), value.Text(), isLocal)
		}
		if err != nil {
			return nil, err
		}
		return getCurrentSetting(state, arguments[:1])
	})
	functions[0].AcceptsNull = true
	return functions
}

// GetFunctionsWithVolatileSettings is Functions for a statement during which current_setting is not constant.
func (r *Registry) GetFunctionsWithVolatileSettings() map[string][]*expr.Function {
	functions := maps.Clone(r.functions)
	functions["current_setting"] = defineFunctions("current_setting(text) text!; current_setting(text, bool) text!", getCurrentSetting)
	return functions
}

func getCurrentSetting(state State, arguments []types.Datum) (any, error) {
	setting, err := state.GetSetting(arguments[0].Text())
	if isOptional := len(arguments) > 1 && arguments[1].Bool(); err != nil && isOptional {
		return nil, nil
	}
	return setting.Value, err
}

// bindSequence resolves the first argument to a sequence and passes the others on.
func bindSequence(body func(State, *catalog.Relation, []types.Datum) (any, error)) functionBody {
	return func(state State, arguments []types.Datum) (any, error) {
		relation := findRelation(state, arguments[0].Int())
		if relation == nil || relation.Sequence == nil {
			return nil, sqlerror.New(sqlerror.WrongObjectType, "%q is not a sequence", formatRelationName(state, arguments[0].Int()))
		}
		return body(state, relation, arguments[1:])
	}
}

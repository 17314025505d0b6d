package expr

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func TestAgainstPostgreSQL(t *testing.T) {
	server := pgtest.Start(t)
	for _, zone := range []string{"UTC", "America/New_York"} {
		for name, test := range map[string]func(*testing.T, reference){
			"functions": checkFunctions, "casts": checkCasts, "trees": checkTrees,
		} {
			t.Run(name+" in "+zone, func(t *testing.T) {
				t.Parallel()
				test(t, newReference(t, server, zone))
			})
		}
	}
	t.Run("resolution", func(t *testing.T) { checkResolution(t, newReference(t, server, "UTC")) })
	t.Run("templates", func(t *testing.T) { checkTemplateParsing(t, newReference(t, server, "America/New_York")) })
	for name, test := range map[string]func(*testing.T, reference){
		"date templates": checkDateTemplates, "number templates": checkNumberTemplates, "zones": checkZones, "regexps": checkRegexps,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newReference(t, server, "America/St_Johns"))
		})
	}
}

// argumentSamples names the sample sets of the arguments that need specific values.
var argumentSamples = map[string]string{
	"date_trunc/0": "unit", "date_trunc/2": "zone", "extract/0": "unit unit field", "date_part/0": "unit unit field",
	"timezone/0 text": "zone", "timezone/0 interval": "offset", "make_timestamptz/6": "zone",
	"~~/1": "like", "~~*/1": "like", "!~~/1": "like", "!~~*/1": "like", "like_escape/0": "like", "like_escape/1": "escape",
	"~/1": "regexp", "~*/1": "regexp", "!~/1": "regexp", "!~*/1": "regexp", "substring/1 text": "regexp",
	"regexp_like/1": "regexp", "regexp_like/2": "flags", "regexp_match/1": "regexp", "regexp_match/2": "flags", "regexp_count/1": "regexp",
	"regexp_substr/1": "regexp", "regexp_instr/1": "regexp", "convert_to/1": "character_set", "convert_from/1": "character_set",
	"to_number/0": "formatted_number", "to_number/1": "number_template",
	"regexp_split_to_array/1": "regexp", "regexp_split_to_array/2": "flags",
	"regexp_replace/1": "regexp", "regexp_replace/2": "replacement", "regexp_replace/3 text": "replacement_flags",
	"similar_to_escape/0": "similar", "similar_to_escape/1": "escape",
	"encode/1": "encoding", "decode/0": "encoded", "decode/1": "encoding", "parse_ident/0": "qualified_name", "format/0": "template",
	"repeat/1": "count", "lpad/1": "count", "rpad/1": "count", "round/1": "count", "trunc/1": "count", "right/1": "count",
	"subscript/1": "count", "subscript/2": "count",
}

func getSampleSets(function *Function, index int) string {
	key := fmt.Sprintf("%s/%d", function.Name, index)
	switch first := function.Arguments[0]; {
	case key == "to_char/1" && isNumber(first):
		return "number_template"
	case key == "to_char/1" && first == types.TimestampTZ:
		return "date_template date_template zone_template"
	case key == "to_char/1":
		return "date_template"
	case strings.HasPrefix(key, "make_") && function.Arguments[index] == types.Int4:
		return "count"
	}
	return argumentSamples[key] + argumentSamples[key+" "+function.Arguments[min(index, len(function.Arguments)-1)].CatalogName()]
}

func formatParameter(index int) string { return fmt.Sprintf("$%d", index+1) }

// formatForReference prints e with its columns as parameters, and without the
// function names that are keywords in PostgreSQL's grammar.
func formatForReference(e *Expr) string {
	return strings.NewReplacer("extract(", "pg_catalog.extract(", "position(", "pg_catalog.position(", "array_position(", "array_position(",
		"overlaps(", "pg_catalog.overlaps(").
		Replace(e.Format(formatParameter, func(int) bool { return true }))
}

func newColumns(rowTypes ...types.Type) []*Expr {
	columns := make([]*Expr, len(rowTypes))
	for i, columnType := range rowTypes {
		columns[i] = NewColumn(i, columnType)
	}
	return columns
}

func drawArgumentTypes(s sampler, function *Function) []types.Type {
	declared := function.Arguments
	if last := len(declared) - 1; function.IsVariadic {
		declared = slices.Concat(declared[:last], slices.Repeat(declared[last:], 1+s.IntN(3)))
	}
	bound := candidate{element: pick(s, types.Int4, types.Text, types.NumericType)}
	rowTypes := make([]types.Type, len(declared))
	for i := range declared {
		for rowTypes[i] = bound.bind(declared[i]); isPolymorphic(rowTypes[i]); {
			if choice := pick(s, s.listTypes()...); declared[i] == Any || !choice.IsArray && choice.Kind != types.KindInternalChar {
				rowTypes[i] = choice
			}
		}
	}
	return rowTypes
}

// hasUnsupportedParsePattern reports whether e is to_date or to_timestamp with a pattern that only to_char supports.
func hasUnsupportedParsePattern(e *Expr, row []types.Datum) bool {
	if e.Kind != KindCall || len(row) != 2 || (e.Function.Name != "to_date" && e.Function.Name != "to_timestamp") {
		return false
	}
	supported := strings.Fields("YYYY YY MM DDD DD HH24 HH12 HH MI SS MS US FF3 FF6 TZH TZM MONTH MON DAY DY AM PM A.M. P.M. FX")
	return slices.ContainsFunc(dateTimeSyntax.tokenize(row[1].Text()), func(token templateToken) bool {
		return token.keyword != "" && !slices.Contains(supported, token.keyword)
	})
}

// isMissingDigitsError reports whether err rejects a numeric field of a template because its input has no digit.
func isMissingDigitsError(err error) bool {
	var input, field string
	if _, scanErr := fmt.Sscanf(err.Error(), "invalid value %q for %q", &input, &field); scanErr != nil {
		return false
	}
	if startsWithAny(input, "+-") {
		input = input[1:]
	}
	_, isNumeric := numericKeywords[dateTimeSyntax.tokenize(field)[0].keyword]
	return isNumeric && !startsWithAny(input, digitCharacters)
}

// isDayBeyondMonthWithoutYear reports whether input is a date such as November 31, which PostgreSQL moves into the next month.
func isDayBeyondMonthWithoutYear(input, template string) bool {
	parser := templateParser{input: input, rest: input}
	err := parser.read(dateTimeSyntax.tokenize(template))
	return err == nil && parser.values[fieldYear] == 0 &&
		slices.Contains([][2]int{{2, 30}, {2, 31}, {4, 31}, {6, 31}, {9, 31}, {11, 31}}, [2]int{parser.values[fieldMonth], parser.values[fieldDay]})
}

// isDocumentedDifference reports the differences that docs/sql-types.md lists.
func isDocumentedDifference(t *testing.T, r reference, e *Expr, row []types.Datum, expected, actual outcome) bool {
	if actual.Code == sqlerror.FeatureNotSupported {
		return strings.Contains(expected.Text, "Infinity") || expected.Code != "" || hasUnsupportedParsePattern(e, row)
	}
	if e.Kind != KindCall {
		return false
	}
	if expected == tooComplexRegexp {
		return actual.Code == "" || actual.Code == expected.Code
	}
	if expected.Code == sqlerror.InvalidRegularExpression && actual.Code == "" {
		standardRow := slices.Clone(row)
		standardRow[1] = types.NewString(removePerlSyntax(row[1].Text()))
		return r.evaluate(t, formatForReference(e), slices.Repeat([]types.Type{types.Text}, len(row)), standardRow).Code == ""
	}
	name := e.Function.Name
	hasInfinity := slices.ContainsFunc(row, func(value types.Datum) bool { return types.IsInfiniteTimestamp(value.Int()) })
	switch name {
	case "age", "date_trunc", "timezone":
		return hasInfinity && actual.Code != ""
	case "make_interval":
		return len(row) == 7 && actual.Code == sqlerror.DatetimeFieldOverflow && !(math.Abs(row[6].Float()) < 1e13)
	case "^", "pow", "power":
		return len(expected.Text) > maxResultExponent && actual.Code == sqlerror.NumericValueOutOfRange
	case "to_date", "to_timestamp":
		// PostgreSQL can read a numeric field without digits as 0, and then fails at a later field, or after FX may succeed.
		_, err := e.Evaluate(&Environment{}, row)
		if actual.Code == sqlerror.InvalidDatetimeFormat && isMissingDigitsError(err) {
			return expected.Code != "" || strings.Contains(strings.ToUpper(row[1].Text()), "FX") && regexp.MustCompile(" [ +-]").MatchString(row[0].Text())
		}
		return expected.Code == "" && actual.Code == sqlerror.DatetimeFieldOverflow && isDayBeyondMonthWithoutYear(row[0].Text(), row[1].Text())
	case "width_bucket":
		// PostgreSQL 15 converts an overflowed float to an arbitrary integer.
		return e.Arguments[0].Type == types.Float8 && len(row) == 4 && expected.Code == "" && actual.Code == sqlerror.NumericValueOutOfRange &&
			(math.IsInf(float64(row[3].Int())*(row[0].Float()-row[1].Float()), 0) || expected.Text == "-2147483648")
	}
	return false
}

// checkExpression compares e on one row with PostgreSQL.
func checkExpression(t *testing.T, r reference, e *Expr, rowTypes []types.Type, row []types.Datum) {
	value, err := e.Evaluate(r.environment, row)
	actual := describeValue(e.Type, value, err, r.environment)
	expected := r.evaluate(t, formatForReference(e), rowTypes, row)
	if actual != expected && !isDocumentedDifference(t, r, e, row, expected, actual) {
		bound := e.Format(func(i int) string { return formatConstant(rowTypes[i], row[i]) }, func(int) bool { return true })
		t.Errorf("%s: expected %v, actual %v", bound, expected, actual)
	}
}

func listFunctionKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(builtins.byKey)), func(key string) bool {
		return builtins.byName[builtins.byKey[key].Name] == nil
	})
}

// checkFunctions calls every overload of every deterministic built-in function.
func checkFunctions(t *testing.T, r reference) {
	s := newSampler(t)
	for _, key := range listFunctionKeys() {
		function := builtins.byKey[key]
		usesClock := len(function.Arguments) == 0 && function.Result.Category() == types.CategoryDateTime ||
			function.Name == "age" && len(function.Arguments) == 1
		// checkDateTemplates covers to_date and to_timestamp, whose arguments must correspond.
		parsesTemplate := isDated(function.Result) && slices.Equal(function.Arguments, []types.Type{types.Text, types.Text})
		if function.Volatility == Volatile || usesClock || parsesTemplate {
			continue
		}
		var rows [][]types.Datum
		var e *Expr
		var rowTypes []types.Type
		for i := range *caseCount {
			if i%10 == 0 {
				rowTypes, rows = drawArgumentTypes(s, function), nil
				var err error
				e, err = new(Resolver).Call(function.Name, newColumns(rowTypes...)...)
				require.NoError(t, err)
			}
			row := make([]types.Datum, len(rowTypes))
			for column := range row {
				row[column] = s.draw(t, rowTypes[column], getSampleSets(function, column))
			}
			rows = append(rows, row)
			checkExpression(t, r, wrapSimilarPattern(t, e), rowTypes, row)
			checkVectorized(t, s, r.environment, e, rowTypes, rows[s.IntN(len(rows)):])
		}
	}
}

// wrapSimilarPattern applies the result of similar_to_escape, whose exact text is internal.
func wrapSimilarPattern(t *testing.T, e *Expr) *Expr {
	if e.Function.Name != "similar_to_escape" {
		return e
	}
	match, err := new(Resolver).Operator("~", NewConstant(types.NewString("abc"), types.Text), e)
	require.NoError(t, err)
	return match
}

func checkCasts(t *testing.T, r reference) {
	s := newSampler(t)
	targets := s.listTypes()
	for _, modified := range []struct {
		base      types.Type
		modifiers []int32
	}{{types.NumericType, []int32{5, 2}}, {types.NumericType, []int32{30, 4}}, {types.Varchar, []int32{2}}, {types.Char, []int32{4}},
		{types.TimestampTZ, []int32{0}}, {types.IntervalType, []int32{1}}, {types.Varchar.Array(), []int32{1}}} {
		target, err := modified.base.WithModifiers(modified.modifiers...)
		require.NoError(t, err)
		targets = append(targets, target)
	}
	for _, source := range s.listTypes() {
		for _, target := range targets {
			rowTypes := []types.Type{source}
			e, err := new(Resolver).Coerce(NewColumn(0, source), target, Explicit)
			if err != nil {
				// The conversions between "char" and integer are not implemented.
				if source.Kind != types.KindInternalChar && target.Kind != types.KindInternalChar {
					expected := r.evaluate(t, "$1::"+target.String(), rowTypes, []types.Datum{{}})
					require.Equal(t, expected.Code, sqlerror.GetCode(err), "%s to %s", source, target)
				}
				continue
			}
			for i := 0; i < *caseCount/2 && target != types.Char; i++ {
				rows := [][]types.Datum{{s.draw(t, source, "")}, {s.draw(t, source, "")}}
				checkExpression(t, r, e, rowTypes, rows[0])
				checkVectorized(t, s, r.environment, e, rowTypes, rows)
			}
		}
	}
}

// checkResolution compares the result types and inferred parameter types of
// operators and functions on every pair of types, including unknown.
func checkResolution(t *testing.T, r reference) {
	operandTypes := []types.Type{
		types.Unknown, types.Bool, types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.NumericType, types.Text, types.Varchar,
		types.Date, types.Timestamp, types.TimestampTZ, types.IntervalType, types.UUID, types.JSONB, types.Int4.Array(),
	}
	for _, name := range strings.Fields("+ - * / % ^ || = < ~~ ->> round power date_trunc to_char greatest age") {
		for _, left := range operandTypes {
			for _, right := range operandTypes {
				resolver := Resolver{ParameterTypes: []types.Type{left, right}}
				var actual outcome
				if e, err := resolver.Operator(name, resolver.Parameter(0), resolver.Parameter(1)); err != nil {
					actual.Code = sqlerror.GetCode(err)
				} else {
					actual = outcome{TypeOID: e.Type.OID(), Text: fmt.Sprint([]uint32{resolver.ParameterTypes[0].OID(), resolver.ParameterTypes[1].OID()})}
				}
				var expected outcome
				description, err := r.connection.Prepare(t.Context(), "", "SELECT "+formatCall(name, []string{"$1", "$2"}), []uint32{left.OID(), right.OID()})
				if err != nil {
					expected = describeError(t, err)
				} else {
					expected = outcome{TypeOID: description.Fields[0].DataTypeOID, Text: fmt.Sprint(description.ParamOIDs)}
				}
				if expected != actual && (expected.Code == "" || actual.Code == "") {
					t.Errorf("%s(%s, %s): expected %v, actual %v", name, left, right, expected, actual)
				}
			}
		}
	}
}

// checkTrees compares random nested expressions. PostgreSQL evaluates guarded
// subexpressions of parameters while it plans, so its errors are not compared.
func checkTrees(t *testing.T, r reference) {
	generator := treeGenerator{t: t, sampler: newSampler(t)}
	comparedCount := 0
	for range 50 * *caseCount {
		e, row := generator.drawTree(pick(generator.sampler, treeTypes...), 3), generator.drawRows(1)[0]
		if r.evaluate(t, formatForReference(e), treeTypes, row).Code == "" {
			if _, err := e.Evaluate(r.environment, row); err == nil {
				checkExpression(t, r, e, treeTypes, row)
				comparedCount++
			}
		}
	}
	require.Greater(t, comparedCount, 25**caseCount)
}

func checkTemplateParsing(t *testing.T, r reference) {
	rowTypes := []types.Type{types.Text, types.Text}
	for text, template := range map[string]string{
		"2024-02-29": "YYYY-MM-DD", "20240310": "YYYYMMDD", "5 Dec 99": "DD Mon YY", "March  7, 2021": "Month DD, YYYY",
		"2024/3/1": "YYYY-MM-DD", "2024-03": "YYYY-MM-DD", "2023-02-29": "YYYY-MM-DD", "2024-xx": "YYYY-MM", "2024 060": "YYYY DDD",
		"2024-11-03 01:30:15.25": "YYYY-MM-DD HH24:MI:SS.MS", "2024-01-02T12:05 am": `YYYY-MM-DD"T"HH12:MI AM`,
		"2024-01-02 03:04 -05:30": "YYYY-MM-DD HH24:MI TZH:TZM", "2024-01-02 25": "YYYY-MM-DD HH24", "Tue 2 jan 2024 3 PM": "Dy DD Mon YYYY HH PM",
	} {
		for _, name := range []string{"to_date", "to_timestamp"} {
			e, err := new(Resolver).Call(name, newColumns(rowTypes...)...)
			require.NoError(t, err)
			checkExpression(t, r, e, rowTypes, []types.Datum{types.NewString(text), types.NewString(template)})
		}
	}
}

package expr

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
)

// checkCall compares a function with PostgreSQL, and returns the text of its result.
func checkCall(t *testing.T, r reference, name string, rowTypes []types.Type, row ...types.Datum) string {
	e, err := new(Resolver).Call(name, newColumns(rowTypes...)...)
	require.NoError(t, err)
	checkExpression(t, r, e, rowTypes, row)
	value, _ := e.Evaluate(r.environment, row)
	return value.Text()
}

func checkTextCall(t *testing.T, r reference, name string, texts ...string) {
	row := make([]types.Datum, len(texts))
	for i, text := range texts {
		row[i] = types.NewString(text)
	}
	checkCall(t, r, name, slices.Repeat([]types.Type{types.Text}, len(texts)), row...)
}

// drawText concatenates up to maxCount of parts.
func drawText(s sampler, maxCount int, parts ...string) (text string) {
	for range s.IntN(maxCount + 1) {
		text += pick(s, parts...)
	}
	return text
}

// perturb replaces one character of text, or inserts one, half of the time.
func perturb(s sampler, text string) string {
	characters := []rune(text)
	if s.IntN(2) == 0 {
		index := s.IntN(len(characters) + 1)
		characters = slices.Replace(characters, index, min(index+s.IntN(2), len(characters)), []rune(pick(s, "", "", " ", "-", "+", "0", "7", ".", "x"))...)
	}
	return string(characters)
}

func checkDateTemplates(t *testing.T, r reference) {
	s := newSampler(t)
	literals := []string{"-", "-", " ", " ", "  ", ":", "/", ".", ", ", `"T"`, `" at "`, `"a\"b"`, `\"`, `\`, "é", "T", "1", `"`, `""`}
	timeKeywords := strings.Fields("HH24 HH12 HH MI SS MS US FF2 FF4 AM P.M. SSSS YYYY YY Y MM DD RM Y,YYY")
	for range 150 * *caseCount {
		source, keywords := pick(s, types.TimestampTZ, types.TimestampTZ, types.Timestamp, types.IntervalType), timeKeywords
		if source != types.IntervalType && s.IntN(4) > 0 {
			keywords = pick(s, dateTimeSyntax.keywords, strings.Fields("YYYY YY MM DD HH24 HH12 MI SS MS FF3 AM Dy"), strings.Fields("YYYY YY Mon Month DD DDD Day TZH TZM"))
		}
		template := pick(s, "", "", "", "FX")
		for range 1 + s.IntN(5) {
			keyword := pick(s, keywords...)
			if source == types.IntervalType {
				// Adjacent keywords could form a calendar pattern.
				template += pick(s, "", "FM") + keyword + pick(s, "-", "th ", " ")
				continue
			}
			template += pick(s, "", "", "", "", "", "", "FM", "TM", "fm") + pick(s, keyword, keyword, strings.ToLower(keyword), keyword[:1]+strings.ToLower(keyword[1:])) +
				pick(s, "", "", "", "", "", "", "", "th", "TH", "SP") + drawText(s, 2, literals...)
		}
		text := checkCall(t, r, "to_char", []types.Type{source, types.Text}, s.draw(t, source, ""), types.NewString(template))
		checkTextCall(t, r, pick(s, "to_date", "to_timestamp", "to_timestamp"), perturb(s, text), template)
	}
}

func checkNumberTemplates(t *testing.T, r reference) {
	s := newSampler(t)
	decorations := []string{"", "", "", "", "S", "MI", "SG", "PR", "L", " ", "$", `"x y"`, "B", "FM", "fm", "mi", "Mi", "C"}
	for range 150 * *caseCount {
		template := pick(s, "", "FM") + drawText(s, 2, decorations...) + drawText(s, 8, "9", "9", "9", "9", "9", "0", "0", ",", "G", " ") +
			pick(s, "", ".", ".", "D") + drawText(s, 4, "9", "9", "0") + drawText(s, 2, decorations...)
		source := pick(s, types.NumericType, types.NumericType, types.Int4, types.Int8, types.Float4, types.Float8)
		text := checkCall(t, r, "to_char", []types.Type{source, types.Text}, s.draw(t, source, ""), types.NewString(template))
		checkTextCall(t, r, "to_number", perturb(s, text), template)
	}
}

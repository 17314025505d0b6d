package expr

import (
	"math"
	"slices"
	"strings"

	"tessel/internal/sqlerror"
)

var numberSyntax = templateSyntax{keywords: strings.Fields("9 0 . D , G B C FM MI PR PL SG SP S L EEEE RN TH V")}

// numberTemplate is a parsed template of to_char for numbers, or of to_number.
type numberTemplate struct {
	tokens []templateToken
	// keywords holds the keywords that occur, with "." for D.
	keywords map[string]bool
	// integerDigits and fractionDigits count the digits around the point.
	integerDigits, fractionDigits int
	// Leading zeros are shown from the digit with index firstZero, and the first zeroEnd digits are never trimmed.
	firstZero, zeroEnd int
	// digitsBeforeSign is the number of digits before an S that precedes the point, and otherwise -1.
	digitsBeforeSign int
}

// numberKeywordConflicts lists the keywords that may not precede each keyword.
var numberKeywordConflicts = map[string][]string{
	"9": {"PR"}, "0": {"PR"}, ".": {"."}, "S": {"S", "MI", "SG", "PR"}, "MI": {"S"}, "SG": {"S"}, "PR": {"S", "MI", "SG"},
}

func (t *numberTemplate) hasAny(keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return t.keywords[keyword] })
}

func parseNumberTemplate(text string) (*numberTemplate, error) {
	t := &numberTemplate{tokens: numberSyntax.tokenize(text), keywords: map[string]bool{}, firstZero: math.MaxInt, digitsBeforeSign: -1}
	for _, token := range t.tokens {
		keyword, hasPoint := token.keyword, t.keywords["."]
		if keyword == "D" {
			keyword = "."
		}
		if t.hasAny(numberKeywordConflicts[keyword]...) {
			return nil, sqlerror.New(sqlerror.SyntaxError, "%q conflicts with an earlier pattern in the template %q", token.text, text)
		}
		switch {
		case slices.Contains([]string{"PL", "EEEE", "RN", "TH", "V"}, keyword):
			return nil, sqlerror.Unsupported("the pattern %s in to_char or to_number", keyword)
		case keyword == "9" || keyword == "0":
			if hasPoint {
				t.fractionDigits++
			} else if t.integerDigits++; keyword == "0" {
				t.firstZero = min(t.firstZero, t.integerDigits-1)
			}
			if keyword == "0" {
				t.zeroEnd = t.integerDigits + t.fractionDigits
			}
		case keyword == "S" && !hasPoint:
			t.digitsBeforeSign = t.integerDigits
		case keyword == "B" && t.integerDigits+t.fractionDigits > 0:
			continue
		}
		t.keywords[keyword] = true
	}
	return t, nil
}

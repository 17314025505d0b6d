package expr

import (
	"cmp"
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (r *registry) defineRegexp() {
	r.defineMatching("~", compileRegexpMatcher)
	r.define("regexp_like(text, text, text?) bool", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		return types.NewBool(pattern.MatchString(text))
	}))
	r.define("regexp_count(text, text) int4", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		return types.NewInt(int64(len(pattern.FindAllStringIndex(text, -1))))
	}))
	r.define("substring(text, text) text", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		return getOptional(findGroups(pattern, text), 0, types.Null)
	}))
	r.define("regexp_match(text, text, text?) _text", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		if groups := findGroups(pattern, text); groups != nil {
			return types.NewArray(groups)
		}
		return types.Null
	}))
	r.define("regexp_substr(text, text) text", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		if bounds := pattern.FindStringIndex(text); bounds != nil {
			return types.NewString(text[bounds[0]:bounds[1]])
		}
		return types.Null
	}))
	r.define("regexp_instr(text, text) int4", liftRegexp(func(pattern *regexp.Regexp, text string) datum {
		if bounds := pattern.FindStringIndex(text); bounds != nil {
			return types.NewInt(int64(utf8.RuneCountInString(text[:bounds[0]]) + 1))
		}
		return types.NewInt(0)
	}))
	r.define("regexp_split_to_array(text, text, text?) _text", liftRegexp(splitByPattern))
	r.define("regexp_replace(text, text, text, text?) text", replaceMatches)
}

func splitByPattern(pattern *regexp.Regexp, text string) datum {
	return newTextArray(pattern.Split(text, -1))
}

// translatedEscapes maps PostgreSQL's escapes to those of package regexp.
var translatedEscapes = map[string]string{"y": `\b`, "Y": `\B`, "Z": `\z`, "b": `\x08`, "B": `\\`}

// translatePattern returns pattern in the syntax of package regexp. translateWordEdge gets the letter of each \m and \M.
func translatePattern(pattern string, translateWordEdge func(escape string) string) string {
	translated, _ := rewritePattern(pattern, `\`, func(character string, isEscaped bool) string {
		switch {
		case !isEscaped:
			return character
		case character == "m" || character == "M":
			return translateWordEdge(character)
		default:
			return cmp.Or(translatedEscapes[character], `\`+character)
		}
	})
	return translated
}

// compileRegexp compiles a pattern with PostgreSQL's flags and defaults.
func compileRegexp(pattern, flags string) (*regexp.Regexp, error) {
	if unknown := strings.Trim(flags, "icns"); unknown != "" {
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "invalid regular expression option: %q", unknown[:1])
	}
	mode := "s"
	if strings.LastIndex(flags, "n") > strings.LastIndex(flags, "s") {
		mode = "m"
	}
	if strings.LastIndex(flags, "i") > strings.LastIndex(flags, "c") {
		mode += "i"
	}
	translated := "(?" + mode + ")" + translatePattern(pattern, func(string) string { return `\b` })
	tree, err := syntax.Parse(translated, syntax.Perl)
	if parseError, ok := errors.AsType[*syntax.Error](err); ok && isUnsupportedSyntax(parseError) {
		return nil, sqlerror.Unsupported("a back reference or lookaround in a regular expression")
	}
	compiled, err := regexp.Compile(translated)
	if err != nil {
		return nil, sqlerror.New(sqlerror.InvalidRegularExpression, "invalid regular expression: %v", err)
	}
	if !hasLazyQuantifier(tree) {
		compiled.Longest()
	}
	return compiled, checkWordEdges(pattern)
}

func isUnsupportedSyntax(err *syntax.Error) bool {
	return err.Code == syntax.ErrInvalidPerlOp || err.Code == syntax.ErrInvalidNamedCapture ||
		(err.Code == syntax.ErrInvalidEscape && strings.ContainsAny(err.Expr, "123456789"))
}

func hasLazyQuantifier(tree *syntax.Regexp) bool {
	return tree.Flags&syntax.NonGreedy != 0 || slices.ContainsFunc(tree.Sub, hasLazyQuantifier)
}

func compileRegexpMatcher(pattern string, ignoresCase bool) (matcher, error) {
	flags := ""
	if ignoresCase {
		flags = "i"
	}
	compiled, err := compileRegexp(pattern, flags)
	if err != nil {
		return nil, err
	}
	automaton, err := newAutomaton(compiled)
	if err != nil {
		return nil, err
	}
	return func(environment *Environment, text string) (bool, error) {
		if len(text)*len(pattern) <= stepsPerReport {
			if isMatch, isDecided := automaton.match(text); isDecided {
				return isMatch, nil
			}
			return compiled.MatchString(text), nil
		}
		reader := &monitoredReader{text: strings.NewReader(text), environment: environment, stepsPerRune: len(pattern)}
		isMatch := compiled.MatchReader(reader)
		return isMatch, reader.err
	}, nil
}

// stepsPerReport bounds the product of text and pattern bytes that is matched after a cancellation.
const stepsPerReport = 1 << 16

// monitoredReader ends its text early once the Monitor reports an error.
type monitoredReader struct {
	text                    *strings.Reader
	environment             *Environment
	stepsPerRune, stepCount int
	err                     error
}

func (r *monitoredReader) ReadRune() (character rune, size int, err error) {
	if r.stepCount += r.stepsPerRune; r.stepCount > stepsPerReport && r.err == nil {
		r.stepCount, r.err = 0, r.environment.report(0)
	}
	if r.err != nil {
		return 0, 0, r.err
	}
	return r.text.ReadRune()
}

// getRegexp returns the compiled pattern for a search of text, which cannot be canceled.
func getRegexp(call *Call, text, pattern, flags string) (*regexp.Regexp, error) {
	const maxSearchCost = 1 << 30
	if len(text)*len(pattern) > maxSearchCost {
		return nil, sqlerror.New(sqlerror.ProgramLimitExceeded, "a text of %d bytes is too long for a pattern of %d bytes in %s",
			len(text), len(pattern), call.Expr.Function.Name)
	}
	return getCached(call, flags+"\x00"+pattern, func(string) (*regexp.Regexp, error) { return compileRegexp(pattern, flags) })
}

// findMatches returns the bounds of the groups of the first match, or with the flag g of all matches.
func findMatches(call *Call, text, pattern, flags string) (*regexp.Regexp, [][]int, error) {
	compiled, err := getRegexp(call, text, pattern, strings.ReplaceAll(flags, "g", ""))
	if err != nil {
		return nil, nil, err
	}
	matchLimit := 1
	if strings.Contains(flags, "g") {
		matchLimit = -1
	}
	return compiled, compiled.FindAllStringSubmatchIndex(text, matchLimit), nil
}

// listMatches returns the groups of each match as the literal of an array, because arrays do not nest.
func listMatches(call *Call, arguments []datum) (datum, error) {
	text := arguments[0].Text()
	_, matches, err := findMatches(call, text, arguments[1].Text(), getOptional(arguments, 2, types.Null).Text())
	literals := make([]string, len(matches))
	for i, bounds := range matches {
		literals[i] = types.FormatText(types.Text.Array(), types.NewArray(listGroups(text, bounds)), nil)
	}
	return newTextArray(literals), err
}

// liftRegexp lifts a function of (text, pattern [, flags]).
func liftRegexp(compute func(pattern *regexp.Regexp, text string) datum) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		pattern, err := getRegexp(call, arguments[0].Text(), arguments[1].Text(), getOptional(arguments, 2, types.Null).Text())
		if err != nil {
			return types.Null, err
		}
		return compute(pattern, arguments[0].Text()), nil
	}
}

// findGroups returns the groups of the first match, or the whole match if the
// pattern has no groups. It returns nil if there is no match.
func findGroups(pattern *regexp.Regexp, text string) []datum {
	return listGroups(text, pattern.FindStringSubmatchIndex(text))
}

func listGroups(text string, bounds []int) []datum {
	if len(bounds) > 2 {
		bounds = bounds[2:]
	}
	var groups []datum
	for group := range slices.Chunk(bounds, 2) {
		if group[0] < 0 {
			groups = append(groups, types.Null)
		} else {
			groups = append(groups, types.NewString(text[group[0]:group[1]]))
		}
	}
	return groups
}

func replaceMatches(call *Call, arguments []datum) (datum, error) {
	text, flags := arguments[0].Text(), getOptional(arguments, 3, types.Null).Text()
	pattern, matches, err := findMatches(call, text, arguments[1].Text(), flags)
	if err != nil {
		return types.Null, err
	}
	template, _ := rewritePattern(arguments[2].Text(), `\`, func(character string, isEscaped bool) string {
		switch {
		case isEscaped && character == "&":
			return "${0}"
		case isEscaped && character >= "1" && character <= "9":
			return "${" + character + "}"
		case isEscaped && character != `\`:
			character = `\` + character
		}
		return strings.ReplaceAll(character, "$", "$$")
	})
	var result []byte
	end := 0
	for _, match := range matches {
		if err := checkStringLength(len(result) + len(template) + strings.Count(template, "${")*(match[1]-match[0])); err != nil {
			return types.Null, err
		}
		result, end = pattern.ExpandString(append(result, text[end:match[0]]...), template, text, match), match[1]
	}
	return types.NewString(string(result) + text[end:]), nil
}

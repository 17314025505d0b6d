package expr

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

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
	r.define("regexp_split_to_array(text, text, text?) _text", liftRegexp(splitByPattern))
	r.define("regexp_replace(text, text, text, text?) text", replaceMatches)
}

func splitByPattern(pattern *regexp.Regexp, text string) datum {
	return newTextArray(pattern.Split(text, -1))
}

// translatedEscapes maps PostgreSQL's escapes to those of package regexp.
var translatedEscapes = map[string]string{"y": `\b`, "Y": `\B`, "m": `\b`, "M": `\b`, "Z": `\z`, "b": `\x08`, "B": `\\`}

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
	translated, _ := rewritePattern(pattern, `\`, func(character string, isEscaped bool) string {
		if !isEscaped {
			return character
		}
		if escape, ok := translatedEscapes[character]; ok {
			return escape
		}
		return `\` + character
	})
	translated = "(?" + mode + ")" + translated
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
	return compiled, nil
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
	return compiled.MatchString, nil
}

func getRegexp(call *Call, pattern, flags string) (*regexp.Regexp, error) {
	return getCached(call, flags+"\x00"+pattern, func(string) (*regexp.Regexp, error) { return compileRegexp(pattern, flags) })
}

// liftRegexp lifts a function of (text, pattern [, flags]).
func liftRegexp(compute func(pattern *regexp.Regexp, text string) datum) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		pattern, err := getRegexp(call, arguments[1].Text(), getOptional(arguments, 2, types.Null).Text())
		if err != nil {
			return types.Null, err
		}
		return compute(pattern, arguments[0].Text()), nil
	}
}

// findGroups returns the groups of the first match, or the whole match if the
// pattern has no groups. It returns nil if there is no match.
func findGroups(pattern *regexp.Regexp, text string) []datum {
	bounds := pattern.FindStringSubmatchIndex(text)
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
	pattern, err := getRegexp(call, arguments[1].Text(), strings.ReplaceAll(flags, "g", ""))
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
	matchLimit := 1
	if strings.Contains(flags, "g") {
		matchLimit = -1
	}
	var result []byte
	end := 0
	for _, match := range pattern.FindAllStringSubmatchIndex(text, matchLimit) {
		if err := checkStringLength(len(result) + len(template) + strings.Count(template, "${")*(match[1]-match[0])); err != nil {
			return types.Null, err
		}
		result, end = pattern.ExpandString(append(result, text[end:match[0]]...), template, text, match), match[1]
	}
	return types.NewString(string(result) + text[end:]), nil
}

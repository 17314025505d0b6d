package expr

import (
	"strings"
	"unicode/utf8"

	"tessel/internal/expr/regex"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (r *registry) defineRegexp() {
	r.defineMatching("~", compileRegexpMatcher)
	r.define("regexp_like(text, text, text?) bool", liftRegexp(matchPattern, optionFlags))
	r.define("regexp_count(text, text, int4?, text?) int4", liftRegexp(countMatches, optionStart, optionFlags))
	r.define("regexp_match(text, text, text?) _text", liftRegexp(findGroups, optionFlags))
	r.define("regexp_split_to_array(text, text, text?) _text", liftRegexp(splitByPattern, optionFlags), listingMatches)
	r.define("regexp_substr(text, text, int4?, int4?, text?, int4?) text",
		liftRegexp(findSubstring, optionStart, optionOccurrence, optionFlags, optionGroup))
	r.define("regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) int4",
		liftRegexp(findPosition, optionStart, optionOccurrence, optionEnd, optionFlags, optionGroup))
	r.define("regexp_replace(text, text, text, text?) text", liftRegexp(replaceMatches, optionReplacement, optionGlobalFlags))
	r.define("regexp_replace(text, text, text, int4, int4?, text?) text",
		liftRegexp(replaceMatches, optionReplacement, optionStart, optionOccurrenceOrAll, optionGlobalFlags))
	findFirstGroup := liftRegexp(func(s *regexpSearch) (datum, error) {
		s.group = 1
		return findSubstring(s)
	})
	r.define("substring(text, text) text", findFirstGroup)
	r.define("substring(text, text, text) text", func(call *Call, arguments []datum) (datum, error) {
		pattern, err := convertSimilarPattern(call, arguments[1:])
		if err != nil {
			return types.Null, err
		}
		return findFirstGroup(call, []datum{arguments[0], pattern})
	})
}

// regexpMonitor adapts an Environment to package regex.
type regexpMonitor Environment

func (m *regexpMonitor) Report(growth int64) error { return (*Environment)(m).report(growth) }

func compileRegexpMatcher(source string, ignoresCase bool) (matcher, error) {
	flags := ""
	if ignoresCase {
		flags = "i"
	}
	pattern, err := regex.Compile(source, flags)
	return func(environment *Environment, text string) (bool, error) {
		return pattern.Matches(text, (*regexpMonitor)(environment))
	}, err
}

// regexpOption is the meaning of an argument after the text and the pattern.
type regexpOption int

const (
	optionFlags regexpOption = iota
	// optionGlobalFlags also allows the flag g.
	optionGlobalFlags
	optionReplacement
	optionStart
	optionOccurrence
	optionOccurrenceOrAll
	optionEnd
	optionGroup
)

// regexpSearch holds the arguments of a regexp function.
type regexpSearch struct {
	pattern           *regex.Pattern
	monitor           regex.Monitor
	text, replacement string
	// start is a byte offset. occurrence counts from 1, and is 0 for all matches.
	start, occurrence, group int
	returnsEnd               bool
}

// setNumber applies an integer option, and reports whether value is valid for it.
func (s *regexpSearch) setNumber(option regexpOption, value int) bool {
	switch option {
	case optionStart:
		skipped, _ := types.SplitAtCharacter(s.text, max(value-1, 0))
		s.start = len(skipped) + int(toInt(utf8.RuneCountInString(skipped) < value-1))
		return value > 0
	case optionEnd:
		s.returnsEnd = value == 1
		return value == 0 || value == 1
	case optionGroup:
		s.group = value
		return value >= 0
	}
	s.occurrence = value
	return value > 0 || (value == 0 && option == optionOccurrenceOrAll)
}

// liftRegexp lifts a function of (text, pattern, options...).
func liftRegexp(compute func(*regexpSearch) (datum, error), options ...regexpOption) implementation {
	return func(call *Call, arguments []datum) (_ datum, err error) {
		s := regexpSearch{monitor: (*regexpMonitor)(call.Environment), text: arguments[0].Text(), occurrence: 1}
		source, flags := arguments[1].Text(), ""
		for i, argument := range arguments[2:] {
			switch option := options[i]; option {
			case optionFlags:
				flags = argument.Text()
			case optionGlobalFlags:
				// An occurrence takes precedence over the flag.
				if flags = strings.ReplaceAll(argument.Text(), "g", ""); flags != argument.Text() && (i == 0 || options[i-1] != optionOccurrenceOrAll) {
					s.occurrence = 0
				}
			case optionReplacement:
				s.replacement = argument.Text()
			default:
				if !s.setNumber(option, int(argument.Int())) {
					return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "invalid value %d for argument %d of %s", argument.Int(), i+3, call.Expr.Function.Name)
				}
			}
		}
		key := source
		if flags != "" {
			key += "\x00" + flags
		}
		if s.pattern, err = getCached(call, key, func(string) (*regex.Pattern, error) { return regex.Compile(source, flags) }); err != nil {
			return types.Null, err
		}
		return compute(&s)
	}
}

// visitMatches calls visit for the selected occurrence, or for all, until that returns an error.
func (s *regexpSearch) visitMatches(visit func(spans []regex.Span) error) (err error) {
	count := 0
	searchErr := s.pattern.VisitMatches(s.text, s.start, s.monitor, func(spans []regex.Span) bool {
		if count++; count >= s.occurrence {
			err = visit(spans)
		}
		return err == nil && count != s.occurrence
	})
	if searchErr != nil {
		return searchErr
	}
	return err
}

func (s *regexpSearch) getText(span regex.Span) datum {
	if span.Start < 0 {
		return types.Null
	}
	return types.NewString(s.text[span.Start:span.End])
}

// selectGroups returns the groups, or the whole match if the pattern has none.
func selectGroups(spans []regex.Span) []regex.Span { return spans[min(1, len(spans)-1):] }

func (s *regexpSearch) listGroups(spans []regex.Span) datum {
	var groups []datum
	for _, span := range selectGroups(spans) {
		groups = append(groups, s.getText(span))
	}
	return types.NewArray(groups)
}

// findSpan returns the selected group of the selected occurrence.
func (s *regexpSearch) findSpan() (regex.Span, error) {
	span := regex.Span{Start: -1, End: -1}
	err := s.visitMatches(func(spans []regex.Span) error {
		if groups := selectGroups(spans); s.group == 0 {
			span = spans[0]
		} else if s.group <= len(groups) {
			span = groups[s.group-1]
		}
		return nil
	})
	return span, err
}

func matchPattern(s *regexpSearch) (datum, error) {
	isMatch, err := s.pattern.Matches(s.text, s.monitor)
	return types.NewBool(isMatch), err
}

func countMatches(s *regexpSearch) (datum, error) {
	count := int64(0)
	s.occurrence = 0
	err := s.visitMatches(func([]regex.Span) error {
		count++
		return nil
	})
	return types.NewInt(count), err
}

func findSubstring(s *regexpSearch) (datum, error) {
	span, err := s.findSpan()
	return s.getText(span), err
}

func findPosition(s *regexpSearch) (datum, error) {
	span, err := s.findSpan()
	if s.returnsEnd {
		span.Start = span.End
	}
	if span.Start < 0 {
		return types.NewInt(0), err
	}
	return types.NewInt(int64(utf8.RuneCountInString(s.text[:span.Start]) + 1)), err
}

func findGroups(s *regexpSearch) (datum, error) {
	groups := types.Null
	err := s.visitMatches(func(spans []regex.Span) error {
		groups = s.listGroups(spans)
		return nil
	})
	return groups, err
}

// listMatches returns the groups of each match as the literal of an array, because arrays do not nest.
func listMatches(s *regexpSearch) (datum, error) {
	var literals []string
	err := s.visitMatches(func(spans []regex.Span) error {
		literals = append(literals, types.FormatText(types.Text.Array(), s.listGroups(spans), nil))
		return nil
	})
	return newTextArray(literals), err
}

// splitByPattern ignores an empty match at either end of the text, or directly after another match.
func splitByPattern(s *regexpSearch) (datum, error) {
	var parts []string
	end := 0
	s.occurrence = 0
	err := s.visitMatches(func(spans []regex.Span) error {
		if match := spans[0]; match.Start < len(s.text) && match.End > end {
			parts, end = append(parts, s.text[end:match.Start]), match.End
		}
		return nil
	})
	return newTextArray(append(parts, s.text[end:])), err
}

func replaceMatches(s *regexpSearch) (datum, error) {
	var result []byte
	end := 0
	err := s.visitMatches(func(spans []regex.Span) error {
		result, end = append(result, s.text[end:spans[0].Start]...), spans[0].End
		for rest := s.replacement; rest != "" && checkStringLength(len(result)) == nil; rest = rest[1:] {
			if rest[0] != '\\' || !startsWithAny(rest[1:], `&123456789\`) {
				result = append(result, rest[0])
				continue
			}
			rest = rest[1:]
			if group := strings.IndexByte("&123456789", rest[0]); group < 0 {
				result = append(result, '\\')
			} else if group < len(spans) {
				result = append(result, s.getText(spans[group]).Text()...)
			}
		}
		return checkStringLength(len(result))
	})
	return types.NewString(string(result) + s.text[end:]), err
}

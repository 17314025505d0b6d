package expr

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"tessel/internal/expr/regex"
	"tessel/internal/types"
)

func (r *registry) defineRegexp() {
	r.defineMatching("~", compileRegexpMatcher)
	r.define("regexp_like(text, text, text?) bool", liftRegexp(matchPattern, optionFlags))
	r.define("regexp_count(text, text) int4", liftRegexp(countMatches))
	r.define("regexp_match(text, text, text?) _text", liftRegexp(findGroups, optionFlags))
	r.define("regexp_split_to_array(text, text, text?) _text", liftRegexp(splitByPattern, optionFlags))
	r.define("regexp_substr(text, text) text", liftRegexp(findSubstring))
	r.define("regexp_instr(text, text) int4", liftRegexp(findPosition))
	r.define("regexp_replace(text, text, text, text?) text", liftRegexp(replaceMatches, optionReplacement, optionGlobalFlags))
	r.define("substring(text, text) text", liftRegexp(findFirstGroup))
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
)

// regexpSearch holds the arguments of a regexp function.
type regexpSearch struct {
	pattern           *regex.Pattern
	monitor           regex.Monitor
	text, replacement string
	// isGlobal selects all matches instead of the first.
	isGlobal bool
	call     *Call
	// unreservedBytes is the memory of the result that addElement has not reported yet.
	unreservedBytes int64
}

// addElement appends to the elements of an array result, and charges the call for it.
func (s *regexpSearch) addElement(elements *[]string, element string) error {
	*elements = append(*elements, element)
	if s.unreservedBytes += types.DecodedElementBytes + int64(len(element)); s.unreservedBytes < minWorkingBytes {
		return nil
	}
	sizeBytes := s.unreservedBytes
	s.unreservedBytes = 0
	return s.call.reserve(sizeBytes)
}

// liftRegexp lifts a function of (text, pattern, options...).
func liftRegexp(compute func(*regexpSearch) (datum, error), options ...regexpOption) implementation {
	return func(call *Call, arguments []datum) (_ datum, err error) {
		s := regexpSearch{call: call, monitor: (*regexpMonitor)(call.Environment), text: arguments[0].Text()}
		source, flags := arguments[1].Text(), ""
		for i, argument := range arguments[2:] {
			switch options[i] {
			case optionFlags:
				flags = argument.Text()
			case optionGlobalFlags:
				flags = strings.ReplaceAll(argument.Text(), "g", "")
				s.isGlobal = flags != argument.Text()
			case optionReplacement:
				s.replacement = argument.Text()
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

// visitMatches calls visit for the first match, or for all, until that returns an error.
func (s *regexpSearch) visitMatches(visit func(spans []regex.Span) error) (err error) {
	searchErr := s.pattern.VisitMatches(s.text, s.monitor, func(spans []regex.Span) bool {
		err = visit(spans)
		return err == nil && s.isGlobal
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

func (s *regexpSearch) listGroups(spans []regex.Span) (datum, error) {
	var groups []datum
	// Nested groups repeat parts of the match.
	repeatedBytes := spans[0].Start - spans[0].End
	for _, span := range selectGroups(spans) {
		groups = append(groups, s.getText(span))
		repeatedBytes += span.End - span.Start
	}
	if repeatedBytes >= minMeteredBytes {
		if err := s.call.reserve(copiesPerCall * int64(repeatedBytes)); err != nil {
			return types.Null, err
		}
	}
	return types.NewArray(groups), nil
}

// findSpans returns the first match and its first group, which is the match if the pattern has none.
func (s *regexpSearch) findSpans() (match, group regex.Span, err error) {
	match, group = regex.Span{Start: -1, End: -1}, regex.Span{Start: -1, End: -1}
	err = s.visitMatches(func(spans []regex.Span) error {
		match, group = spans[0], selectGroups(spans)[0]
		return nil
	})
	return match, group, err
}

func matchPattern(s *regexpSearch) (datum, error) {
	isMatch, err := s.pattern.Matches(s.text, s.monitor)
	return types.NewBool(isMatch), err
}

func countMatches(s *regexpSearch) (datum, error) {
	count := int64(0)
	s.isGlobal = true
	err := s.visitMatches(func([]regex.Span) error {
		count++
		return nil
	})
	return types.NewInt(count), err
}

func findSubstring(s *regexpSearch) (datum, error) {
	match, _, err := s.findSpans()
	return s.getText(match), err
}

func findFirstGroup(s *regexpSearch) (datum, error) {
	_, group, err := s.findSpans()
	return s.getText(group), err
}

func findPosition(s *regexpSearch) (datum, error) {
	span, _, err := s.findSpans()
	if span.Start < 0 {
		return types.NewInt(0), err
	}
	return types.NewInt(int64(utf8.RuneCountInString(s.text[:span.Start]) + 1)), err
}

func findGroups(s *regexpSearch) (datum, error) {
	groups := types.Null
	err := s.visitMatches(func(spans []regex.Span) (err error) {
		groups, err = s.listGroups(spans)
		return err
	})
	return groups, err
}

// listMatches returns the groups of each match as the literal of an array, because arrays do not nest.
func listMatches(s *regexpSearch) (datum, error) {
	var literals []string
	err := s.visitMatches(func(spans []regex.Span) error {
		groups, err := s.listGroups(spans)
		if err != nil {
			return err
		}
		return s.addElement(&literals, types.FormatText(types.Text.Array(), groups, nil))
	})
	return newTextArray(literals), err
}

// splitByPattern ignores an empty match at either end of the text, or directly after another match.
func splitByPattern(s *regexpSearch) (datum, error) {
	var parts []string
	end := 0
	s.isGlobal = true
	err := s.visitMatches(func(spans []regex.Span) error {
		if match := spans[0]; match.Start < len(s.text) && match.End > end {
			part := s.text[end:match.Start]
			end = match.End
			return s.addElement(&parts, part)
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
		return cmp.Or(checkStringLength(len(result)), s.call.addWork(len(s.replacement)))
	})
	return types.NewString(string(result) + s.text[end:]), err
}

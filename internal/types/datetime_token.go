package types

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// tokenKind classifies a part of the text of a date, time or interval. The boundaries are PostgreSQL's,
// which decide what an irregular spelling means and whether it is valid.
type tokenKind uint8

const (
	tokenEnd      tokenKind = iota
	tokenInvalid            // A character that no token has.
	tokenNumber             // 20240229 or 1.5
	tokenClock              // 03:04:05.6
	tokenSigned             // -05:30 or - 1.5
	tokenWord               // February
	tokenCompound           // 2024-02-29, 29-Feb-2024 or Europe/Paris
)

func isLetter(character byte) bool { return (character|0x20)-'a' <= 'z'-'a' }

// skipDigitsAnd returns the index of the first character from start on that is neither a digit nor one of others.
func skipDigitsAnd(text string, start int, others string) int {
	for start < len(text) && (isDigit(text[start]) || strings.IndexByte(others, text[start]) >= 0) {
		start++
	}
	return start
}

// skipAlphanumericsAnd is skipDigitsAnd that also skips letters.
func skipAlphanumericsAnd(text string, start int, others string) int {
	for start = skipDigitsAnd(text, start, others); start < len(text) && isLetter(text[start]); {
		start = skipDigitsAnd(text, start+1, others)
	}
	return start
}

// cutToken returns the first token of text. White space and other punctuation only separate tokens.
func cutToken(text string) (kind tokenKind, token, rest string) {
	for ; text != ""; text = text[1:] {
		var length int
		switch first := text[0]; {
		case isDigit(first):
			kind, length = measureNumericToken(text)
		case isLetter(first):
			kind, length = measureAlphabeticToken(text)
		case first == '.':
			kind, length = tokenNumber, skipDigitsAnd(text, 1, "")
		case first == '+' || first == '-':
			start := len(text) - len(strings.TrimLeft(text[1:], " "))
			if kind, length = tokenSigned, skipDigitsAnd(text, start, ":.-"); length == start || !isDigit(text[start]) {
				kind = tokenInvalid
			}
		case isSpace(first) || first > ' ' && first <= '~':
			continue
		default:
			kind, length = tokenInvalid, 1
		}
		return kind, text[:length], text[length:]
	}
	return tokenEnd, "", ""
}

func getLastTokenKind(text string) (last tokenKind) {
	for kind, _, rest := cutToken(text); kind != tokenEnd; kind, _, rest = cutToken(rest) {
		last = kind
	}
	return last
}

func measureNumericToken(text string) (tokenKind, int) {
	end := skipDigitsAnd(text, 0, "")
	if end == len(text) {
		return tokenNumber, end
	}
	separator := text[end : end+1]
	switch separator {
	case ":":
		return tokenClock, skipDigitsAnd(text, end, ":.")
	case "-", "/", ".":
	default:
		return tokenNumber, end
	}
	switch secondEnd := skipDigitsAnd(text, end+1, ""); {
	case secondEnd == end+1:
		return tokenCompound, skipAlphanumericsAnd(text, secondEnd, separator)
	case strings.HasPrefix(text[secondEnd:], separator):
		return tokenCompound, skipDigitsAnd(text, secondEnd, separator)
	case separator == ".":
		return tokenNumber, secondEnd
	default:
		return tokenCompound, secondEnd
	}
}

func measureAlphabeticToken(text string) (tokenKind, int) {
	word, rest := cutLetters(text)
	if rest != "" && (strings.IndexByte("-/.", rest[0]) >= 0 || (rest[0] == '+' || isDigit(rest[0])) && !isDateTimeKeyword(word)) {
		return tokenCompound, skipAlphanumericsAnd(text, len(word), "+-/_.:")
	}
	return tokenWord, len(word)
}

var dateTimeKeywords = []string{"t", "d", "h", "m", "s", "y", "am", "pm", "ad", "bc", "at", "on", "dst", "now", "doy", "dow", "epoch", "today"}

// isDateTimeKeyword reports whether word ends before a digit, as in 1h30m. Any other starts a POSIX zone such as UTC3.
func isDateTimeKeyword(word string) bool {
	return slices.ContainsFunc(dateTimeKeywords, func(keyword string) bool { return strings.EqualFold(word, keyword) }) ||
		(findMonth(word) != 0 || isWeekday(word)) && customaryNamePattern.MatchString(word)
}

// customaryNamePattern tells the names of months and days that PostgreSQL knows from other prefixes, such as Satur.
var customaryNamePattern = regexp.MustCompile(`(?i)^(...|sept|tues|weds|thurs?|march|april|june|july|august|.*(day|ary|ber))$`)

// isNameOrAbbreviation reports whether word is at least the first three letters of name.
func isNameOrAbbreviation(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

// findMonth returns 0 if word names no month.
func findMonth(word string) time.Month {
	for month := time.January; month <= time.December; month++ {
		if isNameOrAbbreviation(word, month.String()) {
			return month
		}
	}
	return 0
}

func isWeekday(word string) bool {
	for weekday := time.Sunday; weekday <= time.Saturday; weekday++ {
		if isNameOrAbbreviation(word, weekday.String()) {
			return true
		}
	}
	return strings.EqualFold(word, "weds")
}

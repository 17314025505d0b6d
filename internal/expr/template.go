package expr

import (
	"strings"
	"unicode/utf8"
)

// templateToken is a keyword or one literal character in a template of to_char, to_date or to_number.
type templateToken struct {
	// keyword is in upper case, and empty for a literal.
	keyword string
	// text is the keyword as written, or the literal character.
	text     string
	isQuoted bool
	// prefix (FM or TM, in upper case) and suffix (TH, th or SP) modify a keyword for dates.
	prefix, suffix string
}

// templateSyntax lists each keyword before those that are its prefixes.
type templateSyntax struct{ prefixes, keywords, suffixes []string }

// tokenize splits template at keywords.
func (s templateSyntax) tokenize(template string) (tokens []templateToken) {
	for template != "" {
		var token templateToken
		token.prefix, _, template = cutKeyword(template, s.prefixes)
		if token.keyword, token.text, template = cutKeyword(template, s.keywords); token.keyword != "" {
			if _, suffix, rest := cutKeyword(template, s.suffixes); suffix != "sp" {
				token.suffix, template = suffix, rest
			}
			tokens = append(tokens, token)
		} else if template != "" {
			tokens, template = appendLiterals(tokens, template)
		}
	}
	return tokens
}

// cutKeyword consumes a keyword in upper or lower case. The names of days and months may also be capitalized.
func cutKeyword(template string, keywords []string) (keyword, text, rest string) {
	for _, keyword := range keywords {
		if !hasPrefixInAnyCase(template, keyword) {
			continue
		}
		switch text := template[:len(keyword)]; text {
		case keyword, strings.ToLower(keyword), "Day", "Dy", "Month", "Mon":
			return keyword, text, template[len(keyword):]
		}
	}
	return "", "", template
}

// appendLiterals consumes one character, or the characters between double quotes.
func appendLiterals(tokens []templateToken, template string) (_ []templateToken, rest string) {
	rest, isQuoted := strings.CutPrefix(template, `"`)
	for rest != "" && rest[0] != '"' {
		if len(rest) > 1 && rest[0] == '\\' && (isQuoted || rest[1] == '"') {
			rest = rest[1:]
		}
		next := skipCharacter(rest)
		tokens = append(tokens, templateToken{text: rest[:len(rest)-len(next)], isQuoted: isQuoted})
		if rest = next; !isQuoted {
			return tokens, rest
		}
	}
	return tokens, strings.TrimPrefix(rest, `"`)
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}

// startsWithAny reports whether the first byte of text is one of characters.
func startsWithAny(text, characters string) bool {
	return text != "" && strings.IndexByte(characters, text[0]) >= 0
}

func hasPrefixInAnyCase(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}

// getOrdinalSuffix returns the English suffix of a decimal number, in upper case if keyword is TH.
func getOrdinalSuffix(digits, keyword string) string {
	suffix := "th"
	if last := len(digits) - 1; digits[last] >= '1' && digits[last] <= '3' && (last == 0 || digits[last-1] != '1') {
		suffix = [...]string{"st", "nd", "rd"}[digits[last]-'1']
	}
	if keyword == "TH" {
		return strings.ToUpper(suffix)
	}
	return suffix
}

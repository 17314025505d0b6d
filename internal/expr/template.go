package expr

import (
	"strings"
	"unicode/utf8"
)

// templateToken is a keyword or literal text in a template of to_char or to_date.
type templateToken struct {
	// keyword is in upper case, and empty for literal text.
	keyword string
	// text is the keyword as written, or the literal text.
	text string
}

// tokenizeTemplate splits template at keywords, which it tries in order and matches in any case.
func tokenizeTemplate(template string, keywords []string) []templateToken {
	var tokens []templateToken
	for template != "" {
		var token templateToken
		token, template = cutTemplateToken(template, keywords)
		tokens = append(tokens, token)
	}
	return tokens
}

func cutTemplateToken(template string, keywords []string) (token templateToken, rest string) {
	for _, keyword := range keywords {
		if hasPrefixInAnyCase(template, keyword) {
			return templateToken{keyword: keyword, text: template[:len(keyword)]}, template[len(keyword):]
		}
	}
	if rest, isEscapedQuote := strings.CutPrefix(template, `\"`); isEscapedQuote {
		return templateToken{text: `"`}, rest
	}
	if quoted, isQuoted := strings.CutPrefix(template, `"`); isQuoted {
		token.text, rest, _ = strings.Cut(quoted, `"`)
		return token, rest
	}
	_, size := utf8.DecodeRuneInString(template)
	return templateToken{text: template[:size]}, template[size:]
}

func hasPrefixInAnyCase(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}

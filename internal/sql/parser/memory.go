package parser

import (
	"strings"

	"tessel/internal/types"
)

// The peak bytes, in libpg_query and then in the syntax tree and the plan, for each token of a kind and for each
// byte of text. They are upper bounds of measured lists of constants, rows, columns, operators, calls and casts.
const (
	memoryPerLiteral = 600
	memoryPerWord    = 900
	memoryPerSymbol  = 300
	memoryPerByte    = 8
)

// EstimateMemory returns the bytes that parsing and planning sql take. It accepts any text.
func EstimateMemory(sql string) int64 {
	size := memoryPerByte * int64(len(sql))
	for text := sql; text != ""; {
		length := measureSpace(text)
		if length == 0 {
			prefixLength := measureStringPrefix(text)
			tokenLength, isLiteral := measureToken(text[prefixLength:], prefixLength == 1 && text[0]|0x20 == 'e')
			switch length = prefixLength + tokenLength; {
			case isLiteral:
				size += memoryPerLiteral + estimateElementMemory(text[prefixLength:length])
			case isWordPart(text[0]) || text[0] == '"' || text[0] == '$':
				size += memoryPerWord
			case text[0] != ',' && text[0] != ')':
				size += memoryPerSymbol
			}
		}
		text = text[length:]
	}
	return size
}

// estimateElementMemory returns the bytes for decoding a literal that may be an array or a JSON document.
func estimateElementMemory(literal string) int64 {
	if content := strings.TrimLeft(literal, "'$"+whitespace); strings.HasPrefix(content, "{") || strings.HasPrefix(content, "[") {
		return types.EstimateParseMemory(types.JSONB, content)
	}
	return 0
}

package catalog

import (
	"slices"
	"strings"
)

// maxUntruncatedNameBytes is the length above which a name may be the start of a longer identifier in a text.
const maxUntruncatedNameBytes = 59

// mayMention reports whether text, which has results of listTexts, may name the object called name in the schema schemaName.
// Stored SQL qualifies each name that is not of PublicSchema.
func mayMention(text, schemaName, name string) bool {
	if schemaName != PublicSchema {
		isAny := func(string) bool { return true }
		return mayHaveIdentifier(text, name, isAny) && (IsTemporarySchema(schemaName) || mayHaveIdentifier(text, schemaName, isAny))
	}
	return mayHaveIdentifier(text, name, func(prefix string) bool {
		qualifier, isQualified := strings.CutSuffix(strings.TrimSuffix(prefix, `"`), ".")
		qualifier = strings.TrimSuffix(qualifier, `"`)
		return !isQualified || !endsWithIdentifier(qualifier) || strings.HasSuffix(qualifier, PublicSchema)
	})
}

// mayHaveIdentifier reports whether text may have name as a whole identifier, after a part of text that acceptsPrefix accepts.
func mayHaveIdentifier(text, name string, acceptsPrefix func(prefix string) bool) bool {
	if strings.ContainsAny(name, `'"`) || strings.Contains(text, "u&'") || strings.Contains(text, `u&"`) {
		return true // Quoting or escapes may have changed it.
	}
	name = strings.ToLower(name)
	for offset := 0; offset < len(text); offset++ {
		index := strings.Index(text[offset:], name)
		if index < 0 {
			break
		}
		offset += index
		prefix, end := text[:offset], offset+len(name)
		isStart := !endsWithIdentifier(prefix) || strings.HasSuffix(prefix[:offset-1], `\`)
		isEnd := end == len(text) || !endsWithIdentifier(text[:end+1]) || len(name) > maxUntruncatedNameBytes
		if isStart && isEnd && acceptsPrefix(prefix) {
			return true
		}
	}
	return false
}

// endsWithIdentifier reports whether the last byte of text, which is in lower case, is a letter, a digit or an underscore of ASCII.
func endsWithIdentifier(text string) bool {
	return text != "" && strings.IndexByte("abcdefghijklmnopqrstuvwxyz0123456789_", text[len(text)-1]) >= 0
}

// ListMentioning returns the tables, views and types whose SQL may contain one of names, in any schema. They are sorted by ID.
func (s *Snapshot) ListMentioning(names []string) []*Relation {
	if len(names) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.ListObjects(), func(relation *Relation) bool {
		text := strings.Join(relation.listTexts(), "\x00")
		return text == "" || !slices.ContainsFunc(names, func(name string) bool {
			return mayHaveIdentifier(text, name, func(string) bool { return true })
		})
	})
}

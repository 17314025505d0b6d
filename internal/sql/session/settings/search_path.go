package settings

import (
	"errors"
	"regexp"
	"strings"
)

var pathElementPattern = regexp.MustCompile(`^\s*("(?:[^"]|"")*"|[^\s",]+)\s*(?:,|$)`)

func applySearchPath(values *Values, text string) (string, error) {
	values.SearchPath = nil
	for rest := strings.TrimSpace(text); rest != ""; {
		match := pathElementPattern.FindStringSubmatch(rest)
		if match == nil {
			return "", errors.New("expected a comma-separated list of schemas")
		}
		name := strings.ToLower(match[1])
		if match[1][0] == '"' {
			name = strings.ReplaceAll(match[1][1:len(match[1])-1], `""`, `"`)
		}
		values.SearchPath, rest = append(values.SearchPath, name), rest[len(match[0]):]
	}
	return text, nil
}

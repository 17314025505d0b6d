package keys

import "regexp"

// formattedKeyPattern matches the result of Format for a key with more than a table prefix.
var formattedKeyPattern = regexp.MustCompile(`\B(/\d+)/(?:[0-9a-f]{2})+\b`)

// Redact removes the column values from each result of Format in text, and keeps the table IDs.
func Redact(text string) string { return formattedKeyPattern.ReplaceAllString(text, "$1/[redacted]") }

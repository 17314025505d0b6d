package server

import (
	"fmt"
	"io"
	"log/slog"

	"tessel/internal/keys"
)

// The formats of a log. Each has one record in a line.
const (
	TextLogFormat = "text"
	JSONLogFormat = "json"
)

// NewLogger returns the logger of a node. Errors name the keys that they concern, and keys hold
// row values, so it redacts every key.
func NewLogger(output io.Writer, level slog.Level, format string) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: redactAttribute}
	switch format {
	case TextLogFormat:
		return slog.New(slog.NewTextHandler(output, options)), nil
	case JSONLogFormat:
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("the log format is %q, but must be %s or %s", format, TextLogFormat, JSONLogFormat)
	}
}

// redactAttribute turns any other value than a number or a time into text, since JSON would show its fields.
func redactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if kind := attribute.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		attribute.Value = slog.StringValue(keys.Redact(attribute.Value.String()))
	}
	return attribute
}

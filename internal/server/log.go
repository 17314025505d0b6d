package server

import (
	"io"
	"log/slog"

	"tessel/internal/keys"
)

// NewLogger returns the logger of a node. Errors name the keys that they concern, and keys hold
// row values, so it redacts every key.
func NewLogger(output io.Writer, level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: redactAttribute}))
}

func redactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if kind := attribute.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		text := attribute.Value.String()
		if redacted := keys.Redact(text); redacted != text {
			attribute.Value = slog.StringValue(redacted)
		}
	}
	return attribute
}

package storage

import (
	"context"
	"fmt"
	"log/slog"
)

// Logger adapts slog to pebble.Logger.
type Logger struct{ Destination *slog.Logger }

// Infof logs at the debug level, because such messages are written per file or per region.
func (l Logger) Infof(format string, values ...any) { l.logf(slog.LevelDebug, format, values...) }

// Errorf logs at the error level.
func (l Logger) Errorf(format string, values ...any) { l.logf(slog.LevelError, format, values...) }

// Fatalf panics.
func (Logger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

func (l Logger) logf(level slog.Level, format string, values ...any) {
	if l.Destination.Enabled(context.Background(), level) {
		l.Destination.Log(context.Background(), level, fmt.Sprintf(format, values...))
	}
}

package replication

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to the loggers of Pebble and Raft. Their informational messages are
// written per file or per region, so they are logged at the debug level.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) logf(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, values...))
	}
}

func (libraryLogger) Debug(...any)                       {}
func (libraryLogger) Debugf(string, ...any)              {}
func (l libraryLogger) Info(v ...any)                    { l.Infof("%v", v) }
func (l libraryLogger) Infof(format string, v ...any)    { l.logf(slog.LevelDebug, format, v...) }
func (l libraryLogger) Warning(v ...any)                 { l.Infof("%v", v) }
func (l libraryLogger) Warningf(format string, v ...any) { l.Infof(format, v...) }
func (l libraryLogger) Error(v ...any)                   { l.Errorf("%v", v) }
func (l libraryLogger) Errorf(format string, v ...any)   { l.logf(slog.LevelError, format, v...) }
func (libraryLogger) Fatal(v ...any)                     { panic(fmt.Sprint(v...)) }
func (libraryLogger) Fatalf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
func (l libraryLogger) Panic(v ...any)                   { l.Fatal(v...) }
func (l libraryLogger) Panicf(format string, v ...any)   { l.Fatalf(format, v...) }

package replication

import (
	"fmt"

	"tessel/internal/storage"
)

// raftLogger adds the methods that raft.Logger has beyond those of pebble.Logger.
type raftLogger struct{ storage.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (l raftLogger) Info(v ...any)                    { l.Infof("%v", v) }
func (l raftLogger) Warning(v ...any)                 { l.Infof("%v", v) }
func (l raftLogger) Warningf(format string, v ...any) { l.Infof(format, v...) }
func (l raftLogger) Error(v ...any)                   { l.Errorf("%v", v) }
func (raftLogger) Fatal(v ...any)                     { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panic(v ...any)                   { l.Fatal(v...) }
func (l raftLogger) Panicf(format string, v ...any)   { l.Fatalf(format, v...) }

package main

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interruptingWriter calls cancel when a command prints its summary.
type interruptingWriter struct{ cancel context.CancelFunc }

func (w interruptingWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("relations as of")) {
		w.cancel()
		time.Sleep(100 * time.Millisecond) // The driver reacts to a cancellation in another goroutine.
	}
	return len(line), nil
}

func TestRestoreInterruptedAfterItsCommitReportsSuccess(t *testing.T) {
	t.Parallel()
	cluster, location := startProcessCluster(t, 1, 3), t.TempDir()
	require.NoError(t, cluster.runSQL("CREATE TABLE notes AS SELECT 1 AS id"))
	requireSuccess(t, cluster.withURL("backup create", location)...)
	// A driver that has already received the result ignores a cancellation, so one round may not show the difference.
	for range 10 {
		require.NoError(t, cluster.runSQL("DROP TABLE notes"))
		ctx, cancel := context.WithCancel(t.Context())
		command := newRootCommand()
		command.SetArgs(cluster.withURL("backup restore", location))
		command.SetOut(interruptingWriter{cancel})
		require.NoError(t, command.ExecuteContext(ctx))
		require.Error(t, ctx.Err())
		require.Equal(t, "1", cluster.queryText("SELECT count(*) FROM notes"))
	}
}

package memory_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestWaitingCopyStreamsDoNotStallOtherStatements(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE documents (body text); SET statement_timeout = '1s'")
		// The pool has four admissions, and each stream buffers enough to need one.
		for range 4 {
			// PgConn.CopyFrom can wait for the server in a sync.Mutex, which stops the simulated clock.
			frontend := f.Connect("gateway-1").PgConn().Frontend()
			frontend.Send(&pgproto3.Query{String: "COPY documents FROM STDIN"})
			frontend.Send(&pgproto3.CopyData{Data: []byte(strings.Repeat(strings.Repeat("x", 2100)+"\n", 1100))})
			require.NoError(t, frontend.Flush())
		}
		time.Sleep(time.Second) // The simulated clock advances once all streams wait for their clients.
		f.First.RequireResult("SELECT max(rank) FROM (SELECT rank() OVER (ORDER BY md5(i::text)) FROM generate_series(1, 50000) i) ranked", "50000")
	})
}

package gateway_test

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// copyFrom replaces pgx's CopyFrom, which can wait for a mutex and so stop a virtual clock.
func (c client) copyFrom(sql string, data []byte) {
	c.t.Helper()
	responses := c.listResponses(newQuery(sql), &pgproto3.CopyData{Data: data}, &pgproto3.CopyDone{})
	require.Len(c.t, responses, 1)
	require.Regexp(c.t, `^COPY \d+$`, responses[0])
}

func TestCopyReadsTheRegclassValuesThatItWrites(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		// The name has the length of a binary object ID.
		f.first.run(`CREATE TABLE logs (relation regclass, relations regclass[]); CREATE TABLE "A, b" ()`)
		for _, rows := range []string{"('logs', NULL)", `('"A, b"', '{logs,NULL,tessel.nodes}'), ('7', '{}')`} {
			for _, format := range []string{"binary", "text", "csv"} {
				f.first.run("TRUNCATE logs; INSERT INTO logs VALUES " + rows)
				const listRows = "SELECT * FROM logs ORDER BY relation::oid"
				expected := f.first.run(listRows)
				var data bytes.Buffer
				_, err := f.first.PgConn().CopyTo(t.Context(), &data, "COPY logs TO STDOUT (FORMAT "+format+")")
				require.NoError(t, err)
				f.first.run("TRUNCATE logs")
				f.first.copyFrom("COPY logs FROM STDIN (FORMAT "+format+")", data.Bytes())
				f.first.requireResult(listRows, expected)
			}
		}
	})
}

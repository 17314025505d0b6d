package gateway_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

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
				_, err = f.first.PgConn().CopyFrom(t.Context(), &data, "COPY logs FROM STDIN (FORMAT "+format+")")
				require.NoError(t, err)
				f.first.requireResult(listRows, expected)
			}
		}
	})
}

package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestCopyReadsTheRegclassValuesThatItWrites(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// The name has the length of a binary object ID.
		f.First.Run(`CREATE TABLE logs (relation regclass, relations regclass[]); CREATE TABLE "A, b" ()`)
		for _, rows := range []string{"('logs', NULL)", `('"A, b"', '{logs,NULL,tessel.nodes}'), ('7', '{}')`} {
			for _, format := range []string{"binary", "text", "csv"} {
				f.First.Run("TRUNCATE logs; INSERT INTO logs VALUES " + rows)
				const listRows = "SELECT * FROM logs ORDER BY relation::oid"
				expected := f.First.Run(listRows)
				var data bytes.Buffer
				_, err := f.First.PgConn().CopyTo(t.Context(), &data, "COPY logs TO STDOUT (FORMAT "+format+")")
				require.NoError(t, err)
				f.First.Run("TRUNCATE logs")
				f.First.CopyInto("COPY logs FROM STDIN (FORMAT "+format+")", data.Bytes())
				f.First.RequireResult(listRows, expected)
			}
		}
	})
}

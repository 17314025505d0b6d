package memory_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
)

// K1470: an open transaction stayed charged for the buffers of its last import, so a few of them filled the pool.
func TestFinishedImportsReturnTheirMemory(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const importCount = 16
		const insert = "INSERT INTO lines SELECT %d, line, repeat('x', 10000) FROM generate_series(1, %d) line"
		f.First.Run("CREATE TABLE lines (id int, line int, memo text, PRIMARY KEY (id, line))")
		f.EditConfig("gateway-1", func(config *server.Config) { config.MemoryLimit = 128 << 20 })
		f.Restart("gateway-1")
		var importers []harness.Client
		for id := range importCount {
			importers = append(importers, harness.Client{Conn: f.Connect("gateway-1"), T: t})
			pending := importers[id].Send("SET tessel.staging_threshold = '256kB'; BEGIN; " + fmt.Sprintf(insert, id, 40))
			require.Equal(t, "INSERT 0 40", pending.GetResult(), "import %d", id)
		}
		other := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		require.Equal(t, "INSERT 0 250", other.Send(fmt.Sprintf(insert, importCount, 250)).GetResult())
		for _, importer := range importers {
			importer.Run("COMMIT")
		}
		other.RequireResult("SELECT count(*) FROM lines", fmt.Sprint(importCount*40+250))
	})
}

package memory_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
)

func TestLargeCommitsThatFitOneByOneAllSucceed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE documents (id int PRIMARY KEY, body text)")
		// Together they have twice the 53 MB that a store's locks may take.
		writers := make([]harness.Client, 6)
		for i := range writers {
			writers[i] = harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", i%2+1)), T: t}
			writers[i].Run(fmt.Sprintf("BEGIN; INSERT INTO documents SELECT %d + i, repeat('x', 500000) FROM generate_series(1, 36) i", 100*i))
		}
		var commits sync.WaitGroup
		for _, writer := range writers {
			commits.Go(func() {
				_, err := writer.Exec(t.Context(), "COMMIT")
				assert.NoError(t, err)
			})
		}
		commits.Wait()
		f.First.RequireResult("SELECT count(*) FROM documents", "216")
	})
}

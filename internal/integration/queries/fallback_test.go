package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/sqlerror"
)

// countAttributes has a fallback that scans attributes for each outer row that the appended condition selects. Only the ID 1000 fails.
const countAttributes = "SELECT sum((SELECT count(*) FROM attributes a WHERE a.name = o.id AND a.value::int > 0)) FROM attributes o WHERE "

// createSlowAttributes makes the scans for all rows take 100 s.
func createSlowAttributes(f harness.Fixture) {
	f.First.Run(`CREATE TABLE attributes (id int PRIMARY KEY, name int, value text);
		INSERT INTO attributes SELECT i, i, CASE i WHEN 1000 THEN 'none' ELSE '1' END FROM generate_series(1, 1000) i; ANALYZE`)
	f.Network.SetDelay(func(string, string) time.Duration { return 50 * time.Millisecond })
}

func TestSlowFallbackDelaysAnErrorBySeconds(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createSlowAttributes(f)
		f.First.RequireResult(countAttributes+"o.id % 100 = 1", "10")
		startTime := time.Now()
		f.First.RequireError(countAttributes+"o.id > 0", sqlerror.InvalidTextRepresentation)
		require.Less(t, time.Since(startTime), 20*time.Second)
	})
}

func TestSlowSubqueryDoesNotFailForAnUnneededRow(t *testing.T) {
	if knownbug.ExpectFailure(t, "K138", "invalid input syntax") {
		return
	}
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		createSlowAttributes(f)
		f.First.RequireResult(countAttributes+"o.id % 1000 > 0", "999")
	})
}

package ddl_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
)

func TestConcurrentSchemaChangesDoNotWaitInACycle(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE staging (id int PRIMARY KEY); CREATE SEQUENCE numbers")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var jobs errgroup.Group
		for i, statement := range []string{
			"ALTER TABLE accounts ALTER balance SET DEFAULT %d",
			"CREATE TABLE report_%d (id int PRIMARY KEY)",
			"CREATE VIEW summary_%d AS SELECT 1",
			"SELECT setval('numbers', 1 + %d)",
			"TRUNCATE staging; INSERT INTO staging VALUES (%d)",
			"INSERT INTO accounts VALUES (10 + %d, 1)",
		} {
			connection := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", i%2+1)), T: t}
			connection.Run("SET statement_timeout = '9s'")
			jobs.Go(func() (err error) {
				for step := 0; step < 10 && err == nil; step++ {
					err = connection.SendAndSleep(fmt.Sprintf(statement, step), 0)()
				}
				return err
			})
		}
		require.NoError(t, jobs.Wait())
	})
}

package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// A table with largeColumns is estimated at 2 MB. The gateway's pool has 161 MB, so the catalog has room for 26 such tables.
var largeColumns = fmt.Sprintf("(id int, body text DEFAULT '%s')", strings.Repeat("x", 1_000_000))

// formatPartitions returns the statements that create the partitions of notes from firstID to before endID.
func formatPartitions(persistence string, firstID, endID int) (sql string) {
	for id := firstID; id < endID; id++ {
		sql += fmt.Sprintf("CREATE %s TABLE notes_%d PARTITION OF notes FOR VALUES FROM (%[2]d) TO (%d);", persistence, id, id+1)
	}
	return sql
}

func TestTemporaryDefinitionsLeaveRoomForOthers(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann")
		ann := f.ConnectAs("ann")
		ann.Run("CREATE TEMP TABLE notes " + largeColumns + " PARTITION BY RANGE (id);" + formatPartitions("TEMP", 0, 12))
		ann.RequireError(formatPartitions("TEMP", 12, 13), sqlerror.ProgramLimitExceeded)
		f.First.Run("CREATE TABLE drafts " + largeColumns)
		ann.Run("DROP TABLE notes_0;" + formatPartitions("TEMP", 12, 13))
	})
}

func TestCatalogAtItsLimitCanOnlyShrink(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes " + largeColumns + " PARTITION BY RANGE (id);" + formatPartitions("", 0, 24))
		// Each of two transactions fits by itself.
		f.Second.Run("BEGIN; CREATE TABLE drafts " + largeColumns)
		f.First.Run(formatPartitions("", 24, 25))
		f.Second.RequireError("COMMIT", sqlerror.ProgramLimitExceeded)
		f.Second.RequireError(formatPartitions("", 25, 26), sqlerror.ProgramLimitExceeded)
		f.Second.Run("INSERT INTO notes VALUES (1, ''); TRUNCATE notes_1; DROP TABLE notes_0")
		f.Second.Run(formatPartitions("", 25, 26))
	})
}

func TestStatementThatMultipliesADefinitionIsRefusedEarly(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(fmt.Sprintf("CREATE DOMAIN body AS text DEFAULT '%s'", strings.Repeat("x", 1_000_000)))
		var columns []string
		for i := range 1000 {
			columns = append(columns, fmt.Sprintf("body_%d body", i))
		}
		f.First.RequireError("CREATE TABLE notes (day date, body body) PARTITION BY RANGE (day) WITH (partition_interval = '1 day', partition_premake = 1000)",
			sqlerror.ProgramLimitExceeded)
		_, err := f.First.Exec(t.Context(), "CREATE TABLE notes ("+strings.Join(columns, ", ")+")")
		require.Equal(t, sqlerror.ProgramLimitExceeded, harness.GetCode(err))
		require.ErrorContains(t, err, "definition of notes")
	})
}

func TestUncommittedDefinitionsAreCharged(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes " + largeColumns)
		// The write buffer keeps a value of 1 MB for each savepoint, and the savepoint 2 MB more.
		var err error
		f.First.Run("BEGIN")
		for i := 0; i < 70 && err == nil; i++ {
			_, err = f.First.Exec(t.Context(), fmt.Sprintf("SAVEPOINT earlier; COMMENT ON TABLE notes IS '%d'", i))
		}
		require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
		f.First.Run("ROLLBACK; BEGIN")
		f.First.Run(strings.Repeat("COMMENT ON TABLE notes IS 'first'; COMMENT ON TABLE notes IS 'second';", 45) + "COMMIT")
	})
}

func TestDroppedDefinitionsOfOpenTransactionsAreBounded(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		create := "CREATE TABLE notes " + largeColumns + " PARTITION BY RANGE (id);" + formatPartitions("", 0, 14)
		var readers []harness.Client
		for range 2 {
			reader := harness.Client{Conn: f.Connect("gateway-1"), T: t}
			f.First.Run(create)
			reader.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts")
			f.First.Run("DROP TABLE notes")
			readers = append(readers, reader)
		}
		f.First.RequireError(create, sqlerror.OutOfMemory)
		readers[0].Run("COMMIT")
		f.First.Run(create)
	})
}

func TestTemporaryDefinitionsDoNotCountAgainstPermanentOnes(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes " + largeColumns + " PARTITION BY RANGE (id);" + formatPartitions("", 0, 22))
		f.Second.Run("CREATE TEMP TABLE first " + largeColumns + "; CREATE TEMP TABLE second " + largeColumns + "; CREATE TEMP TABLE third " + largeColumns)
		f.Second.RequireError("CREATE TEMP TABLE fourth "+largeColumns, sqlerror.ProgramLimitExceeded)
		f.First.Run(formatPartitions("", 22, 25))
		f.First.RequireError(formatPartitions("", 25, 26), sqlerror.ProgramLimitExceeded)
	})
}

func TestPartitionPolicyContinuesAtTheLimitOfTheCatalog(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes " + largeColumns + " PARTITION BY RANGE (id);" + formatPartitions("", 0, 22))
		f.First.Run("CREATE TABLE payments " + strings.Replace(largeColumns, "id int", "at timestamptz DEFAULT now()", 1) +
			" PARTITION BY RANGE (at) WITH (partition_interval = '10 seconds', partition_premake = 1)")
		f.First.RequireError(formatPartitions("", 22, 23), sqlerror.ProgramLimitExceeded)
		time.Sleep(25 * time.Second)
		f.First.Run("INSERT INTO payments DEFAULT VALUES")
	})
}

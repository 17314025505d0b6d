package harness

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func (f Fixture) VerifyReplicas(repairs bool, expected sqlerror.Code) (notices string) {
	f.First.T.Helper()
	return f.CollectNotices(fmt.Sprintf("CALL tessel.verify_replicas(%t)", repairs), expected)
}

// DifferingRegionPattern captures the ID of a region from the notices of a verification.
var DifferingRegionPattern = regexp.MustCompile(`region (\d+): the replicas differ`)

// FindDisputedRegion verifies the replicas, and returns the ID of the first region in which they differ.
func (f Fixture) FindDisputedRegion() (regionID string) {
	f.First.T.Helper()
	notices := f.VerifyReplicas(false, sqlerror.DataCorrupted)
	match := DifferingRegionPattern.FindStringSubmatch(notices)
	require.NotNil(f.First.T, match, notices)
	return match[1]
}

func (f Fixture) RepairRegion(regionID, sourceName string, expected sqlerror.Code) (notices string) {
	f.First.T.Helper()
	return f.CollectNotices(fmt.Sprintf("CALL tessel.repair_region(%s, '%s')", regionID, sourceName), expected)
}

// RepairDisputedRegion repairs the only region whose replicas differ.
func (f Fixture) RepairDisputedRegion(sourceName string) {
	f.First.T.Helper()
	f.RepairRegion(f.FindDisputedRegion(), sourceName, sqlerror.SuccessfulCompletion)
	f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
}

// CollectNotices returns the notices of a statement, which must end with the expected code.
func (f Fixture) CollectNotices(sql string, expected sqlerror.Code) string {
	t := f.First.T
	t.Helper()
	var notices strings.Builder
	config := f.NewConnConfig("gateway-1")
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices.WriteString(notice.Message + "\n") }
	connection, err := pgx.ConnectConfig(context.Background(), config)
	require.NoError(t, err)
	_, err = connection.Exec(context.Background(), sql)
	require.Equal(t, expected, GetCode(err), "%v\n%s", err, &notices)
	require.NoError(t, connection.Close(context.Background()))
	return notices.String()
}

// DamageRows replaces the note of account 7 on the disk of a store.
func (f Fixture) DamageRows(storeName, replacement string) {
	f.Stop(storeName)
	testcluster.DamageRows(f.First.T, f.GetDisk(storeName), "/data", "original", replacement)
	f.Restart(storeName)
	time.Sleep(5 * time.Second)
}

func RunVerifyTest(t *testing.T, storeCount int, test func(*testing.T, Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: storeCount, Retention: 2 * time.Second})
		f.First.Run(WideAccounts)
		time.Sleep(30 * time.Second) // A later sample for the statistics would copy the note into the catalog.
		f.First.Run("UPDATE accounts SET note = 'original' WHERE id = 7")
		time.Sleep(10 * time.Second)
		test(t, f)
	})
}

// TransferTableLeader makes a store lead the last region of a table.
func (f Fixture) TransferTableLeader(table, storeName string) {
	regionID := f.First.Run("SELECT max(region_id) FROM tessel.regions WHERE table_name = '" + table + "'")
	f.First.Run("CALL tessel.transfer_leader(" + regionID + ", '" + storeName + "')")
	time.Sleep(time.Second)
}

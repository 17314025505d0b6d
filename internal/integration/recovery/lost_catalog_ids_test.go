package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runAfterCatalogLoss runs test once the catalog has resumed without the writes of lostStatements. The table events has lost none.
func runAfterCatalogLoss(t *testing.T, lostStatements []string, test func(*testing.T, harness.Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
		f.First.Run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
		catalogNames := separateEventsFromCatalog(f)
		names, oldDisks := append(f.ListNames("store"), "meta-1", "gateway-1", "gateway-2"), map[string]*vfs.MemFS{}
		for _, name := range []string{"meta-1", catalogNames[1], catalogNames[2]} {
			oldDisks[name] = f.CopyDisk(name)
		}
		for _, sql := range lostStatements {
			f.First.Run(sql)
		}
		time.Sleep(time.Second)
		for _, name := range names {
			f.Crash(name)
		}
		for name, disk := range oldDisks {
			f.ReplaceDisk(name, disk)
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == catalogNames[0] }) {
			f.Restart(name)
		}
		time.Sleep(7 * time.Second)
		f.AbandonStore(catalogNames[0])
		time.Sleep(15 * time.Second)
		test(t, harness.Client{Conn: f.Connect("gateway-1"), T: t})
	})
}

// separateEventsFromCatalog moves the table events until it shares no store with the catalog, and returns the catalog's stores.
func separateEventsFromCatalog(f harness.Fixture) []string {
	for {
		time.Sleep(time.Second)
		regions := strings.Fields(f.First.Run("SELECT array_to_string(replica_nodes, ',') FROM tessel.regions ORDER BY region_id"))
		catalogNames := strings.Split(regions[0], ",")
		if !slices.ContainsFunc(catalogNames, func(name string) bool { return strings.Contains(regions[1], name) }) {
			return catalogNames
		}
		f.First.Run("CALL tessel.move_region(" + f.First.Run("SELECT max(region_id) FROM tessel.regions") + ")")
	}
}

func TestResumedCatalogReusesNoLostID(t *testing.T) {
	runAfterCatalogLoss(t, []string{
		"CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1)",
		"ALTER TABLE events ADD note text; INSERT INTO events VALUES (1, 'abc')",
		strings.Repeat("ALTER TABLE events ADD unused int; ALTER TABLE events DROP unused; ", 99) + "ALTER TABLE events ADD tag text",
		"UPDATE events SET tag = 'abc'",
	}, func(t *testing.T, c harness.Client) {
		c.RequireError("TABLE salaries", "42P01")
		assert.Equal(t, "0", c.Run("CREATE TABLE comments (id int PRIMARY KEY); SELECT count(*) FROM comments"))
		assert.Equal(t, "1|0", c.Run("ALTER TABLE events ADD fee numeric DEFAULT 0; TABLE events"))
		c.RequireResult("INSERT INTO events VALUES (2); SELECT sum(number) FROM events", "3")
	})
}

func TestResumedCatalogRepeatsNoSequenceValue(t *testing.T) {
	const insert = "INSERT INTO events VALUES (nextval('numbers'))"
	runAfterCatalogLoss(t, []string{insert}, func(_ *testing.T, c harness.Client) {
		c.RequireError(insert, sqlerror.ObjectNotInPrerequisiteState)
		c.Run("BEGIN; SELECT setval('numbers', 1000); ROLLBACK")
		c.RequireError(insert, sqlerror.ObjectNotInPrerequisiteState)
		c.Run("SELECT setval('numbers', max(number)) FROM events")
		c.RequireResult(insert+"; SELECT count(*), count(DISTINCT number) FROM events", "2|2")
	})
}

// loseCatalogWritesBesideGateways restarts the catalog without the writes of change, and returns the function that lets it resume.
func loseCatalogWritesBesideGateways(f harness.Fixture, t *testing.T, change func()) (resume func()) {
	catalogNames := separateEventsFromCatalog(f)
	// After a later heartbeat, meta would refuse the copies.
	f.Network.Partition(catalogNames[1:], []string{"meta-1"})
	oldDisks := []*vfs.MemFS{f.CopyDisk(catalogNames[1]), f.CopyDisk(catalogNames[2])}
	change()
	for _, name := range catalogNames {
		f.Crash(name)
	}
	f.Network.Heal()
	for i, disk := range oldDisks {
		f.ReplaceDisk(catalogNames[i+1], disk)
		f.Restart(catalogNames[i+1])
	}
	time.Sleep(7 * time.Second)
	return func() {
		_, err := f.Abandon(catalogNames[0])
		require.NoError(t, err)
	}
}

func TestResumedCatalogRepeatsNoSequenceValueOfARunningGateway(t *testing.T) {
	// This exhausts the first block.
	const insert = "INSERT INTO events SELECT nextval('numbers') FROM generate_series(1, 32)"
	for name, test := range map[string]func(f harness.Fixture, resume func()){
		"idle": func(f harness.Fixture, resume func()) {
			resume()
			time.Sleep(15 * time.Second)
		},
		"waiting for a block": func(f harness.Fixture, resume func()) {
			const takeMany = "INSERT INTO events SELECT nextval('numbers') FROM generate_series(1, 1000)"
			waits := []func() error{f.First.SendAndSleep(takeMany, 0), f.Second.SendAndSleep(takeMany, time.Second)}
			resume()
			for _, wait := range waits {
				// Its snapshot is from before the loss.
				assert.Contains(f.First.T, []sqlerror.Code{sqlerror.ObjectNotInPrerequisiteState, sqlerror.SnapshotTooOld}, harness.GetCode(wait()))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
				f.First.Run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
				insertOnBoth := func() {
					f.First.Run(insert)
					f.Second.Run(insert)
				}
				test(f, loseCatalogWritesBesideGateways(f, t, insertOnBoth))
				f.AcceptDataLoss()
				f.Second.RequireError(insert, sqlerror.ObjectNotInPrerequisiteState)
				f.First.Run("SELECT setval('numbers', max(number)) FROM events")
				for range 5 {
					insertOnBoth()
				}
				require.Equal(t, "0", f.First.Run("SELECT count(*) - count(DISTINCT number) FROM events"), "values are repeated")
			})
		})
	}
}

func TestSetvalDeterminesTheNextValueAfterTheCatalogResumes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
		f.First.Run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
		loseCatalogWritesBesideGateways(f, t, func() { f.Second.Run("SELECT nextval('numbers') FROM generate_series(1, 40)") })()
		time.Sleep(15 * time.Second)
		f.First.Run("SELECT setval('numbers', 1, false)")
		f.First.RequireResult("SELECT nextval('numbers')", "1")
		f.Second.RequireResult("CREATE SEQUENCE invoices; SELECT nextval('invoices') FROM generate_series(1, 2)", "1\n2")
	})
}

func TestResumedCatalogCollectsTableThatWasUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, Retention: 8 * time.Second})
		f.First.Run("CREATE TABLE events (number int); INSERT INTO events VALUES (1)")
		catalogNames := separateEventsFromCatalog(f)
		tableNames := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return slices.Contains(catalogNames, name) })
		f.First.Run("DROP TABLE events")
		for _, name := range tableNames {
			f.Crash(name)
		}
		time.Sleep(90 * time.Second)
		f.Crash(catalogNames[0])
		f.CyclePower(catalogNames[1:]...)
		time.Sleep(7 * time.Second)
		f.CyclePower(tableNames...)
		time.Sleep(time.Second)
		f.AbandonStore(catalogNames[0])
		time.Sleep(2 * time.Minute)
		f.First.RequireResult("SELECT count(*) FROM tessel.regions", "1")
	})
}

func TestLostTruncationDeletesNoLaterRow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, Retention: 20 * time.Second})
		f.First.Run("CREATE TABLE events (number int); INSERT INTO events VALUES (1)")
		loseCatalogWritesBesideGateways(f, t, func() {
			f.First.Run("TRUNCATE events")
			time.Sleep(time.Second)
		})()
		f.AcceptDataLoss()
		f.First.Run("INSERT INTO events VALUES (2)")
		time.Sleep(time.Minute)
		f.First.RequireResult("SELECT sum(number) FROM events", "3")
	})
}

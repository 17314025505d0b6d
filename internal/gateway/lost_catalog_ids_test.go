package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runAfterCatalogLoss runs test once the catalog has resumed without the writes of lostStatements. The table events has lost none.
func runAfterCatalogLoss(t *testing.T, lostStatements []string, test func(*testing.T, client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
		f.first.run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
		catalogNames := f.separateEventsFromCatalog()
		names, oldDisks := append(f.ListNames("store"), "meta-1", "gateway-1", "gateway-2"), map[string]*vfs.MemFS{}
		for _, name := range []string{"meta-1", catalogNames[1], catalogNames[2]} {
			oldDisks[name] = f.CopyDisk(name)
		}
		for _, sql := range lostStatements {
			f.first.run(sql)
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
		f.abandonStore(catalogNames[0])
		time.Sleep(15 * time.Second)
		test(t, client{f.Connect("gateway-1"), t})
	})
}

// separateEventsFromCatalog moves the table events until it shares no store with the catalog, and returns the catalog's stores.
func (f fixture) separateEventsFromCatalog() []string {
	for {
		time.Sleep(time.Second)
		regions := strings.Fields(f.first.run("SELECT array_to_string(replica_nodes, ',') FROM tessel.regions ORDER BY region_id"))
		catalogNames := strings.Split(regions[0], ",")
		if !slices.ContainsFunc(catalogNames, func(name string) bool { return strings.Contains(regions[1], name) }) {
			return catalogNames
		}
		f.first.run("CALL tessel.move_region(" + f.first.run("SELECT max(region_id) FROM tessel.regions") + ")")
	}
}

func TestResumedCatalogReusesNoLostID(t *testing.T) {
	runAfterCatalogLoss(t, []string{
		"CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1)",
		"ALTER TABLE events ADD note text; INSERT INTO events VALUES (1, 'abc')",
		strings.Repeat("ALTER TABLE events ADD unused int; ALTER TABLE events DROP unused; ", 99) + "ALTER TABLE events ADD tag text",
		"UPDATE events SET tag = 'abc'",
	}, func(t *testing.T, c client) {
		c.requireError("TABLE salaries", "42P01")
		assert.Equal(t, "0", c.run("CREATE TABLE comments (id int PRIMARY KEY); SELECT count(*) FROM comments"))
		assert.Equal(t, "1|0", c.run("ALTER TABLE events ADD fee numeric DEFAULT 0; TABLE events"))
		c.requireResult("INSERT INTO events VALUES (2); SELECT sum(number) FROM events", "3")
	})
}

func TestResumedCatalogRepeatsNoSequenceValue(t *testing.T) {
	const insert = "INSERT INTO events VALUES (nextval('numbers'))"
	runAfterCatalogLoss(t, []string{insert}, func(_ *testing.T, c client) {
		c.requireError(insert, sqlerror.ObjectNotInPrerequisiteState)
		c.run("BEGIN; SELECT setval('numbers', 1000); ROLLBACK")
		c.requireError(insert, sqlerror.ObjectNotInPrerequisiteState)
		c.run("SELECT setval('numbers', max(number)) FROM events")
		c.requireResult(insert+"; SELECT count(*), count(DISTINCT number) FROM events", "2|2")
	})
}

// loseCatalogWritesBesideGateways restarts the catalog without the writes of change, and returns the function that lets it resume.
func (f fixture) loseCatalogWritesBesideGateways(t *testing.T, change func()) (resume func()) {
	catalogNames := f.separateEventsFromCatalog()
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
	for name, test := range map[string]func(f fixture, resume func()){
		"idle": func(f fixture, resume func()) {
			resume()
			time.Sleep(15 * time.Second)
		},
		"waiting for a block": func(f fixture, resume func()) {
			const takeMany = "INSERT INTO events SELECT nextval('numbers') FROM generate_series(1, 1000)"
			waits := []func() error{f.first.sendAndSleep(takeMany, 0), f.second.sendAndSleep(takeMany, time.Second)}
			resume()
			for _, wait := range waits {
				// Its snapshot is from before the loss.
				assert.Contains(f.first.t, []sqlerror.Code{sqlerror.ObjectNotInPrerequisiteState, sqlerror.SnapshotTooOld}, getCode(wait()))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
				f.first.run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
				insertOnBoth := func() {
					f.first.run(insert)
					f.second.run(insert)
				}
				test(f, f.loseCatalogWritesBesideGateways(t, insertOnBoth))
				f.acceptDataLoss()
				f.second.requireError(insert, sqlerror.ObjectNotInPrerequisiteState)
				f.first.run("SELECT setval('numbers', max(number)) FROM events")
				for range 5 {
					insertOnBoth()
				}
				require.Equal(t, "0", f.first.run("SELECT count(*) - count(DISTINCT number) FROM events"), "values are repeated")
			})
		})
	}
}

func TestSetvalDeterminesTheNextValueAfterTheCatalogResumes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6})
		f.first.run("CREATE TABLE events (number int); CREATE SEQUENCE numbers")
		f.loseCatalogWritesBesideGateways(t, func() { f.second.run("SELECT nextval('numbers') FROM generate_series(1, 40)") })()
		time.Sleep(15 * time.Second)
		f.first.run("SELECT setval('numbers', 1, false)")
		f.first.requireResult("SELECT nextval('numbers')", "1")
		f.second.requireResult("CREATE SEQUENCE invoices; SELECT nextval('invoices') FROM generate_series(1, 2)", "1\n2")
	})
}

func TestResumedCatalogCollectsTableThatWasUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, Retention: 8 * time.Second})
		f.first.run("CREATE TABLE events (number int); INSERT INTO events VALUES (1)")
		catalogNames := f.separateEventsFromCatalog()
		tableNames := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return slices.Contains(catalogNames, name) })
		f.first.run("DROP TABLE events")
		for _, name := range tableNames {
			f.Crash(name)
		}
		time.Sleep(90 * time.Second)
		f.Crash(catalogNames[0])
		f.cyclePower(catalogNames[1:]...)
		time.Sleep(7 * time.Second)
		f.cyclePower(tableNames...)
		time.Sleep(time.Second)
		f.abandonStore(catalogNames[0])
		time.Sleep(2 * time.Minute)
		f.first.requireResult("SELECT count(*) FROM tessel.regions", "1")
	})
}

func TestLostTruncationDeletesNoLaterRow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, Retention: 20 * time.Second})
		f.first.run("CREATE TABLE events (number int); INSERT INTO events VALUES (1)")
		f.loseCatalogWritesBesideGateways(t, func() {
			f.first.run("TRUNCATE events")
			time.Sleep(time.Second)
		})()
		f.acceptDataLoss()
		f.first.run("INSERT INTO events VALUES (2)")
		time.Sleep(time.Minute)
		f.first.requireResult("SELECT sum(number) FROM events", "3")
	})
}

package partitions_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const listPartitions = "SELECT relname FROM pg_class WHERE relispartition AND relkind = 'r' ORDER BY 1"

// Virtual time starts on 1 January 2000.
func TestPolicyCreatesAndDropsPartitionsOnceWithSeveralGateways(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.AddGateway()
		f.First.Run(`CREATE TABLE ticks (id serial, at timestamptz DEFAULT now(), PRIMARY KEY (id, at)) PARTITION BY RANGE (at)
			WITH (partition_interval = '5 seconds', partition_retention = '10 seconds', partition_premake = 2); CREATE INDEX ON ticks (at)`)
		regionCount := 0
		for i := range 240 {
			f.Second.Run("INSERT INTO ticks DEFAULT VALUES")
			time.Sleep(250 * time.Millisecond)
			if i == 160 {
				f.Crash("gateway-3")
				regionCount = len(f.ListRegions())
			}
		}
		// The rows of the retention are all there, and the oldest is at most one interval and one round of maintenance older.
		f.First.RequireResult(`SELECT count(*) = max(id) - min(id) + 1, max(id), now() - min(at) BETWEEN '9.7 s' AND '18 s' FROM ticks`, "t|240|t")
		f.First.RequireResult(`SELECT count(*) BETWEEN 4 AND 6, bool_and(relname ~ '^ticks_p20000101_\d{5}[05]$') FROM (`+listPartitions+`) p`, "t|t")
		f.First.RequireResult("SELECT partition_interval, partition_retention, partition_premake, covered_until > now() + '5 s' FROM tessel.partition_policies", "00:00:05|00:00:10|2|t")
		f.First.Run("ALTER TABLE ticks RESET (partition_interval)")
		before := f.First.Run(listPartitions)
		f.WaitUntil("the merge of the dropped regions", func() bool { return len(f.ListRegions()) <= regionCount })
		time.Sleep(20 * time.Second)
		f.First.RequireResult(listPartitions, before)
	})
}

func TestPolicyFillsTheGapsBetweenPartitions(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE months (day date) PARTITION BY RANGE (day);
			CREATE TABLE expired PARTITION OF months FOR VALUES FROM (MINVALUE) TO ('1998-12-01');
			CREATE TABLE kept PARTITION OF months FOR VALUES FROM ('1998-12-01') TO ('2000-01-01');
			CREATE TABLE own PARTITION OF months FOR VALUES FROM ('2000-02-10') TO ('2000-05-10')`)
		f.First.Run("ALTER TABLE months SET (partition_interval = '3 months', partition_retention = '1 year', partition_premake = 2)")
		f.WaitUntil("the drop", func() bool { return f.First.Run("SELECT to_regclass('expired') IS NULL") == "t" })
		f.First.RequireResult("SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname ~ '^(kept|months_)' ORDER BY 1",
			"kept|FOR VALUES FROM ('1998-12-01') TO ('2000-01-01')\nmonths_p20000101|FOR VALUES FROM ('2000-01-01') TO ('2000-02-10')\n"+
				"months_p20000510|FOR VALUES FROM ('2000-05-10') TO ('2000-07-01')\nmonths_p20000701|FOR VALUES FROM ('2000-07-01') TO ('2000-10-01')")
		for _, options := range []string{
			"partition_interval = '1 hour'", "partition_interval = 1", "partition_interval = '1 month 1 day'", "partition_interval = '-1 day'",
			"partition_retention = '0 days'", "partition_retention = 'never'", "partition_premake = 0", "partition_interval = '11 years'",
		} {
			f.First.RequireError("ALTER TABLE months SET ("+options+")", sqlerror.InvalidParameterValue)
		}
		f.First.RequireError("ALTER TABLE accounts SET (partition_interval = '1 day')", sqlerror.InvalidParameterValue)
		f.First.RequireError("CREATE TABLE n (id int) PARTITION BY RANGE (id) WITH (partition_interval = '1 day')", sqlerror.InvalidParameterValue)
		f.First.RequireError("CREATE TABLE n (day date) PARTITION BY RANGE (day) WITH (partition_retention = '1 day')", sqlerror.InvalidParameterValue)
	})
}

func TestPolicyGoesOnAfterAChangeThatFails(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE ticks (at timestamp) PARTITION BY RANGE (at); CREATE TABLE rest PARTITION OF ticks DEFAULT;
			CREATE TABLE viewed PARTITION OF ticks FOR VALUES FROM (MINVALUE) TO ('1999-01-01'); CREATE VIEW of_partition AS TABLE viewed;
			CREATE TABLE expired PARTITION OF ticks FOR VALUES FROM ('1999-01-01') TO ('1999-02-01');
			CREATE TABLE kept PARTITION OF ticks FOR VALUES FROM ('1999-02-01') TO ('2000-01-01');
			INSERT INTO ticks VALUES ('2000-01-01 00:00:45');
			ALTER TABLE ticks SET (partition_interval = '10 s', partition_retention = '1 day', partition_premake = 1)`)
		f.WaitUntil("a later partition", func() bool { return f.First.Run("SELECT to_regclass('ticks_p20000101_000050') IS NULL") == "f" })
		partitions := f.First.Run(listPartitions)
		require.Contains(t, partitions, "viewed")
		require.NotContains(t, partitions, "expired")
		require.NotContains(t, partitions, "000040")
		f.First.RequireResult("SELECT tableoid::regclass FROM ticks WHERE at = '2000-01-01 00:00:45'", "rest")
	})
}

func TestMetaClockThatJumpsForwardDropsNoPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		f.First.Run(`CREATE TABLE ticks (at timestamptz DEFAULT now()) PARTITION BY RANGE (at) WITH (partition_interval = '1 day', partition_retention = '2 days');
			INSERT INTO ticks DEFAULT VALUES`)
		offset.Store(int64(366 * 24 * time.Hour))
		f.WaitUntil("the partitions of the next year", func() bool { return f.First.Run("SELECT to_regclass('ticks_p20010104') IS NULL") == "f" })
		time.Sleep(20 * time.Second)
		f.First.Run("INSERT INTO ticks DEFAULT VALUES")
		f.First.RequireResult("SELECT count(*) FROM ticks", "2")
		f.First.RequireResult("SELECT count(*) FROM pg_inherits", "8")
	})
}

func TestPartitionsExpireAfterAJumpOfTheMetaClockAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		f.First.Run(`CREATE TABLE ticks (at timestamptz DEFAULT now()) PARTITION BY RANGE (at) WITH (partition_interval = '5 seconds', partition_retention = '10 seconds');
			INSERT INTO ticks DEFAULT VALUES`)
		offset.Store(int64(time.Hour))
		time.Sleep(3 * time.Second)
		offset.Store(0)
		time.Sleep(25 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM ticks", "0")
	})
}

// The meta leader's clock is a day ahead from the start, so it has no gap.
func TestMetaClockThatIsAheadDropsNoPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GetClockOffset: func() time.Duration { return 24 * time.Hour }})
		f.First.Run(`CREATE TABLE ticks (at timestamptz DEFAULT now()) PARTITION BY RANGE (at) WITH (partition_interval = '5 seconds', partition_retention = '5 seconds');
			INSERT INTO ticks DEFAULT VALUES`)
		time.Sleep(20 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM ticks", "1")
	})
}

// The meta leader's clock is a day behind at first, so after its jump the gateways' clocks agree with it.
func TestJumpOfAllClocksDropsNoPartitionEarly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		time.Sleep(48 * time.Hour) // Keeps the offset clock after 1 January 2000, where virtual time begins.
		offset.Store(int64(-24 * time.Hour))
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		f.First.Run(`CREATE TABLE ticks (at timestamptz DEFAULT now()) PARTITION BY RANGE (at)
			WITH (partition_interval = '20 seconds', partition_retention = '1 minute', partition_premake = 6);
			INSERT INTO ticks DEFAULT VALUES`)
		offset.Store(0)
		time.Sleep(50 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM ticks", "1")
		time.Sleep(40 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM ticks", "0")
	})
}

// These are the partitions after all clocks have jumped from 1 January 1999, with one premade day.
func TestTimeWithoutAPartitionDoesNotCountTowardTheRetention(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE days (day date) PARTITION BY RANGE (day);
			CREATE TABLE expired PARTITION OF days FOR VALUES FROM ('1998-12-01') TO ('1998-12-24');
			CREATE TABLE kept_1 PARTITION OF days FOR VALUES FROM ('1998-12-24') TO ('1998-12-25');
			CREATE TABLE kept_2 PARTITION OF days FOR VALUES FROM ('1998-12-25') TO ('1999-01-03');
			ALTER TABLE days SET (partition_interval = '1 day', partition_retention = '10 days', partition_premake = 1)`)
		f.WaitUntil("the drop", func() bool { return f.First.Run("SELECT to_regclass('expired') IS NULL") == "t" })
		time.Sleep(20 * time.Second)
		f.First.RequireResult(listPartitions, "days_p20000101\ndays_p20000102\nkept_1\nkept_2")
	})
}

func TestPolicyDropsTheOldestPartitionFirstBesideConflictingChanges(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const partitionCount = 20
		f.AddGateway()
		f.First.Run("CREATE TABLE days (day date) PARTITION BY RANGE (day)")
		for i := range partitionCount {
			low := time.Date(1999, time.January, 1+i, 0, 0, 0, 0, time.UTC)
			f.First.Run(fmt.Sprintf("CREATE TABLE day_%d PARTITION OF days FOR VALUES FROM ('%s') TO ('%s'); INSERT INTO days VALUES ('%[2]s')",
				i, low.Format(time.DateOnly), low.AddDate(0, 0, 1).Format(time.DateOnly)))
		}
		f.First.Run(`CREATE TABLE kept PARTITION OF days FOR VALUES FROM ('1999-01-21') TO ('2000-01-01'); INSERT INTO days VALUES ('1999-01-21');
			ALTER TABLE days SET (partition_interval = '1 day', partition_retention = '1 day')`)
		// Without a delay, a change takes no virtual time and meets no other.
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		for i := 0; f.First.Run("SELECT count(*) FROM days") != "1"; i++ {
			require.Less(t, i, 10_000)
			f.First.RequireResult("SELECT count(*) = max(day) - min(day) + 1 FROM days", "t")
			f.Second.Run(fmt.Sprintf("COMMENT ON TABLE accounts IS '%d'", i))
			time.Sleep(time.Duration(i%7) * 10 * time.Millisecond)
		}
	})
}

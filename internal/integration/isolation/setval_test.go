package isolation_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const nextInvoice = "SELECT nextval('invoices')"

func TestSetvalAppliesToAnOlderSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + nextInvoice)
		f.Second.Run("SELECT setval('invoices', 10)")
		f.First.RequireResult(nextInvoice, "11")
	})
}

// drawAroundSetval returns the number of values that are drawn twice before and after the commit of a setval by setter.
func drawAroundSetval(setter, other harness.Client) string {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 20)"
	other.Run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
	other.Run(nextInvoice)
	setter.Run("BEGIN; SELECT setval('invoices', 10);" + insert)
	other.Run(insert)
	setter.Run("COMMIT")
	other.Run(insert)
	return other.Run("SELECT count(*) - count(DISTINCT value) FROM drawn")
}

func TestUncommittedSetvalRepeatsNoValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		require.Equal(t, "0", drawAroundSetval(f.First, harness.Client{Conn: f.Connect("gateway-1"), T: t}))
	})
}

func TestUncommittedSetvalInsideAnotherGatewaysBlockRepeatsNoValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		require.Equal(t, "0", drawAroundSetval(f.First, f.Second), "values were returned twice")
	})
}

func TestSetvalDeterminesTheNextValueOnEachGateway(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, sign := range []string{"", "-"} {
			for _, reader := range []harness.Client{f.First, f.Second} {
				f.First.Run("DROP SEQUENCE IF EXISTS invoices; CREATE SEQUENCE invoices INCREMENT " + sign + "2")
				for _, step := range [][2]string{
					{"1, false", "1"}, {"1", "3"}, {"9, false", "9"}, {"5", "7"}, {"5, false", "5"}, {"100", "102"}, {"200, false", "200"}, {"300", "302"},
				} {
					f.First.Run("SELECT setval('invoices', " + sign + step[0] + ")")
					reader.RequireResult(nextInvoice, sign+step[1])
				}
			}
		}
	})
}

func TestBurstOnASmallSequenceReservesFewBlocks(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices AS smallint")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		startTime := time.Now()
		f.First.RequireResult("SELECT max(nextval('invoices')) FROM generate_series(1, 30000)", "30000")
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestSequenceCallsOfOneStatementRunInOrder(t *testing.T) {
	const next, current, listRows = "nextval('items_id_seq')", "currval('items_id_seq')", " RETURNING id, a, b"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for sql, expected := range map[string]string{
			"INSERT INTO items (a, b) VALUES (" + current + ", 0)" + listRows:                                                  "2|2|0",
			"INSERT INTO items (a, b) VALUES (" + current + ", 0), (" + current + ", 0)" + listRows:                            "2|1|0\n3|2|0",
			"INSERT INTO items (b, a) VALUES (" + next + ", " + next + "), (0, 0)" + listRows:                                  "4|3|2\n5|0|0",
			"INSERT INTO items (a, b) VALUES (" + current + ", (SELECT count(*) FROM items)), (" + current + ", 0)" + listRows: "2|1|0\n3|2|0",
			"SELECT setval('items_id_seq', 50), " + current + ", " + next + ", setval('items_id_seq', 3), " + next:             "50|50|51|3|4",
		} {
			f.First.Run("DROP TABLE IF EXISTS items; CREATE TABLE items (id serial PRIMARY KEY, a bigint, b bigint); SELECT " + next)
			require.Equal(t, expected, f.First.Run(sql), sql)
		}
	})
}

func TestUncommittedSetvalInsideAStoppedGatewaysBlockRepeatsNoValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("CREATE SEQUENCE invoices; " + nextInvoice)
		f.Stop("gateway-2")
		other := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("BEGIN; SELECT setval('invoices', 31)")
		value := other.Run(nextInvoice)
		f.First.Run("COMMIT")
		other.RequireResult(nextInvoice, "32")
		require.NotContains(t, []string{"32", other.Run(nextInvoice), other.Run(nextInvoice)}, value, "the value was returned twice")
	})
}

func TestValuesDrawnAfterABackwardSetvalAreUnique(t *testing.T) {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 40);"
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		for i, calls := range []string{"", insert, insert + "INSERT INTO targets SELECT setval('invoices', 1000) + setval('invoices', 45);"} {
			for j, conflict := range []string{"", "UPDATE totals SET total = total + 1"} {
				f.First.Run(`CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint); CREATE TABLE targets (value bigint); CREATE TABLE totals AS SELECT 1 AS total`)
				f.Second.Run(nextInvoice + " FROM generate_series(1, 10)")
				f.First.Run("BEGIN; INSERT INTO targets SELECT setval('invoices', 5);" + calls + "UPDATE totals SET total = total * 2")
				f.RunPastRowLocks(insert + conflict)
				f.First.RequireResult("COMMIT", "COMMIT")
				arguments := fmt.Sprintf("('/backups/%d-%d', '', '', '')", i, j)
				const drop = "DROP TABLE drawn, targets, totals; DROP SEQUENCE invoices"
				for _, statements := range [][]string{{"CALL tessel.create_backup" + arguments}, {drop, "CALL tessel.restore_backup" + arguments}} {
					for _, sql := range statements {
						f.First.Run(sql)
					}
					f.Second.Run(insert)
					f.First.Run(insert)
					require.Equal(t, "0|6", f.First.Run("SELECT count(*) - count(DISTINCT value), min(value) FROM drawn"), "%s %s %s", calls, conflict, statements)
				}
				f.First.Run(drop)
			}
		}
	})
}

func TestRerunKeepsASetvalForward(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const insert = "INSERT INTO drawn " + nextInvoice
		other := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.First.Run("BEGIN; INSERT INTO drawn SELECT setval('invoices', balance) FROM accounts WHERE id = 1;" + insert + ";" + harness.DoubleBalance)
		f.DropRowLocks()
		other.Run(insert + ";" + harness.AddToBalance)
		f.First.RequireResult("COMMIT", "COMMIT")
		other.Run(insert)
		other.RequireResult("SELECT count(DISTINCT value), min(value) FROM drawn", "4|101")
	})
}

func TestSetvalAtTheEndOfTheFullRangeRepeatsNoValue(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices MINVALUE -9223372036854775808")
		f.First.Run("SELECT setval('invoices', 9223372036854775806)")
		f.First.RequireResult(nextInvoice, "9223372036854775807")
		f.First.RequireError(nextInvoice, sqlerror.SequenceGeneratorLimitExceeded)
	})
}

func TestRerunReturnsTheValueOfItsSetval(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.First.Run("BEGIN; INSERT INTO drawn SELECT setval('invoices', 1000, false); INSERT INTO drawn " + nextInvoice + ";" + harness.DoubleBalance)
		f.RunPastRowLocks(harness.AddToBalance)
		f.First.RequireResult("COMMIT", "COMMIT")
		f.First.RequireResult("SELECT max(value) FROM drawn", "1000")
	})
}

func TestSetvalDeterminesAllLaterValuesWithAndWithoutReruns(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices AS smallint; CREATE TABLE drawn (value bigint, expected bigint)")
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 60 {
			var sql strings.Builder
			for range 1 + random.IntN(3) {
				value := 1 + 20*round + random.IntN(100)
				fmt.Fprintf(&sql, "INSERT INTO drawn SELECT setval('invoices', %d), %[1]d; INSERT INTO drawn %s, %[1]d + i FROM generate_series(1, %[3]d) i;",
					value, nextInvoice, []int{0, 1, 5, 40, 700}[random.IntN(5)])
			}
			f.First.Run("BEGIN;" + sql.String() + "UPDATE accounts SET balance = balance / 2 WHERE id = 1")
			if random.IntN(2) == 0 {
				f.RunPastRowLocks(harness.AddToBalance)
			}
			f.First.RequireResult("COMMIT", "COMMIT")
			require.Equal(t, "0", f.First.Run("SELECT count(*) FROM drawn WHERE value <> expected"), sql.String())
		}
	})
}

// beginSetvalUnseenBySecondGateway calls setval inside the block 1 to 32, which meta has lost, and returns a new connection to gateway-2.
func beginSetvalUnseenBySecondGateway(f harness.Fixture, t *testing.T) harness.Client {
	f.Second.Run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint);" + nextInvoice)
	f.Crash("meta-1")
	f.Restart("meta-1")
	f.Network.Partition([]string{"gateway-2"}, []string{"meta-1", "meta-2", "meta-3"})
	f.First.Run("BEGIN; SELECT setval('invoices', 10)")
	f.Network.Reset("gateway-2")
	f.Network.Heal()
	return harness.Client{Conn: f.Connect("gateway-2"), T: t}
}

func TestUncommittedSetvalInsideAnUnreachableGatewaysBlockRepeatsNoValue(t *testing.T) {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 20)"
	for name, step := range map[string]func(other harness.Client){
		"at once":           func(harness.Client) {},
		"after maintenance": func(harness.Client) { time.Sleep(2 * time.Minute) },
		"after a release":   func(other harness.Client) { other.Run("BEGIN; SELECT setval('invoices', 1000); ROLLBACK") },
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				other := beginSetvalUnseenBySecondGateway(f, t)
				step(other)
				other.Run(insert)
				f.First.Run("COMMIT")
				other.Run(insert)
				require.Equal(t, "0", other.Run("SELECT count(*) - count(DISTINCT value) FROM drawn"), "values were returned twice")
				other.RequireResult("SELECT min(value) FROM drawn", "11")
			})
		})
	}
}

func TestSetvalDeterminesTheNextValueAfterAnUnseenOneRollsBack(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		other := beginSetvalUnseenBySecondGateway(f, t)
		f.First.Run("ROLLBACK")
		other.Run("SELECT setval('invoices', 5)")
		other.RequireResult(nextInvoice, "6")
	})
}

// A pipeline of inserts starts at a spare timestamp, which may precede the call.
func TestWriteOnlyPipelineAfterAnUnseenSetvalRepeatsNoValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const insert = "INSERT INTO drawn (note) VALUES (1)"
		f.Second.Run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint DEFAULT nextval('invoices'), note int)")
		f.Network.Partition([]string{"gateway-2"}, f.ListNames("meta"))
		f.WaitForState("gateway-2", "down")
		f.Network.Reset("gateway-2")
		f.Network.Heal()
		// Meta gives the gateway timestamps, but calls it only after its next heartbeat.
		other := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		for range 5 {
			other.Run(insert)
		}
		f.First.Run("BEGIN; SELECT setval('invoices', max(value)) FROM drawn")
		other.Run(insert)
		f.First.Run("COMMIT")
		other.Run(insert)
		other.RequireResult("SELECT count(*), count(DISTINCT value) FROM drawn", "7|7")
	})
}

func TestSequenceCallsIgnoreMaxStaleness(t *testing.T) {
	for name, steps := range map[string][3]string{
		"forward setval":  {"SELECT setval('invoices', 1000)", nextInvoice, "1001"},
		"backward setval": {"SELECT setval('invoices', 1, false)", nextInvoice, "1"},
		"new sequence":    {"DROP SEQUENCE invoices; CREATE SEQUENCE invoices START 50", nextInvoice, "50"},
		"own setval":      {"SELECT setval('invoices', 1000)", "SELECT setval('invoices', 7), nextval('invoices')", "7|8"},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				for _, isolation := range []string{"read committed", "repeatable read"} {
					stale := harness.Client{Conn: f.Connect("gateway-2"), T: t}
					f.First.Run("DROP SEQUENCE IF EXISTS invoices; CREATE SEQUENCE invoices")
					time.Sleep(10 * time.Second)
					stale.Run("SET tessel.max_staleness = '5s'; SET default_transaction_isolation = '" + isolation + "'")
					stale.Run(nextInvoice)
					f.First.Run(steps[0])
					stale.RequireResult(steps[1], steps[2])
				}
			})
		})
	}
}

func TestCurrvalMatchesNextvalUnderMaxStaleness(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const lastInvoice = "SELECT currval('invoices')"
		f.First.Run("CREATE SEQUENCE invoices")
		for _, sql := range []string{lastInvoice, "BEGIN READ ONLY; " + lastInvoice + "; COMMIT"} {
			time.Sleep(10 * time.Second)
			f.Second.Run("SET tessel.max_staleness = '5s'")
			f.Second.Run(nextInvoice + " FROM generate_series(1, 2)")
			f.First.Run("DROP SEQUENCE invoices; CREATE SEQUENCE invoices START 50")
			f.Second.RequireResult(nextInvoice, "50")
			f.Second.RequireResult(sql, "50")
		}
	})
}

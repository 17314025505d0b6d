package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

const nextInvoice = "SELECT nextval('invoices')"

func TestSetvalAppliesToAnOlderSnapshot(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices")
		f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + nextInvoice)
		f.second.run("SELECT setval('invoices', 10)")
		f.first.requireResult(nextInvoice, "11")
	})
}

// drawAroundSetval returns the number of values that are drawn twice before and after the commit of a setval by setter.
func drawAroundSetval(setter, other client) string {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 20)"
	other.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
	other.run(nextInvoice)
	setter.run("BEGIN; SELECT setval('invoices', 10);" + insert)
	other.run(insert)
	setter.run("COMMIT")
	other.run(insert)
	return other.run("SELECT count(*) - count(DISTINCT value) FROM drawn")
}

func TestUncommittedSetvalRepeatsNoValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		require.Equal(t, "0", drawAroundSetval(f.first, client{f.Connect("gateway-1"), t}))
	})
}

func TestUncommittedSetvalInsideAnotherGatewaysBlockRepeatsNoValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		require.Equal(t, "0", drawAroundSetval(f.first, f.second), "values were returned twice")
	})
}

func TestSetvalDeterminesTheNextValueOnEachGateway(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, sign := range []string{"", "-"} {
			for _, reader := range []client{f.first, f.second} {
				f.first.run("DROP SEQUENCE IF EXISTS invoices; CREATE SEQUENCE invoices INCREMENT " + sign + "2")
				for _, step := range [][2]string{
					{"1, false", "1"}, {"1", "3"}, {"9, false", "9"}, {"5", "7"}, {"5, false", "5"}, {"100", "102"}, {"200, false", "200"}, {"300", "302"},
				} {
					f.first.run("SELECT setval('invoices', " + sign + step[0] + ")")
					reader.requireResult(nextInvoice, sign+step[1])
				}
			}
		}
	})
}

func TestBurstOnASmallSequenceReservesFewBlocks(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices AS smallint")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		startTime := time.Now()
		f.first.requireResult("SELECT max(nextval('invoices')) FROM generate_series(1, 30000)", "30000")
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestSequenceCallsOfOneStatementRunInOrder(t *testing.T) {
	const next, current, listRows = "nextval('items_id_seq')", "currval('items_id_seq')", " RETURNING id, a, b"
	runOnCluster(t, func(t *testing.T, f fixture) {
		for sql, expected := range map[string]string{
			"INSERT INTO items (a, b) VALUES (" + current + ", 0)" + listRows:                                                  "2|2|0",
			"INSERT INTO items (a, b) VALUES (" + current + ", 0), (" + current + ", 0)" + listRows:                            "2|1|0\n3|2|0",
			"INSERT INTO items (b, a) VALUES (" + next + ", " + next + "), (0, 0)" + listRows:                                  "4|3|2\n5|0|0",
			"INSERT INTO items (a, b) VALUES (" + current + ", (SELECT count(*) FROM items)), (" + current + ", 0)" + listRows: "2|1|0\n3|2|0",
			"SELECT setval('items_id_seq', 50), " + current + ", " + next + ", setval('items_id_seq', 3), " + next:             "50|50|51|3|4",
		} {
			f.first.run("DROP TABLE IF EXISTS items; CREATE TABLE items (id serial PRIMARY KEY, a bigint, b bigint); SELECT " + next)
			require.Equal(t, expected, f.first.run(sql), sql)
		}
	})
}

func TestUncommittedSetvalInsideAStoppedGatewaysBlockRepeatsNoValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.second.run("CREATE SEQUENCE invoices; " + nextInvoice)
		f.Stop("gateway-2")
		other := client{f.Connect("gateway-1"), t}
		f.first.run("BEGIN; SELECT setval('invoices', 31)")
		value := other.run(nextInvoice)
		f.first.run("COMMIT")
		other.requireResult(nextInvoice, "32")
		require.NotContains(t, []string{"32", other.run(nextInvoice), other.run(nextInvoice)}, value, "the value was returned twice")
	})
}

func TestValuesDrawnAfterABackwardSetvalAreUnique(t *testing.T) {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 40);"
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		for i, calls := range []string{"", insert, insert + "INSERT INTO targets SELECT setval('invoices', 1000) + setval('invoices', 45);"} {
			for j, conflict := range []string{"", "UPDATE totals SET total = total + 1"} {
				f.first.run(`CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint); CREATE TABLE targets (value bigint); CREATE TABLE totals AS SELECT 1 AS total`)
				f.second.run(nextInvoice + " FROM generate_series(1, 10)")
				f.first.run("BEGIN; INSERT INTO targets SELECT setval('invoices', 5);" + calls + "UPDATE totals SET total = total * 2")
				f.runPastRowLocks(insert + conflict)
				f.first.requireResult("COMMIT", "COMMIT")
				arguments := fmt.Sprintf("('/backups/%d-%d', '', '', '')", i, j)
				const drop = "DROP TABLE drawn, targets, totals; DROP SEQUENCE invoices"
				for _, statements := range [][]string{{"CALL tessel.create_backup" + arguments}, {drop, "CALL tessel.restore_backup" + arguments}} {
					for _, sql := range statements {
						f.first.run(sql)
					}
					f.second.run(insert)
					f.first.run(insert)
					require.Equal(t, "0|6", f.first.run("SELECT count(*) - count(DISTINCT value), min(value) FROM drawn"), "%s %s %s", calls, conflict, statements)
				}
				f.first.run(drop)
			}
		}
	})
}

func TestRerunKeepsASetvalForward(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const insert = "INSERT INTO drawn " + nextInvoice
		other := client{f.Connect("gateway-1"), t}
		f.first.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.first.run("BEGIN; INSERT INTO drawn SELECT setval('invoices', balance) FROM accounts WHERE id = 1;" + insert + ";" + doubleBalance)
		f.dropRowLocks()
		other.run(insert + ";" + addToBalance)
		f.first.requireResult("COMMIT", "COMMIT")
		other.run(insert)
		other.requireResult("SELECT count(DISTINCT value), min(value) FROM drawn", "4|101")
	})
}

func TestSetvalAtTheEndOfTheFullRangeRepeatsNoValue(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices MINVALUE -9223372036854775808")
		f.first.run("SELECT setval('invoices', 9223372036854775806)")
		f.first.requireResult(nextInvoice, "9223372036854775807")
		f.first.requireError(nextInvoice, sqlerror.SequenceGeneratorLimitExceeded)
	})
}

func TestRerunReturnsTheValueOfItsSetval(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.first.run("BEGIN; INSERT INTO drawn SELECT setval('invoices', 1000, false); INSERT INTO drawn " + nextInvoice + ";" + doubleBalance)
		f.runPastRowLocks(addToBalance)
		f.first.requireResult("COMMIT", "COMMIT")
		f.first.requireResult("SELECT max(value) FROM drawn", "1000")
	})
}

func TestSetvalDeterminesAllLaterValuesWithAndWithoutReruns(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices AS smallint; CREATE TABLE drawn (value bigint, expected bigint)")
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 60 {
			var sql strings.Builder
			for range 1 + random.IntN(3) {
				value := 1 + 20*round + random.IntN(100)
				fmt.Fprintf(&sql, "INSERT INTO drawn SELECT setval('invoices', %d), %[1]d; INSERT INTO drawn %s, %[1]d + i FROM generate_series(1, %[3]d) i;",
					value, nextInvoice, []int{0, 1, 5, 40, 700}[random.IntN(5)])
			}
			f.first.run("BEGIN;" + sql.String() + "UPDATE accounts SET balance = balance / 2 WHERE id = 1")
			if random.IntN(2) == 0 {
				f.runPastRowLocks(addToBalance)
			}
			f.first.requireResult("COMMIT", "COMMIT")
			require.Equal(t, "0", f.first.run("SELECT count(*) FROM drawn WHERE value <> expected"), sql.String())
		}
	})
}

// beginSetvalUnseenBySecondGateway calls setval inside the block 1 to 32, which meta has lost, and returns a new connection to gateway-2.
func (f fixture) beginSetvalUnseenBySecondGateway(t *testing.T) client {
	f.second.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint);" + nextInvoice)
	f.Crash("meta-1")
	f.Restart("meta-1")
	f.Network.Partition([]string{"gateway-2"}, []string{"meta-1", "meta-2", "meta-3"})
	f.first.run("BEGIN; SELECT setval('invoices', 10)")
	f.Network.Reset("gateway-2")
	f.Network.Heal()
	return client{f.Connect("gateway-2"), t}
}

func TestUncommittedSetvalInsideAnUnreachableGatewaysBlockRepeatsNoValue(t *testing.T) {
	const insert = "INSERT INTO drawn " + nextInvoice + " FROM generate_series(1, 20)"
	for name, step := range map[string]func(other client){
		"at once":           func(client) {},
		"after maintenance": func(client) { time.Sleep(2 * time.Minute) },
		"after a release":   func(other client) { other.run("BEGIN; SELECT setval('invoices', 1000); ROLLBACK") },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				other := f.beginSetvalUnseenBySecondGateway(t)
				step(other)
				other.run(insert)
				f.first.run("COMMIT")
				other.run(insert)
				require.Equal(t, "0", other.run("SELECT count(*) - count(DISTINCT value) FROM drawn"), "values were returned twice")
				other.requireResult("SELECT min(value) FROM drawn", "11")
			})
		})
	}
}

func TestSetvalDeterminesTheNextValueAfterAnUnseenOneRollsBack(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		other := f.beginSetvalUnseenBySecondGateway(t)
		f.first.run("ROLLBACK")
		other.run("SELECT setval('invoices', 5)")
		other.requireResult(nextInvoice, "6")
	})
}

// A pipeline of inserts starts at a spare timestamp, which may precede the call.
func TestWriteOnlyPipelineAfterAnUnseenSetvalRepeatsNoValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const insert = "INSERT INTO drawn (note) VALUES (1)"
		f.second.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint DEFAULT nextval('invoices'), note int)")
		f.Network.Partition([]string{"gateway-2"}, f.ListNames("meta"))
		f.waitForState("gateway-2", "down")
		f.Network.Reset("gateway-2")
		f.Network.Heal()
		// Meta gives the gateway timestamps, but calls it only after its next heartbeat.
		other := client{f.Connect("gateway-2"), t}
		for range 5 {
			other.run(insert)
		}
		f.first.run("BEGIN; SELECT setval('invoices', max(value)) FROM drawn")
		other.run(insert)
		f.first.run("COMMIT")
		other.run(insert)
		other.requireResult("SELECT count(*), count(DISTINCT value) FROM drawn", "7|7")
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
			runOnCluster(t, func(t *testing.T, f fixture) {
				for _, isolation := range []string{"read committed", "repeatable read"} {
					stale := client{f.Connect("gateway-2"), t}
					f.first.run("DROP SEQUENCE IF EXISTS invoices; CREATE SEQUENCE invoices")
					time.Sleep(10 * time.Second)
					stale.run("SET tessel.max_staleness = '5s'; SET default_transaction_isolation = '" + isolation + "'")
					stale.run(nextInvoice)
					f.first.run(steps[0])
					stale.requireResult(steps[1], steps[2])
				}
			})
		})
	}
}

func TestCurrvalMatchesNextvalUnderMaxStaleness(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const lastInvoice = "SELECT currval('invoices')"
		f.first.run("CREATE SEQUENCE invoices")
		for _, sql := range []string{lastInvoice, "BEGIN READ ONLY; " + lastInvoice + "; COMMIT"} {
			time.Sleep(10 * time.Second)
			f.second.run("SET tessel.max_staleness = '5s'")
			f.second.run(nextInvoice + " FROM generate_series(1, 2)")
			f.first.run("DROP SEQUENCE invoices; CREATE SEQUENCE invoices START 50")
			f.second.requireResult(nextInvoice, "50")
			f.second.requireResult(sql, "50")
		}
	})
}

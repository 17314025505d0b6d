package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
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
	if knownbug.ExpectFailure(t, "K227", "the value was returned twice") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.second.run("CREATE SEQUENCE invoices; " + nextInvoice)
		f.Stop("gateway-2")
		other := client{f.Connect("gateway-1"), t}
		f.first.run("BEGIN; SELECT setval('invoices', 31)")
		value := other.run(nextInvoice)
		f.first.run("COMMIT")
		require.NotContains(t, []string{other.run(nextInvoice), other.run(nextInvoice)}, value, "the value was returned twice")
	})
}

func TestRerunKeepsASetvalForward(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const insert = "INSERT INTO drawn " + nextInvoice
		other := client{f.Connect("gateway-1"), t}
		f.first.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.first.run("BEGIN; INSERT INTO drawn SELECT setval('invoices', balance) FROM accounts WHERE id = 1;" + insert + ";" + doubleBalance)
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
	if knownbug.ExpectFailure(t, "K245", `actual  : "1001"`) {
		return
	}
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE invoices; CREATE TABLE drawn (value bigint)")
		f.first.run("BEGIN; INSERT INTO drawn SELECT setval('invoices', 1000, false); INSERT INTO drawn " + nextInvoice + ";" + doubleBalance)
		f.second.run(addToBalance)
		f.first.requireResult("COMMIT", "COMMIT")
		f.first.requireResult("SELECT max(value) FROM drawn", "1000")
	})
}

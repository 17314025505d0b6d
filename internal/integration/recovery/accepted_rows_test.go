package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func formatAcceptance(table string) string { return "ALTER TABLE " + table + " SET (accept_data_loss)" }

// runAcceptanceTest calls test once the catalog has lost changes. The tables of schema have lost no row.
func runAcceptanceTest(t *testing.T, schema string, changes []string, test func(harness.Client)) {
	runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
		_, err := f.Abandon(loseWritesOfRegion(f, "1", func() {
			for _, sql := range changes {
				f.First.Run(sql)
			}
			time.Sleep(time.Second)
		}))
		require.NoError(t, err)
		test(f.First)
	})
}

func TestLossIsAcceptedOnlyWithValuesOfTheirTypes(t *testing.T) {
	const schema = `CREATE TYPE status AS ENUM ('open'); CREATE TYPE tag AS ENUM ('red'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE payments (id int PRIMARY KEY, amount smallint, code varchar(3), rate numeric(3,1), state status, tags tag[], fee positive);
		INSERT INTO payments VALUES (2147483647, -32768, 'äöü', 99.9, 'open', '{red,NULL}', 1), (1, NULL, NULL, NULL, NULL, NULL, NULL)`
	changes := []string{
		"ALTER TABLE payments ALTER id TYPE bigint", "ALTER TABLE payments ALTER amount TYPE int", "ALTER TABLE payments ALTER code TYPE text",
		"ALTER TABLE payments ALTER rate TYPE numeric(4,1)", "ALTER TYPE status ADD VALUE 'refunded'", "ALTER TYPE tag ADD VALUE 'blue'",
		"ALTER TABLE payments ALTER fee TYPE int", "INSERT INTO payments VALUES (5000000000, -32769, 'abc ', 100, 'refunded', '{red,blue}', 0)",
	}
	runAcceptanceTest(t, schema, changes, func(c harness.Client) {
		for i, expected := range []string{`"id"`, `"amount"`, `"code"`, `"rate"`, `"state"`, `"tags"`, "domain positive"} {
			_, err := c.Exec(c.T.Context(), formatAcceptance("payments"))
			require.ErrorContains(c.T, err, expected)
			c.RequireError("TABLE payments", dataLoss)
			c.Run(strings.Replace(changes[i], "ADD VALUE", "RENAME VALUE '#2' TO", 1))
		}
		c.Run(formatAcceptance("payments"))
		c.RequireResult("SELECT * FROM payments WHERE fee = 0", "5000000000|-32769|abc |100.0|refunded|{red,blue}|0")
	})
}

func TestListedNamesAcceptTheLossOfPartitionsAndOfTablesOutsidePublic(t *testing.T) {
	const schema = `CREATE SCHEMA app; CREATE TABLE app."Cards" (id int PRIMARY KEY); CREATE TABLE app.events (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE app.early PARTITION OF app.events FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF app.events DEFAULT;
		INSERT INTO app.events VALUES (1), (11)`
	runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
		_, err := f.Abandon(loseWritesOfRegion(f, "1", func() {
			f.First.Run("CREATE ROLE clerk")
			time.Sleep(time.Second)
		}))
		require.NoError(t, err)
		f.First.RequireError("TABLE app.early", dataLoss)
		f.AcceptDataLoss()
		f.First.RequireResult("SELECT count(*) FROM tessel.data_loss", "0")
		f.First.RequireResult(`SELECT count(*), (SELECT count(*) FROM app."Cards") FROM app.events`, "2|0")
	})
}

func TestNewLabelTakesNoRowOfALostOne(t *testing.T) {
	const schema = `CREATE TYPE status AS ENUM ('open'); CREATE TYPE tag AS ENUM ('red'); CREATE TABLE payments (id int PRIMARY KEY, states status[], label tag)`
	changes := []string{"ALTER TYPE status ADD VALUE 'held'", "ALTER TYPE status ADD VALUE 'refunded'", "INSERT INTO payments VALUES (1, '{refunded}', 'red')"}
	runAcceptanceTest(t, schema, changes, func(c harness.Client) {
		const addSQL = "ALTER TYPE status ADD VALUE 'disputed'"
		for _, sql := range []string{"ALTER TYPE status RENAME VALUE '#2' TO 'held'", "ALTER TYPE status RENAME VALUE '#3' TO 'refunded'"} {
			c.RequireError(addSQL, sqlerror.ObjectNotInPrerequisiteState)
			c.Run(sql)
		}
		c.RequireError("ALTER TYPE status RENAME VALUE '#4' TO 'unused'", sqlerror.InvalidParameterValue)
		c.Run(addSQL + "; ALTER TYPE tag ADD VALUE 'blue'")
		c.RequireResult(formatAcceptance("payments")+"; SELECT states FROM payments", "{refunded}")
	})
}

func TestLossIsAcceptedOnlyWithGeneratedColumnsThatAgree(t *testing.T) {
	const schema = `CREATE SCHEMA billing; CREATE TYPE billing."Size" AS ENUM ('small'); CREATE DOMAIN billing.sized AS billing."Size" NOT NULL;
		CREATE TABLE entries (id int PRIMARY KEY, net int, size billing.sized, gross int GENERATED ALWAYS AS (net * 2) STORED,
			third numeric(5,2) GENERATED ALWAYS AS (net / 3.0) STORED, code bpchar GENERATED ALWAYS AS (net::text || 'a ') STORED,
			padded char(9) GENERATED ALWAYS AS (net::text) STORED, document json GENERATED ALWAYS AS (net::text::json) STORED,
			copied billing."Size" GENERATED ALWAYS AS (size) STORED);
		INSERT INTO entries VALUES (1, 1, 'small'), (2, NULL, 'small')`
	runAcceptanceTest(t, schema, []string{"ALTER TABLE entries DROP gross", "UPDATE entries SET net = 5 WHERE id = 1"}, func(c harness.Client) {
		c.RequireError(formatAcceptance("entries"), sqlerror.CheckViolation)
		c.Run("ALTER TABLE entries DROP gross")
		c.Run(formatAcceptance("entries"))
		c.RequireResult("SELECT net, third FROM entries WHERE id = 1", "5|1.67")
	})
}

const partitionedSchema = `CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE other PARTITION OF entries DEFAULT;
	CREATE TABLE low PARTITION OF entries FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF entries FOR VALUES FROM (10) TO (20)`

func TestLossIsAcceptedOnlyWithRowsWithinPartitionBounds(t *testing.T) {
	changes := []string{"ALTER TABLE entries DETACH PARTITION low", "INSERT INTO low VALUES (11)", "INSERT INTO entries VALUES (1), (11), (50)"}
	runAcceptanceTest(t, partitionedSchema, changes, func(c harness.Client) {
		for _, table := range []string{"low", "other", "entries"} {
			c.RequireError(formatAcceptance(table), sqlerror.CheckViolation)
		}
		c.Run(changes[0])
		c.Run(formatAcceptance("entries"))
		c.RequireResult(formatAcceptance("low")+"; TABLE low", "11")
		c.RequireResult("SELECT array_agg(id ORDER BY id) FROM entries", "{1,11,50}")
	})
}

func TestPartitionWithLostColumnIsAccepted(t *testing.T) {
	runAcceptanceTest(t, partitionedSchema, []string{"ALTER TABLE entries ADD note text", "INSERT INTO entries VALUES (1, 'lost')"}, func(c harness.Client) {
		for _, table := range []string{"low", "other", "high", "entries"} {
			c.Run(formatAcceptance(table))
		}
		c.RequireError("ALTER TABLE low ADD remark text", sqlerror.WrongObjectType)
		c.RequireResult("ALTER TABLE entries ADD remark text; TABLE entries", "1|NULL")
	})
}

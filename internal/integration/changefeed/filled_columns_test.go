package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// No table of keylessSchema may be truncated for a rewrite. The publication has a filter for filtered.
const keylessSchema = `CREATE TABLE partitioned (id int, amount int) PARTITION BY RANGE (id);
	CREATE TABLE low PARTITION OF partitioned FOR VALUES FROM (0) TO (3);
	CREATE TABLE high (amount int, id int); ALTER TABLE partitioned ATTACH PARTITION high DEFAULT;
	CREATE TABLE filtered (id int, amount int);
	CREATE TABLE referenced (id int, amount int, code int UNIQUE); CREATE TABLE referencing (code int REFERENCES referenced (code));
	CREATE TABLE markers (id int PRIMARY KEY)`

const addTokenSQL, fillTokenSQL = "ALTER TABLE %[1]s ADD token uuid", addTokenSQL + " DEFAULT gen_random_uuid()"

// migrateKeylessTables runs subscriberSQL and then the transaction publisherSQL for each table, whose name they take as an argument.
// The stream must stop until remedySQL has run on the subscriber and the columns are declared. It then deletes rows, and compares the tables.
func migrateKeylessTables(t *testing.T, actions, subscriberSQL, publisherSQL, remedySQL string) {
	f, url, subscriber := startSubscriber(t, keylessSchema)
	f.First.Run(fmt.Sprintf("CREATE PUBLICATION ledger FOR TABLE partitioned, filtered WHERE (id <> 4), referenced, markers WITH (publish_via_partition_root, publish = '%s')", actions))
	subscriber.Run(fmt.Sprintf("CREATE SUBSCRIPTION ledger CONNECTION '%s' PUBLICATION ledger WITH (copy_data = false)", url))
	runForEachTable := func(server harness.Client, sql string) {
		for _, name := range []string{"partitioned", "filtered", "referenced"} {
			server.Run(fmt.Sprintf(sql, name))
		}
	}
	const countMarkersSQL, countErrorsSQL = "SELECT count(*) FROM markers", "SELECT apply_error_count FROM pg_stat_subscription_stats"
	runForEachTable(f.First, "INSERT INTO %s (id, amount) VALUES (1, 100), (2, 200), (2, 200), (3, 300), (4, 400), (5, NULL)")
	f.First.Run("INSERT INTO markers VALUES (1)")
	waitForEqualRows(f, subscriber, countMarkersSQL)
	runForEachTable(subscriber, subscriberSQL)
	runForEachTable(f.First, publisherSQL)
	runForEachTable(f.First, "DELETE FROM %s WHERE id = 3")
	f.First.Run("INSERT INTO markers VALUES (2)")
	f.WaitUntil("the subscriber stops or passes the migration", func() bool { return subscriber.Run(countErrorsSQL) != "0" || subscriber.Run(countMarkersSQL) == "2" })
	subscriber.RequireResult(countMarkersSQL, "1")
	runForEachTable(subscriber, remedySQL)
	subscriber.Run(fmt.Sprintf("ALTER SUBSCRIPTION ledger CONNECTION '%s&options=-ctessel.unfilled_columns%%3D%s'", url,
		"partitioned.token,filtered.token,referenced.token,partitioned.number,filtered.number,referenced.number"))
	f.WaitUntil("the subscriber passes the migration", func() bool { return subscriber.Run(countMarkersSQL) == "2" })
	for _, rows := range []string{"partitioned", "filtered WHERE id <> 4", "referenced"} {
		query := fmt.Sprintf("SELECT * FROM %s ORDER BY id, token", rows)
		require.Equal(t, f.First.Run(query), subscriber.Run(query), "the rows of %s differ", rows)
	}
	subscriber.RequireResult("SELECT count(*) FROM filtered WHERE id = 4", "0")
}

func TestSubscriberGetsTheValuesOfAVolatileDefault(t *testing.T) {
	const allActions, convert = "insert, update, delete, truncate", "ALTER amount TYPE numeric(6, 1) USING amount / 100.0"
	const writes = "; UPDATE %[1]s SET id = id + 10 WHERE id = 1; DELETE FROM %[1]s WHERE id = 5; INSERT INTO %[1]s (id) VALUES (7); "
	for name, test := range map[string]struct{ actions, subscriberSQL, publisherSQL string }{
		"alone":           {allActions, addTokenSQL, fillTokenSQL},
		"without updates": {"insert, delete", addTokenSQL, fillTokenSQL},
		"between writes": {allActions, addTokenSQL + ", ADD number int",
			"INSERT INTO %[1]s (id) VALUES (6); " + fillTokenSQL + writes + "ALTER TABLE %[1]s ADD number serial" + writes},
		"with a conversion":   {allActions, addTokenSQL + ", ADD fee int DEFAULT 3, " + convert, fillTokenSQL + ", ADD fee int DEFAULT 3, ALTER token DROP DEFAULT, " + convert},
		"before a conversion": {allActions, addTokenSQL + ", " + convert, fillTokenSQL + "; ALTER TABLE %[1]s " + convert + writes},
	} {
		t.Run(name, func(t *testing.T) {
			migrateKeylessTables(t, test.actions, test.subscriberSQL, test.publisherSQL, "SELECT FROM %s")
		})
	}
}

func TestVolatileDefaultOnBothSidesKeepsASubscriberEqual(t *testing.T) {
	migrateKeylessTables(t, "insert, update, delete, truncate", fillTokenSQL, fillTokenSQL, "UPDATE %s SET token = NULL")
}

func TestSubscriberGetsTheValuesOfANewKey(t *testing.T) {
	const tableSQL = "CREATE TABLE events (day int NOT NULL, amount int) PARTITION BY RANGE (day); CREATE TABLE days PARTITION OF events DEFAULT"
	f, url, subscriber := startSubscriber(t, tableSQL)
	f.First.Run("CREATE PUBLICATION ledger FOR TABLE events WITH (publish_via_partition_root)")
	subscriber.Run(fmt.Sprintf("CREATE SUBSCRIPTION ledger CONNECTION '%s&options=-ctessel.unfilled_columns%%3Devents.id' PUBLICATION ledger WITH (copy_data = false)", url))
	subscriber.Run("ALTER TABLE events ADD id int")
	f.First.Run("INSERT INTO events VALUES (1, 1), (1, 1), (2, 2)")
	f.First.Run("ALTER TABLE events ADD id serial, ADD PRIMARY KEY (day, id); UPDATE events SET amount = 3 WHERE day = 2")
	waitForEqualRows(f, subscriber, "SELECT * FROM events ORDER BY id")
	subscriber.Run("ALTER TABLE events ADD PRIMARY KEY (day, id)")
	f.First.Run("DELETE FROM events WHERE id = 1")
	waitForEqualRows(f, subscriber, "SELECT * FROM events ORDER BY id")
}

package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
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
// It then deletes rows, and calls check with the query of each table's published rows once the subscriber has applied that.
func migrateKeylessTables(t *testing.T, actions, subscriberSQL, publisherSQL string, check func(publisher, subscriber harness.Client, rows string)) {
	f, url, subscriber := startSubscriber(t, keylessSchema)
	f.First.Run(fmt.Sprintf("CREATE PUBLICATION ledger FOR TABLE partitioned, filtered WHERE (id <> 4), referenced, markers WITH (publish_via_partition_root, publish = '%s')", actions))
	subscriber.Run(fmt.Sprintf("CREATE SUBSCRIPTION ledger CONNECTION '%s' PUBLICATION ledger WITH (copy_data = false)", url))
	runForEachTable := func(server harness.Client, sql string) {
		for _, name := range []string{"partitioned", "filtered", "referenced"} {
			server.Run(fmt.Sprintf(sql, name))
		}
		f.First.Run("INSERT INTO markers SELECT count(*) FROM markers")
		waitForEqualRows(f, subscriber, "SELECT count(*) FROM markers")
	}
	runForEachTable(f.First, "INSERT INTO %s (id, amount) VALUES (1, 100), (2, 200), (2, 200), (3, 300), (4, 400), (5, NULL)")
	runForEachTable(subscriber, subscriberSQL)
	runForEachTable(f.First, publisherSQL)
	runForEachTable(f.First, "DELETE FROM %s WHERE id = 3")
	for _, rows := range []string{"partitioned", "filtered WHERE id <> 4", "referenced"} {
		check(f.First, subscriber, rows)
	}
	subscriber.RequireResult("SELECT count(*) FROM filtered WHERE id = 4", "0")
}

func requireEqualRows(publisher, subscriber harness.Client, rows string) {
	query := fmt.Sprintf("SELECT * FROM %s ORDER BY id, token", rows)
	require.Equal(publisher.T, publisher.Run(query), subscriber.Run(query), "the rows of %s differ", rows)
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
			migrateKeylessTables(t, test.actions, test.subscriberSQL, test.publisherSQL, requireEqualRows)
		})
	}
}

func TestVolatileDefaultOnBothSidesDoublesNoRow(t *testing.T) {
	migrateKeylessTables(t, "insert, update, delete, truncate", fillTokenSQL, fillTokenSQL, func(_, subscriber harness.Client, rows string) {
		subscriber.RequireResult("SELECT count(*) FILTER (WHERE id = 1), count(*) FILTER (WHERE id = 2) FROM "+rows, "1|2")
	})
}

func TestVolatileDefaultOnBothSidesKeepsASubscriberEqual(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1142", "the rows of partitioned differ") {
		return
	}
	migrateKeylessTables(t, "insert, update, delete, truncate", fillTokenSQL, fillTokenSQL, requireEqualRows)
}

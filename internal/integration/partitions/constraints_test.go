package partitions_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func TestNewDefaultPartitionKeepsNoRowOfAConcurrentPartition(t *testing.T) {
	for name, addition := range map[string]string{
		"created":  "CREATE TABLE tomorrow PARTITION OF events FOR VALUES FROM (20) TO (30)",
		"attached": "ALTER TABLE events ATTACH PARTITION loaded FOR VALUES FROM (20) TO (30)",
		"extended": "ALTER TABLE events DETACH PARTITION today; ALTER TABLE events ATTACH PARTITION today FOR VALUES FROM (10) TO (30)",
	} {
		t.Run(name, func(t *testing.T) {
			runWithEvents(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run("CREATE TABLE loaded (id int, day int, amount bigint NOT NULL, PRIMARY KEY (id, day))")
				const load = "BEGIN; CREATE TABLE rest PARTITION OF events DEFAULT; INSERT INTO events VALUES (3, 25); SAVEPOINT s; ROLLBACK TO s"
				f.First.Run(load)
				f.Second.Run(addition)
				f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
				f.First.Run(load)
				f.Second.Run("CREATE TABLE unrelated (); DROP TABLE old")
				f.First.RequireResult("COMMIT; SELECT id FROM events WHERE day = 25", "3")
			})
		})
	}
}

func TestValidKeyOfAPartitionAdmitsNoOrphanOfItsParent(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE entries (day int, account_id bigint) PARTITION BY RANGE (day);
			CREATE TABLE entries_0 PARTITION OF entries FOR VALUES FROM (0) TO (10); INSERT INTO entries VALUES (1, 404)`)
		f.First.Run("ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID")
		f.First.Run("CREATE TABLE entries_10 PARTITION OF entries FOR VALUES FROM (10) TO (20); INSERT INTO entries VALUES (11, 1)")
		f.First.RequireResult("SELECT convalidated FROM pg_constraint WHERE conrelid = 'entries_10'::regclass", "t")
		for _, orphaning := range []string{
			"UPDATE entries SET day = 12 WHERE day = 1", "ALTER TABLE entries ALTER account_id TYPE int USING account_id + 10",
			"ALTER TABLE accounts ALTER id TYPE int USING id + 10",
		} {
			f.First.RequireError(orphaning, sqlerror.ForeignKeyViolation)
		}
		f.First.RequireResult("UPDATE entries SET day = day + 1", "UPDATE 2")
		f.First.Run("ALTER TABLE entries ALTER account_id TYPE int USING account_id + 1")
	})
}

func TestCascadeThatRoundsToThePreviousKeyLeavesNoOrphan(t *testing.T) {
	harness.RunInEachLayout(t, func(_ *testing.T, f harness.Fixture, layout harness.Layout) {
		for _, test := range []struct{ keyType, columnType, key, roundedKey, exactKey string }{
			{"numeric(10, 4)", "numeric(5, 2)", "'1.5'", "'1.501'", "'1.51'"},
			{"timestamp", "timestamp(0)", "'2026-01-01'", "'2026-01-01 00:00:00.1'", "'2026-01-02'"},
			{"text", "varchar(2)", "'ab'", "'ab '", "'cd'"},
		} {
			top := layout.ListNames("fees")[0]
			f.First.Run("DROP TABLE IF EXISTS rates, " + top + "; CREATE TABLE rates (rate " + test.keyType + " PRIMARY KEY);" +
				layout.FormatCreateTable("fees", "id int, rate "+test.columnType+" REFERENCES rates ON UPDATE CASCADE", "id"))
			f.First.Run("INSERT INTO rates VALUES (" + test.key + "); INSERT INTO fees VALUES (1, " + test.key + ")")
			f.First.RequireError("UPDATE rates SET rate = "+test.roundedKey, sqlerror.ForeignKeyViolation)
			f.First.Run("UPDATE rates SET rate = " + test.exactKey)
			f.First.RequireResult("SELECT count(*) FROM fees JOIN rates USING (rate)", "1")
		}
	})
}

// editStoredTable changes a definition in a way that no statement can.
func editStoredTable(f harness.Fixture, name string, edit func(*schema.Table)) {
	definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
	require.NoError(f.First.T, definitions.RunChange(f.First.T.Context(), func(ctx context.Context, editor *catalog.Editor) error {
		relation := *editor.Snapshot().Lookup(catalog.PublicSchema, name)
		version, err := editor.AllocateID(ctx)
		if err != nil {
			return err
		}
		relation.Table = relation.Table.Clone()
		relation.Table.Version = schema.Version(version)
		edit(relation.Table)
		return editor.Put(relation)
	}))
}

func TestDamagedUniqueIndexOfAPartitionRefusesWritesThroughTheParent(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE UNIQUE INDEX ON old (amount)")
		editStoredTable(f, "old", func(table *schema.Table) { table.Indexes[1].IsDamaged = true })
		for _, write := range []string{
			"INSERT INTO events VALUES (3, 3, 3)", "INSERT INTO events VALUES (3, 3, 3) ON CONFLICT DO NOTHING", "UPDATE events SET day = 2 WHERE id = 2",
			"UPDATE events SET amount = amount + 1 WHERE id = 1 AND day = 1", "WITH added AS (INSERT INTO events VALUES (3, 3, 3)) SELECT",
		} {
			f.First.RequireError(write, sqlerror.IndexCorrupted)
		}
		_, err := f.First.PgConn().CopyFrom(t.Context(), strings.NewReader("3\t3\t3\n"), "COPY events FROM STDIN")
		require.Equal(t, sqlerror.IndexCorrupted, harness.GetCode(err))
		f.First.Run("INSERT INTO events VALUES (3, 13, 3); DELETE FROM events WHERE id = 1")
		f.First.Run("ALTER TABLE events SET (accept_data_loss)")
		f.First.Run("INSERT INTO events VALUES (4, 3, 3)")
	})
}

// Releases up to 0.4.0 have accepted such an index.
func TestStoredIndexOnTheLastLabelFollowsANewLabel(t *testing.T) {
	harness.RunInEachLayout(t, func(_ *testing.T, f harness.Fixture, layout harness.Layout) {
		names := layout.ListNames("payments")
		f.First.Run("CREATE TYPE status AS ENUM ('new', 'paid');" + layout.FormatCreateTable("payments", "id int, status status, note text", "id"))
		stored := names[len(names)-1]
		f.First.Run("INSERT INTO payments VALUES (1, 'paid'); CREATE UNIQUE INDEX ON " + stored + " (id) WHERE status = 'paid'")
		editStoredTable(f, stored, func(table *schema.Table) { table.Indexes[0].Predicate = "status = enum_last(status)" })
		f.First.Run("ALTER TABLE " + names[0] + " DROP note")
		f.First.Run("ALTER TYPE status ADD VALUE 'settled'")
		f.First.Run("INSERT INTO payments VALUES (1, 'settled')")
		f.First.RequireError("INSERT INTO payments VALUES (1, 'settled')", sqlerror.UniqueViolation)
	})
}

func TestChangeOfAPartitionThroughItsParentNeedsItsOwner(t *testing.T) {
	runWithEvents(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER manager; ALTER TABLE events OWNER TO manager; ALTER TABLE today OWNER TO manager; GRANT CREATE ON SCHEMA public TO manager")
		manager := f.ConnectAs("manager")
		changes := []string{
			"ALTER amount TYPE bigint USING 0", "ADD note text", "ALTER amount SET DEFAULT 1", "ADD CHECK (id > 0)", "RENAME amount TO total", "DROP total",
		}
		for _, change := range changes[:len(changes)-1] {
			manager.RequireError("ALTER TABLE events "+change, sqlerror.InsufficientPrivilege)
		}
		manager.Run("CREATE INDEX ON events (id)")
		f.First.Run("ALTER TABLE old OWNER TO manager")
		for _, change := range changes {
			manager.Run("ALTER TABLE events " + change)
		}
	})
}

func TestPolicyRefusesANumberWithoutAUnit(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE ticks (at timestamptz) PARTITION BY RANGE (at) WITH (partition_interval = '1 day')")
		for _, text := range []string{"90", "90 ", " 90", "@ 90", "+ 90", "90.", "\t90\n", "1 year 6"} {
			f.First.RequireError("ALTER TABLE ticks SET (partition_retention = '"+text+"')", sqlerror.InvalidParameterValue)
			f.First.RequireError("ALTER TABLE ticks SET (partition_interval = '"+text+"')", sqlerror.InvalidParameterValue)
		}
		for _, text := range []string{" 90 days ", "90d", "P90D", "36:00:00", "1 12:00", "1-6"} {
			f.First.Run("ALTER TABLE ticks SET (partition_retention = '" + text + "')")
		}
	})
}

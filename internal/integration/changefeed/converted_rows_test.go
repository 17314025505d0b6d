package changefeed_test

import (
	"fmt"
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const eventKey, amountKey = ", PRIMARY KEY (day)", ", PRIMARY KEY (day, amount)"

// migrationCase has the transactions that follow sql, or "end" if the stream must end at it. setupSQL precedes the slot.
type migrationCase struct {
	key, setupSQL, sql string
	expected           []string
}

func runMigrationCases(t *testing.T, unfilledColumns string, cases map[string]migrationCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run(fmt.Sprintf(partitionedSchema, test.key) + "; " + test.setupSQL)
				f.First.Run(createSlotSQL)
				c := startWithUnfilledColumns(f, unfilledColumns)
				if f.First.Run(test.sql); len(test.expected) == 1 && test.expected[0] == "end" {
					c.requireEnd(sqlerror.ObjectNotInPrerequisiteState)
				} else {
					c.requireTransactions(test.expected...)
				}
			})
		})
	}
}

func TestSubscriberLearnsTheValueOfAStableDefault(t *testing.T) {
	const addOwner, addAuthor = "ALTER TABLE events ADD owner text DEFAULT current_user", "ALTER TABLE events ADD author text DEFAULT current_user"
	const updates = "Update events 1|100|tessel; Update events 2|200|tessel"
	runMigrationCases(t, "events.owner", map[string]migrationCase{
		"with a key":      {eventKey, "", addAuthor + ", ALTER author DROP DEFAULT", []string{updates}},
		"clock":           {eventKey, "", "ALTER TABLE events ADD is_late bool DEFAULT now() > '1999-01-01'", []string{"Update events 1|100|t; Update events 2|200|t"}},
		"later migration": {eventKey, addAuthor, "ALTER TABLE events ADD fee int", nil},
		"constants": {eventKey, "CREATE TYPE kind AS ENUM ('a')",
			"ALTER TABLE events ADD a timestamptz DEFAULT '2020-01-01', ADD b kind DEFAULT 'a', ADD c jsonb DEFAULT '{}', ADD d int[] DEFAULT ARRAY[1 + 1], ADD e date DEFAULT make_date(2020, 1, 1)", nil},
		"full identity": {eventKey, "ALTER TABLE events REPLICA IDENTITY FULL", addAuthor,
			[]string{"Update events old 1|100|NULL 1|100|tessel; Update events old 2|200|NULL 2|200|tessel"}},
		"partitions by themselves": {eventKey, "ALTER PUBLICATION ledger SET (publish_via_partition_root = false)", addAuthor, []string{"Update low 1|100|tessel; Update low 2|200|tessel"}},
		"undeclared without a key": {"", "", addAuthor, []string{"end"}},
		"empty without a key":      {"", "DELETE FROM events", addAuthor, nil},
		"declared without a key": {"", "", addOwner + "; DELETE FROM events WHERE day = 2",
			[]string{"Delete events old 2|200|tessel; Update events old 1|100|NULL 1|100|tessel; Update events old 2|200|NULL 2|200|tessel"}},
		"write before a conversion": {"", "", addOwner + "; DELETE FROM events WHERE day = 2; ALTER TABLE events ALTER amount TYPE int USING amount + 0",
			[]string{"Delete events old 2|200|NULL; Update events old 1|100|NULL 1|100|tessel"}},
		"rewrite without deletes": {eventKey, "ALTER PUBLICATION ledger SET (publish = 'insert, update')", addAuthor + "; ALTER TABLE events ALTER amount TYPE text", []string{updates}},
		"conversion of the key": {amountKey, "", addAuthor + ", ALTER amount TYPE int USING amount + 1",
			[]string{"Update events 1|101|tessel; Update events 2|201|tessel"}},
		"conversion by the clock": {"", "", "ALTER TABLE events ALTER amount TYPE date USING current_date + amount", []string{"end"}},
		"conversion of a text":    {"", "", "ALTER TABLE events ALTER amount TYPE date USING ('2' || amount || '-01-01')::date", nil},
	})
}

func TestSubscriberLearnsOfRowsThatAConversionMovesAcrossItsFilter(t *testing.T) {
	const setFilter, convert = "ALTER PUBLICATION ledger SET TABLE events WHERE (amount % 3 = 2)", "ALTER TABLE events ALTER amount TYPE int USING amount + 1"
	const crossed = "Delete events old 2|201; Insert events 1|101"
	runMigrationCases(t, "", map[string]migrationCase{
		"with a key":     {amountKey, setFilter, convert, []string{crossed}},
		"without a key":  {"", setFilter, convert, []string{crossed}},
		"later writes":   {amountKey, setFilter, convert + "; INSERT INTO events VALUES (3, 2), (4, 3)", []string{crossed + "; Insert events 3|2"}},
		"no row crosses": {amountKey, setFilter, convert + "; " + convert + "; " + convert, nil},
		"value before the key": {", id int DEFAULT 0, PRIMARY KEY (day, id)", setFilter, convert + "; ALTER TABLE events ALTER id TYPE text USING 'a' || amount",
			[]string{"Delete events old 2|NULL|a201; Insert events 1|101|a101"}},
		"new columns": {amountKey, setFilter, convert + ", ADD fee int DEFAULT 7; ALTER TABLE events ADD tax int DEFAULT 8",
			[]string{"Delete events old 2|201|NULL|NULL; Insert events 1|101|7|8"}},
		"time zone": {amountKey, setFilter, "SET LOCAL TimeZone = 'Etc/GMT-1'; ALTER TABLE events ALTER amount TYPE int USING amount + extract(hour FROM to_timestamp(0))",
			[]string{crossed}},
		"enum": {"", "CREATE TYPE kind AS ENUM ('a', 'b'); ALTER TABLE events ADD kind kind DEFAULT 'b'; " + setFilter,
			"ALTER TYPE kind ADD VALUE 'n' BEFORE 'b'; " + convert + ", ALTER kind TYPE kind USING CASE WHEN day = 1 THEN 'a' ELSE kind END",
			[]string{"Delete events old 2|201|b; Insert events 1|101|a"}},
		"only inserts":   {amountKey, setFilter + "; ALTER PUBLICATION ledger SET (publish = 'insert')", convert, nil},
		"volatile value": {amountKey, setFilter, "ALTER TABLE events ALTER amount TYPE int USING random() * 100", []string{"end"}},
	})
}

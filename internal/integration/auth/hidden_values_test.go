package auth_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func requireErrorWithoutSecret(c harness.Client, sql string) {
	c.T.Helper()
	_, err := c.Exec(c.T.Context(), sql)
	require.Error(c.T, err)
	require.NotContains(c.T, fmt.Sprintf("%#v", err), "secret")
}

func TestComputedColumnsOfViewsRevealNothing(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE cards (id bigint PRIMARY KEY, account_id bigint, code text);
			INSERT INTO cards VALUES (1, 1, '11'), (2, 9, 'secret');
			CREATE VIEW joined AS SELECT code::int FROM cards JOIN accounts ON accounts.id = account_id;
			CREATE VIEW united AS SELECT code::int FROM cards WHERE account_id IN (SELECT id FROM accounts) UNION ALL SELECT 1;
			CREATE VIEW scalar AS SELECT (SELECT count(*) > 0 FROM cards);
			CREATE VIEW correlated AS SELECT EXISTS (SELECT FROM cards WHERE account_id = a.id) FROM accounts a;
			CREATE USER ann; GRANT SELECT ON joined, united, scalar, correlated TO ann`)
		ann := f.ConnectAs("ann")
		ann.RequireResult("SELECT * FROM joined WHERE code = 11", "11")
		ann.RequireResult("SELECT * FROM united WHERE code = 11", "11")
		ann.RequireDenied("EXPLAIN ANALYZE SELECT * FROM scalar", "EXPLAIN ANALYZE SELECT * FROM correlated")
	})
}

func TestConstraintErrorsRevealNoUnreadableValue(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE cards (id int PRIMARY KEY, code text, is_text bool NOT NULL, CHECK (is_text OR code::int > 0));
			INSERT INTO cards VALUES (1, 'secret', true); CREATE USER ann; GRANT UPDATE ON cards TO ann`)
		ann := f.ConnectAs("ann")
		requireErrorWithoutSecret(ann, "UPDATE cards SET is_text = false")
		ann.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.Second.Run("ALTER TABLE cards RENAME TO old_cards; CREATE TABLE cards (id int); GRANT SELECT ON cards TO ann")
		f.ConnectAs("ann").Run("SELECT * FROM cards")
		requireErrorWithoutSecret(ann, "UPDATE cards SET is_text = NULL")
	})
}

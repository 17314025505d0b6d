package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) requireErrorWithoutSecret(sql string) {
	c.t.Helper()
	_, err := c.Exec(c.t.Context(), sql)
	require.Error(c.t, err)
	require.NotContains(c.t, fmt.Sprintf("%#v", err), "secret")
}

func TestComputedColumnsOfViewsRevealNothing(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE TABLE cards (id bigint PRIMARY KEY, account_id bigint, code text);
			INSERT INTO cards VALUES (1, 1, '11'), (2, 9, 'secret');
			CREATE VIEW joined AS SELECT code::int FROM cards JOIN accounts ON accounts.id = account_id;
			CREATE VIEW united AS SELECT code::int FROM cards WHERE account_id IN (SELECT id FROM accounts) UNION ALL SELECT 1;
			CREATE VIEW scalar AS SELECT (SELECT count(*) > 0 FROM cards);
			CREATE VIEW correlated AS SELECT EXISTS (SELECT FROM cards WHERE account_id = a.id) FROM accounts a;
			CREATE USER ann; GRANT SELECT ON joined, united, scalar, correlated TO ann`)
		ann := f.connectAs("ann")
		ann.requireResult("SELECT * FROM joined WHERE code = 11", "11")
		ann.requireResult("SELECT * FROM united WHERE code = 11", "11")
		ann.requireDenied("EXPLAIN ANALYZE SELECT * FROM scalar", "EXPLAIN ANALYZE SELECT * FROM correlated")
	})
}

func TestConstraintErrorsRevealNoUnreadableValue(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE TABLE cards (id int PRIMARY KEY, code text, is_text bool NOT NULL, CHECK (is_text OR code::int > 0));
			INSERT INTO cards VALUES (1, 'secret', true); CREATE USER ann; GRANT UPDATE ON cards TO ann`)
		ann := f.connectAs("ann")
		ann.requireErrorWithoutSecret("UPDATE cards SET is_text = false")
		ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.second.run("ALTER TABLE cards RENAME TO old_cards; CREATE TABLE cards (id int); GRANT SELECT ON cards TO ann")
		f.connectAs("ann").run("SELECT * FROM cards")
		ann.requireErrorWithoutSecret("UPDATE cards SET is_text = NULL")
	})
}

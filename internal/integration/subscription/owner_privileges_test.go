package subscription_test

import "testing"

func TestRowsAreAppliedWithThePrivilegesOfTheTablesOwner(t *testing.T) {
	f := startFixture(t, "CREATE TABLE notes (id int PRIMARY KEY, body text)")
	f.source.Run("INSERT INTO notes VALUES (1, 'copied')")
	f.target.Run(`CREATE ROLE ann; CREATE SEQUENCE invoice_numbers START 100; ALTER TABLE notes ADD author text DEFAULT current_user;
		ALTER TABLE notes ADD CHECK (CASE WHEN id > 1 THEN nextval('invoice_numbers') > 0 END); ALTER TABLE notes OWNER TO ann`)
	f.target.Run(f.formatCreate("all_tables") + " WITH (run_as_owner = false)")
	f.waitForResult("SELECT count(*) = 1 FROM notes")
	f.target.RequireResult("SELECT author FROM notes", "ann")
	f.source.Run("INSERT INTO notes VALUES (2, 'streamed')")
	f.requireStop("notes")
	f.target.RequireResult("SELECT nextval('invoice_numbers')", "100")
}

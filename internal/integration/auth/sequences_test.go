package auth_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestListOfSequencesShowsLastValuesOnlyToTheirReaders(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const listSequences = "SELECT sequencename, increment_by, last_value FROM pg_sequences ORDER BY 1"
		f.First.Run(`CREATE SEQUENCE granted INCREMENT 5; CREATE SEQUENCE hidden; CREATE SEQUENCE unused;
			CREATE USER ann PASSWORD 'secret'; GRANT USAGE ON granted, unused TO ann`)
		f.First.Run("SELECT nextval('granted'), nextval('hidden') FROM generate_series(1, 3)")
		f.Second.RequireResult(listSequences, "granted|5|11\nhidden|1|3\nunused|1|NULL")
		f.ConnectAs("ann").RequireResult(listSequences, "granted|5|11\nhidden|1|NULL\nunused|1|NULL")
	})
}

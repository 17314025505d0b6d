package auth_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestOpenCursorDoesNotOutlastARevocation(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const grant, revoke = "GRANT SELECT ON accounts TO ann", "REVOKE SELECT ON accounts FROM ann"
		f.First.Run("CREATE USER ann; CREATE SEQUENCE numbers")
		ann := f.ConnectAs("ann")
		for _, c := range []struct{ grant, query, revoke string }{
			{grant, "SELECT id FROM accounts", revoke},
			{"GRANT pg_read_all_data TO ann", "SELECT id FROM accounts", "REVOKE pg_read_all_data FROM ann"},
			{"GRANT ALL ON accounts TO ann", "SELECT id FROM accounts FOR UPDATE", revoke},
			{"GRANT USAGE ON numbers TO ann", "SELECT nextval('numbers') FROM generate_series(1, 100000)", "REVOKE USAGE ON numbers FROM ann"},
			{"ALTER USER ann SUPERUSER", "SELECT start_key FROM tessel.regions", "ALTER USER ann NOSUPERUSER"},
		} {
			f.First.Run(c.grant)
			ann.Run("BEGIN; DECLARE c CURSOR FOR " + c.query)
			f.First.Run("CREATE TABLE unrelated (id int); DROP TABLE unrelated")
			ann.RequireResult("MOVE c", "MOVE 1")
			f.First.Run(c.revoke)
			ann.RequireDenied("FETCH ALL c")
		}

		f.First.Run(grant)
		fetch := harness.ListMessages(&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{})
		require.Equal(t, []string{"BEGIN", "100"},
			ann.ListResponses("BEGIN", &pgproto3.Parse{Query: "SELECT balance FROM accounts"}, &pgproto3.Bind{DestinationPortal: "p"}, fetch))
		f.First.Run(revoke)
		require.Equal(t, []string{"error 42501"}, ann.ListResponses(fetch))
	})
}

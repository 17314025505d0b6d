package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestOpenCursorDoesNotOutlastARevocation(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const grant, revoke = "GRANT SELECT ON accounts TO ann", "REVOKE SELECT ON accounts FROM ann"
		f.first.run("CREATE USER ann; CREATE SEQUENCE numbers")
		ann := f.connectAs("ann")
		for _, c := range []struct{ grant, query, revoke string }{
			{grant, "SELECT id FROM accounts", revoke},
			{"GRANT pg_read_all_data TO ann", "SELECT id FROM accounts", "REVOKE pg_read_all_data FROM ann"},
			{"GRANT ALL ON accounts TO ann", "SELECT id FROM accounts FOR UPDATE", revoke},
			{"GRANT USAGE ON numbers TO ann", "SELECT nextval('numbers') FROM generate_series(1, 100000)", "REVOKE USAGE ON numbers FROM ann"},
			{"ALTER USER ann SUPERUSER", "SELECT start_key FROM tessel.regions", "ALTER USER ann NOSUPERUSER"},
		} {
			f.first.run(c.grant)
			ann.run("BEGIN; DECLARE c CURSOR FOR " + c.query)
			f.first.run("CREATE TABLE unrelated (id int); DROP TABLE unrelated")
			ann.requireResult("MOVE c", "MOVE 1")
			f.first.run(c.revoke)
			ann.requireDenied("FETCH ALL c")
		}

		f.first.run(grant)
		fetch := listMessages(&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{})
		require.Equal(t, []string{"BEGIN", "100"},
			ann.listResponses("BEGIN", &pgproto3.Parse{Query: "SELECT balance FROM accounts"}, &pgproto3.Bind{DestinationPortal: "p"}, fetch))
		f.first.run(revoke)
		require.Equal(t, []string{"error 42501"}, ann.listResponses(fetch))
	})
}

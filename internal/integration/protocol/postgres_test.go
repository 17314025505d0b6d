package protocol_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
)

// exchange sends messages and describes the responses up to the last ReadyForQuery that they cause.
// It answers a CopyInResponse with copyData.
func exchange(t *testing.T, connection *pgx.Conn, copyData string, messages ...pgproto3.FrontendMessage) (transcript []string) {
	frontend := connection.PgConn().Frontend()
	pendingCount := 0
	for _, message := range messages {
		frontend.Send(message)
		switch message.(type) {
		case *pgproto3.Sync, *pgproto3.Query:
			pendingCount++
		}
	}
	require.NoError(t, frontend.Flush())
	for pendingCount > 0 {
		message, err := frontend.Receive()
		require.NoError(t, err, transcript)
		transcript = append(transcript, harness.DescribeMessage(message))
		switch message.(type) {
		case *pgproto3.ReadyForQuery:
			pendingCount--
		case *pgproto3.CopyInResponse:
			frontend.Send(&pgproto3.CopyData{Data: []byte(copyData)})
			frontend.Send(&pgproto3.CopyDone{})
			require.NoError(t, frontend.Flush())
		}
	}
	return transcript
}

// TestMatchesPostgres compares every response with PostgreSQL's.
func TestMatchesPostgres(t *testing.T) {
	t.Parallel()
	reference := pgtest.Start(t)
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1})
	newComparison := func(t *testing.T) func(label, copyData string, messages ...pgproto3.FrontendMessage) {
		expected, actual := reference.Connect(t), cluster.Connect("gateway-1")
		return func(label, copyData string, messages ...pgproto3.FrontendMessage) {
			assert.Equal(t, exchange(t, expected, copyData, messages...), exchange(t, actual, copyData, messages...), label)
		}
	}
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			compare := newComparison(t)
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			// A line is a simple query, optionally with quoted COPY data after " <<< ". A line that
			// starts with "pipeline: " is sent in the extended protocol, with one Sync.
			for line := range strings.Lines(string(script)) {
				sql, quotedData, hasData := strings.Cut(strings.TrimSpace(line), " <<< ")
				var copyData string
				if hasData {
					copyData, err = strconv.Unquote(quotedData)
					require.NoError(t, err, line)
				}
				messages := []pgproto3.FrontendMessage{&pgproto3.Query{String: sql}}
				if statements, isPipeline := strings.CutPrefix(sql, "pipeline: "); isPipeline {
					messages = nil
					for statement := range strings.SplitSeq(statements, ";") {
						messages = append(messages, harness.NewExecution(statement)...)
					}
					messages = append(messages, &pgproto3.Sync{})
				}
				compare(line, copyData, messages...)
			}
		})
	}
	t.Run("extended protocol", func(t *testing.T) {
		compare := newComparison(t)
		for i, messages := range listProtocolExchanges() {
			compare(fmt.Sprint("exchange ", i), "", append(messages, &pgproto3.Sync{})...)
		}
	})
}

func listProtocolExchanges() [][]pgproto3.FrontendMessage {
	type (
		parse    = pgproto3.Parse
		bind     = pgproto3.Bind
		describe = pgproto3.Describe
		execute  = pgproto3.Execute
	)
	return [][]pgproto3.FrontendMessage{
		harness.NewExecution("CREATE TABLE wire (id int PRIMARY KEY, name text)"),
		harness.NewExecution("INSERT INTO wire SELECT i, 'n' || i FROM generate_series(1, $1::int) i", "5"),
		harness.NewExecution(""),
		harness.NewExecution("SELECT 1; SELECT 2"),
		harness.NewExecution("SELECT $1::int", "x"),
		harness.NewExecution("SELECT $1::int"),
		{&parse{Name: "scan", Query: "SELECT id, name FROM wire WHERE id >= $1 ORDER BY id"}, &describe{ObjectType: 'S', Name: "scan"}},
		{&parse{Name: "scan", Query: "SELECT 1"}},
		{&parse{Query: "SELECT $1 + 1", ParameterOIDs: []uint32{20}}, &describe{ObjectType: 'S'}},
		{
			&bind{PreparedStatement: "scan", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 2}}, ResultFormatCodes: []int16{1, 0}},
			&describe{ObjectType: 'P'}, &execute{MaxRows: 3}, &execute{MaxRows: 1}, &execute{MaxRows: 1}, &execute{},
		},
		{&execute{}},
		{&bind{PreparedStatement: "scan", Parameters: [][]byte{nil}}, &execute{}},
		{&bind{PreparedStatement: "scan", Parameters: [][]byte{nil}, ResultFormatCodes: []int16{0, 0, 0}}},
		{&bind{PreparedStatement: "missing"}, &execute{}},
		{&parse{Query: "UPDATE wire SET name = 'x' WHERE id < 3 RETURNING name"}, &bind{}, &execute{MaxRows: 1}, &pgproto3.Close{ObjectType: 'P'}},
		// An error in Bind rolls back the queued statement before it, and one in that statement hides the Bind.
		append(harness.NewExecution("DELETE FROM wire"), &bind{PreparedStatement: "missing"}),
		append(harness.NewExecution("INSERT INTO wire VALUES (1)"), &bind{PreparedStatement: "missing"}),
		// A suspended portal survives a Sync inside a transaction, and does not see later writes.
		append(harness.NewExecution("BEGIN"), &bind{DestinationPortal: "rows", PreparedStatement: "scan", Parameters: [][]byte{[]byte("1")}},
			&execute{Portal: "rows", MaxRows: 2}),
		append(harness.NewExecution("DELETE FROM wire WHERE id = 4"), &execute{Portal: "rows"}),
		append(harness.NewExecution("COMMIT"), &execute{Portal: "rows"}),
		harness.NewExecution("SELECT * FROM wire ORDER BY id"),
		{&pgproto3.Close{ObjectType: 'S', Name: "scan"}, &pgproto3.Close{ObjectType: 'S', Name: "scan"}, &describe{ObjectType: 'S', Name: "scan"}},
	}
}

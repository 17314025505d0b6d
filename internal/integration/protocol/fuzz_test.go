package protocol_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// FuzzClientMessages sends arbitrary bytes after startup. The gateway must answer with well-formed
// messages, none of which is an internal error, and must end the connection after the input.
func FuzzClientMessages(f *testing.F) {
	exchanges := append(listProtocolExchanges(),
		[]pgproto3.FrontendMessage{&pgproto3.Query{String: "BEGIN; COPY accounts FROM STDIN CSV"}, &pgproto3.CopyData{Data: []byte("7,1\n")}, &pgproto3.CopyDone{}},
		[]pgproto3.FrontendMessage{
			&pgproto3.Parse{Query: "SELECT $1, $2, $3, $4", ParameterOIDs: []uint32{1700, 1007, 1186, 3802}},
			&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{make([]byte, 8), {11: 23}, make([]byte, 16), []byte("\x01{}")}},
			&pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{}, &pgproto3.Execute{},
		},
		slices.Concat(harness.NewExecution("BEGIN"), harness.NewExecution(harness.AddToBalance), harness.NewExecution("SAVEPOINT s"), harness.NewExecution(harness.ReadBalance), harness.NewExecution("COMMIT")))
	for _, messages := range exchanges {
		f.Add(encodeMessages(f, append(messages, &pgproto3.Sync{})...))
	}
	cluster := testcluster.Start(f, testcluster.Options{MetaCount: 1, StoreCount: 1, GatewayCount: 1})
	_, err := cluster.Connect("gateway-1").Exec(f.Context(), harness.AccountsSchema)
	require.NoError(f, err)
	config := cluster.NewConnConfig("gateway-1")
	startup := encodeMessages(f, &pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "tessel", "statement_timeout": "200ms"},
	})
	terminate := encodeMessages(f, &pgproto3.Sync{}, &pgproto3.Terminate{})

	f.Fuzz(func(t *testing.T, input []byte) {
		socket, err := config.DialFunc(t.Context(), "tcp", net.JoinHostPort(config.Host, fmt.Sprint(config.Port)))
		require.NoError(t, err)
		defer func() { _ = socket.Close() }()
		_, err = socket.Write(slices.Concat(startup, trimIncompleteMessage(input), terminate))
		require.NoError(t, err)
		frontend := pgproto3.NewFrontend(socket, socket)
		for {
			message, err := frontend.Receive()
			if err != nil {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
				return
			}
			if failure, isError := message.(*pgproto3.ErrorResponse); isError {
				require.NotEqual(t, string(sqlerror.InternalError), failure.Code, failure.Message)
			}
		}
	})
}

func encodeMessages(t testing.TB, messages ...pgproto3.FrontendMessage) (encoded []byte) {
	for _, message := range messages {
		var err error
		encoded, err = message.Encode(encoded)
		require.NoError(t, err)
	}
	return encoded
}

// trimIncompleteMessage drops a last message whose rest the gateway would wait for.
func trimIncompleteMessage(input []byte) []byte {
	const headerLength = 5
	end := 0
	for len(input)-end >= headerLength {
		length := max(1+int(binary.BigEndian.Uint32(input[end+1:])), headerLength)
		if length > len(input)-end {
			break
		}
		end += length
	}
	return input[:end]
}

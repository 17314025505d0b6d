package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
)

// fakeServer answers each Sync with responses, and then closes the connection unless they end with ReadyForQuery.
type fakeServer struct {
	dialDuration time.Duration
	responses    []pgproto3.BackendMessage

	mutex    sync.Mutex
	received []byte
}

func (s *fakeServer) serve(socket net.Conn) {
	defer func() { _ = socket.Close() }()
	backend := pgproto3.NewBackend(socket, socket)
	if message, _ := backend.ReceiveStartupMessage(); message == nil {
		return
	}
	for responses := []pgproto3.BackendMessage{&pgproto3.AuthenticationOk{}, &pgproto3.ReadyForQuery{TxStatus: 'I'}}; ; responses = s.responses {
		isReady := false
		for _, response := range responses {
			backend.Send(response)
			_, isReady = response.(*pgproto3.ReadyForQuery)
		}
		if len(responses) > 0 && (backend.Flush() != nil || !isReady) || !s.receiveUntilSync(backend) {
			return
		}
	}
}

func (s *fakeServer) receiveUntilSync(backend *pgproto3.Backend) (isOpen bool) {
	for {
		message, err := backend.Receive()
		if err != nil {
			return false
		}
		s.mutex.Lock()
		s.received, _ = message.Encode(s.received)
		s.mutex.Unlock()
		if _, isSync := message.(*pgproto3.Sync); isSync {
			return true
		}
	}
}

func (s *fakeServer) takeReceived() (received []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	received, s.received = s.received, nil
	return received
}

func (s *fakeServer) openPool(t *testing.T) *pgxpool.Pool {
	config, err := pgxpool.ParseConfig("postgres://user@127.0.0.1/database?sslmode=disable&pool_max_conns=1000")
	require.NoError(t, err)
	config.ConnConfig.ConnectTimeout = connectTimeout
	config.ConnConfig.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		select {
		case <-time.After(s.dialDuration):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		dialed, accepted := net.Pipe()
		go s.serve(accepted)
		return dialed, nil
	}
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func TestConnectOpensAllConnectionsOfASlowServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, silent := (&fakeServer{dialDuration: time.Second}).openPool(t), (&fakeServer{dialDuration: time.Hour}).openPool(t)
		startTime := time.Now()
		(&Pool{servers: []*pgxpool.Pool{slow, silent}}).Connect(t.Context(), 2*10*connectConcurrency)
		require.EqualValues(t, 10*connectConcurrency, slow.Stat().IdleConns())
		require.Equal(t, 10*time.Second, time.Since(startTime))
	})
}

func newTestPipeline(t *testing.T, server *fakeServer) (*Pipeline, *pgconn.PgConn) {
	conn, err := server.openPool(t).Acquire(t.Context())
	require.NoError(t, err)
	t.Cleanup(conn.Release)
	pipeline := &Pipeline{}
	pipeline.descriptions.Store(&[]*pgconn.StatementDescription{{Name: "first"}, {Name: "second", ParamOIDs: []uint32{pgtype.Int2OID, pgtype.TextOID}}})
	return pipeline, conn.Conn().PgConn()
}

func TestPipelineSendsTheMessagesOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &fakeServer{responses: []pgproto3.BackendMessage{&pgproto3.ReadyForQuery{TxStatus: 'I'}}}
		pipeline, conn := newTestPipeline(t, server)
		descriptions := *pipeline.descriptions.Load()
		var batch pgconn.Batch
		batch.ExecStatement(descriptions[0], nil, nil, nil)
		batch.ExecStatement(descriptions[1], [][]byte{{0, 7}, []byte("text")}, []int16{pgproto3.BinaryFormat, pgproto3.TextFormat}, nil)
		require.NoError(t, conn.ExecBatch(t.Context(), &batch).Close())
		expected := server.takeReceived()
		require.NoError(t, pipeline.Send(t.Context(), conn, nil, []any{7, "text"}))
		require.Equal(t, expected, server.takeReceived())
	})
}

func TestPipelineNeverReportsALostResponseAsSafeToRetry(t *testing.T) {
	failure, ready := &pgproto3.ErrorResponse{Severity: "ERROR", Code: "40001"}, &pgproto3.ReadyForQuery{TxStatus: 'E'}
	for name, test := range map[string]struct {
		responses []pgproto3.BackendMessage
		expected  string
	}{
		"error":      {responses: []pgproto3.BackendMessage{failure, ready}, expected: "40001"},
		"fatal":      {responses: []pgproto3.BackendMessage{&pgproto3.ErrorResponse{Severity: "FATAL", Code: "57P01"}}, expected: "57P01"},
		"disconnect": {responses: []pgproto3.BackendMessage{&pgproto3.BindComplete{}}},
		"timeout":    {},
	} {
		synctest.Test(t, func(t *testing.T) {
			pipeline, conn := newTestPipeline(t, &fakeServer{responses: test.responses})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := pipeline.Send(ctx, conn, nil, []any{7, "text"})
			require.Error(t, err, name)
			require.False(t, pgconn.SafeToRetry(err), name)
			require.Equal(t, test.expected, GetSQLState(err), name)
			require.Equal(t, !slices.Contains(test.responses, pgproto3.BackendMessage(ready)), conn.IsClosed(), name)
		})
	}
}

func TestSharedDeadlinesAreNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deadlines SharedDeadlines
		contexts := map[context.Context]bool{}
		for index := range 1000 {
			requested := time.Now().Add(time.Duration(index-index%7*3) * time.Millisecond)
			ctx := deadlines.GetContext(t.Context(), requested)
			deadline, _ := ctx.Deadline()
			require.WithinRange(t, deadline, requested, requested.Add(deadlineResolution))
			contexts[ctx] = true
		}
		require.Less(t, len(contexts), 25)
	})
}

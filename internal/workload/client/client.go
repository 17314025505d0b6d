// Package client holds what the workloads share: connection pools over several PostgreSQL-protocol
// servers, and open-loop arrivals.
package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"
)

const (
	connectTimeout     = 5 * time.Second
	connectConcurrency = 32
	// cancelTimeout is how long a server has to answer a cancel request before its connection is closed.
	cancelTimeout = time.Second
	// statementCacheCapacity replaces pgx's 512, whose empty maps take 57 KB of each connection and most of a collection's time.
	statementCacheCapacity = 24
)

// Pool spreads connections over the servers of one cluster.
type Pool struct {
	servers    []*pgxpool.Pool
	nextServer atomic.Uint64
}

// NewPool returns a pool that opens up to connectionCount connections on demand, over all urls.
func NewPool(urls []string, connectionCount int) (*Pool, error) {
	return NewPreparedPool(urls, connectionCount, nil)
}

// NewPreparedPool is NewPool, and calls prepare for each new connection unless that is nil.
func NewPreparedPool(urls []string, connectionCount int, prepare func(context.Context, *pgx.Conn) error) (*Pool, error) {
	if len(urls) == 0 {
		return nil, errors.New("no server URL was given")
	}
	pool := &Pool{}
	for _, url := range urls {
		server, err := newServerPool(url, max(connectionCount/len(urls), 1), prepare)
		if err != nil {
			pool.Close()
			return nil, err
		}
		pool.servers = append(pool.servers, server)
	}
	return pool, nil
}

func newServerPool(url string, connectionCount int, prepare func(context.Context, *pgx.Conn) error) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.AfterConnect = int32(connectionCount), prepare
	config.ConnConfig.ConnectTimeout = connectTimeout
	config.ConnConfig.StatementCacheCapacity = min(config.ConnConfig.StatementCacheCapacity, statementCacheCapacity)
	config.ConnConfig.DescriptionCacheCapacity = min(config.ConnConfig.DescriptionCacheCapacity, statementCacheCapacity)
	config.ConnConfig.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: cancelTimeout}
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// Acquire returns a connection to the next server that accepts one.
func (p *Pool) Acquire(ctx context.Context) (conn *pgxpool.Conn, err error) {
	first := p.nextServer.Add(1)
	for i := range uint64(len(p.servers)) {
		if conn, err = p.servers[(first+i)%uint64(len(p.servers))].Acquire(ctx); err == nil {
			break
		}
	}
	return conn, err
}

// Connect opens up to connectionCount connections ahead of their use, however long that takes: a load that has to open
// thousands at once may never recover. It gives up on a server at its first failure, which the next Acquire reports.
func (p *Pool) Connect(ctx context.Context, connectionCount int) {
	var servers sync.WaitGroup
	for _, server := range p.servers {
		servers.Go(func() { connectServer(ctx, server, (connectionCount+len(p.servers)-1)/len(p.servers)) })
	}
	servers.Wait()
}

func connectServer(ctx context.Context, server *pgxpool.Pool, connectionCount int) {
	connections := make([]*pgxpool.Conn, min(connectionCount, int(server.Config().MaxConns)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for i := range connections {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			connections[i], err = server.Acquire(ctx)
			return err
		})
	}
	_ = group.Wait()
	for _, conn := range connections {
		if conn != nil {
			conn.Release()
		}
	}
}

// WithConnection calls use with a connection and releases it afterwards.
func (p *Pool) WithConnection(ctx context.Context, use func(*pgxpool.Conn) error) error {
	conn, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return use(conn)
}

// Exec runs one statement and discards its result.
func (p *Pool) Exec(ctx context.Context, sql string, arguments ...any) error {
	return p.WithConnection(ctx, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, sql, arguments...)
		return err
	})
}

// IsTessel reports whether the servers are Tessel gateways rather than PostgreSQL.
func (p *Pool) IsTessel(ctx context.Context) (bool, error) {
	var version string
	err := p.WithConnection(ctx, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, "SELECT version()").Scan(&version)
	})
	if err != nil {
		return false, fmt.Errorf("connect: %w", err)
	}
	return strings.Contains(version, "Tessel"), nil
}

// Close closes all connections.
func (p *Pool) Close() {
	for _, server := range p.servers {
		server.Close()
	}
}

// GetSQLState returns the SQLSTATE of an error that a server sent, or "" for any other error.
func GetSQLState(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}

// Package subscription runs CREATE, ALTER and DROP SUBSCRIPTION, and talks to the PostgreSQL server that a
// subscription follows. Package catalog stores the subscriptions, and package apply writes their rows.
package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

const (
	// OutputPlugin is the decoder of every slot.
	OutputPlugin          = "pgoutput"
	defaultConnectTimeout = 10 * time.Second
	// terminateTimeout bounds the wait for the exit of the process that has used a slot.
	terminateTimeout = 10 * time.Second
)

// sourceSettings make the source print each value exactly and unambiguously, and fail rather than hide a row.
var sourceSettings = map[string]string{
	"client_encoding": "UTF8", "DateStyle": "ISO", "IntervalStyle": "postgres", "TimeZone": "UTC", "extra_float_digits": "3", "bytea_output": "hex",
	"standard_conforming_strings": "on", "row_security": "off", "search_path": "pg_catalog", "statement_timeout": "0", "idle_in_transaction_session_timeout": "0",
	"idle_session_timeout": "0",
}

// Source is a connection to the publisher.
type Source struct {
	*pgx.Conn
	subscription *catalog.Subscription
}

func parseConnectionString(text string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(text)
	if err != nil {
		// The library's message quotes the string, and finds the password only in a well-formed one.
		return nil, sqlerror.New(sqlerror.SyntaxError, "invalid connection string of the subscription").
			WithHint("Use 'host=... port=... dbname=... user=... password=...' or a postgres:// URL. The files that it names must exist on every gateway.")
	}
	return config, nil
}

// Connect opens a connection that accepts SQL, and with isReplication also the commands of logical replication.
func Connect(ctx context.Context, subscription *catalog.Subscription, isReplication bool) (*Source, error) {
	config, err := parseConnectionString(subscription.ConnectionString)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout, config.DefaultQueryExecMode = cmp.Or(config.ConnectTimeout, defaultConnectTimeout), pgx.QueryExecModeSimpleProtocol
	maps.Copy(config.RuntimeParams, sourceSettings)
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], subscription.Name)
	if delete(config.RuntimeParams, "replication"); isReplication {
		config.RuntimeParams["replication"], config.DialFunc = "database", wrapCoalescing(config.DialFunc)
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, sqlerror.New(sqlerror.ConnectionFailure, "could not connect to the publisher: %v", err)
	}
	return &Source{connection, subscription}, nil
}

// Disconnect closes the connection without waiting for the source.
func (s *Source) Disconnect() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.Close(ctx) // The socket is closed even if the source cannot be told.
}

// PublishedTable is a table as the publications of a subscription show it.
type PublishedTable struct {
	OID          uint32
	Schema, Name string
	Columns      []Column
	// Filter is the SQL condition of the published rows.
	Filter        string
	IsPartitioned bool
	// PageCount is the size of the table, or of its largest partition.
	PageCount int64
}

// Column is a published column.
type Column struct {
	Name     string
	TypeOID  uint32
	Modifier int32
}

// listTablesQuery reads attnames and rowfilter through JSON, because PostgreSQL 14 lacks them.
const listTablesQuery = `
	WITH published AS (
		SELECT format('%I.%I', schemaname, tablename)::regclass::oid AS oid, to_jsonb(t) AS entry FROM pg_publication_tables t WHERE pubname = ANY($1::name[])
	)
	SELECT c.oid, n.nspname, c.relname,
		(SELECT coalesce(json_agg(json_build_object('Name', attname, 'TypeOID', atttypid::int8, 'Modifier', atttypmod) ORDER BY attnum), '[]')
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
			AND EXISTS (SELECT FROM published p WHERE p.oid = c.oid AND coalesce(entry->'attnames' ? attname, true))),
		(SELECT string_agg(coalesce(entry->>'rowfilter', 'true'), ' OR ') FROM published p WHERE p.oid = c.oid),
		c.relkind = 'p',
		greatest(pg_relation_size(c.oid), (SELECT max(pg_relation_size(relid)) FROM pg_partition_tree(c.oid))) / current_setting('block_size')::int8
	FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
	WHERE c.oid IN (SELECT oid FROM published)
		AND NOT EXISTS (SELECT FROM pg_partition_ancestors(c.oid) a WHERE a.relid <> c.oid AND a.relid::oid IN (SELECT oid FROM published))
	ORDER BY c.oid`

// ListTables returns the published tables. It fails if a publication does not exist.
func (s *Source) ListTables(ctx context.Context) ([]PublishedTable, error) {
	var existing []string
	if err := s.QueryRow(ctx, "SELECT array(SELECT pubname::text FROM pg_publication)").Scan(&existing); err != nil {
		return nil, err
	}
	for _, name := range s.subscription.Publications {
		if !slices.Contains(existing, name) {
			return nil, sqlerror.New(sqlerror.UndefinedObject, "publication %q does not exist on the publisher", name)
		}
	}
	rows, _ := s.Query(ctx, listTablesQuery, s.subscription.Publications) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[PublishedTable])
}

// ReleaseSlot ends the process that an earlier run of the subscription has left on its slot, and returns the LSN up to which
// the slot has discarded the changes.
func (s *Source) ReleaseSlot(ctx context.Context) (confirmedLSN pglogrepl.LSN, err error) {
	var text string
	err = s.QueryRow(ctx, `
		SELECT confirmed_flush_lsn::text, (SELECT pg_terminate_backend(pid, $2) FROM pg_stat_activity
			WHERE pid = active_pid AND application_name = current_setting('application_name'))
		FROM pg_replication_slots WHERE slot_name = $1 AND plugin = $3`,
		s.subscription.SlotName, terminateTimeout.Milliseconds(), OutputPlugin).Scan(&text, nil)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, sqlerror.New(sqlerror.UndefinedObject, "replication slot %q with the plugin %s does not exist on the publisher", s.subscription.SlotName, OutputPlugin).
			WithHint("Its changes are gone. Drop the subscription, truncate its tables and create it again.")
	} else if err != nil {
		return 0, err
	}
	return pglogrepl.ParseLSN(text)
}

// ReadFlushPosition returns an LSN that follows every transaction which the source had made durable at flushTime.
func (s *Source) ReadFlushPosition(ctx context.Context) (flushLSN pglogrepl.LSN, flushTime time.Time, err error) {
	err = s.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text, now()").Scan(&flushLSN, &flushTime)
	return flushLSN, flushTime, err
}

func (s *Source) createSlot(ctx context.Context) error {
	_, err := pglogrepl.CreateReplicationSlot(ctx, s.PgConn(), pgx.Identifier{s.subscription.SlotName}.Sanitize(), OutputPlugin,
		pglogrepl.CreateReplicationSlotOptions{SnapshotAction: "NOEXPORT_SNAPSHOT"})
	return describeSourceError(err, "could not create replication slot %q", s.subscription.SlotName)
}

// dropSlot succeeds if the slot does not exist.
func (s *Source) dropSlot(ctx context.Context) error {
	_, err := s.ReleaseSlot(ctx)
	if sqlerror.GetCode(err) == sqlerror.UndefinedObject {
		return nil
	} else if err == nil {
		_, err = s.Exec(ctx, "SELECT pg_drop_replication_slot($1)", s.subscription.SlotName)
	}
	return describeSourceError(err, "could not drop replication slot %q", s.subscription.SlotName)
}

// describeSourceError gives an error of the connection a SQLSTATE for the client. It returns nil for nil.
func describeSourceError(err error, format string, arguments ...any) error {
	if _, isDescribed := errors.AsType[*sqlerror.Error](err); isDescribed || err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	code := sqlerror.ConnectionFailure
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		code = sqlerror.Code(refusal.Code)
	}
	return sqlerror.New(code, "%s on the publisher: %v", fmt.Sprintf(format, arguments...), err)
}

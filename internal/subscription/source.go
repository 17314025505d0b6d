// Package subscription runs CREATE, ALTER and DROP SUBSCRIPTION, and talks to the PostgreSQL server that a
// subscription follows. Package catalog stores the subscriptions, and package apply writes their rows.
package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	"idle_session_timeout": "0", "lock_timeout": "0", "default_transaction_isolation": "read committed", "jit": "off",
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
	source := &Source{connection, subscription}
	// PostgreSQL has this setting from version 17 on, and refuses a connection that names an unknown one.
	if _, err := source.Exec(ctx, "SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'"); err != nil {
		source.Disconnect()
		return nil, describeSourceError(err, "could not set transaction_timeout")
	}
	return source, nil
}

// Disconnect closes the connection without waiting for the source.
func (s *Source) Disconnect() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.Close(ctx) // The socket is closed even if the source cannot be told.
}

// RecreateHint is the remedy for a subscription whose slot cannot deliver the missing changes.
const RecreateHint = "drop the subscription, truncate its tables and create it again. " +
	"If a publication omits deletes or truncations, keep its tables instead, and use copy_data = false."

// copyLockKey is the key of the shared advisory lock by which the connections of a copy are found. The name of a slot is unique on its server.
const copyLockKey = "hashtextextended('tessel copy ' || $1::text, 0)"

// RegisterCopy lets ReleaseSlot end this connection.
func (s *Source) RegisterCopy(ctx context.Context) error {
	_, err := s.Exec(ctx, "SELECT pg_advisory_lock_shared("+copyLockKey+")", s.subscription.SlotName)
	return err
}

// ReleaseSlot ends the processes that an earlier run of the subscription has left on its slot and in its copy.
func (s *Source) ReleaseSlot(ctx context.Context) error {
	_, err := s.Exec(ctx, `SELECT pg_terminate_backend(pid, $2) FROM pg_stat_activity WHERE application_name = current_setting('application_name') AND pid IN (
			SELECT active_pid FROM pg_replication_slots WHERE slot_name = $1
			UNION ALL SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid::int8 << 32 | objid::int8 = `+copyLockKey+`)`,
		s.subscription.SlotName, terminateTimeout.Milliseconds())
	return err
}

// ReadConfirmedLSN returns the LSN up to which the subscription's slot has discarded the changes.
func (s *Source) ReadConfirmedLSN(ctx context.Context) (confirmedLSN pglogrepl.LSN, err error) {
	var isLost bool
	err = s.QueryRow(ctx, "SELECT coalesce(confirmed_flush_lsn, '0/0')::text, wal_status IS NOT DISTINCT FROM 'lost' FROM pg_replication_slots WHERE slot_name = $1 AND plugin = $2",
		s.subscription.SlotName, OutputPlugin).Scan(&confirmedLSN, &isLost)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, sqlerror.New(sqlerror.UndefinedObject, "replication slot %q with the plugin %s does not exist on the publisher", s.subscription.SlotName, OutputPlugin).
			WithHint("Its changes are gone, so %s", RecreateHint)
	} else if isLost {
		return 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has invalidated replication slot %q", s.subscription.SlotName).
			WithHint("Its changes are gone, so raise max_slot_wal_keep_size there, %s", RecreateHint)
	}
	return confirmedLSN, err
}

// FlushPosition is the end of the source's durable log, or of a standby's replayed one.
type FlushPosition struct {
	// LSN follows every transaction that the source had made durable at Time. It may lie within a record, which the stream then does not reach.
	LSN  pglogrepl.LSN
	Time time.Time
	// IdleTime, unless nil, is a time at which the slot's sender had sent all of those transactions.
	IdleTime *time.Time
}

// ReadFlushPosition returns the current position.
func (s *Source) ReadFlushPosition(ctx context.Context) (position FlushPosition, err error) {
	err = s.QueryRow(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END::text, now(),
			(SELECT clock_timestamp() FROM pg_replication_slots, pg_stat_get_activity(active_pid) sender
				WHERE slot_name = $1 AND sender.pid = active_pid AND wait_event ILIKE 'WalSenderWaitForWAL')`,
		s.subscription.SlotName).Scan(&position.LSN, &position.Time, &position.IdleTime)
	if err != nil {
		return position, fmt.Errorf("reading the position of the publisher's log: %w", err)
	}
	return position, nil
}

// createSlot returns the LSN from which the slot has all changes.
func (s *Source) createSlot(ctx context.Context) (pglogrepl.LSN, error) {
	slot, err := pglogrepl.CreateReplicationSlot(ctx, s.PgConn(), pgx.Identifier{s.subscription.SlotName}.Sanitize(), OutputPlugin,
		pglogrepl.CreateReplicationSlotOptions{SnapshotAction: "NOEXPORT_SNAPSHOT"})
	if err != nil {
		return 0, describeSourceError(err, "could not create replication slot %q", s.subscription.SlotName)
	}
	return pglogrepl.ParseLSN(slot.ConsistentPoint)
}

// dropSlot succeeds if the slot does not exist.
func (s *Source) dropSlot(ctx context.Context) error {
	err := s.ReleaseSlot(ctx)
	if err == nil {
		_, err = s.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND plugin = $2", s.subscription.SlotName, OutputPlugin)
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

package settings

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// Names of the settings that other code refers to.
const (
	transactionIsolation = "transaction_isolation"
	transactionReadOnly  = "transaction_read_only"
	ReadTimestamp        = "tessel.read_timestamp"
	queryMemoryLimitName = "tessel.query_memory_limit"
	SourceTimestamp      = "tessel.source_timestamp"
	sourceSnapshotName   = "tessel.source_snapshot"
	idleTimeoutName      = "idle_in_transaction_session_timeout"
	statementTimeoutName = "statement_timeout"

	maxIdleTimeoutName      = "tessel.max_idle_in_transaction_session_timeout"
	maxQueryMemoryLimitName = "tessel.max_query_memory_limit"
	maxStatementTimeoutName = "tessel.max_statement_timeout"
)

// ServerVersion is the PostgreSQL version whose behavior clients should expect.
const ServerVersion = "15.0"

// applyFunc validates text, stores it in the typed fields of values, and returns its canonical form.
type applyFunc func(values *Values, text string) (canonical string, err error)

type definition struct {
	name        string
	defaultText string
	// apply is nil for a read-only setting.
	apply       applyFunc
	description string
	// isReported makes the protocol send the value at startup and after each change.
	isReported bool
}

var isolationNames = []string{string(ReadUncommitted), string(ReadCommitted), string(RepeatableRead), string(Serializable)}

// definitions is sorted by name, ignoring case.
var definitions = []definition{
	{"application_name", "", acceptAny, "Name of the client application.", true},
	{"bytea_output", "hex", acceptOnly("hex"), "Output format of bytea.", false},
	{"check_function_bodies", "on", applyBool(nil), "Has no effect.", false},
	{"client_encoding", "UTF8", acceptOnly("UTF8", "utf-8", "unicode", "sql_ascii", "'utf-8'"), "Character set of the client.", true},
	{"client_min_messages", "notice", applyEnum(func(v *Values, text string) { v.ClientMinMessages = text },
		"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error"),
		"Lowest severity of the messages sent to the client.", false},
	{"data_directory_mode", "0700", nil, "Permissions of a data directory.", false},
	{"DateStyle", "ISO, MDY", applyDateStyle, "Format of dates, and order of the fields in ambiguous input.", true},
	{"default_table_access_method", "heap", acceptOnly("heap"), "Has no effect.", false},
	{"default_tablespace", "", acceptOnly(""), "Has no effect.", false},
	{"default_transaction_deferrable", "off", applyBool(nil), "Has no effect.", false},
	{"default_transaction_isolation", string(ReadCommitted), applyEnum(nil, isolationNames...), "Isolation level of new transactions.", false},
	{"default_transaction_read_only", "off", applyBool(nil), "Whether new transactions are read-only.", true},
	{"extra_float_digits", "1", acceptOnly("1", "2", "3"), "Floats are always printed in their shortest exact form.", false},
	{idleTimeoutName, "1h", applyDuration(func(v *Values) *time.Duration { return &v.IdleInTransactionTimeout }),
		"Closes a connection that is idle in a transaction for this long. 0 disables it.", false},
	{"in_hot_standby", "off", nil, "Always off.", true},
	{"integer_datetimes", "on", nil, "Times are integers.", true},
	{"IntervalStyle", "postgres", acceptOnly("postgres"), "Format of intervals.", true},
	{"is_superuser", "off", nil, "Whether the user was a superuser at login.", true},
	{"jit", "off", applyBool(nil), "Has no effect.", false},
	{"lc_collate", "C", nil, "Text sorts by byte.", false},
	{"lc_ctype", "C", nil, "Character classification.", false},
	{"lock_timeout", "0", applyDuration(func(v *Values) *time.Duration { return &v.LockTimeout }),
		"Cancels a statement that waits for one lock for this long. 0 disables it.", false},
	{"max_identifier_length", "63", nil, "Maximum length of an identifier in bytes.", false},
	{"max_index_keys", "32", nil, "Maximum number of key columns.", false},
	{"password_encryption", "scram-sha-256", acceptOnly("scram-sha-256"), "Form in which passwords are stored.", false},
	{"row_security", "on", applyBool(nil), "Has no effect.", false},
	{"search_path", `"$user", public`, applySearchPath, "Schemas in which unqualified names resolve, after pg_catalog and the temporary one.", false},
	{"server_encoding", "UTF8", nil, "Character set of the database.", true},
	{"server_version", ServerVersion, nil, "PostgreSQL version whose dialect the server speaks.", true},
	{"server_version_num", "150000", nil, "server_version as an integer.", false},
	{"session_authorization", "", nil, "User name of the session.", true},
	{"standard_conforming_strings", "on", acceptOnly("on", "true"), "Backslashes in string literals are ordinary characters.", true},
	{statementTimeoutName, "0", applyDuration(func(v *Values) *time.Duration { return &v.StatementTimeout }),
		"Cancels a statement that runs for this long. 0 disables it.", false},
	{"synchronize_seqscans", "on", applyBool(nil), "Has no effect.", false},
	{"synchronous_commit", "on", applyEnum(nil, "on", "off", "local", "remote_write", "remote_apply"), "Has no effect: every commit is durable.", false},
	{"tessel.commit_fault", "none", applyEnum(setAbandonment, abandonmentNames...),
		"For tests: the point at which commits stop as if the gateway had died.", false},
	{"tessel.commit_pause", "0", applyDuration(func(v *Values) *time.Duration { return &v.CommitFault.Pause }),
		"For tests: how long commits hold their locks.", false},
	{"tessel.exchange_threshold", "256kB", applySize(1, func(v *Values) *int64 { return &v.ExchangeThreshold }),
		"Size of an intermediate result from which it stays on the stores. The answer is the same.", false},
	{maxIdleTimeoutName, "0", nil, "Ceiling of idle_in_transaction_session_timeout, from ALTER ROLE. 0 is none.", false},
	{maxQueryMemoryLimitName, "0", nil, "Ceiling of tessel.query_memory_limit, from ALTER ROLE. 0 is none.", false},
	{"tessel.max_slot_lag", "1h", applyDuration(func(v *Values) *time.Duration { return &v.MaxSlotLag }),
		"How far a new replication slot may fall behind the retention window before it is lost.", false},
	{"tessel.max_staleness", "0", applyDuration(func(v *Values) *time.Duration { return &v.MaxStaleness }),
		"How old the snapshot of a read-only transaction may be. 0 reads fresh.", false},
	{maxStatementTimeoutName, "0", nil, "Ceiling of statement_timeout, from ALTER ROLE. 0 is none.", false},
	{queryMemoryLimitName, "1GB", applySize(64<<10, func(v *Values) *int64 { return &v.QueryMemoryLimit }),
		"Memory budget of one query on each node.", false},
	{ReadTimestamp, "", applyTimestamp(func(v *Values) *protocol.Timestamp { return &v.ReadTimestamp }), "Fixed time at which the session reads.", false},
	{SourceTimestamp, "", applyTimestamp(func(v *Values) *protocol.Timestamp { return &v.SourceTimestamp }),
		"Time at which the queries of INSERT and CREATE TABLE AS read.", false},
	{sourceSnapshotName, "", applySourceSnapshot, "Named snapshot that the queries of INSERT and CREATE TABLE AS read.", false},
	{"tessel.replica_read", "any", applyEnum(setReplicaRead, "any", "leader", "follower"), "Replicas that serve reads.", false},
	{"tessel.staging_threshold", "32MB", applySize(1, func(v *Values) *int64 { return &v.StagingThreshold }),
		"Memory of a transaction's writes from which an import stages its rows on the stores.", false},
	{"tessel.unfilled_columns", "", applyUnfilledColumns, "Columns, as table.column, that the subscriber of a change feed has left NULL for the values of a rewrite.", false},
	{"tessel.use_result_cache", "on", applyBool(func(v *Values, isOn bool) { v.UsesResultCache = isOn }),
		"Whether aggregates may reuse their results for unchanged segments. The answer is the same.", false},
	{"tessel.use_segments", "on", applyBool(func(v *Values, isOn bool) { v.UsesSegments = isOn }),
		"Whether scans may read column segments. The answer is the same.", false},
	{"TimeZone", "UTC", applyTimeZone, "Time zone in which timestamps are read and shown.", true},
	{"transaction_deferrable", "off", applyBool(nil), "Has no effect.", false},
	{transactionIsolation, string(ReadCommitted), applyEnum(func(v *Values, text string) { v.Isolation = Isolation(text) }, isolationNames...),
		"Isolation level of the current transaction.", false},
	{transactionReadOnly, "off", applyBool(func(v *Values, isOn bool) { v.IsReadOnly = isOn }), "Whether the current transaction is read-only.", false},
	{"transaction_timeout", "0", acceptOnly("0"), "Always disabled. Dumps of PostgreSQL 17 and later set it.", false},
	{"wal_level", "logical", nil, "Change feeds need no configuration.", false},
	{"wal_segment_size", "16MB", nil, "Has no meaning; replication clients ask for it.", false},
	{"work_mem", "4MB", acceptAny, "Has no effect; see tessel.query_memory_limit.", false},
	{"xmloption", "content", applyEnum(nil, "content", "document"), "Has no effect.", false},
}

func acceptAny(_ *Values, text string) (string, error) { return text, nil }

// acceptOnly accepts the spellings of the one behavior that is implemented.
func acceptOnly(canonical string, synonyms ...string) applyFunc {
	return func(_ *Values, text string) (string, error) {
		if strings.EqualFold(text, canonical) || slices.Contains(synonyms, strings.ToLower(text)) {
			return canonical, nil
		}
		return "", sqlerror.New(sqlerror.FeatureNotSupported, "The supported value is %q.", canonical)
	}
}

func applyEnum(store func(*Values, string), names ...string) applyFunc {
	return func(values *Values, text string) (string, error) {
		text = strings.ToLower(text)
		if !slices.Contains(names, text) {
			return "", errors.New("expected one of: " + strings.Join(names, ", "))
		}
		if store != nil {
			store(values, text)
		}
		return text, nil
	}
}

func applyBool(store func(*Values, bool)) applyFunc {
	return func(values *Values, text string) (string, error) {
		value, err := types.ParseText(types.Bool, text, time.UTC)
		if err != nil {
			return "", errors.New("expected on or off")
		}
		if store != nil {
			store(values, value.Bool())
		}
		if value.Bool() {
			return "on", nil
		}
		return "off", nil
	}
}

func applyDuration(getField func(*Values) *time.Duration) applyFunc {
	return func(values *Values, text string) (string, error) {
		milliseconds, err := parseQuantity(text, millisecondUnits, math.MaxInt32)
		*getField(values) = time.Duration(milliseconds) * time.Millisecond
		return formatQuantity(milliseconds, millisecondUnits), err
	}
}

func applySize(minBytes int64, getField func(*Values) *int64) applyFunc {
	const maxBytes = 1 << 50
	return func(values *Values, text string) (string, error) {
		size, err := parseQuantity(text, byteUnits, maxBytes)
		if err == nil && size < minBytes {
			err = errors.New("expected at least " + formatQuantity(minBytes, byteUnits))
		}
		*getField(values) = size
		return formatQuantity(size, byteUnits), err
	}
}

func setReplicaRead(values *Values, text string) {
	values.ReplicaRead = protocol.ReplicaRead(protocol.ReplicaRead_value["REPLICA_READ_"+strings.ToUpper(text)])
}

// abandonmentNames is indexed by txn.Abandonment.
var abandonmentNames = []string{"none", "abandon_before_primary", "abandon_after_primary"}

func setAbandonment(values *Values, text string) {
	values.CommitFault.Abandonment = txn.Abandonment(slices.Index(abandonmentNames, text))
}

func applyTimeZone(values *Values, text string) (string, error) {
	zone, err := types.LoadSessionZone(text)
	if err != nil {
		return "", err
	}
	values.TimeZone = zone
	return zone.String(), nil
}

func applyUnfilledColumns(values *Values, text string) (string, error) {
	values.UnfilledColumns = text
	return text, nil
}

func applySourceSnapshot(values *Values, text string) (string, error) {
	values.SourceSnapshot = text
	return text, nil
}

func applyTimestamp(getField func(*Values) *protocol.Timestamp) func(*Values, string) (string, error) {
	return func(values *Values, text string) (string, error) {
		timestamp, err := values.ParseTimestamp(text)
		if *getField(values) = timestamp; timestamp == 0 {
			return "", err
		}
		return strconv.FormatUint(uint64(timestamp), 10), nil
	}
}

// ParseTimestamp accepts an oracle timestamp in decimal, a timestamptz, or the empty string for 0.
func (v *Values) ParseTimestamp(text string) (protocol.Timestamp, error) {
	if text == "" {
		return 0, nil
	}
	timestamp, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		instant, err := v.GetInputSettings(nil).ParseText(types.TimestampTZ, text)
		if err != nil {
			return 0, errors.New("expected a value of SHOW tessel.last_read_timestamp, a timestamptz or snapshot:NAME")
		}
		timestamp = uint64(protocol.NewReadTimestamp(types.TimestampToTime(instant.Int())))
	}
	// A time before 1970 is too old rather than unset.
	return max(protocol.Timestamp(timestamp), 1), nil
}

// Package settings defines the configuration parameters of a session.
//
// A Values is immutable, and With returns a changed copy. A transaction or a
// savepoint therefore restores its settings by keeping a pointer, and so does a rerun.
package settings

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// Isolation is a transaction isolation level, by its SQL name.
type Isolation string

// The isolation levels.
const (
	ReadUncommitted Isolation = "read uncommitted"
	ReadCommitted   Isolation = "read committed"
	RepeatableRead  Isolation = "repeatable read"
	Serializable    Isolation = "serializable"
)

// Values holds the value of every setting.
type Values struct {
	User, Database string
	TimeZone       *time.Location
	DateOrder      types.DateOrder
	// SearchPath has the elements of search_path. It is immutable.
	SearchPath []string
	// The timeouts are 0 for none.
	LockTimeout              time.Duration
	StatementTimeout         time.Duration
	IdleInTransactionTimeout time.Duration
	// MaxStaleness lets reads share a timestamp, which saves the round trips to the oracle and of most barriers. It is
	// 0, which means fresh, because a stale read may miss acknowledged writes. Set it for dashboards that refresh
	// periodically. See journal/design-review.md.
	MaxStaleness time.Duration
	// MaxSlotLag is the limit of the replication slots that the session creates.
	MaxSlotLag time.Duration
	// UnfilledColumns is changefeed.Config.UnfilledColumns.
	UnfilledColumns string
	// SourceSnapshot is empty, or names the snapshot that the queries of INSERT and CREATE TABLE AS read.
	SourceSnapshot string
	// SourceTimestamp is 0, or the time at which those queries read.
	SourceTimestamp protocol.Timestamp
	// ReadTimestamp is 0 unless the session reads at a fixed time.
	ReadTimestamp     protocol.Timestamp
	ReplicaRead       protocol.ReplicaRead
	QueryMemoryLimit  int64
	StagingThreshold  int64
	ExchangeThreshold int64
	UsesResultCache   bool
	UsesSegments      bool
	CommitFault       txn.CommitFault
	// Isolation and IsReadOnly describe the current transaction.
	Isolation  Isolation
	IsReadOnly bool
	// ClientMinMessages is the lowest severity that the client receives, in lower case.
	ClientMinMessages string

	// texts holds the canonical text of each of definitions.
	texts []string
	// custom holds the settings with a dot in their name that applications define.
	custom map[string]string
	// addedBytes is the memory by which texts and custom exceed the defaults.
	addedBytes int
}

// customEntryBytes is the memory of an entry of Values.custom apart from its name and text.
const customEntryBytes = 64

// GetSize estimates the bytes of the values that the session has set.
func (v *Values) GetSize() int64 { return int64(max(v.addedBytes, 0)) }

// Setting describes one setting with its value.
type Setting struct {
	Name, Value, Description string
}

// NewDefaults returns the default values.
func NewDefaults(queryMemoryLimit int64) *Values {
	values := &Values{texts: make([]string, len(definitions))}
	for i, definition := range definitions {
		values.texts[i] = definition.defaultText
		if definition.apply != nil {
			if _, err := definition.apply(values, definition.defaultText); err != nil {
				panic("invalid default of setting " + definition.name + ": " + err.Error())
			}
		}
	}
	values.QueryMemoryLimit = queryMemoryLimit
	values.texts[findDefinition(queryMemoryLimitName)] = formatQuantity(queryMemoryLimit, byteUnits)
	return values
}

func findDefinition(name string) int {
	return slices.IndexFunc(definitions, func(d definition) bool { return strings.EqualFold(d.name, name) })
}

func newUnrecognizedError(name string) error {
	return sqlerror.New(sqlerror.UndefinedObject, "unrecognized configuration parameter %q", name)
}

// Get returns the setting called name, in any letter case.
func (v *Values) Get(name string) (Setting, error) {
	if index := findDefinition(name); index >= 0 {
		return v.getSetting(index), nil
	}
	if value, ok := v.custom[strings.ToLower(name)]; ok {
		return Setting{Name: name, Value: value}, nil
	}
	return Setting{}, newUnrecognizedError(name)
}

func (v *Values) getSetting(index int) Setting {
	return Setting{Name: definitions[index].name, Value: v.texts[index], Description: definitions[index].description}
}

// All yields the built-in settings, sorted by name.
func (v *Values) All() iter.Seq[Setting] {
	return func(yield func(Setting) bool) {
		for index := range definitions {
			if !yield(v.getSetting(index)) {
				return
			}
		}
	}
}

// ReportChanges calls report for each setting that the protocol reports to clients
// and whose value differs in previous, which is nil for a new connection.
func (v *Values) ReportChanges(previous *Values, report func(name, value string)) {
	for index, definition := range definitions {
		if definition.isReported && (previous == nil || previous.texts[index] != v.texts[index]) {
			report(definition.name, v.texts[index])
		}
	}
}

// WithIdentity returns a copy of v for a connection of user to database.
func (v *Values) WithIdentity(user, database string, isSuperuser bool) *Values {
	changed := v.clone()
	changed.User, changed.Database = user, database
	changed.texts[findDefinition("session_authorization")] = user
	if isSuperuser {
		changed.texts[findDefinition("is_superuser")] = "on"
	}
	return changed
}

func (v *Values) clone() *Values {
	changed := *v
	changed.texts = slices.Clone(v.texts)
	return &changed
}

// With returns a copy of v in which the setting called name has the value text.
func (v *Values) With(name, text string) (*Values, error) {
	// The arguments may be parts of much longer strings.
	name, text = strings.Clone(name), strings.Clone(text)
	changed := v.clone()
	index := findDefinition(name)
	if index < 0 {
		name = strings.ToLower(name)
		if !strings.Contains(name, ".") || strings.HasPrefix(name, "tessel.") {
			return nil, newUnrecognizedError(name)
		}
		changed.custom = map[string]string{}
		maps.Copy(changed.custom, v.custom)
		changed.custom[name] = text
		changed.addedBytes += len(text) - len(v.custom[name]) + (len(changed.custom)-len(v.custom))*(customEntryBytes+len(name))
		return changed, nil
	}
	definition := definitions[index]
	if definition.apply == nil {
		return nil, sqlerror.New(sqlerror.CantChangeRuntimeParameter, "parameter %q cannot be changed", definition.name)
	}
	canonical, err := definition.apply(changed, text)
	if err != nil {
		if sqlerror.GetCode(err) == sqlerror.FeatureNotSupported {
			return nil, sqlerror.Unsupported("the value %q of parameter %q", text, definition.name).WithHint("%s", err.Error())
		}
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "invalid value for parameter %q: %q", definition.name, text).
			WithHint("%s", err.Error())
	}
	changed.texts[index] = canonical
	changed.addedBytes += len(canonical) - len(v.texts[index])
	if slices.ContainsFunc(ceilings, func(c ceiling) bool { return c.boundedName == definition.name }) {
		changed.applyCeilings()
	}
	return changed, nil
}

// WithTransactionDefaults returns v with the isolation level and access mode of a new transaction.
func (v *Values) WithTransactionDefaults() *Values { return v.copyModes(v, "default_") }

// WithTransactionModes returns v with the isolation level and access mode of source.
func (v *Values) WithTransactionModes(source *Values) *Values { return v.copyModes(source, "") }

// WithWritableModes returns v with an access mode and an isolation level that allow writes, and that read the same snapshots.
func (v *Values) WithWritableModes() *Values {
	// Both values are valid.
	if v, _ = v.With(transactionReadOnly, "off"); v.Isolation == Serializable {
		v, _ = v.With(transactionIsolation, "repeatable read")
	}
	return v
}

func (v *Values) copyModes(source *Values, sourcePrefix string) *Values {
	for _, name := range []string{transactionIsolation, transactionReadOnly} {
		if text := source.texts[findDefinition(sourcePrefix+name)]; text != v.texts[findDefinition(name)] {
			// The two settings accept the same values.
			v, _ = v.With(name, text)
		}
	}
	return v
}

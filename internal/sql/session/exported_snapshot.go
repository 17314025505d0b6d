package session

import (
	"strconv"

	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// An exported snapshot is its timestamp, so any gateway can import it.

// ExportSnapshot implements system.State.
func (x *execution) ExportSnapshot() string { return strconv.FormatUint(uint64(x.getReadTS()), 10) }

// importSnapshot runs SET TRANSACTION SNAPSHOT.
func (x *execution) importSnapshot(identifier string) error {
	if t := &x.session.transaction; t.snapshot != nil || t.hasSavepoints() {
		return sqlerror.New(sqlerror.ActiveSQLTransaction, "SET TRANSACTION SNAPSHOT must be called before any query")
	}
	if !promisesSnapshot(x.settings.Isolation) {
		return sqlerror.New(sqlerror.FeatureNotSupported, "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ")
	}
	if readTS, err := strconv.ParseUint(identifier, 10, 64); err != nil || readTS == 0 {
		return sqlerror.New(sqlerror.InvalidParameterValue, "invalid snapshot identifier: %q", identifier)
	}
	return x.ChangeSetting(settings.ReadTimestamp, identifier, true)
}

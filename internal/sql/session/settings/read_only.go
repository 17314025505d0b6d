package settings

import "tessel/internal/sqlerror"

// CheckReadWrite fails if the settings do not let command write.
func (v *Values) CheckReadWrite(command string) error {
	switch {
	case v.ReadTimestamp != 0:
		return sqlerror.New(sqlerror.ReadOnlySQLTransaction, "cannot execute %s while %s is set", command, ReadTimestamp).
			WithHint("Run RESET %s.", ReadTimestamp)
	case v.IsReadOnly:
		return sqlerror.New(sqlerror.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	default:
		return nil
	}
}

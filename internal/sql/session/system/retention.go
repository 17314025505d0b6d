package system

import (
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const maxRetentionDays = 366

// convertInterval returns the length of interval, with 30 days in a month. It must be from minimum to maxRetentionDays.
func convertInterval(parameterName string, interval types.Interval, minimum time.Duration) (time.Duration, error) {
	days, microseconds := interval.Span()
	duration := time.Duration(days)*24*time.Hour + time.Duration(microseconds)*time.Microsecond
	if days < 0 || days > maxRetentionDays || duration < minimum {
		return 0, sqlerror.New(sqlerror.InvalidParameterValue, "%s must be from %s to %d days, not %s", parameterName, minimum, maxRetentionDays, interval.Append(nil))
	}
	return duration, nil
}

func newIntervalDatum(duration time.Duration) types.Datum {
	return types.NewInterval(types.Interval{Microseconds: duration.Microseconds()})
}

func setRetention(state State, arguments []types.Datum) error {
	retention, err := convertInterval("the retention", arguments[0].Interval(), protocol.MinRetention)
	if err == nil || arguments[0].Interval() == (types.Interval{}) {
		_, err = metaclient.Call(state.Context(), state.Cluster().Meta, protocol.SetRetention, &protocol.SetRetentionRequest{RetentionNanoseconds: int64(retention)})
	}
	return err
}

func listRetention(state State) ([]row, error) {
	start, err := metaclient.Call(state.Context(), state.Cluster().Meta, protocol.GetRetentionStart, &protocol.MetaAck{})
	return []row{{
		"retention":        newIntervalDatum(time.Duration(start.GetRetentionNanoseconds())),
		"oldest_read_time": convertTimestamp(protocol.Timestamp(start.GetTimestamp())),
	}}, err
}

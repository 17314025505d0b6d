package system

import (
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// defineSubscriptionTables shows an LSN as text, in the format of PostgreSQL's pg_lsn.
func defineSubscriptionTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_subscription", `oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool=false,
			substream bool=false, subtwophasestate char=d, subdisableonerr bool=true, subconninfo text, subslotname name, subsynccommit text=off,
			subpublications _text`, listSubscriptionRows(describeSubscription)),
		defineTable(catalogSchema, "pg_stat_subscription", `subid oid, subname name, pid int4, relid oid, received_lsn text, last_msg_send_time timestamptz,
			last_msg_receipt_time timestamptz, latest_end_lsn text, latest_end_time timestamptz`, listSubscriptionRows(describeSubscriptionProgress)),
		defineTable(clusterSchema, "subscriptions", `name text, state text, gateway text, applied_lsn text, lag interval, copied_rows int8, error text`,
			listSubscriptionRows(describeSubscriptionState)),
	}
}

func listSubscriptionRows(describe func(State, *catalog.Subscription, time.Time) row) func(State) ([]row, error) {
	return func(state State) (rows []row, err error) {
		subscriptions, now, err := state.Cluster().Catalog.ListSubscriptions(state.Context())
		if err != nil {
			return nil, err
		}
		for _, subscription := range subscriptions {
			rows = append(rows, describe(state, subscription, now))
		}
		return rows, nil
	}
}

func describeSubscription(state State, subscription *catalog.Subscription, _ time.Time) row {
	var publications []types.Datum
	for _, name := range subscription.Publications {
		publications = append(publications, types.NewString(name))
	}
	described := row{
		"oid": getSubscriptionOID(subscription), "subdbid": databaseOID, "subname": subscription.Name, "subowner": int64(catalog.AdministratorID),
		"subenabled": subscription.IsEnabled, "subslotname": nullIfEmpty(subscription.SlotName), "subpublications": types.NewArray(publications),
	}
	if state.IsSuperuser() {
		described["subconninfo"] = subscription.ConnectionString
	}
	return described
}

func describeSubscriptionProgress(_ State, subscription *catalog.Subscription, _ time.Time) row {
	status := subscription.Status
	return row{
		"subid": getSubscriptionOID(subscription), "subname": subscription.Name, "received_lsn": formatLSN(status.ReceivedLSN),
		"last_msg_send_time": convertUnixTime(status.SendTime), "last_msg_receipt_time": convertUnixTime(status.ReceiptTime),
		"latest_end_lsn": formatLSN(status.AppliedLSN), "latest_end_time": convertUnixTime(status.AppliedTime),
	}
}

func describeSubscriptionState(state State, subscription *catalog.Subscription, now time.Time) row {
	status := subscription.Status
	described := row{
		"name": subscription.Name, "state": subscription.GetState(), "gateway": nullIfEmpty(status.GatewayName),
		"applied_lsn": formatLSN(status.AppliedLSN), "copied_rows": status.CopiedRowCount,
	}
	if lag, isKnown := subscription.GetLag(now); isKnown {
		described["lag"] = fmt.Sprint(lag.Milliseconds(), " milliseconds")
	}
	if state.IsSuperuser() { // The error may quote a row.
		described["error"] = nullIfEmpty(status.Error)
	}
	return described
}

func getSubscriptionOID(subscription *catalog.Subscription) int64 {
	return getOID(&catalog.Relation{ID: subscription.ID})
}

func formatLSN(lsn uint64) any {
	if lsn == 0 {
		return nil
	}
	return pglogrepl.LSN(lsn).String()
}

func convertUnixTime(microseconds int64) any {
	if microseconds == 0 {
		return nil
	}
	return types.TimestampFromTime(time.UnixMicro(microseconds))
}

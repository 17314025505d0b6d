package system

import (
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/changefeed/slot"
	"tessel/internal/expr"
	"tessel/internal/types"
)

func defineSlotTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_replication_slots", `slot_name name, plugin name=pgoutput, slot_type text=logical, datoid oid, database name,
			temporary bool, active bool, active_pid int4, xmin oid, catalog_xmin oid, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text,
			safe_wal_size int8, two_phase bool=f`, listSlots),
		defineTable(clusterSchema, "replication_slots", `slot_name name, confirmed_time timestamptz, lag interval, max_lag interval, is_lost bool`, listSlots),
	}
}

// listSlots serves both tables.
func listSlots(state State) (rows []row, err error) {
	slots, now, err := slot.List(state.Context(), state.Cluster().Meta)
	formatInterval := func(duration time.Duration) string { return fmt.Sprint(duration.Milliseconds(), " milliseconds") }
	for _, listed := range slots {
		position := slot.ToLSN(listed.ConfirmedTS).String()
		described := row{
			"slot_name": listed.Name, "datoid": databaseOID, "database": state.Settings().Database, "temporary": listed.IsTemporary, "active": listed.IsActive,
			"restart_lsn": position, "confirmed_flush_lsn": position, "wal_status": "reserved", "is_lost": listed.IsLost,
			"confirmed_time": types.TimestampFromTime(listed.ConfirmedTS.Time()), "lag": formatInterval(max(now.Sub(listed.ConfirmedTS), 0)), "max_lag": formatInterval(listed.MaxLag),
		}
		if listed.IsActive {
			described["active_pid"] = int64(listed.ProcessID)
		}
		if listed.IsLost {
			described["restart_lsn"], described["wal_status"] = nil, "lost"
		}
		rows = append(rows, described)
	}
	return rows, err
}

// defineSlotFunctions returns the text of a record where PostgreSQL returns the record.
func defineSlotFunctions() []*expr.Function {
	bindSlots := func(body func(State, *slot.Holder, []types.Datum) (any, error)) functionBody {
		return func(state State, arguments []types.Datum) (any, error) {
			slots, err := state.Slots()
			if err != nil {
				return nil, err
			}
			return body(state, slots, arguments)
		}
	}
	return slices.Concat(
		defineFunctions("pg_create_logical_replication_slot(name, name) text!; pg_create_logical_replication_slot(name, name, bool) text!",
			bindSlots(func(state State, slots *slot.Holder, arguments []types.Datum) (any, error) {
				snapshotTS, err := slots.Create(state.Context(), slot.Definition{
					Name: arguments[0].Text(), Plugin: arguments[1].Text(), IsTemporary: len(arguments) > 2 && arguments[2].Bool(), MaxLag: state.Settings().MaxSlotLag,
				})
				return fmt.Sprintf("(%s,%s)", arguments[0].Text(), slot.ToLSN(snapshotTS)), err
			})),
		defineFunctions("pg_drop_replication_slot(name) void!", bindSlots(func(state State, slots *slot.Holder, arguments []types.Datum) (any, error) {
			return types.NewString(""), slots.Drop(state.Context(), arguments[0].Text(), false)
		})),
		defineFunctions("pg_replication_slot_advance(name, pg_lsn) text!", bindSlots(func(state State, slots *slot.Holder, arguments []types.Datum) (any, error) {
			confirmedTS, err := slots.Advance(state.Context(), arguments[0].Text(), slot.FromLSN(pglogrepl.LSN(arguments[1].Int())))
			return fmt.Sprintf("(%s,%s)", arguments[0].Text(), slot.ToLSN(confirmedTS)), err
		})),
		defineFunctions("pg_current_wal_lsn() pg_lsn!; pg_current_wal_flush_lsn() pg_lsn!; pg_current_wal_insert_lsn() pg_lsn!", func(state State, _ []types.Datum) (any, error) {
			now, err := state.Cluster().Meta.GetTimestamp(state.Context())
			return slot.ToLSN(now).String(), err
		}),
	)
}

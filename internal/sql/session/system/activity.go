package system

import (
	"net"
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func defineActivityTable() *Table {
	return defineTable(catalogSchema, "pg_stat_activity", `datid oid, datname name, pid int4, leader_pid int4, usesysid oid, usename name,
		application_name text, client_addr text, client_hostname text, client_port int4, backend_start timestamptz, xact_start timestamptz,
		query_start timestamptz, state_change timestamptz, wait_event_type text, wait_event text, state text, backend_xid int8,
		backend_xmin int8, query_id int8, query text, backend_type text=client backend, gateway text`, listSessions)
}

// listSessions has one row for each gateway that does not answer, so that it stays usable during a fault.
func listSessions(state State) (rows []row, err error) {
	answers, err := state.Cluster().Activity.CallGateways(state.Context(), &protocol.GatewayCall{ListsSessions: true})
	for _, answer := range answers {
		if answer.IsMissing {
			rows = append(rows, row{"gateway": answer.GatewayName, "backend_type": "gateway", "state": "unreachable"})
		}
		for _, session := range answer.Sessions {
			rows = append(rows, describeSession(state, answer.GatewayName, session))
		}
	}
	return rows, err
}

func describeSession(state State, gatewayName string, session *protocol.SessionInfo) row {
	values := row{
		"gateway": gatewayName, "pid": int64(session.ProcessId), "usesysid": int64(session.RoleId), "usename": newText(session.User),
		"datid": databaseOID, "datname": newText(session.Database), "application_name": newText(session.ApplicationName),
		"query": "<insufficient privilege>",
	}
	if !state.IsSuperuser() && session.RoleId != uint32(state.RoleID()) {
		return values
	}
	values["state"], values["query"] = session.State, newText(session.Query)
	if host, port, err := net.SplitHostPort(session.ClientAddress); err == nil {
		values["client_addr"], values["client_port"] = host, port
	}
	for column, timestamp := range map[string]int64{
		"backend_start": session.StartTime, "xact_start": session.TransactionStartTime,
		"query_start": session.QueryStartTime, "state_change": session.StateChangeTime,
	} {
		if timestamp != 0 {
			values[column] = timestamp
		}
	}
	return values
}

// newText accepts any bytes, since a client chooses its startup parameters.
func newText(text string) types.Datum { return types.NewString(strings.ToValidUTF8(text, "?")) }

func defineSignalFunctions() []*expr.Function {
	return slices.Concat(
		defineFunctions("pg_cancel_backend(int4) bool!", newSignalSender(false)),
		defineFunctions("pg_terminate_backend(int4) bool!", newSignalSender(true)),
	)
}

func newSignalSender(terminates bool) functionBody {
	return func(state State, arguments []types.Datum) (any, error) {
		result, err := state.Cluster().Activity.SendSignal(state.Context(), &protocol.SessionSignal{
			ProcessId: uint32(arguments[0].Int()), Terminates: terminates, IsSuperuser: state.IsSuperuser(), RoleId: uint32(state.RoleID()),
		})
		if result == protocol.SignalResult_SIGNAL_RESULT_DENIED {
			return nil, sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: only a superuser can signal the session of another role")
		}
		return result == protocol.SignalResult_SIGNAL_RESULT_DELIVERED, err
	}
}

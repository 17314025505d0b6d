package system

import (
	"maps"

	"tessel/internal/protocol"
)

func defineCopyProgressTable() *Table {
	return defineTable(catalogSchema, "pg_stat_progress_copy", `pid int4, datid oid, datname name, relid oid, command text, type text,
		bytes_processed int8, bytes_total int8, tuples_processed int8, tuples_excluded int8`, listCopyProgress)
}

func listCopyProgress(state State) (rows []row, err error) {
	answers, err := state.Cluster().Activity.CallGateways(state.Context(), &protocol.GatewayCall{ListsSessions: true})
	for _, answer := range answers {
		for _, session := range answer.Sessions {
			if session.Progress != nil {
				rows = append(rows, describeCopyProgress(state, session))
			}
		}
	}
	return rows, err
}

func describeCopyProgress(state State, session *protocol.SessionInfo) row {
	values, progress := row{"pid": int64(session.ProcessId), "datid": databaseOID, "datname": newText(session.Database)}, session.Progress
	if state.IsSuperuser() || session.RoleId == uint32(state.RoleID()) {
		maps.Copy(values, row{
			"relid": int64(progress.RelationId) << partBits, "command": progress.Command, "type": "PIPE",
			"bytes_processed": progress.ByteCount, "bytes_total": 0, "tuples_processed": progress.RowCount, "tuples_excluded": 0,
		})
	}
	return values
}

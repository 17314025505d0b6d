package system

import (
	"strconv"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

func defineClusterTables() []*Table {
	return []*Table{
		defineTable(clusterSchema, "regions", `region_id int8, table_name text, start_key text, end_key text, epoch int8,
			leader_node text, replica_nodes _text, size_bytes int8`, listRegions),
		defineTable(clusterSchema, "nodes", `name text, role text, zone text, is_live bool, region_count int8, leader_count int8,
			cpu_seconds float8, memory_bytes int8, node_id int8, address text, state text, disk_free_bytes int8,
			newest_version int8, active_version int8`, listNodes),
		defineLockTable(),
		defineDataLossTable(),
		defineTable(clusterSchema, "region_changes", `kind text, completed_count int8`, listRegionChanges),
		defineTable(clusterSchema, "snapshots", `name text, read_time timestamptz, read_timestamp int8`, listSnapshots),
		defineTable(clusterSchema, "retention", `retention interval, oldest_read_time timestamptz`, listRetention),
		defineContinuousBackupTable(),
	}
}

func listRegions(state State) ([]row, error) {
	meta := state.Cluster().Meta
	regions, err := meta.ListRegions(state.Context(), keys.FullSpan())
	if err != nil {
		return nil, err
	}
	getNodeName := func(id protocol.NodeID) string {
		if node := meta.FindStore(id); node != nil {
			return node.Name
		}
		return strconv.FormatUint(uint64(id), 10)
	}
	formatter := catalog.KeyFormatter(state.Snapshot().MapKeyPrefixes())
	rows := make([]row, len(regions))
	for i, status := range regions {
		region := status.Route.Region
		var replicaNodes []types.Datum
		for _, replica := range region.Replicas {
			replicaNodes = append(replicaNodes, types.NewString(getNodeName(replica.Node())))
		}
		rows[i] = row{
			"region_id": int64(region.RegionId), "epoch": int64(region.Epoch), "size_bytes": int64(status.SizeBytes),
			"table_name": nullIfEmpty(formatter.GetTableName(region.StartKey)), "replica_nodes": types.NewArray(replicaNodes),
		}
		if state.IsSuperuser() {
			rows[i]["start_key"], rows[i]["end_key"] = formatter.FormatKey(region.StartKey), formatter.FormatKey(region.EndKey)
		}
		if leader := status.Route.LeaderNodeId; leader != 0 {
			rows[i]["leader_node"] = getNodeName(protocol.NodeID(leader))
		}
	}
	return rows, nil
}

func listNodes(state State) (rows []row, err error) {
	cluster, err := state.Cluster().Meta.GetClusterStatus(state.Context())
	for _, status := range cluster.GetNodes() {
		node := status.Node
		rows = append(rows, row{
			"name": node.Name, "role": strings.ToLower(strings.TrimPrefix(node.Role.String(), "NODE_ROLE_")), "zone": node.Zone,
			"is_live": node.IsLive, "region_count": int64(status.RegionCount), "leader_count": int64(status.LeaderCount),
			"cpu_seconds": status.Usage.GetCpuSeconds(), "memory_bytes": int64(status.Usage.GetMemoryBytes()),
			"node_id": int64(node.NodeId), "address": node.Address, "state": status.DescribeState(),
			"newest_version": int64(node.NewestVersion), "active_version": int64(node.ActiveVersion),
		})
		if freeBytes := status.Usage.GetDiskFreeBytes(); freeBytes > 0 {
			rows[len(rows)-1]["disk_free_bytes"] = int64(freeBytes)
		}
	}
	return rows, err
}

func listRegionChanges(state State) ([]row, error) {
	cluster, err := state.Cluster().Meta.GetClusterStatus(state.Context())
	counts := cluster.GetChangeCounts()
	return []row{
		{"kind": "split", "completed_count": int64(counts.GetSplitCount())},
		{"kind": "merge", "completed_count": int64(counts.GetMergeCount())},
		{"kind": "move", "completed_count": int64(counts.GetMoveCount())},
	}, err
}

package ledger

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/workload/client"
)

// ClusterReport is what a Tessel cluster did during a run.
type ClusterReport struct {
	RegionCount int64 `json:"region_count"`
	// ChangeCounts holds the number of completed region changes of each kind: split, merge and move.
	ChangeCounts map[string]int64 `json:"change_counts"`
	Roles        []RoleUsage      `json:"roles"`
}

// RoleUsage sums the live nodes of one role: their CPU time during the run and their memory at its end.
type RoleUsage struct {
	Role        string  `json:"role"`
	NodeCount   int     `json:"node_count"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes int64   `json:"memory_bytes"`
}

type nodeUsage struct {
	Name        string
	Role        string
	CPUSeconds  float64
	MemoryBytes int64
}

// clusterCounters holds the cumulative counters of a cluster.
type clusterCounters struct {
	regionCount  int64
	changeCounts map[string]int64
	nodes        []nodeUsage // Sorted by role.
}

// clusterMonitor reports the difference between a cluster's counters at two times.
type clusterMonitor struct {
	pool    *client.Pool
	initial clusterCounters
}

func startClusterMonitor(ctx context.Context, pool *client.Pool) (*clusterMonitor, error) {
	initial, err := readClusterCounters(ctx, pool)
	return &clusterMonitor{pool: pool, initial: initial}, err
}

func readClusterCounters(ctx context.Context, pool *client.Pool) (clusterCounters, error) {
	counters := clusterCounters{changeCounts: map[string]int64{}}
	err := pool.WithConnection(ctx, func(conn *pgxpool.Conn) (err error) {
		// pgx reports the error of Query again when the rows are collected.
		rows, _ := conn.Query(ctx, "SELECT name, role, cpu_seconds, memory_bytes FROM tessel.nodes WHERE is_live ORDER BY role")
		if counters.nodes, err = pgx.CollectRows(rows, pgx.RowToStructByPos[nodeUsage]); err != nil {
			return err
		}
		// A list of all regions from each load generator would load the meta leader of a large cluster.
		if err := conn.QueryRow(ctx, "SELECT coalesce(sum(leader_count), 0)::bigint FROM tessel.nodes").Scan(&counters.regionCount); err != nil {
			return err
		}
		return forEachRow(ctx, conn, func(r row) { counters.changeCounts[r[0].text] = r[1].number },
			"SELECT kind, completed_count FROM tessel.region_changes")
	})
	if err != nil {
		return counters, fmt.Errorf("read the cluster's counters: %w", err)
	}
	return counters, nil
}

func (m *clusterMonitor) buildReport(ctx context.Context) (*ClusterReport, error) {
	final, err := readClusterCounters(ctx, m.pool)
	if err != nil {
		return nil, err
	}
	report := &ClusterReport{RegionCount: final.regionCount, ChangeCounts: final.changeCounts}
	for kind, count := range m.initial.changeCounts {
		report.ChangeCounts[kind] -= count
	}
	initialSeconds := map[string]float64{}
	for _, node := range m.initial.nodes {
		initialSeconds[node.Name] = node.CPUSeconds
	}
	for i, node := range final.nodes {
		if i == 0 || node.Role != final.nodes[i-1].Role {
			report.Roles = append(report.Roles, RoleUsage{Role: node.Role})
		}
		// A lower counter means that the node has restarted.
		if node.CPUSeconds >= initialSeconds[node.Name] {
			node.CPUSeconds -= initialSeconds[node.Name]
		}
		role := &report.Roles[len(report.Roles)-1]
		role.NodeCount++
		role.CPUSeconds += node.CPUSeconds
		role.MemoryBytes += node.MemoryBytes
	}
	return report, nil
}

package console

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/parser"
)

// The bounds of a response.
const (
	maxNodeCount      = 40
	maxChangeCount    = 12
	maxStatementCount = 25
	maxLockCount      = 8
	maxLagCount       = 8
	maxKeyBytes       = 120
)

// selection is what the page has asked for.
type selection struct {
	nodeFilter, tableFilter string
	// Unless tableID is 0, the heat map has only the regions of that table that overlap span.
	tableID keys.TableID
	span    keys.Span
	// statementOrder is a key of statementMeasures.
	statementOrder string
}

func parseSelection(parameters url.Values) (selection, error) {
	tableID, err := strconv.ParseUint(cmp.Or(parameters.Get("table_id"), "0"), 10, 32)
	if err != nil {
		return selection{}, fmt.Errorf("the parameter table_id must be an unsigned integer: %w", err)
	}
	selected := selection{
		nodeFilter: parameters.Get("node_filter"), tableFilter: parameters.Get("table_filter"),
		tableID: keys.TableID(tableID), statementOrder: parameters.Get("statement_order"),
	}
	for name, bound := range map[string]*keys.Key{"start_key": &selected.span.Start, "end_key": &selected.span.End} {
		if *bound, err = base64.StdEncoding.DecodeString(parameters.Get(name)); err != nil {
			return selection{}, fmt.Errorf("the parameter %s must be base64: %w", name, err)
		}
	}
	if statementMeasures[selected.statementOrder] == nil {
		return selection{}, errors.New("the parameter statement_order must be empty, rate, p99 or errors")
	}
	return selected, nil
}

// overview is all that the page shows. The page and the gateway come from one binary, so it needs no version.
type overview struct {
	GatewayName string   `json:"gatewayName"`
	Version     string   `json:"version"`
	Warnings    []string `json:"warnings"`

	NodeCount     int               `json:"nodeCount"`
	LiveNodeCount int               `json:"liveNodeCount"`
	RegionCount   int               `json:"regionCount"`
	RegionHealth  healthCounts      `json:"regionHealth"`
	ChangeCounts  map[string]uint64 `json:"changeCounts"`
	LockCount     uint64            `json:"lockCount"`

	HeatRows        []heatRow      `json:"heatRows"`
	TableMatchCount int            `json:"tableMatchCount"`
	Changes         []changeRow    `json:"changes"`
	Nodes           []nodeRow      `json:"nodes"`
	NodeMatchCount  int            `json:"nodeMatchCount"`
	Statements      []statementRow `json:"statements"`
	// StatementTotal covers all StatementCount texts, also those beyond Statements.
	StatementTotal statementRow      `json:"statementTotal"`
	StatementCount int               `json:"statementCount"`
	Locks          []lockRow         `json:"locks"`
	Lags           []lagRow          `json:"lags"`
	Subscriptions  []subscriptionRow `json:"subscriptions"`
}

func (s *sample) describe(selected selection) *overview {
	counts := s.status.ChangeCounts
	described := &overview{
		RegionCount: s.routes.Len(), Changes: s.describeChanges(), Lags: s.describeLags(),
		ChangeCounts: map[string]uint64{"split": counts.GetSplitCount(), "merge": counts.GetMergeCount(), "move": counts.GetMoveCount()},
	}
	described.RegionHealth, described.Warnings = s.regionHealth, s.listHealthWarnings()
	if s.isCatalogStale {
		described.Warnings = append(described.Warnings, "The catalog is unavailable, so tables may be missing.")
	}
	described.HeatRows, described.TableMatchCount = s.describeHeatMap(selected)
	s.describeNodes(described, selected.nodeFilter)
	s.describeStatements(described, selected.statementOrder)
	s.describeLocks(described)
	s.describeSubscriptions(described)
	return described
}

func containsFolded(text, part string) bool {
	return strings.Contains(strings.ToLower(text), strings.ToLower(part))
}

// selectFirst sorts rows, and returns at most maxCount of them.
func selectFirst[Row any](rows []Row, maxCount int, compare func(a, b Row) int) []Row {
	slices.SortStableFunc(rows, compare)
	return rows[:min(len(rows), maxCount)]
}

func (s *sample) formatKey(key keys.Key) string {
	if len(key) == keys.TablePrefixLength {
		return "the start"
	}
	return parser.Truncate(s.formatter.FormatKey(key), maxKeyBytes)
}

type nodeRow struct {
	Name          string  `json:"name"`
	Role          string  `json:"role"`
	Zone          string  `json:"zone"`
	State         string  `json:"state"`
	BusyCoreCount float64 `json:"busyCoreCount"`
	MemoryBytes   uint64  `json:"memoryBytes"`
	DiskFreeBytes uint64  `json:"diskFreeBytes"`
	RegionCount   uint64  `json:"regionCount"`
	LeaderCount   uint64  `json:"leaderCount"`
	// rank is 0 for a node that needs attention.
	rank int
}

// describeNodes keeps the nodes that are not active, and then the busiest. It lists them by name, so that rows stay in position.
func (s *sample) describeNodes(described *overview, filter string) {
	var rows []nodeRow
	for _, status := range s.status.Nodes {
		node, usage := status.Node, status.Usage
		if described.NodeCount++; node.IsLive {
			described.LiveNodeCount++
		} else {
			usage = nil
		}
		row := nodeRow{
			Name: node.Name, Role: node.Role.Label(), Zone: node.Zone, State: status.DescribeState(),
			BusyCoreCount: usage.GetBusyCoreCount(), MemoryBytes: usage.GetMemoryBytes(), DiskFreeBytes: usage.GetDiskFreeBytes(),
			RegionCount: status.RegionCount, LeaderCount: status.LeaderCount,
		}
		if node.IsActive() && !node.IsDiskFull {
			row.rank = 1
		}
		if containsFolded(strings.Join([]string{row.Name, row.Role, row.Zone, row.State}, " "), filter) {
			rows = append(rows, row)
		}
	}
	described.NodeMatchCount = len(rows)
	described.Nodes = selectFirst(rows, maxNodeCount, func(a, b nodeRow) int { return cmp.Or(a.rank-b.rank, cmp.Compare(b.BusyCoreCount, a.BusyCoreCount)) })
	slices.SortFunc(described.Nodes, func(a, b nodeRow) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.Name, b.Name)) })
}

type changeRow struct {
	Kind       string  `json:"kind"`
	AgeSeconds float64 `json:"ageSeconds"`
	RegionID   uint64  `json:"regionId"`
	Table      string  `json:"table"`
	Key        string  `json:"key"`
	Source     string  `json:"source"`
	Target     string  `json:"target"`
}

func (s *sample) getAgeSeconds(change *protocol.CompletedChange) float64 {
	return float64(max(s.activity.UnixMilliseconds-change.UnixMilliseconds, 0)) / 1000
}

// describeChanges returns the newest first.
func (s *sample) describeChanges() (rows []changeRow) {
	changes := s.activity.RecentChanges
	for _, change := range slices.Backward(changes[max(len(changes)-maxChangeCount, 0):]) {
		rows = append(rows, changeRow{
			Kind: change.Kind, AgeSeconds: s.getAgeSeconds(change), RegionID: change.RegionId,
			Table: s.formatter.GetTableName(change.Key), Key: s.formatKey(change.Key),
			Source: s.nodes[protocol.NodeID(change.SourceNodeId)].GetName(), Target: s.nodes[protocol.NodeID(change.TargetNodeId)].GetName(),
		})
	}
	return rows
}

type lagRow struct {
	Store       string  `json:"store"`
	RegionCount uint64  `json:"regionCount"`
	LagSeconds  float64 `json:"lagSeconds"`
}

func (s *sample) describeLags() (rows []lagRow) {
	for id, lag := range protocol.MergeFollowerLags(s.activity.Stores) {
		rows = append(rows, lagRow{Store: s.nodes[id].GetName(), RegionCount: lag.RegionCount, LagSeconds: lag.LagSeconds})
	}
	return selectFirst(rows, maxLagCount, func(a, b lagRow) int { return cmp.Compare(b.LagSeconds, a.LagSeconds) })
}

package console

import (
	"context"
	"fmt"
	"strings"

	"tessel/internal/meta/placement"
	"tessel/internal/routing"
)

// maxNameCount bounds the names in one warning.
const maxNameCount = 8

// healthCounts counts the regions that are not healthy.
type healthCounts struct {
	UnavailableCount     int `json:"unavailableCount,omitempty"`
	UnderReplicatedCount int `json:"underReplicatedCount,omitempty"`
}

func (s *sample) countUnhealthy(regions []*routing.Region) (counts healthCounts) {
	for _, region := range regions {
		switch placement.GetRegionHealth(region, s.nodes) {
		case placement.RegionUnavailable:
			counts.UnavailableCount++
		case placement.RegionUnderReplicated:
			counts.UnderReplicatedCount++
		case placement.RegionHealthy:
		}
	}
	return counts
}

func joinNames(names []string) string {
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}

func (s *sample) listHealthWarnings() (warnings []string) {
	if count := s.regionHealth.UnavailableCount; count > 0 {
		var tableNames []string
		for _, table := range s.tables {
			if table.health.UnavailableCount > 0 {
				tableNames = append(tableNames, table.name)
			}
		}
		warning := fmt.Sprintf("%d of %d regions are unavailable: most of their replicas are down, so statements that use them wait or fail.", count, s.routes.Len())
		if len(tableNames) > 0 {
			warning += " Affected: " + joinNames(tableNames) + "."
		}
		warnings = append(warnings, warning)
	}
	if count := s.regionHealth.UnderReplicatedCount; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of %d regions are under-replicated: they have fewer than %d live replicas.", count, s.routes.Len(), placement.ReplicaCount))
	}
	var downNames []string
	for _, status := range s.status.Nodes {
		if !status.Node.IsLive {
			downNames = append(downNames, status.Node.Name)
		}
	}
	if len(downNames) > 0 {
		warnings = append(warnings, "Down: "+joinNames(downNames)+".")
	}
	return warnings
}

// describeMetaFailure names the meta nodes that this gateway cannot reach: by address, and also by name after an earlier sample.
func (s *sampler) describeMetaFailure(ctx context.Context, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	unreachable := s.Meta.ListUnreachableNodes(ctx)
	if len(unreachable) == 0 {
		return fmt.Errorf("the meta group has not answered, although each of its nodes is reachable: %w", cause)
	}
	for i, address := range unreachable {
		if s.last == nil {
			break
		}
		for _, status := range s.last.status.Nodes {
			if status.Node.Address == address {
				unreachable[i] = fmt.Sprintf("%s (%s)", status.Node.Name, address)
			}
		}
	}
	return fmt.Errorf("the meta group has not answered. It needs a majority of its nodes, and this gateway cannot reach %s", joinNames(unreachable))
}

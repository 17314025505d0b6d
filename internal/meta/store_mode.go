package meta

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
)

func (r *registry) setStoreMode(ctx context.Context, request *protocol.SetStoreModeRequest) (*protocol.ChangeRegionsResponse, error) {
	result, err := r.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SetStoreMode{SetStoreMode: request}})
	response := &protocol.ChangeRegionsResponse{}
	if refusal, isRefused := result.(error); isRefused {
		response.Failure = refusal.Error()
	}
	return response, err
}

// applyStoreMode returns why it refuses the mode, or nil. The checks are part of the command, so that
// two concurrent requests cannot each count on the other's store.
func (s *state) applyStoreMode(request *protocol.SetStoreModeRequest) error {
	store, err := s.findStoreByName(request.Name)
	// The success of a repeated drain also means that the store can stop now.
	if err != nil || store.Mode == request.Mode && request.Mode != protocol.StoreMode_STORE_MODE_DRAIN {
		return err
	}
	switch request.Mode {
	case protocol.StoreMode_STORE_MODE_DRAIN:
		err = s.checkDrain(store)
	case protocol.StoreMode_STORE_MODE_DECOMMISSION:
		err = s.checkDecommission(store)
	case protocol.StoreMode_STORE_MODE_ACTIVE:
	}
	if err == nil {
		s.updateNode(store.ID(), func(record *protocol.NodeRecord) {
			record.Node.Mode = request.Mode
			record.ModeChange = &protocol.ModeChange{Mode: request.Mode, Timestamp: max(record.ModeChange.GetTimestamp()+1, s.cluster.TimestampLimit)}
		})
	}
	return err
}

// findStoreByName also accepts an address. A store that has left the cluster counts only if no other matches.
func (s *state) findStoreByName(name string) (*protocol.Node, error) {
	var listed, unlisted *protocol.Node
	var addresses []string
	for _, store := range s.storesByVersion.Values() {
		switch {
		case store.IsReplaced || (store.Name != name && store.Address != name):
		case hasLeftCluster(store) && s.fingerprints[store.ID()] == 0:
			unlisted = store
		default:
			listed, addresses = store, append(addresses, store.Address)
		}
	}
	if len(addresses) > 1 {
		return nil, fmt.Errorf("%d stores are named %q: pass the address of one instead (%s)", len(addresses), name, strings.Join(addresses, ", "))
	} else if listed == nil && unlisted == nil {
		return nil, fmt.Errorf("no store is named %q", name)
	}
	return cmp.Or(listed, unlisted), nil
}

// checkDrain fails if a region would lose its majority when the store stops.
func (s *state) checkDrain(store *protocol.Node) error {
	unavailableCount := 0
	for _, record := range s.regions {
		voters := listSettledVoters(record.Status.Route.Region)
		if !slices.Contains(voters, store.ID()) {
			continue
		}
		voterCount := len(voters)
		remaining := slices.DeleteFunc(voters, func(id protocol.NodeID) bool {
			return id == store.ID() || !s.nodes[id].GetNode().IsActive() || s.nodes[id].IsCatchingUp ||
				s.nodes[id].Node.HasQuarantinedReplica(record.Status.Route.Region.Span())
		})
		if 2*len(remaining) <= voterCount {
			unavailableCount++
		}
	}
	if unavailableCount > 0 {
		return fmt.Errorf("cannot drain %s: without it, %d regions would have no majority of replicas on active stores that have caught up", store.Name, unavailableCount)
	}
	return nil
}

// checkDecommission fails unless the other stores can hold each region on as many stores, machines and zones as now.
func (s *state) checkDecommission(store *protocol.Node) error {
	if !store.IsLive && s.fingerprints[store.ID()] == 0 {
		return nil
	}
	var remaining []placement.StoreInfo
	for _, other := range s.storesByVersion.Values() {
		if other.ID() != store.ID() && other.IsActive() && !other.IsDiskFull {
			remaining = append(remaining, describeStore(s.nodes[other.ID()]))
		}
	}
	if len(remaining) < placement.ReplicaCount {
		return fmt.Errorf("cannot decommission %s: %d active stores with free disk space would remain for %d replicas; add a store first",
			store.Name, len(remaining), placement.ReplicaCount)
	}
	for _, domain := range []struct {
		name     string
		getValue func(placement.StoreInfo) string
	}{
		{"zone", func(info placement.StoreInfo) string { return info.Zone }},
		{"machine", func(info placement.StoreInfo) string { return path.Join(info.Zone, info.Machine) }},
	} {
		values := map[string]bool{}
		for _, info := range remaining {
			values[domain.getValue(info)] = true
		}
		if value := domain.getValue(describeStore(s.nodes[store.ID()])); !values[value] && len(values) < placement.ReplicaCount {
			return fmt.Errorf("cannot decommission %s: it is the last active store of the %s %q, so replicas would share a %[2]s; add a store first",
				store.Name, domain.name, value)
		}
	}
	return nil
}

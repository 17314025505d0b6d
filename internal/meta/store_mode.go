package meta

import (
	"context"
	"fmt"
	"slices"

	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
)

func (l *leader) setStoreMode(ctx context.Context, request *protocol.SetStoreModeRequest) (*protocol.ChangeRegionsResponse, error) {
	result, err := l.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SetStoreMode{SetStoreMode: request}})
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
	if err != nil || store.Mode == request.Mode {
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
		s.updateNode(store.ID(), func(record *protocol.NodeRecord) { record.Node.Mode = request.Mode })
	}
	return err
}

// findStoreByName prefers a live store to the stopped ones that have had its name.
func (s *state) findStoreByName(name string) (*protocol.Node, error) {
	var liveStores, otherStores []*protocol.Node
	for _, store := range s.storesByVersion.Values() {
		if store.Name == name && store.IsLive {
			liveStores = append(liveStores, store)
		} else if store.Name == name && !store.IsReplaced {
			otherStores = append(otherStores, store)
		}
	}
	switch {
	case len(liveStores) > 1:
		return nil, fmt.Errorf("%d live stores are named %q: restart one with another --name", len(liveStores), name)
	case len(liveStores) == 1:
		return liveStores[0], nil
	case len(otherStores) > 0:
		return otherStores[len(otherStores)-1], nil
	default:
		return nil, fmt.Errorf("no store is named %q", name)
	}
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
		remaining := slices.DeleteFunc(voters, func(id protocol.NodeID) bool { return id == store.ID() || !s.nodes[id].GetNode().IsActive() })
		if 2*len(remaining) <= voterCount {
			unavailableCount++
		}
	}
	if unavailableCount > 0 {
		return fmt.Errorf("cannot drain %s: without it, %d regions would have no majority of replicas on active stores", store.Name, unavailableCount)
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
		{"machine", func(info placement.StoreInfo) string { return info.Machine }},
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

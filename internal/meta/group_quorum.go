package meta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
)

// readVoters returns the voters of the group as this node's disk knows them. It fails if Config.Addresses cannot name them all.
func (s *Service) readVoters() ([]protocol.NodeID, error) {
	group, err := replication.ReadDescriptor(s.config.Engine, firstRegionID)
	if group == nil || err != nil {
		return nil, err
	}
	voters := listSettledVoters(group)
	addressCount := len(voters)
	for _, id := range voters {
		record := &protocol.NodeRecord{}
		if _, err := storage.ReadRecord(s.config.Engine, encodeRecordKey(nodeRecord, uint64(id)), record); err != nil {
			return nil, err
		} else if record.Node.GetIsReplaced() {
			addressCount--
		}
	}
	if len(s.config.Addresses) < addressCount {
		return nil, fmt.Errorf("the meta group has %d voters and cannot shrink, but the addresses to join are only %v: list one for each voter",
			len(voters), s.config.Addresses)
	}
	return voters, nil
}

// hasStartQuorum reports whether enough nodes have had their chance to find this node's disk old. answeredIDs
// are the distinct meta nodes that have answered. While the group grows, most addresses may have no node yet.
func (s *Service) hasStartQuorum(ctx context.Context, voters, answeredIDs []protocol.NodeID) (bool, error) {
	if 2*len(answeredIDs) > len(s.config.Addresses) {
		return true, nil
	} else if len(voters) == 1 {
		// A copy of the disk from before the group grew has only this voter too.
		return s.confirmDiskWithStores(ctx)
	}
	silentVoters := slices.DeleteFunc(slices.Clone(voters), func(id protocol.NodeID) bool { return slices.Contains(answeredIDs, id) })
	return 2*len(silentVoters) < len(voters), nil
}

// confirmDiskWithStores reports whether most stores have sent no heartbeat that this node's disk lacks.
func (s *Service) confirmDiskWithStores(ctx context.Context) (bool, error) {
	var stores []*protocol.NodeRecord
	nodeSpan := keys.PrefixSpan([]byte{storage.MinStateMachinePrefix, byte(nodeRecord)})
	err := storage.ScanSpan(s.config.Engine, nodeSpan, func(_, value []byte) error {
		record := &protocol.NodeRecord{}
		err := record.UnmarshalVT(value)
		if record.Node.GetRole() == protocol.NodeRole_NODE_ROLE_STORE && !record.IsDown {
			stores = append(stores, record)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	var confirmationCount atomic.Int64
	var calls sync.WaitGroup
	for _, store := range stores {
		calls.Go(func() {
			identity, err := protocol.GetNodeIdentity.ToNode(store.Node.NodeId).Call(ctx, s.config.Client, store.Node.Address, &protocol.MetaAck{})
			if err == nil && identity.DiskCounter <= store.DiskCounter+maxUnappliedHeartbeatCount {
				confirmationCount.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(confirmationCount.Load()) > len(stores), nil
}

// maxUnappliedHeartbeatCount covers a heartbeat in flight, and the one before, which a crash can leave only in the log.
const maxUnappliedHeartbeatCount = 2

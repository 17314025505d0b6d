package meta

import (
	"context"

	"tessel/internal/clusterversion"
	"tessel/internal/protocol"
)

func (s *state) getActiveVersion() clusterversion.Version {
	return clusterversion.Decode(s.cluster.ClusterVersion.GetActive())
}

// supportsActiveVersion reports whether node may be a member.
func (s *state) supportsActiveVersion(node *protocol.Node) bool {
	return clusterversion.Decode(node.NewestVersion) >= s.getActiveVersion()
}

// applyClusterVersion ignores raised if a node with an older binary has joined since it was proposed.
func (s *state) applyClusterVersion(raised *protocol.ClusterVersion) {
	for _, record := range s.nodes {
		if record.Node.IsLive && clusterversion.Decode(record.Node.NewestVersion) < clusterversion.Decode(raised.Active) {
			return
		}
	}
	s.cluster.ClusterVersion = s.cluster.ClusterVersion.Merge(raised)
}

// findRaisedVersion returns the versions that the nodes allow, or nil if neither is higher than the recorded one. The state is locked.
func (r *registry) findRaisedVersion() *protocol.ClusterVersion {
	active := clusterversion.Decode(r.config.Node.NewestVersion)
	adopted, recordedAdopted := r.state.getActiveVersion(), clusterversion.Decode(r.state.cluster.ClusterVersion.GetAdopted())
	if active <= recordedAdopted {
		return nil
	}
	for id, record := range r.state.nodes {
		if r.hasReplicas(id) || !hasLeftCluster(record.Node) {
			active, adopted = min(active, clusterversion.Decode(record.Node.NewestVersion)), min(adopted, clusterversion.Decode(record.Node.ActiveVersion))
		}
	}
	// A new cluster waits for its stores, whose binaries may be older.
	if !r.state.hasRegions() || active <= r.state.getActiveVersion() && adopted <= recordedAdopted {
		return nil
	}
	return &protocol.ClusterVersion{Active: uint32(active), Adopted: uint32(adopted)}
}

// raiseClusterVersion proposes the result of findRaisedVersion.
func (r *registry) raiseClusterVersion() {
	var raised *protocol.ClusterVersion
	if r.state.inspect(func() { raised = r.findRaisedVersion() }); raised != nil {
		r.config.Logger.Info("raising the cluster version", "active", raised.Active, "adopted", raised.Adopted)
		_, err := r.propose(r.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseClusterVersion{RaiseClusterVersion: raised}})
		r.logFailure("raise the cluster version", err)
	}
}

func (r *registry) recordMigration(ctx context.Context, request *protocol.ClusterVersion) (*protocol.MetaAck, error) {
	raised := &protocol.ClusterVersion{Migrated: request.Migrated}
	return r.acknowledge(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseClusterVersion{RaiseClusterVersion: raised}})
}

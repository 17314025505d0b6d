package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	// maxRepairAttemptCount bounds the comparisons of one region, each of which follows the replacement of a replica.
	maxRepairAttemptCount = 8
	// rebuildTimeout bounds the wait for a region's new replica.
	rebuildTimeout = 5 * time.Minute
)

// repairBackoff separates the attempts. Meta learns of the end of a quarantine only from a heartbeat, and refuses a second removal until then.
var repairBackoff = timeutil.Backoff{Min: 250 * time.Millisecond, Max: 10 * time.Second}

// RepairRegion replaces the replicas of a region that differ from the one on the store with sourceName, and ends the dispute.
func (j Job) RepairRegion(ctx context.Context, id protocol.RegionID, sourceName string) (summary string, err error) {
	v, err := j.newVerifier(ctx)
	if err != nil {
		return "", err
	}
	defer v.reader.Close()
	statuses, err := v.refreshRoutes(ctx, keys.FullSpan())
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(statuses, func(status *protocol.RegionStatus) bool { return status.Route.Region.ID() == id })
	if index < 0 {
		return "", sqlerror.New(sqlerror.UndefinedObject, "region %d does not exist", id)
	} else if !statuses[index].Route.Region.IsDisputed {
		return "", sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "region %d is not disputed", id).WithHint("Run tessel verify first.")
	}
	var rebuildErr error
	for attempt := range maxRepairAttemptCount {
		region, responses, err := v.waitForChecksums(ctx, statuses[index].Route.Region.StartKey)
		if err != nil {
			return "", err
		}
		replaced, err := v.findReplicaToReplace(region, responses, sourceName)
		switch {
		case err != nil:
			return "", cmp.Or(rebuildErr, err)
		case replaced < 0:
			blocker, err := j.endDisputes(ctx, region)
			if blocker != nil {
				const format = "region %d has the rows of %s, and serves them once region %d is repaired too, because they share an indexed table"
				return fmt.Sprintf(format, id, sourceName, blocker.ID), rebuildErr
			}
			return fmt.Sprintf("region %d serves the rows of %s again", id, sourceName), cmp.Or(err, rebuildErr)
		}
		// The leader sends the snapshot of a new replica.
		if err = v.Meta.TransferLeader(ctx, id, sourceName); err == nil && !responses[replaced].IsQuarantined {
			err = v.saveRows(ctx, protocol.StoreQuarantine, region, region.Voters[replaced])
		}
		if err != nil {
			v.ReportFinding(fmt.Sprintf("region %d: %v", id, err))
		} else if rebuildErr = v.replaceReplica(ctx, region, region.Voters[replaced]); rebuildErr != nil && !errors.Is(rebuildErr, errNoFreeStore) {
			return "", rebuildErr
		}
		timeutil.Sleep(ctx, repairBackoff.GetDelay(attempt))
	}
	return "", sqlerror.New(sqlerror.DataCorrupted, "the replicas of region %d still differ after %d attempts", id, maxRepairAttemptCount)
}

// findReplicaToReplace returns the index of a voter that is quarantined or else differs from the source, or -1.
func (v *verifier) findReplicaToReplace(region *routing.Region, responses []*protocol.ChecksumResponse, sourceName string) (int, error) {
	source := slices.IndexFunc(region.Voters, func(id protocol.NodeID) bool { return v.Meta.FindStore(id).GetName() == sourceName })
	if down := slices.Index(responses, nil); down >= 0 {
		return 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "region %d has a replica on %s, which is down", region.ID, v.Meta.FindStore(region.Voters[down]).GetName()).
			WithHint("Start that store, or wait until its replicas are rebuilt.")
	} else if source < 0 || responses[source].IsQuarantined {
		return 0, sqlerror.New(sqlerror.InvalidParameterValue, "region %d has no running replica on %q", region.ID, sourceName)
	}
	replaced := slices.IndexFunc(responses, (*protocol.ChecksumResponse).GetIsQuarantined)
	if replaced < 0 {
		replaced = slices.IndexFunc(responses, func(response *protocol.ChecksumResponse) bool {
			return !bytes.Equal(response.Checksum, responses[source].Checksum)
		})
	}
	if replaced >= 0 && len(responses) < replicaCount {
		return 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "region %d needs %d replicas to keep its majority during a repair", region.ID, replicaCount).
			WithHint("Resume or add a store.")
	}
	return replaced, nil
}

// replaceReplica removes the replica and waits until meta has added another. The next round repeats a refused removal.
func (v *verifier) replaceReplica(ctx context.Context, region *routing.Region, storeID protocol.NodeID) error {
	name := v.Meta.FindStore(storeID).GetName()
	v.ReportProgress(fmt.Sprintf("replacing the replica of region %d on %s", region.ID, name))
	if err := v.Meta.RemoveReplica(ctx, region.Route.Region, storeID); clustererror.HasType[*metaclient.ChangeError](err) {
		v.ReportFinding(fmt.Sprintf("region %d: cannot remove the replica on %s: %v", region.ID, name, err))
		return nil
	} else if err != nil {
		return err
	}
	v.ReportFinding(fmt.Sprintf("region %d: removed the replica on %s, to be copied again", region.ID, name))
	for deadline := time.Now().Add(rebuildTimeout); time.Now().Before(deadline) && timeutil.Sleep(ctx, pollInterval); {
		regions, err := v.Meta.ListRegions(ctx, region.Span)
		if err != nil || !slices.ContainsFunc(regions, isBeingRebuilt) {
			return err
		} else if !v.hasFreeStore(region, storeID) {
			return errNoFreeStore
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "region %d has got no new replica within %s", region.ID, rebuildTimeout)
}

var errNoFreeStore = sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the bad replicas are removed, but no active store with free disk space can take the new ones").
	WithHint("Resume or add a store. The replicas are then copied without another repair.")

// hasFreeStore reports whether a store can take the replica that was removed from removedID, which may be restarting.
func (v *verifier) hasFreeStore(region *routing.Region, removedID protocol.NodeID) bool {
	for id, store := range *v.Meta.GetDirectory() {
		isCandidate := id == removedID || store.IsLive && !slices.Contains(region.Voters, id)
		if isCandidate && store.Mode == protocol.StoreMode_STORE_MODE_ACTIVE && !store.IsDiskFull {
			return true
		}
	}
	return false
}

// isBeingRebuilt reports whether the region has only the two voters that a removal leaves.
func isBeingRebuilt(status *protocol.RegionStatus) bool {
	return len(routing.NewRegion(status.Route).Voters) < replicaCount
}

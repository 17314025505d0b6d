package agent

import (
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
)

const (
	splitWorkerCount = 4
	splitRetryDelay  = 50 * time.Millisecond
	// moveGapTime covers the pause between two moves of one operator. A split there, or during a move,
	// would leave the new regions with a part of the change.
	moveGapTime = 100 * time.Millisecond
	// maxPieceCount bounds the regions that one split by size creates.
	maxPieceCount = 512
	// middleResolution is the number of pieces among whose boundaries a middle key is chosen.
	middleResolution = 32
)

var (
	errTooFewRows = errors.New("the region has fewer than two rows")
	errMoving     = errors.New("the region's replicas are being moved")
	errLargeWrite = errors.New("a large write to the region is in progress")
)

func (a *Agent) runSplits(ctx context.Context) {
	for ctx.Err() == nil {
		ids := a.splits.take(ctx, 1)
		if len(ids) == 0 {
			continue
		}
		err := a.splitIfNeeded(ctx, ids[0])
		if _, isRejected := errors.AsType[*replication.RejectionError](err); err != nil {
			if !isRejected && !errors.Is(err, errMoving) && !errors.Is(err, errLargeWrite) && ctx.Err() == nil {
				a.Logger.Warn("could not split a region", "region_id", ids[0], "error", err)
			}
			timeutil.Sleep(ctx, splitRetryDelay)
		}
		a.splits.release(ids, err != nil)
	}
}

// splitIfNeeded cuts a region that is too large into pieces of half the region size, all at once,
// however far a bulk load has taken it past the limit. It also separates the rows of different tables.
func (a *Agent) splitIfNeeded(ctx context.Context, id protocol.RegionID) error {
	status, isLeader := a.findLeaderStatus(id)
	if !isLeader {
		return nil
	}
	span, sizeBytes, limitBytes := status.Region.Span(), status.Attributes.SizeBytes, a.regionSizeBytes.Load()
	if known, ok := a.unsplittableSizes.Load(id); ok {
		// One row's versions cannot be split. Each scan waits for the region to grow by a half.
		limitBytes = max(limitBytes, known.(int64)*3/2)
	}
	if sizeBytes <= limitBytes {
		return a.splitOffLaterTable(ctx, status)
	}
	if moveTime, ok := a.moveTimes.Load(id); status.Region.HasUnfinishedChange() || (ok && time.Since(moveTime.(time.Time)) < moveGapTime) {
		return errMoving
	}
	pieces, err := a.Rows.CutSpan(span, max(a.regionSizeBytes.Load()/2, sizeBytes/maxPieceCount))
	if err != nil {
		return err
	}
	if len(pieces) == 1 {
		a.unsplittableSizes.Store(id, sizeBytes)
		return nil
	}
	a.unsplittableSizes.Delete(id)
	return a.splitRegion(ctx, status, pieces[1:])
}

// splitOffLaterTable splits the region at the first table with rows after the one that it starts in.
// The system tables stay together: every statement may need all of them, and each further region can lose its majority.
func (a *Agent) splitOffLaterTable(ctx context.Context, status replication.Status) error {
	region := status.Region
	later := keys.Span{Start: keys.TableSpan(max(keys.DecodeTableID(region.StartKey), keys.FirstUserTableID-1)).End, End: region.EndKey}
	if later.IsEmpty() {
		return nil
	}
	key, err := a.Rows.FindFirstKey(later)
	if err != nil || key == nil {
		return err
	}
	if a.Rows.HasLargeLockGroup(region.ID()) {
		// Rows that arrive between the measurement and the split would count toward the wrong table for good.
		return errLargeWrite
	}
	pieces, err := a.measurePieces(region.Span(), []keys.Key{keys.TablePrefix(keys.DecodeTableID(key))})
	if err != nil {
		return err
	}
	return a.splitRegion(ctx, status, pieces)
}

// splitRegion makes a new region of each of the ascending pieces, which were measured just after status was taken.
func (a *Agent) splitRegion(ctx context.Context, status replication.Status, pieces []mvcc.Piece) error {
	request := &protocol.AllocateRegionIDsRequest{Count: uint32(len(pieces)), HighestSeenRegionId: max(a.highestAllocatedID.Load(), a.highestLocalID.Load())}
	allocated, err := metaclient.Call(ctx, a.Meta, protocol.AllocateRegionIDs, request)
	if err != nil {
		return err
	}
	points := make([]replication.SplitPoint, len(pieces))
	for i, piece := range pieces {
		// With only sizes of 0, the host would divide the parent's size evenly.
		points[i] = replication.SplitPoint{
			Key: piece.StartKey, RegionID: protocol.RegionID(allocated.FirstRegionId + uint64(i)), SizeBytes: max(piece.SizeBytes, 1),
		}
	}
	if err := a.Host.CheckNewRegionIDs(ctx, status.Region, points); err != nil {
		return err
	}
	a.unreportedSplits.add(status.Region)
	parts, err := a.Host.Split(ctx, status.Region.ID(), protocol.Epoch(status.Region.Epoch), points, status.Attributes.SizeBytes)
	for _, part := range parts {
		a.reports.add(part.ID())
	}
	return err
}

// measurePieces returns the pieces of span that start at the ascending splitKeys.
func (a *Agent) measurePieces(span keys.Span, splitKeys []keys.Key) ([]mvcc.Piece, error) {
	pieces := make([]mvcc.Piece, len(splitKeys))
	for i := len(splitKeys) - 1; i >= 0; i-- {
		sizeBytes, err := a.Rows.MeasureSpan(keys.Span{Start: splitKeys[i], End: span.End})
		if err != nil {
			return nil, err
		}
		pieces[i], span.End = mvcc.Piece{StartKey: splitKeys[i], SizeBytes: sizeBytes}, splitKeys[i]
	}
	return pieces, nil
}

// findRightHalf returns the piece of the region that starts at the row nearest to its middle.
func (a *Agent) findRightHalf(status replication.Status) (mvcc.Piece, error) {
	span := status.Region.Span()
	pieces, err := a.Rows.CutSpan(span, max(status.Attributes.SizeBytes/middleResolution, 1))
	if err == nil && len(pieces) == 1 {
		pieces, err = a.Rows.CutSpan(span, 1) // One row holds nearly all the bytes.
	}
	if err != nil {
		return mvcc.Piece{}, err
	}
	if len(pieces) == 1 {
		return mvcc.Piece{}, errTooFewRows
	}
	var totalBytes int64
	for _, piece := range pieces {
		totalBytes += piece.SizeBytes
	}
	index, leftBytes := 1, pieces[0].SizeBytes
	for ; index < len(pieces)-1 && 2*leftBytes+pieces[index].SizeBytes < totalBytes; index++ {
		leftBytes += pieces[index].SizeBytes
	}
	return mvcc.Piece{StartKey: pieces[index].StartKey, SizeBytes: totalBytes - leftBytes}, nil
}

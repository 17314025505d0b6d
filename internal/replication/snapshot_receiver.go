package replication

import (
	"context"
	"errors"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/snapshot"
)

// snapshotSessionTicks is the time after which a session without a new chunk is discarded.
const snapshotSessionTicks = 100

// handleSnapshotChunk installs a snapshot of one chunk by a batch, and stages a larger one.
func (h *Host) handleSnapshotChunk(ctx context.Context, chunk *protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error) {
	complete := &protocol.SnapshotChunkResponse{IsComplete: true}
	if chunk.IsCompressed {
		records, err := codec.Decompress(new([]byte), chunk.Records)
		if err != nil {
			return nil, err
		}
		chunk.Records = records
	}
	if header := chunk.Header; header != nil {
		if isNeeded, err := h.checkSnapshot(header, h.FindReplicas(header.State.GetRegion().Span())); err != nil {
			return nil, err
		} else if !isNeeded {
			return complete, h.logWriter.sync(ctx)
		} else if chunk.IsLast {
			return complete, h.installSnapshot(ctx, header, chunk.Records, nil)
		}
	}
	session, err := h.stager.TakeSession(chunk)
	if err != nil {
		return nil, err
	}
	h.config.Engine.RunInBackground(func() {
		err = h.visitRecords(session.Header, chunk.Records, func(spanIndex uint64, key, value []byte) error {
			return h.stager.StageRecord(session, spanIndex, key, value)
		})
	})
	if err == nil && !chunk.IsLast {
		h.stager.ReturnSession(session, int64(h.getTick()+snapshotSessionTicks))
		return &protocol.SnapshotChunkResponse{SessionId: session.ID}, nil
	}
	fileNames, finishErr := h.stager.FinishSession(session)
	if err = errors.Join(err, finishErr); err == nil {
		err = h.installSnapshot(ctx, session.Header, nil, fileNames)
	}
	h.stager.RemoveFiles(fileNames)
	if region := session.Header.State.GetRegion(); err == nil && h.config.AwaitLearner != nil && region.FindReplica(h.config.NodeID).Role == roleLearner {
		h.config.AwaitLearner(ctx, region.Span())
	}
	return complete, err
}

func (h *Host) visitRecords(header *protocol.SnapshotHeader, records []byte, visit func(spanIndex uint64, key, value []byte) error) error {
	spans := h.config.StateMachine.EngineSpans(header.State.Region.Span())
	return snapshot.VisitRecords(records, spans, h.config.Engine.Options.Comparer.Compare, visit)
}

package replication

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
	"tessel/internal/replication/snapshot"
	"tessel/internal/storage"
)

func makeIngestionKey() []byte { return []byte{hostPrefix, ingestionTag} }

func (h *Host) getLayout(header *protocol.SnapshotHeader) snapshot.Layout {
	return snapshot.Layout{Spans: h.config.StateMachine.EngineSpans(header.State.Region.Span()), Compare: h.config.Engine.Options.Comparer.Compare}
}

// openStager completes an installation that a crash interrupted.
func (h *Host) openStager() (err error) {
	engine, pending := h.config.Engine, &protocol.PendingIngestion{}
	if _, err := storage.ReadRecord(engine, makeIngestionKey(), pending); err != nil {
		return err
	} else if h.stager, err = snapshot.OpenStager(engine, h.incarnation, pending.FileNames, h.config.Logger); err != nil {
		return err
	}
	return engine.Delete(makeIngestionKey(), pebble.NoSync)
}

func (h *Host) handleSnapshotChunk(ctx context.Context, chunk *protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error) {
	complete := &protocol.SnapshotChunkResponse{IsComplete: true}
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
	if err = h.getLayout(session.Header).VisitRecords(chunk.Records, session.AddRecord); err == nil && !chunk.IsLast {
		session.Suspend(h.getTick())
		return &protocol.SnapshotChunkResponse{SessionId: session.ID}, nil
	} else if err == nil {
		if err = session.Finish(); err == nil {
			err = h.installSnapshot(ctx, session.Header, nil, session.FileNames)
		}
	}
	session.Discard()
	if region := session.Header.State.GetRegion(); err == nil && h.config.AwaitLearner != nil && region.FindReplica(h.config.NodeID).Role == roleLearner {
		h.config.AwaitLearner(ctx, region.Span())
	}
	return complete, err
}

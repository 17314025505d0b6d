// Package checksum computes the checksum of a store's replica, and compares its segments with its rows.
//
// The checksum covers the rows that a read at one timestamp returns, and which earlier versions are still
// readable. After the read barrier these are the same on every replica, whatever it has applied, resolved or
// collected since. So the replicas need no common log position, and writes go on.
package checksum

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"hash/maphash"
	"log/slog"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/rowcodec"
	"tessel/internal/scan"
	"tessel/internal/segment"
	"tessel/internal/store"
	"tessel/internal/transport"
	"tessel/internal/vector"
)

type service struct {
	store    *store.Store
	segments *segment.Store
	logger   *slog.Logger
}

// Register serves the methods that package verify calls.
func Register(server *transport.Server, source *store.Store, segments *segment.Store, logger *slog.Logger) {
	s := service{store: source, segments: segments, logger: logger}
	protocol.StoreChecksum.Handle(server, s.checkReplica)
	protocol.StoreIndexDigest.Handle(server, s.digestIndexes)
	protocol.StoreDispute.Handle(server, s.setDisputed)
	protocol.StoreSaveRows.Handle(server, s.saveRows)
	protocol.StoreQuarantine.Handle(server, s.quarantineReplica)
}

func (s service) setDisputed(ctx context.Context, request *protocol.DisputeRequest) (*protocol.DisputeResponse, error) {
	if err := s.store.Host().SetDisputed(ctx, request); err != nil {
		return &protocol.DisputeResponse{Failure: err.Error()}, nil
	}
	return &protocol.DisputeResponse{}, nil
}

func (s service) saveRows(ctx context.Context, request *protocol.QuarantineRequest) (*protocol.QuarantineResponse, error) {
	return newSaveResponse(s.store.Host().SaveRows(ctx, request.Region.ID())), nil
}

func (s service) quarantineReplica(ctx context.Context, request *protocol.QuarantineRequest) (*protocol.QuarantineResponse, error) {
	return newSaveResponse(s.store.Host().Quarantine(ctx, request.Region.ID(), protocol.Epoch(request.Region.GetEpoch()))), nil
}

func newSaveResponse(path string, err error) *protocol.QuarantineResponse {
	if err != nil {
		return &protocol.QuarantineResponse{Failure: err.Error()}
	}
	return &protocol.QuarantineResponse{Path: path}
}

func (s service) checkReplica(ctx context.Context, request *protocol.ChecksumRequest) (_ *protocol.ChecksumResponse, err error) {
	host := s.store.Host()
	// A quarantined replica has missed the splits since then.
	if slices.ContainsFunc(host.FindReplicas(request.Region.Span()), (*replication.Replica).IsQuarantined) {
		return &protocol.ChecksumResponse{IsQuarantined: true}, nil
	}
	result, err := s.store.Read(ctx, store.ReadRequest{ReadTS: protocol.Timestamp(request.ReadTs), Spans: protocol.KeySpans(request.Spans), IncludesDisputed: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, result.Close()) }()
	if replica := host.GetReplica(request.Region.ID()); result.Rejection != nil || replica == nil || replica.Region().Epoch != request.Region.GetEpoch() {
		rejection := &protocol.ReadRejection{Routes: host.FindRoutes(request.Region.Span())}
		return &protocol.ChecksumResponse{Rejection: rejection, CollectedHolders: result.CollectedHolders}, nil
	}
	response, digest := &protocol.ChecksumResponse{Resolutions: result.ListResolutions()}, sha256.New()
	for _, view := range result.Views {
		if err := errors.Join(hashRows(view, digest, response), s.checkSegments(ctx, view, response)); err != nil {
			return nil, err
		}
	}
	history := result.GetHistory()
	response.HistoryTs = max(request.MinHistoryTs, uint64(history.SafePoint))
	response.SnapshotTimestamps = slices.DeleteFunc(request.SnapshotTimestamps, func(ts uint64) bool { return !history.Contains(protocol.Timestamp(ts)) })
	history = protocol.History{SafePoint: protocol.Timestamp(response.HistoryTs), SnapshotTimestamps: response.SnapshotTimestamps}
	var encoded []byte
	err = result.VisitHistory(ctx, history, func(key keys.Key, commitTS protocol.Timestamp) {
		encoded = binary.BigEndian.AppendUint64(mvcc.AppendMutation(encoded[:0], mvcc.Mutation{Key: key}), uint64(commitTS))
		digest.Write(encoded)
	})
	response.Checksum = digest.Sum(nil)
	return response, err
}

func hashRows(view store.ReadView, digest hash.Hash, response *protocol.ChecksumResponse) error {
	var iterator mvcc.Iterator
	var encoded []byte
	for iterator.Reset(view.View, view.View.Span, view.Patches, false); iterator.Next(); response.RowCount++ {
		encoded = mvcc.AppendMutation(encoded[:0], mvcc.Mutation{Key: iterator.Key(), Value: iterator.Value()})
		digest.Write(encoded)
	}
	return errors.Join(iterator.Err(), iterator.Close())
}

// checkSegments scans each segment of the view as a query would, and the same keys in the row store. It drops those that differ.
func (s service) checkSegments(ctx context.Context, view store.ReadView, response *protocol.ChecksumResponse) error {
	table := s.segments.FindLayout(keys.DecodeTableID(view.View.Span.Start))
	if table == nil {
		return nil
	}
	rowScan := scan.New(scan.Options{Table: table, Columns: table.ListOrdinals()})
	segmentScan := scan.New(scan.Options{Table: table, Columns: table.ListOrdinals(), Segments: s.segments})
	hasher := rowHasher{codec: rowcodec.New(table), seed: maphash.MakeSeed()}
	for _, morsel := range segmentScan.AppendMorsels(nil, view.View, view.Patches) {
		if segmentScan.LacksSegment(&morsel) {
			continue
		}
		part := *view.View
		part.Span = morsel.Span
		expected, rowErr := hasher.sumRows(ctx, rowScan, &rowScan.AppendMorsels(nil, &part, view.Patches)[0])
		actual, segmentErr := hasher.sumRows(ctx, segmentScan, &morsel)
		if err := errors.Join(rowErr, segmentErr); err != nil {
			return err
		}
		if response.SegmentCount++; actual == expected {
			continue
		}
		response.BadSegmentCount++
		s.logger.Error("dropping a segment that differs from the rows", "region", part.RegionID, "table", table.ID)
		if err := s.segments.DropSegments(morsel.Span); err != nil {
			return err
		}
	}
	return nil
}

// rowHasher sums the hashes of rows, because a segment delivers them in no particular order.
type rowHasher struct {
	codec *rowcodec.Codec
	seed  maphash.Seed
}

func (h rowHasher) sumRows(ctx context.Context, source *scan.Scan, morsel *scan.Morsel) (sum uint64, err error) {
	var key, value, encoded []byte
	scanner := source.NewScanner()
	_, err = scanner.Run(ctx, morsel, func(batch *vector.Batch) (bool, error) {
		for row := range batch.RowCount {
			key, value = h.codec.EncodeBatchRow(batch, row, key[:0], value[:0])
			encoded = mvcc.AppendMutation(encoded[:0], mvcc.Mutation{Key: key, Value: value})
			sum += maphash.Bytes(h.seed, encoded)
		}
		return false, nil
	})
	return sum, errors.Join(err, scanner.Close())
}

package txn

import (
	"context"
	"math"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// SetHighestPriority makes the transaction and its reruns count as older than all others. It is for the holder of a lock for which
// others wait with their reservations, and who must therefore wait for no reservation.
func (t *Transaction) SetHighestPriority() { t.priority = 1 }

// ReserveWrites precedes long work before the commit. Until the transaction finishes, younger ones wait for the rows that it has changed.
func (t *Transaction) ReserveWrites(ctx context.Context) error {
	spans := coverKeys(t.buffer.listMutations(keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max}))
	if len(spans) == 0 {
		return nil
	}
	t.reservedSpans = t.reservedSpans.Union(keys.NewSpanSet(spans...))
	reservation, err := t.client.reserveSpans(ctx, reservationPlan{t.reservedSpans, math.MaxInt64}, t.priority)
	t.reservation.release()
	t.reservation = reservation
	go t.client.reserveOnVoters(reservation, t.reservedSpans, t.priority)
	return err
}

// reserveOnVoters sends spans to each voter of their regions, present or future, until reserved ends. Any of them may become a leader.
func (c *Client) reserveOnVoters(reserved *spanReservation, spans keys.SpanSet, priority protocol.Timestamp) {
	sentChecksums := map[protocol.NodeID]uint64{}
	for isRunning := true; isRunning; isRunning = timeutil.Sleep(reserved.renewalCtx, renewalInterval) {
		routes, piecesByVoter := c.router.Snapshot(), map[protocol.NodeID][]keys.Span{}
		for _, span := range spans.Spans() {
			for piece, region := range routes.Cut(span) {
				for i := 0; region != nil && i < len(region.Voters); i++ {
					piecesByVoter[region.Voters[i]] = append(piecesByVoter[region.Voters[i]], piece)
				}
			}
		}
		for voter, pieces := range piecesByVoter {
			if checksum := keys.ChecksumSpans(pieces); checksum != sentChecksums[voter] {
				sentChecksums[voter] = checksum
				// A voter that has failed must delay nothing.
				go func() { _ = reserved.sendSpans(reserved.renewalCtx, c.router.GetStore(voter), pieces, priority) }()
			}
		}
	}
}

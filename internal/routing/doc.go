// Package routing sends work for keys and key ranges to the stores that hold them.
//
// A Router caches the routing table. The cache is a hint, and may be stale or have gaps: only a
// replica's own descriptor is authoritative, and its rejections correct the cache. DispatchKeys and
// Router.DispatchSpans group work by store, send it, regroup what was rejected and back off:
//
//	err := router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, spans,
//		func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
//			response, err := routing.Call(ctx, batch.Store, method, newRequest(batch.Spans))
//			if err != nil {
//				return nil, err
//			}
//			router.UpdateRoutes(response.Routes)
//			return protocol.KeySpans(response.Rejected), nil
//		})
//
// They succeed only when a store has accepted every key. The unit of a retry is the key or key
// range, never the region, because a region that has merged covers ranges that are already done.
//
// Router.DispatchSpanGroups adds what a scan of many stores needs: coordinators, admission, and a
// Round that tells stragglers from their peers.
//
// A store that has lost power closes no connections. While a Call to a store is slow, the router
// pings that store, and cancels the calls to it when the ping gets no answer. Work that needs a leader
// which only this router cannot reach goes through one of the leader's followers.
package routing

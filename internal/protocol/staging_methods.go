package protocol

import "tessel/internal/transport"

// StorePrepareSegments returns when the store has the segments, or cannot build them. It affects only speed.
var StorePrepareSegments = transport.NewMethod[PrepareSegmentsRequest, PrepareSegmentsResponse]("store.PrepareSegments", transport.ClassBulk)

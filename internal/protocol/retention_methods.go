package protocol

import (
	"time"

	"tessel/internal/transport"
)

// MinRetention bounds how long old versions stay readable.
const MinRetention = 2 * time.Second

// The methods of the meta leader for the retention.
var (
	GetRetentionStart = transport.NewMethod[MetaAck, RetentionStart]("meta.GetRetentionStart", transport.ClassDefault)
	ListClockGaps     = transport.NewMethod[MetaAck, ClockGaps]("meta.ListClockGaps", transport.ClassDefault)
	SetRetention      = transport.NewMethod[SetRetentionRequest, MetaAck]("meta.SetRetention", transport.ClassDefault)
)

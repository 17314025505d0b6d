package protocol

import "tessel/internal/transport"

// GetRetentionStart is a method of the meta leader.
var GetRetentionStart = transport.NewMethod[MetaAck, RetentionStart]("meta.GetRetentionStart", transport.ClassDefault)

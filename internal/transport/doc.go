// Package transport carries protobuf messages between nodes as length-prefixed frames over TCP.
//
// A Method is a unary call, and a Stream is a one-way, ordered, lossy flow of messages:
//
//	var Get = transport.NewMethod[GetRequest, GetResponse]("store.Get", transport.ClassDefault)
//
//	Get.Handle(server, func(ctx context.Context, request *GetRequest) (*GetResponse, error) { ... })
//	response, err := Get.Call(ctx, client, address, request)
//
// A client keeps one connection per address and Class, so that large transfers do not delay Raft
// or liveness messages. Frames that are queued while a write is in progress share the next write,
// and a lone sender writes its frame itself if that need not wait.
// When the caller's context ends, so does the handler's. Large results are paged with repeated
// calls, which gives backpressure without flow control in this layer.
//
// A Callback lets a handler ask its caller something over the same connection, and a ReplyPath lets
// two nodes stream to each other over one.
//
// Each frame names its sender's cluster, and can name the node that it is for. Both ends check each
// frame against their Identity, because a node may learn its cluster while its connections are open.
//
// A failed call may or may not have run, unless the error wraps ErrNotSent. Errors that callers
// act on belong in the response message: a handler's error crosses the network as text.
package transport

package transport

import "context"

// ReplyPath is the reverse direction of an accepted connection. If two nodes stream to each other over
// one connection instead of two, TCP's acknowledgements travel with the messages, which halves the
// packets of sparse traffic. Only the dialing node monitors the connection, so a path is usable only
// while messages keep arriving on it.
type ReplyPath serverConnection

type replyPathKey struct{}

// HandleDuplex is Handle for the messages that reach server and for the replies that reach client. The
// handler's path is nil for a reply. All duplex streams of a client must use the same server.
func (s Stream[Message]) HandleDuplex(server *Server, client *Client, handle func(value *Message, path *ReplyPath)) {
	client.replyServer.Store(server)
	s.register(server, func(ctx context.Context, value *Message) {
		path, _ := ctx.Value(replyPathKey{}).(*ReplyPath)
		handle(value, path)
	})
}

// Reply is Send to the node that has dialed path. It also returns false if that connection has failed.
func (s Stream[Message]) Reply(path *ReplyPath, value *Message) bool {
	if path.ctx.Err() != nil {
		return false
	}
	_, err := path.queue.tryPush(frameHeader{kind: frameStream, method: s.id}, any(value).(message))
	return err == nil
}

// handleStreamFrame ignores a stream without a handler. s may be nil.
func (s *Server) handleStreamFrame(ctx context.Context, method methodID, payload []byte) (err error) {
	if s == nil {
		return nil
	}
	if handle := s.findHandler(method); handle != nil {
		_, err = handle(ctx, payload)
	}
	return err
}

package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// acceptRetryDelay is the pause after a failed accept, such as one caused by the file descriptor limit.
const acceptRetryDelay = 100 * time.Millisecond

const refusalLogInterval = 10 * time.Second

type handler func(ctx context.Context, payload []byte) (message, error)

// Server dispatches incoming calls and stream messages to their handlers.
type Server struct {
	// Identity selects the frames to accept. It may be replaced before Serve, to share a client's.
	Identity *Identity

	logger     *slog.Logger
	handlers   sync.Map // methodID to handler
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// idleWorkers hands a call to a goroutine whose stack has already grown.
	idleWorkers chan func()
	// refusalLog limits the messages about peers with another wire format or cluster, which keep trying.
	refusalLog rate.Sometimes
}

// NewServer returns a server without handlers or listeners.
func NewServer(logger *slog.Logger) *Server {
	server := &Server{Identity: new(Identity), logger: logger, idleWorkers: make(chan func())}
	server.refusalLog.Interval = refusalLogInterval
	server.ctx, server.cancel = context.WithCancel(context.Background())
	return server
}

// Serve accepts connections from listener in the background until Close, which also closes listener.
func (s *Server) Serve(listener net.Listener) {
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close() // Accept reports the effect.
	})
	s.goroutines.Go(func() {
		for {
			conn, err := listener.Accept()
			if err == nil {
				s.goroutines.Go(func() { newServerConnection(s).run(conn) })
				continue
			}
			if errors.Is(err, net.ErrClosed) {
				return
			}
			s.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	})
}

// Close closes all listeners and connections, cancels the running handlers and waits for them.
func (s *Server) Close() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *Server) register(target endpoint, handle handler) {
	if _, exists := s.handlers.LoadOrStore(target.id, handle); exists {
		panic(fmt.Sprintf("method %s with ID %d already has a handler", target.name, target.id))
	}
}

func (s *Server) findHandler(id methodID) handler {
	value, _ := s.handlers.Load(id)
	handle, _ := value.(handler)
	return handle
}

// workerCallCount is the number of calls after which a worker exits, so that the pool shrinks after a burst.
const workerCallCount = 1024

// runCall runs call on an idle worker, or on a new one.
func (s *Server) runCall(call func()) {
	select {
	case s.idleWorkers <- call:
		return
	default:
	}
	s.goroutines.Go(func() {
		call()
		for range workerCallCount {
			select {
			case next := <-s.idleWorkers:
				next()
			case <-s.ctx.Done():
				return
			}
		}
	})
}

package transport_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

const serverAddress = "server:1"

var (
	echoMethod  = transport.NewMethod[protocol.Span, protocol.Span]("test.Echo", transport.ClassDefault)
	otherMethod = transport.NewMethod[protocol.Span, protocol.Span]("test.Other", transport.ClassDefault)
	spanStream  = transport.NewStream[protocol.Span]("test.Spans", transport.ClassRaft)
)

func startServer(t testing.TB, network transport.Network, address string) (*transport.Server, string) {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	server := transport.NewServer(slog.New(slog.DiscardHandler))
	echoMethod.Handle(server, func(_ context.Context, request *protocol.Span) (*protocol.Span, error) { return request, nil })
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func startClient(t testing.TB, network transport.Network) *transport.Client {
	client := transport.NewClient(network)
	t.Cleanup(client.Close)
	return client
}

func runOnMemnet(t *testing.T, test func(*testing.T, *memnet.Network, *transport.Server, *transport.Client)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		server, _ := startServer(t, network.Host("server"), serverAddress)
		test(t, network, server, startClient(t, network.Host("client")))
	})
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	_, address := startServer(t, transport.TCP{}, "127.0.0.1:0")
	client := startClient(t, transport.TCP{})
	var callers sync.WaitGroup
	for i := range 200 {
		callers.Go(func() {
			request := &protocol.Span{Start: []byte{byte(i)}, End: make([]byte, i*i*10)}
			response, err := echoMethod.Call(t.Context(), client, address, request)
			if assert.NoError(t, err) {
				assert.True(t, request.KeySpan().Equal(response.KeySpan()))
			}
		})
	}
	callers.Wait()
}

func TestCallErrors(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		_, err := echoMethod.Call(t.Context(), client, "absent:1", &protocol.Span{})
		require.ErrorIs(t, err, transport.ErrNotSent)
		_, err = otherMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.ErrorIs(t, err, transport.ErrNotSent)

		otherMethod.Handle(server, func(context.Context, *protocol.Span) (*protocol.Span, error) {
			return nil, errors.New("handler failed")
		})
		_, err = otherMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		var remote *transport.RemoteError
		require.ErrorAs(t, err, &remote)
		require.Equal(t, "handler failed", remote.Message)
	})
}

func TestTimeoutCancelsHandler(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		canceled := make(chan time.Time)
		otherMethod.Handle(server, func(ctx context.Context, _ *protocol.Span) (*protocol.Span, error) {
			<-ctx.Done()
			canceled <- time.Now()
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := otherMethod.Call(ctx, client, serverAddress, &protocol.Span{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.WithinDuration(t, time.Now(), <-canceled, time.Millisecond)
	})
}

func TestPartitionFailsCallsUntilHealed(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, network *memnet.Network, _ *transport.Server, client *transport.Client) {
		_, err := echoMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.NoError(t, err)
		network.Block("server", "client")
		_, err = echoMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.ErrorContains(t, err, "no response")
		require.NotErrorIs(t, err, transport.ErrNotSent)
		network.Heal()
		synctest.Wait()
		_, err = echoMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.NoError(t, err)
	})
}

func TestStreamKeepsOrder(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		received := make(chan byte, 100)
		spanStream.Handle(server, func(span *protocol.Span) { received <- span.Start[0] })
		for i := range byte(100) {
			require.True(t, spanStream.Send(client, serverAddress, &protocol.Span{Start: []byte{i}}))
		}
		for i := range byte(100) {
			require.Equal(t, i, <-received)
		}
	})
}

func TestDelayedMessageLeavesWithTheNextFrameOrAfterItsDelay(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		const latency = time.Millisecond
		received := make(chan struct{}, 2)
		spanStream.Handle(server, func(*protocol.Span) { received <- struct{}{} })
		measureDelivery := func(maxDelays ...time.Duration) time.Duration {
			startTime := time.Now()
			for _, maxDelay := range maxDelays {
				require.True(t, spanStream.Within(maxDelay).Send(client, serverAddress, &protocol.Span{Start: []byte{1}}))
			}
			for range maxDelays {
				<-received
			}
			return time.Since(startTime)
		}
		measureDelivery(0) // It dials.
		require.Equal(t, latency, measureDelivery(time.Second, 0))
		require.Equal(t, 30*time.Millisecond+latency, measureDelivery(30*time.Millisecond, time.Second))
		require.Equal(t, 20*time.Millisecond+latency, measureDelivery(time.Second, 20*time.Millisecond))
	})
}

func TestDuplexStreamRepliesOnTheAcceptedConnection(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, network *memnet.Network, server *transport.Server, client *transport.Client) {
		paths, replies := make(chan *transport.ReplyPath, 1), make(chan byte, 1)
		spanStream.HandleDuplex(server, startClient(t, network.Host("server")), func(_ *protocol.Span, path *transport.ReplyPath) { paths <- path })
		// This server does not listen, so a message can reach it only as a reply.
		spanStream.HandleDuplex(transport.NewServer(slog.New(slog.DiscardHandler)), client, func(span *protocol.Span, path *transport.ReplyPath) {
			assert.Nil(t, path)
			replies <- span.Start[0]
		})
		require.True(t, spanStream.Send(client, serverAddress, &protocol.Span{}))
		path := <-paths
		require.True(t, spanStream.Reply(path, &protocol.Span{Start: []byte{7}}))
		require.EqualValues(t, 7, <-replies)

		client.Close()
		time.Sleep(time.Second)
		require.False(t, spanStream.Reply(path, &protocol.Span{Start: []byte{8}}))
	})
}

func BenchmarkCall(b *testing.B) {
	_, address := startServer(b, transport.TCP{}, "127.0.0.1:0")
	client := startClient(b, transport.TCP{})
	b.SetParallelism(64)
	b.RunParallel(func(pb *testing.PB) {
		request := &protocol.Span{Start: make([]byte, 85)}
		for pb.Next() {
			_, err := echoMethod.Call(b.Context(), client, address, request)
			require.NoError(b, err)
		}
	})
}

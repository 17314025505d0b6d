package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSockets(t *testing.T) (dialed, accepted *socket) {
	listener, err := TCP{ServesClients: true}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	// TCP.Dial would abort a connection whose peer does not read.
	dialedConn, err := wrapSocket(net.Dial("tcp", listener.Addr().String()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialedConn.Close() })
	acceptedConn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = acceptedConn.Close() })
	return findSocket(dialedConn), findSocket(acceptedConn)
}

func TestSocketKeepsTheOrderOfDeferredWrites(t *testing.T) {
	sender, receiver := connectSockets(t)
	random := rand.NewChaCha8([32]byte{})
	var expected []byte
	appendBlock := func() []byte {
		block := make([]byte, 3*maxSystemCallBytes/2)
		_, _ = random.Read(block)
		expected = append(expected, block...)
		return block
	}
	for incompleteCount := 0; incompleteCount < 3; {
		isComplete, err := sender.writeWithoutWaiting(sender, appendBlock())
		if require.NoError(t, err); !isComplete {
			incompleteCount++
		}
	}
	lastBlock, writeErrors := appendBlock(), make(chan error, 1)
	go func() {
		_, err := sender.Write(lastBlock)
		writeErrors <- err
		_ = sender.Close()
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.NoError(t, <-writeErrors)
	require.True(t, bytes.Equal(expected, received), "received %d bytes, expected %d", len(received), len(expected))
}

func TestSocketObeysOnlyTheLastDeadline(t *testing.T) {
	sender, receiver := connectSockets(t)
	buffer := make([]byte, 1)
	for _, last := range []time.Time{{}, time.Now().Add(time.Hour)} {
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
		require.NoError(t, receiver.SetReadDeadline(last))
		time.AfterFunc(10*time.Millisecond, func() { _, _ = sender.Write([]byte{1}) })
		_, err := receiver.Read(buffer)
		require.NoError(t, err)
	}

	deadline := time.Now().Add(20 * time.Millisecond)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	require.NoError(t, receiver.SetReadDeadline(deadline))
	_, err := receiver.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.False(t, time.Now().Before(deadline))

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Hour)))
	time.AfterFunc(time.Millisecond, func() { _ = receiver.SetReadDeadline(time.Now()) })
	_, err = receiver.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "an earlier deadline must interrupt a read")

	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
	for err = nil; err == nil; {
		_, err = sender.Write(make([]byte, 1<<20))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestSocketReturnsTheErrorsOfTCP(t *testing.T) {
	sender, receiver := connectSockets(t)
	require.NoError(t, sender.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, sender.Close())
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = receiver.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = sender.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestSenderDoesNotWaitForAPeerThatStopsReading(t *testing.T) {
	sender, receiver := connectSockets(t)
	queue := newSendQueue(new(Identity), func() int { return 0 })
	ctx, cancel := context.WithCancel(t.Context())
	writerErrors := make(chan error, 1)
	go func() { writerErrors <- queue.writeTo(ctx, sender) }()
	reader := newFrameReader(receiver, responseBufferSize)
	queue.pushEmpty(framePing, 0)
	_, _, err := reader.readFrame()
	require.NoError(t, err)

	// The frames exceed the kernel's buffers.
	const frameCount = 1000
	payload := textPayload(strings.Repeat("x", maxDirectWriteBytes))
	for callID := range uint64(frameCount) {
		_, err := queue.tryPush(frameHeader{kind: frameStream, callID: callID}, payload)
		require.NoError(t, err)
	}
	for expectedID := range uint64(frameCount) {
		header, received, err := reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, expectedID, header.callID)
		require.Len(t, received, len(payload))
	}
	cancel()
	require.ErrorIs(t, <-writerErrors, context.Canceled)
}

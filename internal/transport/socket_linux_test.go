package transport

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsLimitRetransmissions(t *testing.T) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	dialed, err := TCP{}.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	for name, conn := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		t.Cleanup(func() { _ = conn.Close() })
		checkUserTimeout(t, name, conn.(*socket).Conn.(*net.TCPConn), int(retransmissionTimeout.Milliseconds()))
	}
}

func TestClientsMayStopReading(t *testing.T) {
	listener, err := TCP{ServesClients: true}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	checkUserTimeout(t, "listening", listener.(socketListener).Listener.(*net.TCPListener), 0)
}

func checkUserTimeout(t *testing.T, name string, socket interface{ File() (*os.File, error) }, expected int) {
	file, err := socket.File()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	timeout, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	if err != nil || timeout != expected {
		t.Errorf("TCP_USER_TIMEOUT of the %s socket is %d (error: %v), expected %d", name, timeout, err, expected)
	}
}

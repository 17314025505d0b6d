package meta_test

import (
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

// throttledConn shares the bandwidth of link with the other connections of its host.
type throttledConn struct {
	net.Conn
	link *rate.Limiter
}

func (c throttledConn) Write(data []byte) (int, error) {
	for remainingSize := len(data); remainingSize > 0; remainingSize -= c.link.Burst() {
		time.Sleep(c.link.ReserveN(time.Now(), min(remainingSize, c.link.Burst())).Delay())
	}
	return c.Conn.Write(data)
}

// If each store downloads the list of all stores, a tenth of 2,943 stores load a link of 10 Mbit/s as all of them load one of 1 Gbit/s.
func TestMetaKeepsItsLeaderWhileStoresSaturateItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, bytesPerSecond, windowSize = 294, 10_000_000 / 8, 64 << 10 / 10
		const throttleDuration = 10 * time.Second
		links := map[string]*rate.Limiter{}
		for _, name := range []string{"meta-1", "meta-2", "meta-3"} {
			links[name] = rate.NewLimiter(bytesPerSecond, windowSize)
			time.AfterFunc(throttleDuration, func() { links[name].SetLimit(rate.Inf) })
		}
		cluster := testcluster.StartMetaGroup(t, testcluster.Options{StoreCount: storeCount, WrapConn: func(conn net.Conn) net.Conn {
			name, _, _ := strings.Cut(conn.LocalAddr().String(), ":")
			return throttledConn{Conn: conn, link: links[name]}
		}})
		getTerm := func() uint64 {
			announced, err := metaclient.Call(t.Context(), cluster.Meta, protocol.AwaitLeadership, &protocol.AwaitLeadershipRequest{})
			require.NoError(t, err)
			return announced.Term
		}
		firstTerm := getTerm()
		startSimulatedStores(t, cluster, storeCount)
		time.Sleep(throttleDuration)
		require.Equal(t, firstTerm, getTerm(), "the meta group has held elections")
	})
}

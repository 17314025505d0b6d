package testcluster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	stallTestMachineCount = flag.Int("stall-test-machines", smallFleetMachineCount, "storage machines of TestFleetWithStalls, a multiple of 3")
	stalledMachineCount   = flag.Int("stalled-machines", 4, "number of those that stall")
	stallDuration         = flag.Duration("stall-duration", 150*time.Millisecond, "duration of each of its stalls")
)

// openLoop runs one kind of request at a fixed interval, each on a connection that is idle.
type openLoop struct {
	name        string
	interval    time.Duration
	connections chan *pgx.Conn
	send        func(*pgx.Conn)

	mutex     sync.Mutex
	latencies []time.Duration
}

func (f *fleet) newOpenLoop(name string, gateways []string, interval time.Duration, send func(*pgx.Conn)) *openLoop {
	loop := &openLoop{name: name, interval: interval, connections: make(chan *pgx.Conn, 3**stallDuration/interval), send: send}
	for i := range cap(loop.connections) {
		loop.connections <- f.Connect(gateways[i%len(gateways)])
	}
	return loop
}

// run sends requests until done is closed, and returns when they have ended.
func (l *openLoop) run(done <-chan struct{}) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ticks := time.Tick(l.interval); ; {
		select {
		case <-done:
			return
		case start := <-ticks:
			requests.Go(func() {
				connection := <-l.connections
				l.send(connection)
				l.connections <- connection
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.latencies = append(l.latencies, time.Since(start))
			})
		}
	}
}

// measureLatencies runs the loops while run runs, and returns the longest latency of each.
func (f *fleet) measureLatencies(phaseName string, loops []*openLoop, run func()) map[string]time.Duration {
	var running sync.WaitGroup
	done := make(chan struct{})
	for _, loop := range loops {
		loop.latencies = nil
		running.Go(func() { loop.run(done) })
	}
	run()
	close(done)
	running.Wait()
	maxLatencies, line := map[string]time.Duration{}, phaseName+", p50/p90/max in ms:"
	for _, loop := range loops {
		slices.Sort(loop.latencies)
		getPercentile := func(percent int) time.Duration { return loop.latencies[(len(loop.latencies)-1)*percent/100] }
		maxLatencies[loop.name] = getPercentile(100)
		line += fmt.Sprintf("  %s %d/%d/%d", loop.name, getPercentile(50).Milliseconds(), getPercentile(90).Milliseconds(), getPercentile(100).Milliseconds())
	}
	f.t.Log(line)
	return maxLatencies
}

// Some machines, and each gateway but the readers', stall in turn while all gateways commit. With -v, the test prints the latencies.
func TestFleetWithStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		machineCount := *stallTestMachineCount
		f := startFleet(t, machineCount, max(machineCount/40, 4), machineCount/2)
		gateways := f.ListNames("gateway")
		f.createAccounts(f.Connect(gateways[0]))
		f.network.setUpLinks()
		loops := []*openLoop{
			f.newOpenLoop("commit", gateways, time.Millisecond, func(connection *pgx.Conn) {
				assert.NoError(t, sendTransfer(t.Context(), connection, rand.New(rand.NewPCG(rand.Uint64(), 0))))
			}),
			f.newOpenLoop("scan", gateways[:1], 40*time.Millisecond, func(connection *pgx.Conn) {
				total := -1
				assert.NoError(t, connection.QueryRow(t.Context(), "SELECT sum(balance) FROM accounts").Scan(&total))
				assert.Zero(t, total)
			}),
			f.newOpenLoop("lookup", gateways[:1], 5*time.Millisecond, func(connection *pgx.Conn) {
				var balance int
				assert.NoError(t, connection.QueryRow(t.Context(), "SELECT balance FROM accounts WHERE id = $1", rand.N(fleetAccountCount)).Scan(&balance))
			}),
		}
		stallInTurn := func(machines []string) func() {
			return func() {
				for _, machine := range machines {
					time.Sleep(*stallDuration)
					f.network.stall(machine, *stallDuration)
				}
			}
		}
		machines := make([]string, *stalledMachineCount)
		for i := range machines {
			machines[i] = fmt.Sprint("machine-", i+1)
		}
		f.measureLatencies("warm-up", loops, func() { time.Sleep(time.Second / 4) })
		steady := f.measureLatencies("no stalls", loops, func() { time.Sleep(time.Second / 2) })
		require.Less(t, steady["scan"], *stallDuration)
		f.measureLatencies("stalled gateways", loops, stallInTurn(gateways[1:]))
		f.measureLatencies("stalled machines", loops, stallInTurn(machines))
	})
}

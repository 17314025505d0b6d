package testcluster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/server"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
)

var (
	stallTestMachineCount = flag.Int("stall-test-machines", smallFleetMachineCount, "storage machines of TestScansDoNotWaitForStalls, a multiple of 3")
	stalledMachineCount   = flag.Int("stalled-machines", 4, "number of those that stall")
	stallDuration         = flag.Duration("stall-duration", 300*time.Millisecond, "duration of each of its stalls")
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
	loop := &openLoop{name: name, interval: interval, connections: make(chan *pgx.Conn, 2**stallDuration/interval), send: send}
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

// measureLatencies runs the loops during each of periods, and returns the third quartile of each loop's latencies.
// Leaders return to their stores between two periods.
func (f *fleet) measureLatencies(phaseName string, loops []*openLoop, periods ...func()) map[string]time.Duration {
	for _, loop := range loops {
		loop.latencies = nil
	}
	for _, period := range periods {
		var running sync.WaitGroup
		done := make(chan struct{})
		for _, loop := range loops {
			running.Go(func() { loop.run(done) })
		}
		period()
		close(done)
		running.Wait()
		time.Sleep(2 * time.Second)
	}
	quartiles, line := map[string]time.Duration{}, phaseName+", p50/p90/max in ms:"
	for _, loop := range loops {
		slices.Sort(loop.latencies)
		getPercentile := func(percent int) time.Duration { return loop.latencies[(len(loop.latencies)-1)*percent/100] }
		quartiles[loop.name] = getPercentile(75)
		line += fmt.Sprintf("  %s %d/%d/%d", loop.name, getPercentile(50).Milliseconds(), getPercentile(90).Milliseconds(), getPercentile(100).Milliseconds())
	}
	f.t.Log(line)
	return quartiles
}

// Some machines, and each gateway but the readers', stall in turn while all gateways commit. With -v, the test prints the latencies.
func TestScansDoNotWaitForStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		machineCount := *stallTestMachineCount
		f := startFleet(t, machineCount, max(machineCount/40, 4), func(config *server.Config) {
			if strings.HasPrefix(config.Name, "gateway") {
				config.MaxFanOut = machineCount / 2 // Scans go through the owners, as in a large fleet.
			}
			if config.Name == "gateway-1" {
				config.SlowQueryThreshold = 100 * time.Millisecond
			}
		})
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
		stallInTurn := func(machines []string) (periods []func()) {
			for _, machine := range machines {
				periods = append(periods, func() {
					time.Sleep(100 * time.Millisecond)
					f.network.stall(machine, *stallDuration)
				})
			}
			return periods
		}
		machines := make([]string, *stalledMachineCount)
		for i := range machines {
			machines[i] = fmt.Sprint("machine-", i+1)
		}
		f.measureLatencies("warm-up", loops, func() { time.Sleep(time.Second / 4) })
		f.measureLatencies("no stalls", loops, func() { time.Sleep(time.Second / 2) })
		// Three quarters of the scans begin during a stall, and each of those needs the stalled node or a substitute.
		assert.Less(t, f.measureLatencies("stalled gateways", loops, stallInTurn(gateways[1:])...)["scan"], *stallDuration/3)
		assert.Less(t, f.measureLatencies("stalled machines", loops, stallInTurn(machines)...)["scan"], *stallDuration/3)
	})
}

package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/membership/abandon"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
)

// A node loses its disk while others lose power, amid splits, merges and moves. Their disks are current, so the
// history has no loss after the operator has abandoned that node.
func TestAbandonment(t *testing.T) {
	runSeeds(t, *firstSeed, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := startSimulation(t, seed, random, testcluster.Options{GatewayCount: 2, StoreCount: drawItem(random, 3, 4, 5), StoreDownTime: drawItem(random, 2*time.Second, time.Minute)})
		s.setMeanDelay(drawItem(random, 500*time.Microsecond, 2*time.Millisecond, 5*time.Millisecond))
		s.runUnderLoad(nil, func() {
			for range 2 {
				time.Sleep(time.Second + drawDuration(random, 3*time.Second))
				s.abandonLostDisk()
			}
		})
	})
}

func (s *simulation) abandonLostDisk() {
	s.waitForFullReplication()
	lost := s.drawServer()
	if s.random.IntN(2) == 0 {
		// The replicas of this node lag, by splits and merges too.
		s.Isolate(s.drawServer())
		s.waitDuringFault()
	}
	others := slices.DeleteFunc(drawItem(s.random, s.drawSubset(), s.listNodes()), func(name string) bool { return name == lost })
	s.logf("%s loses its disk, and %v the power", lost, others)
	for _, name := range append(others, lost) {
		s.Crash(name)
	}
	s.Network.Heal()
	s.ReplaceDisk(lost, nil)
	isReplacedAtOnce := s.random.IntN(2) == 0
	if isReplacedAtOnce {
		others = append(others, lost)
	}
	for _, name := range others {
		s.Restart(name)
	}
	time.Sleep(7 * time.Second)
	err := s.abandonBesideCurrentDisks(lost)
	if isReplacedAtOnce && err != nil {
		require.ErrorContains(s.t, err, "cannot be abandoned", "no region has waited, so only the new node is left")
	} else {
		require.NoError(s.t, err)
	}
	if !isReplacedAtOnce {
		s.Restart(lost)
	}
	time.Sleep(2 * time.Second)
	s.waitForFullReplication()
}

func (s *simulation) abandonBesideCurrentDisks(name string) error {
	_, err := s.AbandonWithOptions(s.t.Context(), abandon.Options{
		Targets: []string{name + ":7000"}, AreDisksCurrent: true, Print: func(line string) { s.logf("%s", line) },
	})
	return err
}

// abandonIfAwaited acts as the operator if the node has lost its disk before others had recovered from a power loss.
func (s *simulation) abandonIfAwaited(name string) {
	for range 10 {
		if !s.isAnyNodeAwaited() {
			return
		}
		time.Sleep(time.Second)
	}
	require.NoError(s.t, s.abandonBesideCurrentDisks(name))
}

// isAnyNodeAwaited reports whether a restarted replica, or the oracle, waits.
func (s *simulation) isAnyNodeAwaited() bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	for _, name := range append(s.ListNames("meta"), s.ListNames("store")...) {
		// A node that is starting has no replicas yet.
		response, _ := protocol.ListReplicas.Call(ctx, s.Transport, name+":7000", &protocol.ListReplicasRequest{})
		if slices.ContainsFunc(response.GetReplicas(), func(replica *protocol.ReplicaSummary) bool { return len(replica.AwaitedNodeIds) > 0 }) {
			return true
		}
	}
	_, err := s.Meta.GetTimestamp(ctx)
	return err != nil
}

// Two stores are lost amid splits, merges and moves, while a third lags or returns on an old disk. Unless the command has
// named a range without replicas, each table then fails or has all its rows, and serves again once its loss is accepted.
func TestAbandonmentWithLoss(t *testing.T) {
	runSeeds(t, *firstSeed, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := startSimulation(t, seed, random, testcluster.Options{MetaCount: 1, GatewayCount: 2, StoreCount: drawItem(random, 3, 4, 5)})
		s.setMeanDelay(drawItem(random, 500*time.Microsecond, 5*time.Millisecond))
		defer s.logStateIfFailed()
		const countRows = "SELECT count(*), (SELECT count(*) FROM (SELECT code FROM cards ORDER BY code LIMIT 100000) AS entries) FROM cards"
		connection := s.Connect("gateway-1")
		_, err := connection.Exec(t.Context(), "CREATE TABLE cards (id int PRIMARY KEY, code int UNIQUE); INSERT INTO cards SELECT i, i FROM generate_series(1, 200) AS i")
		require.NoError(t, err)

		stores := s.ListNames("store")
		random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
		lost, lagging := stores[:drawItem(random, 1, 2)], stores[2]
		acknowledgedCount := 200 + s.insertDuringChurn(connection, func() {
			time.Sleep(time.Second + drawDuration(random, 3*time.Second))
			s.Network.Partition([]string{lagging}, drawItem(random, []string{"meta-1"}, s.ListOtherHosts(lagging)))
			oldDisk := s.CopyDisk(lagging)
			time.Sleep(drawDuration(random, 2*time.Second))
			for _, name := range append(slices.Clone(lost), lagging) {
				s.Crash(name)
			}
			s.ReplaceDisk(lagging, oldDisk)
		})
		s.Network.Heal()
		s.Restart(lagging)
		time.Sleep(7 * time.Second)
		var plan []string
		_, err = s.AbandonWithOptions(t.Context(), abandon.Options{Targets: lost, Print: func(line string) { plan = append(plan, line) }})
		s.logf("%s lags: %s", lagging, strings.Join(plan, "\n"))
		if err != nil {
			require.ErrorContains(t, err, "the earlier disk of "+lagging, "meta has found its disk old")
			_, err = s.AbandonWithOptions(t.Context(), abandon.Options{Targets: append(slices.Clone(lost), lagging), Print: func(line string) { plan = append(plan, line) }})
		}
		if require.NoError(t, err); strings.Contains(strings.Join(plan, "\n"), "stays unavailable") {
			return
		}

		connection = s.Connect("gateway-2")
		var rowCount, entryCount int
		if err := connection.QueryRow(t.Context(), countRows).Scan(&rowCount, &entryCount); err == nil {
			require.GreaterOrEqual(t, rowCount, acknowledgedCount)
			require.Equal(t, rowCount, entryCount)
		} else {
			require.ErrorContains(t, err, "accept_data_loss")
		}
		// verify fails for a region that had a quorum, until its abandoned voter is replaced.
		s.AddStore()
		_, err = s.Meta.GetTimestamp(t.Context()) // It brings the log.
		require.NoError(t, err)
		s.WaitUntil("no abandoned store is a voter", func() bool {
			return !slices.ContainsFunc(s.ListRegions(), func(region *routing.Region) bool {
				return slices.ContainsFunc(region.Voters, s.Meta.GetAbandonmentLog().HasNode)
			})
		})
		for _, sql := range []string{"ALTER TABLE cards SET (accept_data_loss)", "UPDATE cards SET code = -code", "CALL tessel.verify_replicas(false)"} {
			_, err = connection.Exec(t.Context(), sql)
			require.NoError(t, err, sql)
		}
		require.NoError(t, connection.QueryRow(t.Context(), countRows).Scan(&rowCount, &entryCount))
		require.Equal(t, rowCount, entryCount)
		require.GreaterOrEqual(t, rowCount, 200)
	})
}

// insertDuringChurn returns the number of rows that were acknowledged while injectFaults ran.
func (s *simulation) insertDuringChurn(connection *pgx.Conn, injectFaults func()) (rowCount int) {
	ctx, stop := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	for stream := range uint64(4) {
		clients.Go(func() { s.runChurn(ctx, rand.New(rand.NewPCG(s.seed, 1+stream))) })
	}
	clients.Go(func() {
		for id := 1000; timeutil.Sleep(ctx, 20*time.Millisecond); id++ {
			if _, err := connection.Exec(ctx, "INSERT INTO cards VALUES ($1, $1)", id); err == nil {
				rowCount++
			}
		}
	})
	injectFaults()
	stop()
	clients.Wait()
	return rowCount
}

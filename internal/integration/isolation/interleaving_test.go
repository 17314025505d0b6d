package isolation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
)

var interleavingCount = flag.Int("interleavings", 100, "the number of generated interleavings that are compared with PostgreSQL")

const (
	interleavingSchema = "CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL, u int UNIQUE)"
	interleavingRows   = "DELETE FROM t; INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)"
	deadlockResult     = "error 40P01"
)

// interleavingStatements has the placeholders {id} and {n}. Each range follows the primary key, so that PostgreSQL locks
// its rows in Tessel's order. No UPDATE is a bare increment, for which PostgreSQL would wait and Tessel would not.
var interleavingStatements = []string{
	"SELECT id, v, u FROM t ORDER BY id",
	"SELECT v FROM t WHERE id = {id}",
	"SELECT v FROM t WHERE id = {id} FOR UPDATE",
	"SELECT v FROM t WHERE id = {id} AND v < {n} FOR UPDATE",
	"SELECT v FROM t WHERE id = {id} FOR UPDATE NOWAIT",
	"SELECT v FROM t WHERE id = {id} FOR SHARE",
	"SELECT id, v FROM t WHERE v <= {n} ORDER BY id FOR UPDATE",
	"SELECT id, v FROM t WHERE v <= {n} ORDER BY id LIMIT 1 FOR UPDATE",
	"SELECT id, v FROM t ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED",
	"SELECT a.v, b.v FROM t a JOIN t b ON b.id = a.v WHERE a.id = {id} AND b.id = {n} FOR UPDATE OF a",
	"UPDATE t SET v = {n} WHERE id = {id}",
	"UPDATE t SET v = v + 1 WHERE id = {id} RETURNING v",
	"UPDATE t SET v = v - 1 WHERE id = {id} AND v >= {n}",
	"UPDATE t SET u = {n} WHERE id = {id}",
	"UPDATE t SET v = v * 2 WHERE id >= {id} AND v <= {n} RETURNING id, v",
	"UPDATE t SET v = v + (SELECT sum(v) FROM t) WHERE id = {id} RETURNING v",
	"UPDATE t SET v = 9 WHERE id = (SELECT id FROM t WHERE v < 9 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
	"DELETE FROM t WHERE id = {id}",
	"DELETE FROM t WHERE id >= {id} AND v = {n}",
	"INSERT INTO t VALUES ({id} + 1, 0, {n} + 2)",
	"INSERT INTO t VALUES ({id} + 1, 0, {n} + 2) ON CONFLICT DO NOTHING",
	"INSERT INTO t VALUES ({id}, {n}) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v RETURNING v",
	"INSERT INTO t VALUES ({id} + 10, 0, {n}) ON CONFLICT (u) DO UPDATE SET v = t.v + 1 RETURNING id, v",
	"SAVEPOINT s", "ROLLBACK TO s", "COMMIT", "COMMIT", "ROLLBACK",
}

// keyReuseStatements have several parts, or give a key to another row. The item gate may wait, so that other sessions commit between
// the statement's snapshot and its write. None is a lone write by key, which may take the new row of its key.
var keyReuseStatements = []string{
	"SELECT id, v, (SELECT sum(v) FROM t) FROM t WHERE id = {id} FOR UPDATE",
	"SELECT id, v FROM t WHERE v = {n} ORDER BY id FOR UPDATE",
	"UPDATE t SET v = {n} WHERE id + 0 = {id}",
	"UPDATE t SET v = {n} WHERE id + 0 = {id}",
	gateItem + "changed AS (UPDATE t SET v = 5 - v WHERE id = {id} AND v >= 3 RETURNING v) " + readItems,
	gateItem + "changed AS (UPDATE t SET v = 5 - v WHERE id = {id} AND v < 3 RETURNING v) " + readItems,
	gateItem + "changed AS (DELETE FROM t WHERE id = {id} AND v > 2 RETURNING v) " + readItems,
	"WITH moved AS (UPDATE t SET id = id + 10 WHERE id = {id} RETURNING id) INSERT INTO t SELECT id - 10, {n} FROM moved",
	"WITH removed AS (DELETE FROM t WHERE id = {id} RETURNING id) INSERT INTO t SELECT id, {n} FROM removed",
	"COMMIT", "COMMIT", "COMMIT", "COMMIT",
}

const (
	gateItem  = "WITH gate AS (SELECT id FROM t WHERE id = {n} FOR UPDATE), "
	readItems = "SELECT (SELECT count(*) FROM gate), (SELECT v FROM changed), (SELECT sum(v) FROM t)"
)

// interleavingWorkload is what the sessions draw from. Each pair of seeds takes the next of begins.
type interleavingWorkload struct{ begins, statements []string }

// interleavingStep is a statement of a session, with what each session has received once all are idle or waiting.
type interleavingStep struct {
	session int
	sql     string
	results []string
}

// sessionGroup runs steps.
type sessionGroup struct {
	clients []harness.Client
	// pending is nil for an idle session.
	pending []harness.PendingQuery
	// settle returns when each of pending has ended or waits for a lock.
	settle func()
}

func (g *sessionGroup) runStep(session int, sql string) (results []string) {
	g.pending[session] = g.clients[session].Send(sql)
	g.settle()
	results = make([]string, len(g.clients))
	for i, query := range g.pending {
		if len(query) > 0 {
			lines := strings.Split(<-query, "\n")
			if strings.HasPrefix(lines[0], "UPDATE") {
				slices.Sort(lines[1:]) // RETURNING has no order.
			}
			results[i], g.pending[i] = strings.Join(lines, "\n"), nil
		} else if query != nil {
			results[i] = harness.WaitingResult
		}
	}
	return results
}

func (g *sessionGroup) hasTransactions() bool {
	return slices.ContainsFunc(g.pending, func(query harness.PendingQuery) bool { return query != nil }) ||
		slices.ContainsFunc(g.clients, func(idle harness.Client) bool { return idle.PgConn().TxStatus() != 'I' })
}

func (g *sessionGroup) reset() {
	for g.hasTransactions() {
		require.True(g.clients[0].T, slices.Contains(g.pending, nil), "every session waits")
		for i, connection := range g.clients {
			if g.pending[i] == nil && connection.PgConn().TxStatus() != 'I' {
				g.runStep(i, "ROLLBACK")
			}
		}
	}
	g.clients[0].Run(interleavingRows)
}

// referenceGroup is the sessions on PostgreSQL.
type referenceGroup struct {
	sessionGroup
	monitor harness.Client
}

func newReferenceGroup(t *testing.T) *referenceGroup {
	server := pgtest.Start(t)
	g := &referenceGroup{sessionGroup{pending: make([]harness.PendingQuery, 3)}, harness.Client{Conn: server.Connect(t), T: t}}
	g.monitor.Run(interleavingSchema)
	for range g.pending {
		g.clients = append(g.clients, harness.Client{Conn: server.Connect(t), T: t})
		g.clients[len(g.clients)-1].Run("SET enable_seqscan = off; SET enable_bitmapscan = off; SET deadlock_timeout = '5ms'")
	}
	g.settle = func() {
		// One check does not see all sessions at one moment.
		for checkCount := 0; checkCount < 2; checkCount++ {
			if !g.isSettled() {
				checkCount = -1
				time.Sleep(200 * time.Microsecond)
			}
		}
	}
	return g
}

// listBlockers returns, for each session, those that it waits for.
func (g *referenceGroup) listBlockers() [][]int {
	blockers := make([][]int, len(g.clients))
	for i, waiter := range g.clients {
		rows, _ := g.monitor.Query(g.monitor.T.Context(), "SELECT unnest(pg_blocking_pids($1))", waiter.PgConn().PID())
		processIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
		require.NoError(g.monitor.T, err)
		for _, id := range processIDs {
			blockers[i] = append(blockers[i], slices.IndexFunc(g.clients, func(holder harness.Client) bool { return holder.PgConn().PID() == id }))
		}
	}
	return blockers
}

// isSettled reports whether each running session waits, directly or not, only for idle ones.
func (g *referenceGroup) isSettled() bool {
	isStable := make([]bool, len(g.clients))
	for i, query := range g.pending {
		isStable[i] = query == nil || len(query) > 0
	}
	if !slices.Contains(isStable, false) {
		return true
	}
	blockers := g.listBlockers()
	for range isStable {
		for i := range isStable {
			isStable[i] = isStable[i] || (blockers[i] != nil && !slices.ContainsFunc(blockers[i], func(holder int) bool { return holder < 0 || !isStable[holder] }))
		}
	}
	return !slices.Contains(isStable, false)
}

// mayRace reports whether one step may wake two sessions, whose order PostgreSQL then leaves to chance.
func (g *referenceGroup) mayRace() bool {
	waits := slices.DeleteFunc(g.listBlockers(), func(holders []int) bool { return holders == nil })
	return len(waits) == 2 && (waits[0][0] == waits[1][0] || g.monitor.Run("SELECT count(*) FROM pg_locks WHERE locktype = 'tuple' AND NOT granted") != "0")
}

// recordInterleaving draws the steps of two or three sessions, and ends with the table's rows unless PostgreSQL has had a choice.
func (g *referenceGroup) recordInterleaving(workload interleavingWorkload, seed int) (steps []interleavingStep) {
	g.reset()
	random, sessionCount := rand.New(rand.NewPCG(uint64(seed), 0)), 2+seed%2
	begin := workload.begins[seed/2%len(workload.begins)]
	for stepCount := 0; stepCount < 24 || g.hasTransactions(); stepCount++ {
		session := random.IntN(sessionCount)
		if g.pending[session] != nil {
			continue
		}
		sql := strings.NewReplacer("{id}", fmt.Sprint(1+random.IntN(4)), "{n}", fmt.Sprint(1+random.IntN(4))).
			Replace(workload.statements[random.IntN(len(workload.statements))])
		switch status := g.clients[session].PgConn().TxStatus(); {
		case stepCount >= 24 && status == 'I':
			continue
		case stepCount >= 24:
			sql = "COMMIT"
		case status == 'I':
			sql = begin
		case status == 'E':
			sql = []string{"ROLLBACK", "ROLLBACK TO s"}[random.IntN(2)]
		case strings.HasPrefix(sql, "INSERT") && hasDeleted(steps, session):
			// A write by key that waits for a row that is deleted and inserted again skips it in PostgreSQL, and sees the new row in Tessel.
			continue
		}
		steps = append(steps, interleavingStep{session, sql, g.runStep(session, sql)})
		if slices.Contains(steps[len(steps)-1].results, deadlockResult) || g.mayRace() {
			return steps
		}
	}
	return append(steps, interleavingStep{0, interleavingStatements[0], g.runStep(0, interleavingStatements[0])})
}

// hasDeleted reports whether the session's current transaction has run a DELETE.
func hasDeleted(steps []interleavingStep, session int) bool {
	for _, step := range slices.Backward(steps) {
		if step.session == session && (strings.HasPrefix(step.sql, "DELETE") || strings.HasPrefix(step.sql, "BEGIN")) {
			return strings.HasPrefix(step.sql, "DELETE")
		}
	}
	return false
}

// isDocumentedDifference reports whether the manual lists why Tessel has given actual at the last of steps.
func isDocumentedDifference(steps []interleavingStep, actual []string) bool {
	last := steps[len(steps)-1]
	hasRun := func(text string) bool {
		return slices.ContainsFunc(steps[:len(steps)-1], func(step interleavingStep) bool { return strings.Contains(step.sql, text) })
	}
	// Each side chooses its own victims, and those of PostgreSQL depend on its timers.
	hasDeadlock, expectsDeadlock := slices.Contains(actual, deadlockResult), slices.Contains(last.results, deadlockResult)
	if hasDeadlock && expectsDeadlock {
		return true
	}
	for session, result := range actual {
		var sql string
		for _, step := range steps {
			if step.session == session {
				sql = step.sql
			}
		}
		isInsert := strings.HasPrefix(sql, "INSERT") || strings.Contains(sql, "SET u") || strings.Contains(sql, "SET id")
		switch {
		// An insert that waits on one side only may close a cycle there, whose victim is another session.
		case isInsert && result != "" && hasDeadlock != expectsDeadlock:
		case result == last.results[session]:
			continue
		case result == "error 40001" && hasRun("REPEATABLE READ") && (hasRun(" FOR ") || (isInsert && (hasRun("DELETE") || hasRun("SET u")))):
		// The holder of a row with the same unique value is waited for if that is its primary key, and in PostgreSQL if it has updated the row.
		case isInsert && (slices.Contains([]string{harness.WaitingResult, deadlockResult}, result) ||
			slices.Contains([]string{harness.WaitingResult, deadlockResult, "error 40001"}, last.results[session])):
		case result == "error 40001" && hasRun("SET id"):
		case (result == harness.WaitingResult || result == deadlockResult) && strings.HasSuffix(sql, "FOR SHARE") && slices.Contains(last.results, harness.WaitingResult):
		default:
			continue
		}
		return true
	}
	return false
}

func TestInterleavingsMatchPostgres(t *testing.T) {
	begins := []string{"BEGIN ISOLATION LEVEL READ COMMITTED", "BEGIN ISOLATION LEVEL REPEATABLE READ"}
	compareInterleavings(t, interleavingWorkload{begins, interleavingStatements})
}

// The first query of each transaction rules out a rerun, whose later snapshot PostgreSQL would not have.
func TestInterleavingsWithReusedKeysMatchPostgres(t *testing.T) {
	compareInterleavings(t, interleavingWorkload{[]string{"BEGIN; SELECT count(*) FROM t"}, keyReuseStatements})
}

// compareInterleavings compares which sessions wait, and every result, after each step.
func compareInterleavings(t *testing.T, workload interleavingWorkload) {
	t.Parallel()
	reference, interleavings := newReferenceGroup(t), make([][]interleavingStep, *interleavingCount)
	for seed := range interleavings {
		interleavings[seed] = reference.recordInterleaving(workload, seed)
	}
	reference.reset()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(interleavingSchema)
		f.First.Run("CALL tessel.split_at('t', 2); CALL tessel.split_at('t', 3)")
		group := sessionGroup{clients: []harness.Client{f.First, f.Second, {Conn: f.Connect("gateway-1"), T: t}}, pending: make([]harness.PendingQuery, 3)}
		group.settle = func() {
			isRunning := func(query harness.PendingQuery) bool { return query != nil && len(query) == 0 }
			for deadline := time.Now().Add(harness.SettleTime); slices.ContainsFunc(group.pending, isRunning) && time.Now().Before(deadline); {
				time.Sleep(5 * time.Millisecond)
			}
		}
		stepCount, waitCount, differenceCount := 0, 0, 0
		for seed, steps := range interleavings {
			group.reset()
			for i, step := range steps {
				actual := group.runStep(step.session, step.sql)
				if stepCount++; slices.Contains(actual, harness.WaitingResult) {
					waitCount++
				}
				if slices.Equal(step.results, actual) {
					continue
				}
				if differenceCount++; !isDocumentedDifference(steps[:i+1], actual) {
					t.Errorf("seed %d: the last step has the results %q, expected as in\n%s", seed, actual, formatSteps(steps[:i+1]))
				} else {
					t.Logf("seed %d: the last step has the results %q, a documented difference from\n%s", seed, actual, formatSteps(steps[:i+1]))
				}
				break
			}
		}
		group.reset()
		t.Logf("%d steps, %d with a waiting session; %d interleavings ended in a documented difference", stepCount, waitCount, differenceCount)
		require.Less(t, differenceCount, len(interleavings)/3)
	})
}

func formatSteps(steps []interleavingStep) string {
	var text strings.Builder
	for _, step := range steps {
		fmt.Fprintf(&text, "%d: %s -> %q\n", step.session, step.sql, step.results)
	}
	return text.String()
}

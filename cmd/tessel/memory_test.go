package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

var (
	memorySeed        = flag.Uint64("memory-seed", 1, "seed of the statements of TestNodesStayWithinTheirMemory")
	memoryDuration    = flag.Duration("memory-duration", 15*time.Second, "time for which its clients start statements")
	memoryClientCount = flag.Int("memory-clients", 24, "number of its clients")
	memoryFilter      = flag.String("memory-operations", "", "regular expression that selects its operations by name")
)

// maxResidentBytes is 1.2 times the --memory-limit of a processCluster's nodes.
const maxResidentBytes = 512 << 20 * 12 / 10

// expectedOverloadCodes has the errors of statements that are too large or too slow, or that conflict.
var expectedOverloadCodes = []sqlerror.Code{
	sqlerror.OutOfMemory, sqlerror.QueryCanceled, sqlerror.ProgramLimitExceeded, sqlerror.SerializationFailure, "40P01",
}

// outcomeCounter counts the results of each operation by SQLSTATE.
type outcomeCounter struct {
	mutex  sync.Mutex
	counts map[string]map[sqlerror.Code]int
}

func newOutcomeCounter() *outcomeCounter {
	return &outcomeCounter{counts: map[string]map[sqlerror.Code]int{}}
}

func (o *outcomeCounter) record(t testing.TB, name string, err error) {
	code := sqlerror.SuccessfulCompletion
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound {
		code = sqlerror.Code(serverError.Code)
	}
	assert.True(t, err == nil || slices.Contains(expectedOverloadCodes, code), "%s: %v", name, err)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.counts[name] == nil {
		o.counts[name] = map[sqlerror.Code]int{}
	}
	o.counts[name][code]++
}

// runMemoryOperation uses a connection of its own, whose end must return all of its memory.
func runMemoryOperation(ctx context.Context, url string, operation memoryOperation, random *rand.Rand) error {
	connection, err := pgconn.Connect(ctx, url+"&statement_timeout=8s")
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	return operation.run(ctx, memoryClient{connection: connection, random: random})
}

func TestNodesStayWithinTheirMemory(t *testing.T) {
	cluster := startProcessCluster(t, 1, 3, "--region-size", "32MiB")
	for _, statement := range listMemorySchema() {
		require.NoError(t, cluster.runSQL(statement))
	}
	filter := regexp.MustCompile(*memoryFilter)
	operations := slices.DeleteFunc(slices.Clone(memoryOperations), func(operation memoryOperation) bool { return !filter.MatchString(operation.name) })
	outcomes := newOutcomeCounter()
	var clients sync.WaitGroup
	for clientIndex := range uint64(*memoryClientCount) {
		clients.Go(func() {
			for index, startTime := uint64(0), time.Now(); time.Since(startTime) < *memoryDuration && !t.Failed(); index++ {
				random := rand.New(rand.NewPCG(*memorySeed, clientIndex<<32|index))
				operation := operations[random.IntN(len(operations))]
				outcomes.record(t, operation.name, runMemoryOperation(t.Context(), cluster.getURL("gateway-1"), operation, random))
			}
		})
	}
	clients.Wait()
	t.Logf("-memory-seed %d: %v", *memorySeed, outcomes.counts)
	cluster.checkMemoryPeaks()
}

// TestMaintenanceStaysWithinMemory runs the work whose size follows a table, and not a statement or its result.
func TestMaintenanceStaysWithinMemory(t *testing.T) {
	const sparseColumnCount, sparseRowCount, labelRowCount, concurrency = 250, 60_000, 50_000, 3
	cluster := startProcessCluster(t, 1, 3, "--region-size", "32MiB")
	var columns []string
	for i := range sparseColumnCount {
		columns = append(columns, fmt.Sprintf("c%d text DEFAULT 'x'", i))
	}
	require.NoError(t, cluster.runSQL(fmt.Sprintf("CREATE TABLE sparse (id int PRIMARY KEY); INSERT INTO sparse SELECT generate_series(1, %d)", sparseRowCount)))
	require.NoError(t, cluster.runSQL("ALTER TABLE sparse ADD "+strings.Join(columns, ", ADD ")))
	require.NoError(t, cluster.runSQL(fmt.Sprintf("CREATE TABLE labels (id int PRIMARY KEY, label text); "+
		"INSERT INTO labels SELECT i, md5(i::text) FROM generate_series(1, %d) i", labelRowCount)))
	var clients sync.WaitGroup
	for i := range concurrency {
		clients.Go(func() { assert.NoError(t, cluster.runSQL("ANALYZE sparse")) })
		clients.Go(func() { assert.NoError(t, cluster.runSQL("SELECT count(c1) FROM sparse")) })
		clients.Go(func() {
			assert.NoError(t, cluster.runSQL(fmt.Sprintf("CREATE INDEX ON labels ((repeat(label, %d)))", 20+i)))
		})
	}
	clients.Wait()
	require.Equal(t, strconv.Itoa(labelRowCount), cluster.queryText("SELECT count(*) FROM labels WHERE repeat(label, 20) > ''"))
	cluster.checkMemoryPeaks()
}

// checkMemoryPeaks compares the kernel's record of each node's peak resident size with its limit, and waits until the pools are empty.
func (c *processCluster) checkMemoryPeaks() {
	for name, process := range c.processes {
		description, err := procfs.NewProc(process.Process.Pid)
		require.NoError(c.t, err)
		status, err := description.NewStatus()
		require.NoError(c.t, err)
		c.t.Logf("%s: peak of %d MiB", name, status.VmHWM>>20)
		assert.Positive(c.t, status.VmHWM, "%s has exited: %s", name, c.readLog(name))
		assert.LessOrEqual(c.t, status.VmHWM, uint64(maxResidentBytes), name)
		if !strings.HasPrefix(name, "meta") {
			c.waitForMetrics(name, "\ntessel_memory_pool_used_bytes 0\n")
		}
	}
}

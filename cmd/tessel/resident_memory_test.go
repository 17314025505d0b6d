package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/knownbug"
)

// maxResidentMiB is 1.1 times the limit of a node of a processCluster.
const maxResidentMiB = 512 * 11 / 10

var (
	storeNames          = []string{"store-1", "store-2", "store-3"}
	peakResidentPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)
)

// requireStoresWithinLimit checks the kernel's high-water mark, so it fails whenever a hard limit on the resident size would have.
func (c *processCluster) requireStoresWithinLimit() {
	time.Sleep(3 * time.Second) // Flushes and compactions follow the writes.
	var peaks []int
	for _, name := range storeNames {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[name].Process.Pid))
		require.NoError(c.t, err)
		match := peakResidentPattern.FindSubmatch(status)
		require.NotNil(c.t, match, c.readLog(name))
		peakKiB, err := strconv.Atoi(string(match[1]))
		require.NoError(c.t, err)
		peaks = append(peaks, peakKiB>>10)
	}
	c.t.Logf("peak resident sizes in MiB: %v", peaks)
	require.LessOrEqual(c.t, max(peaks[0], peaks[1], peaks[2]), maxResidentMiB, "peak resident size in MiB")
}

// writeConcurrently runs statement for each index below statementCount, which is $1. $2 is valueSize random bytes.
func (c *processCluster) writeConcurrently(clientCount, statementCount, valueSize int, statement string) {
	var clients errgroup.Group
	var lastIndex atomic.Int64
	for range clientCount {
		clients.Go(func() error {
			conn, err := pgx.Connect(c.t.Context(), c.getURL("gateway-1"))
			value := make([]byte, valueSize)
			for index := lastIndex.Add(1) - 1; err == nil && index < int64(statementCount); index = lastIndex.Add(1) - 1 {
				_, _ = rand.Read(value) // It never fails.
				_, err = conn.Exec(c.t.Context(), statement, index, value)
			}
			if err != nil {
				return err
			}
			return conn.Close(c.t.Context())
		})
	}
	require.NoError(c.t, clients.Wait())
}

func TestStoresStayWithinTheirMemoryLimit(t *testing.T) {
	if os.Getenv("TESSEL_TEST_RESIDENT_MEMORY") == "" {
		t.Skip("it takes minutes and 4 GB of disk, and needs TESSEL_TEST_RESIDENT_MEMORY=1")
	}
	for name, runLoad := range map[string]func(c *processCluster){
		"large rows": func(c *processCluster) {
			require.NoError(c.t, c.runSQL("CREATE TABLE files (id int PRIMARY KEY, content bytea)"))
			require.NoError(c.t, c.runSQL("CALL tessel.presplit('files', 6, 0, 6000)"))
			c.writeConcurrently(8, 64, 8_000_000, "INSERT INTO files VALUES ($1::int % 6 * 1000 + $1::int, $2)")
			require.Equal(c.t, "64", c.queryText("SELECT count(DISTINCT md5(content)) FROM files"))
		},
		"catch-up": func(c *processCluster) {
			require.NoError(c.t, c.runSQL("CREATE TABLE events (id bigint PRIMARY KEY, payload bytea)"))
			require.NoError(c.t, c.runSQL("CALL tessel.presplit('events', 200, 0, 200000000)"))
			const insert = "INSERT INTO events SELECT $1::int %% 200 * 1000000 + %d + $1::int / 200 * 200 + i, $2::bytea FROM generate_series(0, 199) i"
			// A leader retains as much log for a failed store as the region has data.
			c.writeConcurrently(4, 200, 2000, fmt.Sprintf(insert, 0))
			c.killNode("store-3")
			c.writeConcurrently(4, 800, 2000, fmt.Sprintf(insert, 100_000))
			c.startNode("store-3")
			c.waitUntilReady("store-3")
		},
		"load and scans": func(c *processCluster) {
			require.NoError(c.t, c.runSQL("CREATE TABLE entries (id bigint PRIMARY KEY, amount bigint, reference text, memo text)"))
			require.NoError(c.t, c.runSQL("INSERT INTO entries SELECT id, 1, 'ref-' || id / 2, md5(id::text) || md5((-id)::text) FROM generate_series(1, 5000000) id"))
			var scans errgroup.Group
			for range 4 {
				scans.Go(func() (err error) {
					for i := 0; i < 5 && err == nil; i++ {
						err = c.runSQL(fmt.Sprintf("SELECT right(memo, 3), sum(amount), max(reference) FROM entries WHERE memo NOT LIKE '%%%d%d%%' GROUP BY 1", i, i))
					}
					return err
				})
			}
			require.NoError(c.t, scans.Wait())
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "large rows" && knownbug.AllowFailure(t, "K283", "peak resident size in MiB") {
				return
			}
			c := startProcessCluster(t, 1, len(storeNames))
			c.restartNode("meta-1", "--store-down-time", "1h")
			c.restartNode("gateway-1", "--memory-limit", "2GiB")
			runLoad(c)
			c.requireStoresWithinLimit()
		})
	}
}

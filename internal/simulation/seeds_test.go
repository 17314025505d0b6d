package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/simulation/replay"
)

var (
	firstSeed = flag.Int("first-seed", 1, "first seed to simulate")
	seedCount = flag.Int("seeds", 8*runtime.GOMAXPROCS(0), "number of seeds to simulate")
	isReplay  = flag.Bool("replay", true, "give each seed a fixed schedule, in a process of its own; -first-seed or -seeds makes the default false")
	schedule  = flag.Int("schedule", 0, "number of the fixed schedule")
	// With go test -race, the detector itself can crash on the timers of a bubble that has several threads.
	detectsRaces = flag.Bool("replay-race", false, "build the processes of a replay with the race detector")
)

const (
	// seedTimeout is in virtual time.
	seedTimeout = 30 * time.Minute
	// childExitTime is what a seed's process has for printing its goroutines before the test's timeout.
	childExitTime = 10 * time.Second
)

var (
	resultPattern = regexp.MustCompile(`(?m)^ +\S+ seed result (.+)\n`)
	digestPattern = regexp.MustCompile(`traffic digest \w+`)
)

// getReplayBinary builds the binary at its first call. TestMain sets it.
var getReplayBinary func() (*replay.Binary, error)

func TestMain(m *testing.M) {
	flag.Parse()
	if replay.IsChild() {
		*isReplay = false
	} else if !isFlagSet("replay") {
		*isReplay = !isFlagSet("first-seed") && !isFlagSet("seeds")
		if err := replay.CheckToolchain(); *isReplay && err != nil {
			fmt.Println("the seeds have random schedules:", err)
			*isReplay = false
		}
	}
	var directory string
	defer func() { _ = os.RemoveAll(directory) }()
	getReplayBinary = sync.OnceValues(func() (_ *replay.Binary, err error) {
		if directory, err = os.MkdirTemp("", "replay"); err != nil {
			return nil, err
		}
		return replay.Build(directory, *detectsRaces)
	})
	m.Run()
}

func isFlagSet(name string) (isSet bool) {
	flag.Visit(func(f *flag.Flag) { isSet = isSet || f.Name == name })
	return isSet
}

// runSeeds runs count seeds in parallel.
func runSeeds(t *testing.T, first, count int, runSeed func(t *testing.T, seed uint64)) {
	collectSeedResults(t, first, count, func(t *testing.T, seed uint64) (none struct{}) {
		runSeed(t, seed)
		return none
	})
}

// collectSeedResults is runSeeds with a result for each seed that has run to its end. Result must survive a JSON encoding.
func collectSeedResults[Result any](t *testing.T, first, count int, runSeed func(t *testing.T, seed uint64) Result) (results []Result) {
	testName := t.Name()
	var mutex sync.Mutex
	addResult := func(result Result) {
		mutex.Lock()
		defer mutex.Unlock()
		results = append(results, result)
	}
	t.Run("seeds", func(t *testing.T) {
		for seed := first; seed < first+count; seed++ {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				t.Parallel()
				t.Cleanup(func() { logRepeatCommand(t, testName, seed) })
				if *isReplay {
					encoded := resultPattern.FindSubmatch(replaySeed(t, testName, seed))
					require.NotNil(t, encoded, "the process has not run the seed")
					var result Result
					require.NoError(t, json.Unmarshal(encoded[1], &result))
					addResult(result)
					return
				}
				synctest.Test(t, func(t *testing.T) {
					// pgx drains a failed connection in the background for up to 15 s, which must end inside the bubble.
					t.Cleanup(func() { time.Sleep(time.Minute) })
					defer time.AfterFunc(seedTimeout, func() { panic(fmt.Sprintf("seed %d of %s has not ended after %s", seed, testName, seedTimeout)) }).Stop()
					for range *schedule {
						rand.Uint64()
					}
					result := runSeed(t, uint64(seed))
					if addResult(result); replay.IsChild() {
						encoded, err := json.Marshal(result)
						require.NoError(t, err)
						t.Logf("seed result %s", encoded)
					}
				})
			})
		}
	})
	return results
}

func logRepeatCommand(t *testing.T, testName string, seed int) {
	command := fmt.Sprintf("go test ./internal/simulation -run '^%s$' -first-seed %d -seeds 1", testName, seed)
	switch {
	case !t.Failed() || replay.IsChild():
	case *isReplay:
		t.Logf("replay, with the same faults: %s -replay -schedule %d -replay-race=%t", command, *schedule, *detectsRaces)
	default:
		t.Logf("repeat, with the same faults: %s -count 20 -failfast", command)
	}
}

// replaySeed returns the output of the seed's process, which must pass.
func replaySeed(t *testing.T, testName string, seed int) []byte {
	binary, err := getReplayBinary()
	require.NoError(t, err)
	ctx := t.Context()
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-childExitTime))
		defer cancel()
	}
	environment := []string{"TESSEL_RUN_KNOWN_BUGS=1", "TESSEL_TEST_LOG=" + os.Getenv("TESSEL_TEST_LOG")}
	output, err := binary.Run(ctx, environment, "-test.v", "-test.run", "^"+testName+"$", "-first-seed", strconv.Itoa(seed), "-seeds", "1",
		"-schedule", strconv.Itoa(*schedule), "-faults", *faultNames, "-failovers", *failoverNames)
	// The prefix keeps the go command from taking the process's lines for those of this test.
	log := regexp.MustCompile(`(?m)^`).ReplaceAll(resultPattern.ReplaceAll(output, nil), []byte("| "))
	if err != nil || *seedCount == 1 {
		t.Logf("\n%s", log)
	} else {
		t.Logf("%s", digestPattern.Find(output))
	}
	require.NoError(t, err)
	return output
}

// The other tests pass reproducibly only while this holds.
func TestSeedReplaysExactly(t *testing.T) {
	if !*isReplay {
		t.Skip("the seeds have random schedules")
	}
	digests := make([]string, 3)
	t.Run("runs", func(t *testing.T) {
		for index := range digests {
			t.Run(strconv.Itoa(index), func(t *testing.T) {
				t.Parallel()
				digests[index] = string(digestPattern.Find(replaySeed(t, "TestSimulation", *firstSeed)))
			})
		}
	})
	require.NotEmpty(t, digests[0])
	require.Len(t, slices.Compact(digests), 1)
}

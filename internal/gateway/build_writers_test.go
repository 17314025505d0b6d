package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

// slowCheck sleeps during its validation, on a row that the tests do not write.
const slowCheck = "CHECK (CASE WHEN id = 1 THEN pg_sleep(4)::text = '' ELSE balance > 0 END)"

func TestBuildBesideAnotherChangeBlocksNoWriter(t *testing.T) {
	if knownbug.ExpectFailure(t, "K167", "the writer waited for the build") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		waitForBuild := f.first.sendAndSleep("ALTER TABLE accounts ADD note text, ADD "+slowCheck, time.Second)
		startTime := time.Now()
		f.second.run("INSERT INTO accounts (id, balance) VALUES (4, 4)")
		writeDuration := time.Since(startTime)
		require.NoError(t, waitForBuild())
		require.Less(t, writeDuration, time.Second, "the writer waited for the build")
	})
}

func TestBuildOfACrashedGatewayRestrictsNoWrite(t *testing.T) {
	if knownbug.ExpectFailure(t, "K168", "violates check constraint") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		waitForBuild := f.first.sendAndSleep("ALTER TABLE accounts ADD "+slowCheck, time.Second)
		f.Crash("gateway-1")
		require.Error(t, waitForBuild())
		time.Sleep(time.Minute)
		f.second.requireResult("INSERT INTO accounts VALUES (4, -4)", "INSERT 0 1")
	})
}

package harness

import (
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/testcluster"
)

func RunOperationsTest(t *testing.T, options testcluster.Options, test func(*testing.T, Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, options)
		f.First.Run(WideAccounts)
		time.Sleep(5 * time.Second)
		test(t, f)
	})
}

func (f Fixture) WaitForState(name, state string) {
	f.WaitUntil(name+" is "+state, func() bool { return f.First.Run("SELECT state FROM tessel.nodes WHERE name = '"+name+"'") == state })
}

// LeaderBalancingTime lets leaders settle. A new leader has segments only after it has been scanned.
const LeaderBalancingTime = 15 * time.Second

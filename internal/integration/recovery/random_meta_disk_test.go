package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// TestRandomFaultsBesideOldMetaDisks cuts stores off from meta, steps the clock and commits, while meta's disks are copied at a random step.
func TestRandomFaultsBesideOldMetaDisks(t *testing.T) {
	const seedCount, stepCount = 24, 3
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runOldMetaDiskTest(t, 1+int(seed%2)*2, func(t *testing.T, f *oldMetaDisks) {
				random := rand.New(rand.NewPCG(seed, 0))
				drawStores := func() []string {
					hasAll := random.IntN(2) == 0
					return slices.DeleteFunc(f.ListNames("store"), func(string) bool { return !hasAll && random.IntN(2) == 0 })
				}
				copyStep := random.IntN(stepCount)
				for step := range stepCount {
					f.Network.Heal()
					if step == copyStep {
						f.copyDisks(f.ListNames("meta")...)
					}
					f.Network.Partition(drawStores(), f.ListNames("meta"))
					if duration := time.Duration(100+random.IntN(900)) * time.Millisecond; random.IntN(3) > 0 {
						f.jumpClock(duration)
					} else {
						time.Sleep(duration)
					}
					insert := fmt.Sprintf("INSERT INTO payments VALUES (%d) ON CONFLICT DO NOTHING", 4+step)
					if _, err := f.First.Exec(t.Context(), insert); err != nil {
						f.Network.Heal() // A new leader needs a timestamp.
						f.First.Run(insert)
					}
				}
				f.Crash("gateway-1")
				f.restoreDisks(append(drawStores(), "gateway-2")...)
				f.Network.Heal()
				f.Second.Conn = f.Connect("gateway-2")
				f.Second.RequireResult("UPDATE payments SET id = -id", fmt.Sprint("UPDATE ", 3+stepCount))
				f.Second.RequireResult("SELECT count(*) FROM payments WHERE id < 0", fmt.Sprint(3+stepCount))
			})
		})
	}
}

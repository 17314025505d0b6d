package outcome

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
)

func TestProgressRaisesADecisionAboveTheAnsweredReads(t *testing.T) {
	progress, finish := new(Finder).Track(10)
	defer finish()
	outcome, isKnown := progress.readOutcome(t.Context(), 30)
	require.True(t, isKnown)
	require.Equal(t, mvcc.Outcome{Status: mvcc.StatusPending, CompleteThroughTS: 30}, outcome)
	require.EqualValues(t, 31, progress.BeginDecision(20))
}

func TestProgressWaitsOnlyForADecisionThatMayPrecedeTheRead(t *testing.T) {
	for name, hasResult := range map[string]bool{"result": true, "unknown result": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				progress, finish := new(Finder).Track(10)
				defer finish()
				progress.BeginDecision(20)
				_, isKnown := progress.readOutcome(t.Context(), 19)
				require.True(t, isKnown)

				decided := mvcc.Outcome{Status: mvcc.StatusPending, Decisions: mvcc.DecisionList("").Append(20, "\x01")}
				go func() {
					if synctest.Wait(); hasResult {
						progress.FinishDecision(decided)
					} else {
						finish()
					}
				}()
				outcome, isKnown := progress.readOutcome(t.Context(), 20)
				if require.Equal(t, hasResult, isKnown); hasResult {
					require.Equal(t, decided.Decisions, outcome.Decisions)
				}
			})
		})
	}
}

func TestCachedOpenOutcomeIsCompleteOnlyThroughItsTimestamp(t *testing.T) {
	var cache Cache
	decisions, batches := mvcc.DecisionList("").Append(20, "\x01"), []mvcc.Transaction{{StartTS: 10}}
	cache.Add(10, mvcc.Outcome{Status: mvcc.StatusPending, Decisions: decisions})
	cache.Add(10, mvcc.Outcome{Status: mvcc.StatusPending, CompleteThroughTS: 15})
	outcomes, missingIndexes := cache.findAll(batches, 15)
	require.Empty(t, missingIndexes)
	require.Equal(t, decisions, outcomes[0].Decisions)
	_, missingIndexes = cache.findAll(batches, 16)
	require.Equal(t, []int{0}, missingIndexes)
}

package campaign

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// TestScripts runs a replica that loses its leader at tick 100, and prints its campaigns and responses.
func TestScripts(t *testing.T) {
	datadriven.RunTest(t, "testdata/schedule", func(t *testing.T, data *datadriven.TestData) string {
		var schedule Schedule
		var rank, syncTicks int
		data.MaybeScanArgs(t, "rank", &rank)
		data.MaybeScanArgs(t, "sync-ticks", &syncTicks)
		now, output := int64(100), ""
		begin := func() {
			schedule.Begin(now, rank, !data.HasArg("not-electable"))
			output += fmt.Sprintf("tick %d: campaign %d\n", now, schedule.GetAttemptCount())
		}
		for line := range strings.SplitSeq(data.Input, "\n") {
			switch command, argument, _ := strings.Cut(line, " "); command {
			case "tick":
				count, err := strconv.Atoi(argument)
				require.NoError(t, err)
				for range count {
					if now++; !schedule.IsPlanned() {
						schedule.Postpone(now, 0, rank)
					}
					if schedule.IsDue(now, int64(syncTicks)) {
						begin()
					}
				}
			case "vote":
				schedule.RecordVote(now, rank)
			case "leader":
				schedule.Reset()
			case "rival":
				response := schedule.Respond(now, Rival{IsBehind: argument == "behind", LosesTie: argument == "loses-tie"})
				output += fmt.Sprintf("tick %d: %s\n", now, map[Response]string{Answer: "answer", AnswerAndCampaign: "answer", Ignore: "ignore"}[response])
				if response == AnswerAndCampaign {
					begin()
				}
			default:
				t.Fatalf("unknown command %q", command)
			}
		}
		return output
	})
}

func TestOneReplicaWinsEachTie(t *testing.T) {
	for regionID := range uint64(2) {
		require.NotEqual(t, WinsTie(regionID, 3, 7), WinsTie(regionID, 7, 3))
	}
	require.NotEqual(t, WinsTie(0, 3, 7), WinsTie(1, 3, 7))
}

func TestUrgencyLastsForOneCampaign(t *testing.T) {
	var schedule Schedule
	schedule.MarkUrgent()
	require.True(t, schedule.IsUrgent())
	schedule.Begin(1, 0, true)
	require.False(t, schedule.IsUrgent())
}

package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tessel/internal/workload/churn"
	"tessel/internal/workload/history"
)

// Report describes a run.
type Report struct {
	Duration time.Duration
	// Faults holds the faults from which the cluster recovered, by kind.
	Faults map[string][]FaultResult
	// LongestLockCleanup is the longest time from killing a gateway until no lock was left.
	LongestLockCleanup time.Duration
	History            *history.Report
	Churn              churn.Result `json:"-"`
}

func (r *Report) addFault(name string, result FaultResult) {
	if r.Faults == nil {
		r.Faults = map[string][]FaultResult{}
	}
	r.Faults[name] = append(r.Faults[name], result)
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }

// formatColumn returns the median and the maximum in seconds.
func formatColumn(results []FaultResult, getDuration func(FaultResult) time.Duration) string {
	seconds := make([]float64, len(results))
	for i, result := range results {
		seconds[i] = getDuration(result).Seconds()
	}
	slices.Sort(seconds)
	return fmt.Sprintf("%.2f / %.2f", seconds[len(seconds)/2], seconds[len(seconds)-1])
}

func (r *Report) String() string {
	const rowFormat = "%-30s %5v %15s %15s %15s\n"
	var text strings.Builder
	text.WriteString("Longest wait of any client, in seconds (median / maximum over the faults):\n")
	fmt.Fprintf(&text, rowFormat, "fault", "count", "commits", "queries", "after healing")
	faultCount := 0
	for _, name := range slices.Sorted(maps.Keys(r.Faults)) {
		results := r.Faults[name]
		faultCount += len(results)
		fmt.Fprintf(&text, rowFormat, name, len(results),
			formatColumn(results, func(result FaultResult) time.Duration { return result.Commit }),
			formatColumn(results, func(result FaultResult) time.Duration { return result.Query }),
			formatColumn(results, func(result FaultResult) time.Duration { return result.AfterHealing }))
	}
	fmt.Fprintf(&text, "%d faults in %s; a killed gateway's locks lasted at most %s\n", faultCount, r.Duration.Round(time.Second), roundDuration(r.LongestLockCleanup))
	fmt.Fprintf(&text, "churn %s\n%s", r.Churn, r.History)
	return text.String()
}

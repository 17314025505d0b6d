package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// ReportVersion is the version of a Report's JSON form.
const ReportVersion = 1

// Report is the result of a run.
type Report struct {
	FormatVersion int `json:"format_version"`

	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_seconds"`
	Queries         []Latency `json:"queries"`
	Classes         []Latency `json:"classes"`
	AllQueries      Latency   `json:"all_queries"`
	Transfers       Latency   `json:"transfers"`
	// ConnectionWaits is the part of the transfers' latency that passes in the load generator, before they have a connection.
	ConnectionWaits Latency `json:"connection_waits"`
	TransferRate    float64 `json:"transfers_per_second"`
	// TransferRetryCount counts the serialization failures that the client retried.
	TransferRetryCount int64          `json:"transfer_retry_count"`
	LongestAnswerGap   int64          `json:"longest_answer_gap_ms"`
	LongestCommitGap   int64          `json:"longest_commit_gap_ms"`
	Errors             []ErrorSummary `json:"errors"`
	WrongAnswerCount   int64          `json:"wrong_answer_count"`
	// VerifiedAnswerCount counts the answers that were compared with the model after the writes stopped.
	VerifiedAnswerCount int `json:"verified_answer_count"`
	// Cluster is nil for PostgreSQL.
	Cluster *ClusterReport `json:"cluster,omitempty"`
	// Storm is nil if the run had none. A merged report has that of one run.
	Storm *StormReport `json:"storm,omitempty"`
	// DeletedTransferCount counts the transfers that retention deleted during the run.
	DeletedTransferCount int64         `json:"deleted_transfer_count"`
	TransferLogs         []TransferLog `json:"transfer_logs"`
	// TimeSeries is sorted by time, and omits the intervals in which no operation ended.
	TimeSeries []Interval `json:"time_series"`
}

// Interval summarizes the operations that ended in one second.
type Interval struct {
	UnixTime int64 `json:"unix_time"`
	// Classes holds the transfers and each class of queries, if any ended.
	Classes []Latency `json:"classes"`
}

// Latency summarizes one kind of operation. Count and the percentiles cover the successful ones.
type Latency struct {
	Name       string  `json:"name"`
	Count      int64   `json:"count"`
	ErrorCount int64   `json:"error_count"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	Max        float64 `json:"max_ms"`
	// Histogram holds the latencies in microseconds, in HdrHistogram's compressed V2 encoding.
	Histogram string `json:"histogram"`
}

// ErrorSummary counts one operation's errors of one SQLSTATE, which is empty for errors of the client.
type ErrorSummary struct {
	Operation    string `json:"operation"`
	SQLState     string `json:"sqlstate"`
	Count        int64  `json:"count"`
	FirstMessage string `json:"first_message"`
}

func (r *Report) getLatencies() []Latency {
	return slices.Concat(r.Queries, r.Classes, []Latency{r.AllQueries, r.Transfers, r.ConnectionWaits})
}

// String renders the report as text.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-24s %9s %7s %9s %9s %9s %9s\n", "", "count", "errors", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	for _, l := range r.getLatencies() {
		if l.Count+l.ErrorCount > 0 {
			fmt.Fprintf(&text, "%-24s %9d %7d %9.1f %9.1f %9.1f %9.1f\n", l.Name, l.Count, l.ErrorCount, l.P50, l.P99, l.P999, l.Max)
		}
	}
	fmt.Fprintf(&text, "\n%.0f transfers/s over %.0f s, with %d client retries\n", r.TransferRate, r.DurationSeconds, r.TransferRetryCount)
	fmt.Fprintf(&text, "longest gap without an answer: %d ms; without a commit: %d ms\n", r.LongestAnswerGap, r.LongestCommitGap)
	if c := r.Cluster; c != nil {
		fmt.Fprintf(&text, "%d regions; completed %d splits, %d merges, %d moves\n",
			c.RegionCount, c.ChangeCounts["split"], c.ChangeCounts["merge"], c.ChangeCounts["move"])
		for _, role := range c.Roles {
			fmt.Fprintf(&text, "%-8s %3d nodes, %6.2f cores, %7d MiB\n",
				role.Role, role.NodeCount, role.CPUSeconds/r.DurationSeconds, role.MemoryBytes>>20)
		}
	}
	if s := r.Storm; s != nil && len(s.LockCounts) > 0 {
		sorted := slices.Sorted(slices.Values(s.LockCounts))
		fmt.Fprintf(&text, "storm: %d locks at the median, %d at most; transfers by commit fault: %v\n",
			sorted[len(sorted)/2], sorted[len(sorted)-1], s.TransferCounts)
	}
	if r.DeletedTransferCount > 0 {
		fmt.Fprintf(&text, "retention deleted %d transfers and their entries\n", r.DeletedTransferCount)
	}
	for _, e := range r.Errors {
		fmt.Fprintf(&text, "%d errors in %s, first: %s\n", e.Count, e.Operation, e.FirstMessage)
	}
	fmt.Fprintf(&text, "%d answers checked under load, %d compared with the model afterwards: %d wrong\n",
		r.AllQueries.Count, r.VerifiedAnswerCount, r.WrongAnswerCount)
	return text.String()
}

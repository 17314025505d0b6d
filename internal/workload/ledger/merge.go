package ledger

import (
	"cmp"
	"errors"
	"slices"
)

// MergeReports returns the report of concurrent runs together. Its percentiles are those of the merged
// histograms, its gaps are the longest that any run saw, and its cluster figures are those of the longest run.
func MergeReports(reports []Report) (*Report, error) {
	if len(reports) == 0 || slices.ContainsFunc(reports, func(r Report) bool { return r.DurationSeconds <= 0 }) {
		return nil, errors.New("expected at least one report, each with a positive duration_seconds")
	}
	first := slices.MinFunc(reports, func(a, b Report) int { return a.StartTime.Compare(b.StartTime) })
	merged := &Report{FormatVersion: ReportVersion, StartTime: first.StartTime}
	total, intervals := newSeriesSet(totalDigitCount), intervalSets{}
	for _, r := range reports {
		if err := total.merge(r.getLatencies()); err != nil {
			return nil, err
		}
		for _, interval := range r.TimeSeries {
			if err := intervals.getSet(interval.UnixTime).merge(interval.Classes); err != nil {
				return nil, err
			}
		}
		for _, summary := range r.Errors {
			merged.addErrors(summary)
		}
		merged.DurationSeconds = max(merged.DurationSeconds, r.StartTime.Sub(merged.StartTime).Seconds()+r.DurationSeconds)
		merged.LongestAnswerGap = max(merged.LongestAnswerGap, r.LongestAnswerGap)
		merged.LongestCommitGap = max(merged.LongestCommitGap, r.LongestCommitGap)
		merged.Storm = cmp.Or(merged.Storm, r.Storm)
		merged.TransferRetryCount += r.TransferRetryCount
		merged.WrongAnswerCount += r.WrongAnswerCount
		merged.DeletedTransferCount += r.DeletedTransferCount
		merged.TransferLogs = append(merged.TransferLogs, r.TransferLogs...)
	}
	merged.Cluster = slices.MaxFunc(reports, func(a, b Report) int { return cmp.Compare(a.DurationSeconds, b.DurationSeconds) }).Cluster
	total.fillReport(merged)
	merged.TimeSeries = intervals.summarize()
	return merged, nil
}

// addErrors adds to the summary of the same operation and SQLSTATE. Errors stays sorted by them.
func (r *Report) addErrors(summary ErrorSummary) {
	index, isFound := slices.BinarySearchFunc(r.Errors, summary, func(a, b ErrorSummary) int {
		return cmp.Or(cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.SQLState, b.SQLState))
	})
	if isFound {
		r.Errors[index].Count += summary.Count
	} else {
		r.Errors = slices.Insert(r.Errors, index, summary)
	}
}

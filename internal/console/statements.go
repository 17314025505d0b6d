package console

import (
	"cmp"
	"fmt"

	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
)

type statementRow struct {
	Text       string  `json:"text"`
	Rate       float64 `json:"rate"`
	ErrorCount uint64  `json:"errorCount"`
	// ErrorCounts is keyed by SQLSTATE.
	ErrorCounts map[string]uint64 `json:"errorCounts"`
	// Concurrency is the mean number of running executions.
	Concurrency float64 `json:"concurrency"`
	P50Seconds  float64 `json:"p50Seconds"`
	P99Seconds  float64 `json:"p99Seconds"`
	MaxSeconds  float64 `json:"maxSeconds"`
}

// statementMeasures has the values by which statements can be sorted, in descending order.
var statementMeasures = map[string]func(statementRow) float64{
	"":       func(row statementRow) float64 { return row.Concurrency },
	"rate":   func(row statementRow) float64 { return row.Rate },
	"p99":    func(row statementRow) float64 { return row.P99Seconds },
	"errors": func(row statementRow) float64 { return float64(row.ErrorCount) },
}

// statementSum adds the executions of gateways, whose windows differ.
type statementSum struct {
	latency           protocol.StatementLatency
	rate, concurrency float64
}

func (s *statementSum) addLatency(latency *protocol.StatementLatency, windowSeconds float64) {
	activity.AddLatency(&s.latency, latency)
	s.rate += float64(activity.Histogram(latency.BucketCounts).Count()) / windowSeconds
	s.concurrency += latency.TotalSeconds / windowSeconds
}

func (s *statementSum) buildRow(text string) statementRow {
	getSeconds := func(quantile float64) float64 {
		return activity.Histogram(s.latency.BucketCounts).FindQuantile(quantile).Seconds()
	}
	row := statementRow{
		Text: text, Rate: s.rate, Concurrency: s.concurrency, ErrorCounts: s.latency.ErrorCounts,
		P50Seconds: getSeconds(0.5), P99Seconds: getSeconds(0.99), MaxSeconds: getSeconds(1),
	}
	for _, count := range row.ErrorCounts {
		row.ErrorCount += count
	}
	return row
}

func (s *sample) describeStatements(described *overview, order string) {
	byText, total, missingCount := map[string]*statementSum{}, &statementSum{}, 0
	for _, gateway := range s.gateways {
		if gateway.IsMissing {
			missingCount++
		}
		for _, latency := range gateway.Statements {
			if byText[latency.Text] == nil {
				byText[latency.Text] = &statementSum{}
			}
			byText[latency.Text].addLatency(latency, max(gateway.WindowSeconds, 1))
			total.addLatency(latency, max(gateway.WindowSeconds, 1))
		}
	}
	if missingCount > 0 {
		described.Warnings = append(described.Warnings, fmt.Sprintf("%d of %d gateways have not reported their statements.", missingCount, len(s.gateways)))
	}
	var rows []statementRow
	for text, sum := range byText {
		rows = append(rows, sum.buildRow(text))
	}
	measure := statementMeasures[order]
	described.StatementTotal, described.StatementCount = total.buildRow("All statements"), len(rows)
	described.Statements = selectFirst(rows, maxStatementCount, func(a, b statementRow) int {
		return cmp.Or(cmp.Compare(measure(b), measure(a)), cmp.Compare(a.Text, b.Text))
	})
}

package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
)

// tableConcurrency is the number of tables whose indexes are compared at a time.
const tableConcurrency = 4

var digestLimits = routing.VisitLimits{Concurrency: 2, RegionCount: 16}

// indexReport is the result of comparing all indexes with their tables.
type indexReport struct {
	indexCount int
	// problems has one line for each index that differs, in the order of their names.
	problems []string
}

// compareIndexes reads each table of image and its indexes at readTS, on one replica.
func (j Job) compareIndexes(ctx context.Context, image *catalog.Image, readTS protocol.Timestamp) (report indexReport, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tableConcurrency)
	for _, relation := range image.Relations {
		if table := relation.Table; table != nil && len(table.Indexes) > 0 {
			report.indexCount += len(table.Indexes)
			group.Go(func() error {
				problems, err := j.compareTableIndexes(ctx, table, readTS)
				mutex.Lock()
				defer mutex.Unlock()
				report.problems = append(report.problems, problems...)
				return err
			})
		}
	}
	err = group.Wait()
	slices.Sort(report.problems)
	return report, err
}

func (j Job) compareTableIndexes(ctx context.Context, table *schema.Table, readTS protocol.Timestamp) (problems []string, err error) {
	encoded, err := cbor.Marshal(table)
	if err != nil {
		return nil, err
	}
	var spans []keys.Span
	for _, id := range slices.Sorted(slices.Values(table.ListStorageIDs())) {
		spans = append(spans, keys.TableSpan(id))
	}
	var mutex sync.Mutex
	var rowCount int64
	totals := make([]protocol.IndexDigest, len(table.Indexes))
	err = j.Router.VisitSpans(ctx, spans, digestLimits, func(ctx context.Context, store *routing.Store, spans []keys.Span) ([]keys.Span, error) {
		request := &protocol.IndexDigestRequest{ReadTs: uint64(readTS), Spans: protocol.NewSpans(spans), Table: encoded}
		response, err := routing.Call(ctx, store, protocol.StoreIndexDigest, request)
		if err != nil {
			return spans, err
		}
		j.Router.UpdateRoutes(response.Rejection.GetRoutes())
		mutex.Lock()
		defer mutex.Unlock()
		rowCount += response.RowCount
		for i, digest := range response.Digests {
			totals[i].EntryCount += digest.EntryCount
			totals[i].HashDifference += digest.HashDifference
		}
		return protocol.KeySpans(response.Rejection.GetSpans()), nil
	})
	for i := 0; i < len(totals) && err == nil; i++ {
		if totals[i].HashDifference != 0 {
			problems = append(problems,
				fmt.Sprintf("index %q differs from table %q (%d entries, %d rows)", table.Indexes[i].Name, table.Name, totals[i].EntryCount, rowCount))
		}
	}
	return problems, err
}

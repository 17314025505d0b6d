package memory_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/integration/harness"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/statistics"
)

// The statistics of each table take 2 MB, and those of all may take an eighth of the pool.
func TestStatisticsAreEvictedAndLoadedAgain(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const tableCount, cachedCount = 5, 2
		for i := range tableCount {
			f.First.Run(harness.FormatWideTable(fmt.Sprint("features_", i)))
		}
		f.First.Run("ANALYZE")
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, admission.NewMemoryPool(40<<20, time.Second), slog.New(slog.DiscardHandler))
		snapshot, err := definitions.FetchCurrentSnapshot(t.Context())
		require.NoError(t, err)
		getEstimate := func(index int, heldBytes *int64) catalog.Estimate {
			return definitions.Estimator.GetEstimate(t.Context(), snapshot.Lookup(catalog.PublicSchema, fmt.Sprint("features_", index)).Table, heldBytes)
		}
		var generations []uint64
		for range 2 {
			var references []weak.Pointer[statistics.Table]
			for i := range tableCount {
				estimate := getEstimate(i, new(int64))
				require.Len(t, estimate.Statistics.Columns, 202)
				references = append(references, weak.Make(estimate.Statistics))
			}
			runtime.GC()
			for i, reference := range references {
				require.Equal(t, i >= tableCount-cachedCount, reference.Value() != nil, "table %d is in memory", i)
			}
			generations = append(generations, definitions.Estimator.GetStatisticsGeneration())
		}
		require.Equal(t, generations[0], generations[1], "an eviction replaces no plan")

		var heldBytes int64
		for i := range tableCount {
			estimate := getEstimate(i, &heldBytes)
			require.Positive(t, estimate.RowCount)
			require.Equal(t, i <= cachedCount, estimate.Statistics != nil, "one statement gets the statistics of table %d", i)
		}
	})
}

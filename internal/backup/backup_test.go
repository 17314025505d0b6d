package backup

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"tessel/internal/backup/archive"
	"tessel/internal/mvcc"
)

func TestMemoryLimitBoundsConcurrentFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manifest := &archive.Manifest{Parts: slices.Repeat([]archive.Part{{RowCount: 1}}, 32)}
		for memoryLimit, expected := range map[int64]time.Duration{1 << 20: 32 * time.Second, 128 << 20: 8 * time.Second, 1 << 40: 2 * time.Second} {
			job, startTime := Job{MemoryLimit: memoryLimit, ReportProgress: func(string) {}}, time.Now()
			require.NoError(t, job.visitFiles(t.Context(), manifest, "read", func(context.Context, archive.Part) error {
				time.Sleep(time.Second)
				return nil
			}))
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestSmallFilesShareTheMemoryOfALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := Job{MemoryLimit: fileMemoryBytes, ReportProgress: func(string) {}}
		for rowBytes, expected := range map[int64]time.Duration{4 << 10: time.Second, 1 << 20: 4 * time.Second, 8 << 20: 16 * time.Second} {
			manifest, startTime := &archive.Manifest{Parts: slices.Repeat([]archive.Part{{RowCount: 1, RowBytes: rowBytes}}, 16)}, time.Now()
			require.NoError(t, job.visitFiles(t.Context(), manifest, "read", func(context.Context, archive.Part) error {
				time.Sleep(time.Second)
				return nil
			}))
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestLargestRowsBoundConcurrentWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := Job{MemoryLimit: 1 << 40, ReportProgress: func(string) {}}
		manifest := &archive.Manifest{Parts: slices.Repeat([]archive.Part{{RowCount: 2}}, 16)}
		for rowBytes, expected := range map[int]time.Duration{100: time.Second, 4 << 20: 8 * time.Second, 9 << 20: 16 * time.Second} {
			encoded := mvcc.AppendMutation(nil, mvcc.Mutation{Kind: mvcc.KindPut, Key: []byte{1}, Value: make([]byte, rowBytes)})
			rows, err := mvcc.ParseMutationList(mvcc.AppendMutation(encoded, mvcc.Mutation{Kind: mvcc.KindPut, Key: []byte{2}, Value: []byte{0}}))
			require.NoError(t, err)
			rowMemory, startTime := semaphore.NewWeighted(maxConcurrentRowBytes), time.Now()
			require.NoError(t, job.visitFiles(t.Context(), manifest, "restored", func(ctx context.Context, _ archive.Part) error {
				return runWithRowMemory(ctx, rowMemory, rows.Len(), func(i int) []byte { return rows.Get(i).Value }, func() error {
					time.Sleep(time.Second)
					return nil
				})
			}))
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestPanicOnAFileFailsOnlyTheJob(t *testing.T) {
	job, manifest := Job{ReportProgress: func(string) {}}, &archive.Manifest{Parts: []archive.Part{{RowCount: 1}}}
	err := job.visitFiles(t.Context(), manifest, "read", func(context.Context, archive.Part) error { panic("injected defect") })
	require.ErrorContains(t, err, "panic: injected defect")
}

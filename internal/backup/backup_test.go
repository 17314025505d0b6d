package backup

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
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

func TestPanicOnAFileFailsOnlyTheJob(t *testing.T) {
	job, manifest := Job{ReportProgress: func(string) {}}, &archive.Manifest{Parts: []archive.Part{{RowCount: 1}}}
	err := job.visitFiles(t.Context(), manifest, "read", func(context.Context, archive.Part) error { panic("injected defect") })
	require.ErrorContains(t, err, "panic: injected defect")
}

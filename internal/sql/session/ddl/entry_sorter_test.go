package ddl

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/txn"
)

func TestPanicInACommitFailsOnlyTheIndexBuild(t *testing.T) {
	sorter := entrySorter{
		Builder: new(Builder), rows: new(txn.Transaction), memory: admission.NewMemoryPool(1<<20, time.Second).NewBoundedAccount(1 << 20),
		finishChunk: func(context.Context, []txn.Row) error { panic("injected defect") },
	}
	require.ErrorContains(t, sorter.writeSortedEntries(t.Context(), nil), "panic: injected defect")
}

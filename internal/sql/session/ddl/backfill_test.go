package ddl

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
)

func TestPanicInACommitFailsOnlyTheIndexBuild(t *testing.T) {
	err := new(Builder).commitRuns(t.Context(), make([]rowcodec.Entry, 1), keys.Span{}, func(context.Context, int, []rowcodec.Entry) error {
		panic("injected defect")
	})
	require.ErrorContains(t, err, "panic: injected defect")
}

package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// The lookup of each name scans the catalog.
func TestCanceledRestorationChecksNoFurtherName(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, image := range []*Image{{Relations: []Relation{{Name: "accounts"}}}, {Roles: []*Role{{Name: "reader"}}}} {
		require.ErrorIs(t, checkNamesUnused(ctx, image, newSnapshot(0)), context.Canceled)
	}
}

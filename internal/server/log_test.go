package server_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/server"
)

func TestLogHoldsNoKeyValues(t *testing.T) {
	var output strings.Builder
	key := append(keys.TablePrefix(101), "4111"...)
	server.NewLogger(&output, slog.LevelInfo).Warn("lost "+keys.Format(key),
		"error", fmt.Errorf("no leader for %s", keys.Span{Start: key, End: keys.TablePrefix(102)}), "span", keys.PointSpan(key), "path", "/data/1/db")
	require.Contains(t, output.String(),
		`msg="lost /101/[redacted]" error="no leader for [/101/[redacted], /102)" span="[/101/[redacted], /101/[redacted])" path=/data/1/db`)
}

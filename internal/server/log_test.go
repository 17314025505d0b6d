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
	key := append(keys.TablePrefix(101), "4111"...)
	for format, expected := range map[string]string{
		server.TextLogFormat: `level=WARN msg="lost /101/[redacted]" error="no leader for [/101/[redacted], /102)" span="[/101/[redacted], /101/[redacted])" path=/data/1/db`,
		server.JSONLogFormat: `"level":"WARN","msg":"lost /101/[redacted]","error":"no leader for [/101/[redacted], /102)",` +
			`"span":"[/101/[redacted], /101/[redacted])","path":"/data/1/db"}`,
	} {
		var output strings.Builder
		logger, err := server.NewLogger(&output, slog.LevelInfo, format)
		require.NoError(t, err)
		logger.Warn("lost "+keys.Format(key),
			"error", fmt.Errorf("no leader for %s", keys.Span{Start: key, End: keys.TablePrefix(102)}), "span", keys.PointSpan(key), "path", "/data/1/db")
		require.Contains(t, output.String(), expected)
	}
}

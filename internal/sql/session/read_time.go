package session

import (
	"context"
	"strconv"
	"strings"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/session/settings"
)

// convertReadTime returns text, unless it is a timestamptz for tessel.read_timestamp. It then returns the
// oracle's timestamp at that time, which can be ahead of the wall clock.
func (e *Engine) convertReadTime(ctx context.Context, values *settings.Values, name, text string) (string, error) {
	if !strings.EqualFold(name, settings.ReadTimestamp) || strings.Trim(text, "0123456789") == "" {
		return text, nil
	}
	parsed, err := values.With(name, text)
	if err != nil {
		return "", err
	}
	converted, err := metaclient.Call(ctx, e.config.Meta, protocol.ConvertWallTime, &protocol.WallTimestamp{Timestamp: uint64(parsed.ReadTimestamp)})
	return strconv.FormatUint(converted.GetTimestamp(), 10), err
}

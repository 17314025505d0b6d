package session

import (
	"context"
	"strconv"
	"strings"

	"tessel/internal/sql/session/settings"
)

// snapshotPrefix precedes the name of a snapshot in a value of tessel.read_timestamp.
const snapshotPrefix = "snapshot:"

// resolveSnapshotName returns text, or the timestamp if it is a value of tessel.read_timestamp or tessel.source_timestamp that names a snapshot.
func (e *Engine) resolveSnapshotName(ctx context.Context, settingName, text string) (string, error) {
	name, isNamed := strings.CutPrefix(text, snapshotPrefix)
	if !isNamed || !strings.EqualFold(settingName, settings.ReadTimestamp) && !strings.EqualFold(settingName, settings.SourceTimestamp) {
		return text, nil
	}
	snapshot, err := e.config.FindSnapshot(ctx, name)
	return strconv.FormatUint(snapshot.GetTimestamp(), 10), err
}

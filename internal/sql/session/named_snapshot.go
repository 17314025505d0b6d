package session

import (
	"context"
	"strconv"
	"strings"

	"tessel/internal/sql/session/settings"
)

// resolveSnapshotName returns text, or the timestamp if it is a value of tessel.read_timestamp that names a snapshot.
func (e *Engine) resolveSnapshotName(ctx context.Context, settingName, text string) (string, error) {
	name, isNamed := strings.CutPrefix(text, settings.SnapshotPrefix)
	if !isNamed || !strings.EqualFold(settingName, settings.ReadTimestamp) {
		return text, nil
	}
	snapshot, err := e.config.FindSnapshot(ctx, name)
	return strconv.FormatUint(snapshot.GetTimestamp(), 10), err
}

func (e *Engine) resolveStartupSnapshot(ctx context.Context, values *settings.Values) (*settings.Values, error) {
	setting, err := values.Get(settings.ReadTimestamp)
	if err == nil {
		setting.Value, err = e.resolveSnapshotName(ctx, setting.Name, setting.Value)
	}
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return values.With(setting.Name, setting.Value)
}

package sysmon

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneThreadHasTheSlack(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	slackCounts := map[string]int{}
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, fs.ErrPermission) {
			t.Skip("the test needs CAP_SYS_NICE")
		}
		require.NoError(t, err)
		slackCounts[strings.TrimSpace(string(slack))]++
	}
	if slackCounts["50000"] == 0 {
		t.Skip("the process has not inherited the default slack")
	}
	require.Equal(t, map[string]int{"1000000": 1, "50000": len(threads) - 1}, slackCounts)
}

package lint_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// wallClockComparisonPattern matches a duration or a comparison with stored Unix nanoseconds, which a step of the clock would change.
var wallClockComparisonPattern = regexp.MustCompile(`(Since|Until|Before|After|Sub)\(time\.Unix\(0, [\w.]+\.Load\(\)|\.Load\(\) [<>]=? [\w.()]+\.UnixNano\(\)`)

func TestDurationsUseTheMonotonicClock(t *testing.T) {
	require.NoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		assert.Empty(t, wallClockComparisonPattern.FindString(string(source)), "%s needs timeutil.AtomicTime", path)
		return err
	}))
}

// Package knownbug marks the tests of open bugs as expected failures.
//
// A marked test asserts the correct behavior, and the fix of its bug only removes the mark:
//
//	func TestLargeUpdateCommitsBesideSmallOnes(t *testing.T) {
//		if knownbug.ExpectFailure(t, "K24", "could not serialize access") {
//			return
//		}
//		...
//	}
//
// The test's body runs in a child process, so it may fail through any helper, or crash. To see its output, run it with
// TESSEL_RUN_KNOWN_BUGS=1, which disables all marks. The IDs are those of journal/bugs.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const disableVariable = "TESSEL_RUN_KNOWN_BUGS"

// ExpectFailure runs the test t in a child process, and fails t unless the child fails with output that matches the regular
// expression failurePattern. It returns false in the child, and true in the parent, where the caller must return.
// It must be the first call of a test or subtest, because the parent makes t parallel.
func ExpectFailure(t *testing.T, bugID, failurePattern string) (isParent bool) {
	t.Helper()
	return runMarkedTest(t, bugID, failurePattern, t.Errorf)
}

// AllowFailure is ExpectFailure for a race: if the child passes, it only logs that.
func AllowFailure(t *testing.T, bugID, failurePattern string) (isParent bool) {
	t.Helper()
	return runMarkedTest(t, bugID, failurePattern, t.Logf)
}

func runMarkedTest(t *testing.T, bugID, failurePattern string, reportPass func(format string, arguments ...any)) (isParent bool) {
	t.Helper()
	if os.Getenv(disableVariable) != "" {
		return false
	}
	t.Parallel()
	timeout := flag.Lookup("test.timeout").Value.String()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", buildRunPattern(t.Name()), "-test.timeout", timeout)
	child.Env = append(os.Environ(), disableVariable+"=1")
	output, err := child.CombinedOutput()
	switch {
	case err == nil:
		reportPass("known bug %s did not show; if it is fixed, remove the mark", bugID)
	case regexp.MustCompile(failurePattern).Match(output):
		t.Logf("known bug %s showed as expected", bugID)
	default:
		t.Errorf("the test of known bug %s failed (%v), but its output does not match %q:\n%s", bugID, err, failurePattern, output)
	}
	return true
}

// buildRunPattern returns the value of -test.run that selects only the test or subtest testName.
func buildRunPattern(testName string) string {
	levels := strings.Split(testName, "/")
	for index, level := range levels {
		levels[index] = fmt.Sprintf("^%s$", regexp.QuoteMeta(level))
	}
	return strings.Join(levels, "/")
}

package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleVariable = "TESSEL_KNOWN_BUG_EXAMPLE"

func TestMarkAcceptsOnlyTheExpectedFailure(t *testing.T) {
	failAsExpected := func(t *testing.T) { t.Error("the balance is 90") }
	failOtherwise := func(t *testing.T) { t.Error("connection refused") }
	pass := func(*testing.T) {}
	for name, example := range map[string]struct {
		mark           func(*testing.T, string, string) bool
		body           func(*testing.T)
		isAccepted     bool
		expectedOutput string
	}{
		"failure":                 {ExpectFailure, failAsExpected, true, "showed as expected"},
		"crash":                   {ExpectFailure, func(*testing.T) { panic("the balance is 90") }, true, "showed as expected"},
		"other_failure":           {ExpectFailure, failOtherwise, false, "connection refused"},
		"pass":                    {ExpectFailure, pass, false, "did not show"},
		"race_with_pass":          {AllowFailure, pass, true, "did not show"},
		"race_with_other_failure": {AllowFailure, failOtherwise, false, "connection refused"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(exampleVariable) != "" {
				if !example.mark(t, "K0", `balance is \d+`) {
					example.body(t)
				}
				return
			}
			command := exec.Command(os.Args[0], "-test.v", "-test.run", buildRunPattern(t.Name()))
			command.Env = append(os.Environ(), exampleVariable+"=1", disableVariable+"=")
			output, err := command.CombinedOutput()
			require.Equal(t, example.isAccepted, err == nil, "%s", output)
			require.Contains(t, string(output), example.expectedOutput)
		})
	}
}

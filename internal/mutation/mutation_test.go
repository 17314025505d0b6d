package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutations = flag.Bool("mutate", false, "run the tests against each mutation, which takes several minutes")

// mutation replaces the only occurrence of original in file. Paths are relative to internal/.
type mutation struct {
	name        string
	file        string
	original    string
	replacement string
	// check is a package with a test that must fail. A pattern of its tests may follow, after a space.
	check string
}

// failurePattern matches a failed test, or an assertion of the product that a test has triggered.
var failurePattern = regexp.MustCompile(`(?m)^(?:--- FAIL|panic): (.+)`)

func TestMutationsAreCaught(t *testing.T) {
	for _, m := range slices.Concat(mutations, writeMutations, rowLockMutations, importMutations, constraintMutations, partitionMutations, securityMutations, operationMutations, streamMutations) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("..", m.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), m.original), "occurrences of %q in %s", m.original, m.file)
			if !*runsMutations {
				return
			}
			overlayPath := writeOverlay(t, path, strings.Replace(string(source), m.original, m.replacement, 1))
			checkPackage, pattern, _ := strings.Cut(m.check, " ")
			output, _ := runTests(checkPackage, "-overlay", overlayPath, "-failfast", "-run", pattern)
			failure := failurePattern.FindSubmatch(output)
			require.NotNil(t, failure, "no test has failed:\n%s", output)
			if name, _, _ := strings.Cut(string(failure[1]), " "); strings.HasPrefix(name, "Test") {
				output, err := runTests(checkPackage, "-run", "^"+name+"$")
				require.NoError(t, err, "%s fails without the mutation too:\n%s", name, output)
			}
			t.Logf("%s: caught by %s %s", m.name, checkPackage, failure[1])
		})
	}
}

func runTests(checkPackage string, flags ...string) (output []byte, err error) {
	arguments := slices.Concat([]string{"test", "-vet=off"}, flags, []string{"../" + checkPackage})
	if checkPackage == "simulation" {
		arguments = append(arguments, "-replay=false") // A replay builds its own binary, without the overlay.
	}
	return exec.Command("go", arguments...).CombinedOutput()
}

// writeOverlay returns the path of an overlay file that gives the file at path the content source.
func writeOverlay(t *testing.T, path, source string) string {
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, filepath.Base(path)), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, []byte(source), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// Package replay builds and runs a test binary whose course depends only on its source code and its arguments.
//
// The binary has a patched Go runtime. It runs one goroutine at a time, takes each scheduling decision and random number
// from a fixed stream, and reads nothing about the machine or the user. Its tests must use only virtual time.
package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
)

const (
	binaryName = "replay.test"
	// childVariable is set in the environment of that binary.
	childVariable = "TESSEL_IS_REPLAY"
	// goRelease is the release that runtimePatches was written for.
	goRelease = "go1.26."
	// maxProcessCount keeps the simulation, whose processes take up to 1 GiB each, within a machine of 24 GiB.
	maxProcessCount = 16
)

// IsChild reports whether Binary.Run has started this process.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// CheckToolchain returns the reason why Build cannot patch the runtime of this Go installation, or nil.
func CheckToolchain() error {
	root, err := getGoVariable("GOROOT")
	if err != nil {
		return err
	}
	moduleCache, err := getGoVariable("GOMODCACHE")
	switch {
	case err != nil:
		return err
	case runtime.GOOS != "linux" || !strings.HasPrefix(runtime.Version(), goRelease):
		return fmt.Errorf("the patches are for %sx on linux, not for %s on %s", goRelease, runtime.Version(), runtime.GOOS)
	case strings.HasPrefix(root, moduleCache):
		return fmt.Errorf("GOROOT %s is in the module cache, where the go command allows no overlay", root)
	}
	return nil
}

func getGoVariable(name string) (string, error) {
	output, err := exec.Command("go", "env", name).Output()
	if err != nil {
		return "", fmt.Errorf("go env %s: %w", name, err)
	}
	return strings.TrimSpace(string(output)), nil
}

// Binary is a test binary with the patched runtime.
type Binary struct {
	directory string
	// processSlots has an element for each running process.
	processSlots chan struct{}
}

// Build compiles the tests of the package in the working directory into outputDirectory, with the build tag invariants.
func Build(outputDirectory string, detectsRaces bool) (*Binary, error) {
	overlayPath, err := writeOverlay(outputDirectory)
	if err != nil {
		return nil, err
	}
	build := exec.Command("go", "test", "-c", "-tags", "invariants,osusergo", "-vet=off", "-race="+strconv.FormatBool(detectsRaces),
		"-overlay", overlayPath, "-o", filepath.Join(outputDirectory, binaryName))
	// Paths in the binary would shift its addresses, and so the order of maps with pointer keys.
	build.Env = append(os.Environ(), "GOFLAGS=-trimpath -buildvcs=false")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the tests with the patched runtime: %w\n%s", err, output)
	}
	return &Binary{outputDirectory, make(chan struct{}, maxProcessCount)}, nil
}

func writeOverlay(directory string) (overlayPath string, err error) {
	root, err := getGoVariable("GOROOT")
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for _, p := range runtimePatches {
		sourcePath, patchedPath := filepath.Join(root, "src", p.file), filepath.Join(directory, strings.ReplaceAll(p.file, "/", "_"))
		inputPath, isPatched := replacements[sourcePath]
		if !isPatched {
			inputPath, replacements[sourcePath] = sourcePath, patchedPath
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			return "", err
		} else if !strings.Contains(string(source), p.original) {
			return "", fmt.Errorf("%s does not contain %q", sourcePath, p.original)
		} else if err := os.WriteFile(patchedPath, []byte(strings.ReplaceAll(string(source), p.original, p.replacement)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// Run returns the binary's output. The binary sees only the variables in environment. If ctx ends, it prints its
// goroutines and exits.
func (b *Binary) Run(ctx context.Context, environment []string, arguments ...string) ([]byte, error) {
	b.processSlots <- struct{}{}
	defer func() { <-b.processSlots }()
	command := exec.CommandContext(ctx, "./"+binaryName, arguments...)
	command.Dir = b.directory
	command.Env = append([]string{childVariable + "=1", "GOMAXPROCS=1", "GODEBUG=gcstoptheworld=2"}, environment...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	return command.CombinedOutput()
}

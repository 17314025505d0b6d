package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tessel/internal/clusterversion"
)

// releaseVersion is the first heading of CHANGELOG.md.
const releaseVersion = "0.5.3"

// newestClusterVersion is a variable so that a test can run the nodes of the next release.
var newestClusterVersion = clusterversion.Newest

func newVersionCommand() *cobra.Command {
	return newCommand("version", "Print the version, the commit and the platform", func(command *cobra.Command, _ []string) error {
		_, err := fmt.Fprintln(command.OutOrStdout(), "tessel", formatVersion())
		return err
	})
}

func formatVersion() string {
	commit, suffix := "unknown", ""
	if build, isPresent := debug.ReadBuildInfo(); isPresent {
		for _, setting := range build.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value
			case setting.Key == "vcs.modified" && setting.Value == "true":
				suffix = " with changes"
			}
		}
	}
	return fmt.Sprintf("%s (commit %.12s%s, %s, %s/%s)", releaseVersion, commit, suffix, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

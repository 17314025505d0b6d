package main

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tessel/internal/server"
)

// byteSize is a flag value such as 96MiB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 16KiB, 96MiB or 4GiB", text)
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }

func requireFlag(command *cobra.Command, name string) {
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// urlList is a flag value of URLs that are separated by commas. A URL can also contain commas, as between its hosts.
type urlList []string

var urlSeparator = regexp.MustCompile(`,(postgres(?:ql)?://)`)

func (l *urlList) Set(text string) error {
	*l = append(*l, strings.Split(urlSeparator.ReplaceAllString(text, "\n$1"), "\n")...)
	return nil
}

func (l *urlList) String() string { return strings.Join(*l, ",") }

func (*urlList) Type() string { return "urls" }

func addURLFlag(command *cobra.Command, urls *[]string) {
	command.Flags().Var((*urlList)(urls), "url", "PostgreSQL connection URLs of the gateways, separated by commas")
	requireFlag(command, "url")
}

func addDataDirFlag(command *cobra.Command, directory *string, description string) {
	command.Flags().StringVar(directory, "data-dir", "", description)
	requireFlag(command, "data-dir")
}

// addStorageFlags adds the cluster-wide settings that meta nodes and local clusters share.
func addStorageFlags(command *cobra.Command, regionSize *int64, retention *time.Duration) {
	*regionSize = server.DefaultRegionSize
	command.Flags().Var((*byteSize)(regionSize), "region-size", "size above which a region splits, at least 16KiB")
	command.Flags().DurationVar(retention, "retention", server.DefaultRetention, "how long old row versions stay readable")
}

func addCommitFaultsFlag(command *cobra.Command, isAllowed *bool) {
	command.Flags().BoolVar(isAllowed, "allow-commit-faults", false, "let every session pause and abandon its commits, for the storm workload")
}

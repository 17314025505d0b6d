package localcluster

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"tessel/internal/server"
)

// The nodes of a cluster keep their files in one directory of /dev/shm, with a link to the manifest. Errors are
// ignored here: a node runs without /dev/shm, and a directory that stays takes a few pages until the next boot.

func generateSyncCounterDirectoryName() string { return "cluster-" + rand.Text() }

func (c *Cluster) linkSyncCounterDirectory() {
	parent, parentErr := server.CreateBootDirectory()
	manifestPath, err := filepath.EvalSymlinks(filepath.Join(c.directory, manifestName))
	if parentErr == nil && err == nil && c.SyncCounterDirectoryName != "" {
		path := filepath.Join(parent, c.SyncCounterDirectoryName)
		_ = errors.Join(os.MkdirAll(path, 0o700), renameio.Symlink(manifestPath, filepath.Join(path, manifestName)))
	}
}

// removeOrphanedSyncCounters removes the directories of the clusters that were deleted.
func removeOrphanedSyncCounters() {
	parent, err := server.CreateBootDirectory()
	if err != nil {
		return
	}
	links, _ := filepath.Glob(filepath.Join(parent, "cluster-*", manifestName))
	for _, link := range links {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = os.RemoveAll(filepath.Dir(link))
		}
	}
}

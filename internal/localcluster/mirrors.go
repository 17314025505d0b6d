package localcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tessel/internal/server"
)

// The nodes of a cluster keep their files in one directory of /dev/shm, with a link to the manifest. Errors are
// ignored here: a node runs without /dev/shm, and a directory that stays takes a few pages until the next boot.

func (c *Cluster) getMirrorName() string {
	return fmt.Sprintf("cluster-%.8x", sha256.Sum256([]byte(c.directory)))
}

func (c *Cluster) linkMirrorDirectory() {
	if parent, err := server.CreateBootDirectory(); err == nil {
		path := filepath.Join(parent, c.getMirrorName())
		_ = errors.Join(os.MkdirAll(path, 0o700), os.Symlink(filepath.Join(c.directory, manifestName), filepath.Join(path, manifestName)))
	}
}

// removeOrphanedMirrors removes the directories of the clusters that were deleted.
func removeOrphanedMirrors() {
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

package testcluster

import (
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BackupDirectory is where every node mounts Options.BackupVolume.
const BackupDirectory = "/backups"

type mountedFS struct {
	vfs.FS
	volume vfs.FS
}

func (m mountedFS) choose(path string) vfs.FS {
	if strings.HasPrefix(path, BackupDirectory) {
		return m.volume
	}
	return m.FS
}

func (m mountedFS) MkdirAll(path string, mode os.FileMode) error {
	return m.choose(path).MkdirAll(path, mode)
}
func (m mountedFS) List(path string) ([]string, error)     { return m.choose(path).List(path) }
func (m mountedFS) Stat(path string) (vfs.FileInfo, error) { return m.choose(path).Stat(path) }
func (m mountedFS) OpenDir(path string) (vfs.File, error)  { return m.choose(path).OpenDir(path) }
func (m mountedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.choose(path).Create(path, category)
}

func (m mountedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.choose(path).Open(path, options...)
}

func (m mountedFS) Remove(path string) error { return m.choose(path).Remove(path) }
func (m mountedFS) Rename(oldPath, newPath string) error {
	return m.choose(oldPath).Rename(oldPath, newPath)
}

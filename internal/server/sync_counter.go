package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/replication"
)

// findSyncCounterDirectory returns Config.SyncCounter, or for a node with a process of its own a directory in shared memory.
func (n *node) findSyncCounterDirectory() replication.SyncCounterDirectory {
	if n.config.SyncCounter.FS != nil || !n.ownsProcess() {
		return n.config.SyncCounter
	}
	path, err := n.createSyncCounterDirectory()
	if err != nil {
		n.config.Logger.Warn("the node has no directory in /dev/shm, so a crash of its process counts as a power loss", "error", err)
		return replication.SyncCounterDirectory{}
	}
	return replication.SyncCounterDirectory{FS: vfs.Default, Path: path, Create: func() error {
		_, err := n.createSyncCounterDirectory()
		return err
	}}
}

func (n *node) createSyncCounterDirectory() (string, error) {
	path, err := CreateBootDirectory()
	if err != nil {
		return "", err
	}
	path = filepath.Join(path, n.config.SyncCounterSubdirectory)
	return path, os.MkdirAll(path, 0o700)
}

// CreateBootDirectory returns a directory that is private to the user, and whose name changes with every boot.
func CreateBootDirectory() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	path := fmt.Sprintf("/dev/shm/tessel-%d-%s", os.Geteuid(), strings.TrimSpace(string(bootID)))
	if err := os.Mkdir(path, 0o700); err != nil && !os.IsExist(err) {
		return "", err
	}
	info, err := os.Lstat(path)
	if err == nil && (!info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s is not a directory of user %d", path, os.Geteuid())
	}
	return path, err
}

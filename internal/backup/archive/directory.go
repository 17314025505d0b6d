package archive

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directory has files that all nodes reach under the same path. Its methods are those of a storage, but cannot be canceled.
type directory struct {
	fs   vfs.FS
	path string
}

// prepare creates each missing directory of the path, and syncs its parent.
func (d directory) prepare() error {
	parent := directory{fs: d.fs, path: d.fs.PathDir(d.path)}
	if _, err := d.fs.Stat(parent.path); errors.Is(err, fs.ErrNotExist) {
		if err := parent.prepare(); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return d.syncDirectory(parent.path)
}

func (d directory) hasFile(prefix, exceptName string) (bool, error) {
	names, err := d.fs.List(d.path)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) && name != exceptName }), err
}

func (d directory) write(name string, content []byte) error {
	return d.createFile(name, name, content)
}

func (d directory) replace(name string, content []byte) error {
	return d.createFile(name+"."+strings.ToLower(rand.Text())+".tmp", name, content)
}

// createFile writes a file under initialName, and gives it name. It creates directories only within d.
func (d directory) createFile(initialName, name string, content []byte) error {
	path := d.fs.PathJoin(d.path, initialName)
	parent := directory{fs: d.fs, path: d.fs.PathDir(path)}
	if parent.path != d.path {
		// Another node may have created the directory, and not yet synced it.
		if _, err := d.fs.Stat(d.path); err != nil {
			return err
		} else if err := parent.prepare(); err != nil {
			return err
		}
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		err = syscall.Fchmod(int(descriptor), 0o600)
	}
	if err == nil {
		_, err = file.Write(content)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && initialName != name {
		err = d.fs.Rename(path, d.fs.PathJoin(d.path, name))
	}
	if err != nil {
		return errors.Join(err, d.fs.Remove(path))
	}
	return d.syncDirectory(parent.path)
}

func (d directory) list(directoryName, prefix string) ([]string, error) {
	names, err := d.fs.List(d.fs.PathJoin(d.path, directoryName))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), ignoreMissingFile(err)
}

func (d directory) remove(name string) error {
	return ignoreMissingFile(d.fs.Remove(d.fs.PathJoin(d.path, name)))
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) syncDirectory(path string) error {
	file, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) read(name string) ([]byte, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

func (d directory) getSize(name string) (int64, error) {
	info, err := d.fs.Stat(d.fs.PathJoin(d.path, name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

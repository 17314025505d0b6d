package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

// storage holds the files of one backup. A missing file is an error that wraps fs.ErrNotExist.
type storage interface {
	// prepare creates the location if necessary.
	prepare(ctx context.Context) error
	// hasFile reports whether a file other than exceptName has a name that starts with prefix.
	hasFile(ctx context.Context, prefix, exceptName string) (bool, error)
	// write returns once the file is durable.
	write(ctx context.Context, name string, content []byte) error
	// replace is write for a file that readers must see whole or not at all.
	replace(ctx context.Context, name string, content []byte) error
	// list returns the files and directories in directoryName, which ends with a slash and need not exist, that start with prefix.
	list(ctx context.Context, directoryName, prefix string) ([]string, error)
	// remove deletes a file, or an empty directory if name ends with a slash. Either need not exist.
	remove(ctx context.Context, name string) error
	read(ctx context.Context, name string) ([]byte, error)
	getSize(ctx context.Context, name string) (int64, error)
	close()
}

// Archive is one backup. It is safe for concurrent use.
type Archive struct {
	storage storage
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// File identifies a data file and its content.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
}

// Open returns the backup at location, without accessing it. A directory is one of fileSystem.
func Open(location *protocol.BackupLocation, fileSystem vfs.FS) (_ *Archive, err error) {
	archive := &Archive{}
	switch url := location.GetUrl(); {
	case strings.HasPrefix(url, bucketScheme):
		archive.storage, err = openBucket(location)
	case filepath.IsAbs(url):
		archive.storage = responsiveDirectory{directory{fs: fileSystem, path: filepath.Clean(url)}, location.FailsIfUnresponsive}
	default:
		err = newLocationError("it is neither an absolute path nor an s3:// URL")
	}
	if err != nil {
		return nil, err
	}
	// EncodeAll and DecodeAll start no goroutine.
	if archive.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)); err != nil {
		return nil, err
	}
	archive.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	return archive, err
}

// newLocationError does not quote the location, which may hold a secret by mistake.
func newLocationError(reason string) error {
	return sqlerror.New(sqlerror.InvalidParameterValue, "invalid backup location: %s", reason).
		WithHint("Use /path/to/directory or s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION.")
}

// NewDamageError returns the error for a backup that must not be restored.
func NewDamageError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.DataCorrupted, "the backup is damaged or incomplete: %s", fmt.Sprintf(format, arguments...))
}

// convertError gives a SQLSTATE to an error of the storage, which may be nil.
func convertError(ctx context.Context, action, name string, err error) error {
	switch {
	case err == nil || ctx.Err() != nil:
		return errors.Join(ctx.Err(), err)
	case errors.Is(err, fs.ErrNotExist) && action == "read":
		return NewDamageError("%s is missing", name)
	default:
		return sqlerror.New(sqlerror.IOError, "cannot %s %s of the backup: %v", action, name, err)
	}
}

// Close releases the archive's connections.
func (a *Archive) Close() {
	a.storage.close()
	a.decoder.Close()
}

// Create prepares the location of a new backup, and fails unless it is empty.
func (a *Archive) Create(ctx context.Context) error {
	if err := a.storage.prepare(ctx); err != nil {
		return convertError(ctx, "create", "the location", err)
	}
	return a.checkUnused(ctx, "", "")
}

// checkUnused fails if a file other than ownName has a name that starts with prefix.
func (a *Archive) checkUnused(ctx context.Context, prefix, ownName string) error {
	isUsed, err := a.storage.hasFile(ctx, prefix, ownName)
	if err == nil && isUsed {
		return sqlerror.New(sqlerror.ObjectInUse, "the backup location is not empty").WithHint("Give each backup a new directory or prefix.")
	}
	return convertError(ctx, "create", "the location", err)
}

// WriteCatalog stores the first data file of a backup, which claims the location. Each backup writes its catalog
// before it looks for another, so at most one of those that started together continues.
func (a *Archive) WriteCatalog(ctx context.Context, content []byte) (File, error) {
	const prefix = "catalog-"
	file, err := a.writeFile(ctx, prefix, content)
	if err != nil {
		return file, err
	}
	return file, a.checkUnused(ctx, prefix, file.Name)
}

// WriteStatistics stores a data file for Manifest.Statistics.
func (a *Archive) WriteStatistics(ctx context.Context, rows ChangeList) (File, error) {
	return a.writeFile(ctx, "statistics-", rows)
}

func computeChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// WriteFile stores content in a new data file.
func (a *Archive) WriteFile(ctx context.Context, content []byte) (File, error) {
	return a.writeFile(ctx, "", content)
}

func (a *Archive) writeFile(ctx context.Context, prefix string, content []byte) (File, error) {
	compressed := a.encoder.EncodeAll(content, nil)
	file := File{Name: prefix + strings.ToLower(rand.Text()) + ".zst", SizeBytes: int64(len(compressed)), SHA256: computeChecksum(compressed)}
	return file, convertError(ctx, "write", file.Name, a.storage.write(ctx, file.Name, compressed))
}

// ReadFile returns the content of a data file, if it has its checksum.
func (a *Archive) ReadFile(ctx context.Context, file File) ([]byte, error) {
	compressed, err := a.storage.read(ctx, file.Name)
	if err != nil {
		return nil, convertError(ctx, "read", file.Name, err)
	}
	if computeChecksum(compressed) != file.SHA256 {
		return nil, NewDamageError("%s does not have the checksum that is listed for it", file.Name)
	}
	content, err := a.decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, NewDamageError("%s: %v", file.Name, err)
	}
	return content, nil
}

// CheckSize fails unless the data file exists and has its size.
func (a *Archive) CheckSize(ctx context.Context, file File) error {
	sizeBytes, err := a.storage.getSize(ctx, file.Name)
	if err == nil && sizeBytes != file.SizeBytes {
		return NewDamageError("%s has %d bytes instead of %d", file.Name, sizeBytes, file.SizeBytes)
	}
	return convertError(ctx, "read", file.Name, err)
}

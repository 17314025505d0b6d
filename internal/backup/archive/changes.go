package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	// MaxChangeFileBytes is the size from which a ChangeList is written.
	MaxChangeFileBytes = 4 << 20
	// MinChangeFileBytes is the size below which a store leaves a ChangeList to the gateway, which joins those of all stores.
	MinChangeFileBytes = 256 << 10

	timestampLength = 8
)

// Change is one version of a row or an index entry.
type Change struct {
	Key      keys.Key
	CommitTS protocol.Timestamp
	// Value is nil for a deletion.
	Value []byte
	// IsNewKey is set if the key had no row before.
	IsNewKey bool
}

// ChangeList is encoded changes, in any order. Each is its commit timestamp, twice the length of its key plus IsNewKey, the length of its
// value plus 1 or 0 for a deletion, its key and its value. The concatenation of two lists is a list.
type ChangeList []byte

// Append returns the list with change.
func (l ChangeList) Append(change Change) ChangeList {
	keyTag, valueTag := 2*uint64(len(change.Key)), uint64(0)
	if change.IsNewKey {
		keyTag++
	}
	if change.Value != nil {
		valueTag = uint64(len(change.Value)) + 1
	}
	l = binary.BigEndian.AppendUint64(l, uint64(change.CommitTS))
	l = binary.AppendUvarint(binary.AppendUvarint(l, keyTag), valueTag)
	return append(append(l, change.Key...), change.Value...)
}

// cut decodes the first change, whose slices point into l.
func (l ChangeList) cut() (change Change, rest ChangeList, isValid bool) {
	if len(l) < timestampLength {
		return Change{}, nil, false
	}
	change.CommitTS, rest = protocol.Timestamp(binary.BigEndian.Uint64(l)), l[timestampLength:]
	var lengths [2]uint64
	for i := range lengths {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > 2*uint64(len(l)) {
			return Change{}, nil, false
		}
		lengths[i], rest = length, rest[size:]
	}
	change.IsNewKey, lengths[0] = lengths[0]%2 == 1, lengths[0]/2
	end := lengths[0] + max(lengths[1], 1) - 1
	if end > uint64(len(rest)) {
		return Change{}, nil, false
	}
	if change.Key = rest[:lengths[0]:lengths[0]]; lengths[1] > 0 {
		change.Value = rest[lengths[0]:end:end]
	}
	return change, rest[end:], true
}

// All yields the changes of a list that Append has built or that has passed check.
func (l ChangeList) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for change, rest, isValid := l.cut(); isValid && yield(change); {
			change, rest, isValid = rest.cut()
		}
	}
}

// check returns the number of changes, and whether all are well-formed and in the piece's interval.
func (l ChangeList) check(piece *Piece) (changeCount int64, isValid bool) {
	for ; len(l) > 0; changeCount++ {
		var change Change
		if change, l, isValid = l.cut(); !isValid || change.CommitTS <= piece.AfterTS || change.CommitTS > piece.ThroughTS {
			return 0, false
		}
	}
	return changeCount, true
}

// ChangeFile is a data file with a ChangeList.
type ChangeFile struct {
	File
	ChangeCount  int64 `json:"change_count"`
	ContentBytes int64 `json:"content_bytes"`
	// TableIDs has the key prefixes of the changes, in ascending order.
	TableIDs []keys.TableID `json:"table_ids"`
}

// NewChangeFile is the inverse of ToMessage.
func NewChangeFile(message *protocol.ChangeFile) ChangeFile {
	file := ChangeFile{File: File{Name: message.Name, SizeBytes: message.SizeBytes, SHA256: message.Sha256}, ChangeCount: message.ChangeCount, ContentBytes: message.ContentBytes}
	for _, id := range message.TableIds {
		file.TableIDs = append(file.TableIDs, keys.TableID(id))
	}
	return file
}

// ToMessage returns the file's description for another node.
func (f ChangeFile) ToMessage() *protocol.ChangeFile {
	message := &protocol.ChangeFile{Name: f.Name, SizeBytes: f.SizeBytes, Sha256: f.SHA256, ChangeCount: f.ChangeCount, ContentBytes: f.ContentBytes}
	for _, id := range f.TableIDs {
		message.TableIds = append(message.TableIds, uint32(id))
	}
	return message
}

// WriteChanges stores changes in a new data file of a piece that ends at throughTS.
func (a *Archive) WriteChanges(ctx context.Context, throughTS protocol.Timestamp, changes ChangeList) (file ChangeFile, err error) {
	for change := range changes.All() {
		if id := keys.DecodeTableID(change.Key); file.ChangeCount == 0 || id != file.TableIDs[len(file.TableIDs)-1] {
			file.TableIDs = append(file.TableIDs, id)
		}
		file.ChangeCount++
	}
	slices.Sort(file.TableIDs)
	file.TableIDs, file.ContentBytes = slices.Compact(file.TableIDs), int64(len(changes))
	file.File, err = a.writeFile(ctx, fmt.Sprintf("%s%s%s-", getHourDirectory(throughTS), changesPrefix, formatTimestamp(throughTS)), changes)
	return file, err
}

// ReadChanges returns the content of one of the piece's files, if it is what the piece describes.
func (a *Archive) ReadChanges(ctx context.Context, piece *Piece, file ChangeFile) (ChangeList, error) {
	content, err := a.ReadFile(ctx, file.File)
	if err != nil {
		return nil, err
	}
	if changeCount, isValid := ChangeList(content).check(piece); !isValid || changeCount != file.ChangeCount {
		return nil, NewDamageError("%s does not have the changes that %s lists", file.Name, piece.getName())
	}
	return content, nil
}

package archive

import (
	"context"
	"encoding/json"
	"path/filepath"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

const (
	// ManifestName is the name of the manifest's file.
	ManifestName = "manifest.json"
	// formatVersion covers the manifest, the data files, and the encoding of the keys and rows in them.
	formatVersion = 4
	// pagedPieceVersion is that of a piece with CatalogFiles, which a reader of formatVersion would skip.
	pagedPieceVersion = 5
)

// Manifest describes a complete backup.
type Manifest struct {
	Timestamp protocol.Timestamp `json:"timestamp"`
	// Time is the physical part of Timestamp, for people.
	Time    time.Time `json:"time"`
	Catalog File      `json:"catalog"`
	// Statistics has files with a ChangeList each. Without them, the catalog may have the statistics.
	Statistics []File `json:"statistics,omitempty"`
	// IncompleteTableIDs has the relations whose copy a subscription had not completed.
	IncompleteTableIDs []keys.TableID `json:"incomplete_table_ids,omitempty"`
	// Spans is set in the full backups of a continuous one, which also have the rows that the catalog does not refer to yet.
	Spans []keys.Span `json:"spans,omitempty"`
	// Parts is in the order of their first keys. It covers Spans, or else those of the catalog's tables and indexes, exactly once.
	Parts []Part `json:"parts"`
}

// Part is the rows of some sorted key spans. The small regions of one store share a part.
type Part struct {
	Spans    []keys.Span `json:"spans"`
	RowCount int64       `json:"row_count"`
	// RowBytes is the size of the file's content.
	RowBytes int64 `json:"row_bytes"`
	// File is zero if there are no rows.
	File File `json:"file,omitzero"`
	// fileBounds is set if Spans is only a selection of the file's.
	fileBounds keys.Span
}

// GetBounds returns a span with all keys of the part's file.
func (p Part) GetBounds() keys.Span {
	if !p.fileBounds.IsEmpty() {
		return p.fileBounds
	}
	return keys.Span{Start: p.Spans[0].Start, End: p.Spans[len(p.Spans)-1].End}
}

// envelope is the file of a manifest, a piece or a head. Every later format must keep FormatVersion.
type envelope struct {
	FormatVersion int             `json:"format_version"`
	SHA256        string          `json:"sha256"`
	Content       json.RawMessage `json:"content"`
}

// ListStoredParts returns the parts that have a file.
func (m *Manifest) ListStoredParts() []Part {
	return slices.DeleteFunc(slices.Clone(m.Parts), func(part Part) bool { return part.RowCount == 0 })
}

// SelectSpans returns the manifest of the keys in selected. Its files may also have other keys.
func (m *Manifest) SelectSpans(selected keys.SpanSet) *Manifest {
	result := *m
	result.Parts = nil
	for _, part := range m.Parts {
		part.fileBounds = part.GetBounds()
		all := keys.NewSpanSet(part.Spans...)
		if part.Spans = all.Subtract(all.Subtract(selected)).Spans(); len(part.Spans) > 0 {
			result.Parts = append(result.Parts, part)
		}
	}
	return &result
}

// CheckCoverage fails unless the parts cover each key of spans and of m.Spans exactly once, and no other key.
func (m *Manifest) CheckCoverage(spans []keys.Span) error {
	var covered []keys.Span
	for _, part := range m.Parts {
		if covered = append(covered, part.Spans...); len(part.Spans) == 0 {
			return NewDamageError("%s lists a part without keys", ManifestName)
		}
	}
	slices.SortFunc(covered, keys.CompareStarts)
	for i, span := range covered {
		if span.IsEmpty() || (i > 0 && span.Overlaps(covered[i-1])) {
			return NewDamageError("its files cover table %d more than once", keys.DecodeTableID(span.Start))
		}
	}
	expected, actual := keys.NewSpanSet(slices.Concat(spans, m.Spans)...), keys.NewSpanSet(covered...)
	if gaps := expected.Subtract(actual); !gaps.IsEmpty() {
		return NewDamageError("its files do not cover table %d", keys.DecodeTableID(gaps.Spans()[0].Start))
	}
	if excess := actual.Subtract(expected); !excess.IsEmpty() {
		return NewDamageError("its catalog lacks table %d", keys.DecodeTableID(excess.Spans()[0].Start))
	}
	return nil
}

// ListSplitKeys returns starts of spans that have about intervalBytes of rows between them.
func (m *Manifest) ListSplitKeys(intervalBytes int64) (splitKeys []keys.Key) {
	type sizedSpan struct {
		keys.Span
		rowBytes int64
	}
	var spans []sizedSpan
	for _, part := range m.Parts {
		for _, span := range part.Spans {
			spans = append(spans, sizedSpan{span, part.RowBytes / int64(len(part.Spans))})
		}
	}
	slices.SortFunc(spans, func(a, b sizedSpan) int { return keys.CompareStarts(a.Span, b.Span) })
	var rowBytes int64
	for _, span := range spans {
		if rowBytes >= intervalBytes {
			splitKeys, rowBytes = append(splitKeys, span.Start), 0
		}
		rowBytes += span.rowBytes
	}
	return splitKeys
}

// WriteManifest completes the backup.
func (a *Archive) WriteManifest(ctx context.Context, manifest *Manifest) error {
	return a.writeEnvelope(ctx, ManifestName, formatVersion, manifest)
}

// ReadManifest returns the manifest, if it is intact and of this format.
func (a *Archive) ReadManifest(ctx context.Context) (*Manifest, error) {
	manifest := &Manifest{}
	if err := a.readEnvelope(ctx, ManifestName, formatVersion, manifest); err != nil {
		return nil, err
	}
	files := append([]File{manifest.Catalog}, manifest.Statistics...)
	for _, part := range manifest.ListStoredParts() {
		files = append(files, part.File)
	}
	for _, file := range files {
		if !filepath.IsLocal(file.Name) {
			return nil, NewDamageError("%s lists the file %q, which is outside the backup", ManifestName, file.Name)
		}
	}
	return manifest, nil
}

func (a *Archive) writeEnvelope(ctx context.Context, name string, version int, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(envelope{FormatVersion: version, SHA256: computeChecksum(content), Content: content})
	if err != nil {
		return err
	}
	return convertError(ctx, "write", name, a.storage.replace(ctx, name, encoded))
}

func (a *Archive) readEnvelope(ctx context.Context, name string, maxVersion int, target any) error {
	encoded, err := a.storage.read(ctx, name)
	if err != nil {
		return convertError(ctx, "read", name, err)
	}
	var stored envelope
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return NewDamageError("%s: %v", name, err)
	}
	if stored.FormatVersion < 1 {
		return NewDamageError("%s has no format version", name)
	}
	if stored.FormatVersion > maxVersion {
		return sqlerror.New(sqlerror.FeatureNotSupported,
			"the backup has format version %d, and this binary reads versions up to %d", stored.FormatVersion, maxVersion).
			WithHint("A newer release wrote it, or the version in %s is damaged.", name)
	}
	if computeChecksum(stored.Content) != stored.SHA256 || json.Unmarshal(stored.Content, target) != nil {
		return NewDamageError("%s does not have its checksum", name)
	}
	return nil
}

package archive_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/knownbug"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

func TestInvalidLocationsAreRefusedWithoutBeingQuoted(t *testing.T) {
	for url, expected := range map[string]string{
		"":                                       "neither an absolute path",
		"relative/hunter2":                       "neither an absolute path",
		"s3://":                                  "names no bucket",
		"s3://key:hunter2/@bucket":               "names no bucket",
		"s3://bucket/prefix":                     "needs an endpoint",
		"s3://bucket?endpoint=host.invalid:9000": "needs an endpoint",
		"s3://key:hunter2@bucket?endpoint=https://host.invalid":  "no user",
		"s3://bucket?endpoint=https://key:hunter2@host.invalid":  "no user",
		"s3://bucket?endpoint=https://host.invalid&key=hunter2":  "no options",
		"s3://bucket/prefix?endpoint=https://host.invalid:9000/": "AWS_ACCESS_KEY_ID",
	} {
		_, err := archive.Open(&protocol.BackupLocation{Url: url}, vfs.NewMem())
		require.ErrorContains(t, err, expected, url)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestCoverageMustBeExact(t *testing.T) {
	first, second := keys.TableSpan(100), keys.TableSpan(101)
	middle := append(keys.TablePrefix(100), 5)
	left, right := keys.Span{Start: first.Start, End: middle}, keys.Span{Start: middle, End: first.End}
	check := func(spans ...keys.Span) error {
		var manifest archive.Manifest
		for _, span := range spans {
			manifest.Parts = append(manifest.Parts, archive.Part{Spans: []keys.Span{span}})
		}
		return manifest.CheckCoverage([]keys.Span{first, second})
	}
	require.NoError(t, check(left, right, second))
	for description, spans := range map[string][]keys.Span{
		"gap at the start": {right, second},
		"gap at the end":   {left, second},
		"missing table":    {first},
		"overlap":          {left, first, second},
		"duplicate":        {left, right, right, second},
		"empty span":       {first, second, {Start: middle, End: middle}},
		"extra table":      {first, second, keys.TableSpan(102)},
	} {
		require.Equal(t, sqlerror.DataCorrupted, sqlerror.GetCode(check(spans...)), description)
	}
}

func TestLargeManifestIsStoredInFilesOfBoundedSize(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1369", "a gateway holds all of manifest.json") {
		return
	}
	// A part has 4 MiB of rows, so these are about 200 GB.
	const partCount, maxFileBytes = 50_000, 8 << 20
	fs := vfs.NewMem()
	destination, err := archive.Open(&protocol.BackupLocation{Url: "/backup"}, fs)
	require.NoError(t, err)
	defer destination.Close()
	require.NoError(t, destination.Create(t.Context()))
	var manifest archive.Manifest
	for index := range partCount {
		file := archive.File{Name: fmt.Sprintf("%032x.zst", index), SizeBytes: 1 << 20, SHA256: fmt.Sprintf("%064x", index)}
		manifest.Parts = append(manifest.Parts, archive.Part{Spans: []keys.Span{keys.TableSpan(keys.TableID(100 + index))}, RowCount: 1, RowBytes: 4 << 20, File: file})
	}
	require.NoError(t, destination.WriteManifest(t.Context(), &manifest))
	info, err := fs.Stat("/backup/" + archive.ManifestName)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(maxFileBytes), "a gateway holds all of manifest.json, outside its memory pool")
}

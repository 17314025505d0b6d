package types

import (
	"archive/zip"
	_ "embed"
	"io"
	"strings"
	"sync"
	"time"
)

// zoneArchive is the IANA time zone database, release 2025c (public domain), as
// Go distributes it. The host's database is never read: nodes that had different
// releases would put one timestamp into different days.
//
//go:generate cp $GOROOT/lib/time/zoneinfo.zip zoneinfo.zip
//go:embed zoneinfo.zip
var zoneArchive string

// getZoneLoaders returns a memoized loader for each zone, by its name in upper case.
var getZoneLoaders = sync.OnceValues(func() (map[string]func() (*time.Location, error), error) {
	archive, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	if err != nil {
		return nil, err
	}
	loaders := make(map[string]func() (*time.Location, error), len(archive.File))
	for _, file := range archive.File {
		loaders[strings.ToUpper(file.Name)] = sync.OnceValues(func() (*time.Location, error) { return readZone(file) })
	}
	return loaders, nil
})

func readZone(file *zip.File) (*time.Location, error) {
	reader, err := file.Open()
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(file.Name, data)
}

package segment

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	builtRows, rebuiltRows, deltaMerges, diskReads  prometheus.Counter
	buildSeconds, rebuildSeconds, indexSeconds      prometheus.Counter
	restoredRows, writtenBytes, checkpointSeconds   prometheus.Counter
	evictedBytes, loadedBytes, failures, resultHits prometheus.Counter
}

func newMetrics(s *Store) metrics {
	const prefix = "tessel_segment_"
	factory := promauto.With(s.config.Registerer)
	addGauge := func(name, help string, value *atomic.Int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	addGauge("base_bytes", "Memory of the segments' bases and deltas.", &s.baseBytes)
	addGauge("overlay_bytes", "Estimated memory of the segments' overlays.", &s.overlayBytes)
	addGauge("dictionary_bytes", "Estimated memory of the table-wide dictionaries.", &s.dictionaries.usedBytes)
	addGauge("buffer_bytes", "Memory of the blocks that are being read from files, and of builds.", &s.bufferBytes)
	addGauge("result_bytes", "Memory of the cached partial results.", &s.results.sizeBytes)
	addGauge("file_bytes", "Size of the segments' files.", &s.fileBytes)
	return metrics{
		restoredRows:      addCounter("restored_rows", "Rows of the segments that were found at the start."),
		writtenBytes:      addCounter("written_bytes", "Column data written to files."),
		checkpointSeconds: addCounter("checkpoint_seconds", "Time spent storing the logs and syncing the files of segments."),
		builtRows:         addCounter("built_rows", "Rows of the segments built from the row store."),
		rebuiltRows:       addCounter("rebuilt_rows", "Rows of the bases and deltas that rebuilds have written."),
		deltaMerges:       addCounter("delta_merges", "Rebuilds that kept the base of their segment."),
		buildSeconds:      addCounter("build_seconds", "Time spent building from the row store."),
		rebuildSeconds:    addCounter("rebuild_seconds", "Time spent rebuilding."),
		indexSeconds:      addCounter("index_seconds", "Background time spent decoding and locating new versions."),
		evictedBytes:      addCounter("evicted_bytes", "Column data evicted from memory."),
		loadedBytes:       addCounter("loaded_bytes", "Column data read from files."),
		diskReads:         addCounter("disk_reads", "Reads ahead of a scan, of one segment each, that have waited for the disk."),
		resultHits:        addCounter("result_hits", "Scans of a base or a delta that a cached result replaced."),
		failures:          addCounter("failures", "Segments dropped because of an error."),
	}
}

package segment

import "sync/atomic"

// fileGeneration is the time between two checkpoints.
type fileGeneration struct {
	// readerCount is the number of unreleased calls of RetainFiles that began in the generation.
	readerCount atomic.Int64
	// obsoleteFiles became obsolete in it, so that only its readers and earlier ones can need them.
	obsoleteFiles []uint64
}

// FileRetainer keeps the files of segments from being deleted.
type FileRetainer struct{ generation *fileGeneration }

// RetainFiles keeps the files of the segments that the caller lists afterwards, until Release. It affects only speed:
// a scan that has waited in a queue would read the row store for each segment that was rebuilt meanwhile.
func (s *Store) RetainFiles() FileRetainer {
	generation := s.currentGeneration.Load()
	generation.readerCount.Add(1)
	return FileRetainer{generation}
}

// Release must be called once.
func (r FileRetainer) Release() { r.generation.readerCount.Add(-1) }

// removeUnusedFiles ends the current generation, in which obsoleteFiles lost their records. It deletes the files
// of the earlier generations without readers: their checkpoints are probably durable by now.
func (c *checkpointer) removeUnusedFiles(obsoleteFiles []uint64) {
	for len(c.generations) > 0 && c.generations[0].readerCount.Load() == 0 {
		c.store.removeFiles(c.generations[0].obsoleteFiles)
		c.generations = c.generations[1:]
	}
	ended := c.store.currentGeneration.Swap(new(fileGeneration))
	ended.obsoleteFiles, c.generations = obsoleteFiles, append(c.generations, ended)
}

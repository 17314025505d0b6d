package catalog

import (
	"math"
	"runtime"
	"slices"
	"weak"

	"tessel/internal/admission"
	"tessel/internal/sqlerror"
)

// Every gateway keeps all definitions in memory. So the statements that add to the catalog are refused at a limit, while
// a catalog that is already larger is loaded whole and can shrink. See journal/bugs/K1039.md.

const (
	// catalogsPerPool is the ratio of the gateway's memory pool to the limit of the catalog.
	catalogsPerPool = 3
	// temporaryDivisor gives the part of that limit for temporary objects, which any role may create.
	temporaryDivisor = 2
)

// definitionMemory tracks the committed definitions on a gateway. Catalog.mu guards it.
type definitionMemory struct {
	// account has the newest snapshot, up to the limit.
	account admission.MemoryAccount
	// replaced has the relations that the newest snapshot lacks, and that an older one may still hold.
	replaced []replacedRelation
}

type replacedRelation struct {
	reference weak.Pointer[Relation]
	sizeBytes int64
}

func (c *Catalog) getMemoryLimit() int64 {
	if c.memory == nil {
		return math.MaxInt64
	}
	return c.memory.GetLimit() / catalogsPerPool
}

// recordReplaced adds the relations of older that newest does not share.
func (m *definitionMemory) recordReplaced(older, newest *Snapshot) {
	for id, relation := range older.byID {
		if newest.byID[id] != relation {
			m.replaced = append(m.replaced, replacedRelation{weak.Make(relation), relation.sizeBytes})
		}
	}
}

// measureReplaced returns the bytes of the replaced relations that the garbage collector has not freed.
func (m *definitionMemory) measureReplaced() (sizeBytes int64) {
	m.replaced = slices.DeleteFunc(m.replaced, func(relation replacedRelation) bool { return relation.reference.Value() == nil })
	for _, relation := range m.replaced {
		sizeBytes += relation.sizeBytes
	}
	return sizeBytes
}

// recordLoad accounts for loaded, which is about to join the cached versions, and returns how many of those may stay. It requires mu.
func (c *Catalog) recordLoad(loaded *Snapshot) (keptCount int) {
	m := &c.definitionMemory
	if newest := c.getNewestSnapshot(); loaded.version < newest.version {
		m.recordReplaced(loaded, newest)
	} else {
		m.recordReplaced(newest, loaded)
		_ = m.account.Resize(min(loaded.size.totalBytes, c.getMemoryLimit())) // A load cannot be refused, and the next one charges again.
	}
	if m.measureReplaced() > c.getMemoryLimit()/2 {
		return 1
	}
	return maxCachedVersionCount - 1
}

// CheckGrowth fails with SQLSTATE 54000 if changed is above a limit of the catalog, and larger than previous.
func (c *Catalog) CheckGrowth(previous, changed *Snapshot) error {
	newError := func(subject string, limitBytes int64) error {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "the definitions of %s would exceed the limit of %d bytes of memory", subject, limitBytes).
			WithHint("Drop tables or partitions, or raise --memory-limit of all gateways.")
	}
	switch limitBytes := c.getMemoryLimit(); {
	case changed.size.temporaryBytes > max(limitBytes/temporaryDivisor, previous.size.temporaryBytes):
		return newError("all temporary objects", limitBytes/temporaryDivisor)
	case changed.size.totalBytes > max(limitBytes, previous.size.totalBytes):
		return newError("all objects", limitBytes)
	default:
		return nil
	}
}

// checkReplaced fails with SQLSTATE 53200 if open transactions hold replaced definitions above the limit of the catalog.
func (c *Catalog) checkReplaced() error {
	isWithinLimit := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.definitionMemory.measureReplaced() <= c.getMemoryLimit() {
			return true
		}
		c.versions.Store(new(slices.Clone((*c.versions.Load())[:1])))
		return false
	}
	if isWithinLimit() {
		return nil
	}
	if runtime.GC(); isWithinLimit() {
		return nil
	}
	return sqlerror.New(sqlerror.OutOfMemory, "open transactions hold more than %d bytes of dropped or replaced definitions", c.getMemoryLimit()).
		WithHint("End the old transactions in pg_stat_activity.")
}

// LimitGrowth makes each later Put fail at a limit of the catalog. charge is nil, or is called with the resulting snapshot, and may refuse it.
func (e *Editor) LimitGrowth(charge func(*Snapshot) error) {
	initial, isReplacedChecked := e.snapshot, false
	e.checkChange = func(changed *Snapshot) error {
		if err := e.catalog.CheckGrowth(initial, changed); err != nil {
			return err
		}
		if !isReplacedChecked {
			if err := e.catalog.checkReplaced(); err != nil {
				return err
			}
			isReplacedChecked = true
		}
		if charge == nil {
			return nil
		}
		return charge(changed)
	}
}

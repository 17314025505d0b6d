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
	// policyReserveDivisor gives the part of that limit by which a partition policy may exceed it, because writers need its partitions.
	policyReserveDivisor = 8
)

// definitionMemory tracks the committed definitions on a gateway. Catalog.mu guards it.
type definitionMemory struct {
	// account has the newest snapshot, up to the limits.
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
		permanentBytes := min(loaded.size.getPermanentBytes(), c.getMemoryLimit())
		_ = m.account.Resize(permanentBytes + min(loaded.size.temporaryBytes, c.getMemoryLimit()/temporaryDivisor)) // A load cannot be refused, and the next one charges again.
	}
	if m.measureReplaced() > c.getMemoryLimit()/2 {
		return 1
	}
	return maxCachedVersionCount - 1
}

// CheckGrowth fails with SQLSTATE 54000 if changed is above a limit of the catalog, and larger than previous.
// Temporary definitions do not count against permanent ones, because any role may create them.
func (c *Catalog) CheckGrowth(previous, changed *Snapshot) error {
	return c.checkGrowth(previous, changed, 0)
}

// checkGrowth is CheckGrowth with reserveBytes more for the permanent definitions.
func (c *Catalog) checkGrowth(previous, changed *Snapshot, reserveBytes int64) error {
	newError := func(subject string, limitBytes int64) error {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "the definitions of %s would exceed the limit of %d bytes of memory", subject, limitBytes).
			WithHint("Drop tables or partitions, or raise --memory-limit of all gateways.")
	}
	switch limitBytes := c.getMemoryLimit(); {
	case changed.size.temporaryBytes > max(limitBytes/temporaryDivisor, previous.size.temporaryBytes):
		return newError("all temporary objects", limitBytes/temporaryDivisor)
	case changed.size.getPermanentBytes() > previous.size.getPermanentBytes() && changed.size.getPermanentBytes()-reserveBytes > limitBytes:
		return newError("all permanent objects", limitBytes+reserveBytes)
	case changed.size.temporaryBytes > previous.size.temporaryBytes && changed.size.totalBytes > max(limitBytes, previous.size.totalBytes):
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
func (e *Editor) LimitGrowth(charge func(*Snapshot) error) { e.limitGrowth(0, charge) }

// LimitPolicyGrowth is LimitGrowth for a partition policy, which has a reserve.
func (e *Editor) LimitPolicyGrowth() {
	e.limitGrowth(e.catalog.getMemoryLimit()/policyReserveDivisor, nil)
}

func (e *Editor) limitGrowth(reserveBytes int64, charge func(*Snapshot) error) {
	initial, isReplacedChecked := e.snapshot, false
	e.checkChange = func(changed *Snapshot) error {
		if err := e.catalog.checkGrowth(initial, changed, reserveBytes); err != nil {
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

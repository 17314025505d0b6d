package advisory

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"tessel/internal/protocol"
)

// leaseChange stores the lowered locks of one session, and takes requested unless that is zero. It holds lease.changePermit until finish.
type leaseChange struct {
	lease     *lease
	requested Lock
	// previousMode is that in which the session has held the requested key.
	previousMode Mode
	// modes has the held modes of the outdated keys. keys has those and the requested one.
	modes map[Key]Mode
	keys  []Key
	// holdsLocks is set if the session has locks besides requested. The change then leaves the lease's row to the renewals.
	holdsLocks bool
	// previousID is 0 or the session's lease. newID is unused, and is set if requested may need a new lease.
	previousID, newID leaseID

	// write sets these. row is nil unless it has written the lease. err is errBlocked, ErrLost or nil until finish.
	row    *leaseRow
	readTS protocol.Timestamp
	err    error

	// isAbandoned is set if the session no longer waits for requested. lease.mutex guards it.
	isAbandoned bool
	// done is closed by finish, under lease.mutex.
	done chan struct{}
}

// wait returns the result of the change. If ctx ends first, the session does not get requested.
func (c *leaseChange) wait(ctx context.Context) error {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	select {
	case <-c.done:
		return c.err
	default:
		c.isAbandoned = true
		return ctx.Err()
	}
}

// write is one attempt of the change. The caller stores lockRows.
func (c *leaseChange) write(rows table, lockRows map[Key]*lockRow) error {
	c.row, c.readTS, c.err = nil, rows.transaction.ReadTS(), nil
	id, hasLease := c.newID, false
	if c.previousID != 0 {
		stored, err := rows.readLease(c.previousID)
		if err != nil {
			return err
		}
		if hasLease = stored != nil; hasLease {
			id = c.previousID
		} else if c.holdsLocks {
			c.err = ErrLost
			return nil
		}
	}
	for key, mode := range c.modes {
		if !hasLease {
			mode = 0
		}
		lockRows[key].setHolder(c.previousID, mode)
	}
	if c.requested.Mode != 0 {
		isGranted, err := c.addHolder(rows, lockRows[c.requested.Key], id)
		switch {
		case err != nil:
			return err
		case !isGranted:
			c.err = errBlocked
		case !c.holdsLocks:
			c.row = &leaseRow{RenewalTS: c.readTS, ProcessID: c.lease.processID}
			return rows.writeLease(id, c.row)
		}
	}
	if c.holdsLocks || c.previousID == 0 {
		return nil
	}
	return rows.writeLease(c.previousID, nil)
}

func (c *leaseChange) addHolder(rows table, row *lockRow, id leaseID) (isGranted bool, _ error) {
	for otherID, mode := range row.Holders {
		if otherID != id && c.requested.conflictsWith(mode) {
			if isRemoved, err := rows.removeIfExpired(row, otherID); err != nil || !isRemoved {
				return false, err
			}
		}
	}
	l := c.lease
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isAbandoned {
		return false, nil
	}
	// The commit may succeed although it reports an error.
	l.id, l.outdated[row.Key] = id, true
	row.setHolder(id, c.requested.Mode)
	return true, nil
}

// finish takes the result of the transaction.
func (c *leaseChange) finish(transactionErr error) {
	l := c.lease
	defer l.changePermit.Release()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer close(c.done)
	defer l.startRenewalsLocked()
	if errors.Is(c.err, ErrLost) {
		l.reportLoss(ErrLost)
		return
	}
	if c.err = cmp.Or(transactionErr, c.err); transactionErr != nil {
		return
	}
	if !c.holdsLocks && c.row == nil {
		l.id = 0
		clear(l.outdated)
	}
	if c.requested.Mode != 0 && c.err == nil {
		if c.modes[c.requested.Key] = c.requested.Mode; !c.isAbandoned {
			l.held[c.requested.Key] = c.requested.Mode
		}
	}
	maps.DeleteFunc(l.outdated, func(key Key, _ bool) bool {
		storedMode, isStored := c.modes[key]
		return isStored && storedMode == l.held[key]
	})
	if c.row != nil && len(l.held) > 0 {
		l.endTS.Store(uint64(c.row.getEndTS()))
	}
}

package txn

import (
	"errors"
	"time"
)

// Abandonment is the point at which a commit stops as if its gateway had died: it sends no further message.
type Abandonment int

// The points of abandonment.
const (
	AbandonNever Abandonment = iota
	// AbandonBeforePrimary leaves all locks, and fails with ErrAbandoned. The lock resolvers roll them back.
	AbandonBeforePrimary
	// AbandonAfterPrimary succeeds, and leaves the locks outside the primary's region. The lock resolvers roll them forward.
	AbandonAfterPrimary
)

// ErrAbandoned reports a transaction that did not commit because of AbandonBeforePrimary.
var ErrAbandoned = errors.New("the commit was abandoned before its primary key, as tessel.commit_fault requests")

// CommitFault makes a commit behave like that of a slow or failed gateway, to test readers and
// lock resolvers. The zero value changes nothing. A transaction with a fault joins no batch.
type CommitFault struct {
	// Pause is how long the transaction holds and extends its locks before it commits the primary key.
	Pause       time.Duration
	Abandonment Abandonment
}

// IsSet reports whether the fault changes a commit.
func (f CommitFault) IsSet() bool { return f != CommitFault{} }

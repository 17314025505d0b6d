package sqltxn

// MaxLogLength is the number of statements beyond which a transaction is not rerun.
const MaxLogLength = 10_000

// Cause classifies the failure of a statement or of the commit.
type Cause uint8

// The causes.
const (
	// OtherFailure would only repeat.
	OtherFailure Cause = iota
	// TableChange is a concurrent change of a definition that the transaction has used.
	TableChange
	// SkippedCheck may be due to a check or a timestamp that the transaction has left to its commit.
	SkippedCheck
	// WriteConflict is a concurrent commit of a row that the transaction writes or locks.
	WriteConflict
	// Deadlock has chosen the transaction as its victim.
	Deadlock
)

// Response is that of one statement. It may be sent at any time, also after the statement has been logged.
type Response interface {
	// IsSent reports whether the client may have received a part of the response.
	IsSent() bool
}

// Entry is a statement that has succeeded. Statement is what the caller needs to repeat it.
type Entry[Statement any] struct {
	Statement Statement
	Response  Response
	// HasRows is set if the response has rows, and HasDigest if a rerun can compare all of them.
	HasRows, HasDigest bool
	// PromisesSnapshot is set at REPEATABLE READ and SERIALIZABLE.
	PromisesSnapshot bool
}

// Log has the statements of a transaction's current attempt, from its first snapshot. The zero value is empty and allows a rerun.
type Log[Statement any] struct {
	// entries is empty if isRerunForbidden is set.
	entries          []Entry[Statement]
	sizeBytes        int64
	isRerunForbidden bool
}

// ListEntries returns the entries in their order. The caller must not change them.
func (l *Log[Statement]) ListEntries() []Entry[Statement] { return l.entries }

// GetSizeBytes returns the sum of the entries' sizes.
func (l *Log[Statement]) GetSizeBytes() int64 { return l.sizeBytes }

// Append adds entry, which retains sizeBytes of memory. If the log is full, it forbids a rerun instead.
func (l *Log[Statement]) Append(entry Entry[Statement], sizeBytes int64) {
	if len(l.entries) == MaxLogLength {
		l.ForbidRerun()
	}
	if !l.isRerunForbidden {
		l.entries, l.sizeBytes = append(l.entries, entry), l.sizeBytes+sizeBytes
	}
}

// ReplaceFirstEntries takes the entries of repeated, the log of a rerun that has failed before the end of l.
func (l *Log[Statement]) ReplaceFirstEntries(repeated *Log[Statement]) {
	if copy(l.entries, repeated.entries); repeated.isRerunForbidden {
		l.ForbidRerun()
	}
}

// DropEntries follows the release of a snapshot on which no later statement depends.
func (l *Log[Statement]) DropEntries() { l.entries, l.sizeBytes = nil, 0 }

// Reset makes l the log of a new transaction, and keeps its memory.
func (l *Log[Statement]) Reset() {
	clear(l.entries)
	*l = Log[Statement]{entries: l.entries[:0]}
}

// ForbidRerun records that the transaction has done something that the log cannot repeat.
func (l *Log[Statement]) ForbidRerun() { *l = Log[Statement]{isRerunForbidden: true} }

// IsRerunForbidden reports whether ForbidRerun was called.
func (l *Log[Statement]) IsRerunForbidden() bool { return l.isRerunForbidden }

// NeedsRerun reports whether a rerun may correct a failure with cause. Unless isWhole is set, the client waits for the result
// within its transaction, and gets the errors that PostgreSQL would give. promisesSnapshot is that of the current isolation level.
func (l *Log[Statement]) NeedsRerun(cause Cause, isWhole, promisesSnapshot bool) bool {
	switch cause {
	case TableChange, SkippedCheck:
		return true
	case WriteConflict:
		return isWhole || !promisesSnapshot
	case Deadlock:
		return isWhole && l.CanRerunUnnoticed()
	default:
		return false
	}
}

// CanRerunAfter reports whether a rerun after cause can tell if it repeats what the client was told. Rows are compared only after a
// change of a table, which should fail no payment. After a conflict they have probably changed.
func (l *Log[Statement]) CanRerunAfter(cause Cause) bool {
	for i := range l.entries {
		entry := &l.entries[i]
		if isComparable := !entry.HasRows || cause == TableChange && entry.HasDigest; (!isComparable || entry.PromisesSnapshot) && entry.Response.IsSent() {
			return false
		}
	}
	return !l.isRerunForbidden
}

// CanCompareSentResults reports whether a rerun that has begun can tell if a further attempt repeats what the client was told.
func (l *Log[Statement]) CanCompareSentResults() bool { return l.CanRerunAfter(TableChange) }

// HasUnsentResult reports whether a rerun would replace the result of any entry. Responses are sent in their order.
func (l *Log[Statement]) HasUnsentResult() bool {
	return len(l.entries) > 0 && !l.entries[len(l.entries)-1].Response.IsSent()
}

// CanRerunUnnoticed reports whether a rerun could replace every result, and so cannot fail because one has changed.
func (l *Log[Statement]) CanRerunUnnoticed() bool {
	for i := range l.entries {
		if l.entries[i].Response.IsSent() {
			return false
		}
	}
	return !l.isRerunForbidden
}

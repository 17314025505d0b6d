package history

import (
	"fmt"
	"iter"
	"math"

	"github.com/tidwall/btree"

	"tessel/internal/protocol"
)

// nullNumber stands for NULL in a tuple's numbers.
const nullNumber = math.MinInt64

// row is a row of history_rows.
type row struct {
	id, groupID, counter int64
	// version is the ID of the last transaction that changed more than the counter.
	version int64
	// note is empty for NULL.
	note string
}

// tuple is a row of a result: its integer columns in order, and its text column if it has one.
type tuple struct {
	numbers [4]int64
	text    string
}

func (t tuple) String() string { return fmt.Sprintf("%v %.24q", t.numbers, t.text) }

func (r row) toTuple() tuple {
	return tuple{numbers: [4]int64{r.id, r.groupID, r.counter, r.version}, text: r.note}
}

func (t tuple) toRow() row {
	return row{id: t.numbers[0], groupID: t.numbers[1], counter: t.numbers[2], version: t.numbers[3], note: t.text}
}

type mutationKind string

const (
	mutationInsert mutationKind = "insert"
	mutationUpsert mutationKind = "upsert"
	// mutationUpdate replaces a row that exists.
	mutationUpdate mutationKind = "update"
	// mutationLock is a row as FOR UPDATE has returned it, which it must still be at the commit.
	mutationLock mutationKind = "lock"
	// mutationAdd adds to the counter and sets the version.
	mutationAdd mutationKind = "add"
	// mutationIncrement only adds to the counter.
	mutationIncrement mutationKind = "increment"
	mutationDelete    mutationKind = "delete"
)

// mutation is a transaction's change to one row.
type mutation struct {
	kind mutationKind
	row  row
}

// model is the expected content of the database at one time.
type model struct {
	rows *btree.Map[int64, row]
	// rowHashSum is the sum of hashRow over rows.
	rowHashSum int64
	// markerCount and markerSum cover the IDs of the committed transactions.
	markerCount, markerSum int64
	// quota and balance are the amount and the balance in history_quota.
	quota, balance int64
}

func newModel() *model { return &model{rows: new(btree.Map[int64, row])} }

// apply reports whether the row's presence was what the mutation requires.
func (m *model) apply(change mutation) (isValid bool) {
	current, isPresent := m.rows.Get(change.row.id)
	if isPresent {
		m.rowHashSum -= hashRow(current)
	}
	defer func() {
		if changed, isPresent := m.rows.Get(change.row.id); isPresent {
			m.rowHashSum += hashRow(changed)
		}
	}()
	switch change.kind {
	case mutationLock:
		return isPresent && current == change.row
	case mutationDelete:
		m.rows.Delete(change.row.id)
		return isPresent
	case mutationAdd, mutationIncrement:
		if current.counter += change.row.counter; change.kind == mutationAdd {
			current.version = change.row.version
		}
		if isPresent {
			m.rows.Set(current.id, current)
		}
		return isPresent
	default:
		m.rows.Set(change.row.id, change.row)
		return change.kind == mutationUpsert || isPresent == (change.kind == mutationUpdate)
	}
}

// withMutations returns the model as a transaction with these uncommitted mutations sees it.
func (m *model) withMutations(mutations []mutation) *model {
	if len(mutations) == 0 {
		return m
	}
	changed := *m
	changed.rows = m.rows.Copy()
	for _, change := range mutations {
		changed.apply(change)
	}
	return &changed
}

// idRange is an inclusive range of row IDs.
type idRange struct{ first, last int64 }

// scan yields the rows of ids in ascending order.
func (m *model) scan(ids idRange) iter.Seq[row] {
	return func(yield func(row) bool) {
		m.rows.Ascend(ids.first, func(id int64, found row) bool { return id <= ids.last && yield(found) })
	}
}

// rowCommit is the last commit that changed a row.
type rowCommit struct {
	transactionID int64
	commitTS      protocol.Timestamp
}

package history

import (
	"context"
	"slices"
	"strings"
	"time"

	"tessel/internal/sqlerror"
)

const (
	maxStatementCount = 4
	maxWriteRangeSize = 300
	// blockDivisor relates Options.RowCount to the size of a writer's block.
	blockDivisor = 10
)

const addToRangeSQL = "UPDATE history_rows SET counter = counter + $3, version = $4 WHERE id BETWEEN $1 AND $2"

const deleteRangeSQL = "DELETE FROM history_rows WHERE id BETWEEN $1 AND $2"

type writeKind struct {
	name    string
	weight  int
	isLarge bool
	write   func(*transaction, context.Context) error
}

func listWriteKinds(block idRange) []writeKind {
	return []writeKind{
		{name: "pipelined increments", weight: 140, write: (*transaction).queueIncrements},
		{name: "guarded increment", weight: 20, write: (*transaction).queueGuardedIncrement},
		{name: "pipelined mutations", weight: 60, write: (*transaction).queueMutations},
		{name: "pipelined range update", weight: 10, write: (*transaction).queueRangeUpdate},
		{name: "blind mutations", weight: 80, write: (*transaction).sendBlindMutations},
		{name: "read-modify-write", weight: 90, write: (*transaction).modifyRows},
		{name: "select for update", weight: 50, write: (*transaction).lockRows},
		{name: "range update", weight: 19, write: (*transaction).updateRange},
		{name: "block replacement", weight: 1, isLarge: true, write: func(t *transaction, ctx context.Context) error { return t.replaceBlock(ctx, block) }},
		{name: "import", weight: 8, isLarge: true, write: func(t *transaction, ctx context.Context) error { return t.importRows(ctx, block) }},
	}
}

// runWriter sends transactions until the load stops. ctx ends only when the run is abandoned.
func (s *session) runWriter(ctx context.Context, writerIndex int) {
	defer s.close()
	blockSize := int64(s.options.RowCount / blockDivisor)
	firstID := int64(s.options.RowCount) + int64(writerIndex)*blockSize
	kinds := listWriteKinds(idRange{firstID, firstID + blockSize - 1})
	for s.waitForTurn(nil) {
		s.runTransaction(ctx, drawWeighted(s.random, kinds, func(kind writeKind) int { return kind.weight }))
	}
	s.endStall(true, time.Now())
}

// runTransaction makes one attempt, and records it or passes it to a resolver.
func (s *session) runTransaction(ctx context.Context, kind writeKind) {
	startTime, current := time.Now(), s.beginTransaction(kind.name)
	err := s.attempt(ctx, func(ctx context.Context) error { return current.run(ctx, kind.write) })
	if err == nil {
		s.recorder.recordCommit(current.commitEvent)
		s.announceCommit(current.commitEvent)
	} else if isQuotaExceeded(err) {
		s.recorder.recordRefusal(refusalEvent{
			description: current.description, lowerBound: current.operation.lowerBound, quotaChange: current.quotaChange, balanceChange: current.balanceChange,
		})
	}
	if err != nil && current.mayHaveCommitted(err) {
		current.needsFinalRead = hasCode(err, sqlerror.StatementCompletionUnknown)
		select {
		case s.unknownTransactions <- current:
		case <-ctx.Done():
		}
	} else {
		s.recorder.endOperation(current.operation)
	}
	s.measureStall(s.loadCtx, true, kind.isLarge, startTime, err)
}

// announceCommit sometimes wakes a waiting reader, because a read right after an acknowledgement is the hardest test of freshness.
func (s *session) announceCommit(commit commitEvent) {
	if len(commit.mutations) > 0 && s.random.IntN(8) == 0 {
		select {
		case s.changedRows <- commit.mutations[s.random.IntN(len(commit.mutations))].row:
		default:
		}
	}
}

// drawIDs returns from 1 to maxStatementCount different IDs in random order.
func (s *session) drawIDs(drawID func() int64) (ids []int64) {
	for range 1 + s.random.IntN(maxStatementCount) {
		if id := drawID(); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *transaction) drawMutation(id int64, kinds ...mutationKind) mutation {
	return mutation{kind: kinds[t.random.IntN(len(kinds))], row: t.drawRow(id)}
}

// queueIncrements builds a transaction that reads nothing. Sometimes it writes only its marker.
func (t *transaction) queueIncrements(context.Context) error {
	t.beginPipeline()
	if t.random.IntN(10) != 0 {
		for _, id := range t.drawIDs(t.drawPermanentID) {
			t.queueMutation(t.drawMutation(id, mutationIncrement))
		}
	}
	return nil
}

// queueMutations builds a transaction that the server may run again after a conflict.
func (t *transaction) queueMutations(context.Context) error {
	t.beginPipeline()
	for _, id := range t.drawIDs(t.drawID) {
		if id%2 == 0 {
			t.queueMutation(t.drawMutation(id, mutationIncrement, mutationAdd, mutationUpdate))
		} else {
			t.queueMutation(t.drawMutation(id, mutationUpsert, mutationInsert))
		}
	}
	return nil
}

func (t *transaction) queueRangeUpdate(context.Context) error {
	t.beginPipeline()
	ids, change := t.drawRange(maxWriteRangeSize), t.drawCounterChange()
	ids.last = min(ids.last, int64(t.options.RowCount)-1)
	for id := ids.first + ids.first%2; id <= ids.last; id += 2 {
		t.mutations = append(t.mutations, mutation{mutationAdd, row{id: id, counter: change, version: t.transactionID}})
	}
	t.queueStatement(len(t.mutations), addToRangeSQL+" AND id % 2 = 0", ids.first, ids.last, change, t.transactionID)
	return nil
}

// sendBlindMutations writes at the default isolation level, and learns from the command tags which rows exist.
func (t *transaction) sendBlindMutations(ctx context.Context) error {
	if err := t.begin(ctx, ""); err != nil {
		return err
	}
	for _, id := range t.drawIDs(t.drawID) {
		change := t.drawMutation(id, mutationIncrement, mutationIncrement, mutationUpdate)
		if id%2 != 0 {
			change = t.drawMutation(id, mutationIncrement, mutationIncrement, mutationUpdate, mutationDelete, mutationDelete, mutationInsert)
		}
		if err := t.sendMutation(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// modifyRows writes values that it has computed from what it read, and then reads its own writes.
func (t *transaction) modifyRows(ctx context.Context) error {
	if err := t.beginSnapshot(ctx); err != nil {
		return err
	}
	ids := t.drawIDs(t.drawID)
	rows, err := t.readRows(ctx, newListQuery(ids))
	if err != nil {
		return err
	}
	for _, id := range ids {
		change := t.drawMutation(id, mutationInsert)
		if index := slices.IndexFunc(rows, func(found row) bool { return found.id == id }); index >= 0 {
			change.kind, change.row.counter = mutationUpdate, rows[index].counter+change.row.counter
			if id%2 != 0 && t.random.IntN(2) == 0 {
				change.kind = mutationDelete
			}
		}
		if err := t.sendMutation(ctx, change); err != nil {
			return err
		}
	}
	if t.random.IntN(4) == 0 {
		_, err = t.readRows(ctx, drawWeighted(t.random, t.listRowQueries(t.mutations[0].row), getQueryWeight).query)
	}
	return err
}

// lockRows locks rows at the default isolation level, which must return their newest versions and keep
// other writers out. It then writes values that it has computed from some of them.
func (t *transaction) lockRows(ctx context.Context) error {
	if err := t.begin(ctx, ""); err != nil {
		return err
	}
	locking, clauses := newListQuery(t.drawIDs(t.drawID)), []string{" FOR UPDATE", " FOR UPDATE", " FOR UPDATE SKIP LOCKED", " FOR SHARE"}
	locking.sql += clauses[t.random.IntN(len(clauses))]
	read, err := t.runQuery(ctx, locking)
	for i := 0; i < len(read.result) && err == nil; i++ {
		locked := read.result[i].toRow()
		if t.mutations = append(t.mutations, mutation{mutationLock, locked}); t.random.IntN(2) == 0 {
			change := t.drawMutation(locked.id, mutationUpdate)
			change.row.counter += locked.counter
			err = t.sendMutation(ctx, change)
		}
	}
	return err
}

func (t *transaction) updateRange(ctx context.Context) error {
	ids, change := t.drawRange(maxWriteRangeSize), t.drawCounterChange()
	mutations, err := t.beginRangeWrite(ctx, ids, mutation{mutationAdd, row{counter: change, version: t.transactionID}})
	if err == nil && t.random.IntN(2) == 0 {
		err = t.execute(ctx, stageAllSQL)
	}
	if err != nil {
		return err
	}
	err = t.sendRangeWrite(ctx, mutations, addToRangeSQL, ids.first, ids.last, change, t.transactionID)
	if err != nil || len(mutations) == 0 || !t.hasCommitTimeout() {
		return err
	}
	// The increment of a staged row outlasts the staging if the commit fails after its prewrite.
	return t.sendMutation(ctx, t.drawMutation(mutations[0].row.id, mutationIncrement))
}

// beginRangeWrite returns a copy of template for each row of ids in a new snapshot.
func (t *transaction) beginRangeWrite(ctx context.Context, ids idRange, template mutation) (mutations []mutation, err error) {
	if err := t.beginSnapshot(ctx); err != nil {
		return nil, err
	}
	rows, err := t.readRows(ctx, newRangeQuery(ids))
	for _, found := range rows {
		template.row.id = found.id
		mutations = append(mutations, template)
	}
	return mutations, err
}

// replaceBlock deletes the rows of block, or if it has none, fills it with COPY.
func (t *transaction) replaceBlock(ctx context.Context, block idRange) error {
	deletions, err := t.beginRangeWrite(ctx, block, mutation{kind: mutationDelete})
	if err != nil {
		return err
	}
	if len(deletions) > 0 {
		return t.sendRangeWrite(ctx, deletions, deleteRangeSQL, block.first, block.last)
	}
	var rows []row
	for id := block.first; id <= block.last; id++ {
		copied := t.drawRow(id)
		copied.note += strings.Repeat(".", t.random.IntN(t.options.LargeNoteSize))
		rows = append(rows, copied)
	}
	if err := t.copyRows(ctx, rows); err != nil {
		return err
	}
	_, err = t.readRows(ctx, newAggregateQuery(allIDs))
	return err
}

package history

import (
	"context"
	"fmt"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	maxPageSize = 3000
	// wideQueryRadius selects enough rows to exceed most budgets from minMemoryLimit to 16 times that.
	wideQueryRadius = 600
	minMemoryLimit  = 64 << 10
	// maxSnapshotIdleTime is the longest time between two queries of a read-only transaction.
	maxSnapshotIdleTime = time.Second
)

type weightedQuery struct {
	weight int
	query  query
}

func getQueryWeight(choice weightedQuery) int { return choice.weight }

func (s *session) drawPage(maxSize int) page {
	return page{limit: s.drawSize(maxSize), offset: s.drawSize(maxSize) / 10, isDescending: s.random.IntN(2) == 0}
}

// listRowQueries returns queries of history_rows that are likely to cover target.
func (s *session) listRowQueries(target row) []weightedQuery {
	around := idRange{max(target.id-int64(s.drawSize(maxPageSize))+1, 0), target.id + int64(s.drawSize(maxPageSize)) - 1}
	maxGroupID := min(s.random.Int64N(2*groupCount), groupCount-1)
	return append(listWideQueries(around), []weightedQuery{
		{40, newPointQuery(target.id)},
		{10, newListQuery(append(s.drawIDs(s.drawID), target.id))},
		{10, newRangeQuery(around)},
		{10, newOrderedQuery(around, maxGroupID, s.drawPage(maxPageSize))},
		{5, newOrderedQuery(idRange{target.id, allIDs.last}, maxGroupID, s.drawPage(maxPageSize))},
		{5, newOrderedQuery(idRange{0, target.id}, maxGroupID, s.drawPage(maxPageSize))},
		{5, newTopQuery(target.groupID, s.drawPage(100))},
		{5, newVersionQuery(target.version)},
		{5, newAggregateQuery(around)},
		{15, newAggregateQuery(allIDs)},
		{5, newGroupQuery(s.drawCounterChange())},
		{3, newManyGroupsQuery()},
		{3, newStagedJoinQuery(s.random.Int64N(2))},
		{5, newSelfJoinQuery(around)},
	}...)
}

func (s *session) drawQuery(mode readMode, target row) query {
	if mode.memoryLimit != 0 && s.random.IntN(4) != 0 {
		return drawWeighted(s.random, listWideQueries(idRange{target.id - wideQueryRadius, target.id + wideQueryRadius}), getQueryWeight).query
	}
	choices := append(s.listRowQueries(target), weightedQuery{2, newMarkerJoinQuery(s.drawRange(maxPageSize))}, weightedQuery{5, newMarkerQuery()},
		weightedQuery{3, newQuotaQuery()})
	if s.random.IntN(500) == 0 {
		return newRangeQuery(allIDs)
	}
	return drawWeighted(s.random, choices, getQueryWeight).query
}

// readMode is how a reader chooses its timestamp and replica.
type readMode struct {
	replica string
	// age is the staleness bound, or with isAtTimestamp, how far the timestamp lies back.
	age           time.Duration
	isAtTimestamp bool
	// forcesExchanges keeps even the smallest intermediate results on the stores.
	forcesExchanges                       bool
	bypassesSegments, bypassesResultCache bool
	// memoryLimit, if not 0, is a budget in bytes that makes queries spill, or fail with 53200.
	memoryLimit int
}

func (s *session) drawReadMode() readMode {
	mode := readMode{replica: []string{"any", "leader", "follower"}[s.random.IntN(3)], forcesExchanges: s.random.IntN(2) == 0}
	mode.bypassesResultCache = s.random.IntN(3) == 0
	if mode.bypassesSegments = s.random.IntN(8) == 0; s.random.IntN(16) == 0 {
		mode.memoryLimit = minMemoryLimit << s.random.IntN(5)
	}
	// An older read might precede the tables.
	if time.Since(s.loadTime) > maxReadAge && s.random.IntN(4) == 0 {
		mode.age, mode.isAtTimestamp = time.Duration(1+s.random.Int64N(maxReadAge.Milliseconds()))*time.Millisecond, s.random.IntN(2) == 0
	}
	return mode
}

func (s *session) setReadMode(ctx context.Context, mode readMode) error {
	staleness := mode.age
	if mode.isAtTimestamp {
		staleness = 0
	}
	threshold, memoryLimit := "DEFAULT", "DEFAULT"
	if mode.memoryLimit != 0 {
		memoryLimit = fmt.Sprintf("'%dkB'", mode.memoryLimit>>10)
	}
	if mode.forcesExchanges {
		threshold = "1"
	}
	return s.execute(ctx, fmt.Sprintf("RESET tessel.read_timestamp; SET tessel.replica_read = '%s'; SET tessel.max_staleness = '%dms'; "+
		"SET tessel.exchange_threshold = %s; SET tessel.query_memory_limit = %s; SET tessel.use_segments = %t; SET tessel.use_result_cache = %t",
		mode.replica, staleness.Milliseconds(), threshold, memoryLimit, !mode.bypassesSegments, !mode.bypassesResultCache))
}

func (s *session) setReadTimestamp(ctx context.Context, readTS protocol.Timestamp) error {
	return s.execute(ctx, fmt.Sprintf("SET tessel.read_timestamp = '%d'", readTS))
}

// runReader sends queries until the load stops.
func (s *session) runReader(ctx context.Context) {
	defer s.close()
	for {
		// The settings are sent before the wait, so that a query can follow an acknowledgement at once.
		mode, target := s.drawReadMode(), row{id: s.drawID(), groupID: s.random.Int64N(groupCount)}
		startTime := time.Now()
		err := s.attempt(ctx, func(ctx context.Context) error { return s.setReadMode(ctx, mode) })
		setupDuration := time.Since(startTime)
		if !s.waitForTurn(&target) {
			s.endStall(false, time.Now())
			return
		}
		startTime = time.Now().Add(-setupDuration)
		isTransaction := s.random.IntN(100) == 0
		if err == nil {
			err = s.attempt(ctx, func(ctx context.Context) error {
				err := s.readSnapshot(ctx, mode, isTransaction, s.drawQuery(mode, target))
				if mode.memoryLimit != 0 && hasCode(err, sqlerror.OutOfMemory) {
					s.recorder.updateReport(func(report *Report) { report.OverBudgetReadCount++ })
					return s.rollBack(ctx)
				}
				return err
			})
		}
		s.measureStall(s.loadCtx, false, isTransaction, startTime, err)
	}
}

// readSnapshot runs first. With isTransaction, it waits and runs a second query, which must see the same snapshot
// at REPEATABLE READ, and be as fresh as a first one at READ COMMITTED.
func (s *session) readSnapshot(ctx context.Context, mode readMode, isTransaction bool, first query) (err error) {
	running := s.recorder.beginOperation(mode.age)
	defer s.recorder.endOperation(running)
	description, freshTime := fmt.Sprintf("a read on gateway %d with %+v", s.gatewayIndex+1, mode), running.startTime-mode.age
	var snapshotTS protocol.Timestamp
	recordQuery := func(sent query) error {
		read, err := s.runQuery(ctx, sent)
		if err != nil {
			return err
		}
		if snapshotTS != 0 && read.readTS != snapshotTS {
			return newViolation(WrongResult, "%s has timestamp %d, expected %d", description, read.readTS, snapshotTS)
		}
		snapshotTS, read.description, read.freshTime = read.readTS, description, freshTime
		s.recorder.recordRead(read)
		return nil
	}
	if mode.isAtTimestamp {
		// Exactly a commit's timestamp is the boundary case.
		snapshotTS, freshTime = running.lowerBound, 0
		if err := s.setReadTimestamp(ctx, snapshotTS); err != nil {
			return err
		}
	}
	if !isTransaction {
		return recordQuery(first)
	}
	isolation := "REPEATABLE READ"
	isReadCommitted := s.random.IntN(2) == 0
	if isReadCommitted {
		isolation = "READ COMMITTED"
	}
	if err := s.execute(ctx, "BEGIN READ ONLY, ISOLATION LEVEL "+isolation); err != nil {
		return err
	}
	if err := recordQuery(first); err != nil {
		return err
	}
	timeutil.Sleep(ctx, time.Duration(s.random.Int64N(int64(maxSnapshotIdleTime))))
	if isReadCommitted && !mode.isAtTimestamp {
		snapshotTS, freshTime = 0, s.recorder.getTime()-mode.age
	}
	if err := recordQuery(newAggregateQuery(allIDs)); err != nil {
		return err
	}
	return s.execute(ctx, "COMMIT")
}

// readAllTables compares all rows with the model, at the leaders and at followers.
func (s *session) readAllTables(ctx context.Context) error {
	defer s.close()
	for _, mode := range []readMode{{replica: "leader"}, {replica: "follower"}} {
		for _, sent := range []query{newRangeQuery(allIDs), newMarkerQuery(), newQuotaQuery()} {
			err := s.retry(ctx, func(ctx context.Context) error {
				if err := s.setReadMode(ctx, mode); err != nil {
					return err
				}
				return s.readSnapshot(ctx, mode, false, sent)
			})
			if err != nil {
				return fmt.Errorf("read all rows: %w", err)
			}
		}
	}
	return nil
}

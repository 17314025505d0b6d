package history

import (
	"context"
	"fmt"
	"math"
	"strings"
)

// Row IDs below Options.RowCount are shared by all writers. The even ones are permanent, and the
// odd ones are inserted and deleted. Above them, each writer has a block for its large transactions.
const (
	groupCount  = 16
	minRowCount = 2 * groupCount
	// markerPartitionSize separates the markers of consecutive transactions, so that the primary keys lie in several regions.
	markerPartitionSize  = 1_000_000_000
	markerPartitionCount = 4
	// loadTransactionID is the ID of the first transaction, and so the version of the initial rows.
	loadTransactionID = markerPartitionSize + 1
	maxCounterChange  = 1000
)

const schemaSQL = `DROP TABLE IF EXISTS history_rows, history_markers, history_quota;
CREATE TABLE history_rows (id bigint PRIMARY KEY, group_id bigint NOT NULL, counter bigint NOT NULL, version bigint NOT NULL, note text);
CREATE INDEX history_rows_version ON history_rows (version);
CREATE TABLE history_markers (id bigint PRIMARY KEY, is_committed boolean NOT NULL);
CREATE TABLE history_quota (id bigint PRIMARY KEY, amount smallint NOT NULL, balance bigint NOT NULL CHECK (balance BETWEEN 0 AND 100));
INSERT INTO history_quota VALUES (0, 0, 0)`

// createTables replaces the tables, loads them in one transaction, and spreads them over the stores.
func (s *session) createTables(ctx context.Context) error {
	if err := s.connect(ctx); err != nil {
		return err
	}
	defer s.close()
	script := strings.Join([]string{"SET statement_timeout = 0", schemaSQL, sequenceSchemaSQL, formatGrantsSchema(s.auditorPassword)}, ";")
	for statement := range strings.SplitSeq(script, ";") {
		if err := s.execute(ctx, statement); err != nil {
			return err
		}
	}
	for partition := 1; partition < markerPartitionCount; partition++ {
		err := s.execute(ctx, fmt.Sprintf("CALL tessel.split_at('history_markers', %d)", partition*markerPartitionSize))
		if err == nil {
			err = s.execute(ctx, fmt.Sprintf("CALL tessel.split_at('history_rows', %d)", partition*s.options.RowCount/markerPartitionCount))
		}
		if err != nil {
			return err
		}
	}
	if err := s.createItems(ctx); err != nil {
		return err
	}
	if s.options.MigrationInterval > 0 {
		if err := s.execute(ctx, migrationSchemaSQL); err != nil {
			return err
		}
	}
	if s.options.FollowsFeed {
		if err := s.createFeed(ctx); err != nil {
			return err
		}
	}
	load := s.beginTransaction("load")
	defer s.recorder.endOperation(load.operation)
	if err := load.run(ctx, (*transaction).loadRows); err != nil {
		return err
	}
	s.recorder.recordCommit(load.commitEvent)
	return nil
}

func (t *transaction) loadRows(ctx context.Context) error {
	var rows []row
	for id := range int64(t.options.RowCount) {
		if id%2 == 0 || t.random.IntN(2) == 0 {
			rows = append(rows, t.drawRow(id))
		}
	}
	if err := t.begin(ctx, ""); err != nil {
		return err
	}
	return t.copyRows(ctx, rows)
}

func (t *transaction) drawRow(id int64) row {
	drawn := row{id: id, groupID: t.random.Int64N(groupCount), counter: t.drawCounterChange(), version: t.transactionID}
	if t.random.IntN(4) != 0 {
		drawn.note = fmt.Sprintf("note %d", t.random.IntN(1000))
	}
	return drawn
}

func (s *session) drawCounterChange() int64 {
	return (1 + s.random.Int64N(maxCounterChange)) * (2*s.random.Int64N(2) - 1)
}

// drawPermanentID returns an ID whose probability falls with its rank. The ranks are scattered over the table.
func (s *session) drawPermanentID() int64 {
	const scatterPrime = 1_000_003
	count := int64(s.options.RowCount / 2)
	rank := int64(math.Pow(float64(count), s.random.Float64())) - 1
	return rank * scatterPrime % count * 2
}

func (s *session) drawID() int64 { return s.drawPermanentID() + s.random.Int64N(2) }

// drawSize returns a number from 1 to limit whose logarithm is uniform.
func (s *session) drawSize(limit int) int { return int(math.Pow(float64(limit), s.random.Float64())) }

// drawRange returns up to maxSize consecutive IDs that start among the shared rows.
func (s *session) drawRange(maxSize int) idRange {
	first := s.random.Int64N(int64(s.options.RowCount))
	return idRange{first, first + int64(s.drawSize(maxSize))}
}

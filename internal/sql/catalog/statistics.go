package catalog

import (
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/statistics"
	"tessel/internal/sql/tablescan"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// statisticsInterval is the time between two searches for new and for outdated statistics.
	statisticsInterval = 5 * time.Second
	// A table of minAnalyzedBytes is analyzed again when its size has changed by outdatedSizeRatio, and after maxStatisticsAge.
	minAnalyzedBytes  = 128 << 10
	outdatedSizeRatio = 1.5
	maxStatisticsAge  = time.Hour
	// claimDuration is how long the other gateways leave a table to the one that has begun to analyze it.
	claimDuration = 30 * time.Second
	// maxSampleBytes bounds the memory of a table's sample.
	maxSampleBytes = 256 << 20
)

// storedStatistics is a value of statisticsTableID.
type storedStatistics struct {
	SampleTS protocol.Timestamp
	// SizeBytes is the size of the table at SampleTS.
	SizeBytes uint64
	Table     *statistics.Table
}

// statisticsHeader is a value of statisticsHeadersTableID. Gateways poll it instead of the statistics, which are large.
type statisticsHeader struct {
	// SampleTS is that of the stored statistics. ClaimTS is later while a gateway analyzes the table.
	SampleTS, ClaimTS protocol.Timestamp
}

// Analyze samples the committed rows of table and stores their statistics. This gateway
// uses them at once, and the others within statisticsInterval.
func (es *Estimator) Analyze(ctx context.Context, table *schema.Table) error {
	es.estimates.getEntry(table)
	if err := es.loadSizes(ctx, table); err != nil {
		return err
	}
	source, partitioned := tablescan.Source{Table: table}, es.getNewestSnapshot().findPartitioned(table)
	if partitioned != nil {
		table, source.Table, source.Partitions = partitioned.Parent.Table, partitioned.Table, partitioned.Set
	}
	for _, id := range listRowStorageIDs(table, partitioned) {
		regions, err := es.meta.ListRegions(ctx, keys.TableSpan(id))
		if err != nil {
			return err
		}
		source.Parts = append(source.Parts, regions)
	}
	entry, _ := es.estimates.getEntry(table)
	reader, err := es.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	// Reading segments would build them for tables and columns that no query scans.
	scanner := tablescan.Scanner{Reader: &distributor.Reader{Router: es.router, Transaction: reader, MemoryPool: es.memory, BypassesSegments: true}}
	memory := es.memory.NewBoundedAccount(maxSampleBytes)
	defer memory.Clear()
	sample, err := scanner.Sample(ctx, source, statistics.ListOrdinals(table), float64(entry.sizeBytes)/entry.rowBytes, memory)
	if err != nil {
		return err
	}
	stored := storedStatistics{SampleTS: reader.ReadTS(), SizeBytes: entry.sizeBytes, Table: sample.Summarize(table)}
	err = es.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		return writeStatistics(transaction, table.ID, stored.SampleTS, stored)
	})
	if err == nil {
		es.storeInCache(table.ID, stored)
	}
	return err
}

func (es *Estimator) storeInCache(id keys.TableID, stored storedStatistics) {
	es.estimates.update(id, func(entry *estimateEntry) { es.estimates.setStatistics(entry, stored) })
}

// reloadStatistics returns the stored statistics of a table after their eviction, or nil after a failure.
func (es *Estimator) reloadStatistics(ctx context.Context, id keys.TableID) *statistics.Table {
	var stored storedStatistics
	reader, err := es.transactions.Begin(ctx)
	if err == nil {
		defer reader.Close()
		err = readValue(ctx, reader, newSystemKey(statisticsTableID, id), &stored)
	}
	if err != nil {
		stored = storedStatistics{} // The background refresh then loads them, and replaces the plans.
	}
	es.storeInCache(id, stored)
	return stored.Table
}

// writeStatistics takes a value that is encoded like a storedStatistics with sampleTS.
func writeStatistics(transaction *txn.Transaction, id keys.TableID, sampleTS protocol.Timestamp, stored any) error {
	return errors.Join(writeValue(transaction, newSystemKey(statisticsTableID, id), stored),
		writeValue(transaction, newSystemKey(statisticsHeadersTableID, id), statisticsHeader{SampleTS: sampleTS}))
}

// maintainStatistics keeps the statistics of the planned tables current until ctx ends.
func (es *Estimator) maintainStatistics(ctx context.Context) {
	for timeutil.Sleep(ctx, statisticsInterval) {
		outdatedTables, err := es.loadStatistics(ctx, es.estimates.listTables(es.getNewestSnapshot())...)
		for _, table := range outdatedTables {
			err = errors.Join(err, es.analyzeUnlessClaimed(ctx, table))
		}
		if err != nil && ctx.Err() == nil {
			es.logger.Warn("refreshing statistics failed and will be repeated", "error", err)
		}
	}
}

// loadStatistics reads the statistics of tables that have changed, and returns the tables that need new ones.
func (es *Estimator) loadStatistics(ctx context.Context, tables ...*schema.Table) (outdatedTables []*schema.Table, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	reader, err := es.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	headerKeys := make([]keys.Key, len(tables))
	for i, table := range tables {
		headerKeys[i] = newSystemKey(statisticsHeadersTableID, table.ID)
	}
	encodedHeaders, err := reader.BatchGet(ctx, headerKeys)
	if err != nil {
		return nil, err
	}
	for i, table := range tables {
		var header statisticsHeader
		if err := decodeValue(encodedHeaders[i], &header); err != nil {
			return nil, err
		}
		entry, _ := es.estimates.getEntry(table)
		if header.SampleTS > entry.stored.SampleTS {
			entry.stored = storedStatistics{}
			if err := readValue(ctx, reader, newSystemKey(statisticsTableID, table.ID), &entry.stored); err != nil {
				return nil, err
			}
			es.storeInCache(table.ID, entry.stored)
		}
		if entry.isOutdated(reader.ReadTS()) {
			outdatedTables = append(outdatedTables, table)
		}
	}
	return outdatedTables, nil
}

func (e *estimateEntry) isOutdated(now protocol.Timestamp) bool {
	lower, higher := min(e.sizeBytes, e.stored.SizeBytes), max(e.sizeBytes, e.stored.SizeBytes)
	return higher >= minAnalyzedBytes && (float64(higher) > float64(lower)*outdatedSizeRatio || e.stored.SampleTS.Add(maxStatisticsAge) < now)
}

// analyzeUnlessClaimed analyzes table unless another gateway is doing so, or has just done so.
func (es *Estimator) analyzeUnlessClaimed(ctx context.Context, table *schema.Table) error {
	entry, _ := es.estimates.getEntry(table)
	key, isClaimed := newSystemKey(statisticsHeadersTableID, table.ID), false
	err := es.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		var header statisticsHeader
		err := readValue(ctx, transaction, key, &header)
		if isClaimed = header.SampleTS > entry.stored.SampleTS || header.ClaimTS.Add(claimDuration) > transaction.ReadTS(); isClaimed || err != nil {
			return err
		}
		header.ClaimTS = transaction.ReadTS()
		return writeValue(transaction, key, header)
	})
	if isClaimed || err != nil {
		return err
	}
	return es.Analyze(ctx, table)
}

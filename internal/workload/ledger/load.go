package ledger

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"tessel/internal/workload/client"
)

const (
	// copyRowCount is the number of rows in one COPY statement, and writeRowCount that in one write to its connection.
	copyRowCount, writeRowCount = 1_000_000, 500
	// minStripeRowCount is the smallest share of a table that gets its own connection.
	minStripeRowCount   = 50_000
	maxCopyAttemptCount = 10
	// connectionsPerURL is the number of imports that a gateway with 1 GiB admits at a time.
	connectionsPerURL = 8
	// maxScatteredRegionCount is the region count above which tessel.split_at_keys spreads the regions by itself.
	maxScatteredRegionCount = 64
)

//go:embed schema.sql
var schemaSQL string

// LoadOptions configures Load.
type LoadOptions struct {
	URLs    []string
	Dataset Dataset
	// ConnectionCount is by default connectionsPerURL for each URL, and at most 2 for each processor.
	ConnectionCount int
	// RegionCount is the number of regions to create before the load. With 0, regions split as they fill.
	RegionCount int64
	// PartitionInterval, if not 0, partitions transfers and entries by time. It is the range of the partitions after the loaded days.
	PartitionInterval time.Duration
	// DropsExisting replaces the ledger's tables if they exist. Otherwise existing tables are an error.
	DropsExisting bool
	// Progress receives a progress bar.
	Progress io.Writer
}

type loader struct {
	pool        *client.Pool
	generator   *generator
	isTessel    bool
	progress    *progressbar.ProgressBar
	regionCount int64
	// isPartitioned is set by createTables.
	isPartitioned bool
}

// Load creates the ledger's tables and fills them. It returns the number of rows loaded.
func Load(ctx context.Context, options LoadOptions) (rowCount int64, err error) {
	dataset := options.Dataset
	if err := dataset.validate(); err != nil {
		return 0, err
	}
	if options.ConnectionCount = cmp.Or(options.ConnectionCount, min(connectionsPerURL*len(options.URLs), 2*runtime.GOMAXPROCS(0))); options.ConnectionCount < 1 {
		return 0, fmt.Errorf("the connection count is %d, but must be at least 1", options.ConnectionCount)
	}
	pool, err := client.NewPool(options.URLs, options.ConnectionCount)
	if err != nil {
		return 0, err
	}
	defer pool.Close()
	l := &loader{pool: pool, generator: newGenerator(dataset), regionCount: options.RegionCount}
	if l.isTessel, err = pool.IsTessel(ctx); err != nil {
		return 0, err
	}
	if err := l.createTables(ctx, options); err != nil {
		return 0, err
	}

	rowCount = dataset.MerchantCount + dataset.AccountCount + 3*dataset.TransferCount
	l.progress = progressbar.NewOptions64(rowCount, progressbar.OptionSetWriter(options.Progress),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"),
		progressbar.OptionSetWidth(20), progressbar.OptionThrottle(time.Second), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetDescription("generating"), progressbar.OptionSetRenderBlankState(true))
	for _, source := range buildTableSources(l.generator) {
		if err := l.loadTable(ctx, source, int64(options.ConnectionCount)); err != nil {
			return 0, fmt.Errorf("load table %s: %w", source.name, err)
		}
	}
	return rowCount, pool.Exec(ctx, "INSERT INTO ledger_dataset VALUES ($1, $2, $3, $4, $5)",
		dataset.Seed, dataset.MerchantCount, dataset.AccountCount, dataset.TransferCount, dataset.EndTime)
}

func (l *loader) createTables(ctx context.Context, options LoadOptions) (err error) {
	statements := schemaSQL
	if l.isPartitioned = options.PartitionInterval != 0; l.isPartitioned {
		if statements, err = formatPartitionedSchema(options.Dataset, options.PartitionInterval, time.Now()); err != nil {
			return err
		}
	}
	if options.DropsExisting {
		statements = "DROP TABLE IF EXISTS ledger_dataset, merchants, accounts, transfers, entries, payments;" + statements
	}
	if err := l.pool.Exec(ctx, statements); err != nil {
		return fmt.Errorf("create tables: %w", err)
	}
	return nil
}

// loadTable cuts the table into contiguous stripes and loads each over its own connection.
func (l *loader) loadTable(ctx context.Context, source tableSource, connectionCount int64) error {
	l.progress.Describe(source.name)
	stripeCount := min(connectionCount, source.rowCount/minStripeRowCount+1)
	getStripeStart := func(stripe int64) int64 { return source.rowCount * stripe / stripeCount }
	regionCount := max(stripeCount, l.regionCount*source.regionPercent/100)
	if l.isPartitioned && slices.Contains(partitionedTables, source.name) {
		regionCount /= int64(historyDuration / day) // A split applies to each partition.
	}
	if err := l.splitTable(ctx, source, regionCount); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for stripe := range stripeCount {
		group.Go(func() error { return l.loadStripe(groupCtx, source, getStripeStart(stripe), getStripeStart(stripe+1)) })
	}
	if err := group.Wait(); err != nil || l.isTessel {
		return err
	}
	return l.pool.Exec(ctx, "VACUUM ANALYZE "+source.name)
}

// splitTable cuts the empty table into regions that will hold equally many rows, and spreads them over the stores.
func (l *loader) splitTable(ctx context.Context, source tableSource, regionCount int64) error {
	if regionCount = min(regionCount, source.rowCount); !l.isTessel || regionCount < 2 {
		return nil
	}
	keyColumns := make([][]string, source.keyColumnCount)
	for regionIndex := int64(1); regionIndex < regionCount; regionIndex++ {
		values := strings.Split(string(source.appendRow(nil, l.generator, source.rowCount*regionIndex/regionCount)), "\t")
		for i := range keyColumns {
			keyColumns[i] = append(keyColumns[i], values[i])
		}
	}
	statement, arguments := "CALL tessel.split_at_keys($1", []any{source.name}
	for _, column := range keyColumns {
		arguments = append(arguments, column)
		statement += fmt.Sprintf(", $%d", len(arguments))
	}
	if err := l.pool.Exec(ctx, statement+")", arguments...); err != nil || regionCount > maxScatteredRegionCount {
		return err
	}
	return l.pool.Exec(ctx, "CALL tessel.scatter($1)", source.name)
}

func (l *loader) loadStripe(ctx context.Context, source tableSource, startIndex, endIndex int64) error {
	g := l.generator.fork(0)
	for attempt := 1; startIndex < endIndex; attempt++ {
		rows := &rowReader{source: source, generator: g, progress: l.progress, nextIndex: startIndex, endIndex: min(startIndex+copyRowCount, endIndex)}
		switch err := l.copyRows(ctx, source.name, rows); {
		case err == nil:
			startIndex, attempt = rows.endIndex, 0
		case client.GetSQLState(err) != sqlStateSerializationFailure || attempt == maxCopyAttemptCount:
			return err
		default:
			_ = l.progress.Add64(startIndex - rows.nextIndex) // The bar only informs.
		}
	}
	return nil
}

func (l *loader) copyRows(ctx context.Context, tableName string, rows io.Reader) error {
	return l.pool.WithConnection(ctx, func(conn *pgxpool.Conn) (err error) {
		if l.isTessel {
			// A new table has no column segments that the commit of staged rows would discard.
			_, err = conn.Exec(ctx, "SET tessel.staging_threshold = '256kB'")
		}
		if err == nil {
			_, err = conn.Conn().PgConn().CopyFrom(ctx, rows, "COPY "+tableName+" FROM STDIN")
		}
		return err
	})
}

// rowReader generates the rows of source from nextIndex to endIndex.
type rowReader struct {
	source              tableSource
	generator           *generator
	progress            *progressbar.ProgressBar
	nextIndex, endIndex int64
	// unread is a suffix of buffer.
	buffer, unread []byte
}

func (r *rowReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 {
		rowCount := min(writeRowCount, r.endIndex-r.nextIndex)
		if rowCount == 0 {
			return 0, io.EOF
		}
		r.buffer = r.buffer[:0]
		for range rowCount {
			r.buffer = r.source.appendRow(r.buffer, r.generator, r.nextIndex)
			r.nextIndex++
		}
		r.unread = r.buffer
		_ = r.progress.Add64(rowCount) // The bar only informs.
	}
	length := copy(output, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}

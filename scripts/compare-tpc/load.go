package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// compositeKeys has the primary keys of the specifications that are not just a table's first column.
var compositeKeys = map[string]string{
	"lineitem": "l_orderkey, l_linenumber", "partsupp": "ps_partkey, ps_suppkey",
	"store_sales": "ss_item_sk, ss_ticket_number", "store_returns": "sr_item_sk, sr_ticket_number",
	"catalog_sales": "cs_item_sk, cs_order_number", "catalog_returns": "cr_item_sk, cr_order_number",
	"web_sales": "ws_item_sk, ws_order_number", "web_returns": "wr_item_sk, wr_order_number",
	"inventory": "inv_date_sk, inv_item_sk, inv_warehouse_sk",
}

const listTablesSQL = `SELECT table_name, first(column_name ORDER BY column_index), string_agg(column_name || ' ' || data_type, ', ' ORDER BY column_index)
	FROM duckdb_columns() WHERE NOT internal AND schema_name = 'main' GROUP BY 1`

func loadTables(ctx context.Context, peer *sql.DB) error {
	tables, err := runOnDuckDB(peer, listTablesSQL)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(filepath.Dir(*duckDBPath), "csv")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	startTime := time.Now()
	loads, ctx := errgroup.WithContext(ctx)
	for _, table := range tables {
		name, key, columns := table[0], table[1], table[2]
		if composite, isComposite := compositeKeys[name]; isComposite {
			key = composite
		}
		path := filepath.Join(directory, name)
		if err := syscall.Mkfifo(path, 0o600); err != nil {
			return err
		}
		go func() {
			if _, err := peer.Exec(fmt.Sprintf("COPY %s TO '%s' (HEADER false, USE_TMP_FILE false)", name, strings.ReplaceAll(path, "'", "''"))); err != nil {
				log.Fatal(err)
			}
		}()
		loads.Go(func() error { return copyTable(ctx, name, fmt.Sprintf("(%s, PRIMARY KEY (%s))", columns, key), path) })
	}
	err = loads.Wait()
	log.Printf("loaded in %.0f s", time.Since(startTime).Seconds())
	return err
}

// copyTable also scans the table, which makes the stores build its column segments.
func copyTable(ctx context.Context, name, definition, path string) error {
	conn, err := connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := runOnTessel(ctx, conn, fmt.Sprintf("DROP TABLE IF EXISTS %[1]s; CREATE TABLE %[1]s %s", name, definition)); err != nil {
		return err
	}
	if _, err := conn.CopyFrom(ctx, file, "COPY "+name+" FROM STDIN (FORMAT csv)"); err != nil {
		return fmt.Errorf("load %s: %w", name, err)
	}
	if _, err := runOnTessel(ctx, conn, "ANALYZE "+name); err != nil {
		return err
	}
	_, err = runOnTessel(ctx, conn, "SELECT count(*) FROM "+name)
	return err
}

// Command compare-tpc times the queries of TPC-H or TPC-DS on a Tessel cluster and on DuckDB, and compares their answers.
//
// DuckDB's extensions supply the rows and the queries. It is a module of its own, so that Tessel does not depend on DuckDB.
//
//	duckdb tpch.duckdb -c "CALL dbgen(sf = 1); CREATE SCHEMA suite; CREATE TABLE suite.queries AS FROM tpch_queries()"
//	go run . -url "$URL" -duckdb tpch.duckdb -load
//
// For TPC-DS, the functions are dsdgen and tpcds_queries.
package main

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"log"
	"math"
	"regexp"
	"strconv"
	"time"

	_ "github.com/duckdb/duckdb-go/v2"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	url          = flag.String("url", "", "URL of a gateway")
	duckDBPath   = flag.String("duckdb", "", "DuckDB's file with the tables and suite.queries")
	isLoading    = flag.Bool("load", false, "replace Tessel's tables with DuckDB's")
	queryPattern = flag.String("queries", "", "regular expression that selects queries by their whole number")
	runCount     = flag.Int("runs", 3, "timed runs of each query on each system; the fastest counts")
	timeout      = flag.Duration("timeout", 20*time.Second, "statement_timeout on Tessel")
	isExplaining = flag.Bool("explain", false, "also print EXPLAIN ANALYZE")
)

type query struct {
	number int
	text   string
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	peer, err := sql.Open("duckdb", *duckDBPath+"?access_mode=read_only&autoinstall_known_extensions=false")
	if err != nil {
		return err
	}
	defer peer.Close()
	if *isLoading {
		if err := loadTables(ctx, peer); err != nil {
			return err
		}
	}
	conn, err := connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := runOnTessel(ctx, conn, fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds())); err != nil {
		return err
	}
	queries, err := listQueries(peer)
	if err != nil {
		return err
	}
	var logSum float64
	var count, slowCount, failedCount int
	fmt.Println("query tessel_ms duckdb_ms ratio")
	for _, selected := range queries {
		ownTime, peerTime, err := compareQuery(ctx, conn, peer, selected.text)
		if err != nil {
			failedCount++
			fmt.Printf("%d %.200v\n", selected.number, err)
			continue
		}
		ratio := peerTime.Seconds() / ownTime.Seconds()
		if logSum, count = logSum+math.Log(ratio), count+1; ratio < 1/1.5 {
			slowCount++
		}
		fmt.Printf("%d %.1f %.1f %.2f\n", selected.number, ownTime.Seconds()*1e3, peerTime.Seconds()*1e3, ratio)
	}
	fmt.Printf("geometric mean %.2f of %d queries, %d above 1.5 times DuckDB's time, %d failed\n", math.Exp(logSum/float64(count)), count, slowCount, failedCount)
	return nil
}

func listQueries(peer *sql.DB) (queries []query, err error) {
	pattern, err := regexp.Compile("^(" + *queryPattern + ")$")
	if err != nil {
		return nil, err
	}
	rows, err := runOnDuckDB(peer, "SELECT query_nr, query FROM suite.queries ORDER BY 1")
	for _, row := range rows {
		if number, _ := strconv.Atoi(row[0]); *queryPattern == "" || pattern.MatchString(row[0]) {
			queries = append(queries, query{number, row[1]})
		}
	}
	return queries, err
}

// compareQuery alternates the systems, after one run of each that is not timed.
func compareQuery(ctx context.Context, conn *pgconn.PgConn, peer *sql.DB, text string) (ownTime, peerTime time.Duration, err error) {
	ownTime, peerTime = math.MaxInt64, math.MaxInt64
	for run := range 1 + *runCount {
		startTime := time.Now()
		actual, err := runOnTessel(ctx, conn, text)
		if err != nil {
			return 0, 0, err
		}
		ownRun, startTime := time.Since(startTime), time.Now()
		expected, err := runOnDuckDB(peer, text)
		if err != nil {
			return 0, 0, err
		}
		if run > 0 {
			ownTime, peerTime = min(ownTime, ownRun), min(peerTime, time.Since(startTime))
		} else if err := compareRows(actual, expected); err != nil {
			return 0, 0, err
		}
	}
	if *isExplaining {
		lines, err := runOnTessel(ctx, conn, "EXPLAIN ANALYZE "+text)
		for _, line := range lines {
			fmt.Println(line[0])
		}
		return ownTime, peerTime, err
	}
	return ownTime, peerTime, nil
}

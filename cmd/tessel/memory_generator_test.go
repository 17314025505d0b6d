package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	narrowRowCount = 200_000
	wideRowCount   = 120
	// maxRepeatedBytes is twice a node's memory limit, and bounds the disk space that one statement spills to.
	maxRepeatedBytes = 1 << 30
)

// listMemorySchema returns the statements that create the tables which memoryOperations read.
func listMemorySchema() []string {
	statements := []string{
		"CREATE TABLE narrow (id bigint PRIMARY KEY, label text, category text)",
		"CREATE TABLE wide (id int PRIMARY KEY, body text)",
		"CREATE TABLE written (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), client int, body text)",
		"CREATE INDEX ON written (client)",
	}
	for start := 0; start < narrowRowCount; start += 50_000 {
		statements = append(statements, fmt.Sprintf("INSERT INTO narrow SELECT i, md5(i::text) || md5((-i)::text), 'c' || i %% 7 FROM generate_series(%d, %d) i", start, start+49_999))
	}
	for start := 0; start < wideRowCount; start += 10 {
		statements = append(statements, fmt.Sprintf("INSERT INTO wide SELECT i, repeat(md5(i::text), 16000) FROM generate_series(%d, %d) i", start, start+9))
	}
	return append(statements, "ANALYZE")
}

// memoryClient draws statements that need much memory, with sizes from small to far beyond a node's limit.
type memoryClient struct {
	connection *pgconn.PgConn
	random     *rand.Rand
}

// drawSize returns a number from 1 to maximum whose logarithm is uniform in the upper half of its range.
func (c memoryClient) drawSize(maximum int) int {
	return int(math.Pow(float64(maximum), 0.5+c.random.Float64()/2))
}

func (c memoryClient) drawText(texts ...string) string { return texts[c.random.IntN(len(texts))] }

// drawList joins up to maxLength items, in which # stands for the item's index.
func (c memoryClient) drawList(item, separator string, maxLength int) string {
	items := make([]string, c.drawSize(maxLength))
	for i := range items {
		items[i] = strings.ReplaceAll(item, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

// run discards the rows of its statements as they arrive.
func (c memoryClient) run(ctx context.Context, format string, arguments ...any) error {
	return c.connection.Exec(ctx, fmt.Sprintf(format, arguments...)).Close()
}

func (c memoryClient) drawLargeQuery() string {
	return c.drawText("SELECT * FROM narrow", "SELECT * FROM narrow ORDER BY id", "SELECT * FROM wide", "SELECT * FROM narrow ORDER BY label",
		"SELECT * FROM wide ORDER BY md5(body)", "SELECT narrow.id, body FROM narrow JOIN wide ON wide.id = narrow.id % 4 WHERE wide.id < 4")
}

func (c memoryClient) stall() { time.Sleep(time.Duration(c.random.Int64N(int64(3 * time.Second)))) }

type memoryOperation struct {
	name string
	run  func(context.Context, memoryClient) error
}

var memoryOperations = []memoryOperation{
	{"repeated value", func(ctx context.Context, c memoryClient) error {
		valueSize := c.drawSize(1e7)
		repeated := c.drawText("body FROM narrow JOIN wide ON wide.id = narrow.id % 4 WHERE wide.id < 4 AND narrow.id < 2000",
			"body FROM wide, generate_series(1, 16) narrow (id)",
			fmt.Sprintf("repeat(category, %d) FROM narrow WHERE id < %d", valueSize/2, maxRepeatedBytes/valueSize),
			fmt.Sprintf("repeat('x', %d) FROM narrow WHERE id < %d", valueSize, maxRepeatedBytes/valueSize))
		return c.run(ctx, "SELECT %s FROM (SELECT narrow.id, %s) repeated (id, body) %s", "id", repeated,
			c.drawText("WHERE md5(body) > 'f'", "ORDER BY body, id LIMIT 10", "GROUP BY id, body", "GROUP BY id HAVING max(body) > ''",
				"GROUP BY id HAVING count(DISTINCT body) > 1", "GROUP BY id HAVING string_agg(body, '') > ''"))
	}},
	{"look-up", func(ctx context.Context, c memoryClient) error {
		return c.run(ctx, "SELECT sum(length(body)) FROM wide WHERE id IN (%s)", c.drawList("#", ",", 1000))
	}},
	{"join or sort", func(ctx context.Context, c memoryClient) error {
		return c.run(ctx, "%s", c.drawText("SELECT count(*) FROM narrow x JOIN narrow y USING (label)", "SELECT count(*) FROM wide x JOIN wide y USING (body)",
			"SELECT count(DISTINCT label) FROM narrow", "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY body) r FROM wide) ranks",
			"SELECT length(string_agg(body, '')) FROM wide", "SELECT label FROM narrow EXCEPT SELECT body FROM wide",
			"SELECT count(*) FROM (SELECT DISTINCT md5(i::text) FROM generate_series(1, 3000000) i) hashes"))
	}},
	{"long list", func(ctx context.Context, c memoryClient) error {
		if c.random.IntN(2) == 0 {
			return c.run(ctx, "SELECT count(*) FROM (VALUES %s) list", c.drawList("(#,'a')", ",", 300_000))
		}
		return c.run(ctx, "SELECT count(*) FROM narrow WHERE id IN (%s)", c.drawList(c.drawText("#", "length(label) + #"), ",", 300_000))
	}},
	{"long expression", func(ctx context.Context, c memoryClient) error {
		source := c.drawText("narrow", "generate_series(1, 100000) series (id)")
		if c.random.IntN(2) == 0 {
			return c.run(ctx, "SELECT sum(CASE %s END) FROM %s", c.drawList("WHEN id = # THEN id + #", " ", 100_000), source)
		}
		return c.run(ctx, "SELECT %s FROM %s", c.drawList("max(md5(id::text || #))", ",", 1500), source)
	}},
	{"long value", func(ctx context.Context, c memoryClient) error {
		return c.run(ctx, "SELECT "+c.drawText("cardinality(string_to_array(repeat('a', %d + id), NULL))", "jsonb_array_length(('[' || repeat('1,', %d + id) || '1]')::jsonb)",
			"length(upper(repeat('ab', %d + id)))", "cardinality(('{' || repeat('1,', %d + id) || '1}')::int[])", "regexp_count(repeat('a', %d + id), 'a*b|a')",
			"length(regexp_replace(repeat('a', %d + id), 'a', 'b', 'g'))", "count(*) FROM wide, unnest(string_to_array(repeat('a', %d + id), NULL)) --")+
			" FROM wide WHERE id < 3", c.drawSize(30e6))
	}},
	{"long parameter", func(ctx context.Context, c memoryClient) error {
		parameter := []byte("[" + strings.Repeat("1,", c.drawSize(10e6)) + "1]")
		_, err := c.connection.ExecParams(ctx, c.drawText("SELECT length($1::text)", "SELECT jsonb_typeof($1::jsonb)"), [][]byte{parameter}, nil, nil, nil).Close()
		return err
	}},
	{"prepared statements", func(ctx context.Context, c memoryClient) error {
		for i := range c.drawSize(100) {
			if _, err := c.connection.Prepare(ctx, fmt.Sprint("statement_", i), "SELECT 1 WHERE 1 IN ("+c.drawList("#", ",", 20_000)+")", nil); err != nil {
				return err
			}
		}
		c.stall()
		return nil
	}},
	{"open cursors", func(ctx context.Context, c memoryClient) error {
		err := c.run(ctx, "BEGIN")
		for i, count := 0, c.drawSize(50); i < count && err == nil; i++ {
			err = c.run(ctx, "DECLARE c%d CURSOR FOR %s; FETCH 1 FROM c%[1]d", i, c.drawLargeQuery())
		}
		c.stall()
		return err
	}},
	{"unread result", func(ctx context.Context, c memoryClient) error {
		results := c.connection.Exec(ctx, c.drawLargeQuery())
		c.stall()
		return results.Close()
	}},
	{"insert", func(ctx context.Context, c memoryClient) error {
		return c.run(ctx, "BEGIN; INSERT INTO written (client, body) %s; %s", c.drawText("VALUES "+c.drawList("(#,'abcdef')", ",", 100_000),
			fmt.Sprintf("SELECT i, 'x' FROM generate_series(1, %d) i", c.drawSize(2e6)),
			fmt.Sprintf("SELECT i, repeat('x', 500000) FROM generate_series(1, %d) i", c.drawSize(1000))), c.drawText("COMMIT", "ROLLBACK"))
	}},
	{"update", func(ctx context.Context, c memoryClient) error {
		return c.run(ctx, "BEGIN; %s; SELECT count(*) FROM wide; ROLLBACK", c.drawText("UPDATE wide SET id = id + 1000 RETURNING *", "SELECT id FROM wide FOR UPDATE",
			"INSERT INTO wide SELECT i, '' FROM generate_series(0, 500) i ON CONFLICT DO NOTHING"))
	}},
	{"copy", func(ctx context.Context, c memoryClient) error {
		lineLength := c.drawSize(4e6) / c.drawSize(1000)
		line, readers := "1\t"+strings.Repeat("x", lineLength)+"\n", make([]io.Reader, min(c.drawSize(300e6)/(lineLength+100)+1, 500_000))
		for i := range readers {
			readers[i] = strings.NewReader(line)
		}
		_, err := c.connection.CopyFrom(ctx, io.MultiReader(readers...), "COPY written (client, body) FROM STDIN")
		return err
	}},
}

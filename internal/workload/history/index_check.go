package history

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// validIndex is an index of history_items on one column.
type validIndex struct {
	Name, Column string
	IsUnique     bool
}

// checkItems verifies the valid indexes and constraints of history_items against its rows, in one snapshot.
func (s *session) checkItems(ctx context.Context) error {
	if err := s.execute(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return err
	}
	rows, _ := s.conn.Query(ctx, `SELECT i.indexrelid::regclass::text, a.attname::text, i.indisunique
		FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[0]
		WHERE i.indrelid = 'history_items'::regclass AND i.indisvalid AND NOT i.indisprimary`)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[validIndex])
	if err != nil {
		return fmt.Errorf("list the indexes: %w", err)
	}
	for _, index := range indexes {
		if err := s.checkIndex(ctx, index); err != nil {
			return err
		}
	}
	err = s.requireNoRows(ctx, "rows that violate a validated CHECK", `SELECT id::text FROM history_items
		WHERE tag <> id AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'history_items'::regclass AND conname = 'history_items_check' AND convalidated)`)
	if err != nil {
		return err
	}
	s.recorder.updateReport(func(report *Report) { report.CheckedIndexCount += len(indexes) })
	return s.execute(ctx, "COMMIT")
}

func (s *session) checkIndex(ctx context.Context, index validIndex) error {
	// The order and the limit make the planner read the index.
	entries := fmt.Sprintf("(SELECT id, %[1]s FROM history_items ORDER BY %[1]s LIMIT %d)", index.Column, 1000*itemCount)
	table := fmt.Sprintf("(SELECT id, %s FROM history_items)", index.Column)
	differences := fmt.Sprintf("SELECT to_json(d)::text FROM ((%[1]s EXCEPT ALL %[2]s) UNION ALL (%[2]s EXCEPT ALL %[1]s)) d", entries, table)
	planLines, err := s.queryTexts(ctx, "EXPLAIN "+differences)
	if err != nil {
		return err
	}
	for _, name := range []string{index.Name, "history_items"} {
		if !slices.ContainsFunc(planLines, func(line string) bool {
			return strings.HasSuffix(line, "Scan on "+name) || strings.Contains(line, "Scan on "+name+" ")
		}) {
			return newViolation(UnexpectedError, "the check of %s does not scan %s: %q", index.Name, name, planLines)
		}
	}
	if err := s.requireNoRows(ctx, "rows that are in only one of "+index.Name+" and its table", differences); err != nil || !index.IsUnique {
		return err
	}
	return s.requireNoRows(ctx, "duplicates despite "+index.Name,
		fmt.Sprintf("SELECT %[1]s::text FROM history_items GROUP BY %[1]s HAVING count(%[1]s) > 1", index.Column))
}

func (s *session) queryTexts(ctx context.Context, sql string) ([]string, error) {
	rows, _ := s.conn.Query(ctx, sql) // CollectRows returns the error.
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sql, err)
	}
	return texts, nil
}

func (s *session) requireNoRows(ctx context.Context, description, sql string) error {
	texts, err := s.queryTexts(ctx, sql)
	if len(texts) > 0 {
		return newViolation(InconsistentSchema, "there are %s: %v", description, texts)
	}
	return err
}

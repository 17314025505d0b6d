package subscription

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// hashesPerFetch bounds the memory of a hashMerge.
const hashesPerFetch = 1 << 16

func formatSortedHashQuery(hashSQL string) string {
	return "SELECT hash::int8 FROM (" + hashSQL + ") AS hashes ORDER BY 1"
}

// holdSortedHashes replaces the cursor cursorName with one for hashSQL, and calls read at the same snapshot. The cursor keeps no snapshot and no lock.
func (s *Source) holdSortedHashes(ctx context.Context, cursorName, hashSQL string, read func() error) error {
	if err := s.closeCursor(ctx, cursorName); err != nil {
		return err
	} else if _, err := s.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return err
	} else if err := read(); err != nil {
		return err
	}
	_, err := s.Exec(ctx, fmt.Sprintf("DECLARE %s NO SCROLL CURSOR WITH HOLD FOR %s; COMMIT", cursorName, formatSortedHashQuery(hashSQL)))
	return err
}

// closeCursor does nothing if no cursor is called name.
func (s *Source) closeCursor(ctx context.Context, name string) error {
	var isOpen bool
	err := s.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_cursors WHERE name = $1)", name).Scan(&isOpen)
	if err == nil && isOpen {
		_, err = s.Exec(ctx, "CLOSE "+name)
	}
	return err
}

// hashMerge compares the set of hashes in a cursor of holdSortedHashes with that of the rows here.
type hashMerge struct {
	source     *Source
	cursorName string
	// fetched has the publisher's next hashes. isExhausted is set once the cursor has no others.
	fetched     []int64
	isExhausted bool
	// hasMissingRow is set for a hash that only the publisher has, and hasExtraRow for one that only this cluster has.
	hasMissingRow, hasExtraRow bool
}

func (m *hashMerge) run(ctx context.Context, local LocalReader, localHashSQL string) error {
	lastHash, isFirst := int64(0), true
	err := local.VisitIntegers(formatSortedHashQuery(localHashSQL), func(hash int64) error {
		if hash == lastHash && !isFirst {
			return nil
		}
		lastHash, isFirst = hash, false
		return m.addLocalHash(ctx, hash)
	})
	if err == nil {
		err = m.fetchIfEmpty(ctx)
	}
	m.hasMissingRow = m.hasMissingRow || len(m.fetched) > 0
	return err
}

// addLocalHash consumes the publisher's hashes up to hash.
func (m *hashMerge) addLocalHash(ctx context.Context, hash int64) error {
	for isFound := false; ; m.fetched = m.fetched[1:] {
		if err := m.fetchIfEmpty(ctx); err != nil {
			return err
		} else if len(m.fetched) == 0 || m.fetched[0] > hash {
			m.hasExtraRow = m.hasExtraRow || !isFound
			return nil
		}
		isFound = m.fetched[0] == hash
		m.hasMissingRow = m.hasMissingRow || !isFound
	}
}

func (m *hashMerge) fetchIfEmpty(ctx context.Context) (err error) {
	if len(m.fetched) == 0 && !m.isExhausted {
		rows, _ := m.source.Query(ctx, fmt.Sprintf("FETCH %d FROM %s", hashesPerFetch, m.cursorName)) // CollectRows returns the error.
		m.fetched, err = pgx.CollectRows(rows, pgx.RowTo[int64])
		m.isExhausted = len(m.fetched) < hashesPerFetch
	}
	return err
}

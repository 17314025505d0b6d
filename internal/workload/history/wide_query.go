package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// These queries pad their keys, so that a few hundred rows exceed a small memory budget and spill.
const keyWidth = 500

func formatPadded(expression string) string {
	return fmt.Sprintf("lpad((%s)::text, %d, '0')", expression, keyWidth)
}

// newDistinctQuery has few groups, so the stores first group by the argument of DISTINCT as well.
func newDistinctQuery(ids idRange) query {
	return query{
		sql: "SELECT group_id % 2, count(DISTINCT " + formatPadded("counter % 100") + "), count(*), sum(counter)::bigint " +
			"FROM history_rows WHERE id BETWEEN $1 AND $2 GROUP BY 1",
		arguments: []any{ids.first, ids.last}, isUnordered: true,
		evaluate: func(m *model) []tuple {
			groups, isCounted := map[int64]tuple{}, map[[2]int64]bool{}
			for found := range m.scan(ids) {
				sums, key := groups[found.groupID%2].numbers, [2]int64{found.groupID % 2, found.counter % 100}
				if !isCounted[key] {
					sums[1]++
				}
				groups[key[0]], isCounted[key] = tuple{numbers: [4]int64{key[0], sums[1], sums[2] + 1, sums[3] + found.counter}}, true
			}
			return slices.SortedFunc(maps.Values(groups), compareFirstColumns)
		},
	}
}

func newSortQuery(ids idRange) query {
	return query{
		sql: selectRows + "WHERE id BETWEEN $1 AND $2 ORDER BY " + formatPadded("group_id") + ", id", arguments: []any{ids.first, ids.last},
		evaluate: func(m *model) []tuple {
			return toTuples(slices.SortedStableFunc(m.scan(ids), func(a, b row) int { return cmp.Compare(a.groupID, b.groupID) }))
		},
	}
}

// newWindowQuery weights each counter with its row's position in its group.
func newWindowQuery(ids idRange) query {
	return query{
		sql: "SELECT count(*), coalesce(sum(position * counter), 0)::bigint FROM (SELECT counter, row_number() OVER (PARTITION BY group_id ORDER BY " +
			formatPadded("id") + ") AS position FROM history_rows WHERE id BETWEEN $1 AND $2) AS numbered",
		arguments: []any{ids.first, ids.last},
		evaluate: func(m *model) []tuple {
			var rowCount, weightedTotal int64
			positions := map[int64]int64{}
			for found := range m.scan(ids) {
				positions[found.groupID]++
				rowCount, weightedTotal = rowCount+1, weightedTotal+positions[found.groupID]*found.counter
			}
			return []tuple{{numbers: [4]int64{rowCount, weightedTotal}}}
		},
	}
}

// newSetQuery reads a WITH result twice, and returns the totals of its rows in the upper half of the groups.
func newSetQuery(ids idRange) query {
	return query{
		sql: fmt.Sprintf("WITH padded AS (SELECT %s AS key, group_id, counter FROM history_rows WHERE id BETWEEN $1 AND $2) "+
			"SELECT count(*), coalesce(sum(counter), 0)::bigint FROM (SELECT * FROM padded EXCEPT ALL SELECT * FROM padded WHERE group_id < %d) AS rest",
			formatPadded("id"), groupCount/2),
		arguments: []any{ids.first, ids.last},
		evaluate: func(m *model) []tuple {
			var rowCount, total int64
			for found := range m.scan(ids) {
				if found.groupID >= groupCount/2 {
					rowCount, total = rowCount+1, total+found.counter
				}
			}
			return []tuple{{numbers: [4]int64{rowCount, total}}}
		},
	}
}

// newWideJoinQuery pairs each row with the one two IDs after it, on a key that no index has.
func newWideJoinQuery(ids idRange) query {
	return query{
		sql: "SELECT count(*), count(b.id), coalesce(sum(a.counter - 2 * b.counter), 0)::bigint FROM history_rows a LEFT JOIN history_rows b ON " +
			formatPadded("a.id + 2") + " = " + formatPadded("b.id") + " AND b.id BETWEEN $1 AND $2 WHERE a.id BETWEEN $1 AND $2",
		arguments: []any{ids.first, ids.last},
		evaluate: func(m *model) []tuple {
			var rowCount, pairCount, total int64
			for found := range m.scan(ids) {
				rowCount++
				if partner, isPresent := m.rows.Get(found.id + 2); isPresent && partner.id <= ids.last {
					pairCount, total = pairCount+1, total+found.counter-2*partner.counter
				}
			}
			return []tuple{{numbers: [4]int64{rowCount, pairCount, total}}}
		},
	}
}

func listWideQueries(ids idRange) []weightedQuery {
	return []weightedQuery{{1, newDistinctQuery(ids)}, {1, newSortQuery(ids)}, {1, newWindowQuery(ids)}, {1, newSetQuery(ids)}, {1, newWideJoinQuery(ids)}}
}

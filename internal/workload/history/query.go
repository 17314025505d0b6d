package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

const selectRows = "SELECT id, group_id, counter, version, note FROM history_rows "

// allIDs covers every row.
var allIDs = idRange{0, math.MaxInt32}

// query is a statement together with its meaning.
type query struct {
	sql       string
	arguments []any
	evaluate  func(*model) []tuple
	// isUnordered is set if the server may return the rows in any order. evaluate then sorts by the first column.
	isUnordered bool
}

func (q query) String() string { return fmt.Sprintf("%s %v", q.sql, q.arguments) }

func toTuples(rows []row) []tuple {
	tuples := make([]tuple, len(rows))
	for i, found := range rows {
		tuples[i] = found.toTuple()
	}
	return tuples
}

func newPointQuery(id int64) query {
	return query{sql: selectRows + "WHERE id = $1", arguments: []any{id}, evaluate: func(m *model) []tuple {
		return toTuples(slices.Collect(m.scan(idRange{id, id})))
	}}
}

func newListQuery(ids []int64) query {
	sorted := slices.Compact(slices.Sorted(slices.Values(ids)))
	return query{sql: selectRows + "WHERE id = ANY($1)", arguments: []any{ids}, isUnordered: true, evaluate: func(m *model) (tuples []tuple) {
		for _, id := range sorted {
			if found, isPresent := m.rows.Get(id); isPresent {
				tuples = append(tuples, found.toTuple())
			}
		}
		return tuples
	}}
}

func newRangeQuery(ids idRange) query {
	return query{
		sql: selectRows + "WHERE id BETWEEN $1 AND $2", arguments: []any{ids.first, ids.last}, isUnordered: true,
		evaluate: func(m *model) []tuple { return toTuples(slices.Collect(m.scan(ids))) },
	}
}

// page selects consecutive rows of an ordered result.
type page struct {
	limit, offset int
	isDescending  bool
}

func (p page) cutRows(ascending []row) []tuple {
	if p.isDescending {
		slices.Reverse(ascending)
	}
	return toTuples(ascending[min(p.offset, len(ascending)):min(p.offset+p.limit, len(ascending))])
}

func (p page) getDirection() string {
	if p.isDescending {
		return "DESC"
	}
	return "ASC"
}

// newOrderedQuery reads rows of the groups up to maxGroupID in key order.
func newOrderedQuery(ids idRange, maxGroupID int64, selected page) query {
	filter := ""
	if maxGroupID < groupCount-1 {
		filter = fmt.Sprintf("AND group_id <= %d ", maxGroupID)
	}
	return query{
		sql:       selectRows + "WHERE id BETWEEN $1 AND $2 " + filter + "ORDER BY id " + selected.getDirection() + " LIMIT $3 OFFSET $4",
		arguments: []any{ids.first, ids.last, selected.limit, selected.offset},
		evaluate: func(m *model) []tuple {
			return selected.cutRows(slices.DeleteFunc(slices.Collect(m.scan(ids)), func(r row) bool { return r.groupID > maxGroupID }))
		},
	}
}

// newTopQuery orders one group by the column that increments change.
func newTopQuery(groupID int64, selected page) query {
	return query{
		sql:       selectRows + fmt.Sprintf("WHERE group_id = $1 ORDER BY counter %[1]s, id %[1]s LIMIT $2 OFFSET $3", selected.getDirection()),
		arguments: []any{groupID, selected.limit, selected.offset},
		evaluate: func(m *model) []tuple {
			rows := m.filterRows(func(r row) bool { return r.groupID == groupID })
			slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.counter, b.counter) })
			return selected.cutRows(rows)
		},
	}
}

// newVersionQuery can use the secondary index.
func newVersionQuery(version int64) query {
	return query{sql: selectRows + "WHERE version = $1", arguments: []any{version}, isUnordered: true, evaluate: func(m *model) []tuple {
		return toTuples(m.filterRows(func(r row) bool { return r.version == version }))
	}}
}

func (m *model) filterRows(isSelected func(row) bool) (rows []row) {
	for found := range m.scan(allIDs) {
		if isSelected(found) {
			rows = append(rows, found)
		}
	}
	return rows
}

func newAggregateQuery(ids idRange) query {
	return query{
		sql:       "SELECT count(*), count(note), sum(counter)::bigint, sum(version)::bigint FROM history_rows WHERE id BETWEEN $1 AND $2",
		arguments: []any{ids.first, ids.last},
		evaluate: func(m *model) []tuple {
			var rowCount, noteCount, counterSum, versionSum int64
			for found := range m.scan(ids) {
				rowCount, noteCount = rowCount+1, noteCount+int64(min(len(found.note), 1))
				counterSum, versionSum = counterSum+found.counter, versionSum+found.version
			}
			if rowCount == 0 {
				counterSum, versionSum = nullNumber, nullNumber
			}
			return []tuple{{numbers: [4]int64{rowCount, noteCount, counterSum, versionSum}}}
		},
	}
}

// sumGroups returns, for each group with rows in ids, the group's ID, its row count and the sum of getValue.
func (m *model) sumGroups(ids idRange, getValue func(row) int64) []tuple {
	groups := map[int64]tuple{}
	for found := range m.scan(ids) {
		sums := groups[found.groupID].numbers
		groups[found.groupID] = tuple{numbers: [4]int64{found.groupID, sums[1] + 1, sums[2] + getValue(found)}}
	}
	return slices.SortedFunc(maps.Values(groups), compareFirstColumns)
}

func compareFirstColumns(a, b tuple) int { return cmp.Compare(a.numbers[0], b.numbers[0]) }

func newGroupQuery(minCounter int64) query {
	return query{
		sql:       "SELECT group_id, count(*), sum(counter)::bigint FROM history_rows WHERE counter >= $1 GROUP BY group_id ORDER BY group_id",
		arguments: []any{minCounter},
		evaluate: func(m *model) []tuple {
			filtered := newModel()
			for _, found := range m.filterRows(func(r row) bool { return r.counter >= minCounter }) {
				filtered.rows.Load(found.id, found)
			}
			return filtered.sumGroups(allIDs, func(r row) int64 { return r.counter })
		},
	}
}

// newManyGroupsQuery has so many large groups that stores exchange them. Its result changes if a group is lost, repeated or left in parts.
func newManyGroupsQuery() query {
	return query{
		sql: `SELECT count(*), sum(row_count)::bigint, sum(row_count * total)::bigint FROM ` +
			`(SELECT count(*) AS row_count, sum(counter) AS total FROM history_rows GROUP BY group_id, note) AS groups`,
		evaluate: func(m *model) []tuple {
			groups := groupSums[row]{}
			for found := range m.scan(allIDs) {
				groups.add(row{groupID: found.groupID, note: found.note}, found.counter)
			}
			return groups.summarize()
		},
	}
}

// groupSums holds the row count and the total of each group.
type groupSums[Key comparable] map[Key]struct{ rowCount, total int64 }

func (g groupSums[Key]) add(key Key, value int64) {
	sums := g[key]
	sums.rowCount, sums.total = sums.rowCount+1, sums.total+value
	g[key] = sums
}

// summarize returns the number of groups, the sum of their row counts, and the sum of each row count times its total.
func (g groupSums[Key]) summarize() []tuple {
	var rowCount, weightedTotal int64
	for _, sums := range g {
		rowCount, weightedTotal = rowCount+sums.rowCount, weightedTotal+sums.rowCount*sums.total
	}
	return []tuple{{numbers: [4]int64{int64(len(g)), rowCount, weightedTotal}}}
}

// newStagedJoinQuery joins each row with the one idOffset after it, if that is in the lower half of the groups,
// and then groups the pairs. The stores exchange the rows for both steps, and join by key range if idOffset is 0.
func newStagedJoinQuery(idOffset int64) query {
	leftKey := "a.id"
	if idOffset != 0 {
		leftKey += fmt.Sprintf(" + %d", idOffset)
	}
	return query{
		sql: fmt.Sprintf(`SELECT count(*), sum(pair_count)::bigint, sum(pair_count * total)::bigint FROM `+
			`(SELECT count(*) AS pair_count, sum(coalesce(a.counter, 0) + coalesce(b.counter, 0)) AS total FROM history_rows a `+
			`FULL JOIN (SELECT * FROM history_rows WHERE group_id < %d) b ON %s = b.id GROUP BY b.note) AS groups`, groupCount/2, leftKey),
		evaluate: func(m *model) []tuple {
			groups := groupSums[string]{}
			for found := range m.scan(allIDs) {
				partner, isPresent := m.rows.Get(found.id + idOffset)
				if !isPresent || partner.groupID >= groupCount/2 {
					partner = row{}
				}
				groups.add(partner.note, found.counter+partner.counter)
				if _, isMatched := m.rows.Get(found.id - idOffset); !isMatched && found.groupID < groupCount/2 {
					groups.add(found.note, found.counter)
				}
			}
			return groups.summarize()
		},
	}
}

// newSelfJoinQuery joins each row with a permanent one. Both sides change, so they must be read at the same time.
func newSelfJoinQuery(ids idRange) query {
	return query{
		sql: fmt.Sprintf(`SELECT r.group_id, count(*), sum(r.counter + p.counter)::bigint FROM history_rows r `+
			`JOIN history_rows p ON p.id = r.group_id * 2 WHERE r.id BETWEEN $1 AND $2 AND p.id < %d GROUP BY r.group_id`, 2*groupCount),
		arguments: []any{ids.first, ids.last}, isUnordered: true,
		evaluate: func(m *model) []tuple {
			return m.sumGroups(ids, func(r row) int64 {
				partner, _ := m.rows.Get(r.groupID * 2)
				return r.counter + partner.counter
			})
		},
	}
}

// newMarkerJoinQuery finds the marker of every row's version, unless a commit is visible in only one of the tables.
func newMarkerJoinQuery(ids idRange) query {
	return query{
		sql: `SELECT r.group_id, count(*), sum(m.id)::bigint FROM history_rows r JOIN history_markers m ON m.id = r.version ` +
			`WHERE r.id BETWEEN $1 AND $2 AND m.is_committed GROUP BY r.group_id`,
		arguments: []any{ids.first, ids.last}, isUnordered: true,
		evaluate: func(m *model) []tuple { return m.sumGroups(ids, func(r row) int64 { return r.version }) },
	}
}

func newMarkerQuery() query {
	return query{
		sql:      "SELECT count(*), coalesce(sum(id), 0)::bigint FROM history_markers WHERE is_committed",
		evaluate: func(m *model) []tuple { return []tuple{{numbers: [4]int64{m.markerCount, m.markerSum}}} },
	}
}

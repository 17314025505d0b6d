package console

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	maxTableCount = 16
	// maxCellCount is the number of regions above which the neighbors of a row share cells.
	maxCellCount = 128
)

// load is in the units of protocol.RegionLoad.
type load struct {
	Write uint64 `json:"writeLoad"`
	Read  uint64 `json:"readLoad"`
}

func (l load) getTotal() uint64 { return l.Write + l.Read }

func sumLoads(stores []*protocol.StoreActivity) map[protocol.RegionID]load {
	loads := map[protocol.RegionID]load{}
	for _, store := range stores {
		for i, id := range store.RegionIds {
			known := loads[protocol.RegionID(id)]
			loads[protocol.RegionID(id)] = load{Write: known.Write + uint64(store.WriteLoads[i]), Read: known.Read + uint64(store.ReadLoads[i])}
		}
	}
	return loads
}

// tableRegions is the regions that overlap a table or an index, in key order. Small tables may share one.
type tableRegions struct {
	id      keys.TableID
	name    string
	regions []*routing.Region
	maxLoad uint64
	health  healthCounts
}

// listTables returns the tables with unavailable regions first, then those with the busiest and with the most regions.
func (s *sample) listTables() (tables []*tableRegions) {
	for id := range s.formatter {
		table := &tableRegions{id: id, name: s.formatter.GetTableName(keys.TablePrefix(id))}
		table.regions = s.listRegions(keys.TableSpan(id))
		table.health = s.countUnhealthy(table.regions)
		for _, region := range table.regions {
			table.maxLoad = max(table.maxLoad, s.loads[region.ID].getTotal())
		}
		tables = append(tables, table)
	}
	slices.SortFunc(tables, func(a, b *tableRegions) int {
		return cmp.Or(min(b.health.UnavailableCount, 1)-min(a.health.UnavailableCount, 1),
			cmp.Compare(b.maxLoad, a.maxLoad), cmp.Compare(len(b.regions), len(a.regions)), cmp.Compare(a.id, b.id))
	})
	return tables
}

type heatRow struct {
	TableID     keys.TableID `json:"tableId"`
	Name        string       `json:"name"`
	RegionCount int          `json:"regionCount"`
	Cells       []heatCell   `json:"cells"`
	// End is the end of the last cell. Each other cell ends at the start of the next.
	End     bound    `json:"end"`
	Markers []marker `json:"markers"`
}

// bound is a key at which a cell starts or ends.
type bound struct {
	Text string `json:"text"`
	// Key selects the same rows at a later refresh, whatever has split or merged.
	Key []byte `json:"key"`
}

// describeBound limits key to the table with id.
func (s *sample) describeBound(id keys.TableID, key keys.Key) bound {
	table := keys.TableSpan(id)
	if bytes.Compare(key, table.End) >= 0 {
		return bound{Text: "the end", Key: table.End}
	}
	if bytes.Compare(key, table.Start) < 0 {
		key = table.Start
	}
	return bound{Text: s.formatKey(key), Key: key}
}

// heatCell is consecutive regions. It has the load, the ID and the leader of the busiest, so that no hot spot is averaged away.
type heatCell struct {
	RegionCount int               `json:"regionCount"`
	Start       bound             `json:"start"`
	RegionID    protocol.RegionID `json:"regionId"`
	Leader      string            `json:"leader"`
	load
	healthCounts
}

// marker is a recent change, at Position from 0 to 1 along its row.
type marker struct {
	Kind       string  `json:"kind"`
	Position   float64 `json:"position"`
	AgeSeconds float64 `json:"ageSeconds"`
}

// describeHeatMap returns one row for each of the first tables that match, in a stable order, and the number of all that match.
func (s *sample) describeHeatMap(selected selection) (rows []heatRow, matchCount int) {
	for _, table := range s.tables {
		regions := table.regions
		if selected.tableID == table.id {
			regions = slices.DeleteFunc(slices.Clone(regions), func(region *routing.Region) bool { return !region.Span.Overlaps(selected.span) })
		} else if selected.tableID != 0 || !containsFolded(table.name, selected.tableFilter) {
			continue
		}
		if len(regions) == 0 {
			continue
		}
		if matchCount++; matchCount <= maxTableCount {
			rows = append(rows, heatRow{
				TableID: table.id, Name: table.name, RegionCount: len(regions), End: s.describeBound(table.id, regions[len(regions)-1].Span.End),
				Cells: s.describeCells(table.id, regions), Markers: s.placeMarkers(table.id, regions),
			})
		}
	}
	slices.SortFunc(rows, func(a, b heatRow) int { return cmp.Compare(a.TableID, b.TableID) })
	return rows, matchCount
}

func (s *sample) describeCells(id keys.TableID, regions []*routing.Region) []heatCell {
	cells := make([]heatCell, min(len(regions), maxCellCount))
	for i := range cells {
		start, end := i*len(regions)/len(cells), (i+1)*len(regions)/len(cells)
		busiest, busiestLoad := regions[start], load{}
		for _, region := range regions[start:end] {
			if regionLoad := s.loads[region.ID]; regionLoad.getTotal() > busiestLoad.getTotal() {
				busiest, busiestLoad = region, regionLoad
			}
		}
		cells[i] = heatCell{
			RegionCount: end - start, Start: s.describeBound(id, regions[start].Span.Start), healthCounts: s.countUnhealthy(regions[start:end]),
			RegionID: busiest.ID, Leader: s.nodes[busiest.Leader].GetName(), load: busiestLoad,
		}
	}
	return cells
}

func (s *sample) placeMarkers(id keys.TableID, regions []*routing.Region) (markers []marker) {
	for _, change := range s.activity.RecentChanges {
		if keys.DecodeTableID(change.Key) != id {
			continue
		}
		index := sort.Search(len(regions), func(i int) bool { return bytes.Compare(regions[i].Span.End, change.Key) > 0 })
		if index == len(regions) || !regions[index].Span.ContainsKey(change.Key) {
			continue
		}
		// A split is marked at its bound, and the others in the middle of their region.
		position := float64(index)
		if change.Kind != "split" || !bytes.Equal(regions[index].Span.Start, change.Key) {
			position += 0.5
		}
		markers = append(markers, marker{Kind: change.Kind, Position: position / float64(len(regions)), AgeSeconds: s.getAgeSeconds(change)})
	}
	return markers
}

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
}

// listTables returns the tables with the busiest regions first, and then those with the most regions.
func (s *sample) listTables() (tables []*tableRegions) {
	for id := range s.formatter {
		table := &tableRegions{id: id, name: s.formatter.GetTableName(keys.TablePrefix(id))}
		for _, region := range s.routes.Cut(keys.TableSpan(id)) {
			if region != nil {
				table.regions = append(table.regions, region)
				table.maxLoad = max(table.maxLoad, s.loads[region.ID].getTotal())
			}
		}
		tables = append(tables, table)
	}
	slices.SortFunc(tables, func(a, b *tableRegions) int {
		return cmp.Or(cmp.Compare(b.maxLoad, a.maxLoad), cmp.Compare(len(b.regions), len(a.regions)), cmp.Compare(a.id, b.id))
	})
	return tables
}

type heatRow struct {
	TableID     keys.TableID `json:"tableId"`
	Name        string       `json:"name"`
	RegionCount int          `json:"regionCount"`
	Cells       []heatCell   `json:"cells"`
	Markers     []marker     `json:"markers"`
}

// heatCell is consecutive regions. It has the load, the ID and the leader of the busiest, so that no hot spot is averaged away.
type heatCell struct {
	// FirstIndex is the index of the first region in its table.
	FirstIndex  int               `json:"firstIndex"`
	RegionCount int               `json:"regionCount"`
	StartKey    string            `json:"startKey"`
	RegionID    protocol.RegionID `json:"regionId"`
	Leader      string            `json:"leader"`
	load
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
		first, end := 0, len(table.regions)
		if selected.tableID == table.id {
			first = max(min(selected.firstIndex, end-1), 0)
			end = min(first+selected.regionCount, end)
		} else if selected.tableID != 0 || !containsFolded(table.name, selected.tableFilter) {
			continue
		}
		if matchCount++; matchCount <= maxTableCount {
			regions := table.regions[first:end]
			rows = append(rows, heatRow{
				TableID: table.id, Name: table.name, RegionCount: len(regions),
				Cells: s.describeCells(regions, first), Markers: s.placeMarkers(table.id, regions),
			})
		}
	}
	slices.SortFunc(rows, func(a, b heatRow) int { return cmp.Compare(a.TableID, b.TableID) })
	return rows, matchCount
}

func (s *sample) describeCells(regions []*routing.Region, firstIndex int) []heatCell {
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
			FirstIndex: firstIndex + start, RegionCount: end - start, StartKey: s.formatKey(regions[start].Span.Start),
			RegionID: busiest.ID, Leader: s.nodeNames[busiest.Leader], load: busiestLoad,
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

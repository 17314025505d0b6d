package distributor

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"tessel/internal/exec"
	"tessel/internal/routing"
)

const (
	// maxTaskSize is the input, in bytes, that one task aims to stay below.
	maxTaskSize = 64 << 20
	// fetchesPerThreshold sets the least average size of a fetch that justifies another receiver.
	fetchesPerThreshold = 16
	// thresholdsPerStore sets the input for each store from which more stores are worth sending it to.
	thresholdsPerStore = 8
	// A task may exceed the mean size by 1/imbalanceDivisor to take a partition that its store holds.
	imbalanceDivisor = 2
	// Stores run tasks beside gateways only if they retain more than 1/minStoreShareDivisor of the input.
	minStoreShareDivisor = 4
)

// task is the work of one protocol.TaskRequest.
type task struct {
	partitions []uint32
	// store is the preferred executor, which holds most of the rows.
	store *routing.Store
	size  int64
}

// partitionSizes has the bytes of each partition.
type partitionSizes [exec.PartitionCount]int64

func (p *partitionSizes) add(sizes []int64) {
	for partition, size := range sizes[:min(len(sizes), len(p))] {
		p[partition] += size
	}
}

func (p *partitionSizes) sum() (total int64) {
	for _, size := range p {
		total += size
	}
	return total
}

// distribution describes where the input of a stage is.
type distribution struct {
	// total includes the rows at the gateway.
	total partitionSizes
	// byStore has the stores that have answered for an input, and the stage's extraStores.
	byStore map[*routing.Store]*partitionSizes
}

func (s *stage) getDistribution() *distribution {
	d := &distribution{byStore: map[*routing.Store]*partitionSizes{}}
	for _, store := range s.extraStores {
		d.byStore[store] = new(partitionSizes)
	}
	for _, input := range s.request.Inputs {
		d.total.add(input.Delivered.ListSizes())
	}
	for _, input := range slices.Concat(s.inputs...) {
		for _, share := range input.shares {
			if d.byStore[share.store] == nil {
				d.byStore[share.store] = new(partitionSizes)
			}
			d.byStore[share.store].add(share.sizes)
			d.total.add(share.sizes)
		}
	}
	return d
}

// listStores returns the nodes that may run tasks, and starts with those that retain most. If gateways retain nearly all
// rows, it omits the stores, which would each have to connect to all sources.
func (d *distribution) listStores() []*routing.Store {
	sizes, hasGateway := map[*routing.Store]int64{}, false
	var sizeOnStores int64
	for store, partitions := range d.byStore {
		if sizes[store] = partitions.sum(); store.IsGateway() {
			hasGateway = true
		} else {
			sizeOnStores += sizes[store]
		}
	}
	if hasGateway && sizeOnStores <= d.total.sum()/minStoreShareDivisor {
		maps.DeleteFunc(sizes, func(store *routing.Store, _ int64) bool { return !store.IsGateway() })
	}
	return slices.SortedFunc(maps.Keys(sizes), func(a, b *routing.Store) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a.ID, b.ID)) })
}

// chooseExtraStores returns further stores for a large input that few stores hold, as after a join with a table of one region.
func (d *distribution) chooseExtraStores(threshold int64, listStores func() []*routing.Store) []*routing.Store {
	count := min(int(d.total.sum()/threshold/thresholdsPerStore), exec.PartitionCount) - len(d.byStore)
	// Gateways have the cores and the connections that a store of a large cluster lacks.
	if count <= 0 || slices.ContainsFunc(d.listStores(), (*routing.Store).IsGateway) {
		return nil
	}
	others := slices.DeleteFunc(listStores(), func(store *routing.Store) bool { return d.byStore[store] != nil })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(count, len(others))]
}

// countTasks returns the number of receivers. Each may have to fetch from every store, so their
// number follows the size of the data, and the messages do not grow with the square of the stores.
func (d *distribution) countTasks(threshold, taskSize int64) int {
	size, storeCount := d.total.sum(), int64(len(d.byStore))
	costLimitedCount := min(size/threshold, size*fetchesPerThreshold/threshold/storeCount, storeCount)
	return int(min(max(costLimitedCount, size/taskSize+1), exec.PartitionCount))
}

// createTasks divides the partitions that have rows among at most count tasks of similar size. The
// largest partitions choose first, each the task whose store holds most of it.
func (d *distribution) createTasks(count int) []task {
	tasks, stores := make([]task, count), d.listStores()
	for i := range tasks {
		tasks[i].store = stores[i%len(stores)]
	}
	var partitions []uint32
	for partition, size := range d.total {
		if size > 0 {
			partitions = append(partitions, uint32(partition))
		}
	}
	slices.SortStableFunc(partitions, func(a, b uint32) int { return cmp.Compare(d.total[b], d.total[a]) })
	meanSize := d.total.sum() / int64(count)
	for _, partition := range partitions {
		size, chosen := d.total[partition], &tasks[0]
		// With hashing, no store holds most of a partition, and the smallest task takes it.
		isLocal := func(t *task) bool {
			return 2*d.byStore[t.store][partition] > size && t.size+size <= max(meanSize+meanSize/imbalanceDivisor, size)
		}
		for i := range tasks {
			if t := &tasks[i]; isLocal(t) && !isLocal(chosen) || isLocal(t) == isLocal(chosen) && t.size < chosen.size {
				chosen = t
			}
		}
		chosen.partitions, chosen.size = append(chosen.partitions, partition), chosen.size+size
	}
	return slices.DeleteFunc(tasks, func(t task) bool { return t.size == 0 })
}

// countLocalBytes returns the bytes of tasks that their preferred stores hold.
func (d *distribution) countLocalBytes(tasks []task) (size int64) {
	for _, t := range tasks {
		for _, partition := range t.partitions {
			size += d.byStore[t.store][partition]
		}
	}
	return size
}

// takeTask removes the task that store should run next. If it has none of its own, it takes one
// whose store is not among the idle ones, which are about to take theirs.
func takeTask(tasks []task, store *routing.Store, idle []*routing.Store) (taken task, rest []task, isFound bool) {
	index := slices.IndexFunc(tasks, func(t task) bool { return t.store == store })
	if index < 0 {
		index = slices.IndexFunc(tasks, func(t task) bool { return !slices.Contains(idle, t.store) })
	}
	if index < 0 {
		return task{}, tasks, false
	}
	return tasks[index], slices.Concat(tasks[:index], tasks[index+1:]), true
}

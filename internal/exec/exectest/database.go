// Package exectest is an in-memory database for tests of plans. It runs real
// fragments, and varies from a seed everything that must not affect a result: the
// boundaries of pages, morsels and batches, their order, and the vector layouts.
package exectest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidwall/btree"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const maxWorkerCount = 3

// Database implements exec.TableReader, exec.Exchanger and exec.VirtualTableReader. It is not safe
// for concurrent use.
type Database struct {
	// VirtualTables holds rows by "schema.table".
	VirtualTables map[string][][]types.Datum

	rows   btree.Map[string, []byte]
	random *rand.Rand
	// memoryLimit and spillDirectory are those of the latest Query, and apply to its fragments too.
	memoryLimit    int64
	spillDirectory *spill.Directory
}

// NewDatabase returns an empty database.
func NewDatabase(seed uint64) *Database {
	return &Database{VirtualTables: map[string][][]types.Datum{}, random: rand.New(rand.NewPCG(seed, 0))}
}

// Put inserts or replaces rows, each with one datum per column of table. It adds
// their index entries, and leaves those of replaced rows.
func (d *Database) Put(table *schema.Table, rows ...[]types.Datum) {
	_ = d.PutWithExpressions(table, nil, rows...) // Only an expression fails.
}

// PutWithExpressions is Put for a table with computed indexes. expressions is as in expr.NewIndexEncoders.
func (d *Database) PutWithExpressions(table *schema.Table, expressions []expr.IndexExpressions, rows ...[]types.Datum) error {
	codec := rowcodec.New(table)
	for _, row := range rows {
		d.rows.Set(string(codec.AppendKey(nil, row)), codec.AppendValue(nil, row))
		for _, index := range expr.NewIndexEncoders(codec, expressions) {
			if entry, err := index.ComputeEntry(&expr.Environment{}, row); err != nil {
				return err
			} else if entry.Key != nil {
				d.rows.Set(string(entry.Key), entry.Value)
			}
		}
	}
	return nil
}

// Delete removes the row with the primary key of row.
func (d *Database) Delete(table *schema.Table, row []types.Datum) {
	d.rows.Delete(string(rowcodec.New(table).AppendKey(nil, row)))
}

// Query runs a plan with the readers of d, and returns its rows. options.Environment may be nil.
func (d *Database) Query(ctx context.Context, root *plan.Node, options exec.Options) (rows [][]types.Datum, err error) {
	options.Tables, options.VirtualTables, options.Exchanger = d, d, d
	d.memoryLimit, d.spillDirectory = options.MemoryLimit, options.SpillDirectory
	if options.Environment == nil {
		options.Environment = &expr.Environment{}
	}
	err = exec.Run(ctx, root, options, func(batch *vector.Batch) error {
		for row := range batch.RowCount {
			rows = append(rows, batch.GetRow(row, nil))
		}
		return nil
	})
	return rows, err
}

// ReadVirtualTable implements exec.VirtualTableReader.
func (d *Database) ReadVirtualTable(_ context.Context, schemaName, tableName string, visit func([]types.Datum) error) error {
	rows, isPresent := d.VirtualTables[schemaName+"."+tableName]
	if !isPresent {
		return fmt.Errorf("virtual table %s.%s does not exist", schemaName, tableName)
	}
	return exec.VisitRows(rows, visit)
}

// Get implements exec.TableReader.
func (d *Database) Get(_ context.Context, rowKeys []keys.Key, memory *admission.MemoryAccount) ([][]byte, error) {
	values := make([][]byte, len(rowKeys))
	for i, key := range rowKeys {
		values[i], _ = d.rows.Get(string(key))
		if err := memory.Add(int64(len(values[i]))); err != nil {
			return nil, err
		}
	}
	return values, nil
}

type storedRow struct{ key, value []byte }

// Gather implements exec.TableReader.
func (d *Database) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	return d.gather(ctx, request, (*exec.Fragment).Finish, deliver)
}

// finishFunc returns the page of a fragment whose workers have finished.
type finishFunc func(*exec.Fragment) (page []byte, err error)

func (d *Database) newStoreBudget() *exec.Budget {
	budget := exec.NewBudget(d.memoryLimit, nil)
	budget.SpillDirectory = d.spillDirectory
	return budget
}

func (d *Database) gather(ctx context.Context, request *exec.GatherRequest, finish finishFunc, deliver func(page []byte) error) error {
	rows := d.listRows(request.Spans)
	if request.IsReverse {
		slices.Reverse(rows)
	}
	for _, pageRows := range d.splitRows(rows, len(rows), request.IsOrdered) {
		page, err := d.runFragment(ctx, request, pageRows, finish)
		if err != nil {
			return err
		}
		if err := deliver(page); err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) listRows(spans []keys.Span) (rows []storedRow) {
	for _, span := range spans {
		d.rows.Ascend(string(span.Start), func(key string, value []byte) bool {
			isInSpan := bytes.Compare([]byte(key), span.End) < 0
			if isInSpan {
				rows = append(rows, storedRow{[]byte(key), value})
			}
			return isInSpan
		})
	}
	return rows
}

// splitRows cuts rows into at least one part of up to maxLength rows. Parts may be empty.
func (d *Database) splitRows(rows []storedRow, maxLength int, isOrdered bool) (parts [][]storedRow) {
	for len(rows) > 0 || len(parts) == 0 {
		length := min(d.random.IntN(maxLength+1), len(rows))
		parts, rows = append(parts, rows[:length]), rows[length:]
	}
	if !isOrdered {
		d.random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	}
	return parts
}

func (d *Database) runFragment(ctx context.Context, request *exec.GatherRequest, rows []storedRow, finish finishFunc) ([]byte, error) {
	encoded := request.Fragment
	if len(rows)%2 == 1 {
		spans := make([]keys.Span, len(rows))
		for i, row := range rows {
			spans[i] = keys.PointSpan(row.key)
		}
		encoded = exec.NewPruner(encoded, 0, &admission.MemoryAccount{}).Prune(spans)
	}
	fragment, err := exec.PrepareFragment(ctx, encoded, d.newStoreBudget())
	if err != nil {
		return nil, err
	}
	defer fragment.Close()
	workers := []*exec.Worker{fragment.NewWorker()}
	for !request.IsOrdered && len(workers) < maxWorkerCount && d.random.IntN(2) == 0 {
		workers = append(workers, fragment.NewWorker())
	}
	for _, batchRows := range d.splitRows(rows, min(len(rows), vector.BatchSize), request.IsOrdered) {
		if fragment.IsSatisfied() {
			break
		}
		batch, err := d.scanRows(fragment, batchRows)
		if err != nil {
			return nil, err
		}
		if bound, isPresent := fragment.GetBound(); isPresent {
			batch = applyBound(batch, bound)
		}
		for _, filter := range fragment.NewKeyFilters() {
			batch = applyKeyFilter(batch, filter)
		}
		if err := workers[d.random.IntN(len(workers))].Push(batch); err != nil {
			return nil, err
		}
	}
	for _, worker := range workers {
		if err := worker.Finish(); err != nil {
			return nil, err
		}
	}
	return finish(fragment)
}

// applyBound returns batch without any of the rows that a scan may omit.
func applyBound(batch *vector.Batch, bound plan.Bound) *vector.Batch {
	rows := slices.DeleteFunc(vector.ListRows(nil, batch.RowCount), func(row uint32) bool {
		value := batch.Columns[bound.Column].Get(int(row))
		return !value.IsNull() && !bound.Comparison.Holds(types.Compare(value, bound.Value))
	})
	return selectRows(batch, rows)
}

func applyKeyFilter(batch *vector.Batch, filter plan.KeyFilter) *vector.Batch {
	for _, bound := range filter.Bounds {
		batch = applyBound(batch, bound)
	}
	if filter.MayMatchRange != nil {
		batch = selectRows(batch, slices.DeleteFunc(vector.ListRows(nil, batch.RowCount), func(row uint32) bool {
			value := batch.Columns[filter.Column].Get(int(row)).Int()
			return !filter.MayMatchRange(value, value)
		}))
	}
	if batch.RowCount == 0 {
		return batch
	}
	return selectRows(batch, filter.Select(batch.Columns[filter.Column]))
}

func selectRows(batch *vector.Batch, rows []uint32) *vector.Batch {
	selected := batch.Clone()
	selected.Gather(batch, rows)
	return selected
}

// scanRows returns the output of the fragment's scan for rows.
func (d *Database) scanRows(fragment *exec.Fragment, rows []storedRow) (*vector.Batch, error) {
	scan := fragment.Scan()
	decoder := rowcodec.New(scan.Table).NewDecoder(scan.Table.ListOrdinals())
	for _, row := range rows {
		if err := decoder.AppendRow(row.key, row.value); err != nil {
			return nil, err
		}
	}
	decoded, selected := decoder.Finish(), vector.ListRows(nil, len(rows))
	if scan.Filter != nil {
		var err error
		if selected, err = expr.Compile(scan.Filter, fragment.Environment()).Select(decoded, nil); err != nil {
			return nil, err
		}
	}
	batch := &vector.Batch{RowCount: len(selected)}
	for _, ordinal := range scan.Columns {
		column := decoded.Columns[ordinal]
		output := &vector.Vector{Type: column.Type, Length: len(selected), Codes: selected, Dictionary: column}
		if d.random.IntN(2) == 0 {
			output = output.Flatten(new(vector.Vector))
		}
		batch.Columns = append(batch.Columns, output)
	}
	return batch, nil
}

package catalog

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// Index computes and encodes the entries of one secondary index. It is immutable.
type Index struct {
	*rowcodec.IndexCodec
	expressions logical.IndexExpressions
}

// bindTable prepares the codecs and the computed values of a table.
func (r *Relation) bindTable() (err error) {
	if r.computed, err = planner.BindComputedValues(r.Table); err != nil {
		return err
	}
	r.codec = rowcodec.New(r.Table)
	for i, codec := range r.codec.NewIndexCodecs() {
		r.indexes = append(r.indexes, &Index{codec, r.computed.Indexes[i]})
	}
	return nil
}

// ComputeEntry returns the entry of a table row. Its Key is nil if the index is partial and omits the row.
func (i *Index) ComputeEntry(environment *expr.Environment, row []types.Datum) (entry rowcodec.Entry, err error) {
	if predicate := i.expressions.Predicate; predicate != nil {
		if holds, err := predicate.Evaluate(environment, row); err != nil || holds.IsNull() || !holds.Bool() {
			return entry, err
		}
	}
	values := make([]types.Datum, len(i.expressions.Keys))
	for j, key := range i.expressions.Keys {
		if values[j], err = key.Evaluate(environment, row); err != nil {
			return entry, err
		}
	}
	return i.EncodeEntry(row, values...), nil
}

// ListReadColumns returns the ordinals of the columns that ComputeEntry of index reads.
func (r *Relation) ListReadColumns(index *Index) []int {
	return slices.DeleteFunc(r.Table.ListOrdinals(), func(ordinal int) bool {
		return !slices.Contains(index.Entries.SourceOrdinals, ordinal) && !index.expressions.ReadsColumn(ordinal)
	})
}

// GenerateColumns sets the generated columns of a table row.
func (r *Relation) GenerateColumns(environment *expr.Environment, row []types.Datum) (err error) {
	for i, ordinal := range r.computed.GeneratedOrdinals {
		if row[ordinal], err = r.computed.Generated[i].Evaluate(environment, row); err != nil {
			return err
		}
	}
	return nil
}

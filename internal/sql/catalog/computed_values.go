package catalog

import (
	"tessel/internal/expr"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// bindTable prepares the codecs and the computed values of a table.
func (r *Relation) bindTable() (err error) {
	if r.computed, err = planner.BindComputedValues(r.Table); err != nil {
		return err
	}
	r.codec = rowcodec.New(r.Table)
	r.indexes = expr.NewIndexEncoders(r.codec, r.computed.Indexes)
	return nil
}

// HasMutableValues reports whether an index or a generated column of an earlier release depends on the catalog. A change of its types must rewrite the table.
func (r *Relation) HasMutableValues() bool { return len(r.computed.MutableTexts) > 0 }

// GenerateColumns sets the generated columns of a table row.
func (r *Relation) GenerateColumns(environment *expr.Environment, row []types.Datum) (err error) {
	for i, ordinal := range r.computed.GeneratedOrdinals {
		if row[ordinal], err = r.computed.Generated[i].Evaluate(environment, row); err != nil {
			return err
		}
	}
	return nil
}

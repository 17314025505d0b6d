package expr

import (
	"slices"

	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

// IndexExpressions holds the expressions of an index, over a table row. They are serializable, and read nothing of the Environment but its Monitor.
type IndexExpressions struct {
	Keys []*Expr
	// Predicate may be nil.
	Predicate *Expr
}

// ReadsColumn reports whether an expression reads the column at ordinal.
func (i IndexExpressions) ReadsColumn(ordinal int) bool {
	reads := func(e *Expr) bool { return e != nil && slices.Contains(e.Columns(), ordinal) }
	return reads(i.Predicate) || slices.ContainsFunc(i.Keys, reads)
}

// IndexEncoder computes and encodes the entries of one secondary index. It is immutable.
type IndexEncoder struct {
	*rowcodec.IndexCodec
	IndexExpressions
}

// NewIndexEncoders returns the encoder of each index of the table of codec. expressions has an element for each, or is nil if none is computed.
func NewIndexEncoders(codec *rowcodec.Codec, expressions []IndexExpressions) (encoders []*IndexEncoder) {
	for i, index := range codec.NewIndexCodecs() {
		if encoders = append(encoders, &IndexEncoder{IndexCodec: index}); expressions != nil {
			encoders[i].IndexExpressions = expressions[i]
		}
	}
	return encoders
}

// ComputeEntry returns the entry of a table row. Its Key is nil if the index is partial and omits the row.
func (i *IndexEncoder) ComputeEntry(environment *Environment, row []types.Datum) (entry rowcodec.Entry, err error) {
	if i.Predicate != nil {
		if holds, err := i.Predicate.Evaluate(environment, row); err != nil || holds.IsNull() || !holds.Bool() {
			return entry, err
		}
	}
	values := make([]types.Datum, len(i.Keys))
	for j, key := range i.Keys {
		if values[j], err = key.Evaluate(environment, row); err != nil {
			return entry, err
		}
	}
	return i.EncodeEntry(row, values...), nil
}

// ReadsColumn reports whether ComputeEntry reads the column at ordinal.
func (i *IndexEncoder) ReadsColumn(ordinal int) bool {
	return slices.Contains(i.Entries.SourceOrdinals, ordinal) || i.IndexExpressions.ReadsColumn(ordinal)
}

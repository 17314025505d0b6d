package planner

import "tessel/internal/expr"

// Origin identifies a column of a relation as pg_attribute does. It is zero for a computed value.
type Origin struct {
	RelationOID     uint32
	AttributeNumber uint16
}

// recordOrigins records that the columns of from, which it returns, are those of found.
func (b *binder) recordOrigins(found *Relation, from source) source {
	if b.origins == nil {
		b.origins = map[int]Origin{}
	}
	for i, column := range from.columns {
		origin := Origin{found.OID, uint16(i + 1)}
		if found.Table != nil {
			origin.AttributeNumber = uint16(found.Table.GetAttributeNumber(i))
		}
		b.origins[column.value.Index] = origin
	}
	return from
}

func (b *binder) getOrigin(value *expr.Expr) Origin {
	if value.Kind != expr.KindColumn {
		return Origin{}
	}
	return b.origins[value.Index]
}

// copyOrigin gives column the origin and the domain of value.
func (b *binder) copyOrigin(column, value *expr.Expr) {
	b.inheritDomain(column, value)
	if origin := b.getOrigin(value); origin != (Origin{}) {
		b.origins[column.Index] = origin
	}
}

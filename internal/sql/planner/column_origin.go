package planner

import "tessel/internal/expr"

// Origin identifies a column of a relation as pg_attribute does. It is zero for a computed value.
type Origin struct {
	RelationOID     uint32
	AttributeNumber uint16
}

// recordOrigins records that the columns of from, which it returns, are those of found.
func (pb *planBuilder) recordOrigins(found *Relation, from source) source {
	if pb.origins == nil {
		pb.origins = map[int]Origin{}
	}
	for i, column := range from.columns {
		origin := Origin{found.OID, uint16(i + 1)}
		if found.Table != nil {
			origin.AttributeNumber = uint16(found.Table.GetAttributeNumber(i))
		}
		pb.origins[column.value.Index] = origin
	}
	return from
}

func (pb *planBuilder) getOrigin(value *expr.Expr) Origin {
	if value.Kind != expr.KindColumn {
		return Origin{}
	}
	return pb.origins[value.Index]
}

// copyOrigin gives column the origin and the domain of value.
func (pb *planBuilder) copyOrigin(column, value *expr.Expr) {
	pb.values.inheritDomain(column, value)
	if origin := pb.getOrigin(value); origin != (Origin{}) {
		pb.origins[column.Index] = origin
	}
}

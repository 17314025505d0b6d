package catalog

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// OIDPartBits is the number of low bits of an object ID that number the parts of a relation. The others hold its ID.
const OIDPartBits = 8

// rowTranslator encodes the rows of a table with regclass columns again, because a restore changes the IDs of relations.
type rowTranslator struct {
	oldCodec *rowcodec.Codec
	restored *Relation
}

func isRegClass(column schema.Column) bool { return column.Type.Element() == types.RegClass }

// prepareTranslators sets translators and oldIDs from references.
func (r *Restoration) prepareTranslators() error {
	r.translators, r.oldIDs = map[keys.TableID]*rowTranslator{}, map[keys.TableID]keys.TableID{}
	for oldID, newID := range r.references {
		r.oldIDs[newID] = oldID
	}
	for _, relation := range r.image.Relations {
		if table := relation.Table; table != nil && slices.ContainsFunc(table.Columns, isRegClass) {
			translator := &rowTranslator{rowcodec.New(table), &Relation{Table: r.translateTable(table)}}
			if err := translator.restored.bindTable(); err != nil {
				return err
			}
			for _, id := range table.ListStorageIDs() {
				r.translators[id] = translator
			}
		}
	}
	return nil
}

// translateTable returns the definition that a table of the image has in this cluster.
func (r *Restoration) translateTable(old *schema.Table) *schema.Table {
	table := old.Clone()
	table.ID = r.newIDs[table.ID]
	if old.PartitionOf != nil {
		table.PartitionOf = new(*old.PartitionOf)
		table.PartitionOf.ParentID = r.newIDs[old.PartitionOf.ParentID]
	}
	for i, key := range table.ForeignKeys {
		table.ForeignKeys[i].ParentID = r.newIDs[key.ParentID]
	}
	for i := range table.Indexes {
		table.Indexes[i].ID = r.newIDs[table.Indexes[i].ID]
	}
	for i, column := range table.Columns {
		table.Columns[i].MissingValue = r.translateValue(column, column.MissingValue)
	}
	return table
}

func (r *Restoration) translateValue(column schema.Column, value types.Datum) types.Datum {
	switch {
	case !isRegClass(column) || value.IsNull():
		return value
	case column.Type.IsArray:
		value, _ = types.MapElements(value, func(element types.Datum) (types.Datum, error) { return r.translateOID(element), nil })
		return value
	default:
		return r.translateOID(value)
	}
}

// translateOID is a permutation, so keys stay distinct: a value that named nothing, and equals a new ID, takes a freed one.
func (r *Restoration) translateOID(oid types.Datum) types.Datum {
	id, part := keys.TableID(oid.Int()>>OIDPartBits), oid.Int()&(1<<OIDPartBits-1)
	if newID, isDefined := r.references[id]; isDefined {
		id = newID
	} else {
		for r.oldIDs[id] != 0 {
			id = r.oldIDs[id]
		}
	}
	return types.NewInt(int64(id)<<OIDPartBits | part)
}

// TranslateRow calls put with what a row or an index entry of the backup becomes in this cluster. It skips those of other tables than the image's.
func (r *Restoration) TranslateRow(key keys.Key, value []byte, put func(keys.Key, []byte) error) error {
	id := keys.DecodeTableID(key)
	translator := r.translators[id]
	if r.newIDs[id] == 0 {
		return nil
	} else if translator == nil {
		return put(r.AppendNewKey(nil, key), value)
	}
	if id != translator.oldCodec.Table().ID {
		return nil // The entry is written with its row.
	}
	row, err := translator.oldCodec.DecodeRow(key, value)
	if err != nil {
		return err
	}
	for i, column := range translator.oldCodec.Table().Columns {
		row[i] = r.translateValue(column, row[i])
	}
	if err := translator.restored.GenerateColumns(&expr.Environment{}, row); err != nil {
		return err
	}
	for _, index := range translator.restored.indexes {
		entry, err := index.ComputeEntry(&expr.Environment{}, row)
		if err == nil && entry.Key != nil {
			err = put(entry.Key, entry.Value)
		}
		if err != nil {
			return err
		}
	}
	return put(translator.restored.codec.AppendKey(nil, row), translator.restored.codec.AppendValue(nil, row))
}

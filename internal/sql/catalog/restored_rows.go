package catalog

import (
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/tablescan"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// OIDPartBits is the number of low bits of an object ID that number the parts of a relation. The others hold its ID.
const OIDPartBits = 8

// rowTranslator encodes the rows of a table with regclass columns again, because a restore changes the IDs of relations.
type rowTranslator struct {
	oldCodec *rowcodec.Codec
	restored *Relation
	// deferredID, unless it is 0, is the key prefix that has the rows until their last changes are known. The index entries
	// of a changed or deleted row could not be found otherwise.
	deferredID keys.TableID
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
			translator := &rowTranslator{oldCodec: rowcodec.New(table), restored: &Relation{Table: r.translateTable(table)}}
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
		table.Columns[i].ConversionVersion = 0 // It may exceed the versions that this cluster assigns next.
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
	if !r.storageIDs[id] {
		return nil
	} else if translator == nil {
		return put(r.AppendNewKey(nil, key), value)
	}
	if id != translator.oldCodec.Table().ID {
		return nil // The entry is written with its row.
	} else if translator.deferredID != 0 {
		return put(append(keys.TablePrefix(translator.deferredID), key[keys.TablePrefixLength:]...), value)
	}
	row, err := translator.oldCodec.DecodeRow(key, value)
	if err != nil {
		return err
	}
	return r.putTranslatedRow(translator, row, put)
}

func (r *Restoration) putTranslatedRow(translator *rowTranslator, row []types.Datum, put func(keys.Key, []byte) error) error {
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

func (r *Restoration) deferTranslation(ctx context.Context) (err error) {
	for _, translator := range r.translators {
		if translator.deferredID == 0 && err == nil {
			translator.deferredID, err = r.catalog.reserveIDs(ctx, 1)
		}
	}
	return err
}

func (r *Restoration) listDeferredIDs() (ids []keys.TableID) {
	for id, translator := range r.translators {
		if translator.deferredID != 0 && id == translator.oldCodec.Table().ID {
			ids = append(ids, translator.deferredID)
		}
	}
	return ids
}

// translateDeferredRows copies the rows under each deferredID to their table and its indexes.
func (r *Restoration) translateDeferredRows(ctx context.Context) error {
	reader, err := r.catalog.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	scanner := tablescan.Scanner{Reader: &distributor.Reader{Router: r.catalog.router, Transaction: reader, MemoryPool: r.catalog.memory}}
	for id, translator := range r.translators {
		if translator.deferredID == 0 || id != translator.oldCodec.Table().ID {
			continue
		}
		table := translator.oldCodec.Table().Clone()
		table.ID, table.Indexes = translator.deferredID, nil
		err := scanner.Scan(ctx, plan.Scan{Table: table, Columns: table.ListOrdinals()}, keys.NewSpanSet(keys.FullSpan()), 0, func(batch *vector.Batch) error {
			return r.WriteRows(ctx, func(transaction *txn.Transaction) (err error) {
				for i := 0; i < batch.RowCount && err == nil; i++ {
					err = r.putTranslatedRow(translator, batch.GetRow(i, nil), transaction.Put)
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

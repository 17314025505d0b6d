package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/txn"
)

// ListImageSpans returns the keys from which an Image is built, and that of the incomplete copies. They have no connection string and no key of a storage.
func ListImageSpans() []keys.Span {
	return []keys.Span{
		keys.PointSpan(getIncompleteCopiesKey()),
		keys.TableSpan(relationsTableID), keys.TableSpan(countersTableID), keys.TableSpan(rolesTableID),
	}
}

// GetLoggedSpans returns the keys that a later image may need, as far as s can tell. Index builds, rewrites and restores
// write rows before the catalog refers to them, so these are the keys of all user tables but the temporary ones.
func (s *Snapshot) GetLoggedSpans() keys.SpanSet {
	var excluded []keys.Span
	for id, relation := range s.MapKeyPrefixes() {
		if relation.IsTemporary() {
			excluded = append(excluded, keys.TableSpan(id))
		}
	}
	return keys.NewSpanSet(keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max}).Subtract(keys.NewSpanSet(excluded...))
}

// ReadLoggedSpans is GetLoggedSpans without the tables that reader sees as dropped.
func (c *Catalog) ReadLoggedSpans(ctx context.Context, reader *txn.Transaction) (keys.SpanSet, error) {
	snapshot, err := c.GetSnapshot(ctx, reader.ReadTS())
	if err != nil {
		return keys.SpanSet{}, err
	}
	var dropped []keys.Span
	for _, systemTableID := range []keys.TableID{droppedTableID, reportedDropsTableID} {
		rows, err := reader.Scan(ctx, keys.TableSpan(systemTableID))
		if err != nil {
			return keys.SpanSet{}, err
		}
		for _, row := range rows {
			dropped = append(dropped, keys.TableSpan(getSystemKeyID(row.Key)))
		}
	}
	return snapshot.GetLoggedSpans().Subtract(keys.NewSpanSet(dropped...)), nil
}

// ApplyChanges advances the image to a later time. values has the keys of ListImageSpans that have changed since, with nil for a deleted one.
func (i *Image) ApplyChanges(values map[string][]byte) (err error) {
	relations, roles := map[keys.TableID]Relation{}, map[keys.TableID]*Role{}
	for _, relation := range i.Relations {
		relations[relation.ID] = relation
	}
	for _, role := range i.Roles {
		roles[keys.TableID(role.ID)] = role
	}
	for key, value := range values {
		switch id := getSystemKeyID(keys.Key(key)); keys.DecodeTableID(keys.Key(key)) {
		case relationsTableID:
			err = cmp.Or(err, i.applyRelation(relations, id, value))
		case countersTableID:
			err = cmp.Or(err, applyValue(i.Counters, id, value))
		case rolesTableID:
			err = cmp.Or(err, applyValue(roles, id, value))
		}
	}
	i.Relations = slices.SortedFunc(maps.Values(relations), func(a, b Relation) int { return cmp.Compare(a.ID, b.ID) })
	i.Roles = slices.SortedFunc(maps.Values(roles), func(a, b *Role) int { return cmp.Compare(a.ID, b.ID) })
	return err
}

func applyValue[Value any](values map[keys.TableID]Value, id keys.TableID, encoded []byte) error {
	if delete(values, id); encoded == nil {
		return nil
	}
	var value Value
	err := decodeValue(encoded, &value)
	if err == nil {
		values[id] = value
	}
	return err
}

func (i *Image) applyRelation(relations map[keys.TableID]Relation, id keys.TableID, encoded []byte) error {
	if delete(relations, id); encoded == nil {
		return nil
	}
	relation, err := decodeRelation(encoded)
	if err == nil && !relation.IsTemporary() {
		relations[id] = i.convertRelation(relation)
	}
	return err
}

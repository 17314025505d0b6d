package catalog

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// Image is the catalog at one timestamp, as a backup stores it.
type Image struct {
	Relations []Relation
	Roles     []*Role
	// Counters has all counters, such as those of the sequences and of the hidden keys. Each exceeds the values in the rows of that timestamp.
	Counters map[keys.TableID]uint64
	// Statistics is empty, except in the backups of releases up to 0.5.1, which also need it to be not nil. It has a storedStatistics by each table's key prefix.
	Statistics map[keys.TableID]encodedCBOR
	// Timeline is that of the catalog.
	Timeline uint64 `cbor:",omitempty"`

	// partial is set in a result of SelectTables.
	partial *partialImage
}

// ReadImage returns the catalog that reader sees, without what is temporary, and without the indexes and constraints that are still being built.
// The index of a referenced key stays even then, with its entries so far, because a restore finishes that build.
func (c *Catalog) ReadImage(ctx context.Context, reader *txn.Transaction) (*Image, error) {
	snapshot, err := c.GetSnapshot(ctx, reader.ReadTS())
	if err != nil {
		return nil, err
	}
	image := &Image{Roles: snapshot.ListRoles(), Counters: map[keys.TableID]uint64{}, Statistics: map[keys.TableID]encodedCBOR{}, Timeline: c.getTimeline()}
	for _, relation := range snapshot.ListObjects() {
		if relation.IsTemporary() || relation == publicSchema {
			continue
		}
		image.Relations = append(image.Relations, image.convertRelation(relation))
	}
	// A sequence that commits later may have used its counter already.
	rows, err := reader.Scan(ctx, keys.TableSpan(countersTableID))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = applyValue(image.Counters, getSystemKeyID(rows[i].Key), rows[i].Value)
	}
	return image, err
}

// convertRelation returns the definition that the image has for a stored one.
func (i *Image) convertRelation(relation *Relation) Relation {
	definition := *relation
	if relation.Table != nil {
		table := relation.Table.Clone()
		table.Indexes = slices.DeleteFunc(table.Indexes, func(index schema.Index) bool { return index.IsBuilding && !index.IsReferencedKey() })
		table.Checks = slices.DeleteFunc(table.Checks, func(check schema.Check) bool { return check.IsValidating })
		definition.Table = table
	} else if relation.Sequence != nil {
		definition.Sequence = new(*relation.Sequence)
		definition.Sequence.NeedsSetval = !relation.Sequence.isIntactIn(i.Timeline)
	}
	return definition
}

// RemovePendingIndexes removes the indexes that may lack entries.
func (i *Image) RemovePendingIndexes() {
	for _, relation := range i.Relations {
		if relation.Table != nil {
			relation.Table.Indexes = slices.DeleteFunc(relation.Table.Indexes, func(index schema.Index) bool { return index.IsBuilding })
		}
	}
}

// Encode returns the stored form of the image.
func (i *Image) Encode() ([]byte, error) { return encodeValue(i) }

// DecodeImage is the inverse of Encode. The result may refer to encoded.
func DecodeImage(encoded []byte) (*Image, error) {
	image := &Image{}
	if err := decodeValue(encoded, image); err != nil {
		return nil, err
	}
	for i := range image.Relations {
		image.Relations[i].upgradeDefinitions(encoded[0])
	}
	return image, nil
}

func (i *Image) listStorageIDs() (ids []keys.TableID) {
	for _, relation := range i.Relations {
		ids = append(ids, relation.listStorageIDs()...)
	}
	slices.Sort(ids)
	return ids
}

// ListSpans returns the key span of each table and index, in key order.
func (i *Image) ListSpans() (spans []keys.Span) {
	for _, id := range i.listStorageIDs() {
		spans = append(spans, keys.TableSpan(id))
	}
	return spans
}

// listIDs returns the IDs of all that the image defines, in ascending order.
func (i *Image) listIDs() []keys.TableID {
	ids := i.listStorageIDs()
	for _, relation := range i.Relations {
		if relation.ID != publicSchemaID {
			ids = append(ids, relation.ID)
		}
		if relation.Sequence != nil {
			ids = append(ids, relation.Sequence.listCounterIDs()...)
		}
	}
	for _, role := range i.Roles {
		if !role.IsPredefined() && i.partial == nil {
			ids = append(ids, keys.TableID(role.ID))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

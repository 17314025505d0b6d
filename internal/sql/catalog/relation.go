package catalog

import (
	"context"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// The system tables. Each key except the first continues with the ID of a relation or role.
const (
	versionTableID keys.TableID = iota + 1
	relationsTableID
	// droppedTableID lists the key spans that meta has not been told to delete yet.
	droppedTableID
	countersTableID
	statisticsHeadersTableID
	statisticsTableID
	rolesTableID
	// restorationsTableID lists the restores and index builds that write rows before the catalog refers to them.
	restorationsTableID
	// tableLocksTableID has no rows, only the locks of package tablelock.
	tableLocksTableID
	buildHeartbeatsTableID
	// reportedDropsTableID has the timestamp of each drop that meta has been told of, until the safe point passes it.
	reportedDropsTableID
	// counterBoundsTableID has rows only until DeleteCounterBounds.
	counterBoundsTableID
	subscriptionsTableID
	subscriptionProgressTableID
	// AdvisoryLocksTableID has the rows of package advisory.
	AdvisoryLocksTableID = keys.AdvisoryLocksTableID
)

// formatVersion starts every value of the system tables. A value of an earlier version decodes in the same way.
const formatVersion = 3

// Relation is a table, a view, a sequence, a schema or a type. Exactly one of these fields is set. It is immutable.
type Relation struct {
	// ID is the relation's object ID. Table.ID, its key prefix, starts equal and changes at TRUNCATE.
	ID keys.TableID
	// Schema is empty for a schema.
	Schema      string `cbor:",omitempty"`
	Name        string
	Table       *schema.Table    `cbor:",omitempty"`
	View        *View            `cbor:",omitempty"`
	Sequence    *Sequence        `cbor:",omitempty"`
	Namespace   *Namespace       `cbor:",omitempty"`
	UserType    *schema.UserType `cbor:",omitempty"`
	Publication *Publication     `cbor:",omitempty"`
	Owner       RoleID           `cbor:",omitempty"`
	// RevokedFromOwner holds the privileges that ownership does not give any more.
	RevokedFromOwner privilege.Set `cbor:",omitempty"`
	// Comments is keyed by "" for the relation itself, and otherwise by a result of FormatPartKey.
	Comments map[string]string `cbor:",omitempty"`
	// IsDroppedAtCommit is set for a temporary table with ON COMMIT DROP, which is never stored.
	IsDroppedAtCommit bool `cbor:",omitempty"`
	// RewriteCount rises when a transaction that has locked the table writes its existing columns. LockCount rises with each LOCK TABLE.
	RewriteCount uint64 `cbor:",omitempty"`
	LockCount    uint64 `cbor:",omitempty"`
	// TruncateCount tells a change feed whether a new key prefix is that of a TRUNCATE or of a copy of the rows.
	TruncateCount uint64 `cbor:",omitempty"`
	// IsTruncatedByClient is set if the last TRUNCATE was not that of a subscription.
	IsTruncatedByClient bool `cbor:",omitempty"`

	codec    *rowcodec.Codec
	indexes  []*expr.IndexEncoder
	computed planner.ComputedValues
	// encoded is the stored form. Snapshots share a relation while it is unchanged.
	encoded string
	// sizeBytes is the result of EstimateMemory.
	sizeBytes int64
}

// View is a stored query.
type View struct {
	Query   string
	Columns []ViewColumn
	// Dependencies has FormatName of the relations that Query uses, also through other views.
	Dependencies []string
	// UsedColumns holds the sorted "table.column" names that Query uses, also through other views.
	UsedColumns []string
}

// ViewColumn is a result column of a view.
type ViewColumn struct {
	Name string
	// QueryName is the name that the view's query gives to the column.
	QueryName string
	Type      types.Type
}

// Sequence generates Origin, Origin+Increment, and so on, within [Minimum, Maximum].
type Sequence struct {
	Start, Increment, Minimum, Maximum int64
	// CounterID names the counter of generated values. A setval may replace it, and with it Origin,
	// which is Start until then. IsOriginUsed omits Origin itself.
	CounterID    keys.TableID
	Origin       int64
	IsOriginUsed bool
	// MinIndex is the lowest value of the counter that may be used. A setval that only skips values raises it, and keeps the counter.
	MinIndex uint64 `cbor:",omitempty"`
	// Previous is set if a setval has moved the sequence back and kept Origin.
	Previous PreviousCounter `cbor:",omitzero"`
	// TypeSize is the size in bytes of the integer type, or 0 if a release up to 0.4.0 has defined the sequence.
	TypeSize int16 `cbor:",omitempty"`
	// CacheSize is the n of CACHE n. 0 means 1.
	CacheSize uint64 `cbor:",omitempty"`
	// Timeline is that of the catalog when the counter was started.
	Timeline uint64 `cbor:",omitempty"`
	// NeedsSetval is set in a backup of a sequence whose counter may have lost writes, and after its restore.
	NeedsSetval bool `cbor:",omitempty"`
	// OwnerID and OwnerColumnID name the column that the sequence is dropped with, if not 0.
	OwnerID       keys.TableID
	OwnerColumnID schema.ColumnID
}

// GetType returns the integer type of s. Without a TypeSize, that is the smallest one whose own bound s has, or else bigint.
func (s *Sequence) GetType() types.Type {
	for _, candidate := range []types.Type{types.Int2, types.Int4} {
		minimum, maximum := candidate.IntRange()
		if s.TypeSize == candidate.Size() ||
			s.TypeSize == 0 && s.Minimum >= minimum && s.Maximum <= maximum && (s.Minimum == minimum || s.Maximum == maximum) {
			return candidate
		}
	}
	return types.Int8
}

// PreviousCounter is the counter that a setval has replaced. Statements that began before its commit still use that one,
// so the values from SharedIndex on, which were unused at the call, are reserved in both counters. An ID of 0 means none.
type PreviousCounter struct {
	ID          keys.TableID
	SharedIndex uint64
}

// Codec returns the row codec of a table.
func (r *Relation) Codec() *rowcodec.Codec { return r.codec }

// Indexes returns the encoder of each of a table's indexes.
func (r *Relation) Indexes() []*expr.IndexEncoder { return r.indexes }

// FindIndex returns the table's index with the key prefix id, or nil.
func (r *Relation) FindIndex(id keys.TableID) *expr.IndexEncoder {
	for _, codec := range r.indexes {
		if codec.Index.ID == id {
			return codec
		}
	}
	return nil
}

// FormatKey renders a key of the table or of one of its indexes.
func (r *Relation) FormatKey(key keys.Key) string {
	if index := r.FindIndex(keys.DecodeTableID(key)); index != nil {
		return index.FormatKey(key)
	}
	return r.codec.FormatKey(key)
}

// listStorageIDs returns the key prefixes of r, which may be nil.
func (r *Relation) listStorageIDs() []keys.TableID {
	if r == nil || r.Table == nil {
		return nil
	}
	return r.Table.ListStorageIDs()
}

// FormatPartKey returns the key in Relation.Comments of a "column" by its ID, or of an "index" or a "constraint" by its name.
func FormatPartKey(kindName string, identifier any) string {
	return fmt.Sprint(kindName, " ", identifier)
}

// FormatName returns the name for messages, with the schema unless that is PublicSchema.
func (r *Relation) FormatName() string {
	if r.Publication != nil {
		return r.Name
	}
	return schema.FormatName(r.Schema, r.Name)
}

// HasColumns reports whether r is a table, a view or a sequence.
func (r *Relation) HasColumns() bool {
	return r.Namespace == nil && r.UserType == nil && r.Publication == nil
}

// GetKindName returns "table", "view", "sequence", "schema", "type" or "publication".
func (r *Relation) GetKindName() string {
	switch {
	case r.Table != nil:
		return "table"
	case r.View != nil:
		return "view"
	case r.Namespace != nil:
		return "schema"
	case r.UserType != nil:
		return "type"
	case r.Publication != nil:
		return "publication"
	default:
		return "sequence"
	}
}

func newSystemKey(systemTableID, id keys.TableID) keys.Key {
	return keys.AppendTablePrefix(keys.TablePrefix(systemTableID), id)
}

func getSystemKeyID(key keys.Key) keys.TableID {
	return keys.DecodeTableID(key[keys.TablePrefixLength:])
}

func encodeValue(value any) ([]byte, error) {
	encoded, err := cbor.Marshal(value)
	return append([]byte{formatVersion}, encoded...), err
}

// valueDecoder has no limit of elements, because the image of a backup lists all relations. Its options are valid.
var valueDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

// decodeValue leaves target unchanged if encoded is nil, the value of an absent key.
func decodeValue(encoded []byte, target any) error {
	if encoded == nil {
		return nil
	}
	if len(encoded) == 0 || encoded[0] < 1 || encoded[0] > formatVersion {
		return fmt.Errorf("catalog value does not have a format version from 1 to %d", formatVersion)
	}
	return valueDecoder.Unmarshal(encoded[1:], target)
}

func readValue(ctx context.Context, transaction *txn.Transaction, key keys.Key, target any) error {
	encoded, err := transaction.Get(ctx, key)
	if err != nil {
		return err
	}
	return decodeValue(encoded, target)
}

func writeValue(transaction *txn.Transaction, key keys.Key, value any) error {
	encoded, err := encodeValue(value)
	if err != nil {
		return err
	}
	return transaction.Put(key, encoded)
}

func decodeRelation(encoded []byte) (*Relation, error) {
	relation := &Relation{encoded: string(encoded)}
	if err := decodeValue(encoded, relation); err != nil {
		return nil, fmt.Errorf("decode relation: %w", err)
	}
	relation.upgradeDefinitions(encoded[0])
	if relation.Table != nil {
		if err := relation.Table.Validate(); err != nil {
			return nil, err
		}
		// New indexes and checks, and those of release 0.1.0, are stored without numbers until the table's next change.
		relation.Table.AssignObjectNumbers()
		for i, column := range relation.Table.Columns {
			relation.Table.Columns[i].Type = column.Type.WithPadding() // Release 0.1.0 stored a bpchar as KindChar.
		}
		if err := relation.bindTable(); err != nil {
			return nil, err
		}
	}
	relation.measureMemory()
	return relation, nil
}

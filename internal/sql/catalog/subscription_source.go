package catalog

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// SourceTables has, by OID, the state of the publisher's catalog up to which each subscribed table is proven to lack no change.
// It has a key of its own, because each heartbeat rewrites the subscription's record. Releases before 0.5.0 stored none.
type SourceTables map[uint32]SourceTable

// SourceTable has the rows of the publisher's catalog whose change may alter a table's published rows without a message in the stream.
type SourceTable struct {
	// LocalID is the relation that has received the rows.
	LocalID keys.TableID
	// ParentOID is 0 unless the table is a partition.
	ParentOID uint32
	// Memberships is sorted.
	Memberships []SourceMembership
	Columns     []SourceColumn
	// Leaves has the partitions that store the rows of a partitioned table, or else the table itself. It is sorted by OID.
	Leaves []SourceLeaf
	// AcceptedLSN is that of the last REFRESH with copy_data = false that has accepted the table as it was.
	AcceptedLSN uint64
	// TransactionHorizon is a 64-bit transaction ID, or 0. All earlier transactions had ended while the leaves had their FileNode.
	TransactionHorizon uint64 `cbor:",omitempty"`
	// MissingValues has, by column number, the text that ADD COLUMN has given to the earlier rows, or nil for NULL.
	MissingValues map[int16]*string `cbor:",omitempty"`
	// EnumLabels has the labels of the enums in the published columns, by their OIDs in pg_enum.
	EnumLabels map[uint32]string `cbor:",omitempty"`
	// AcceptedStorageID is the highest storage ID of the table and its partitions here when copy_data = false accepted it, or 0.
	AcceptedStorageID keys.TableID `cbor:",omitempty"`
	// LocalColumnIDs has, by column number, the column of the relation LocalID that has received the values.
	LocalColumnIDs map[int16]schema.ColumnID `cbor:",omitempty"`
	// ColumnNumbers has the numbers of the published columns, by name.
	ColumnNumbers map[string]int16 `cbor:",omitempty"`
	// LocalTruncateCount is the TruncateCount of the relation LocalID when it was copied or accepted.
	LocalTruncateCount uint64 `cbor:",omitempty"`
	// IsRemainderUnverified is SourceLeaf.IsUnverified for the rows that the two sides may have routed differently: those of
	// default partitions, and of partitions without a counterpart.
	IsRemainderUnverified bool `cbor:",omitempty"`
	// AllowsExtraRows is set if the pending comparison accepts rows here that the publisher lacks.
	AllowsExtraRows bool `cbor:",omitempty"`
	// AllowsMissingRows is set if it accepts rows of the publisher that are missing here.
	AllowsMissingRows bool `cbor:",omitempty"`
	// AllowsUpdatedRows is set if it covers only the primary key, where the table here has one.
	AllowsUpdatedRows bool `cbor:",omitempty"`
	// MayLackRows and MayHaveOtherRows are set if copy_data = false has accepted a table that was not known to be equal.
	MayLackRows, MayHaveOtherRows bool `cbor:",omitempty"`
	// IsRewritePending is set while the publisher may have replaced the rows, and their comparison waits for a change of a column here.
	IsRewritePending bool `cbor:",omitempty"`
	// LocalConversionVersion is the highest schema.Column.ConversionVersion here when the table was last copied, accepted or compared.
	LocalConversionVersion schema.Version `cbor:",omitempty"`
}

// SourceMembership is one reason for which a publication has a table.
type SourceMembership struct {
	// ID consists of OIDs and transaction IDs of catalog rows, so an interrupted membership does not return with the same one.
	ID string
	// IsComplete is set if it publishes every action on every row.
	IsComplete bool
}

// SourceColumn is a row of pg_attribute.
type SourceColumn struct {
	_      struct{} `cbor:",toarray"`
	Number int16
	// Version is the row's xmin.
	Version, TypeOID             uint32
	Modifier                     int32
	IsPublished, HasMissingValue bool
}

// SourceLeaf is a table that stores rows.
type SourceLeaf struct {
	OID, FileNode uint32
	// Attachment has the xmin of each row of pg_inherits between the leaf and the subscribed table.
	Attachment string
	// LocalID is the partition of the same name here, or 0 if there has never been one.
	LocalID keys.TableID
	// IsUnverified is set from a change of the catalog that may have changed rows without a message, until a comparison finds them equal.
	IsUnverified bool `cbor:",omitempty"`
	// IsDefault is set for a default partition, and for the leaves of one.
	IsDefault bool `cbor:",omitempty"`
}

// IsUnverified reports whether a part of the table waits for a comparison.
func (t SourceTable) IsUnverified() bool {
	return t.IsRemainderUnverified || slices.ContainsFunc(t.Leaves, func(leaf SourceLeaf) bool { return leaf.IsUnverified })
}

func getSourceTablesKey(id keys.TableID) keys.Key {
	const index = 0xff // No writer has it.
	return getProgressKey(id, index)
}

func readSourceTables(ctx context.Context, reader *txn.Transaction, id keys.TableID) (SourceTables, error) {
	tables := SourceTables{}
	return tables, readValue(ctx, reader, getSourceTablesKey(id), &tables)
}

// ReadSourceTables returns those of the subscription with the ID id.
func (c *Catalog) ReadSourceTables(ctx context.Context, id keys.TableID) (SourceTables, error) {
	reader, err := c.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return readSourceTables(ctx, reader, id)
}

// ReadSourceTables returns them as the editor's transaction sees them.
func (e *Editor) ReadSourceTables(id keys.TableID) (SourceTables, error) {
	return readSourceTables(e.ctx, e.transaction, id)
}

// writeSubscription also stores NewSourceTables, unless that is nil.
func writeSubscription(transaction *txn.Transaction, subscription *Subscription) error {
	if subscription.NewSourceTables != nil {
		if err := writeValue(transaction, getSourceTablesKey(subscription.ID), subscription.NewSourceTables); err != nil {
			return err
		}
	}
	return writeValue(transaction, newSystemKey(subscriptionsTableID, subscription.ID), subscription)
}

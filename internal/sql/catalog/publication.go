package catalog

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/schema"
)

// PublicationSchema is the Schema of each publication. No statement can name it.
const PublicationSchema = "\x00publications"

// Actions is a set of the kinds of changes that a publication has.
type Actions uint8

// The actions. The values are part of the storage format.
const (
	PublishInsert Actions = 1 << iota
	PublishUpdate
	PublishDelete
	PublishTruncate
)

// Publication selects the changes of a change feed. It may list dropped tables and schemas.
type Publication struct {
	Actions      Actions
	HasAllTables bool `cbor:",omitempty"`
	// IsViaRoot publishes the rows of partitions as those of their parent.
	IsViaRoot bool             `cbor:",omitempty"`
	Tables    []PublishedTable `cbor:",omitempty"`
	SchemaIDs []keys.TableID   `cbor:",omitempty"`
}

// PublishedTable is a table that a publication names.
type PublishedTable struct {
	RelationID keys.TableID
	// ColumnIDs is ascending, or empty for all columns.
	ColumnIDs []schema.ColumnID `cbor:",omitempty"`
	// Filter is SQL text over the table's column names, or empty.
	Filter string `cbor:",omitempty"`
}

// LookupPublication returns the publication called name, or nil.
func (s *Snapshot) LookupPublication(name string) *Relation { return s.Lookup(PublicationSchema, name) }

// ListPublications returns all publications, sorted by ID.
func (s *Snapshot) ListPublications() []*Relation { return s.ListContents(PublicationSchema) }

// GetVersionSpan returns the key that each change of the catalog writes.
func GetVersionSpan() keys.Span { return keys.PointSpan(getVersionKey()) }

// translatePublication gives its dropped tables and schemas the ID 0.
func (r *Restoration) translatePublication(old Publication) *Publication {
	old.Tables, old.SchemaIDs = slices.Clone(old.Tables), slices.Clone(old.SchemaIDs)
	for i := range old.Tables {
		old.Tables[i].RelationID = r.newIDs[old.Tables[i].RelationID]
	}
	for i, id := range old.SchemaIDs {
		if id != publicSchemaID {
			old.SchemaIDs[i] = r.newIDs[id]
		}
	}
	return &old
}

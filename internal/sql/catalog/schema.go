package catalog

import (
	"slices"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/schema"
)

const (
	// PublicSchema exists in every cluster, under publicSchemaID. It is stored only once it has been changed.
	PublicSchema                = schema.PublicSchema
	publicSchemaID keys.TableID = 1
	// TemporaryAlias stands for a session's own temporary schema, whose name is TemporaryPrefix and a number.
	TemporaryAlias  = "pg_temp"
	TemporaryPrefix = TemporaryAlias + "_"
)

// Namespace is the definition of a schema.
type Namespace struct {
	// GatewayIndex is that of the gateway with the session that a temporary schema belongs to.
	GatewayIndex uint32 `cbor:",omitempty"`
}

var publicSchema = &Relation{ID: publicSchemaID, Name: PublicSchema, Namespace: &Namespace{}, Owner: AdministratorID}

// IsTemporarySchema reports whether the schema called name belongs to a session.
func IsTemporarySchema(name string) bool { return strings.HasPrefix(name, TemporaryPrefix) }

// IsTemporary reports whether r is a temporary schema or is in one.
func (r *Relation) IsTemporary() bool {
	return IsTemporarySchema(r.Schema) || r.Namespace != nil && IsTemporarySchema(r.Name)
}

// LookupSchema returns the schema called name, or nil.
func (s *Snapshot) LookupSchema(name string) *Relation { return s.Lookup("", name) }

// ListSchemas returns all schemas, sorted by ID.
func (s *Snapshot) ListSchemas() []*Relation {
	return slices.DeleteFunc(s.ListObjects(), func(relation *Relation) bool { return relation.Namespace == nil })
}

// ListContents returns what is in the schema called name, sorted by ID.
func (s *Snapshot) ListContents(name string) []*Relation {
	return slices.DeleteFunc(s.ListObjects(), func(relation *Relation) bool { return relation.Schema != name })
}

// SearchPath resolves the names that one session writes.
type SearchPath struct {
	// Schemas is the setting search_path, in which "$user" stands for User.
	Schemas []string
	User    string
	// TemporarySchema is searched first, unless Schemas has TemporaryAlias. Like the others, it need not exist.
	TemporarySchema string
	// SeesOtherSessions lets a qualified name denote any temporary relation.
	SeesOtherSessions bool
	// HiddenID, if not 0, is a relation that no unqualified name denotes: the new table in the query of its CREATE TABLE AS.
	HiddenID keys.TableID
}

// AppendSchemas appends the schemas of p that exist in snapshot, in the order in which they are searched.
func (p SearchPath) AppendSchemas(names []string, snapshot *Snapshot) []string {
	if !slices.Contains(p.Schemas, TemporaryAlias) && snapshot.LookupSchema(p.TemporarySchema) != nil {
		names = append(names, p.TemporarySchema)
	}
	for _, name := range p.Schemas {
		if name = p.ExpandName(name); snapshot.LookupSchema(name) != nil && p.isListable(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// ExpandName returns the schema that an element of Schemas stands for.
func (p SearchPath) ExpandName(name string) string {
	switch name {
	case "$user":
		return p.User
	case TemporaryAlias:
		return p.TemporarySchema
	default:
		return name
	}
}

func (p SearchPath) isListable(name string) bool {
	return !IsTemporarySchema(name) || name == p.TemporarySchema
}

// FindCurrentSchema returns the schema of new relations, or "". A temporary one need not exist yet.
func (p SearchPath) FindCurrentSchema(snapshot *Snapshot) string {
	for _, name := range p.Schemas {
		if expanded := p.ExpandName(name); name == TemporaryAlias || snapshot.LookupSchema(expanded) != nil && p.isListable(expanded) {
			return expanded
		}
	}
	return ""
}

// CanSee reports whether the schema called name is not the temporary one of another session.
func (p SearchPath) CanSee(name string) bool {
	return !IsTemporarySchema(name) || name == p.TemporarySchema || p.SeesOtherSessions
}

// FindSchema returns the schema of the relation or index that a name denotes, or "". schemaName is empty for an unqualified one.
func (p SearchPath) FindSchema(snapshot *Snapshot, schemaName, name string) string {
	var buffer [4]string
	candidates := append(buffer[:0], schemaName)
	switch schemaName {
	case "":
		candidates = p.AppendSchemas(buffer[:0], snapshot)
	case TemporaryAlias:
		candidates[0] = p.TemporarySchema
	}
	for _, candidate := range candidates {
		found := snapshot.Lookup(candidate, name)
		if candidate != "" && p.CanSee(candidate) && (found != nil && (schemaName != "" || found.ID != p.HiddenID) || found == nil && snapshot.FindIndexOwner(candidate, name) != nil) {
			return candidate
		}
	}
	return ""
}

// Lookup returns the relation that a name denotes, or nil.
func (p SearchPath) Lookup(snapshot *Snapshot, schemaName, name string) *Relation {
	if found := p.FindSchema(snapshot, schemaName, name); found != "" {
		return snapshot.Lookup(found, name)
	}
	return nil
}

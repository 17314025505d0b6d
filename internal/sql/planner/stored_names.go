package planner

import (
	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

// SQL that the catalog stores must name the same relations for every session, whatever its search path. So
// normalizeText adds the schema to each name outside publicSchema, and the others resolve only there.

const (
	publicSchema  = schema.PublicSchema
	catalogSchema = "pg_catalog"
)

// QualifiedName is the name of a relation.
type QualifiedName struct{ Schema, Name string }

// findRelation returns nil if there is no such relation. schemaName is empty for an unqualified name.
func (b *binder) findRelation(schemaName, name string) *Relation {
	if schemaName == "" && b.isStored {
		if found := must(b.catalog.LookupRelation(catalogSchema, name)); found != nil {
			return found
		}
		schemaName = publicSchema
	}
	return must(b.catalog.LookupRelation(schemaName, name))
}

// needsQualifier reports whether normalizeText is to add the schema of found to a name that was written with schemaName.
func (b *binder) needsQualifier(schemaName string, found *Relation) bool {
	return b.literals != nil && found.IsStored && schemaName != found.Schema && (found.Schema != publicSchema || b.qualifiesPublic)
}

// resolveRelationLiteral implements expr.Resolver.ResolveRelationLiteral.
func (b *binder) resolveRelationLiteral(literal *expr.Expr) *expr.Expr {
	// A literal that is not a name is an object ID, or fails when it is evaluated.
	parts, err := parser.ParseQualifiedName(literal.Value.Text())
	if err != nil || len(parts) > 2 || !b.isStored && b.literals == nil {
		return literal
	}
	written := QualifiedName{Schema: append([]string{""}, parts...)[len(parts)-1], Name: parts[len(parts)-1]}
	found := b.findRelation(written.Schema, written.Name)
	if found == nil {
		found = &Relation{Schema: written.Schema, Name: written.Name, IsStored: true}
		if written.Schema == "" {
			found.Schema = publicSchema
		}
	}
	b.namedRelations = append(b.namedRelations, QualifiedName{found.Schema, found.Name})
	text := expr.QuoteIdentifier(found.Schema) + "." + expr.QuoteIdentifier(found.Name)
	if node := b.literals[literal]; node.GetSval() != nil && b.needsQualifier(written.Schema, found) {
		b.edits.Literals[node] = text
	}
	return expr.NewConstant(types.NewString(text), literal.Type)
}

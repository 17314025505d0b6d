package planner

import (
	"cmp"
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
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

// nameResolver finds relations and types in the catalog, and owns the lists of those that a statement uses.
type nameResolver struct {
	*environment
	values *valueResolver
	// isStored is set within SQL that the catalog stores, in which a name without a schema is one of publicSchema.
	isStored bool
	// literals maps each bound literal to its node. It is nil outside normalizeText, which applies edits.
	literals map[*expr.Expr]*pg.A_Const
	edits    parser.Edits
	// qualifiesPublic makes normalizeText name that schema too.
	qualifiesPublic bool
	// newNames makes it replace those names in regclass literals.
	newNames map[QualifiedName]string
	// namedRelations has the regclass literals of stored SQL, and namedTypes the user types that casts name.
	namedRelations, namedTypes []QualifiedName
	// groupedTables has those outside views whose primary key makes other columns a part of GROUP BY.
	groupedTables []QualifiedName
	dependencies  []*Relation
	accesses      []Access
	// expandingViews holds the views whose definitions are being bound, outermost first.
	expandingViews []*Relation
}

func (nr *nameResolver) recordGroupedTables(names []QualifiedName) {
	if len(nr.expandingViews) == 0 {
		nr.groupedTables = append(nr.groupedTables, names...)
	}
}

func (nr *nameResolver) recordAccess(relation *Relation, required privilege.Set) {
	access := Access{Relation: relation, Privileges: required}
	if depth := len(nr.expandingViews); depth > 0 {
		access.View = nr.expandingViews[depth-1]
	}
	nr.accesses = append(nr.accesses, access)
}

// findRelation returns nil if there is no such relation. schemaName is empty for an unqualified name.
func (nr *nameResolver) findRelation(schemaName, name string) *Relation {
	if schemaName == "" && nr.isStored {
		if found := must(nr.catalog.LookupRelation(catalogSchema, name)); found != nil {
			return found
		}
		schemaName = publicSchema
	}
	return must(nr.catalog.LookupRelation(schemaName, name))
}

// needsQualifier reports whether normalizeText is to add the schema of found to a name that was written with schemaName.
func (nr *nameResolver) needsQualifier(schemaName string, found *Relation) bool {
	return nr.literals != nil && found.IsStored && schemaName != found.Schema && (found.Schema != publicSchema || nr.qualifiesPublic)
}

// resolveRelationLiteral implements expr.Resolver.ResolveRelationLiteral.
func (nr *nameResolver) resolveRelationLiteral(literal *expr.Expr) *expr.Expr {
	// A literal that is not a name is an object ID, or fails when it is evaluated.
	parts, err := parser.ParseQualifiedName(literal.Value.Text())
	if err != nil || len(parts) > 2 || !nr.isStored && nr.literals == nil {
		return literal
	}
	written := QualifiedName{Schema: append([]string{""}, parts...)[len(parts)-1], Name: parts[len(parts)-1]}
	found := nr.findRelation(written.Schema, written.Name)
	if found == nil {
		found = &Relation{Schema: written.Schema, Name: written.Name, IsStored: true}
		if written.Schema == "" {
			found.Schema = publicSchema
		}
	}
	nr.namedRelations = append(nr.namedRelations, QualifiedName{found.Schema, found.Name})
	newName := nr.newNames[QualifiedName{found.Schema, found.Name}]
	text := expr.QuoteIdentifier(found.Schema) + "." + expr.QuoteIdentifier(cmp.Or(newName, found.Name))
	if node := nr.literals[literal]; node.GetSval() != nil && (newName != "" || nr.needsQualifier(written.Schema, found)) {
		nr.edits.Literals[node] = text
	}
	return expr.NewConstant(types.NewString(text), literal.Type)
}

package parser

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// listColumnReferences returns the references of node that end in a name, in the order of the text.
func listColumnReferences(node *pg.Node) (references []*pg.ColumnRef) {
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		if reference, isReference := message.Interface().(*pg.ColumnRef); isReference && getColumnName(reference) != "" {
			references = append(references, reference)
		}
	})
	slices.SortFunc(references, func(a, b *pg.ColumnRef) int { return cmp.Compare(a.Location, b.Location) })
	return references
}

func getColumnName(reference *pg.ColumnRef) string {
	return reference.Fields[len(reference.Fields)-1].GetString_().GetSval()
}

// ListColumnNames returns the distinct, unqualified names of the columns in the expression node, in the order of the text.
func ListColumnNames(node *pg.Node) (names []string) {
	isListed := map[string]bool{}
	for _, reference := range listColumnReferences(node) {
		if name := getColumnName(reference); !isListed[name] {
			names, isListed[name] = append(names, name), true
		}
	}
	return names
}

// RemoveQualifiers returns the expression text without the table and schema names before its columns.
func RemoveQualifiers(text string) (string, error) {
	node, err := ParseExpression(text)
	if err != nil {
		return "", err
	}
	tokens, err := scanTokens(text, 0)
	if err != nil {
		return "", err
	}
	for _, reference := range slices.Backward(listColumnReferences(node)) {
		firstIndex := findToken(tokens, reference.Location-int32(len(expressionPrefix)))
		lastIndex := firstIndex
		for ; len(reference.Fields) > 1; lastIndex++ {
			if tokens[lastIndex].Token == pg.Token_ASCII_46 {
				reference.Fields = reference.Fields[1:]
			}
		}
		if lastIndex > firstIndex {
			// A reserved word needs no quotes after a period, but does by itself.
			text = text[:tokens[firstIndex].Start] + quoteNames(getColumnName(reference)) + text[tokens[lastIndex].End:]
		}
	}
	return text, checkText(ParseExpression, text, node)
}

// ListRelationNames returns the references to relations in node, except those that the grammar keeps as plain names.
func ListRelationNames(node *pg.Node) (names []*pg.RangeVar) {
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		if name, isName := message.Interface().(*pg.RangeVar); isName {
			names = append(names, name)
		}
	})
	return names
}

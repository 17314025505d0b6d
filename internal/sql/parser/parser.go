// Package parser turns SQL text into PostgreSQL syntax trees.
//
// It wraps libpg_query, PostgreSQL's own grammar. That C code recurses over the
// tree without checking its stack, so a chain such as 1+1+...+1 can terminate the
// process. Parse therefore measures the depth of the tree before the library
// serializes it, and every consumer of a tree may recurse over it freely.
package parser

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	pgparser "github.com/pganalyze/pg_query_go/v6/parser"

	"tessel/internal/sqlerror"
)

// Statement is one parsed statement. It is immutable.
type Statement struct {
	Node *pg.Node
	// Text is the statement's own text, without the terminating semicolon.
	Text string
	// Source is the whole input of Parse. Locations in Node are byte offsets into it.
	Source string
	// location is the byte offset of Text in Source.
	location int32
}

const (
	// whitespace lists the characters that the scanner skips.
	whitespace = " \t\n\r\f\v"
	// expressionPrefix precedes the text that ParseExpression and ParseQuery parse, and so shifts their locations.
	expressionPrefix = "SELECT ("
)

// Parse parses a string of semicolon-separated statements. Input with only
// whitespace and comments has none.
func Parse(sql string) ([]Statement, error) {
	if !utf8.ValidString(sql) || strings.IndexByte(sql, 0) >= 0 {
		return nil, sqlerror.New(sqlerror.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	tree := parseWithLiteralRows(sql, parseTree)
	if tree == nil {
		var err error
		if tree, err = parseTree(sql); err != nil {
			return nil, err
		}
	}
	statements := make([]Statement, len(tree.Stmts))
	for i, raw := range tree.Stmts {
		text := sql[raw.StmtLocation:]
		if raw.StmtLen > 0 {
			text = text[:raw.StmtLen]
		}
		trimmed := strings.TrimLeft(text, whitespace)
		statements[i] = Statement{
			Node: convertSelectInto(raw.Stmt), Text: strings.TrimRight(trimmed, whitespace), Source: sql,
			location: raw.StmtLocation + int32(len(text)-len(trimmed)),
		}
	}
	return statements, nil
}

func parseTree(sql string) (*pg.ParseResult, error) {
	if err := checkDepth(sql); err != nil {
		return nil, err
	}
	tree, err := pg.Parse(sql)
	if err != nil {
		return nil, convertError(err)
	}
	return tree, nil
}

// convertSelectInto returns the CREATE TABLE AS that a SELECT INTO stands for, or any other node unchanged.
func convertSelectInto(node *pg.Node) *pg.Node {
	first := node.GetSelectStmt()
	for first.GetLarg() != nil {
		first = first.Larg
	}
	if first.GetIntoClause() == nil {
		return node
	}
	create := &pg.CreateTableAsStmt{Query: node, Into: first.IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE}
	first.IntoClause = nil
	return &pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: create}}
}

// ParseExpression parses one scalar expression, such as a stored DEFAULT or CHECK.
func ParseExpression(sql string) (*pg.Node, error) {
	statements, err := Parse(expressionPrefix + sql + "\n)")
	if err != nil {
		return nil, err
	}
	targets := statements[0].Node.GetSelectStmt().GetTargetList()
	if len(statements) != 1 || len(targets) != 1 {
		return nil, sqlerror.New(sqlerror.SyntaxError, "expected one expression, got %q", sql)
	}
	return targets[0].GetResTarget().GetVal(), nil
}

// ParseQuery parses one query, such as that of a stored view.
func ParseQuery(sql string) (*pg.Node, error) {
	node, err := ParseExpression(sql)
	if err == nil && node.GetSubLink().GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK {
		err = sqlerror.New(sqlerror.SyntaxError, "expected one query, got %q", sql)
	}
	return node.GetSubLink().GetSubselect(), err
}

// maxNameTextBytes bounds a computed text that is parsed as a name, outside the memory budget of statements.
const maxNameTextBytes = 4 << 10

// ParseName parses the expression that is prefix and then text, a name of a relation or of a type.
func ParseName(prefix, text string) (*pg.Node, error) {
	if len(text) > maxNameTextBytes {
		return nil, sqlerror.New(sqlerror.InvalidName, "a name of %d bytes exceeds the limit of %d bytes", len(text), maxNameTextBytes)
	}
	return ParseExpression(prefix + text)
}

// ParseQualifiedName returns the parts of a dotted name. The prefix makes the parser accept keywords as parts.
func ParseQualifiedName(text string) ([]string, error) {
	node, err := ParseName("prefix.", text)
	if err != nil || node.GetColumnRef() == nil {
		return nil, sqlerror.New(sqlerror.InvalidName, "invalid name syntax: %q", Truncate(text, maxNameTextBytes))
	}
	return ListNames(node.GetColumnRef().Fields[1:]), nil
}

// ListNames returns the values of a list of String nodes, such as a qualified name.
func ListNames(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.GetString_().GetSval()
	}
	return names
}

// HasEscapeBetweenParameters reports whether call ends with "$1 ESCAPE $2" in source, which may be empty.
// The syntax trees of substring(x SIMILAR $1 ESCAPE $2) and substring(x FROM $1 FOR $2) are equal.
func HasEscapeBetweenParameters(source string, call *pg.FuncCall) bool {
	if len(call.Args) != 3 {
		return false
	}
	pattern, escape := call.Args[1].GetParamRef(), call.Args[2].GetParamRef()
	if pattern == nil || escape == nil || !slices.IsSorted([]int32{0, pattern.Location, escape.Location, int32(len(source))}) {
		return false
	}
	tokens, _ := scanTokens(source[pattern.Location:escape.Location], 0) // The parser has accepted these tokens.
	return slices.ContainsFunc(tokens, func(token *pg.ScanToken) bool { return token.Token == pg.Token_ESCAPE })
}

// ConvertLocation converts a byte offset into source to the 1-based character
// position that the protocol reports. It returns 0 for an unknown location.
func ConvertLocation(source string, location int32) int {
	if location < 0 || int(location) > len(source) {
		return 0
	}
	return utf8.RuneCountInString(source[:location]) + 1
}

func convertError(err error) error {
	if strings.HasPrefix(err.Error(), "memory exhausted") { // The stack of the generated parser is full.
		return NewDepthError()
	}
	converted := sqlerror.New(sqlerror.SyntaxError, "%s", err.Error())
	if parseError, ok := errors.AsType[*pgparser.Error](err); ok {
		converted.Position = parseError.Cursorpos
	}
	return converted
}

package parser

import (
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/sqlerror"
)

// Excerpter returns the text that the client wrote for a part of a statement, so that the catalog can store it.
// It returns a text only after parsing it to the same tree. libpg_query's deparser is no alternative: it omits
// required parentheses, as in (a OR b) IS NULL.
type Excerpter struct {
	statement Statement
	// tokens excludes comments, and has offsets into statement.Source. It is nil until the first use.
	tokens []*pg.ScanToken
}

// NewExcerpter returns an Excerpter for the nodes of statement.
func NewExcerpter(statement Statement) *Excerpter { return &Excerpter{statement: statement} }

// scanTokens returns the tokens of text other than comments, with offset added to their positions.
func scanTokens(text string, offset int32) ([]*pg.ScanToken, error) {
	scanned, err := pg.Scan(text)
	if err != nil {
		return nil, convertError(err)
	}
	for i, token := range scanned.Tokens {
		// The scanner reports a wrong end for some quoted tokens, such as U&"a".
		end := len(text)
		if i+1 < len(scanned.Tokens) {
			end = int(scanned.Tokens[i+1].Start)
		}
		token.Start, token.End = offset+token.Start, offset+int32(len(strings.TrimRight(text[:end], whitespace)))
	}
	return slices.DeleteFunc(scanned.Tokens, isComment), nil
}

func isComment(token *pg.ScanToken) bool {
	return token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT
}

// findToken returns the index of the first token that starts at or after location.
func findToken(tokens []*pg.ScanToken, location int32) int {
	index, _ := slices.BinarySearchFunc(tokens, location, func(token *pg.ScanToken, location int32) int { return int(token.Start - location) })
	return index
}

func (e *Excerpter) loadTokens() (err error) {
	if e.tokens == nil {
		e.tokens, err = scanTokens(e.statement.Text, e.statement.location)
	}
	return err
}

// getText returns the text of a range of tokens. Unquoted names and boolean constants are in lower case, as clients
// expect them in the catalogs.
func (e *Excerpter) getText(firstIndex, lastIndex int) string {
	start := e.tokens[firstIndex].Start
	text := []byte(e.statement.Source[start:e.tokens[lastIndex].End])
	for _, token := range e.tokens[firstIndex : lastIndex+1] {
		word := text[token.Start-start : token.End-start]
		if token.Token == pg.Token_IDENT && word[0] != '"' || token.Token == pg.Token_TRUE_P || token.Token == pg.Token_FALSE_P {
			for i, character := range word {
				if character < utf8.RuneSelf { // The scanner folds no other letters.
					word[i] = byte(unicode.ToLower(rune(character)))
				}
			}
		}
	}
	return string(text)
}

// ExtractExpression returns the text of an expression, which ParseExpression parses to node.
func (e *Excerpter) ExtractExpression(node *pg.Node) (string, error) {
	if err := e.loadTokens(); err != nil {
		return "", err
	}
	firstLocation, lastLocation := int32(math.MaxInt32), int32(0)
	visitLocations(node, func(message protoreflect.Message, field protoreflect.FieldDescriptor) {
		if location := int32(message.Get(field).Int()); location > 0 {
			firstLocation, lastLocation = min(firstLocation, location), max(lastLocation, location)
		}
	})
	// Only opening parentheses and ROW precede the first location. Any token can follow the last one, as in IS NOT NULL.
	first, depth := findToken(e.tokens, firstLocation), 0
	for last := first; last < len(e.tokens); last++ {
		switch token := e.tokens[last].Token; {
		case token == pg.Token_ASCII_40:
			depth++
		case token == pg.Token_ASCII_41 && depth > 0:
			depth--
		case token == pg.Token_ASCII_41:
			for first = max(first-1, 0); first > 0 && e.tokens[first].Token != pg.Token_ASCII_40; {
				first--
			}
		}
		if depth == 0 && e.tokens[last].Start >= lastLocation {
			if parsed, err := ParseExpression(e.getText(first, last)); err == nil && IsSameTree(parsed, node) {
				return e.getText(first, last), nil
			}
		}
	}
	return "", newUnstorableError(e.statement.Text)
}

// ExtractViewQuery returns the text of the query of a CREATE VIEW without WITH CHECK OPTION.
func (e *Excerpter) ExtractViewQuery(view *pg.ViewStmt) (string, error) {
	if err := e.loadTokens(); err != nil {
		return "", err
	}
	name := findToken(e.tokens, view.View.Location)
	keyword := name + 1
	for e.tokens[keyword].Token != pg.Token_AS || e.tokens[keyword-1].Token == pg.Token_ASCII_46 {
		keyword++
	}
	text := e.getText(keyword+1, len(e.tokens)-1)
	if e.tokens[name-2].Token == pg.Token_RECURSIVE {
		table, columns := quoteNames(view.View.Relname), quoteNames(ListNames(view.Aliases)...)
		text = "WITH RECURSIVE " + table + " (" + columns + ") AS (" + text + ") SELECT " + columns + " FROM " + table
	}
	return text, checkText(ParseQuery, text, view.Query)
}

func quoteNames(names ...string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	return strings.Join(quoted, ", ")
}

// Edits are changes of a syntax tree. Those of the nodes of other trees are ignored.
type Edits struct {
	// Literals has the new values of string literals.
	Literals map[*pg.A_Const]string
	// Relations has the new schemas of relation names.
	Relations map[*pg.RangeVar]string
	// Types has the schemas of unqualified type names.
	Types map[*pg.TypeName]string
}

// EditText returns text with the edits that findEdits returns for its tree. parse is ParseExpression or ParseQuery.
func EditText(parse func(string) (*pg.Node, error), text string, findEdits func(*pg.Node) Edits) (string, error) {
	node, err := parse(text)
	if err != nil {
		return "", err
	}
	edits, replacements := findEdits(node), map[int32]replacement{}
	if len(edits.Literals)+len(edits.Relations)+len(edits.Types) == 0 {
		return text, nil
	}
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		switch edited := message.Interface().(type) {
		case *pg.A_Const:
			if value, isEdited := edits.Literals[edited]; isEdited {
				edited.GetSval().Sval, replacements[edited.Location] = value, replacement{quoteLiteral(value), 1}
			}
		case *pg.TypeName:
			if name, isEdited := edits.Types[edited]; isEdited {
				replacements[edited.Location] = replacement{expr.QuoteIdentifier(name) + ".", 0}
				edited.Names = slices.Insert(edited.Names, 0, pg.MakeStrNode(name))
			}
		case *pg.RangeVar:
			if name, isEdited := edits.Relations[edited]; isEdited {
				replacements[edited.Location] = replacement{expr.QuoteIdentifier(name) + ".", 2 * min(len(edited.Schemaname), 1)}
				edited.Schemaname = name
			}
		}
	})
	if text, err = spliceTokens(text, replacements); err != nil {
		return "", err
	}
	return text, checkText(parse, text, node)
}

func quoteLiteral(value string) string { return "'" + strings.ReplaceAll(value, "'", "''") + "'" }

// CastSubstringPositions returns text, an expression or a query, with casts to int4 in each call such as substring(x, '1', '2').
func CastSubstringPositions(text string) (string, error) {
	node, err := ParseExpression(text)
	if err != nil {
		return "", err
	}
	replacements := map[int32]replacement{}
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		call, _ := message.Interface().(*pg.FuncCall)
		if len(call.GetArgs()) == 3 && slices.Contains(ListNames(call.Funcname), "substring") &&
			call.Args[1].GetAConst().GetSval() != nil && call.Args[2].GetAConst().GetSval() != nil {
			for _, argument := range call.Args[1:] {
				replacements[argument.GetAConst().Location] = replacement{quoteLiteral(argument.GetAConst().GetSval().Sval) + "::int4", 1}
			}
		}
	})
	return spliceTokens(text, replacements)
}

// AddAliases returns query with an alias for each select list item at one of the locations, in its tree, that aliases has.
func AddAliases(query string, aliases map[int32]string) (string, error) {
	node, err := ParseQuery(query)
	if err != nil {
		return "", err
	}
	tokens, err := scanTokens(query, 0)
	if err != nil {
		return "", err
	}
	replacements := map[int32]replacement{}
	var targets []*pg.ResTarget
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		if target, isTarget := message.Interface().(*pg.ResTarget); isTarget && aliases[target.Location] != "" {
			targets = append(targets, target)
			if last := findLastToken(query, tokens[findToken(tokens, target.Location-int32(len(expressionPrefix))):], target.Val); last != nil {
				text := query[last.Start:last.End] + " AS " + expr.QuoteIdentifier(aliases[target.Location])
				if rest := query[last.End:]; rest != "" && !strings.ContainsAny(rest[:1], " \n,)") {
					text += " "
				}
				replacements[last.Start+int32(len(expressionPrefix))] = replacement{text, 1}
			}
		}
	})
	for _, target := range targets {
		target.Name = aliases[target.Location]
	}
	if query, err = spliceTokens(query, replacements); err != nil {
		return "", err
	}
	return query, checkText(ParseQuery, query, node)
}

// findLastToken returns the one of tokens, which are in text, that ends the expression node, or nil. The first one starts it.
func findLastToken(text string, tokens []*pg.ScanToken, node *pg.Node) *pg.ScanToken {
	depth := 0
	for _, token := range tokens {
		switch token.Token {
		case pg.Token_ASCII_40:
			depth++
		case pg.Token_ASCII_41:
			depth--
		}
		if depth == 0 {
			if parsed, err := ParseExpression(text[tokens[0].Start:token.End]); err == nil && IsSameTree(parsed, node) {
				return token
			}
		}
	}
	return nil
}

// replacement is SQL that stands for tokenCount tokens.
type replacement struct {
	text       string
	tokenCount int
}

// spliceTokens returns text with replacements at those locations of its tree.
func spliceTokens(text string, replacements map[int32]replacement) (string, error) {
	tokens, err := scanTokens(text, 0)
	if err != nil {
		return "", err
	}
	var replaced strings.Builder
	var copiedEnd int32
	for _, location := range slices.Sorted(maps.Keys(replacements)) {
		index := findToken(tokens, location-int32(len(expressionPrefix)))
		replaced.WriteString(text[copiedEnd:tokens[index].Start] + replacements[location].text)
		copiedEnd = tokens[index].Start
		for range replacements[location].tokenCount {
			if index+2 < len(tokens) && tokens[index+1].Token == pg.Token_UESCAPE {
				index += 2
			}
			copiedEnd, index = tokens[index].End, index+1
		}
	}
	return replaced.String() + text[copiedEnd:], nil
}

// checkText fails unless text parses to expected.
func checkText(parse func(string) (*pg.Node, error), text string, expected *pg.Node) error {
	if parsed, err := parse(text); err != nil || !IsSameTree(parsed, expected) {
		return newUnstorableError(text)
	}
	return nil
}

func newUnstorableError(text string) error {
	return sqlerror.New(sqlerror.InternalError, "cannot store the definition in %q: its text parses to a different syntax tree", text)
}

// IsSameTree reports whether a and b differ only in their locations.
func IsSameTree(a, b *pg.Node) bool {
	a, b = proto.CloneOf(a), proto.CloneOf(b)
	visitLocations(a, protoreflect.Message.Clear)
	visitLocations(b, protoreflect.Message.Clear)
	return proto.Equal(a, b)
}

// EncodeTree returns a map key that is equal for trees that differ only in their locations.
func EncodeTree(root proto.Message) (string, error) {
	root = proto.Clone(root)
	visitLocations(root, protoreflect.Message.Clear)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(root)
	return string(encoded), err
}

// visitLocations calls visit for each location field of the tree at root.
func visitLocations(root proto.Message, visit func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	message := root.ProtoReflect()
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case strings.HasSuffix(string(field.Name()), "location"):
			visit(message, field)
		case field.Message() != nil && field.IsList():
			for i := range value.List().Len() {
				visitLocations(value.List().Get(i).Message().Interface(), visit)
			}
		case field.Message() != nil:
			visitLocations(value.Message().Interface(), visit)
		}
		return true
	})
}

// TypedLiteral is a string literal with a cast.
type TypedLiteral struct{ Value, TypeName string }

// ReplaceLiterals returns the expression text with literals in place of the string literals at those locations of its tree.
// It leaves those that have a cast of their own.
func ReplaceLiterals(text string, literals map[int32]TypedLiteral) (string, error) {
	node, err := ParseExpression(text)
	if err != nil {
		return "", err
	}
	replacements := map[int32]replacement{}
	for location, literal := range literals {
		replacements[location] = replacement{quoteLiteral(literal.Value) + "::" + literal.TypeName, 1}
	}
	visitLocations(node, func(message protoreflect.Message, _ protoreflect.FieldDescriptor) {
		if cast, isCast := message.Interface().(*pg.TypeCast); isCast {
			delete(replacements, cast.Arg.GetAConst().GetLocation())
		}
	})
	return spliceTokens(text, replacements)
}

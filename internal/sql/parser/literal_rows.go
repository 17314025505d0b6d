package parser

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// libpg_query takes microseconds for each constant, most of them to pass its tree through protobuf. So the rows of a
// multi-row INSERT are parsed here, as far as they have only constants and parameters. libpg_query gets the text with
// spaces instead of all such rows but the first, which keeps every location. The scan ends at anything else, so it
// never has to agree with PostgreSQL's scanner about a comment, an escape or an operator.

// minLiteralRowsBytes is the length of text below which the scan gains nothing.
const minLiteralRowsBytes = 128

// literalRows is the rows of one VALUES list that follow its first.
type literalRows struct {
	// start and end are the offsets of the text that libpg_query does not get.
	start, end int
	rows       []*pg.Node
}

type literalScanner struct {
	text   string
	offset int
	// typeNames has the parsed types of the casts so far, or nil for a text that is not a plain type.
	typeNames map[string]*pg.TypeName
}

// parseWithLiteralRows returns the tree of sql, or nil if it needs the full parser. That also reports all errors.
func parseWithLiteralRows(sql string, parse func(string) (*pg.ParseResult, error)) *pg.ParseResult {
	if len(sql) < minLiteralRowsBytes {
		return nil
	}
	lists := (&literalScanner{text: sql}).scanStatements()
	if len(lists) == 0 {
		return nil
	}
	blanked := []byte(sql)
	for _, list := range lists {
		for i := list.start; i < list.end; i++ {
			blanked[i] = ' '
		}
	}
	tree, err := parse(string(blanked))
	if err != nil {
		return nil
	}
	for _, raw := range tree.Stmts {
		if len(lists) == 0 || (raw.StmtLen > 0 && lists[0].start > int(raw.StmtLocation+raw.StmtLen)) {
			continue
		}
		values := raw.Stmt.GetInsertStmt().GetSelectStmt().GetSelectStmt()
		if len(values.GetValuesLists()) == 0 {
			return nil
		}
		values.ValuesLists = append(append(values.ValuesLists[:1:1], lists[0].rows...), values.ValuesLists[1:]...)
		lists = lists[1:]
	}
	if len(lists) > 0 {
		return nil
	}
	return tree
}

// scanStatements reads statements of names and punctuation. The first VALUES outside parentheses may have rows.
func (s *literalScanner) scanStatements() (lists []literalRows) {
	depth, isFirstWord, mayHaveRows := 0, true, false
	for s.skipSpace(); s.offset < len(s.text); s.skipSpace() {
		switch first := s.text[s.offset]; {
		case first == '"':
			// A doubled quote ends one name and starts the next.
			s.offset = skipWhile(s.text, s.offset+1, func(character byte) bool { return character != '"' }) + 1
		case strings.IndexByte("(),.;", first) >= 0:
			s.offset++
			switch first {
			case '(':
				depth++
			case ')':
				depth--
			}
			isFirstWord = first == ';' && depth == 0
		default:
			word := s.scanWord()
			if word == "" {
				return lists
			}
			if isFirstWord {
				isFirstWord, mayHaveRows = false, strings.EqualFold(word, "insert")
			} else if mayHaveRows && depth == 0 && strings.EqualFold(word, "values") {
				if mayHaveRows = false; s.scanRow(0) == nil {
					return lists
				}
				if list := s.scanFollowingRows(); len(list.rows) > 0 {
					lists = append(lists, list)
				}
			}
		}
	}
	return lists
}

func (s *literalScanner) scanFollowingRows() literalRows {
	list, width := literalRows{start: s.offset, end: s.offset}, 0
	for s.skipByte(',') {
		items := s.scanRow(width)
		if items == nil {
			break
		}
		list.rows, list.end, width = append(list.rows, pg.MakeListNode(items)), s.offset, len(items)
	}
	s.offset = list.end
	return list
}

func (s *literalScanner) skipSpace() {
	for s.offset < len(s.text) && s.text[s.offset] <= ' ' && strings.IndexByte(whitespace, s.text[s.offset]) >= 0 {
		s.offset++
	}
}

// skipByte skips white space, and then expected if that follows.
func (s *literalScanner) skipByte(expected byte) bool {
	s.skipSpace()
	isFound := s.offset < len(s.text) && s.text[s.offset] == expected
	if isFound {
		s.offset++
	}
	return isFound
}

// scanWord returns a keyword or an unquoted name without a dollar sign, or "".
func (s *literalScanner) scanWord() string {
	start := s.offset
	if start < len(s.text) && !isDigit(s.text[start]) {
		s.offset = skipWhile(s.text, start, isWordPart)
	}
	return s.text[start:s.offset]
}

// scanRow returns the items of a row, or nil.
func (s *literalScanner) scanRow(expectedWidth int) []*pg.Node {
	items := make([]*pg.Node, 0, expectedWidth)
	for hasItem := s.skipByte('('); hasItem; hasItem = s.skipByte(',') {
		item := s.scanItem()
		if item == nil {
			return nil
		}
		if items = append(items, item); s.skipByte(')') {
			return items
		}
	}
	return nil
}

func (s *literalScanner) scanItem() *pg.Node {
	if s.skipSpace(); s.offset == len(s.text) {
		return nil
	}
	start, location := s.offset, int32(s.offset)
	var node *pg.Node
	switch first := s.text[start]; {
	case first == '\'':
		node = s.scanString()
	case first == '-':
		s.offset++
		return s.scanNumber(start) // A cast would precede the negation.
	case isDigit(first):
		node = s.scanNumber(start)
	case first == '$':
		s.offset = skipWhile(s.text, start+1, isDigit)
		if number, err := strconv.ParseInt(s.text[start+1:s.offset], 10, 32); err == nil {
			node = pg.MakeParamRefNode(int32(number), location)
		}
	default:
		switch word := s.scanWord(); {
		case strings.EqualFold(word, "null"):
			node = newConstant(start, func(constant *pg.A_Const) { constant.Isnull = true })
		case strings.EqualFold(word, "true"), len(word) == len("false") && strings.EqualFold(word, "false"):
			node = newConstant(start, func(constant *pg.A_Const) {
				constant.Val = &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: len(word) == len("true")}}
			})
		case strings.EqualFold(word, "default"):
			return &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{Location: location}}}
		}
	}
	if node != nil && strings.HasPrefix(s.text[s.offset:], "::") {
		return s.scanCast(node)
	}
	return node
}

// newConstant makes the three parts of a constant's node with one allocation.
func newConstant(location int, setValue func(*pg.A_Const)) *pg.Node {
	parts := new(struct {
		node     pg.Node
		wrapper  pg.Node_AConst
		constant pg.A_Const
	})
	parts.node.Node, parts.wrapper.AConst, parts.constant.Location = &parts.wrapper, &parts.constant, int32(location)
	setValue(&parts.constant)
	return &parts.node
}

func (s *literalScanner) scanString() *pg.Node {
	start := s.offset
	for isOpen := true; isOpen; isOpen = s.offset < len(s.text) && s.text[s.offset] == '\'' {
		length := strings.IndexByte(s.text[s.offset+1:], '\'')
		if length < 0 {
			return nil
		}
		s.offset += length + 2
	}
	value := strings.ReplaceAll(s.text[start+1:s.offset-1], "''", "'")
	return newConstant(start, func(constant *pg.A_Const) { constant.Val = &pg.A_Const_Sval{Sval: &pg.String{Sval: value}} })
}

// scanNumber reads digits with an optional fraction. The constant begins at start, where it may have a minus sign.
func (s *literalScanner) scanNumber(start int) *pg.Node {
	digitsStart := s.offset
	if s.offset = skipWhile(s.text, digitsStart, isDigit); s.offset == digitsStart {
		return nil
	}
	if strings.HasPrefix(s.text[s.offset:], ".") {
		s.offset = skipWhile(s.text, s.offset+1, isDigit)
	} else if magnitude, err := strconv.ParseInt(s.text[digitsStart:s.offset], 10, 32); err == nil {
		if digitsStart > start {
			magnitude = -magnitude
		}
		return newConstant(start, func(constant *pg.A_Const) { constant.Val = &pg.A_Const_Ival{Ival: &pg.Integer{Ival: int32(magnitude)}} })
	}
	return newConstant(start, func(constant *pg.A_Const) {
		constant.Val = &pg.A_Const_Fval{Fval: &pg.Float{Fval: s.text[start:s.offset]}}
	})
}

// scanCast reads "::" and a type of one word.
func (s *literalScanner) scanCast(argument *pg.Node) *pg.Node {
	location := int32(s.offset)
	s.offset += len("::")
	word := s.scanWord()
	parsed, isKnown := s.typeNames[word]
	if !isKnown {
		if node, err := ParseExpression("NULL::" + word); err == nil && len(node.GetTypeCast().GetTypeName().GetTypmods()) == 0 {
			parsed = node.GetTypeCast().GetTypeName()
		}
		if s.typeNames == nil {
			s.typeNames = map[string]*pg.TypeName{}
		}
		s.typeNames[word] = parsed
	}
	if parsed == nil {
		return nil
	}
	typeName := &pg.TypeName{Names: parsed.Names, Typemod: parsed.Typemod, Location: location + int32(len("::"))}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: argument, TypeName: typeName, Location: location}}}
}

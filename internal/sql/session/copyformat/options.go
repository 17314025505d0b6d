// Package copyformat reads and writes the text, CSV and binary formats of COPY.
//
// It follows PostgreSQL, except that a byte order mark at the start of the input is skipped,
// unless it may be part of the first value of a dump. An error names its
// line and column in the Context field, as in
//
//	COPY accounts, line 3, column balance: "12x"
package copyformat

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/text/encoding/charmap"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Format is the value of the FORMAT option.
type Format string

// The formats.
const (
	Text   Format = "text"
	CSV    Format = "csv"
	Binary Format = "binary"
)

// Column is one field of each row.
type Column struct {
	Name string
	Type types.Type
	// ParseText, if not nil, replaces types.ParseText.
	ParseText func(types.Type, string) (types.Datum, error)

	forceQuote, forceNotNull, forceNull bool
}

// Layout describes the data of one COPY statement.
type Layout struct {
	Format  Format
	Columns []Column

	tableName string
	settings  types.InputSettings
	delimiter byte
	null      string
	// quote and escape apply to CSV.
	quote, escape byte
	hasHeader     bool
	// matchesHeader requires the header to name Columns.
	matchesHeader bool
	// charset is nil for UTF-8.
	charset *charmap.Charmap
}

// charsets holds the values of the ENCODING option, in lower case and without punctuation.
var charsets = map[string]*charmap.Charmap{
	"utf8": nil, "unicode": nil,
	"latin1": charmap.ISO8859_1, "iso88591": charmap.ISO8859_1,
	"latin2": charmap.ISO8859_2, "iso88592": charmap.ISO8859_2,
	"latin9": charmap.ISO8859_15, "iso885915": charmap.ISO8859_15,
	"win1250": charmap.Windows1250, "windows1250": charmap.Windows1250,
	"win1251": charmap.Windows1251, "windows1251": charmap.Windows1251,
	"win1252": charmap.Windows1252, "windows1252": charmap.Windows1252,
}

// NewLayout validates the options of statement. It takes ownership of columns.
func NewLayout(statement *pg.CopyStmt, columns []Column, settings types.InputSettings) (*Layout, error) {
	layout := &Layout{Format: Text, Columns: columns, tableName: statement.Relation.GetRelname(), settings: settings,
		delimiter: '\t', null: `\N`, quote: '"'}
	options := map[string]*pg.DefElem{}
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if _, isRepeated := options[option.Defname]; isRepeated {
			return nil, sqlerror.New(sqlerror.SyntaxError, "COPY option %q is specified more than once", option.Defname)
		}
		options[option.Defname] = option
	}
	if option, ok := options["format"]; ok {
		text, err := parser.FormatOption(option)
		if err != nil {
			return nil, err
		}
		layout.Format = Format(text)
	}
	switch layout.Format {
	case Text, Binary:
	case CSV:
		layout.delimiter, layout.null = ',', ""
	default:
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "COPY format %q not recognized", layout.Format)
	}
	for _, node := range statement.Options {
		if err := layout.applyOption(node.GetDefElem(), statement.IsFrom); err != nil {
			return nil, err
		}
	}
	layout.escape = cmp.Or(layout.escape, layout.quote)
	return layout, layout.validate()
}

func (l *Layout) applyOption(option *pg.DefElem, isInput bool) (err error) {
	name, formatOption := option.Defname, parser.FormatOption
	if name == "header" || name == "freeze" {
		formatOption = parser.FormatBoolOption
	}
	text, err := formatOption(option)
	isForce := strings.HasPrefix(name, "force_")
	switch {
	case err != nil || name == "format":
		return err
	case name == "freeze":
		if _, err := types.ParseText(types.Bool, text, nil); err != nil {
			return sqlerror.New(sqlerror.SyntaxError, "freeze requires a Boolean value, not %q", text)
		}
		return nil
	case l.Format == Binary:
		return sqlerror.New(sqlerror.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(name))
	case l.Format != CSV && (isForce || name == "quote" || name == "escape"):
		return sqlerror.New(sqlerror.FeatureNotSupported, "COPY %s is available only in CSV mode", name)
	case isForce && isInput == (name == "force_quote"):
		return sqlerror.New(sqlerror.FeatureNotSupported, "COPY %s is not available in this direction", name)
	}
	switch name {
	case "delimiter":
		l.delimiter, err = parseCharacter(name, text)
	case "quote":
		l.quote, err = parseCharacter(name, text)
	case "escape":
		l.escape, err = parseCharacter(name, text)
	case "null":
		l.null = text
	case "header":
		err = l.applyHeader(text, isInput)
	case "encoding":
		var isKnown bool
		if l.charset, isKnown = charsets[strings.NewReplacer("-", "", "_", "").Replace(strings.ToLower(text))]; !isKnown {
			return sqlerror.Unsupported("COPY encoding %q", text)
		}
	case "force_quote":
		err = l.markColumns(option, func(column *Column) { column.forceQuote = true })
	case "force_not_null":
		err = l.markColumns(option, func(column *Column) { column.forceNotNull = true })
	case "force_null":
		err = l.markColumns(option, func(column *Column) { column.forceNull = true })
	default:
		return sqlerror.Unsupported("COPY option %q", name)
	}
	return err
}

func (l *Layout) applyHeader(text string, isInput bool) error {
	if isInput && strings.EqualFold(text, "match") {
		l.hasHeader, l.matchesHeader = true, true
		return nil
	}
	value, err := types.ParseText(types.Bool, text, nil)
	if err != nil {
		return sqlerror.New(sqlerror.SyntaxError, `COPY header requires a Boolean value, or "match" for input`)
	}
	l.hasHeader = value.Bool()
	return nil
}

func parseCharacter(optionName, text string) (byte, error) {
	if len(text) != 1 {
		return 0, sqlerror.New(sqlerror.FeatureNotSupported, "COPY %s must be a single one-byte character", optionName)
	}
	if text == "\n" || text == "\r" {
		return 0, sqlerror.New(sqlerror.InvalidParameterValue, "COPY %s cannot be newline or carriage return", optionName)
	}
	return text[0], nil
}

// markColumns calls mark for the columns that option lists, or for all of them after *.
func (l *Layout) markColumns(option *pg.DefElem, mark func(*Column)) error {
	if option.Arg.GetAStar() != nil {
		for i := range l.Columns {
			mark(&l.Columns[i])
		}
		return nil
	}
	if option.Arg.GetList() == nil {
		return sqlerror.New(sqlerror.InvalidParameterValue, "argument to option %q must be a list of column names", option.Defname)
	}
	for _, name := range parser.ListNames(option.Arg.GetList().Items) {
		index := slices.IndexFunc(l.Columns, func(column Column) bool { return column.Name == name })
		if index < 0 {
			return sqlerror.New(sqlerror.InvalidColumnReference, "%s column %q not referenced by COPY", strings.ToUpper(option.Defname), name)
		}
		mark(&l.Columns[index])
	}
	return nil
}

func (l *Layout) validate() error {
	var problem string
	switch {
	case strings.ContainsAny(l.null, "\r\n"):
		problem = "null representation cannot use newline or carriage return"
	case strings.IndexByte(l.null, l.delimiter) >= 0:
		problem = "delimiter must not appear in the NULL specification"
	case l.Format == Text && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, l.delimiter) >= 0:
		problem = "delimiter cannot be " + strconv.Quote(string(rune(l.delimiter)))
	case l.Format == CSV && l.delimiter == l.quote:
		problem = "delimiter and quote must be different"
	case l.Format == CSV && strings.IndexByte(l.null, l.quote) >= 0:
		problem = "quote character must not appear in the NULL specification"
	default:
		return nil
	}
	return sqlerror.New(sqlerror.InvalidParameterValue, "COPY %s", problem)
}

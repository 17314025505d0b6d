package expr

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// restrictedKeywords are the SQL keywords, in ascending order, that are not valid as every kind of name.
var restrictedKeywords = strings.Fields(`
	all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char
	character check coalesce collate collation column concurrently constraint create cross current_catalog current_date
	current_role current_schema current_time current_timestamp current_user dec decimal default deferrable desc distinct do
	else end except exists extract false fetch float for foreign freeze from full grant greatest group grouping having
	ilike in initially inner inout int integer intersect interval into is isnull join lateral leading least left like limit
	localtime localtimestamp national natural nchar none normalize not notnull null nullif numeric offset on only or order
	out outer overlaps overlay placing position precision primary real references returning right row select session_user
	setof similar smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union
	unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists
	xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable`)

var (
	plainIdentifierPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	// identifierPattern matches one part of a qualified name, and the dot or end that follows.
	identifierPattern = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*))\s*(\.?)`)
	// formatSpecifierPattern matches %[position$][-][width]type.
	formatSpecifierPattern = regexp.MustCompile(`^%(?:(\d{1,9})\$)?(-?)(\d{0,9})([sIL])`)
)

// QuoteIdentifier returns name as an SQL identifier, with quotes only if it needs them.
func QuoteIdentifier(name string) string {
	if _, isKeyword := slices.BinarySearch(restrictedKeywords, name); !isKeyword && plainIdentifierPattern.MatchString(name) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func (r *registry) defineQuoting() {
	r.define("quote_ident(text) text", liftString(QuoteIdentifier))
	r.define("quote_literal(text) text; quote_literal(anyelement) text", quoteValue)
	r.define("quote_nullable(text) text; quote_nullable(anyelement) text", quoteValue, acceptingNull)
	r.define("parse_ident(text, bool?) _text", parseQualifiedName, splittingAtDots)
	r.define("format(text, any...) text", formatTemplate, acceptingNull)
}

func quoteValue(call *Call, arguments []datum) (datum, error) {
	if arguments[0].IsNull() {
		return types.NewString("NULL"), nil
	}
	source, value := convertPadding(call.Expr.Arguments[0].Type, types.Text, arguments[0])
	text, err := convertValue(call.Environment, source.WithoutModifier(), types.Text, value)
	return types.NewString(quoteLiteral(text.Text())), err
}

func parseQualifiedName(call *Call, arguments []datum) (datum, error) {
	rest, isStrict := arguments[0].Text(), getOptional(arguments, 1, types.NewBool(true)).Bool()
	var parts []datum
	for match := identifierPattern.FindStringSubmatch(rest); match != nil; match = identifierPattern.FindStringSubmatch(rest) {
		if err := call.addWork(len(match[0])); err != nil {
			return types.Null, err
		}
		parts = append(parts, types.NewString(strings.ReplaceAll(match[1], `""`, `"`)+toLower(match[2])))
		if rest = rest[len(match[0]):]; match[3] != "" {
			continue
		}
		if rest == "" || !isStrict {
			return types.NewArray(parts), nil
		}
		break
	}
	return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "string is not a valid identifier: %q", arguments[0].Text())
}

func formatTemplate(call *Call, arguments []datum) (datum, error) {
	if arguments[0].IsNull() {
		return types.Null, nil
	}
	var result strings.Builder
	for rest, index := arguments[0].Text(), 0; ; {
		literal, specifier, hasSpecifier := strings.Cut(rest, "%")
		if result.WriteString(literal); !hasSpecifier {
			return types.NewString(result.String()), nil
		}
		if strings.HasPrefix(specifier, "%") {
			result.WriteByte('%')
			rest = specifier[1:]
			continue
		}
		match := formatSpecifierPattern.FindStringSubmatch(rest[len(literal):])
		if match == nil {
			return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "unrecognized format() specifier")
		}
		if rest, index = rest[len(literal)+len(match[0]):], index+1; match[1] != "" {
			index, _ = strconv.Atoi(match[1])
		}
		text, err := formatSpecifier(call, arguments, index, match[4])
		if err != nil {
			return types.Null, err
		}
		width, _ := strconv.Atoi(match[3])
		if err := cmp.Or(checkStringLength(result.Len()+max(width, len(text))), call.addWork(len(match[0])+len(text))); err != nil {
			return types.Null, err
		}
		if padding := strings.Repeat(" ", max(width-utf8.RuneCountInString(text), 0)); match[2] == "-" {
			result.WriteString(text + padding)
		} else {
			result.WriteString(padding + text)
		}
	}
}

func formatSpecifier(call *Call, arguments []datum, index int, conversion string) (string, error) {
	if index < 1 || index >= len(arguments) {
		return "", sqlerror.New(sqlerror.InvalidParameterValue, "format() has no argument %d", index)
	}
	switch isNull := arguments[index].IsNull(); {
	case conversion == "I" && isNull:
		return "", sqlerror.New(sqlerror.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case conversion == "I":
		return QuoteIdentifier(formatArgument(call, arguments, index)), nil
	case conversion == "L" && isNull:
		return "NULL", nil
	case conversion == "L":
		return quoteLiteral(formatArgument(call, arguments, index)), nil
	case isNull:
		return "", nil
	default:
		return formatArgument(call, arguments, index), nil
	}
}

package types

import (
	"fmt"
	"strings"

	"tessel/internal/sqlerror"
)

// Kind identifies a scalar SQL type. The values are persisted: only append.
type Kind uint8

// The scalar kinds.
const (
	// KindUnknown is the type of a string literal, NULL or parameter before resolution.
	KindUnknown Kind = iota
	KindBool
	KindInt2
	KindInt4
	KindInt8
	KindFloat4
	KindFloat8
	KindNumeric
	KindText
	KindVarchar
	KindChar
	KindName
	KindUUID
	KindBytea
	KindDate
	KindTimestamp
	KindTimestampTZ
	KindInterval
	KindOID
	KindJSONB
	KindJSON
	KindTime
	// KindInternalChar is the single-byte type "char" of the system catalogs.
	KindInternalChar
	KindRegClass
	KindRegType
	KindVoid
	KindRegNamespace
	// KindRegProc holds the name of a function, because functions have no object IDs.
	KindRegProc
	// The next two kinds occur only with IsArray. See tuple.go.
	KindInt2Vector
	KindExpandedElement
	// KindPaddedChar is the type bpchar of a column, parameter or expression whose values may differ in length. Unlike those of KindChar,
	// its datums include their trailing spaces, so they do not compare as SQL does.
	KindPaddedChar
	KindInet
	// KindEnum holds the index of a label of Type.Enum. On the wire it is text.
	KindEnum
	// KindEnumLabel is the type of a parameter that is read as an enum. It holds text, so it outlasts a change of the labels.
	KindEnumLabel
	// KindLSN is pg_lsn. Its values are below 2^63.
	KindLSN
	kindCount
)

// Class is the storage class of a type. It selects the accessor of a Datum and
// the slice of a vector.
type Class uint8

// The storage classes.
const (
	ClassInt Class = iota
	ClassFloat
	ClassString
	ClassNumeric
	// ClassDatum holds intervals and arrays.
	ClassDatum
)

// Type is a SQL type. Compare with == to include the modifier, or compare the
// results of WithoutModifier to ignore it.
type Type struct {
	Kind    Kind `cbor:"1,keyasint,omitempty"`
	IsArray bool `cbor:"2,keyasint,omitempty"`
	// Modifier is PostgreSQL's typmod plus 1, so that 0 means no modifier.
	// Set it with WithModifiers.
	Modifier int32 `cbor:"3,keyasint,omitempty"`
	Enum     Enum  `cbor:"4,keyasint,omitzero"`
}

// The scalar types without modifiers. Never assign to them.
var (
	Unknown      = Type{Kind: KindUnknown}
	Bool         = Type{Kind: KindBool}
	Int2         = Type{Kind: KindInt2}
	Int4         = Type{Kind: KindInt4}
	Int8         = Type{Kind: KindInt8}
	Float4       = Type{Kind: KindFloat4}
	Float8       = Type{Kind: KindFloat8}
	NumericType  = Type{Kind: KindNumeric}
	Text         = Type{Kind: KindText}
	Varchar      = Type{Kind: KindVarchar}
	Char         = Type{Kind: KindChar}
	Name         = Type{Kind: KindName}
	UUID         = Type{Kind: KindUUID}
	Bytea        = Type{Kind: KindBytea}
	Date         = Type{Kind: KindDate}
	Timestamp    = Type{Kind: KindTimestamp}
	TimestampTZ  = Type{Kind: KindTimestampTZ}
	IntervalType = Type{Kind: KindInterval}
	OID          = Type{Kind: KindOID}
	JSONB        = Type{Kind: KindJSONB}
	JSON         = Type{Kind: KindJSON}
	Time         = Type{Kind: KindTime}
	InternalChar = Type{Kind: KindInternalChar}
	RegClass     = Type{Kind: KindRegClass}
	RegType      = Type{Kind: KindRegType}
	RegNamespace = Type{Kind: KindRegNamespace}
	Inet         = Type{Kind: KindInet}
	LSN          = Type{Kind: KindLSN}
	Void         = Type{Kind: KindVoid}
)

// Category is PostgreSQL's pg_type.typcategory, which guides overload resolution.
type Category byte

// The type categories.
const (
	CategoryArray    Category = 'A'
	CategoryBoolean  Category = 'B'
	CategoryDateTime Category = 'D'
	CategoryEnum     Category = 'E'
	CategoryNetwork  Category = 'I'
	CategoryNumeric  Category = 'N'
	CategoryPseudo   Category = 'P'
	CategoryString   Category = 'S'
	CategoryTimespan Category = 'T'
	CategoryUser     Category = 'U'
	CategoryUnknown  Category = 'X'
	CategoryInternal Category = 'Z'
)

type kindProperties struct {
	catalogName, sqlName string
	oid, arrayOID        uint32
	size                 int16
	class                Class
	category             Category
}

var kinds = [kindCount]kindProperties{
	KindUnknown:         {"unknown", "unknown", 705, 0, -2, ClassString, CategoryUnknown},
	KindBool:            {"bool", "boolean", 16, 1000, 1, ClassInt, CategoryBoolean},
	KindInt2:            {"int2", "smallint", 21, 1005, 2, ClassInt, CategoryNumeric},
	KindInt4:            {"int4", "integer", 23, 1007, 4, ClassInt, CategoryNumeric},
	KindInt8:            {"int8", "bigint", 20, 1016, 8, ClassInt, CategoryNumeric},
	KindFloat4:          {"float4", "real", 700, 1021, 4, ClassFloat, CategoryNumeric},
	KindFloat8:          {"float8", "double precision", 701, 1022, 8, ClassFloat, CategoryNumeric},
	KindNumeric:         {"numeric", "numeric", 1700, 1231, -1, ClassNumeric, CategoryNumeric},
	KindText:            {"text", "text", 25, 1009, -1, ClassString, CategoryString},
	KindVarchar:         {"varchar", "character varying", 1043, 1015, -1, ClassString, CategoryString},
	KindChar:            {"bpchar", "character", 1042, 1014, -1, ClassString, CategoryString},
	KindPaddedChar:      {"bpchar", "character", 1042, 1014, -1, ClassString, CategoryString},
	KindName:            {"name", "name", 19, 1003, 64, ClassString, CategoryString},
	KindUUID:            {"uuid", "uuid", 2950, 2951, 16, ClassString, CategoryUser},
	KindBytea:           {"bytea", "bytea", 17, 1001, -1, ClassString, CategoryUser},
	KindDate:            {"date", "date", 1082, 1182, 4, ClassInt, CategoryDateTime},
	KindTimestamp:       {"timestamp", "timestamp without time zone", 1114, 1115, 8, ClassInt, CategoryDateTime},
	KindTimestampTZ:     {"timestamptz", "timestamp with time zone", 1184, 1185, 8, ClassInt, CategoryDateTime},
	KindInterval:        {"interval", "interval", 1186, 1187, 16, ClassDatum, CategoryTimespan},
	KindOID:             {"oid", "oid", 26, 1028, 4, ClassInt, CategoryNumeric},
	KindJSONB:           {"jsonb", "jsonb", 3802, 3807, -1, ClassString, CategoryUser},
	KindJSON:            {"json", "json", 114, 199, -1, ClassString, CategoryUser},
	KindTime:            {"time", "time without time zone", 1083, 1183, 8, ClassInt, CategoryDateTime},
	KindInternalChar:    {"char", `"char"`, 18, 1002, 1, ClassString, CategoryInternal},
	KindRegClass:        {"regclass", "regclass", 2205, 2210, 4, ClassInt, CategoryNumeric},
	KindRegType:         {"regtype", "regtype", 2206, 2211, 4, ClassInt, CategoryNumeric},
	KindRegNamespace:    {"regnamespace", "regnamespace", 4089, 4090, 4, ClassInt, CategoryNumeric},
	KindInt2Vector:      {"int2vector", "int2vector", 0, 22, -1, ClassDatum, CategoryArray},
	KindExpandedElement: {"record", "record", 0, 2249, -1, ClassDatum, CategoryArray},
	KindRegProc:         {"regproc", "regproc", 24, 1008, 4, ClassString, CategoryString},
	KindInet:            {"inet", "inet", 869, 1041, -1, ClassString, CategoryNetwork},
	KindEnum:            {"anyenum", "anyenum", 25, 1009, -1, ClassInt, CategoryEnum},
	KindEnumLabel:       {"text", "text", 25, 1009, -1, ClassString, CategoryString},
	KindLSN:             {"pg_lsn", "pg_lsn", 3220, 3221, 8, ClassInt, CategoryUser},
	KindVoid:            {"void", "void", 2278, 0, 4, ClassString, CategoryPseudo},
}

// ListTypes returns every scalar and array type, without modifiers.
func ListTypes() []Type {
	all := make([]Type, 0, 2*kindCount)
	for kind := range KindInt2Vector {
		all = append(all, Type{Kind: kind})
		if kinds[kind].arrayOID != 0 {
			all = append(all, Type{Kind: kind, IsArray: true})
		}
	}
	return append(all, Inet, Inet.Array(), LSN, LSN.Array())
}

// LookupOID returns the type with PostgreSQL's object ID oid.
func LookupOID(oid uint32) (Type, bool) {
	for kind := range kindCount {
		if properties := &kinds[kind]; oid != 0 && (oid == properties.oid || oid == properties.arrayOID) {
			return Type{Kind: kind, IsArray: oid == properties.arrayOID}, true
		}
	}
	return Unknown, false
}

// LookupName returns the type whose catalog name ("int4", "_int4") or SQL name
// ("integer", "integer[]") is name.
func LookupName(name string) (Type, bool) {
	name, hasBrackets := strings.CutSuffix(name, "[]")
	name, hasUnderscore := strings.CutPrefix(name, "_")
	for kind := range kindCount {
		if kind != KindEnum && (name == kinds[kind].catalogName || name == kinds[kind].sqlName) {
			found := Type{Kind: kind, IsArray: hasBrackets || hasUnderscore || kind == KindInt2Vector}
			return found, found.OID() != 0
		}
	}
	return Unknown, false
}

// Class returns the storage class.
func (t Type) Class() Class {
	if t.IsArray {
		return ClassDatum
	}
	return kinds[t.Kind].class
}

// Category returns pg_type.typcategory.
func (t Type) Category() Category {
	if t.IsArray {
		return CategoryArray
	}
	return kinds[t.Kind].category
}

// OID returns PostgreSQL's object ID of the type.
func (t Type) OID() uint32 {
	if t.IsArray {
		return kinds[t.Kind].arrayOID
	}
	return kinds[t.Kind].oid
}

// Size returns pg_type.typlen, which is negative for variable-length types.
func (t Type) Size() int16 {
	if t.IsArray {
		return -1
	}
	return kinds[t.Kind].size
}

// CatalogName returns pg_type.typname, such as "int4" or "_int4".
func (t Type) CatalogName() string {
	if t.IsArray && !t.isTuple() {
		return "_" + t.Element().CatalogName()
	}
	if t.Kind == KindEnum {
		return t.Enum.Name
	}
	return kinds[t.Kind].catalogName
}

// String returns the name as format_type prints it, such as "numeric(12,2)".
func (t Type) String() string {
	name := kinds[t.Kind].sqlName
	switch {
	case t.IsArray && !t.isTuple():
		return t.Element().String() + "[]"
	case t.Kind == KindEnum:
		return t.Enum.Name
	case t.Modifier == 0:
		return name
	case t.Kind == KindNumeric:
		precision, scale, _ := t.PrecisionAndScale()
		return fmt.Sprintf("%s(%d,%d)", name, precision, scale)
	case t.Kind == KindVarchar || t.Kind == KindChar:
		return fmt.Sprintf("%s(%d)", name, t.MaxLength())
	}
	first, rest, _ := strings.Cut(name, " ")
	return strings.TrimSpace(fmt.Sprintf("%s(%d) %s", first, t.fractionalDigits(), rest))
}

// IsInteger reports whether t is smallint, integer or bigint.
func (t Type) IsInteger() bool {
	return !t.IsArray && t.Kind >= KindInt2 && t.Kind <= KindInt8
}

// IsCanonical reports whether equal values of t are identical, unlike the numerics 1.0 and 1.00 or the floats 0 and -0.
func (t Type) IsCanonical() bool {
	class := t.Element().Class()
	return class == ClassInt || class == ClassNumeric && t.Modifier != 0 || class == ClassString && t.Kind != KindPaddedChar && t.Kind != KindJSONB
}

// Array returns the type of arrays of t.
func (t Type) Array() Type {
	t.IsArray = true
	return t
}

// Element returns the element type of the array type t.
func (t Type) Element() Type {
	if t.isTuple() {
		return tupleFormats[t.Kind].element
	}
	t.IsArray = false
	return t
}

// WithoutModifier returns t with no length, precision or scale.
func (t Type) WithoutModifier() Type {
	t.Modifier = 0
	return t
}

// Typmod returns PostgreSQL's atttypmod, which is -1 without a modifier.
func (t Type) Typmod() int32 { return t.Modifier - 1 }

const (
	// typmodOffset is what PostgreSQL adds to the typmods of strings and numerics.
	typmodOffset        = 4
	maxDeclaredLength   = 10 << 20
	maxNumericPrecision = 1000
	maxFractionalDigits = 6
	// intervalAllFields is the field mask in the upper half of an interval's typmod.
	intervalAllFields = 0x7FFF
)

// WithModifiers returns t with the modifiers written after a type name: a
// length, a precision and optional scale, or a count of fractional second digits.
func (t Type) WithModifiers(modifiers ...int32) (Type, error) {
	if len(modifiers) == 0 {
		return t.WithoutModifier(), nil
	}
	if len(modifiers) > 2 || (len(modifiers) == 2 && t.Kind != KindNumeric) {
		return t, sqlerror.New(sqlerror.InvalidParameterValue, "invalid type modifier")
	}
	first := modifiers[0]
	var typmod int32
	switch t.Kind {
	case KindVarchar, KindChar:
		if first < 1 || first > maxDeclaredLength {
			return t, sqlerror.New(sqlerror.InvalidParameterValue,
				"length for type %s must be between 1 and %d", t.WithoutModifier(), maxDeclaredLength)
		}
		typmod = first + typmodOffset
	case KindNumeric:
		var scale int32
		if len(modifiers) == 2 {
			scale = modifiers[1]
		}
		if first < 1 || first > maxNumericPrecision || scale < 0 || scale > maxNumericPrecision {
			return t, sqlerror.New(sqlerror.InvalidParameterValue,
				"NUMERIC precision %d must be between 1 and %[3]d and scale %[2]d between 0 and %[3]d",
				first, scale, maxNumericPrecision)
		}
		typmod = (first<<16 | scale) + typmodOffset
	case KindTimestamp, KindTimestampTZ, KindTime, KindInterval:
		if first < 0 {
			return t, sqlerror.New(sqlerror.InvalidParameterValue, "precision %d must not be negative", first)
		}
		typmod = min(first, maxFractionalDigits)
		if t.Kind == KindInterval {
			typmod |= intervalAllFields << 16
		}
	default:
		return t, sqlerror.New(sqlerror.SyntaxError, "type modifier is not allowed for type %q", t.CatalogName())
	}
	t.Modifier = typmod + 1
	return t, nil
}

// PrecisionAndScale returns p and s of numeric(p,s). ok is false for other types.
func (t Type) PrecisionAndScale() (precision, scale int, ok bool) {
	if t.Kind != KindNumeric || t.Modifier == 0 {
		return 0, 0, false
	}
	packed := int(t.Typmod() - typmodOffset)
	return packed >> 16, packed & 0xFFFF, true
}

// MaxLength returns n of varchar(n) or char(n), and 0 for other types.
func (t Type) MaxLength() int {
	if (t.Kind != KindVarchar && t.Kind != KindChar) || t.Modifier == 0 {
		return 0
	}
	return int(t.Typmod() - typmodOffset)
}

// fractionalDigits returns p of timestamp(p), time(p) or interval(p).
func (t Type) fractionalDigits() int { return int(t.Typmod() & 0xFFFF) }

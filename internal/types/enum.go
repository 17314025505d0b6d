package types

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"

	"tessel/internal/sqlerror"
)

// Enum refers to the definition of an enum. Equal definitions have equal references, also after decoding.
type Enum struct{ *EnumDefinition }

// EnumDefinition is immutable.
type EnumDefinition struct {
	Schema, Name string
	Labels       []string
}

// enumDefinitions maps each serialized form to a weak.Pointer to its definition.
var enumDefinitions sync.Map

// NewEnum returns an enum type. No argument contains a zero byte.
func NewEnum(schemaName, name string, labels []string) Type {
	definition := &EnumDefinition{schemaName, name, labels}
	key, reference := definition.serialize(), weak.Make(definition)
	for {
		stored, isLoaded := enumDefinitions.LoadOrStore(key, reference)
		if !isLoaded {
			runtime.AddCleanup(definition, func(key string) { enumDefinitions.CompareAndDelete(key, reference) }, key)
			return Type{Kind: KindEnum, Enum: Enum{definition}}
		}
		if existing := stored.(weak.Pointer[EnumDefinition]).Value(); existing != nil {
			return Type{Kind: KindEnum, Enum: Enum{existing}}
		}
		enumDefinitions.CompareAndDelete(key, stored)
	}
}

// IsSameEnum reports whether t and other are the same enum, or arrays of it, whose labels may have changed between them.
func (t Type) IsSameEnum(other Type) bool {
	return t.Kind == KindEnum && other.Kind == KindEnum && t.IsArray == other.IsArray && t.Enum.Schema == other.Enum.Schema && t.Enum.Name == other.Enum.Name
}

func (d *EnumDefinition) serialize() string {
	return strings.Join(append([]string{d.Schema, d.Name}, d.Labels...), "\x00")
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (e Enum) MarshalBinary() ([]byte, error) { return []byte(e.serialize()), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (e *Enum) UnmarshalBinary(data []byte) error {
	fields := strings.Split(string(data), "\x00")
	if len(fields) < 2 {
		return errors.New("serialized enum has no schema and name")
	}
	*e = NewEnum(fields[0], fields[1], fields[2:]).Enum
	return nil
}

func parseEnum(t Type, text string) (Datum, error) {
	if index := slices.Index(t.Enum.Labels, text); index >= 0 {
		return NewInt(int64(index)), nil
	}
	return Null, sqlerror.New(sqlerror.InvalidTextRepresentation, "invalid input value for enum %s: %q", t, text)
}

// getLabel returns "" for an index that no label has, such as the arbitrary value under a NULL of a vector.
func (d *EnumDefinition) getLabel(index int64) string {
	if index < 0 || index >= int64(len(d.Labels)) {
		return ""
	}
	return d.Labels[index]
}

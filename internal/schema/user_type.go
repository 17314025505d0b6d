package schema

import "tessel/internal/types"

// UserType is an enum or a domain. It is immutable.
type UserType struct {
	Schema, Name string
	// Type is the enum, or the base type of a domain.
	Type     types.Type
	IsDomain bool `cbor:",omitempty"`
	NotNull  bool `cbor:",omitempty"`
	// Default is SQL text, or empty.
	Default string `cbor:",omitempty"`
	// Checks refer to DomainColumnName.
	Checks []Check `cbor:",omitempty"`
}

// DomainColumnName is the name of the value in the checks of a domain.
const DomainColumnName = "value"

// HasConstraints reports whether u, which may be nil, refuses some values of its Type.
func (u *UserType) HasConstraints() bool { return u != nil && (u.NotNull || len(u.Checks) > 0) }

// IsSame reports whether u and other, either of which may be nil, have the same name.
func (u *UserType) IsSame(other *UserType) bool {
	return u == other || u != nil && other != nil && u.Schema == other.Schema && u.Name == other.Name
}

// FormatName returns the name for messages.
func (u *UserType) FormatName() string { return FormatName(u.Schema, u.Name) }

// ToTable returns a table whose one column has the definition of the domain.
func (u *UserType) ToTable() *Table {
	table := &Table{Name: u.Name, Checks: append([]Check(nil), u.Checks...)}
	table.AddColumn(Column{Name: DomainColumnName, Type: u.Type, NotNull: u.NotNull, Default: u.Default})
	table.AssignObjectNumbers()
	return table
}

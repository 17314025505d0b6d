package schema

import "tessel/internal/types"

// UserType is an enum or a domain. A column that is declared with a domain has a copy of its type, default and constraints.
type UserType struct {
	// Name is set by the planner's look-up.
	Name TypeName `cbor:"-"`
	// Type is the enum, or the base type of a domain.
	Type     types.Type
	IsDomain bool    `cbor:",omitempty"`
	NotNull  bool    `cbor:",omitempty"`
	Default  string  `cbor:",omitempty"`
	Checks   []Check `cbor:",omitempty"`
}

// TypeName is the qualified name of a UserType.
type TypeName struct{ Schema, Name string }

// DomainUse tells which properties a column has only from its domain. It is immutable.
type DomainUse struct {
	Name                             TypeName
	InheritsDefault, InheritsNotNull bool `cbor:",omitempty"`
}

// DomainColumnName is the column that the checks of a domain refer to.
const DomainColumnName = "value"

// ToTable returns a table whose one column has the definition of the domain.
func (u *UserType) ToTable() *Table {
	table := &Table{Checks: u.Checks}
	table.AddColumn(Column{Name: DomainColumnName, Type: u.Type, NotNull: u.NotNull, Default: u.Default})
	return table
}

// Package privilege defines the privileges that a role can have on a table, a view, a sequence or a schema.
package privilege

import (
	"slices"
	"strings"
)

// Set is a set of privileges. The catalog stores its bits.
type Set uint16

// The privileges, in the order in which PostgreSQL prints them. Trigger permits nothing.
const (
	Insert Set = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	Trigger
	Usage
	Create

	AllOnTable    = Insert | Select | Update | Delete | Truncate | References | Trigger
	AllOnSequence = Select | Update | Usage
	AllOnSchema   = Usage | Create
)

// letters holds the abbreviation of each privilege in an access control list.
const letters = "arwdDxtUC"

// Parse returns the privilege with a name in any letter case, or 0.
func Parse(name string) Set {
	names := []string{"insert", "select", "update", "delete", "truncate", "references", "trigger", "usage", "create"}
	if index := slices.Index(names, strings.ToLower(name)); index >= 0 {
		return 1 << index
	}
	return 0
}

// Contains reports whether s has every privilege of other.
func (s Set) Contains(other Set) bool { return s&other == other }

// FormatLetters returns the set as an access control list shows it, such as "arw".
func (s Set) FormatLetters() string {
	var text []byte
	for index := range letters {
		if s.Contains(1 << index) {
			text = append(text, letters[index])
		}
	}
	return string(text)
}

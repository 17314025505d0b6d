package session

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// A type in the list of PREPARE is a copy of an enum's name and labels, so each EXECUTE looks the enum up again.

// recordDeclaredEnums sets enumIDs. snapshot is the catalog of the PREPARE.
func (p *Prepared) recordDeclaredEnums(snapshot *catalog.Snapshot) {
	p.enumIDs = make([]keys.TableID, len(p.ParameterTypes))
	for i, declared := range p.ParameterTypes {
		if declared.Kind != types.KindEnum {
			continue
		}
		if enum := snapshot.Lookup(declared.Enum.Schema, declared.Enum.Name); enum != nil {
			p.enumIDs[i] = enum.ID
		}
	}
}

// refreshDeclaredEnums gives the parameters the enums of snapshot.
func (p *Prepared) refreshDeclaredEnums(snapshot *catalog.Snapshot) {
	current := slices.Clone(p.ParameterTypes)
	for i, id := range p.enumIDs {
		if enum := snapshot.LookupID(id); id != 0 && enum != nil {
			current[i].Enum = enum.UserType.Type.Enum
		}
	}
	if !slices.Equal(current, p.ParameterTypes) {
		p.ParameterTypes, p.statement = current, newStatement(p.statement.Statement, current)
	}
}

package system

import (
	"encoding/json"
	"time"

	"tessel/internal/keys"
	"tessel/internal/types"
)

// decodeRow returns a stored key and value as a JSON object with the table's name and the text of each column.
// It returns NULL if the key belongs to no current table, as that of an index does.
func decodeRow(state State, arguments []types.Datum) (any, error) {
	if err := state.RequireSuperuser("decode stored rows"); err != nil || arguments[0].IsNull() || arguments[1].IsNull() {
		return nil, err
	}
	key := keys.Key(arguments[0].Text())
	relation := state.Snapshot().MapKeyPrefixes()[keys.DecodeTableID(key)]
	if relation == nil || relation.Table == nil || relation.Table.ID != keys.DecodeTableID(key) {
		return nil, nil
	}
	row, err := relation.Codec().DecodeRow(key, []byte(arguments[1].Text()))
	if err != nil {
		return nil, err
	}
	texts := make(map[string]*string, len(row))
	for i, column := range relation.Table.Columns {
		if texts[column.Name] = nil; !row[i].IsNull() {
			texts[column.Name] = new(types.FormatForMessage(column.Type, row[i], time.UTC))
		}
	}
	encoded, err := json.Marshal(map[string]any{"table": relation.Table.Name, "row": texts})
	return string(encoded), err
}

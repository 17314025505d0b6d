package apply

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"
)

func newKeyRow(key string) row {
	return row{{DataType: pglogrepl.TupleDataTypeText, Data: []byte(key)}}
}

// newUpdateBatch returns a batch that updates the rows with rowKeys in the table tableName, whose only column is its key.
func newUpdateBatch(t *testing.T, tableName string, rowKeys ...string) *batch {
	changes := &tableChanges{
		relation: &pglogrepl.RelationMessage{}, quotedName: tableName, keyIndexes: []int{0}, identityIndexes: []int{0}, lastChanges: map[string]*change{},
	}
	for _, key := range rowKeys {
		require.NoError(t, changes.updateRow(nil, newKeyRow(key)))
	}
	return &batch{tables: []*tableChanges{changes}}
}

func listModifiedKeys(changes changeList) (rowKeys []string) {
	for _, modification := range changes.modifications {
		rowKeys = append(rowKeys, string(modification.oldRow[0].Data))
	}
	return rowKeys
}

func TestBatchDefersTheRowsThatEarlierBatchesChange(t *testing.T) {
	earlier := []*batch{newUpdateBatch(t, "accounts", "updated first"), newUpdateBatch(t, "accounts", "updated last"), newUpdateBatch(t, "fees", "other table")}
	require.NoError(t, earlier[0].tables[0].insertRow(newKeyRow("inserted")))
	independent, dependent := newUpdateBatch(t, "accounts", "updated last", "unchanged", "inserted", "other table", "updated first").split(earlier)
	require.Equal(t, []string{"unchanged", "other table"}, listModifiedKeys(independent[0]))
	require.Equal(t, []string{"updated last", "inserted", "updated first"}, listModifiedKeys(dependent[0]))
}

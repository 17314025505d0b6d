package segment

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const testSegmentMemoryLimit = 40 << 20

func newDictionaryTestConfig(t *testing.T) Config {
	fs := vfs.NewMem()
	db, err := pebble.Open("engine", &pebble.Options{FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return Config{DB: db, FS: fs, Directory: "segments", MemoryLimit: testSegmentMemoryLimit, Logger: slog.New(slog.DiscardHandler)}
}

// fillDictionary adds up to valueCount values to the dictionary of a new table, in batches of 100, and returns their number.
func fillDictionary(store *Store, tableIndex, valueCount int) (addedCount int) {
	table := store.OpenTable(&schema.Table{
		ID: keys.FirstUserTableID + keys.TableID(tableIndex), Columns: []schema.Column{{ID: 1, Type: types.Text}}, PrimaryKey: []int{0},
	})
	for ; addedCount < valueCount; addedCount += 100 {
		values := vector.New(types.Text)
		for i := range 100 {
			values.AppendDatum(types.NewString(fmt.Sprint(addedCount + i)))
		}
		if _, fits := table.columns[0].dictionary.extendCodes(nil, values); !fits {
			break
		}
	}
	return addedCount
}

func sumDictionarySizes(store *Store) (sizeBytes int64) {
	for _, table := range store.listTables() {
		sizeBytes += table.measureDictionaries()
	}
	return sizeBytes
}

func TestDictionariesShareOneLimitAcrossRestarts(t *testing.T) {
	config := newDictionaryTestConfig(t)
	store, err := OpenStore(config)
	require.NoError(t, err)
	for tableIndex := 6; tableIndex > 0; tableIndex-- {
		require.Positive(t, fillDictionary(store, tableIndex, 60_000))
	}
	require.Equal(t, 100, fillDictionary(store, 0, 100), "values of a column with few")
	sizeBytes := sumDictionarySizes(store)
	require.LessOrEqual(t, sizeBytes, int64(testSegmentMemoryLimit/100*dictionaryPercent))
	require.NoError(t, store.checkpointer.writeCheckpoint())

	store, err = OpenStore(config)
	require.NoError(t, err)
	require.Equal(t, sizeBytes, sumDictionarySizes(store))

	config.MemoryLimit /= 2
	store, err = OpenStore(config)
	require.NoError(t, err)
	require.Zero(t, sumDictionarySizes(store))
	require.Len(t, store.listTables(), 7, "tables whose segments are built again")
}

func TestIdleTableWithoutRowsFreesItsDictionaries(t *testing.T) {
	store, err := OpenStore(newDictionaryTestConfig(t))
	require.NoError(t, err)
	fillDictionary(store, 0, 100)
	store.getTable(keys.FirstUserTableID).addPlaceholder(keys.TableSpan(keys.FirstUserTableID), 0)
	keptBytes := sumDictionarySizes(store)
	fillDictionary(store, 1, 1000)
	store.clock.Add(int64(2 * segmentIdleTimeout))
	store.maintainDictionaries()
	require.Equal(t, keptBytes, sumDictionarySizes(store))
	require.Equal(t, keptBytes, store.dictionaries.usedBytes.Load())
	require.NotNil(t, store.FindLayout(keys.FirstUserTableID+1))
}

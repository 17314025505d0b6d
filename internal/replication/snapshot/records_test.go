package snapshot

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func TestVisitRecordsRefusesTruncatedAndForeignRecords(t *testing.T) {
	layout := Layout{Spans: []keys.Span{{Start: keys.Key("b"), End: keys.Key("d")}}, Compare: bytes.Compare}
	decode := func(records []byte) (decoded []string, err error) {
		err = layout.VisitRecords(records, func(_ uint64, key, value []byte) error {
			decoded = append(decoded, string(key)+"="+string(value))
			return nil
		})
		return decoded, err
	}
	first := AppendRecord(nil, 0, []byte("b"), []byte("value"))
	decoded, err := decode(AppendRecord(bytes.Clone(first), 0, []byte("c"), nil))
	require.NoError(t, err)
	require.Equal(t, []string{"b=value", "c="}, decoded)
	for length := 1; length < len(first); length++ {
		_, err := decode(first[:length])
		require.ErrorIs(t, err, errTruncatedRecord)
	}
	for _, foreign := range [][]byte{AppendRecord(nil, 0, []byte("a"), nil), AppendRecord(nil, 0, []byte("d"), nil), AppendRecord(nil, 1, []byte("c"), nil)} {
		_, err := decode(foreign)
		require.ErrorContains(t, err, "outside engine span")
	}
}

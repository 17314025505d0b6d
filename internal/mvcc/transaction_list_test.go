package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
)

func TestTransactionListRoundTripsAndRejectsTruncation(t *testing.T) {
	expected := []mvcc.Transaction{newTransaction(1, "a"), newTransaction(1<<60, "longer key")}
	first := mvcc.AppendTransaction(nil, expected[0])
	list := mvcc.AppendTransaction(first, expected[1])
	parsed, err := mvcc.ParseTransactions(list)
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
	for length := len(first) + 1; length < len(list); length++ {
		_, err := mvcc.ParseTransactions(list[:length])
		require.Error(t, err, "length %d", length)
	}
}

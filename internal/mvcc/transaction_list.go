package mvcc

import (
	"encoding/binary"
	"fmt"
)

// AppendTransaction appends transaction to an encoded list. A reader may look up thousands, which as messages would cost two allocations each.
func AppendTransaction(list []byte, transaction Transaction) []byte {
	return appendField(binary.BigEndian.AppendUint64(list, uint64(transaction.StartTS)), transaction.PrimaryKey)
}

// ParseTransactions returns the transactions of an encoded list. Their keys alias it.
func ParseTransactions(list []byte) ([]Transaction, error) {
	const typicalSizeBytes = 32
	transactions := make([]Transaction, 0, len(list)/typicalSizeBytes+1)
	for len(list) > 0 {
		primaryKey, rest, isValid := cutField(list[min(timestampLength, len(list)):])
		if !isValid {
			return nil, fmt.Errorf("the last %d bytes of a list of transactions are malformed", len(list))
		}
		transactions, list = append(transactions, Transaction{StartTS: decodeTimestamp(list), PrimaryKey: primaryKey}), rest
	}
	return transactions, nil
}

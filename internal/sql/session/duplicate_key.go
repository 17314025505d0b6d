package session

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// describeDuplicateKey turns a duplicate key that the commit has found into
// the unique violation that the statements would have met first: a primary key precedes the indexes of its table.
func (s *Session) describeDuplicateKey(ctx context.Context, err error) error {
	duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err)
	if !isDuplicate {
		return err
	}
	duplicateKeys, err := s.engine.config.Transactions.ListDuplicateKeys(ctx, duplicate)
	if err != nil {
		return err
	}
	return s.transaction.newUniqueViolation(duplicate, duplicateKeys...)
}

// newUniqueViolation returns cause if none of duplicateKeys belongs to a written table.
func (t *transaction) newUniqueViolation(cause error, duplicateKeys ...keys.Key) error {
	for _, table := range t.writtenTables {
		for _, id := range table.Table.ListStorageIDs() {
			if index := slices.IndexFunc(duplicateKeys, func(key keys.Key) bool { return keys.DecodeTableID(key) == id }); index >= 0 {
				return t.lastCopy.annotateError(dml.NewUniqueViolation(table, duplicateKeys[index]), duplicateKeys[index])
			}
		}
	}
	return cause
}

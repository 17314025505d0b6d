package catalog

import (
	"context"
	"errors"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// reservation is a value of reservationsTableID. It lists key prefixes that get rows before the catalog
// refers to them. Publication and abandonment both delete it, so only one happens.
type reservation struct {
	// HeldTS holds back the GC safe point. Once that has passed it, the owner of the reservation has ended or failed.
	HeldTS     protocol.Timestamp
	StorageIDs []keys.TableID
}

// ReserveStorage lets other transactions write the key prefix id, which the editor has allocated. Its rows
// are deleted unless the editor's transaction calls ClaimStorage in a later snapshot, and commits.
func (e *Editor) ReserveStorage(ctx context.Context, id keys.TableID) error {
	record := reservation{HeldTS: e.transaction.StatementTS(), StorageIDs: []keys.TableID{id}}
	err := e.catalog.runTransaction(ctx, func(transaction *txn.Transaction) error {
		return writeValue(transaction, newSystemKey(reservationsTableID, id), record)
	})
	return clustererror.HideUnknownOutcome(err)
}

// ClaimStorage ends the reservation of id.
func (e *Editor) ClaimStorage(ctx context.Context, id keys.TableID) error {
	key := newSystemKey(reservationsTableID, id)
	if record, err := e.transaction.Get(ctx, key); err != nil {
		return err
	} else if record == nil {
		return clustererror.NewSerializationFailure("The build of an index was abandoned because its gateway was cut off from the cluster.")
	}
	return e.transaction.Delete(key)
}

func (record reservation) abandon(transaction *txn.Transaction, key keys.Key) error {
	return errors.Join(markDropped(transaction, record.StorageIDs), transaction.Delete(key))
}

// abandonReservations marks the rows of the reservations whose owners have ended as dropped.
func (c *Catalog) abandonReservations(ctx context.Context, transaction *txn.Transaction) error {
	rows, err := transaction.Scan(ctx, keys.TableSpan(reservationsTableID))
	for _, row := range rows {
		var record reservation
		if err := decodeValue(row.Value, &record); err != nil {
			return err
		}
		hold, holdErr := c.meta.HoldSafePoint(record.HeldTS)
		if hold.Release(); errors.Is(holdErr, metaclient.ErrBelowSafePoint) {
			err = errors.Join(err, record.abandon(transaction, row.Key))
		}
	}
	return err
}

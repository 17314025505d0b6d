package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// incompleteCopies has, by relation ID, the tables that no client may read because a subscription has not finished
// their copy or comparison, or has not yet brought its other tables to the same position. It is part of a Snapshot. A backup has only its IDs.
type incompleteCopies map[keys.TableID]copyOwner

type copyOwner struct {
	ID   keys.TableID
	Name string
}

func getIncompleteCopiesKey() keys.Key { return newSystemKey(versionTableID, 1) }

// CheckCopiesComplete fails if a subscription is copying one of the tables with the relation IDs tableIDs, or a parent or partition of one.
func (s *Snapshot) CheckCopiesComplete(tableIDs []keys.TableID) error {
	for id, owner := range s.WithoutUncommittedChanges().incompleteCopies {
		copied := s.LookupID(id)
		if copied != nil && slices.ContainsFunc(tableIDs, func(usedID keys.TableID) bool {
			used := s.LookupID(usedID)
			return usedID == id || usedID == copied.GetParentID() || used != nil && used.GetParentID() == id
		}) {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "subscription %q has not completed its copy or comparison of table %q", owner.Name, copied.FormatName()).
				WithHint(`The table can be read once tessel.subscriptions shows the state "streaming". If that shows an error, follow its remedy.`)
		}
	}
	return nil
}

// ListIncompleteCopies returns the relation IDs that SetIncompleteCopies has last been given for the subscription with the ID id, sorted.
func (s *Snapshot) ListIncompleteCopies(id keys.TableID) (tableIDs []keys.TableID) {
	for tableID, owner := range s.WithoutUncommittedChanges().incompleteCopies {
		if owner.ID == id {
			tableIDs = append(tableIDs, tableID)
		}
	}
	slices.Sort(tableIDs)
	return tableIDs
}

// ReadIncompleteTableIDs returns the relation IDs of all subscriptions' incomplete copies as reader sees them, sorted.
func ReadIncompleteTableIDs(ctx context.Context, reader *txn.Transaction) ([]keys.TableID, error) {
	var copies incompleteCopies
	err := readValue(ctx, reader, getIncompleteCopiesKey(), &copies)
	return slices.Sorted(maps.Keys(copies)), err
}

// AdvanceIncompleteTableIDs advances a result of ReadIncompleteTableIDs to a later time. values is as for Image.ApplyChanges.
func AdvanceIncompleteTableIDs(tableIDs []keys.TableID, values map[string][]byte) ([]keys.TableID, error) {
	encoded, isChanged := values[string(getIncompleteCopiesKey())]
	if !isChanged {
		return tableIDs, nil
	}
	var copies incompleteCopies
	err := decodeValue(encoded, &copies)
	return slices.Sorted(maps.Keys(copies)), err
}

// SetIncompleteCopies replaces the tables of subscription that no client may read. It is called once in a transaction.
func (e *Editor) SetIncompleteCopies(subscription *Subscription, tableIDs []keys.TableID) error {
	copies := incompleteCopies{}
	maps.Copy(copies, e.snapshot.WithoutUncommittedChanges().incompleteCopies)
	maps.DeleteFunc(copies, func(_ keys.TableID, owner copyOwner) bool { return owner.ID == subscription.ID })
	for _, id := range tableIDs {
		copies[id] = copyOwner{subscription.ID, subscription.Name}
	}
	return writeValue(e.transaction, getIncompleteCopiesKey(), copies)
}

// CommitIncompleteCopies is SetIncompleteCopies in a transaction of its own, unless the epoch of claimed has ended.
func (c *Catalog) CommitIncompleteCopies(ctx context.Context, claimed *Subscription, tableIDs []keys.TableID) error {
	return c.RunChange(ctx, func(ctx context.Context, editor *Editor) error {
		if _, err := claimed.AdvanceWriter(ctx, editor.transaction, SubscriptionWriterCount-1, 0); err != nil {
			return err
		}
		return editor.SetIncompleteCopies(claimed, tableIDs)
	})
}

// putRestoredCopies keeps clients from reading the restored relations tableIDs. The subscription that was copying them is in no backup,
// so a stopped one without a publisher stands for it.
func (e *Editor) putRestoredCopies(ctx context.Context, tableIDs []keys.TableID) error {
	if len(tableIDs) == 0 {
		return nil
	}
	id, err := e.AllocateID(ctx)
	if err != nil {
		return err
	}
	name := fmt.Sprint("restored_", id)
	restored := &Subscription{ID: id, Name: name, Publications: []string{name}}
	restored.Status.Error = fmt.Sprintf("A restore has added tables that were no state of their publisher at the time of the backup. "+
		"DROP SUBSCRIPTION %s names them and makes their rows readable as they are. To copy them again, then truncate them and create a subscription.", name)
	return cmp.Or(e.SetIncompleteCopies(restored, tableIDs), e.PutSubscription(restored))
}

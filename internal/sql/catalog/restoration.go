package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/schema"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// Restoration adds the objects of an Image to the catalog, under new IDs. The caller first writes their
// rows, which nothing refers to yet, and Publish then makes all visible in one transaction.
type Restoration struct {
	catalog *Catalog
	image   *Image
	// newIDs maps each ID that the image defines.
	newIDs map[keys.TableID]keys.TableID
	// references maps the IDs in regclass values, and oldIDs is its inverse.
	references, oldIDs map[keys.TableID]keys.TableID
	// translators has the tables with regclass columns, by the old IDs of their rows and indexes.
	translators map[keys.TableID]*rowTranslator
	// storageIDs has the old key prefixes of the image.
	storageIDs map[keys.TableID]bool
	recordKey  keys.Key
	hold       metaclient.Hold
	record     restorationRecord
	// lossCheck precedes the reservation of the new IDs.
	lossCheck LossCheck
}

// restorationRecord is a value of restorationsTableID. Publication and abandonment both delete it, so only one happens.
type restorationRecord struct {
	// HeldTS holds back the GC safe point. Once that has passed it, the gateway of the restoration has failed.
	HeldTS     protocol.Timestamp
	StorageIDs []keys.TableID
}

// BeginRestoration fails if a name of image is in use. Otherwise the caller must call Close.
// hasChanges allows it to write a key several times, and to delete it.
func (c *Catalog) BeginRestoration(ctx context.Context, image *Image, hasChanges bool) (*Restoration, error) {
	snapshot, err := c.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkNamesUnused(ctx, image, snapshot); err != nil {
		return nil, err
	}
	// The first new ID names the record.
	oldIDs, lossCheck := image.listIDs(), c.BeginLossCheck()
	recordID, err := c.reserveIDs(ctx, uint64(1+len(oldIDs)))
	if err != nil {
		return nil, err
	}
	r := &Restoration{
		catalog: c, image: image, newIDs: map[keys.TableID]keys.TableID{publicSchemaID: publicSchemaID},
		recordKey: newSystemKey(restorationsTableID, recordID), lossCheck: lossCheck,
	}
	for i, id := range oldIDs {
		r.newIDs[id] = recordID + 1 + keys.TableID(i)
	}
	r.references = maps.Clone(r.newIDs)
	if image.partial != nil {
		maps.Copy(r.newIDs, image.partial.roleIDs)
		maps.Copy(r.references, image.partial.namesakeIDs)
	}
	if err := r.prepareTranslators(); err != nil {
		return nil, err
	}
	if hasChanges {
		if err := r.deferTranslation(ctx); err != nil {
			return nil, err
		}
	}
	record := &r.record
	record.StorageIDs, r.storageIDs = r.listDeferredIDs(), map[keys.TableID]bool{}
	for _, id := range image.listStorageIDs() {
		record.StorageIDs, r.storageIDs[id] = append(record.StorageIDs, r.newIDs[id]), true
	}
	err = c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		r.hold.Release()
		record.HeldTS = transaction.ReadTS()
		r.hold, err = c.meta.HoldSafePoint(record.HeldTS)
		return errors.Join(err, writeValue(transaction, r.recordKey, record))
	})
	if err != nil {
		r.hold.Release()
		return nil, err
	}
	return r, nil
}

func checkNamesUnused(ctx context.Context, image *Image, snapshot *Snapshot) error {
	const hint = "A restore overwrites nothing. Use a new cluster or another schema, or drop what exists. A renamed table keeps the names of its indexes and sequences."
	for _, relation := range image.Relations {
		if err := ctx.Err(); err != nil {
			return err
		}
		names := relation.ListNames()
		if index := slices.IndexFunc(names, func(name string) bool { return snapshot.HasName(relation.Schema, name) }); index >= 0 && relation.Publication != nil {
			return sqlerror.New(sqlerror.DuplicateObject, "publication %q of the backup already exists", relation.Name).WithHint(hint)
		} else if index >= 0 && relation.ID != publicSchemaID {
			return sqlerror.New(sqlerror.DuplicateTable, "relation %q of the backup already exists", schema.FormatName(relation.Schema, names[index])).WithHint(hint)
		}
	}
	if image.partial != nil {
		return image.partial.checkDependencies(snapshot)
	}
	for _, role := range image.Roles {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !role.IsPredefined() && snapshot.LookupRole(role.Name) != nil {
			return sqlerror.New(sqlerror.DuplicateObject, "role %q of the backup already exists", role.Name).WithHint(hint)
		}
	}
	return nil
}

// HasKey reports whether key is within one of the image's spans.
func (r *Restoration) HasKey(key keys.Key) bool { return r.storageIDs[keys.DecodeTableID(key)] }

// WriteRows commits what write buffers. It may repeat even a transaction that has committed, because nothing else writes these keys.
func (r *Restoration) WriteRows(ctx context.Context, write func(*txn.Transaction) error) (err error) {
	const maxAttemptCount = 5
	for range maxAttemptCount {
		err = r.catalog.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
			transaction.AllowLargeRows()
			return write(transaction)
		})
		if ctx.Err() != nil || !clustererror.HasType[*txn.UnknownOutcomeError](err) && !clustererror.HasType[*routing.UnavailableError](err) {
			break
		}
	}
	return err
}

// AppendNewKey appends the key that a key within one of the image's spans has in this cluster.
func (r *Restoration) AppendNewKey(buffer []byte, key keys.Key) keys.Key {
	return append(keys.AppendTablePrefix(buffer, r.newIDs[keys.DecodeTableID(key)]), key[keys.TablePrefixLength:]...)
}

// Publish makes the relations and roles visible. incompleteIDs has the relations of the image whose copy was incomplete.
// It passes a message about each retention that it has left out to reportOmission.
func (r *Restoration) Publish(ctx context.Context, incompleteIDs []keys.TableID, reportOmission func(text string)) error {
	if err := r.translateDeferredRows(ctx); err != nil {
		return err
	}
	// New hidden keys must exceed the restored ones. Gateways discard their blocks when they load the new catalog.
	restoredEnd := r.image.Counters[rowIDCounter]
	if _, err := r.catalog.Counters.advanceCounter(ctx, rowIDCounter, func(first uint64) uint64 { return restoredEnd - min(first, restoredEnd) }); err != nil {
		return err
	}
	var omissions []string
	defer func() {
		for _, text := range omissions {
			reportOmission(text)
		}
	}()
	return r.catalog.RunChange(ctx, func(ctx context.Context, editor *Editor) (err error) {
		if err := r.lossCheck.CheckStorage("restore", func() []keys.TableID { return r.record.StorageIDs }); err != nil {
			return err
		}
		if record, err := editor.transaction.Get(ctx, r.recordKey); err != nil {
			return err
		} else if record == nil {
			return sqlerror.New(sqlerror.TransactionRollback, "the restore was abandoned because its gateway was cut off from the cluster")
		}
		if err := checkNamesUnused(ctx, r.image, editor.snapshot); err != nil {
			return err
		}
		for _, relation := range r.image.Relations {
			if err := r.putRelation(editor, relation); err != nil {
				return err
			}
		}
		if omissions, err = r.removeDueRetentions(editor); err != nil {
			return err
		}
		// PutRole drops memberships in roles that do not exist yet, which the second pass adds.
		for _, role := range slices.Repeat(r.image.Roles, 2) {
			if err := r.putRole(editor, *role); err != nil {
				return err
			}
		}
		var unreadableIDs []keys.TableID
		for _, id := range incompleteIDs {
			unreadableIDs = append(unreadableIDs, r.newIDs[id])
		}
		return errors.Join(editor.putRestoredCopies(ctx, unreadableIDs), markDropped(editor.transaction, r.listDeferredIDs()), editor.transaction.Delete(r.recordKey))
	})
}

// removeDueRetentions removes the retention of each restored policy that would drop a restored partition, and describes those.
func (r *Restoration) removeDueRetentions(editor *Editor) (omissions []string, err error) {
	now := types.TimestampFromTime(editor.transaction.ReadTS().Time())
	for _, old := range r.image.Relations {
		if !old.IsPartitioned() || old.Table.PartitionKey.Policy == nil {
			continue
		}
		parent := *editor.snapshot.LookupID(r.newIDs[old.ID])
		if !editor.snapshot.GetPartitioned(&parent).HasMemberBeyondRetention(now) {
			continue
		}
		policy := *old.Table.PartitionKey.Policy
		omissions = append(omissions, fmt.Sprintf("leaving out the retention of %s, which would drop restored partitions: ALTER TABLE ... SET (partition_retention = '%s') resumes it",
			parent.FormatName(), types.FormatText(types.IntervalType, types.NewInterval(policy.Retention), time.UTC)))
		policy.Retention, parent.Table = types.Interval{}, parent.Table.Clone()
		parent.Table.PartitionKey = &schema.PartitionKey{ColumnID: parent.Table.PartitionKey.ColumnID, Policy: &policy}
		if err := editor.Put(parent); err != nil {
			return nil, err
		}
	}
	return omissions, nil
}

func (r *Restoration) putRelation(editor *Editor, relation Relation) error {
	relation.ID, relation.Owner = r.newIDs[relation.ID], r.getNewRoleID(relation.Owner)
	if r.image.partial != nil && editor.snapshot.roles[relation.Owner] == nil {
		relation.Owner = AdministratorID
	}
	if relation.ID == publicSchemaID {
		relation = mergePublicSchemas(editor.snapshot.byID[publicSchemaID], relation)
	} else if relation.Table != nil {
		relation.Table = r.translateTable(relation.Table)
	} else if relation.Publication != nil {
		relation.Publication = r.translatePublication(*relation.Publication)
	} else if old := relation.Sequence; old != nil {
		relation.Sequence = new(*old)
		relation.Sequence.CounterID, relation.Sequence.OwnerID = r.newIDs[old.CounterID], r.newIDs[old.OwnerID]
		relation.Sequence.Previous.ID, relation.Sequence.Timeline = r.newIDs[old.Previous.ID], r.catalog.getTimeline()
		for _, id := range old.listCounterIDs() {
			if err := writeValue(editor.transaction, newSystemKey(countersTableID, r.newIDs[id]), r.image.Counters[id]); err != nil {
				return err
			}
		}
	}
	return editor.Put(relation)
}

// mergePublicSchemas returns restored with each attribute that the cluster has set in existing.
func mergePublicSchemas(existing *Relation, restored Relation) Relation {
	if existing.Owner != publicSchema.Owner || existing.RevokedFromOwner != 0 {
		restored.Owner, restored.RevokedFromOwner = existing.Owner, existing.RevokedFromOwner
	}
	if len(existing.Comments) > 0 {
		restored.Comments = existing.Comments
	}
	return restored
}

func (r *Restoration) getNewRoleID(id RoleID) RoleID {
	if keys.TableID(id) < keys.FirstUserTableID {
		return id
	}
	return RoleID(r.newIDs[keys.TableID(id)])
}

// putRole adds the grants and memberships of old to its new role, which exists already if it is predefined, and then keeps all that the cluster has set.
// References to what had been dropped map to the ID 0, which PutRole removes.
func (r *Restoration) putRole(editor *Editor, old Role) error {
	if r.image.partial != nil {
		return r.addGrants(editor, old)
	}
	role := old
	role.DropTimestamps = nil
	role.ID, role.MemberOf, role.Grants = r.getNewRoleID(old.ID), nil, map[keys.TableID]privilege.Set{}
	if existing := editor.snapshot.roles[role.ID]; existing != nil {
		role.MemberOf, role.DropTimestamps = slices.Clone(existing.MemberOf), existing.DropTimestamps
		role.TemporaryGrant, role.ConnectionLimit = cmp.Or(existing.TemporaryGrant, old.TemporaryGrant), cmp.Or(existing.ConnectionLimit, old.ConnectionLimit)
		role.RevokedOnPublicSchema, role.Settings = existing.RevokedOnPublicSchema, map[string]string{}
		maps.Copy(role.Grants, existing.Grants)
		maps.Copy(role.Settings, old.Settings)
		maps.Copy(role.Settings, existing.Settings)
	}
	for _, id := range old.MemberOf {
		if newID := r.getNewRoleID(id); !slices.Contains(role.MemberOf, newID) {
			role.MemberOf = append(role.MemberOf, newID)
		}
	}
	for id, granted := range old.Grants {
		role.Grants[r.newIDs[id]] |= granted
	}
	role.Grants[publicSchemaID] &^= role.RevokedOnPublicSchema
	return editor.PutRole(role)
}

// addGrants gives the grants of old on the restored relations to the role that has its name, if that still exists.
func (r *Restoration) addGrants(editor *Editor, old Role) error {
	existing := editor.snapshot.roles[r.getNewRoleID(old.ID)]
	if existing == nil {
		return nil
	}
	role := *existing
	role.Grants = map[keys.TableID]privilege.Set{}
	maps.Copy(role.Grants, existing.Grants)
	for id, granted := range old.Grants {
		if id != publicSchemaID {
			role.Grants[r.newIDs[id]] = granted
		}
	}
	return editor.PutRole(role)
}

// Close has the rows deleted unless they were published. If it fails, the maintenance of any gateway does so later.
func (r *Restoration) Close(ctx context.Context) {
	defer r.hold.Release()
	err := r.catalog.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		var record restorationRecord
		if err := readValue(ctx, transaction, r.recordKey, &record); err != nil || record.HeldTS == 0 {
			return err
		}
		return record.abandon(transaction, r.recordKey)
	})
	if err != nil {
		r.catalog.logger.Warn("leaving the end of a restore to the catalog's maintenance", "error", err)
	}
	r.catalog.signalDrop()
}

func (record restorationRecord) abandon(transaction *txn.Transaction, key keys.Key) error {
	return errors.Join(markDropped(transaction, record.StorageIDs), transaction.Delete(key))
}

// abandonFailedRestorations marks the rows of the restorations whose gateways have failed as dropped.
func (c *Catalog) abandonFailedRestorations(ctx context.Context, transaction *txn.Transaction) error {
	rows, err := transaction.Scan(ctx, keys.TableSpan(restorationsTableID))
	for _, row := range rows {
		var record restorationRecord
		if err := decodeValue(row.Value, &record); err != nil {
			return err
		}
		hold, holdErr := c.meta.HoldSafePoint(record.HeldTS)
		if hold.Release(); errors.Is(holdErr, metaclient.ErrBelowSafePoint) {
			// The record of Editor.ReserveStorage outlasts the commit that uses its key prefix.
			snapshot, snapshotErr := c.GetSnapshot(ctx, transaction.ReadTS())
			if snapshotErr != nil {
				return snapshotErr
			}
			tables := snapshot.MapKeyPrefixes()
			record.StorageIDs = slices.DeleteFunc(record.StorageIDs, func(id keys.TableID) bool { return tables[id] != nil })
			err = errors.Join(err, record.abandon(transaction, row.Key))
		}
	}
	return err
}

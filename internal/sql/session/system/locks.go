package system

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/advisory"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// lockGroupSize is the number of locks from which they are sorted and returned. A large transaction has millions.
const lockGroupSize = 8192

func defineLockTable() *Table {
	table := defineTable(clusterSchema, "locks", `table_name text, key text, start_ts int8, age interval, primary_key text,
		mode text, pid int4, usename name, gateway text, waiting_pids _int4, is_abandoned bool`, nil)
	table.visitRows = visitLocks
	return table
}

// listedLock is a row lock, or with a primaryKey the lock of a prewrite.
type listedLock struct {
	*protocol.RowLockInfo
	primaryKey keys.Key
}

// visitLockGroups passes the locks to visit in groups of about lockGroupSize, the row locks first.
func visitLockGroups(state State, now protocol.Timestamp, visit func([]listedLock) error) error {
	awaitedLocks, err := state.ListAwaitedRowLocks()
	if err != nil {
		return err
	}
	var group []listedLock
	addLock := func(lock listedLock) (err error) {
		if group = append(group, lock); len(group) == lockGroupSize {
			err, group = visit(group), group[:0]
		}
		return err
	}
	for page, err := range state.Cluster().Transactions.IterateRowLocks(state.Context()) {
		for i := 0; i < len(page) && err == nil; i++ {
			err = addLock(listedLock{RowLockInfo: page[i]})
		}
		if err != nil {
			return err
		}
	}
	for page, err := range state.Cluster().Transactions.IterateLocks(state.Context(), keys.FullSpan(), now) {
		for i := 0; i < len(page) && err == nil; i++ {
			// A holder of the key's row lock either has written this lock, or waits for it.
			info := &protocol.RowLockInfo{Key: page[i].Key, Owner: &protocol.RowLockOwner{Id: uint64(page[i].StartTS)}, Waiters: listHolders(awaitedLocks, page[i].Key)}
			err = addLock(listedLock{info, page[i].PrimaryKey})
		}
		if err != nil {
			return err
		}
	}
	return visit(group)
}

// listHolders returns the owners of key among rowLocks, which are sorted by key.
func listHolders(rowLocks []*protocol.RowLockInfo, key keys.Key) (holders []*protocol.RowLockOwner) {
	index, _ := slices.BinarySearchFunc(rowLocks, key, func(lock *protocol.RowLockInfo, key keys.Key) int { return bytes.Compare(lock.Key, key) })
	for ; index < len(rowLocks) && bytes.Equal(rowLocks[index].Key, key); index++ {
		holders = append(holders, rowLocks[index].Owner)
	}
	return holders
}

// findOwners returns the owner of each lock.
func findOwners(state State, locks []listedLock) ([]activity.LockOwner, error) {
	var distinct []*protocol.RowLockOwner
	byIdentity, indexes := map[[2]uint64]int{}, make([]int, len(locks))
	for i, lock := range locks {
		identity := [2]uint64{lock.Owner.GetId(), uint64(lock.Owner.GetProcessId())}
		if _, isListed := byIdentity[identity]; !isListed {
			byIdentity[identity], distinct = len(distinct), append(distinct, lock.Owner)
		}
		indexes[i] = byIdentity[identity]
	}
	found, err := state.Cluster().Activity.FindLockOwners(state.Context(), distinct)
	owners := make([]activity.LockOwner, len(locks))
	for i, index := range indexes {
		owners[i] = found[index]
	}
	return owners, err
}

func visitLocks(state State, visit func(row) error) error {
	if err := state.RequireSuperuser("read tessel.locks"); err != nil {
		return err
	}
	now, err := state.Cluster().Meta.GetTimestamp(state.Context())
	if err != nil {
		return err
	}
	formatter := catalog.KeyFormatter(state.Snapshot().MapKeyPrefixes())
	sessionLocks, err := state.ListSessionLocks()
	holders := map[activity.LockOwner]bool{}
	for i := 0; i < len(sessionLocks) && err == nil; i++ {
		holders[sessionLocks[i].Owner], err = true, visit(describeSessionLock(sessionLocks[i], state.Snapshot(), now))
	}
	if err != nil {
		return err
	}
	return visitLockGroups(state, now, func(locks []listedLock) error {
		slices.SortFunc(locks, func(a, b listedLock) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(len(a.primaryKey), len(b.primaryKey)), cmp.Compare(a.Owner.GetId(), b.Owner.GetId()))
		})
		owners, err := findOwners(state, locks)
		for i := 0; i < len(locks) && err == nil; i++ {
			// The prewrites of a table lock count only if no gateway has listed that, and the locks of definitions only with waiters.
			switch lock := locks[i]; {
			case !catalog.GetTableLockSpan().ContainsKey(lock.Key), lock.primaryKey != nil && !holders[owners[i]]:
				err = visit(lock.toRow(owners[i], formatter, now))
			case lock.primaryKey == nil && len(lock.Waiters) > 0:
				values := lock.toRow(owners[i], formatter, now)
				tableName, _ := state.Snapshot().DescribeTableLock(lock.Key)
				values["table_name"], values["key"] = nullIfEmpty(tableName), "definition"
				err = visit(values)
			}
		}
		return err
	})
}

// DescribeSessionLock returns the name of the table of lock in snapshot, which may be nil, and a description of its key.
func DescribeSessionLock(lock activity.SessionLock, snapshot *catalog.Snapshot) (tableName, description string) {
	if description = advisory.FormatKey(lock.Key); description != "" {
		return "", description
	}
	return snapshot.DescribeTableLock(lock.Key)
}

func describeSessionLock(lock activity.SessionLock, snapshot *catalog.Snapshot, now protocol.Timestamp) row {
	values := newLockRow(lock.Owner, lock.Mode, protocol.Timestamp(lock.GrantTs), now)
	tableName, description := DescribeSessionLock(lock, snapshot)
	values["table_name"], values["key"], values["waiting_pids"] = nullIfEmpty(tableName), description, newProcessIDArray(lock.WaiterIDs)
	return values
}

func newLockRow(owner activity.LockOwner, mode protocol.RowLockMode, startTS, now protocol.Timestamp) row {
	values := row{
		"start_ts": int64(startTS), "age": types.NewInterval(types.Interval{Microseconds: max(now.Sub(startTS), 0).Microseconds()}),
		"mode": strings.ToLower(strings.TrimPrefix(mode.String(), "ROW_LOCK_MODE_")), "is_abandoned": owner.Gateway == "",
		"usename": nullIfEmpty(owner.User), "gateway": nullIfEmpty(owner.Gateway),
	}
	if owner.ProcessID != 0 {
		values["pid"] = int64(owner.ProcessID)
	}
	return values
}

func (lock listedLock) toRow(owner activity.LockOwner, formatter catalog.KeyFormatter, now protocol.Timestamp) row {
	values, isClaimed := newLockRow(owner, lock.Mode, protocol.Timestamp(lock.Owner.GetId()), now), owner.Gateway != ""
	values["table_name"], values["key"] = nullIfEmpty(formatter.GetTableName(lock.Key)), formatter.FormatKey(lock.Key)
	if lock.primaryKey != nil {
		values["mode"], values["primary_key"] = "commit", formatter.FormatKey(lock.primaryKey)
	}
	// The row lock of a commit's own writer is no waiter, and in a batch it cannot be told from one.
	if lock.primaryKey != nil && isClaimed && owner.ProcessID == 0 {
		lock.Waiters = nil
	}
	values["waiting_pids"] = newProcessIDArray(listProcessIDs(lock.Waiters, owner.ProcessID))
	return values
}

// listProcessIDs omits excludedID.
func listProcessIDs(owners []*protocol.RowLockOwner, excludedID uint32) (ids []uint32) {
	for _, owner := range owners {
		if id := owner.GetProcessId(); id != excludedID {
			ids = append(ids, txn.GetClientProcessID(id))
		}
	}
	return ids
}

func newProcessIDArray(ids []uint32) types.Datum {
	var elements []types.Datum
	for _, id := range ids {
		elements = append(elements, types.NewInt(int64(id)))
	}
	return types.NewArray(elements)
}

func defineLockFunctions() []*expr.Function {
	return defineFunctions("pg_blocking_pids(int4) _int4!", func(state State, arguments []types.Datum) (any, error) {
		processID := uint32(arguments[0].Int())
		locks, err := state.ListAwaitedRowLocks()
		var holders []*protocol.RowLockOwner
		for _, lock := range locks {
			if slices.ContainsFunc(lock.Waiters, func(waiter *protocol.RowLockOwner) bool { return waiter.GetProcessId() == processID }) {
				holders = append(holders, lock.Owner)
			}
		}
		if err != nil {
			return nil, err
		}
		holderIDs := listProcessIDs(holders, processID)
		sessionLocks, err := state.ListSessionLocks()
		for _, lock := range sessionLocks {
			holderIDs = append(holderIDs, lock.EarlierWaiterIDs[processID]...)
			if processID != 0 && slices.Contains(lock.WaiterIDs, processID) && !slices.Contains(holderIDs, lock.Owner.ProcessID) {
				holderIDs = append(holderIDs, lock.Owner.ProcessID)
			}
		}
		return newProcessIDArray(holderIDs), err
	})
}

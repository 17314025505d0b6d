package mvcc

import (
	"slices"

	"tessel/internal/protocol"
)

// VisitLockResults passes visit, once for each key, the row that the locks and sealed stagings of the transaction with
// startTS would leave if it alone committed. The patch is valid only during the call. The view stays as it is.
func (v *View) VisitLockResults(startTS protocol.Timestamp, visit func(Patch)) error {
	committed := *v
	patches, err := committed.BuildPatches(map[protocol.Timestamp]Outcome{startTS: NewOutcome(v.ReadTS, "")})
	if err != nil {
		return err
	}
	isLocked := make(map[string]bool, len(patches))
	for _, patch := range patches {
		isLocked[string(patch.Key)] = true
		visit(patch)
	}
	var stagingIDs []uint64
	for _, entry := range v.stagingLocks {
		if protocol.Timestamp(entry.Transaction.GetStartTs()) == startTS {
			stagingIDs = append(stagingIDs, entry.Id)
		}
	}
	slices.Sort(stagingIDs)
	return v.VisitStagedVersions(stagingIDs, func(version *Version) bool {
		if !isLocked[string(version.Key)] {
			visit(Patch{Key: version.Key, Value: version.Value, IsDeleted: version.IsDeleted})
		}
		return true
	})
}

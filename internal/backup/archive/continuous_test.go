package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

func TestChainsFollowExactTimestampsAcrossForksAndHours(t *testing.T) {
	ctx, fileSystem, location := t.Context(), vfs.NewCrashableMem(), &protocol.BackupLocation{Url: "/backups/log"}
	openArchive := func(location *protocol.BackupLocation) *Archive {
		opened, err := Open(location, fileSystem)
		require.NoError(t, err)
		t.Cleanup(opened.Close)
		return opened
	}
	// An hour ends at second 25.
	getTimestamp := func(second int) protocol.Timestamp {
		return protocol.NewTimestamp(time.Date(2027, 1, 9, 23, 59, 35+second, 0, time.UTC))
	}
	newIntervals := func(seconds ...int) (intervals []Interval) {
		for i := range seconds[1:] {
			intervals = append(intervals, Interval{getTimestamp(seconds[i]), getTimestamp(seconds[i+1])})
		}
		return intervals
	}
	log := openArchive(location)
	require.NoError(t, log.Claim(ctx, "first"))
	require.Equal(t, sqlerror.ObjectInUse, sqlerror.GetCode(log.Claim(ctx, "second")))
	// A replaced gateway writes the piece from 10 to 36, and the head, last.
	for _, interval := range append(newIntervals(0, 10, 20, 30, 40, 50), newIntervals(10, 36)...) {
		require.NoError(t, log.WritePiece(ctx, &Piece{Interval: interval}, 0))
	}
	for _, second := range []int{10, 30, 40} {
		full := openArchive(GetFullLocation(location, getTimestamp(second)))
		if require.NoError(t, full.Create(ctx)); second != 40 {
			require.NoError(t, full.WriteManifest(ctx, &Manifest{}))
		}
	}
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	log = openArchive(location)
	endTS, err := log.ReadEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, getTimestamp(50), endTS)
	requireChain := func(targetSecond int, seconds ...int) {
		chain, err := log.FindChain(ctx, getTimestamp(targetSecond))
		require.NoError(t, err)
		require.Equal(t, Chain{getTimestamp(seconds[0]), newIntervals(seconds...)}, chain)
	}
	requireChain(10, 10)
	requireChain(22, 10, 20, 30)
	requireChain(35, 30, 40)
	requireChain(50, 30, 40, 50)

	_, err = log.RemoveBefore(ctx, getTimestamp(30))
	require.NoError(t, err)
	requireChain(35, 30, 40)
	_, err = log.FindChain(ctx, getTimestamp(22))
	require.Equal(t, sqlerror.InvalidParameterValue, sqlerror.GetCode(err))
	hours, err := log.listNames(ctx, logDirectory, "")
	require.NoError(t, err)
	require.Equal(t, []string{"2027-01-10T00"}, hours)
}

func FuzzChangeListIsCheckedBeforeItIsRead(f *testing.F) {
	list := ChangeList{}.Append(Change{Key: []byte("a"), CommitTS: 1}).Append(Change{Key: []byte("b"), CommitTS: 2, Value: []byte{}})
	for length := range len(list) + 1 {
		f.Add([]byte(list[:length]))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		changeCount, isValid := ChangeList(encoded).check(&Piece{Interval: Interval{ThroughTS: protocol.MaxTimestamp}})
		var copied ChangeList
		for change := range ChangeList(encoded).All() {
			copied, changeCount = copied.Append(change), changeCount-1
		}
		if isValid {
			require.Zero(t, changeCount)
			require.Equal(t, slices.Collect(ChangeList(encoded).All()), slices.Collect(copied.All()))
		}
	})
}

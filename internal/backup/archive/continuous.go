package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

// The names in a continuous backup, which the package's documentation explains.
const (
	headName      = "head.json"
	probeName     = "probe"
	ownerPrefix   = "owner-"
	fullDirectory = "full/"
	logDirectory  = "log/"
	piecePrefix   = "piece-"
	changesPrefix = "changes-"
	hourLayout    = "2006-01-02T15"
	// timestampDigitCount makes names sort by their timestamps.
	timestampDigitCount = 20
)

// Interval is the commit timestamps in (AfterTS, ThroughTS].
type Interval struct {
	AfterTS   protocol.Timestamp `json:"after_timestamp"`
	ThroughTS protocol.Timestamp `json:"through_timestamp"`
}

// Piece describes all changes in an interval. Those of one key are in one file.
type Piece struct {
	Interval
	// StartsLog is set in the first piece after each start of the backup. No piece is missing before it.
	StartsLog bool `json:"starts_log,omitempty"`
	// LastFullTS is 0, or that of a full backup since that start which was complete before the piece.
	LastFullTS protocol.Timestamp `json:"last_full_timestamp,omitempty"`
	// Catalog has the changes of the definitions, roles, counters and statistics, except those in CatalogFiles and StatisticsFiles.
	Catalog         ChangeList   `json:"catalog,omitempty"`
	CatalogFiles    []ChangeFile `json:"catalog_files,omitempty"`
	StatisticsFiles []ChangeFile `json:"statistics_files,omitempty"`
	Files           []ChangeFile `json:"files,omitempty"`
}

// head tells a lost last piece from one that was never written.
type head struct {
	ThroughTS protocol.Timestamp `json:"through_timestamp"`
	// Time is the physical part of ThroughTS, for people.
	Time time.Time `json:"time"`
	// RecordedTS is 0, or an end of the log that the cluster had committed to its own record before.
	RecordedTS protocol.Timestamp `json:"recorded_timestamp,omitempty"`
}

// FormatTime renders timestamp for messages.
func FormatTime(timestamp protocol.Timestamp) string {
	return timestamp.Time().UTC().Format(time.RFC3339Nano)
}

func formatTimestamp(timestamp protocol.Timestamp) string {
	return fmt.Sprintf("%0*d", timestampDigitCount, timestamp)
}

// parseTimestamp decodes the timestamp that follows prefix in name, and returns 0 if there is none.
func parseTimestamp(name, prefix string) protocol.Timestamp {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	timestamp, err := strconv.ParseUint(digits[:min(len(digits), timestampDigitCount)], 10, 64)
	if !hasPrefix || err != nil {
		return 0
	}
	return protocol.Timestamp(timestamp)
}

func getHourDirectory(throughTS protocol.Timestamp) string {
	return logDirectory + throughTS.Time().UTC().Format(hourLayout) + "/"
}

func (i Interval) getName() string {
	return getHourDirectory(i.ThroughTS) + piecePrefix + formatTimestamp(i.ThroughTS) + "-" + formatTimestamp(i.AfterTS) + ".json"
}

// GetFullLocation returns the location of the full backup at timestamp within the continuous one at location.
func GetFullLocation(location *protocol.BackupLocation, timestamp protocol.Timestamp) *protocol.BackupLocation {
	full := location.CloneVT()
	path, options := location.Url, ""
	if index := strings.Index(path, "?"); index >= 0 && strings.HasPrefix(path, bucketScheme) {
		path, options = path[:index], path[index:]
	}
	full.Url = strings.TrimSuffix(path, "/") + "/" + fullDirectory + formatTimestamp(timestamp) + options
	return full
}

// Claim makes an empty location that of the continuous backup with ownerID, unless it is that already. Of several that
// start together, at most one succeeds.
func (a *Archive) Claim(ctx context.Context, ownerID string) error {
	if a.CheckOwner(ctx, ownerID) != nil {
		if err := a.Create(ctx); err != nil {
			return err
		}
	}
	if err := a.storage.write(ctx, ownerPrefix+ownerID, nil); err != nil {
		return convertError(ctx, "write", ownerPrefix+ownerID, err)
	}
	return a.checkUnused(ctx, ownerPrefix, ownerPrefix+ownerID)
}

// CheckWritable is CheckOwner, and also fails if the location refuses writes.
func (a *Archive) CheckWritable(ctx context.Context, ownerID string) error {
	if err := a.CheckOwner(ctx, ownerID); err != nil {
		return err
	}
	return convertError(ctx, "write", probeName, a.storage.replace(ctx, probeName, nil))
}

// CheckOwner fails unless Claim has marked the location with ownerID.
func (a *Archive) CheckOwner(ctx context.Context, ownerID string) error {
	if isOwned, err := a.hasFile(ctx, ownerPrefix+ownerID); isOwned || err != nil {
		return err
	}
	return sqlerror.New(sqlerror.IOError, "%s%s is missing at the backup's location, which is not shared by all nodes, not mounted, or emptied", ownerPrefix, ownerID)
}

// WritePiece makes the piece a part of the backup. Its files must be durable. recordedTS is for ReadRecordedEnd.
func (a *Archive) WritePiece(ctx context.Context, piece *Piece, recordedTS protocol.Timestamp) error {
	version := formatVersion
	if len(piece.CatalogFiles) > 0 {
		version = pagedPieceVersion
	}
	if err := a.writeEnvelope(ctx, piece.getName(), version, piece); err != nil {
		return err
	}
	return a.writeEnvelope(ctx, headName, formatVersion, head{ThroughTS: piece.ThroughTS, Time: piece.ThroughTS.Time().UTC(), RecordedTS: recordedTS})
}

// ReadRecordedEnd returns the recordedTS of the last WritePiece, or 0 if the head is missing or damaged.
func (a *Archive) ReadRecordedEnd(ctx context.Context) (protocol.Timestamp, error) {
	var stored head
	err := a.readEnvelope(ctx, headName, formatVersion, &stored)
	if err != nil && sqlerror.From(err).Code == sqlerror.DataCorrupted {
		return 0, nil
	}
	return stored.RecordedTS, err
}

// ReadPiece returns the piece of interval, if it is intact.
func (a *Archive) ReadPiece(ctx context.Context, interval Interval) (*Piece, error) {
	piece := &Piece{}
	if err := a.readEnvelope(ctx, interval.getName(), pagedPieceVersion, piece); err != nil {
		return nil, err
	}
	_, isValid := piece.Catalog.check(piece)
	files := slices.Concat(piece.CatalogFiles, piece.StatisticsFiles, piece.Files)
	if !isValid || piece.Interval != interval || slices.ContainsFunc(files, func(file ChangeFile) bool { return !filepath.IsLocal(file.Name) }) {
		return nil, NewDamageError("%s is not the piece that it is named after", interval.getName())
	}
	return piece, nil
}

// ReadCatalogChanges calls visit with each change of the catalog in the piece of interval, one file at a time. It returns the piece without them.
func (a *Archive) ReadCatalogChanges(ctx context.Context, interval Interval, visit func(Change) error) (*Piece, error) {
	piece, err := a.ReadPiece(ctx, interval)
	if err != nil {
		return nil, err
	}
	changes, files := piece.Catalog, slices.Concat(piece.CatalogFiles, piece.StatisticsFiles)
	for piece.Catalog = nil; ; files = files[1:] {
		for change := range changes.All() {
			if err := visit(change); err != nil {
				return nil, err
			}
		}
		if len(files) == 0 {
			return piece, nil
		} else if changes, err = a.ReadChanges(ctx, piece, files[0]); err != nil {
			return nil, err
		}
	}
}

// hasFile reports whether the file called name exists.
func (a *Archive) hasFile(ctx context.Context, name string) (bool, error) {
	_, err := a.storage.getSize(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, convertError(ctx, "read", name, err)
}

// listNames returns the sorted names in a directory of the backup that start with prefix.
func (a *Archive) listNames(ctx context.Context, directoryName, prefix string) ([]string, error) {
	names, err := a.storage.list(ctx, directoryName, prefix)
	slices.Sort(names)
	return names, convertError(ctx, "list", directoryName, err)
}

// listIntervals returns those of the pieces in a directory of the log, by ascending ThroughTS.
func (a *Archive) listIntervals(ctx context.Context, directoryName string) (intervals []Interval, err error) {
	names, err := a.listNames(ctx, directoryName, piecePrefix)
	for _, name := range names {
		throughTS := parseTimestamp(name, piecePrefix)
		interval := Interval{AfterTS: parseTimestamp(name, piecePrefix+formatTimestamp(throughTS)+"-"), ThroughTS: throughTS}
		if interval.AfterTS < throughTS && interval.getName() == directoryName+name {
			intervals = append(intervals, interval)
		}
	}
	return intervals, err
}

// listFulls returns the timestamps of the full backups that have begun, in ascending order.
func (a *Archive) listFulls(ctx context.Context) (timestamps []protocol.Timestamp, err error) {
	names, err := a.listNames(ctx, fullDirectory, "")
	for _, name := range names {
		if timestamp := parseTimestamp(name, ""); name == formatTimestamp(timestamp) {
			timestamps = append(timestamps, timestamp)
		}
	}
	return timestamps, err
}

// ListCompleteFulls returns the timestamps of the full backups that have a manifest, in ascending order.
func (a *Archive) ListCompleteFulls(ctx context.Context) (timestamps []protocol.Timestamp, err error) {
	begun, err := a.listFulls(ctx)
	for i := 0; i < len(begun) && err == nil; i++ {
		var isComplete bool
		if isComplete, err = a.hasFile(ctx, fullDirectory+formatTimestamp(begun[i])+"/"+ManifestName); isComplete {
			timestamps = append(timestamps, begun[i])
		}
	}
	return timestamps, err
}

// ReadEnd returns the last timestamp that the log of a continuous backup has reached, or 0 if the archive is a single full backup.
func (a *Archive) ReadEnd(ctx context.Context) (protocol.Timestamp, error) {
	if isFull, err := a.hasFile(ctx, ManifestName); isFull || err != nil {
		return 0, err
	}
	if hasHead, err := a.hasFile(ctx, headName); !hasHead {
		return 0, cmp.Or(err, NewDamageError("%s is missing, and so is the %s of a continuous backup", ManifestName, headName))
	}
	var stored head
	if err := a.readEnvelope(ctx, headName, formatVersion, &stored); err != nil {
		return 0, err
	}
	// A gateway that was replaced may have written the head last.
	endTS, err := a.findLastPieceEnd(ctx, protocol.MaxTimestamp)
	return max(stored.ThroughTS, endTS), err
}

// findLastPieceEnd returns the highest ThroughTS of any piece that is at most maxTS, or 0.
func (a *Archive) findLastPieceEnd(ctx context.Context, maxTS protocol.Timestamp) (protocol.Timestamp, error) {
	hours, err := a.listNames(ctx, logDirectory, "")
	for _, hour := range slices.Backward(hours) {
		var intervals []Interval
		intervals, err = a.listIntervals(ctx, logDirectory+hour+"/")
		if intervals = slices.DeleteFunc(intervals, func(interval Interval) bool { return interval.ThroughTS > maxTS }); len(intervals) > 0 || err != nil {
			return slices.MaxFunc(append(intervals, Interval{}), compareEnds).ThroughTS, err
		}
	}
	return 0, err
}

// FindCoveredEnd returns endTS, the result of ReadEnd, unless the log has resumed and no full backup has been complete since. It then returns the end of the log before that.
func (a *Archive) FindCoveredEnd(ctx context.Context, endTS protocol.Timestamp) (protocol.Timestamp, error) {
	for {
		chain, isComplete, err := a.followLog(ctx, endTS)
		if err != nil || isComplete || len(chain.Intervals) == 0 {
			return endTS, err
		}
		if first, err := a.ReadPiece(ctx, chain.Intervals[0]); err != nil || !first.StartsLog {
			return endTS, err
		}
		if last, err := a.ReadPiece(ctx, chain.Intervals[len(chain.Intervals)-1]); err != nil {
			return endTS, err
		} else if last.LastFullTS != 0 {
			return endTS, NewDamageError("%s%s/%s is missing", fullDirectory, formatTimestamp(last.LastFullTS), ManifestName)
		}
		previousEndTS, err := a.findLastPieceEnd(ctx, chain.FullTS)
		if err != nil || previousEndTS == 0 {
			return endTS, err
		}
		endTS = previousEndTS
	}
}

func compareEnds(a, b Interval) int { return cmp.Compare(a.ThroughTS, b.ThroughTS) }

// Chain is a full backup, and the pieces that lead from it to some timestamp without a gap.
type Chain struct {
	FullTS    protocol.Timestamp
	Intervals []Interval
}

// FindChain returns the shortest chain to targetTS, which is at most the result of ReadEnd. Each piece starts exactly
// where the previous one or the full backup ends, so the pieces of gateways that ran at the same time never mix.
func (a *Archive) FindChain(ctx context.Context, targetTS protocol.Timestamp) (Chain, error) {
	chain, isComplete, err := a.followLog(ctx, targetTS)
	if err != nil || isComplete {
		return chain, err
	}
	previousEndTS, err := a.findLastPieceEnd(ctx, chain.FullTS)
	if err != nil || previousEndTS == 0 {
		return Chain{}, cmp.Or(err, NewDamageError("no piece of its log has the changes up to %s", FormatTime(chain.FullTS)))
	}
	return Chain{}, NewDamageError("no piece of its log has the changes from %s up to %s", FormatTime(previousEndTS), FormatTime(chain.FullTS))
}

// followLog is FindChain. Unless isComplete, the chain starts at a gap in the log instead of a full backup.
func (a *Archive) followLog(ctx context.Context, targetTS protocol.Timestamp) (chain Chain, isComplete bool, err error) {
	fulls, err := a.ListCompleteFulls(ctx)
	switch {
	case err != nil:
		return Chain{}, false, err
	case len(fulls) == 0:
		return Chain{}, false, NewDamageError("none of its full backups is complete")
	case targetTS < fulls[0]:
		return Chain{}, false, sqlerror.New(sqlerror.InvalidParameterValue, "the backup does not cover %s: it starts at %s", FormatTime(targetTS), FormatTime(fulls[0]))
	}
	listed := map[string][]Interval{}
	listHour := func(timestamp protocol.Timestamp) []Interval {
		directoryName := getHourDirectory(timestamp)
		if listed[directoryName] == nil && err == nil {
			listed[directoryName], err = a.listIntervals(ctx, directoryName)
		}
		return listed[directoryName]
	}
	// A piece is shorter than an hour. Of several with targetTS, that of a replaced gateway starts earliest.
	var last Interval
	for _, interval := range slices.Concat(listHour(targetTS), listHour(targetTS.Add(time.Hour))) {
		if last.AfterTS < interval.AfterTS && interval.AfterTS < targetTS && targetTS <= interval.ThroughTS {
			last = interval
		}
	}
	for chain.FullTS = targetTS; !slices.Contains(fulls, chain.FullTS) && err == nil && last.ThroughTS != 0; {
		chain.FullTS, chain.Intervals, last = last.AfterTS, append(chain.Intervals, last), Interval{}
		intervals := listHour(chain.FullTS)
		if index, isFound := slices.BinarySearchFunc(intervals, Interval{ThroughTS: chain.FullTS}, compareEnds); isFound {
			last = intervals[index]
		}
	}
	slices.Reverse(chain.Intervals)
	if slices.Contains(fulls, chain.FullTS) {
		return chain, true, nil
	}
	return chain, false, err
}

package store

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
	"tessel/internal/store/rowlock"
)

const (
	// minStagedFileBytes is the size of rows from which a file saves more than its syncs and its entry in Pebble's manifest cost.
	minStagedFileBytes = 1 << 20
	// maxConcurrentStagedWrites bounds the writes of one request that wait for a bulk slot or hold one.
	maxConcurrentStagedWrites = 4
)

// stagedWrite is parts of staged prewrites that are proposed together: one file, or rows of about mvcc.MaxResolveBytes.
type stagedWrite struct {
	commands []*protocol.RegionCommand
	// requestIndexes has the index in the request of the prewrite that each of commands is a part of.
	requestIndexes []int
	sizeBytes      int
	// isFile is set if the only command is to become a file.
	isFile  bool
	results []*protocol.CommandResult
}

// stagedWriteList cuts the prewrites of a request, which may have any size.
type stagedWriteList []*stagedWrite

// addPart adds the prewrite of the encoded mutations, a part of the request's command at requestIndex, to the last write.
func (l stagedWriteList) addPart(command *protocol.RegionCommand, requestIndex int, encoded []byte) {
	whole, last := command.GetCommand().GetPrewrite(), l[len(l)-1]
	part := &protocol.Prewrite{
		StartTs: whole.StartTs, PrimaryKey: whole.PrimaryKey, ExpiryTs: whole.ExpiryTs, Priority: whole.Priority,
		IsPartial: whole.IsPartial, StagedRun: whole.StagedRun, Mutations: encoded,
	}
	last.requestIndexes = append(last.requestIndexes, requestIndex)
	last.commands = append(last.commands, &protocol.RegionCommand{
		RegionId: command.RegionId, Epoch: command.Epoch, Span: command.Span, EarlierOutcomes: command.EarlierOutcomes,
		Command: &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: part}},
	})
}

func (l *stagedWriteList) addFile(command *protocol.RegionCommand, requestIndex int, rows mvcc.MutationList) {
	*l = append(*l, &stagedWrite{isFile: true, sizeBytes: mvcc.MaxResolveBytes})
	l.addPart(command, requestIndex, rows.GetEncoded(0, rows.Len()))
}

func (l *stagedWriteList) addRows(command *protocol.RegionCommand, requestIndex int, rows mvcc.MutationList) {
	for from, to := 0, 0; from < rows.Len(); from = to {
		if len(*l) == 0 || (*l)[len(*l)-1].sizeBytes >= mvcc.MaxResolveBytes {
			*l = append(*l, &stagedWrite{})
		}
		for last := (*l)[len(*l)-1]; to < rows.Len() && last.sizeBytes < mvcc.MaxResolveBytes; to++ {
			last.sizeBytes += rows.Get(to).GetChargedSize()
		}
		l.addPart(command, requestIndex, rows.GetEncoded(from, to))
	}
}

// planStagedWrites cuts commands, which are staged prewrites. The rows of each table form a file if they fill a gap.
func (s *Store) planStagedWrites(commands []*protocol.RegionCommand) (writes stagedWriteList, err error) {
	for requestIndex, command := range commands {
		rest, err := mvcc.ParseMutationList(command.GetCommand().GetPrewrite().GetMutations())
		for err == nil && rest.Len() > 0 {
			var rows mvcc.MutationList
			rows, rest = rest.CutAt(keys.TableSpan(keys.DecodeTableID(rest.GetKey(0))).End)
			isFile := len(rows.GetEncoded(0, rows.Len())) >= cmp.Or(s.engine.Hooks.MinStagedFileBytes, minStagedFileBytes)
			if isFile = isFile && command.GetCommand().GetPrewrite().GetStagedRun().GetVersionTs() == 0; isFile {
				isFile, err = s.rows.CanStageAsFile(rows)
			}
			if isFile {
				writes.addFile(command, requestIndex, rows)
			} else {
				writes.addRows(command, requestIndex, rows)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// runStagedPrewrites is runCommands for the prewrites of a staging. One that fails may have stored some of its rows:
// the staging is then discarded, or the prewrite repeated.
func (s *Store) runStagedPrewrites(ctx context.Context, commands []*protocol.RegionCommand) ([]*protocol.CommandResult, error) {
	writes, err := s.planStagedWrites(commands)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStagedWrites)
	for _, write := range writes {
		group.Go(func() error { return s.runStagedWrite(ctx, write) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	results := make([]*protocol.CommandResult, len(commands))
	for i := range results {
		results[i] = &protocol.CommandResult{}
	}
	for _, write := range writes {
		for i, result := range write.results {
			// A failure takes precedence over a region error, which runCommands gives the other commands of a failed write.
			switch combined := &results[write.requestIndexes[i]]; {
			case (*combined).Status != mvcc.StatusOK:
			case result.Status != mvcc.StatusOK || result.RegionError != nil:
				*combined = result
			default:
				(*combined).SkippedKeys = append((*combined).SkippedKeys, result.SkippedKeys...)
			}
		}
	}
	return results, nil
}

func (s *Store) runStagedWrite(ctx context.Context, write *stagedWrite) (err error) {
	// The admissions keep new row locks off the remaining keys.
	var admissions rowlock.Admissions
	defer admissions.Finish()
	var proposed []*protocol.RegionCommand
	var proposedIndexes []int
	write.results = make([]*protocol.CommandResult, len(write.commands))
	for i, command := range write.commands {
		write.results[i] = &protocol.CommandResult{}
		if write.results[i].SkippedKeys, err = s.prepareStagedPrewrite(command, write.isFile, &admissions); err != nil {
			return err
		} else if len(command.GetCommand().GetPrewrite().Mutations) > 0 {
			proposed, proposedIndexes = append(proposed, command), append(proposedIndexes, i)
		}
	}
	results, err := s.runCommands(ctx, proposed, newBulkSlot(s, proposed))
	for i, result := range results {
		prepared := &write.results[proposedIndexes[i]]
		result.SkippedKeys, *prepared = append(result.SkippedKeys, (*prepared).SkippedKeys...), result
	}
	return err
}

// prepareStagedPrewrite removes the rows that a partial prewrite must skip, and returns their keys. It then builds the file, if isFile.
func (s *Store) prepareStagedPrewrite(command *protocol.RegionCommand, isFile bool, admissions *rowlock.Admissions) (skippedKeys []keys.Key, err error) {
	regionID, prewrite := protocol.RegionID(command.RegionId), command.GetCommand().GetPrewrite()
	if !s.isLeader(regionID) || !isFile && !prewrite.IsPartial {
		return nil, nil
	}
	rows, err := mvcc.ParseMutationList(prewrite.Mutations)
	if err == nil && prewrite.IsPartial {
		if skippedKeys, err = s.rows.RemoveUnstageableRows(regionID, prewrite, s.concurrency.RowLocks.AdmitPrewrite(rows, admissions)); len(skippedKeys) > 0 {
			rows, err = mvcc.ParseMutationList(prewrite.Mutations)
		}
	}
	if err == nil && isFile && rows.Len() > 0 {
		s.engine.RunInBackground(func() { prewrite.StagedFile, err = s.rows.BuildStagedFile(prewrite.StagedRun, rows) })
	}
	return skippedKeys, err
}

// encodeCommand returns the Data and the File of command's proposal. A prewrite's file replaces its mutations.
func (s *Store) encodeCommand(command *protocol.Command) (data []byte, file raftlog.File, err error) {
	if prewrite := command.GetPrewrite(); prewrite.GetStagedFile() != nil {
		mutations := prewrite.Mutations
		file, prewrite.Mutations, prewrite.StagedFile = s.host.WriteFile(prewrite.StagedFile), nil, nil
		defer func() { prewrite.Mutations, prewrite.StagedFile = mutations, file.Content }()
	} else if collect := command.GetCollect(); collect.GetDeletionFile() != nil {
		file, collect.DeletionFile = s.host.WriteFile(collect.DeletionFile), nil
		defer func() { collect.DeletionFile = file.Content }()
	}
	data, err = command.MarshalVT()
	return data, file, err
}

package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/store/rowlock"
	"tessel/internal/timeouts"
)

// runCommands proposes the commands together and returns their results. It repeats a resolution until
// it is complete, and a prewrite that lost the race for a lock until it wins or must fail.
func (s *Store) runCommands(ctx context.Context, commands []*protocol.RegionCommand, slot *bulkSlot) ([]*protocol.CommandResult, error) {
	results := make([]*protocol.CommandResult, len(commands))
	pendingIndexes := make([]int, len(commands))
	for i := range pendingIndexes {
		pendingIndexes[i] = i
	}
	var admissions rowlock.Admissions
	defer admissions.Finish()
	defer slot.release()
	for len(pendingIndexes) > 0 {
		admissions.Finish()
		slot.release()
		proposedIndexes, proposals, err := s.prepareProposals(ctx, commands, pendingIndexes, results, &admissions, slot)
		if err != nil {
			return nil, err
		}
		pendingIndexes = nil
		for i, proposed := range s.host.ProposeAll(ctx, proposals) {
			index := proposedIndexes[i]
			results[index] = s.newCommandResult(commands[index], proposed)
			if status := results[index].GetStatus(); status == mvcc.StatusLocked || status == mvcc.StatusIncomplete {
				pendingIndexes = append(pendingIndexes, index)
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	for i, command := range commands {
		if prewrite := command.GetCommand().GetPrewrite(); prewrite != nil {
			s.metrics.countPrewrite(results[i].GetStatus())
			s.liveWriters.add(prewrite.GetStartTs())
		} else if extension := command.GetCommand().GetExtendLock(); extension != nil {
			s.liveWriters.add(extension.GetTransaction().GetStartTs())
		}
	}
	return results, nil
}

// prepareProposals encodes the commands at indexes, except those whose result it can set at once. If a
// prewrite fails, it rejects all others: they belong to the same transaction, whose locks would be in vain.
// It returns proposals with slot held.
func (s *Store) prepareProposals(
	ctx context.Context, commands []*protocol.RegionCommand, indexes []int, results []*protocol.CommandResult, admissions *rowlock.Admissions,
	slot *bulkSlot,
) (proposedIndexes []int, proposals []replication.Proposal, err error) {
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		isRefused := s.isDisputedPrewrite(commands[index])
		if isRefused {
			results[index] = s.newCommandResult(commands[index], replication.Result{Err: &routing.DisputedError{}})
		}
		return isRefused
	})
	terms := make([]uint64, len(commands))
	for _, index := range indexes {
		if replica := s.host.GetReplica(protocol.RegionID(commands[index].GetRegionId())); replica != nil && commands[index].GetCommand().GetPrewrite() != nil {
			terms[index] = s.concurrency.WaitForLeadership(ctx, replica).GetProposalTerm()
		}
	}
	if err := slot.acquire(ctx); err != nil {
		return nil, nil, err
	}
	failure, err := s.admitPrewrites(ctx, commands, indexes, slot)
	if err == nil && failure == nil {
		err = slot.acquire(ctx)
	}
	if err != nil {
		return nil, nil, err
	} else if failure == nil {
		failure = s.admitPastRowLocks(commands, indexes, admissions)
	}
	if failure != nil {
		for _, index := range indexes {
			results[index] = &protocol.CommandResult{RegionError: &protocol.RegionError{}}
		}
		results[failure.index] = encodeResult(failure.result)
		return nil, nil, nil
	}
	for _, index := range indexes {
		command := commands[index]
		logged := command.GetCommand()
		if rollback := logged.GetRollback(); rollback != nil {
			// Each store with an expired lock of the transaction asks at every sweep. Only the decision needs the log.
			var outcome mvcc.Result
			if outcome, logged, err = s.rows.CheckRollback(protocol.RegionID(command.GetRegionId()), logged, timeouts.LockTTL); err != nil {
				return nil, nil, err
			}
			if logged == nil || rollback.GetCurrentTs() != 0 && s.liveWriters.contains(protocol.Timestamp(rollback.GetTransaction().GetStartTs())) {
				results[index] = encodeResult(outcome)
				continue
			}
		}
		data, file, err := s.encodeCommand(logged)
		if err != nil {
			return nil, nil, err
		}
		proposedIndexes = append(proposedIndexes, index)
		proposals = append(proposals, replication.Proposal{
			RegionID:             protocol.RegionID(command.GetRegionId()),
			Epoch:                protocol.Epoch(command.GetEpoch()),
			Term:                 terms[index],
			Data:                 data,
			File:                 file,
			Timestamp:            protocol.Timestamp(max(command.GetCommand().GetPrewrite().GetStartTs(), command.GetCommand().GetCommit().GetCommitTs())),
			NeedsCommitTimestamp: command.GetCommand().GetCommit() != nil,
		})
	}
	return proposedIndexes, proposals, nil
}

// newCommandResult reports a proposal whose outcome is unknown as a region error too, because every
// command tolerates duplicates.
func (s *Store) newCommandResult(command *protocol.RegionCommand, proposed replication.Result) *protocol.CommandResult {
	if proposed.Err == nil {
		result := proposed.Value.(mvcc.Result)
		if result.Status == mvcc.StatusOK && command.GetCommand().GetRollback() != nil {
			result.Status = mvcc.StatusPending // CheckRollback has extended the lock instead.
		}
		return encodeResult(result)
	}
	regionError := &protocol.RegionError{Routes: s.host.FindRoutes(command.GetSpan().KeySpan())}
	if rejection, isRejected := errors.AsType[*replication.RejectionError](proposed.Err); isRejected {
		regionError.Code = rejection.Code
	}
	return &protocol.CommandResult{RegionError: regionError}
}

func encodeResult(result mvcc.Result) *protocol.CommandResult {
	return &protocol.CommandResult{
		Status: result.Status, Key: result.Key, CommitTs: uint64(result.CommitTS), ExcludedMembers: []byte(result.Excluded), Decisions: []byte(result.Decisions),
		SkippedKeys: result.ListFailedKeys(),
	}
}

func newRegionCommand(region *protocol.RegionDescriptor, command *protocol.Command) *protocol.RegionCommand {
	return &protocol.RegionCommand{RegionId: region.GetRegionId(), Epoch: region.GetEpoch(), Command: command}
}

// runOwnCommands runs commands that the store itself issues, and fails unless all succeed.
func (s *Store) runOwnCommands(ctx context.Context, commands ...*protocol.RegionCommand) error {
	results, err := s.runCommands(ctx, commands, nil)
	for i, result := range results {
		if result.GetRegionError() != nil {
			return fmt.Errorf("region %d rejected a command: %s", commands[i].GetRegionId(), result.GetRegionError().GetCode())
		}
		if result.GetStatus() != mvcc.StatusOK {
			return fmt.Errorf("a command of region %d has the status %s", commands[i].GetRegionId(), result.GetStatus())
		}
	}
	return err
}

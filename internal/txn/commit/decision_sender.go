package commit

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn/command"
)

// maxExpiredCheckCount bounds the commit commands of a decision that are refused for their limit. Each takes over timeouts.CommitCheckValidity.
const maxExpiredCheckCount = 10

// decisionSender sends the commands of one decision.
type decisionSender struct {
	Decision
	committer *Committer
	// limit is that of the last commit command.
	limit Limit
	// refusal is the error of a check. Once it is set, each command is a rollback.
	refusal error
}

// send returns an outcome that has the decision or is not pending. It fails with ErrNotSent only if it has sent no command.
func (s *decisionSender) send(ctx context.Context) (mvcc.Outcome, keys.Span, error) {
	c := s.committer
	for send, commandCount := c.SendCommit, 1; ; send, commandCount = nil, commandCount+1 {
		if send == nil {
			send = c.Coordinator.Commands.SendToPrimary
		}
		if s.refusal == nil {
			s.limit = NewLimit(s.OracleCommitTS)
		}
		var commit *protocol.Command
		recorded, resolvedSpan, err := send(ctx, c.Transaction, func() *protocol.Command {
			if s.refusal == nil && commit == nil {
				commit = s.newCommit(s.OracleCommitTS)
			} else if s.refusal == nil && s.CheckResend != nil {
				s.refusal = s.CheckResend()
			}
			if s.refusal != nil {
				return command.NewRollback(c.Transaction, 0)
			}
			return commit
		})
		if err != nil || recorded.Status != mvcc.StatusPending || s.isCommittedIn(recorded) {
			return recorded, resolvedSpan, err
		}
		// A read has passed the limit.
		if s.refusal == nil && commandCount == maxExpiredCheckCount {
			s.refusal = &KeyFailure{Status: mvcc.StatusRolledBack}
		} else if s.refusal == nil {
			s.OracleCommitTS, s.refusal = c.Coordinator.Meta.GetTimestamp(ctx)
		}
		if s.refusal == nil && s.Check != nil {
			s.refusal = s.Check(ctx, s.OracleCommitTS)
		}
	}
}

func (s *decisionSender) newCommit(oracleCommitTS protocol.Timestamp) *protocol.Command {
	c := s.committer
	commit := &protocol.Commit{
		Transaction: c.Ref(), CommitTs: uint64(oracleCommitTS), MaxCommitTs: uint64(s.limit.MaxCommitTS),
		Members: []byte(s.Members), ExcludedMembers: []byte(s.Excluded),
	}
	if c.Progress != nil {
		commit.CommitTs = uint64(c.Progress.BeginDecision(oracleCommitTS))
	}
	return &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}
}

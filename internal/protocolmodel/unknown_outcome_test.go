package protocolmodel

import "testing"

const (
	ruleCommitHasLimit     rule = "a region refuses a commit above its limit"
	ruleErrorAwaitsLimit   rule = "an unknown outcome is reported only after the oracle has passed the last limit"
	ruleCancelEndsRenewals rule = "a canceled transaction gets no new limit"
	caseCommitAfterError        = "a commit is applied after its error, below the reads that follow"
	caseRenewedCommit           = "a commit succeeds at its second timestamp"

	// commitValidity separates the timestamp of a commit command from its limit.
	commitValidity, maxModelTimestamp = 2, 9
)

func TestUnknownOutcomeModel(t *testing.T) {
	checkScenarios(t, []scenario[unknownOutcomeState]{{
		name: "one transaction", newModel: func(removed rule) model[unknownOutcomeState] { return unknownOutcomeModel{removed} },
		rareCases: []string{caseCommitAfterError, caseRenewedCommit}, neededRules: []rule{ruleCommitHasLimit, ruleErrorAwaitsLimit, ruleCancelEndsRenewals},
	}})
}

// unknownOutcomeModel is one locked row, a client that cancels its commit, and commit commands that arrive at any time and repeatedly.
type unknownOutcomeModel struct{ removed rule }

type unknownOutcomeState struct {
	oracle oracle
	// sentTimestamps has that of each commit command, or 0.
	sentTimestamps [2]timestamp
	// awaitedLimit is the last limit when isCanceled was set.
	awaitedLimit           timestamp
	isCanceled, isReported bool
	maxReadTS, commitTS    timestamp
	// isReadAsAbsent is set by a read that has begun after the error.
	isReadAsAbsent, isAppliedAfterError bool
}

func (unknownOutcomeModel) getInitialState() unknownOutcomeState { return unknownOutcomeState{} }

func (m unknownOutcomeModel) visitSuccessors(s unknownOutcomeState, visit func(step, unknownOutcomeState)) {
	if next := s; s.oracle < maxModelTimestamp {
		readTS := next.oracle.issueTimestamp()
		visit(newStep("take a timestamp"), next)
		next.maxReadTS, next.isReadAsAbsent = readTS, s.isReadAsAbsent || s.isReported && s.commitTS == 0
		visit(newStep("read"), next)
	}
	for i, sentTS := range s.sentTimestamps {
		next, commitTS := s, max(sentTS, s.maxReadTS+1)
		if sentTS == 0 {
			if !s.isCanceled || i > 0 && m.removed == ruleCancelEndsRenewals {
				next.sentTimestamps[i] = next.oracle.issueTimestamp()
				visit(newStep("send", i), next)
			}
			break
		} else if s.commitTS == 0 && (commitTS <= sentTS+commitValidity || m.removed == ruleCommitHasLimit) {
			next.commitTS, next.isAppliedAfterError = commitTS, s.isReported
			visit(newStep("apply", i), next)
		}
	}
	if next := s; !s.isCanceled && s.sentTimestamps[0] != 0 {
		next.isCanceled, next.awaitedLimit = true, max(s.sentTimestamps[0], s.sentTimestamps[1])+commitValidity
		visit(newStep("cancel"), next)
	}
	if next := s; s.isCanceled && (timestamp(s.oracle) > s.awaitedLimit || m.removed == ruleErrorAwaitsLimit) {
		next.isReported = true
		visit(newStep("report an unknown outcome"), next)
	}
}

func (unknownOutcomeModel) findViolation(s unknownOutcomeState) string {
	if s.isReadAsAbsent && s.commitTS != 0 {
		return "the transaction has committed after a read that followed its error"
	}
	return ""
}

func (unknownOutcomeModel) visitRareCases(s unknownOutcomeState, visit func(string)) {
	if s.isAppliedAfterError {
		visit(caseCommitAfterError)
	}
	if s.commitTS > s.sentTimestamps[0]+commitValidity {
		visit(caseRenewedCommit)
	}
}

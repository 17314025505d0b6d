package protocolmodel

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// timestamp comes from the oracle, or is a max_read_ts plus one. 0 means none.
type timestamp uint8

// oracle is the last timestamp that was issued.
type oracle timestamp

func (o *oracle) issueTimestamp() timestamp {
	*o++
	return timestamp(*o)
}

// rule is a part of the protocol that a model can leave out. The empty rule stands for none.
type rule string

// step names a transition. Its operands are indexes of replicas or transactions.
type step struct {
	action   string
	operands [2]int8
}

func newStep(action string, operands ...int) step {
	created := step{action: action, operands: [2]int8{-1, -1}}
	for i, operand := range operands {
		created.operands[i] = int8(operand)
	}
	return created
}

func (s step) String() string {
	operands := slices.DeleteFunc(s.operands[:], func(operand int8) bool { return operand < 0 })
	return fmt.Sprint(s.action, " ", operands)
}

// model is a state machine. Its methods take states by value, and so may change their copies.
type model[State comparable] interface {
	getInitialState() State
	visitSuccessors(state State, visit func(step, State))
	// findViolation returns "" if state satisfies every invariant.
	findViolation(state State) string
	// visitRareCases names the rare cases of which state is an example.
	visitRareCases(state State, visit func(string))
}

// exploration is the result of a search.
type exploration struct {
	stateCount int
	// violation is "" if there is none. Otherwise trace is a shortest path to it.
	violation string
	trace     []string
	rareCases []string
}

// explore searches breadth first, until the first violation.
func explore[State comparable](m model[State]) (result exploration) {
	type node struct {
		state       State
		parentIndex int
		step        step
	}
	nodes := []node{{state: m.getInitialState()}}
	visited := map[State]struct{}{nodes[0].state: {}}
	for index := 0; index < len(nodes); index++ {
		state := nodes[index].state
		result.stateCount++
		if result.violation = m.findViolation(state); result.violation != "" {
			for ; index > 0; index = nodes[index].parentIndex {
				result.trace = append(result.trace, nodes[index].step.String())
			}
			slices.Reverse(result.trace)
			return result
		}
		m.visitRareCases(state, func(name string) {
			if !slices.Contains(result.rareCases, name) {
				result.rareCases = append(result.rareCases, name)
			}
		})
		m.visitSuccessors(state, func(taken step, next State) {
			if _, isVisited := visited[next]; !isVisited {
				visited[next] = struct{}{}
				nodes = append(nodes, node{next, index, taken})
			}
		})
	}
	return result
}

// scenario is one configuration of a model.
type scenario[State comparable] struct {
	name     string
	newModel func(removed rule) model[State]
	// rareCases must be reachable, and the removal of each of neededRules must lead to a violation.
	rareCases   []string
	neededRules []rule
}

func checkScenarios[State comparable](t *testing.T, scenarios []scenario[State]) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			result := explore(s.newModel(""))
			require.Empty(t, result.violation, "after:\n%s", strings.Join(result.trace, "\n"))
			assert.Subset(t, result.rareCases, s.rareCases)
			t.Logf("%d states", result.stateCount)
			for _, removed := range s.neededRules {
				result := explore(s.newModel(removed))
				assert.NotEmpty(t, result.violation, "the model passes without the rule that %s", removed)
				t.Logf("without the rule that %s: %s, after %s", removed, result.violation, strings.Join(result.trace, "; "))
			}
		})
	}
}

package sqltxn_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tessel/internal/sql/session/sqltxn"
)

type scriptedResponse struct{ isSent bool }

func (r *scriptedResponse) IsSent() bool { return r.isSent }

// TestRerunScripts builds a log from each script, and prints the causes after which the transaction runs again.
func TestRerunScripts(t *testing.T) {
	causeNames := []string{"other", "table-change", "skipped-check", "write-conflict", "deadlock"}
	datadriven.RunTest(t, "testdata/rerun", func(t *testing.T, data *datadriven.TestData) string {
		var log sqltxn.Log[string]
		promisesSnapshot, response := data.HasArg("repeatable-read"), &scriptedResponse{}
		for line := range strings.SplitSeq(data.Input, "\n") {
			switch line {
			case "update", "select-few", "select-many":
				log.Append(sqltxn.Entry[string]{
					Statement: line, Response: response, HasRows: line != "update", HasDigest: line == "select-few", PromisesSnapshot: promisesSnapshot,
				}, 1)
			case "flush":
				response.isSent, response = true, &scriptedResponse{}
			case "forbid":
				log.ForbidRerun()
			case "reset":
				log.Reset()
			default:
				t.Fatalf("unknown command %q", line)
			}
		}
		listCauses := func(isWhole bool) (names []string) {
			for cause := sqltxn.OtherFailure; cause <= sqltxn.Deadlock; cause++ {
				if log.NeedsRerun(cause, isWhole, promisesSnapshot) && log.CanRerunAfter(cause) {
					names = append(names, causeNames[cause])
				}
			}
			return names
		}
		return fmt.Sprintf("in a statement: %v\nwith the commit: %v\n", listCauses(false), listCauses(true))
	})
}

func TestFullLogForbidsRerunAndFreesItsMemory(t *testing.T) {
	var log sqltxn.Log[int]
	entry := sqltxn.Entry[int]{Response: &scriptedResponse{}}
	for _, logged := range slices.Repeat([]sqltxn.Entry[int]{entry}, sqltxn.MaxLogLength) {
		log.Append(logged, 2)
	}
	require.True(t, log.CanRerunUnnoticed())
	require.EqualValues(t, 2*sqltxn.MaxLogLength, log.GetSizeBytes())
	log.Append(entry, 2)
	require.False(t, log.CanRerunUnnoticed())
	require.Empty(t, log.ListEntries())
	require.Zero(t, log.GetSizeBytes())
}

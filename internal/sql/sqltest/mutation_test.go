package sqltest

import (
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

var (
	commentPattern = regexp.MustCompile(`(?m)^--.*$`)
	tokenPattern   = regexp.MustCompile(`'[^']*'|[\w$.]+|[<>=:|~]+|\S`)
)

// mutateTokens replaces a short run of tokens by one from source.
func mutateTokens(random *rand.Rand, tokens, source []string) []string {
	drawRun := func(tokens []string) (start, end int) {
		start = random.IntN(len(tokens))
		return start, min(start+[]int{0, 1, 1, 1, 1, 2, 3, 4, 6}[random.IntN(9)], len(tokens))
	}
	start, end := drawRun(tokens)
	sourceStart, sourceEnd := drawRun(source)
	return slices.Concat(tokens[:start], source[sourceStart:sourceEnd], tokens[end:])
}

// TestMutatedQueriesFailCleanly checks that odd statements cause no panic or internal error.
func TestMutatedQueriesFailCleanly(t *testing.T) {
	t.Parallel()
	subject, random := newMemoryEngine(*seed), rand.New(rand.NewPCG(*seed, 3))
	for _, s := range readScript(t, "testdata/schema.sql") {
		mustExecute(t, subject, s.sql)
	}
	var queries [][]string
	for _, path := range listFiles(t, "testdata/queries/*.sql") {
		for _, s := range readScript(t, path) {
			if tokens := tokenPattern.FindAllString(commentPattern.ReplaceAllString(s.sql, ""), -1); len(tokens) > 6 && !s.fails {
				queries = append(queries, tokens)
			}
		}
	}
	successCount := 0
	for range 10 * *queryCount {
		tokens := mutateTokens(random, queries[random.IntN(len(queries))], queries[random.IntN(len(queries))])
		s := statement{sql: strings.Join(tokens, " "), parameters: slices.Repeat([]string{"1"}, 9)}
		// A mutation can make a recursive query endless.
		ctx, cancel := context.WithTimeoutCause(t.Context(), 100*time.Millisecond, sqlerror.New(sqlerror.QueryCanceled, "timeout"))
		var r result
		require.NotPanics(t, func() { r = subject.execute(ctx, s) }, s.sql)
		cancel()
		if r.err == nil {
			successCount++
		} else if r.err.Code == sqlerror.InternalError {
			t.Errorf("%s: %v\n%s", s.sql, r.err, r.err.Detail)
		}
	}
	require.Greater(t, uint64(successCount), *queryCount/10)
}

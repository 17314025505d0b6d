package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestCallsAreNotChargedForElementsThatTheyDoNotDecode(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.RequireResult(`SELECT cardinality(regexp_split_to_array(repeat(repeat('x', 99) || chr(10), 10000), '\r?\n'))`, "10001")
		// Decoding a million elements would exceed the query's budget.
		const document = "('[' || repeat('1,', 1000000) || '2]')::json"
		const commas = `('["' || repeat(',', 1000000) || '"]')::jsonb`
		for expression, expected := range map[string]string{
			"length(" + document + "::text)":                                    "2000003",
			"json_array_length(" + document + ")":                               "1000001",
			"json_typeof(to_json(" + document + "))":                            "array",
			document + " ->> -1":                                                "2",
			"json_build_object('a', " + document + ") #>> '{a,0}'":              "1",
			"json_array_length(json_build_array(" + document + "))":             "1",
			"count(*) FROM json_each(json_build_object('a', " + document + "))": "1",
			commas + " ? 'a'":                                                   "f",
		} {
			f.First.RequireResult("SELECT "+expression, expected)
		}
		elements := make([]int32, 600_000)
		var isFound bool
		require.NoError(t, f.First.QueryRow(t.Context(),
			"SELECT ($1::int[])[i] = ANY($1) FROM generate_series(1, 1) i", elements).Scan(&isFound))
		require.True(t, isFound)
	})
}

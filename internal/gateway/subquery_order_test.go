package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const selectNewID = "SELECT coalesce((SELECT nextval('ids')), 0) AS id"

// assertCurrvalFollowsNextval runs each query of expectedRows while the next value of the sequence ids is 2.
func assertCurrvalFollowsNextval(t *testing.T, expectedRows map[string]string) {
	t.Helper()
	runOnCluster(t, func(t *testing.T, f fixture) {
		for query, expected := range expectedRows {
			f.first.run("CREATE SEQUENCE ids")
			f.first.requireResult("SELECT nextval('ids')", "1")
			assert.Equal(t, expected, f.first.run(query), "stale currval in %s", query)
			f.first.run("DROP SEQUENCE ids")
		}
	})
}

func TestCurrvalFollowsAConditionalSubquery(t *testing.T) {
	assertCurrvalFollowsNextval(t, map[string]string{
		"WITH w AS (" + selectNewID + ") SELECT (SELECT currval('ids')), id FROM w": "2|2",
		"SELECT (SELECT currval('ids')), id FROM (" + selectNewID + ") w":           "2|2",
		"WITH w AS (" + selectNewID + ") SELECT (SELECT currval('ids')) FROM w":     "2",
		"WITH w AS (" + selectNewID + ") SELECT currval('ids'), id FROM w":          "2|2",
		"WITH w AS MATERIALIZED (" + selectNewID + ") SELECT currval('ids') FROM w": "2",
		selectNewID + ", generate_series(2, (SELECT currval('ids')))":               "2|2",
	})
}

func TestCurrvalInASetFunctionFollowsAConditionalSubquery(t *testing.T) {
	assertCurrvalFollowsNextval(t, map[string]string{selectNewID + ", generate_series(2, coalesce((SELECT currval('ids')), 0))": "2|2"})
}

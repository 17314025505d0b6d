package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestDepthLimitAppliesToEverySyntax(t *testing.T) {
	chain := "1" + strings.Repeat("+1", MaxDepth)
	for _, sql := range []string{
		"SELECT 1, 1" + strings.Repeat(" UNION SELECT 1 AS end, 1 AS case", MaxDepth),
		"SELECT 1, 1" + strings.Repeat(" UNION SELECT 1 end, 1 case", 60_000),
		"CREATE TABLE t (a int CHECK (a > " + chain + "))",
		"SELECT 1; EXPLAIN MERGE INTO t USING u ON true WHEN MATCHED THEN UPDATE SET a = " + chain,
	} {
		require.Equal(t, sqlerror.StatementTooComplex, parseInvalid(t, sql).Code, sql[:50])
	}
}

func TestSyntaxErrorAtDeepExpression(t *testing.T) {
	require.Equal(t, sqlerror.SyntaxError, parseInvalid(t, "(SELECT 1 LIMIT 1) LIMIT 1"+strings.Repeat("+1", 600_000)).Code)
}

func TestNestingBelowLimitIsAccepted(t *testing.T) {
	for _, sql := range []string{
		"SELECT 1 AS case FROM t" + strings.Repeat(" LEFT JOIN t ON a = b", 1000),
		"SELECT " + strings.Repeat("abs(", 1000) + "1" + strings.Repeat(")", 1000),
		"SELECT " + strings.Repeat("(SELECT ", 500) + "1" + strings.Repeat(")", 500),
		"SELECT 1" + strings.Repeat(", 1 AS case", MaxDepth),
	} {
		_, err := Parse(sql)
		require.NoError(t, err)
	}
}

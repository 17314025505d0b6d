package expr

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestWordEdgesAreExactOrRefused(t *testing.T) {
	for _, pattern := range []string{`\mcard\M`, `\m\d{4}\M`, `\m(visa|amex)\M`, `x|\m[a-z]+\M`, `\\m`} {
		_, err := compileRegexp(pattern, "i")
		require.NoError(t, err, pattern)
	}
	for _, pattern := range []string{`b\m`, `\Ma`, `\m`, `\m.`, `\ma*`, `\m(a|-)`, `a-\M`, `\m|a`, `\m\d{0,2}`} {
		_, err := compileRegexp(pattern, "")
		require.Equal(t, sqlerror.FeatureNotSupported, sqlerror.GetCode(err), pattern)
	}
}

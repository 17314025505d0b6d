package credentials

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/secure/precis"

	"tessel/internal/knownbug"
)

func TestPgxKeepsARejectedPasswordOfTheBlockSize(t *testing.T) {
	if knownbug.ExpectFailure(t, "K297", "pgx would change the password") {
		return
	}
	var config pgx.ConnConfig
	config.Password = strings.Repeat("a", 60) + "\u05d0\u00a0"
	PrepareLogin(&config)
	normalized, err := precis.OpaqueString.String(config.Password)
	require.True(t, err != nil || normalized == config.Password, "pgx would change the password")
}

package pgtest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
)

func TestServerHasReferenceSettings(t *testing.T) {
	connection := pgtest.Start(t).Connect(t)
	var settings []string
	query := "SELECT ARRAY[current_setting('TimeZone'), datcollate::text, current_setting('server_encoding')] FROM pg_database LIMIT 1"
	require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&settings))
	require.Equal(t, []string{"UTC", "C", "UTF8"}, settings)
}

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLWithSeveralHostsKeepsItsParameters(t *testing.T) {
	var urls urlList
	require.NoError(t, urls.Set("postgres://a:1,b:2/tessel?sslmode=verify-full,postgresql://c"))
	require.NoError(t, urls.Set("postgres://d"))
	require.Equal(t, urlList{"postgres://a:1,b:2/tessel?sslmode=verify-full", "postgresql://c", "postgres://d"}, urls)
}

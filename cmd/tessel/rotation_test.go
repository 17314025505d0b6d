package main

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/credentials"
	"tessel/internal/localcluster"
)

func TestLocalClusterFollowsRotationOfPassword(t *testing.T) {
	const newPassword = "rotated-\u00b5-password" // NFKC changes U+00B5, and NFC does not.
	c := startSecuredCluster(t)
	directory := credentials.Directory(filepath.Join(c.directory, "credentials"))
	oldPassword, _ := parseURL(t, c.gateway.SQLURL).User.Password()
	passfile, err := os.ReadFile(directory.GetPassfilePath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(directory.GetPassfilePath(), []byte(strings.Replace(string(passfile), oldPassword, newPassword, 1)), 0o600))
	require.NoError(t, directory.Create(nil, credentials.DefaultValidity))

	// The running gateway still has the old password.
	requireSuccess(t, "cluster", "start", "--data-dir", c.directory)
	requireSuccess(t, "cluster", "restart", "--data-dir", c.directory, c.gateway.Name)
	restarted, err := localcluster.Open(c.directory)
	require.NoError(t, err)
	require.Contains(t, restarted.GetSQLURLs()[0], url.PathEscape(newPassword))
	requireSuccess(t, "node", "status", "--url", restarted.GetSQLURLs()[0])

	requireSuccess(t, "cluster", "stop", "--data-dir", c.directory)
	require.NoError(t, os.WriteFile(directory.GetPassfilePath(), passfile, 0o600))
	requireFailure(t, "tessel credentials create", "cluster", "start", "--data-dir", c.directory)
}

package main

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/credentials"
	"tessel/internal/localcluster"
)

// requireLoginWithRejectedPasswords uses passwords that SASLprep rejects, around the block size of HMAC, and one with a long run of combining marks.
func requireLoginWithRejectedPasswords(t *testing.T, adminURL string) {
	connection, err := pgx.Connect(t.Context(), adminURL)
	require.NoError(t, err)
	passwords := []string{"a" + strings.Repeat("\u0301", 40)}
	for _, padding := range []int{0, 59, 60, 61, 200} {
		passwords = append(passwords, strings.Repeat("a", padding)+"\u05d0\u00a0")
	}
	for _, password := range passwords {
		_, err = connection.Exec(t.Context(), "DROP USER IF EXISTS ann; CREATE USER ann SUPERUSER PASSWORD '"+password+"'")
		require.NoError(t, err)
		userURL := parseURL(t, adminURL)
		userURL.User = url.UserPassword("ann", password)
		requireSuccess(t, "node", "status", "--url", userURL.String())
	}
	require.NoError(t, connection.Close(t.Context()))
}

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
	requireLoginWithRejectedPasswords(t, restarted.GetSQLURLs()[0])

	requireSuccess(t, "cluster", "stop", "--data-dir", c.directory)
	require.NoError(t, os.WriteFile(directory.GetPassfilePath(), passfile, 0o600))
	requireFailure(t, "tessel credentials create", "cluster", "start", "--data-dir", c.directory)
}

package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/localcluster"
	"tessel/internal/server"
)

func TestRestartedGatewayAcceptsConnectionsAtOnce(t *testing.T) {
	c := startSecuredCluster(t)
	requireSuccess(t, "cluster", "restart", "--data-dir", c.directory, c.gateway.Name)
	require.NoError(t, runSQL(t.Context(), c.gateway.SQLURL, "SELECT 1"))
}

func TestNewClusterRemovesSharedMemoryOfDeletedOnesOnly(t *testing.T) {
	c := startSecuredCluster(t)
	conn, err := pgx.Connect(t.Context(), c.gateway.SQLURL)
	require.NoError(t, err)
	var nodeID int64
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT node_id FROM tessel.nodes WHERE name = 'store-1'").Scan(&nodeID))
	require.NoError(t, conn.Close(t.Context()))
	requireSuccess(t, "cluster", "stop", "--data-dir", c.directory)
	countFilesAfterCreation := func() int {
		options := localcluster.NewOptions()
		require.NoError(t, options.ChooseFreePorts())
		_, err := localcluster.Create(t.TempDir(), options)
		require.NoError(t, err)
		paths, err := filepath.Glob("/dev/shm/tessel-*/*/" + strconv.FormatInt(nodeID, 10))
		require.NoError(t, err)
		return len(paths)
	}
	if _, err := server.CreateBootDirectory(); err == nil { // Nodes also run without /dev/shm.
		require.Equal(t, 1, countFilesAfterCreation())
	}
	// The cleanup needs the directory.
	require.NoError(t, os.Rename(c.directory, c.directory+".deleted"))
	defer func() { require.NoError(t, os.Rename(c.directory+".deleted", c.directory)) }()
	require.Zero(t, countFilesAfterCreation())
}

func TestStartThroughSymbolicLinkKeepsProofOfDisk(t *testing.T) {
	c, link := startSecuredCluster(t), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(c.directory, link))
	requireSuccess(t, "cluster", "stop", "--data-dir", link)
	requireSuccess(t, "cluster", "start", "--data-dir", link)
	log, err := os.ReadFile(filepath.Join(link, "store-1.log"))
	require.NoError(t, err)
	_, err = server.CreateBootDirectory()
	require.Equal(t, err != nil, strings.Contains(string(log), "no proof that its disk is current"))
}

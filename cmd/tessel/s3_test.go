//go:build s3

package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// s3ServerPath is where .ci/install-s3-server puts SeaweedFS.
	s3ServerPath    = "../../bin/seaweedfs/bin/weed"
	bucketName      = "backups"
	accessKeyID     = "test-access-key"
	secretAccessKey = "test-secret-key"
)

func getPort(address string) string { return address[strings.LastIndex(address, ":")+1:] }

// startS3Server returns a client of a server on loopback that has the empty bucket.
func startS3Server(t *testing.T) *minio.Client {
	directory, address := t.TempDir(), reserveAddress(t)
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		accessKeyID, secretAccessKey), 0o600))
	arguments := []string{
		"-logdir", directory, "server", "-dir", directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-s3", "-s3.port", getPort(address), "-s3.config", configPath, "-s3.port.iceberg=0",
		"-s3.localSocket", filepath.Join(directory, "s3.sock"), "-filer.localSocket", filepath.Join(directory, "filer.sock"),
	}
	for _, flag := range strings.Fields("s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc") {
		arguments = append(arguments, "-"+flag, getPort(reserveAddress(t)))
	}
	server := exec.CommandContext(t.Context(), s3ServerPath, arguments...)
	require.NoError(t, server.Start())
	t.Cleanup(func() { require.EqualError(t, server.Wait(), "signal: killed") })
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: "us-east-1",
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.NoError(collector, client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}))
	}, processTimeout, processPollInterval)
	return client
}

func TestBackupToS3(t *testing.T) {
	client := startS3Server(t)
	target := startProcessCluster(t, 1, 3)
	location := "s3://" + bucketName + "/ledger/first?endpoint=" + client.EndpointURL().String()
	t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	requireFailure(t, "AWS_SECRET_ACCESS_KEY", target.withURL("backup create", location)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
	requireFailure(t, "signature", target.withURL("backup create", location)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	requireFailure(t, "manifest.json is missing", target.withURL("backup restore", location)...)

	source := backUpLedger(t, location)
	target.restoreLedger(location)

	object, err := client.GetObject(t.Context(), bucketName, "ledger/first/manifest.json", minio.GetObjectOptions{})
	require.NoError(t, err)
	manifest, err := io.ReadAll(object)
	require.NoError(t, err)
	for _, text := range []string{string(manifest), source.readLog("gateway-1"), source.readLog("store-1"), target.readLog("gateway-1")} {
		require.NotContains(t, text, secretAccessKey)
		require.NotContains(t, text, accessKeyID)
	}
}

func TestContinuousBackupToS3(t *testing.T) {
	client := startS3Server(t)
	cluster := startProcessCluster(t, 1, 3)
	location := "s3://" + bucketName + "/ledger/continuous?endpoint=" + client.EndpointURL().String()
	t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
	requireFailure(t, "signature", cluster.withURL("backup start", location)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	requireSuccess(t, cluster.withURL("backup start --full-interval 10s", location)...)
	require.NoError(t, cluster.runSQL("CREATE TABLE notes AS SELECT i AS id, repeat(i::text, 100) AS text FROM generate_series(1, 3000) i"))
	oldTime := cluster.queryText("now()")
	require.NoError(t, cluster.runSQL("DELETE FROM notes WHERE id > 10"))
	requireSuccess(t, cluster.withURL("backup restore --into-schema past --to-time", oldTime, location)...)
	require.Equal(t, "3000", cluster.queryText("SELECT count(*) FROM past.notes"))

	require.Eventually(t, func() bool {
		return cluster.queryText("SELECT last_full_time > '"+oldTime+"' FROM tessel.continuous_backup") == "true"
	}, processTimeout, processPollInterval)
	requireSuccess(t, cluster.withURL("backup stop")...)
	require.Regexp(t, "deleted [1-9]", requireSuccess(t, cluster.withURL("backup expire --before", cluster.queryText("now()"), location)...))
	requireFailure(t, "does not cover", cluster.withURL("backup check --to-time", oldTime, location)...)
	requireFailure(t, "--to-time must not be empty", cluster.withURL("backup check --to-time", "", location)...)
	requireSuccess(t, cluster.withURL("backup restore --tables notes --into-schema latest", location)...)
	require.Equal(t, "10", cluster.queryText("SELECT count(*) FROM latest.notes"))
	for name := range cluster.processes {
		require.NotContains(t, cluster.readLog(name), secretAccessKey)
		require.NotContains(t, cluster.readLog(name), accessKeyID)
	}
}

package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestInterruptedDownloadIsRepeated(t *testing.T) {
	const content = "the content of a file"
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 2 {
			http.ServeContent(response, request, "", time.Now(), strings.NewReader(content))
			return
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", "21")
		_, _ = response.Write([]byte(content[:5])) // The server closes the connection after a short body.
	}))
	defer server.Close()
	opened, err := openBucket(&protocol.BackupLocation{Url: "s3://backups/prefix?endpoint=" + server.URL, AccessKeyId: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	defer opened.close()
	downloaded, err := opened.read(t.Context(), "file")
	require.NoError(t, err)
	require.Equal(t, content, string(downloaded))
	require.EqualValues(t, 3, requestCount.Load())
}

func TestRegionDefaultsToThatOfTheEndpoint(t *testing.T) {
	open := func(options string) (*bucket, error) {
		return openBucket(&protocol.BackupLocation{Url: "s3://backups?" + options, AccessKeyId: "key", SecretAccessKey: "secret"})
	}
	for host, expected := range map[string]string{"s3.eu-west-1.amazonaws.com": "eu-west-1", "host.invalid": defaultRegion} {
		opened, err := open("endpoint=https://" + host)
		require.NoError(t, err)
		// The client has a region, so it signs without a request.
		signed, err := opened.client.PresignedGetObject(t.Context(), opened.name, "file", time.Minute, nil)
		require.NoError(t, err)
		require.Contains(t, signed.Query().Get("X-Amz-Credential"), expected)
	}
	_, err := open("endpoint=https://s3.eu-west-1.amazonaws.com&region=us-east-1")
	require.ErrorContains(t, err, "its region is not the one in the host name")
}

package archive

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// openInterruptingBucket returns a bucket whose server answers every request with content, but sends only a part of it
// to the first two. It then closes their connections or, with stalls, keeps them silent.
func openInterruptingBucket(t *testing.T, content string, stalls bool) (opened *bucket, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	return openServedBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 2 {
			http.ServeContent(response, request, "", time.Now(), strings.NewReader(content))
			return
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = response.Write([]byte(content[:5]))
		if stalls {
			response.(http.Flusher).Flush()
			<-request.Context().Done()
		}
	}), requestCount
}

func openServedBucket(t *testing.T, handler http.HandlerFunc) *bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	opened, err := openBucket(&protocol.BackupLocation{Url: "s3://backups/prefix?endpoint=" + server.URL, AccessKeyId: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	t.Cleanup(opened.close)
	return opened
}

const (
	fileContent = "the content of a file"
	fileListing = "<ListBucketResult><Contents><Key>prefix/file</Key></Contents></ListBucketResult>"
)

func TestInterruptedDownloadIsRepeated(t *testing.T) {
	opened, requestCount := openInterruptingBucket(t, fileContent, false)
	downloaded, err := opened.read(t.Context(), "file")
	require.NoError(t, err)
	require.Equal(t, fileContent, string(downloaded))
	require.EqualValues(t, 3, requestCount.Load())
}

func TestStalledDownloadIsRepeated(t *testing.T) {
	opened, _ := openInterruptingBucket(t, fileContent, true)
	opened.transport.ResponseHeaderTimeout = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	downloaded, err := opened.read(ctx, "file")
	require.NoError(t, err)
	require.Equal(t, fileContent, string(downloaded))
}

func TestStalledUploadIsRepeated(t *testing.T) {
	const sizeBytes = 64 << 20 // Above the buffers of the sockets.
	var hasStalled atomic.Bool
	var receivedBytes atomic.Int64
	opened := openServedBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		if !hasStalled.Swap(true) {
			<-t.Context().Done()
		} else if byteCount, err := io.Copy(io.Discard, request.Body); err == nil {
			receivedBytes.Store(byteCount)
		}
	})
	opened.transport.ResponseHeaderTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, opened.write(ctx, "file", make([]byte, sizeBytes)))
	require.GreaterOrEqual(t, receivedBytes.Load(), int64(sizeBytes))
}

func TestInterruptedErrorResponseIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	opened := openServedBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			http.ServeContent(response, request, "", time.Now(), strings.NewReader(fileContent))
			return
		}
		response.Header().Set("Content-Length", "100")
		response.WriteHeader(http.StatusServiceUnavailable)
	})
	require.NoError(t, opened.write(t.Context(), "file", []byte(fileContent)))
	downloaded, err := opened.read(t.Context(), "file")
	require.NoError(t, err)
	require.Equal(t, fileContent, string(downloaded))
}

func TestInterruptedListingIsRepeated(t *testing.T) {
	opened, _ := openInterruptingBucket(t, fileListing, false)
	isFound, err := opened.hasFile(t.Context(), "", "")
	require.NoError(t, err)
	require.True(t, isFound)
}

func TestWebPageIsNoEmptyListing(t *testing.T) {
	t.Parallel()
	opened := openServedBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<html><body>Sign in to the network</body></html>")
	})
	_, err := opened.hasFile(t.Context(), "", "")
	require.ErrorContains(t, err, "not an S3 listing")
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

func TestRemovalOfMissingKeySucceeds(t *testing.T) {
	t.Parallel()
	opened := openServedBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(response, "<Error><Code>NoSuchKey</Code></Error>")
	})
	require.NoError(t, opened.remove(t.Context(), "full/1/"))
}

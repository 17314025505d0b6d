package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	bucketScheme = "s3://"
	// defaultRegion signs the requests to an endpoint whose host name has no region.
	defaultRegion = "us-east-1"
	// maxRequestCount bounds the requests for one file. The client repeats only a request that fails before its body.
	maxRequestCount = 8
	// firstRequestDelay precedes the second request, and doubles for each further one.
	firstRequestDelay = 50 * time.Millisecond
	// requestTimeout bounds the transfer of one file, with the client's retries.
	requestTimeout = 5 * time.Minute
)

// bucket is a storage under a prefix of an S3 bucket. It uses only the endpoint and the keys of its
// location: no default endpoint, no keys from the environment and no instance metadata.
type bucket struct {
	client    *minio.Client
	transport *http.Transport
	name      string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(location *protocol.BackupLocation) (*bucket, error) {
	parsed, err := url.Parse(location.GetUrl())
	if err != nil || parsed.Host == "" {
		return nil, newLocationError("it names no bucket")
	}
	options := parsed.Query()
	endpoint, err := url.Parse(options.Get("endpoint"))
	region := options.Get("region")
	options.Del("endpoint")
	options.Del("region")
	switch {
	case err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" || (endpoint.Scheme != "https" && endpoint.Scheme != "http"):
		return nil, newLocationError("it needs an endpoint of the form https://HOST")
	case parsed.User != nil || endpoint.User != nil || len(options) > 0:
		return nil, newLocationError("it may have no user, and no options but endpoint and region")
	case location.GetAccessKeyId() == "" || location.GetSecretAccessKey() == "":
		return nil, newLocationError("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of the command")
	}
	if region, err = chooseRegion(*endpoint, region); err != nil {
		return nil, err
	}
	opened := &bucket{name: parsed.Host, prefix: strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")}
	isSecure := endpoint.Scheme == "https"
	if opened.transport, err = minio.DefaultTransport(isSecure); err != nil {
		return nil, err
	}
	dial := opened.transport.DialContext
	opened.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		// A body may be silent for as long as a header.
		return idleTimeoutConn{Conn: conn, timeout: opened.transport.ResponseHeaderTimeout}, nil
	}
	opened.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(location.GetAccessKeyId(), location.GetSecretAccessKey(), location.GetSessionToken()),
		Secure: isSecure, Region: region, Transport: listingChecker{opened.transport},
	})
	if err != nil {
		return nil, newLocationError(err.Error())
	}
	return opened, nil
}

// chooseRegion refuses a region that contradicts an AWS endpoint, whose host the client would replace by that of the region.
func chooseRegion(endpoint url.URL, region string) (string, error) {
	hostRegion := s3utils.GetRegionFromURL(endpoint)
	if region != "" && hostRegion != "" && region != hostRegion {
		return "", newLocationError("its region is not the one in the host name of its endpoint")
	}
	return cmp.Or(region, hostRegion, defaultRegion), nil
}

func (*bucket) prepare(context.Context) error { return nil }

// repeatRequest calls send until it succeeds, or fails for another reason than an incomplete body.
func repeatRequest(ctx context.Context, send func(context.Context) (isIncomplete bool, err error)) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for requestCount := 1; ; requestCount++ {
		isIncomplete, err := send(ctx)
		if !isIncomplete || requestCount == maxRequestCount || !timeutil.Sleep(ctx, firstRequestDelay<<(requestCount-1)) {
			return err
		}
	}
}

// isIncompleteBody reports whether err is that of a response that arrived only in part.
func isIncompleteBody(err error) bool {
	_, hasNoResponse := errors.AsType[*url.Error](err)
	return err != nil && !hasNoResponse && minio.ToErrorResponse(err).Code == ""
}

// hasFile ignores the marker that some tools store for an empty directory.
func (b *bucket) hasFile(ctx context.Context, prefix, exceptName string) (isFound bool, err error) {
	err = repeatRequest(ctx, func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, b.transport.ResponseHeaderTimeout) // A listing of two keys is as small as a header.
		defer cancel()
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, MaxKeys: 2}) {
			if object.Err != nil {
				return ctx.Err() != nil || isIncompleteBody(object.Err), object.Err
			}
			if isFound = object.Key != b.prefix+exceptName; isFound {
				return false, nil
			}
		}
		return ctx.Err() != nil, ctx.Err()
	})
	return isFound, err
}

func (b *bucket) write(ctx context.Context, name string, content []byte) error {
	return repeatRequest(ctx, func(ctx context.Context) (bool, error) {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)),
			minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
		return isIncompleteBody(err), err
	})
}

func (b *bucket) replace(ctx context.Context, name string, content []byte) error {
	return b.write(ctx, name, content)
}

func (b *bucket) list(ctx context.Context, directoryName, prefix string) (names []string, err error) {
	err = repeatRequest(ctx, func(ctx context.Context) (bool, error) {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + directoryName + prefix}) {
			if object.Err != nil {
				return isIncompleteBody(object.Err), object.Err
			} else if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix+directoryName), "/"); name != "" {
				names = append(names, name)
			}
		}
		return false, ctx.Err()
	})
	return names, err
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return repeatRequest(ctx, func(ctx context.Context) (bool, error) {
		err := b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
		return isIncompleteBody(err), ignoreMissingFile(convertMissingObject(err)) // Some services answer 404, and others 204.
	})
}

func (b *bucket) read(ctx context.Context, name string) (content []byte, err error) {
	err = repeatRequest(ctx, func(ctx context.Context) (bool, error) {
		body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return isIncompleteBody(err), convertMissingObject(err)
		}
		content, err = io.ReadAll(body)
		err = errors.Join(err, body.Close())
		return err != nil, err
	})
	return content, err
}

// listingChecker fails a successful response to a listing that is some other document, such as a proxy's login page.
// The client would decode that as an empty listing.
type listingChecker struct{ http.RoundTripper }

func (c listingChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if err := xml.Unmarshal(body, &listing); err != nil {
		return nil, fmt.Errorf("the response is not an S3 listing: %w", err)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// idleTimeoutConn fails its pending reads and writes once neither has begun for timeout.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	return c.transferBytes(c.Conn.Read, buffer)
}

func (c idleTimeoutConn) Write(buffer []byte) (int, error) {
	return c.transferBytes(c.Conn.Write, buffer)
}

func (c idleTimeoutConn) transferBytes(transfer func([]byte) (int, error), buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return transfer(buffer)
}

func (b *bucket) getSize(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return info.Size, convertMissingObject(err)
}

func convertMissingObject(err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

func (b *bucket) close() { b.transport.CloseIdleConnections() }

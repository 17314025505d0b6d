package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tessel/internal/protocol"
)

const (
	bucketScheme  = "s3://"
	defaultRegion = "us-east-1"
	// requestTimeout bounds the transfer of one file, with the client's retries.
	requestTimeout = 5 * time.Minute
)

// bucket is a storage under a prefix of an S3 bucket. It uses only the endpoint and the keys of its
// location: no default endpoint, no environment and no instance metadata.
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
	region := cmp.Or(options.Get("region"), defaultRegion)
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
	opened := &bucket{name: parsed.Host, prefix: strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")}
	isSecure := endpoint.Scheme == "https"
	if opened.transport, err = minio.DefaultTransport(isSecure); err != nil {
		return nil, err
	}
	opened.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(location.GetAccessKeyId(), location.GetSecretAccessKey(), location.GetSessionToken()),
		Secure: isSecure, Region: region, Transport: opened.transport,
	})
	if err != nil {
		return nil, newLocationError(err.Error())
	}
	return opened, nil
}

func (b *bucket) prepare(ctx context.Context) (isEmpty bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true, MaxKeys: 1}) {
		return false, object.Err
	}
	return true, ctx.Err()
}

func (b *bucket) write(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
	return err
}

func (b *bucket) read(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, convertMissingObject(err)
	}
	content, err := io.ReadAll(body)
	return content, errors.Join(err, body.Close())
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

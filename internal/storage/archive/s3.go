package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// s3AttemptCount is low, so that a read fails quickly when the store is down.
const s3AttemptCount = 3

// S3Options locates a bucket of an S3-compatible service.
type S3Options struct {
	// Endpoint is an http or https URL with no path.
	Endpoint string
	// Region is looked up from the service if it is empty.
	Region string
	Bucket string
	Prefix string
	// CredentialsFile is an AWS shared credentials file, whose default profile is
	// used. If it is empty, the AWS environment variables are.
	CredentialsFile string
}

// S3Store keeps objects in an existing bucket.
type S3Store struct {
	client  *minio.Core
	options S3Options
}

// NewS3Store loads the credentials. It sends no request.
func NewS3Store(options S3Options) (*S3Store, error) {
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil {
		return nil, err
	}
	// No provider chain is used: the library's IAM provider would contact a cloud metadata address.
	provider := credentials.NewEnvAWS()
	if options.CredentialsFile != "" {
		provider = credentials.New(credentialsFile{&credentials.FileAWSCredentials{Filename: options.CredentialsFile,
			Profile: "default"}})
	}
	loaded, err := provider.GetWithContext(nil)
	if err != nil {
		return nil, fmt.Errorf("load the S3 credentials: %w", err)
	}
	if loaded.AccessKeyID == "" || loaded.SecretAccessKey == "" {
		return nil, errors.New("no S3 credentials: set archive.credentials_file, " +
			"or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: provider, Secure: isSecure, Region: options.Region, MaxRetries: s3AttemptCount,
		Transport: s3Transport{transport},
	})
	if err != nil {
		return nil, err
	}
	return &S3Store{client: client, options: options}, nil
}

// credentialsFile hides the library's parse errors, which quote a line of the file. The file is read for each
// request, so such an error would reach logs and clients.
type credentialsFile struct {
	*credentials.FileAWSCredentials
}

func (f credentialsFile) RetrieveWithCredContext(ctx *credentials.CredContext) (credentials.Value, error) {
	value, err := f.FileAWSCredentials.RetrieveWithCredContext(ctx)
	if _, isReadFailure := errors.AsType[*fs.PathError](err); err != nil && !isReadFailure {
		err = fmt.Errorf("%s gives no credentials: expected the lines [default], "+
			"aws_access_key_id = ID and aws_secret_access_key = KEY", f.Filename)
	}
	return value, err
}

// Put implements Store. One request suffices, as a segment is far below S3's
// limit of 5 GiB, and it leaves no parts behind when it fails. Nodes can upload
// one segment at the same time, so the checksum keeps a damaged upload from
// replacing a copy that another node has verified. The library buffers the
// object to compute it.
func (s *S3Store) Put(ctx context.Context, key string, source io.Reader, size int64) error {
	ctx, cancel := WithStallTimeout(ctx, putTimeout)
	defer cancel()
	_, err := s.client.Client.PutObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), source, size,
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, ContentType: "application/octet-stream"})
	return s.wrapError("upload", key, err)
}

// GetSize implements Store.
func (s *S3Store) GetSize(ctx context.Context, key string) (int64, error) {
	var info minio.ObjectInfo
	err := retryRead(ctx, func(ctx context.Context) (_ int, err error) {
		name := path.Join(s.options.Prefix, key)
		info, err = s.client.StatObject(ctx, s.options.Bucket, name, minio.StatObjectOptions{})
		if minio.ToErrorResponse(err).Code != minio.NoSuchKey {
			return 0, err
		}
		// A response to HEAD has no body, so the library gives this code for a missing bucket and a proxy's reply too.
		if _, err = s.requestRange(ctx, key, make([]byte, 1), 0); err != nil {
			return 0, err
		}
		if info, err = s.client.StatObject(ctx, s.options.Bucket, name, minio.StatObjectOptions{}); err != nil {
			err = fmt.Errorf("GET finds the object, but HEAD fails: %s", err.Error())
		}
		return 0, err
	})
	if err == nil && info.Size < 0 {
		return 0, s.wrapError("find", key, errors.New("the response to HEAD lacks Content-Length"))
	}
	return info.Size, s.wrapError("find", key, err)
}

// SyncObject implements Store. S3 shows only durable objects.
func (*S3Store) SyncObject(context.Context, string) error { return nil }

// errOfflineObject means that a lifecycle rule has moved an object to a storage class that cannot be read.
var errOfflineObject = errors.New("the object is in an offline storage class, and must be restored")

// wrapError hides other causes from errors.Is, because a verifier takes
// io.ErrUnexpectedEOF for a damaged segment.
func (s *S3Store) wrapError(action, key string, err error) error {
	if err == nil {
		return nil
	}
	cause := errors.New(err.Error())
	if errors.Is(err, errInterruptedBody) {
		cause = fmt.Errorf("%w%s", errInterruptedBody, strings.TrimPrefix(err.Error(), errInterruptedBody.Error()))
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		cause = chain.ErrNotArchived
	case minio.InvalidObjectState:
		cause = errOfflineObject
	case minio.InvalidRange:
		cause = damage.Errorf("%w", cause)
	}
	return fmt.Errorf("%s %s in archive bucket %s: %w", action, key, s.options.Bucket, cause)
}

// ReadRange implements Store. It resumes an interrupted download.
func (s *S3Store) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	return s.wrapError("read", key, retryRead(ctx, func(ctx context.Context) (int, error) {
		byteCount, err := s.requestRange(ctx, key, buffer, offset)
		buffer, offset = buffer[byteCount:], offset+int64(byteCount)
		return byteCount, err
	}))
}

var errInterruptedBody = errors.New("the download was interrupted")

// retryRead repeats read after a stall or an interrupted body, which the library does not. Either closes the
// connection. It gives up after s3AttemptCount attempts in a row that have read no byte.
func retryRead(ctx context.Context, read func(context.Context) (byteCount int, _ error)) error {
	for failureCount := 1; ; failureCount++ {
		attemptCtx, cancel := WithStallTimeout(ctx, readTimeout)
		byteCount, err := read(attemptCtx)
		canRetry := hasStalled(attemptCtx) || errors.Is(err, errInterruptedBody)
		if cancel(); byteCount > 0 {
			failureCount = 0
		}
		if err == nil || !canRetry || ctx.Err() != nil || failureCount == s3AttemptCount {
			return err
		}
	}
}

func (s *S3Store) requestRange(ctx context.Context, key string, buffer []byte, offset int64) (byteCount int, _ error) {
	var options minio.GetObjectOptions
	lastOffset := offset + int64(len(buffer)) - 1
	if err := options.SetRange(offset, lastOffset); err != nil {
		return 0, err
	}
	body, _, header, err := s.client.GetObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), options)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	// HTTP lets a server or proxy answer with the whole object, and the library does not check.
	if served := header.Get("Content-Range"); offset > 0 && !strings.HasPrefix(served, fmt.Sprintf("bytes %d-", offset)) {
		return 0, fmt.Errorf("the response has Content-Range %.80q, expected bytes %d-%d", served, offset, lastOffset)
	}
	if byteCount, err = io.ReadFull(body, buffer); err != nil {
		err = fmt.Errorf("%w: %w", errInterruptedBody, err)
	}
	return byteCount, err
}

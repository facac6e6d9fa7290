package archive

import (
	"cmp"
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
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: provider, Secure: endpoint.Scheme == "https", Region: options.Region, MaxRetries: s3AttemptCount,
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
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	_, err := s.client.Client.PutObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), source, size,
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, ContentType: "application/octet-stream"})
	return s.wrapError("upload", key, err)
}

// GetSize implements Store.
func (s *S3Store) GetSize(ctx context.Context, key string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		// A response to HEAD has no body, so the library gives this code for a missing bucket too.
		err = cmp.Or(s.requestRange(ctx, key, make([]byte, 1), 0), err)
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

// ReadRange implements Store.
func (s *S3Store) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return s.wrapError("read", key, s.requestRange(ctx, key, buffer, offset))
}

func (s *S3Store) requestRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	var options minio.GetObjectOptions
	lastOffset := offset + int64(len(buffer)) - 1
	if err := options.SetRange(offset, lastOffset); err != nil {
		return err
	}
	body, _, header, err := s.client.GetObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), options)
	if err != nil {
		return err
	}
	// HTTP lets a server or proxy answer with the whole object, and the library does not check.
	if served := header.Get("Content-Range"); offset > 0 && !strings.HasPrefix(served, fmt.Sprintf("bytes %d-", offset)) {
		err = fmt.Errorf("the response has Content-Range %.80q, expected bytes %d-%d", served, offset, lastOffset)
	} else {
		_, err = io.ReadFull(body, buffer)
	}
	return errors.Join(err, body.Close())
}

package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// evidenceBytes cover the authentication tag that ends an encrypted object, which no other upload has.
const evidenceBytes = 64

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
	transport.DialContext = dialer.DefaultResolver.WrapDialer(&net.Dialer{Timeout: readTimeout})
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: provider, Secure: isSecure, Region: options.Region, Transport: s3Transport{transport},
		MaxRetries: 1, // It counts the first attempt. retryRequest repeats the requests.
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

// Put implements Store. One request suffices, as a segment is far below S3's limit of 5 GiB, and it leaves no parts
// behind when it fails. The checksum, for which it buffers the object, keeps a damaged upload from replacing a copy
// that another node has verified.
func (s *S3Store) Put(ctx context.Context, key string, source io.Reader, size int64, mode PutMode) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(source, data); err != nil {
		return s.wrapError("upload", key, err)
	}
	checksum := md5.Sum(data)
	var uploaded minio.UploadInfo
	err := retryRequest(ctx, putTimeout, func(ctx context.Context) (_ bool, err error) {
		options := minio.PutObjectOptions{ContentType: "application/octet-stream"}
		if mode == KeepExisting {
			options.SetMatchETagExcept("*")
		}
		uploaded, err = s.client.PutObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), bytes.NewReader(data),
			size, base64.StdEncoding.EncodeToString(checksum[:]), "", options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
			mode = ReplaceExisting // Some services have no conditional uploads.
		}
		return false, err
	})
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return ErrObjectExists
	}
	if err == nil && !strings.EqualFold(uploaded.ETag, hex.EncodeToString(checksum[:])) {
		err = s.confirmUpload(ctx, key, data)
	}
	return s.wrapError("upload", key, err)
}

// confirmUpload reads the end of an object back. It is for a response whose ETag is not the checksum, which can come
// from a bucket that encrypts with KMS, or from a proxy that has stored nothing.
func (s *S3Store) confirmUpload(ctx context.Context, key string, data []byte) error {
	offset := max(0, len(data)-evidenceBytes)
	stored := make([]byte, len(data)-offset)
	err := s.ReadRange(ctx, key, ObjectVersion{}, stored, int64(offset))
	if err == nil && !bytes.Equal(stored, data[offset:]) {
		err = errors.New("the object has other contents")
	}
	if err != nil { // Not wrapped: a missing object is no damage here.
		return fmt.Errorf("the response has no matching ETag, and the upload cannot be read back: %s", err.Error())
	}
	return nil
}

// GetVersion implements Store.
func (s *S3Store) GetVersion(ctx context.Context, key string) (ObjectVersion, error) {
	var info minio.ObjectInfo
	err := retryRequest(ctx, readTimeout, func(ctx context.Context) (_ bool, err error) {
		info, err = s.client.StatObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), minio.StatObjectOptions{})
		status := minio.ToErrorResponse(err).StatusCode
		if status != http.StatusNotFound && status != http.StatusServiceUnavailable {
			return false, err
		}
		// A response to HEAD has no body, and thus no error code. Only GET tells a missing object from a missing bucket
		// or a proxy's reply, and throttling from an outage.
		if _, err := s.requestRange(ctx, key, ObjectVersion{}, make([]byte, 1), 0); err != nil {
			return false, err
		}
		if status == http.StatusServiceUnavailable {
			return false, errThrottled
		}
		return false, fmt.Errorf("GET finds the object, but HEAD fails: %s", err.Error())
	})
	if err == nil && info.Size < 0 {
		err = errors.New("the response to HEAD lacks Content-Length")
	}
	if err != nil {
		return ObjectVersion{}, s.wrapError("find", key, err)
	}
	return ObjectVersion{Size: info.Size, Tag: info.ETag}, nil
}

// SyncObject implements Store. S3 shows only durable objects.
func (*S3Store) SyncObject(context.Context, string) error { return nil }

// errOfflineObject means that a lifecycle rule has moved an object to a storage class that cannot be read.
var errOfflineObject = errors.New("the object is in an offline storage class, and must be restored")

// getObjectError returns the Store's error for a response that describes the object, or nil for any other failure.
func getObjectError(err error) error {
	response := minio.ToErrorResponse(err)
	switch {
	case response.Code == minio.NoSuchKey:
		return chain.ErrNotArchived
	case response.Code == minio.InvalidObjectState:
		return errOfflineObject
	case response.Code == minio.InvalidRange:
		return damage.Errorf("%s", err.Error())
	case response.StatusCode == http.StatusPreconditionFailed, errors.Is(err, ErrObjectReplaced):
		return ErrObjectReplaced
	}
	return nil
}

// wrapError hides other causes from errors.Is, because a verifier takes
// io.ErrUnexpectedEOF for a damaged segment.
func (s *S3Store) wrapError(action, key string, err error) error {
	if err == nil {
		return nil
	}
	cause := cmp.Or(getObjectError(err), errors.New(err.Error()))
	if errors.Is(err, errInterruptedBody) {
		cause = fmt.Errorf("%w%s", errInterruptedBody, strings.TrimPrefix(err.Error(), errInterruptedBody.Error()))
	}
	return fmt.Errorf("%s %s in archive bucket %s: %w", action, key, s.options.Bucket, cause)
}

// ReadRange implements Store. It resumes an interrupted download.
func (s *S3Store) ReadRange(ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64) error {
	return s.wrapError("read", key, retryRequest(ctx, readTimeout, func(ctx context.Context) (bool, error) {
		byteCount, err := s.requestRange(ctx, key, version, buffer, offset)
		buffer, offset = buffer[byteCount:], offset+int64(byteCount)
		return byteCount > 0, err
	}))
}

var errInterruptedBody = errors.New("the download was interrupted")

func (s *S3Store) requestRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) (byteCount int, _ error) {
	var options minio.GetObjectOptions
	lastOffset := offset + int64(len(buffer)) - 1
	err := options.SetRange(offset, lastOffset)
	if err == nil && version.Tag != "" {
		err = options.SetMatchETag(version.Tag)
	}
	if err != nil {
		return 0, err
	}
	body, info, header, err := s.client.GetObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), options)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	// HTTP lets a cache ignore If-Match, and any server ignore Range. The library checks neither.
	if version.Tag != "" && info.ETag != "" && info.ETag != version.Tag {
		return 0, ErrObjectReplaced
	}
	if served := header.Get("Content-Range"); offset > 0 && !strings.HasPrefix(served, fmt.Sprintf("bytes %d-", offset)) {
		return 0, fmt.Errorf("the response has Content-Range %.80q, expected bytes %d-%d", served, offset, lastOffset)
	}
	if byteCount, err = io.ReadFull(body, buffer); err != nil {
		err = fmt.Errorf("%w: %w", errInterruptedBody, err)
	}
	return byteCount, err
}

package archive

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func TestS3Store(t *testing.T) {
	slowtest.SkipIfShort(t)
	endpoint, stop := s3test.StartServer(t, "ledger")
	options := S3Options{Endpoint: endpoint, Region: "us-east-1", Bucket: "ledger", Prefix: "some/prefix",
		CredentialsFile: s3test.WriteCredentials(t, "test-secret")}
	store, err := NewS3Store(options)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "probe", strings.NewReader("x"), 1, ReplaceExisting))
	checkStore(t, store)
	t.Run("a revision erases all versions", func(t *testing.T) { checkVersionsAreErased(t, options) })

	options.CredentialsFile = s3test.WriteCredentials(t, "wrong-secret")
	denied, err := NewS3Store(options)
	require.NoError(t, err)
	_, err = denied.GetVersion(t.Context(), "probe")
	require.Error(t, err)
	require.NotErrorIs(t, err, chain.ErrNotArchived)

	stop()
	_, err = store.GetVersion(t.Context(), "probe")
	require.ErrorContains(t, err, "archive bucket ledger")
	require.NotErrorIs(t, err, chain.ErrNotArchived)
}

func TestS3StoreOnAMockBucket(t *testing.T) {
	checkStore(t, newMockStore(t, newMockBucket().handleRequest))
}

func TestS3StoreRequiresCredentials(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	_, err := NewS3Store(S3Options{Endpoint: "http://127.0.0.1:1", Bucket: "ledger"})
	require.ErrorContains(t, err, "no S3 credentials")
}

// newMockStore returns a store whose requests go to handler.
func newMockStore(t *testing.T, handler http.HandlerFunc) *S3Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := NewS3Store(S3Options{Endpoint: server.URL, Region: "us-east-1", Bucket: "ledger",
		CredentialsFile: s3test.WriteCredentials(t, "test-secret")})
	require.NoError(t, err)
	return store
}

func TestS3ResponseThatIgnoresTheRangeIsAnError(t *testing.T) {
	store := newMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Range")
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader("0123456789"))
	})
	err := store.ReadRange(t.Context(), "key", ObjectVersion{}, make([]byte, 2), 4)
	require.ErrorContains(t, err, "expected bytes 4-5")
}

func TestS3UploadCarriesAChecksum(t *testing.T) {
	const contents = "0123456789"
	expected, bucket := md5.Sum([]byte(contents)), newMockBucket()
	store := newMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, base64.StdEncoding.EncodeToString(expected[:]), request.Header.Get("Content-MD5"))
		bucket.handleRequest(writer, request)
	})
	source := io.MultiReader(strings.NewReader(contents))
	require.NoError(t, store.Put(t.Context(), "key", source, int64(len(contents)), ReplaceExisting))
}

func TestS3MissingBucketIsNotAMissingSegment(t *testing.T) {
	for code, isNotArchived := range map[string]bool{minio.NoSuchKey: true, minio.NoSuchBucket: false} {
		_, err := newMockStore(t, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>"+code+"</Code></Error>", http.StatusNotFound)
		}).GetVersion(t.Context(), "key")
		require.Error(t, err)
		require.Equal(t, isNotArchived, errors.Is(err, chain.ErrNotArchived), "%s: %v", code, err)
	}
}

func TestS3CredentialsErrorQuotesNoSecret(t *testing.T) {
	store := newMockStore(t,
		func(http.ResponseWriter, *http.Request) { t.Error("a request was sent without credentials") })
	require.NoError(t, os.WriteFile(store.options.CredentialsFile,
		[]byte("[default]\naws_secret_access_key test-secret\n"), 0o600))
	_, requestErr := store.GetVersion(t.Context(), "key")
	_, startErr := NewS3Store(store.options)
	for _, err := range []error{requestErr, startErr} {
		require.ErrorContains(t, err, store.options.CredentialsFile)
		require.NotContains(t, err.Error(), "test-secret")
	}
}

func TestArchivingContinuesAfterALifecycleRule(t *testing.T) {
	for _, isExpiration := range []bool{false, true} {
		bucket := newMockBucket()
		fixture, archiver := newNode(t, newMockStore(t, bucket.handleRequest))
		fixture.WriteAndFlush(300)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		newest, err := fixture.Storage.Private.GetSegment(fixture.Storage.Private.GetDurableSegmentCount() - 1)
		require.NoError(t, err)

		bucket.mutex.Lock()
		for key := range bucket.objects {
			bucket.isOffline[key] = true
		}
		if isExpiration {
			clear(bucket.objects)
		}
		bucket.mutex.Unlock()
		fixture.WriteAndFlush(900)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		require.LessOrEqual(t, getLocalBytes(t, fixture), int64(testLocalBytes))

		// This segment was still local when the rule applied, so it was uploaded again before its deletion.
		archiver.Archives[storage.PrivateChain].Cache = nil
		_, err = fixture.Storage.Private.Get(t.Context(), newest.Start)
		require.NoError(t, err)
	}
}

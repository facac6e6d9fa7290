package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// newInMemoryStore returns a store without sockets, for virtual time. wrapBody, unless nil, replaces each body.
func newInMemoryStore(
	t *testing.T, handler http.HandlerFunc, wrapBody func(context.Context, io.Reader) readFunc,
) *S3Store {
	send := func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		handler(recorder, request)
		response := recorder.Result()
		if wrapBody != nil {
			response.Body = io.NopCloser(wrapBody(request.Context(), response.Body))
		}
		return response, request.Context().Err()
	}
	client, err := minio.NewCore("store.invalid", &minio.Options{
		Region: "us-east-1", MaxRetries: 1, Transport: s3Transport{roundTripFunc(send)},
	})
	require.NoError(t, err)
	return &S3Store{client: client, options: S3Options{Bucket: "ledger"}}
}

func TestS3ForeignResponseIsAnOutage(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		store := newInMemoryStore(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/html")
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			writer.WriteHeader(status)
			fmt.Fprint(writer, "<html><body>Maintenance</body></html>")
		}, nil)
		_, listErr := store.List(t.Context(), KeyRange{Directory: "bases"})
		_, sizeErr := store.GetVersion(t.Context(), "key")
		for _, err := range []error{
			listErr, sizeErr, store.ReadRange(t.Context(), "key", ObjectVersion{}, make([]byte, 4), 0),
			store.Put(t.Context(), "key", strings.NewReader("x"), 1, ReplaceExisting),
		} {
			require.Error(t, err, status)
			require.NotErrorIs(t, err, chain.ErrDamaged, status)
		}
	}
}

func TestS3IncompleteListingIsAnError(t *testing.T) {
	const start, lastPage = "<ListBucketResult>", "<IsTruncated>false</IsTruncated>"
	for _, body := range []string{
		"", "<html/>", "<Error><Code>InternalError</Code></Error>", start + lastPage,
		start + "<NextContinuationToken>next</NextContinuationToken></ListBucketResult>",
		start + "<IsTruncated>true</IsTruncated></ListBucketResult>",
		start + lastPage + "<Contents><Key>other/key</Key></Contents></ListBucketResult>",
	} {
		store := newInMemoryStore(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }, nil)
		_, err := store.List(t.Context(), KeyRange{Directory: "bases"})
		require.Error(t, err, body)
	}
}

func TestS3HeadWithoutALengthIsAnOutage(t *testing.T) {
	store := newInMemoryStore(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	}, nil)
	_, err := (&Archive{store: store}).ReadObject(t.Context(), "key")
	require.ErrorContains(t, err, "Content-Length")
	require.NotErrorIs(t, err, chain.ErrDamaged)
}

func TestS3ReadFailsOnlyWithoutProgress(t *testing.T) {
	contents := []byte("0123456789")
	serveObject := func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(contents))
	}
	failures := map[string]func(context.Context) error{
		"closed connection": func(context.Context) error { return io.ErrUnexpectedEOF },
		"dead connection": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	}
	for name, fail := range failures {
		for _, bytesPerResponse := range []int{0, 2, len(contents)} {
			virtualtime.RunTest(t, func(t *testing.T) {
				var requestCount atomic.Int64
				store := newInMemoryStore(t, serveObject, func(ctx context.Context, body io.Reader) readFunc {
					requestCount.Add(1)
					byteCount := 0
					return func(buffer []byte) (int, error) {
						time.Sleep(readTimeout / 2)
						if byteCount++; byteCount > bytesPerResponse || ctx.Err() != nil {
							return 0, fail(ctx)
						}
						return body.Read(buffer[:1])
					}
				})
				actual := make([]byte, len(contents))
				err := store.ReadRange(t.Context(), "key", ObjectVersion{}, actual, 0)
				if bytesPerResponse == 0 {
					require.Error(t, err, name)
					require.EqualValues(t, s3AttemptCount, requestCount.Load(), name)
					return
				}
				require.NoError(t, err, name)
				require.Equal(t, contents, actual, name)
				require.EqualValues(t, len(contents)/bytesPerResponse, requestCount.Load(), name)
			})
		}
	}
}

func TestS3ListingOfSlowPagesOutlastsEveryStallTimeout(t *testing.T) {
	const pageCount = 200
	virtualtime.RunTest(t, func(t *testing.T) {
		pageNumber := 0
		store := newInMemoryStore(t, func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(9 * time.Second)
			pageNumber++
			fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>log/%d</Key></Contents>"+
				"<NextContinuationToken>next</NextContinuationToken></ListBucketResult>", pageNumber < pageCount, pageNumber)
		}, nil)
		ctx, cancel := WithStallTimeout(t.Context(), 10*time.Second)
		defer cancel()
		objects, err := store.List(ctx, KeyRange{Directory: "log"})
		require.NoError(t, err)
		require.Len(t, objects, pageCount)
	})
}

func TestS3ObjectThatOnlyHeadDoesNotFindIsNotMissing(t *testing.T) {
	for _, failureCount := range []int{1, s3AttemptCount} {
		headCount := 0
		store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodHead && headCount < failureCount {
				headCount++
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("data"))
		}, nil)
		version, err := store.GetVersion(t.Context(), "key")
		require.NotErrorIs(t, err, chain.ErrDamaged)
		require.Equal(t, failureCount == 1, err == nil && version.Size == 4)
	}
}

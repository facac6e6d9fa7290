package archive

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// storeCalls holds each call of a store, for a bucket that has the object "key".
var storeCalls = map[string]func(context.Context, Store) error{
	"upload": func(ctx context.Context, store Store) error {
		return store.Put(ctx, "other", strings.NewReader("data"), 4, KeepExisting)
	},
	"lookup": func(ctx context.Context, store Store) error {
		_, err := store.GetVersion(ctx, "key")
		return err
	},
	"read": func(ctx context.Context, store Store) error {
		return store.ReadRange(ctx, "key", ObjectVersion{}, make([]byte, 2), 1)
	},
	"listing": func(ctx context.Context, store Store) error {
		_, err := store.List(ctx, KeyRange{Directory: "log"})
		return err
	},
	"deletion": func(ctx context.Context, store Store) error { return store.Delete(ctx, "key") },
}

func TestS3CallsOutlastThrottlingButNotAnOutage(t *testing.T) {
	for _, test := range []struct {
		code            string
		status          int
		duration        time.Duration
		isSuccess       bool
		maxElapsed      time.Duration
		maxRequestCount int // A lookup sends two requests in each attempt.
	}{
		{"SlowDown", http.StatusServiceUnavailable, time.Minute, true, time.Minute + 6*time.Second, 2 * 32},
		{"", http.StatusTooManyRequests, time.Minute, true, time.Minute + 6*time.Second, 32},
		{"SlowDown", http.StatusServiceUnavailable, time.Hour, false, throttlingTimeout + 6*time.Second, 2 * 56},
		{"ServiceUnavailable", http.StatusServiceUnavailable, time.Hour, false, 1200 * time.Millisecond, 2 * s3AttemptCount},
	} {
		for name, call := range storeCalls {
			virtualtime.RunTest(t, func(t *testing.T) {
				bucket, startTime, requestCount := newMockBucket(), time.Now(), 0
				bucket.objects["key"] = []byte("data")
				store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
					switch requestCount++; {
					case time.Since(startTime) >= test.duration:
						bucket.handleRequest(writer, request)
					case request.Method == http.MethodHead:
						writer.WriteHeader(test.status)
					default:
						writeS3Error(writer, test.status, test.code)
					}
				}, nil)
				ctx, cancel := WithStallTimeout(t.Context(), 10*time.Second) // It is the shortest of any caller.
				defer cancel()
				err, description := call(ctx, store), fmt.Sprintf("%s, %+v", name, test)
				require.Equal(t, test.isSuccess, err == nil, "%s: %v", description, err)
				require.NotErrorIs(t, err, chain.ErrDamaged, description)
				require.LessOrEqual(t, time.Since(startTime), test.maxElapsed, description)
				require.LessOrEqual(t, requestCount, test.maxRequestCount, description)
			})
		}
	}
}

func TestS3ListingResumesAfterAFailedPage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const pageCount = 10
		bucket, requestCount := newMockBucket(), 0
		var expected, actual []string
		for index := range pageCount * mockPageSize {
			expected = append(expected, fmt.Sprintf("%02d", index))
			bucket.objects["log/"+expected[index]] = nil
		}
		store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount++; requestCount%2 == 0 {
				writeS3Error(writer, http.StatusInternalServerError, "InternalError")
			} else {
				bucket.handleRequest(writer, request)
			}
		}, nil)
		objects, err := store.List(t.Context(), KeyRange{Directory: "log"})
		require.NoError(t, err)
		for _, object := range objects {
			actual = append(actual, object.Name)
		}
		require.Equal(t, expected, actual)
		require.Equal(t, 2*pageCount-1, requestCount)
	})
}

func TestS3UploadCountsAsStoredOnlyWithEvidence(t *testing.T) {
	contents, previous := strings.Repeat("new", 100), strings.Repeat("old", 100)
	for _, eTag := range []string{"", `"not-the-checksum"`} {
		for name, stored := range map[string]string{"absent": "", "previous": previous, "stored": contents} {
			bucket := newMockBucket()
			if stored != "" {
				bucket.objects["key"] = []byte(stored)
			}
			store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut {
					writer.Header().Set("ETag", eTag)
				} else {
					bucket.handleRequest(writer, request)
				}
			}, nil)
			err := store.Put(t.Context(), "key", strings.NewReader(contents), int64(len(contents)), ReplaceExisting)
			require.Equal(t, stored == contents, err == nil, "%s, ETag %s: %v", name, eTag, err)
			require.NotErrorIs(t, err, chain.ErrDamaged)
		}
	}
}

func TestS3FirstUploadSurvivesAConflictAndAServiceWithoutConditions(t *testing.T) {
	failures := map[int]string{
		http.StatusConflict: "ConditionalRequestConflict", http.StatusNotImplemented: "NotImplemented",
	}
	for status, code := range failures {
		bucket := newMockBucket()
		var conditions []string
		store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
			if conditions = append(conditions, request.Header.Get("If-None-Match")); len(conditions) == 1 {
				writeS3Error(writer, status, code)
			} else {
				bucket.handleRequest(writer, request)
			}
		}, nil)
		require.NoError(t, store.Put(t.Context(), "key", strings.NewReader("data"), 4, KeepExisting))
		require.Equal(t, "data", string(bucket.objects["key"]))
		require.Len(t, conditions, 2)
		require.Equal(t, status == http.StatusConflict, conditions[1] == "*")
	}
}

func TestS3ReadNoticesAReplacementIfItsConditionIsIgnored(t *testing.T) {
	bucket := newMockBucket()
	store := newInMemoryStore(t, func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("If-Match")
		bucket.handleRequest(writer, request)
	}, nil)
	bucket.objects["key"] = []byte("first")
	version, err := store.GetVersion(t.Context(), "key")
	require.NoError(t, err)
	bucket.objects["key"] = []byte("later")
	require.ErrorIs(t, store.ReadRange(t.Context(), "key", version, make([]byte, 2), 1), ErrObjectReplaced)
}

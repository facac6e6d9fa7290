package archive

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"time"
)

// mockPageSize is small, so that listings have several pages.
const mockPageSize = 2

// mockBucket is the S3 bucket "ledger". An offline object answers HEAD, and refuses GET.
type mockBucket struct {
	mutex     sync.Mutex
	objects   map[string][]byte
	isOffline map[string]bool
}

func newMockBucket() *mockBucket {
	return &mockBucket{objects: map[string][]byte{}, isOffline: map[string]bool{}}
}

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
}

func formatETag(contents []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(contents)) }

func (b *mockBucket) handleRequest(writer http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := strings.TrimPrefix(request.URL.Path, "/ledger/")
	switch stored, exists := b.objects[key]; {
	case request.URL.Query().Has("list-type"):
		b.writePage(writer, request)
	case request.URL.Query().Has("versions"):
		b.writeVersions(writer, request.URL.Query().Get("prefix"))
	case request.Method == http.MethodPut && exists && request.Header.Get("If-None-Match") == "*":
		writeS3Error(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Method == http.MethodPut:
		body := io.Reader(request.Body)
		if request.Header.Get("X-Amz-Decoded-Content-Length") != "" {
			body = httputil.NewChunkedReader(body)
		}
		b.objects[key], _ = io.ReadAll(body)
		delete(b.isOffline, key)
		writer.Header().Set("ETag", formatETag(b.objects[key]))
	case request.Method == http.MethodDelete:
		delete(b.objects, key)
		writer.WriteHeader(http.StatusNoContent)
	case !exists:
		writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
	case b.isOffline[key] && request.Method == http.MethodGet:
		writeS3Error(writer, http.StatusForbidden, "InvalidObjectState")
	default:
		writer.Header().Set("ETag", formatETag(stored))
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(stored))
	}
}

// writeVersions responds as an unversioned bucket does.
func (b *mockBucket) writeVersions(writer io.Writer, prefix string) {
	fmt.Fprint(writer, "<ListVersionsResult><IsTruncated>false</IsTruncated>")
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		if strings.HasPrefix(key, prefix) {
			fmt.Fprintf(writer, "<Version><Key>%s</Key><VersionId>null</VersionId></Version>", key)
		}
	}
	fmt.Fprint(writer, "</ListVersionsResult>")
}

func (b *mockBucket) writePage(writer io.Writer, request *http.Request) {
	query := request.URL.Query()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool {
		return !strings.HasPrefix(key, query.Get("prefix")) ||
			key <= max(query.Get("start-after"), query.Get("continuation-token"))
	})
	fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated>", len(keys) > mockPageSize)
	if len(keys) > mockPageSize {
		keys = keys[:mockPageSize]
		fmt.Fprintf(writer, "<NextContinuationToken>%s</NextContinuationToken>", keys[mockPageSize-1])
	}
	for _, key := range keys {
		fmt.Fprintf(writer, "<Contents><Key>%s</Key><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>", key)
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}

package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Path is the prefix of the node's audit endpoints: summary, private and shared. They take the parameter start, and the
// last two optionally end.
const Path = "/v1/audit/"

// MaxConnectionCount is the number of concurrent requests of one audit.
const MaxConnectionCount = len(storage.ChainIDs)*(rangeWorkerCount+1) + 1

const (
	// A node serves the summaries and the pages of maxAuditCount audits at once.
	maxAuditCount    = 2
	maxPageCount     = maxAuditCount * MaxConnectionCount
	maxResponseBytes = 128 << 20
	maxErrorBytes    = 1 << 10
	writeTimeout     = 2 * time.Minute
	probeTimeout     = time.Minute
	// A node that is busy, restarts or repairs a block is asked again after retryInterval, for up to retryTimeout.
	retryInterval = 500 * time.Millisecond
	retryTimeout  = 30 * time.Second
)

// NewHandler serves source below Path.
func NewHandler(source Source) http.Handler {
	summarySlots, pageSlots := make(chan struct{}, maxAuditCount), make(chan struct{}, maxPageCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, slots := request.URL.Path[len(Path):], pageSlots
		if name == "summary" {
			slots = summarySlots
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			http.Error(writer, fmt.Sprintf("the node is serving %d audit requests already", cap(slots)),
				http.StatusTooManyRequests)
			return
		}
		var body []byte
		position := slices.IndexFunc(storage.ChainIDs[:], func(id storage.ChainID) bool { return id.String() == name })
		start, err := strconv.ParseUint(request.URL.Query().Get("start"), 10, 64)
		end, endErr := strconv.ParseUint(cmp.Or(request.URL.Query().Get("end"), fmt.Sprint(uint64(chain.MaxSize))), 10, 64)
		switch {
		case name == "summary":
			body, err = source.ReadSummary(request.Context(), start) // An absent start is 0.
		case position >= 0 && err == nil && endErr == nil:
			body, err = source.ReadPage(request.Context(), storage.ChainIDs[position], start, max(start, end))
		default:
			http.Error(writer, "expected summary, private?start=INDEX or shared?start=INDEX", http.StatusBadRequest)
			return
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		// Either call fails only on a closed connection, which the client notices.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
		_, _ = writer.Write(body)
	})
}

// HTTPSource is the Source of a running node.
type HTTPSource struct {
	Client *http.Client
	// URL is the node's base URL.
	URL   string
	Token string
}

// ReadSummary implements Source.
func (s *HTTPSource) ReadSummary(ctx context.Context, start uint64) ([]byte, error) {
	return s.getWithRetry(ctx, fmt.Sprint("summary?start=", start))
}

// ReadPage implements Source.
func (s *HTTPSource) ReadPage(ctx context.Context, id storage.ChainID, start, end uint64) ([]byte, error) {
	return s.getWithRetry(ctx, formatPageResource(id, start, end))
}

func formatPageResource(id storage.ChainID, start, end uint64) string {
	return fmt.Sprintf("%s?start=%d&end=%d", id, start, end)
}

// RetryableError is a response with status 429 or 503.
type RetryableError struct{ error }

// connectionError is a missing or incomplete response.
type connectionError struct{ error }

func (e connectionError) Unwrap() error { return e.error }

func (s *HTTPSource) getWithRetry(ctx context.Context, resource string) ([]byte, error) {
	for deadline := (time.Time{}); ; {
		body, err := s.getResource(ctx, resource)
		deadline = cmp.Or(deadline, time.Now().Add(retryTimeout))
		isRetryable := errors.As(err, new(RetryableError)) || errors.As(err, new(connectionError))
		if !isRetryable || time.Now().After(deadline) || !timing.Sleep(ctx, retryInterval) {
			return body, err
		}
	}
}

func (s *HTTPSource) getResource(ctx context.Context, resource string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+Path+resource, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(nerovav1.ProgressHeader, "true")
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return nil, connectionError{err}
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is the error.
		err := fmt.Errorf("GET %s: %s: %q", request.URL, response.Status, message)
		if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable {
			return nil, RetryableError{err}
		}
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxResponseBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, maxResponseBytes)); err != nil {
		return nil, connectionError{err}
	}
	return body.Bytes(), nil
}

// CheckAvailable returns an error unless the node accepts the token and serves. It does not retry.
func (s *HTTPSource) CheckAvailable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// Every shared chain has entry 0, so a page from index 1 is valid even if empty.
	_, err := s.getResource(ctx, formatPageResource(storage.SharedChain, 1, 2))
	return err
}

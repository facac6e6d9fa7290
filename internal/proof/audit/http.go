package audit

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
)

// Path is the prefix of the node's audit endpoints: summary, and private and
// shared with the parameter start.
const Path = "/v1/audit/"

const (
	// maxRequestCount bounds the audit requests that a node serves at once.
	maxRequestCount  = 2
	maxResponseBytes = 128 << 20
	maxErrorBytes    = 1 << 10
	writeTimeout     = 2 * time.Minute
	probeTimeout     = time.Minute
)

// NewHandler serves source below Path.
func NewHandler(source Source) http.Handler {
	slots := make(chan struct{}, maxRequestCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			http.Error(writer, fmt.Sprintf("the node is serving %d audit requests already", maxRequestCount),
				http.StatusTooManyRequests)
			return
		}
		var body []byte
		name := request.URL.Path[len(Path):]
		position := slices.IndexFunc(storage.ChainIDs[:], func(id storage.ChainID) bool { return id.String() == name })
		start, err := strconv.ParseUint(request.URL.Query().Get("start"), 10, 64)
		switch {
		case name == "summary":
			body, err = source.ReadSummary(request.Context())
		case position >= 0 && err == nil:
			body, err = source.ReadPage(request.Context(), storage.ChainIDs[position], start)
		default:
			http.Error(writer, "expected summary, private?start=INDEX or shared?start=INDEX", http.StatusBadRequest)
			return
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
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
func (s *HTTPSource) ReadSummary(ctx context.Context) ([]byte, error) { return s.get(ctx, "summary") }

// ReadPage implements Source.
func (s *HTTPSource) ReadPage(ctx context.Context, id storage.ChainID, start uint64) ([]byte, error) {
	return s.get(ctx, fmt.Sprintf("%s?start=%d", id, start))
}

func (s *HTTPSource) get(ctx context.Context, resource string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+Path+resource, nil)
	if err != nil {
		return nil, err
	}
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is the error.
		return nil, fmt.Errorf("GET %s: %s: %q", request.URL, response.Status, message)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
}

// CheckAvailable returns an error unless the node accepts the token and serves.
func (s *HTTPSource) CheckAvailable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// Every shared chain has entry 0, so a page from index 1 is valid even if empty.
	_, err := s.ReadPage(ctx, storage.SharedChain, 1)
	return err
}

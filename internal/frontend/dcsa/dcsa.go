// Package dcsa serves the custody entries of the shared chain as the equipment events of DCSA Track &
// Trace 2.2, as they stand after all corrections, in the order of their last changes. An entry that lacks a value
// which the standard requires is left out and counted; no value is invented.
package dcsa

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

// PathPrefix starts the URL path of every operation of the standard.
const PathPrefix = "/v2/"

const (
	eventsPath = PathPrefix + "events"
	apiVersion = "2.2.0"
)

// QueryFunc calls read for the caller of ctx, once the node has the entry at minimumPosition. Its errors are gRPC
// status errors.
type QueryFunc func(ctx context.Context, minimumPosition string, read func(*custodyquery.Source) error) error

// WaitFunc returns once the node has every entry with a commit time up to unixMilli or else every block that was
// proposed before its call, or a gRPC status error.
type WaitFunc func(ctx context.Context, unixMilli int64) error

// NewHandler returns the handler of PathPrefix.
func NewHandler(runQuery QueryFunc, waitForTime WaitFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != eventsPath || request.Method != http.MethodGet && request.Method != http.MethodHead {
			WriteError(writer, request, status.Newf(codes.NotFound, "no route for %s %.200s; only GET %s is served",
				request.Method, request.URL.Path, eventsPath))
			return
		}
		var parsed *filter
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err == nil {
			parsed, err = parseFilter(query)
		}
		if err != nil {
			WriteError(writer, request, status.New(codes.InvalidArgument, err.Error()))
			return
		}
		result, err := readPage(request.Context(), parsed, runQuery, waitForTime)
		if err != nil {
			WriteError(writer, request, status.Convert(err))
			return
		}
		result.setHeaders(writer.Header(), request, query)
		_ = json.NewEncoder(writer).Encode(result.events) // A failed write means that the client is gone.
	})
}

func readPage(ctx context.Context, parsed *filter, runQuery QueryFunc, waitForTime WaitFunc) (result *page, err error) {
	fill := func(source *custodyquery.Source) error {
		result = &page{filter: parsed, cursor: parsed.start, events: []*event{}}
		return result.fill(ctx, source)
	}
	minimumPosition := parsed.start.getMinimumPosition().String()
	if err := runQuery(ctx, minimumPosition, fill); err != nil || result.hasMore || parsed.earliest <= 0 {
		return result, err
	}
	// A poller's next period starts where this one ends, or now, so no event of this one may follow its last page.
	if err = waitForTime(ctx, parsed.latest); err == nil {
		err = runQuery(ctx, minimumPosition, fill)
	}
	return result, err
}

func (p *page) setHeaders(header http.Header, request *http.Request, query url.Values) {
	setCommonHeaders(header)
	header.Set("Current-Page", formatLink(request, query))
	nextCursor := encodeCursor(p.cursor)
	query.Set("cursor", nextCursor)
	// Clients stop at a page without Next-Page, so the link for the next poll has its own header.
	header.Set("Nerova-Resume-Page", formatLink(request, query))
	if p.hasMore {
		header.Set("Next-Page", formatLink(request, query))
		// DCSA's conformance client for 2.2 reads this header, which the specification lacks.
		header.Set("Next-Page-Cursor", nextCursor)
	} else {
		header.Set("Nerova-Complete-Until", apijson.FormatTime(timestamppb.New(p.getCompletionTime())))
	}
	header.Set("Nerova-Omitted-Count", strconv.Itoa(p.omittedCount))
	// Version 2.2 has no retraction, and a standard client would take one in the body for an event.
	if len(p.retractedIDs) > 0 {
		header.Set("Nerova-Retracted-Events", strings.Join(p.retractedIDs, ","))
	}
}

// getCompletionTime returns a time before which no event of the query can follow its last page. Whatever time a
// proposer gives its block, the entries get at least the present shared time.
func (p *page) getCompletionTime() time.Time {
	// A shared time that is ahead of the node's clock may still be corrected.
	endTime := min(p.filter.latest, time.Now().UnixMilli()) + 1
	return time.UnixMilli(min(p.progress.GetPresentSharedTime(), endTime))
}

func formatLink(request *http.Request, query url.Values) string {
	return (&url.URL{Scheme: "https", Host: request.Host, Path: eventsPath, RawQuery: query.Encode()}).String()
}

func setCommonHeaders(header http.Header) {
	header.Set("Content-Type", "application/json")
	header.Set("API-Version", apiVersion)
}

// WriteError writes failure in the standard's error schema.
func WriteError(writer http.ResponseWriter, request *http.Request, failure *status.Status) {
	setCommonHeaders(writer.Header())
	statusCode := runtime.HTTPStatusFromCode(failure.Code())
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(map[string]any{ // A failed write means that the client is gone.
		"httpMethod": request.Method, "requestUri": request.RequestURI,
		"errorDateTime": time.Now().Format(time.RFC3339),
		"statusCode":    statusCode, "statusCodeText": http.StatusText(statusCode),
		"errors": []map[string]string{{"reason": failure.Code().String(), "message": failure.Message()}},
	})
}

// Package dcsa serves the custody entries of the shared chain as the equipment events of DCSA Track &
// Trace 2.2, in commit order. An entry that lacks a value which the standard requires is left out and
// counted; no value is invented.
package dcsa

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// PathPrefix starts the URL path of every operation of the standard.
const PathPrefix = "/v2/"

const (
	eventsPath = PathPrefix + "events"
	apiVersion = "2.2.0"
	// maxExaminedEntryCount ends a page, even an empty one, and bounds one container's history.
	maxExaminedEntryCount = 100_000
	readPageSize          = 1000
)

// Ledger is the part of the client API that the feed reads. Its errors are gRPC status errors.
type Ledger interface {
	GetConfiguration(context.Context, *nerovav1.GetConfigurationRequest) (*nerovav1.Configuration, error)
	GetEntry(context.Context, *nerovav1.GetEntryRequest) (*nerovav1.Entry, error)
	GetHistory(context.Context, *nerovav1.GetHistoryRequest) (*nerovav1.GetHistoryResponse, error)
	ListEntries(context.Context, *nerovav1.ListEntriesRequest) (*nerovav1.EntryPage, error)
}

// scan builds one page.
type scan struct {
	ledger       Ledger
	filter       *filter
	consortiumID string
	config       *consortium.Config

	events       []*event
	omittedCount int
	// linkedEntryCount counts the offers, proposals and handoffs that were read for the page's events.
	linkedEntryCount int
	cursor
	hasMore bool
}

// NewHandler returns the handler of PathPrefix.
func NewHandler(source Ledger) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != eventsPath || request.Method != http.MethodGet && request.Method != http.MethodHead {
			WriteError(writer, request, status.Newf(codes.NotFound, "no route for %s %.200s; only GET %s is served", request.Method, request.URL.Path, eventsPath))
			return
		}
		page := &scan{ledger: source, events: []*event{}}
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err == nil {
			page.filter, err = parseFilter(query)
		}
		if err != nil {
			err = status.Error(codes.InvalidArgument, err.Error())
		} else {
			err = page.run(request.Context())
		}
		if err != nil {
			WriteError(writer, request, status.Convert(err))
			return
		}
		header := writer.Header()
		setCommonHeaders(header)
		header.Set("Current-Page", formatLink(request, query))
		nextCursor := encodeCursor(page.cursor)
		query.Set("cursor", nextCursor)
		// Clients stop at a page without Next-Page, so the link for the next poll has its own header.
		if header.Set("Nerova-Resume-Page", formatLink(request, query)); page.hasMore {
			header.Set("Next-Page", formatLink(request, query))
			// DCSA's conformance client for 2.2 reads this header, which the specification lacks.
			header.Set("Next-Page-Cursor", nextCursor)
		}
		header.Set("Nerova-Omitted-Count", strconv.Itoa(page.omittedCount))
		_ = json.NewEncoder(writer).Encode(page.events) // A failed write means that the client is gone.
	})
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
		"httpMethod": request.Method, "requestUri": request.RequestURI, "errorDateTime": time.Now().Format(time.RFC3339),
		"statusCode": statusCode, "statusCodeText": http.StatusText(statusCode),
		"errors": []map[string]string{{"reason": failure.Code().String(), "message": failure.Message()}},
	})
}

func (s *scan) formatPosition(index uint64) string {
	return ledger.GetSharedPosition(s.config, index).String()
}

// getIndex returns the index of a position that the ledger returned.
func getIndex(text string) uint64 {
	position, _ := ledger.ParsePosition(text)
	return position.Index
}

// readConfiguration also waits until the node has the entry at lastIndex.
func (s *scan) readConfiguration(ctx context.Context) error {
	configuration, err := s.ledger.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	s.consortiumID, s.config = configuration.ConsortiumId, &consortium.Config{}
	_ = json.Unmarshal(configuration.Config, s.config) // The node encoded it.
	_, err = s.ledger.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{MinimumPosition: s.formatPosition(s.lastIndex)})
	return err
}

func (s *scan) run(ctx context.Context) error {
	if s.cursor = s.filter.start; s.filter.matchesNothing {
		return nil
	}
	if err := s.readConfiguration(ctx); err != nil {
		return err
	}
	if s.filter.container != "" {
		return s.scanHistory(ctx)
	}
	if s.filter.earliest > 0 && s.lastIndex == 0 {
		if err := s.skipToEarliest(ctx); err != nil {
			return err
		}
	}
	return s.scanChain(ctx)
}

// addEntries examines entries in order. isDone reports that the page is full or past the latest time.
func (s *scan) addEntries(ctx context.Context, entries []*nerovav1.Entry) (isDone bool, err error) {
	for _, entry := range entries {
		commitTime := entry.Time.AsTime().UnixMilli()
		if commitTime > s.filter.latest {
			return true, nil
		}
		if s.hasMore = s.linkedEntryCount >= maxExaminedEntryCount; s.hasMore {
			return true, nil
		}
		events, err := s.buildEvents(ctx, entry)
		if err != nil {
			return true, err
		}
		index := getIndex(entry.Position)
		for eventIndex, built := range events {
			switch {
			case index == s.lastIndex+1 && eventIndex < s.eventCount:
			case commitTime < s.filter.earliest || !s.filter.matches(built):
			case !built.isConformant():
				s.omittedCount++
			case len(s.events) == s.filter.limit:
				s.cursor, s.hasMore = cursor{index - 1, eventIndex}, true
				return true, nil
			default:
				s.events = append(s.events, built)
			}
		}
		s.cursor = cursor{lastIndex: index}
	}
	return false, nil
}

func (s *scan) scanChain(ctx context.Context) error {
	for firstIndex := s.lastIndex; s.lastIndex-firstIndex < maxExaminedEntryCount; {
		page, err := s.ledger.ListEntries(ctx, &nerovav1.ListEntriesRequest{
			View: nerovav1.View_SHARED, After: s.formatPosition(s.lastIndex), PageSize: readPageSize,
		})
		if err != nil {
			return err
		}
		if isDone, err := s.addEntries(ctx, page.Entries); isDone || page.AtEnd {
			return err
		}
	}
	s.hasMore = true
	return nil
}

// scanHistory follows one container's links, so its cost does not depend on the chain's size.
func (s *scan) scanHistory(ctx context.Context) error {
	var entries []*nerovav1.Entry
	request := &nerovav1.GetHistoryRequest{Container: s.filter.container, PageSize: readPageSize}
	for isDone := false; !isDone; {
		page, err := s.ledger.GetHistory(ctx, request)
		if status.Code(err) == codes.NotFound {
			return nil
		}
		if err != nil {
			return err
		}
		firstOld := slices.IndexFunc(page.Entries, func(entry *nerovav1.Entry) bool {
			return getIndex(entry.Position) <= s.lastIndex || entry.Time.AsTime().UnixMilli() < s.filter.earliest
		})
		if firstOld >= 0 {
			page.Entries = page.Entries[:firstOld]
		}
		if entries = append(entries, page.Entries...); len(entries) > maxExaminedEntryCount {
			return status.Errorf(codes.InvalidArgument, "%s has over %d entries; add eventCreatedDateTime:gte", s.filter.container, maxExaminedEntryCount)
		}
		request.PageToken, isDone = page.NextPageToken, page.NextPageToken == "" || firstOld >= 0
	}
	slices.Reverse(entries)
	_, err := s.addEntries(ctx, entries)
	return err
}

// skipToEarliest moves lastIndex to the last entry before the earliest time, by a galloping binary
// search. Commit times never decrease along the shared chain.
func (s *scan) skipToEarliest(ctx context.Context) error {
	var searchErr error
	isReached := func(index int) bool {
		entry, err := s.ledger.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: s.formatPosition(uint64(index))})
		if err == nil && entry.Time == nil && index > 0 { // A configuration entry has the time of its predecessor.
			entry, err = s.ledger.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: s.formatPosition(uint64(index - 1))})
		}
		if err != nil && status.Code(err) != codes.NotFound {
			searchErr = errors.Join(searchErr, err)
		}
		return err != nil || entry.Time.AsTime().UnixMilli() >= s.filter.earliest
	}
	upperBound := 1
	for !isReached(upperBound) {
		upperBound *= 2
	}
	s.lastIndex = uint64(max(sort.Search(upperBound, isReached)-1, 0))
	return searchErr
}

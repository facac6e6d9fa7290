package join

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	dialTimeout = 5 * time.Second
	// requestTimeout admits a chunk over a connection of 20 kB/s.
	requestTimeout = time.Minute
	// After an answer that took slowResponseTime, the next request goes to another source.
	slowResponseTime = 3 * time.Second
)

// Sources are the other companies. The history can also come from the other nodes of this company, under names that no
// company has.
type Sources struct {
	ListCompanies func() []string
	// DialCompany opens a stream of Service to one of company's nodes.
	DialCompany func(ctx context.Context, company string) (net.Conn, error)
}

// session sends requests to one source, and moves on to the next when that fails. One goroutine uses it at a time.
type session struct {
	sources     Sources
	sourceIndex int
	stream      net.Conn
	reader      *bufio.Reader
}

func (s *session) closeStream() {
	if s.stream != nil {
		_ = s.stream.Close()
		s.stream = nil
	}
}

func (s *session) selectNextSource() {
	s.closeStream()
	s.sourceIndex++
}

// fetchVerified asks each source at most once, until accept returns nil for a response.
func (s *session) fetchVerified(ctx context.Context, asked request, accept func(response []byte) error) error {
	companies := s.sources.ListCompanies()
	failures := []error{errors.New("no other company gave a valid answer")}
	for range companies {
		company := companies[s.sourceIndex%len(companies)]
		isReused, startTime := s.stream != nil, time.Now()
		response, err := s.exchangeMessages(ctx, company, asked)
		if err != nil && isReused { // The source may have closed an idle stream.
			s.closeStream()
			response, err = s.exchangeMessages(ctx, company, asked)
		}
		if err == nil {
			err = accept(response)
		}
		if err != nil || time.Since(startTime) >= slowResponseTime {
			s.selectNextSource()
		}
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", company, err))
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}

func (s *session) exchangeMessages(ctx context.Context, company string, asked request) ([]byte, error) {
	if s.stream == nil {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		stream, err := s.sources.DialCompany(dialContext, company)
		if err != nil {
			return nil, err
		}
		s.stream, s.reader = stream, bufio.NewReader(stream)
	}
	stream := s.stream
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if err := stream.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return nil, err
	}
	if err := writeMessage(stream, asked.encode()); err != nil {
		return nil, err
	}
	response, err := readMessage(s.reader, asked.getMaxResponseBytes())
	if err != nil {
		return nil, err
	}
	if response[0] == statusViewScope {
		return nil, errViewScope
	}
	if response[0] != statusSuccess {
		return nil, fmt.Errorf("%.200q", response[1:])
	}
	return response[1:], nil
}

// countScopeRefusals returns the number of sources that errViewScope has failed in err, a result of fetchVerified.
func countScopeRefusals(err error) (count int) {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		for _, failure := range joined.Unwrap() {
			if errors.Is(failure, errViewScope) {
				count++
			}
		}
	}
	return count
}

// fetchRange returns the first entries of [start, end) in the tree of the given size and root.
func (s *session) fetchRange(ctx context.Context, start, end, size uint64, root chain.Hash) (chain.Range, error) {
	var fetched chain.Range
	err := s.fetchVerified(ctx, request{requestRange, size, start, end}, func(response []byte) error {
		reader := codec.NewReader(response)
		fetched = readRange(reader)
		count, byteCount := uint64(len(fetched.Entries)), 0
		for _, entry := range fetched.Entries {
			byteCount += len(entry)
		}
		if reader.Finish() != nil || fetched.Start != start || count > end-start ||
			count < end-start && byteCount < fullRangeBytes {
			return fmt.Errorf("its answer is not the range [%d, %d)", start, end)
		}
		return chain.VerifyRange(start, fetched.Entries, fetched.Proof, size, root)
	})
	return fetched, err
}

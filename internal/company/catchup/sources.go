package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	dialTimeout       = 3 * time.Second
	defaultHedgeDelay = 2 * time.Second
	// minStallTimeout ends a download that receives nothing. It doubles with each Fetch or repair that fails after
	// such a stall, up to responseTimeout, so that sources that are all slow are still used.
	minStallTimeout = 3 * time.Second
	// demotionTime is how long a source that has stalled or failed is asked last.
	demotionTime = time.Minute
)

func (c *Client) dial(ctx context.Context, node string) (*stream, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := c.options.Dial(dialContext, node)
	if err != nil {
		return nil, err
	}
	opened := newStream(ctx, connection, c.limiter)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	opened.readTimeout = c.stallTimeout
	return opened, nil
}

// updateStallTimeout is called with the result of each Fetch and repair.
func (c *Client) updateStallTimeout(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.stallTimeout = minStallTimeout
	} else if c.hasStalled || errors.Is(err, os.ErrDeadlineExceeded) {
		c.stallTimeout = min(2*c.stallTimeout, responseTimeout)
	}
	c.hasStalled = false
}

func (c *Client) demoteSource(source string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.demotionTimes[source] = time.Now()
}

// recordFailure returns err with the name of source. A source's damage is not this node's, so err is not wrapped.
func (c *Client) recordFailure(source string, err error) error {
	if _, isRefusal := errors.AsType[refusal](err); !isRefusal {
		c.demoteSource(source)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasStalled = c.hasStalled || errors.Is(err, os.ErrDeadlineExceeded)
	return errors.New(source + ": " + err.Error())
}

// orderSources returns sources with the demoted ones last, the most recently demoted at the end.
func (c *Client) orderSources(sources []string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.demotionTimes, func(_ string, start time.Time) bool { return time.Since(start) > demotionTime })
	return slices.SortedStableFunc(slices.Values(sources), func(a, b string) int {
		return c.demotionTimes[a].Compare(c.demotionTimes[b])
	})
}

// rotateSources returns a copy of sources in which all but the last are rotated.
func rotateSources(sources []string, steps int) []string {
	last := max(len(sources)-1, 0)
	steps %= max(last, 1)
	return slices.Concat(sources[steps:last], sources[:steps], sources[last:])
}

// refusal is an error that a source has answered with.
type refusal string

func (r refusal) Error() string { return string(r) }

// sendRequest returns the successful response.
func (s *stream) sendRequest(sent request, timeout time.Duration) (*codec.Reader, error) {
	if err := s.writeMessage(sent.encode()); err != nil {
		return nil, err
	}
	data, err := s.readMessage(maxResponseBytes, timeout)
	if err != nil {
		return nil, err
	}
	response := codec.NewReader(data)
	if message := response.ReadString(); message != "" {
		return nil, refusal(message)
	}
	return response, nil
}

// offeredSnapshot is a source's answer to requestSnapshot.
type offeredSnapshot struct {
	source    string
	stream    *stream
	inventory *storage.Inventory
	err       error
}

// openSnapshot returns the first snapshot that a source offers. It asks the next source when one fails or is slow.
// The stream closes when ctx ends.
func (c *Client) openSnapshot(ctx context.Context, target Target) (offeredSnapshot, error) {
	failures := []error{fmt.Errorf("none of the %d source nodes provided a snapshot", len(target.Sources))}
	unasked, offers := c.orderSources(target.Sources), make(chan offeredSnapshot, len(target.Sources))
	pending := map[string]context.CancelFunc{}
	for len(unasked)+len(pending) > 0 {
		if len(unasked) > 0 {
			source := unasked[0]
			requestContext, cancel := context.WithCancel(ctx)
			unasked, pending[source] = unasked[1:], cancel
			go func() { offers <- c.requestSnapshot(requestContext, source, target) }()
		}
		select {
		case <-time.After(cmp.Or(target.HedgeDelay, defaultHedgeDelay)):
		case offer := <-offers:
			if offer.err != nil {
				pending[offer.source]()
				delete(pending, offer.source)
				failures = append(failures, c.recordFailure(offer.source, offer.err))
				continue
			}
			delete(pending, offer.source)
			for source, cancel := range pending {
				cancel()
				c.demoteSource(source)
			}
			return offer, nil
		}
	}
	return offeredSnapshot{}, errors.Join(failures...)
}

func (c *Client) requestSnapshot(ctx context.Context, source string, target Target) offeredSnapshot {
	peer, err := c.dial(ctx, source)
	if err != nil {
		return offeredSnapshot{source: source, err: err}
	}
	sent := request{kind: requestSnapshot, minimumIndex: target.MinimumIndex, mustBeCurrent: target.MustBeCurrent}
	response, err := peer.sendRequest(sent, responseTimeout)
	if err != nil {
		return offeredSnapshot{source: source, err: err}
	}
	inventory, err := ReadInventory(response)
	if err == nil && target.CheckManifest != nil {
		err = target.CheckManifest(inventory.Manifest)
	}
	return offeredSnapshot{source: source, stream: peer, inventory: inventory, err: err}
}

// requestFile returns the paced bytes of a file, and calls onRead with the length of each read.
func (s *stream) requestFile(sent request, onRead func(byteCount int)) (io.Reader, error) {
	if _, err := s.sendRequest(sent, s.readTimeout); err != nil {
		return nil, err
	}
	return &fileReader{chunk: bodyReader{stream: s}, onRead: onRead}, nil
}

// listRemoteCopies returns the copies of sent.segment that sources have, the discarded ones last.
func (c *Client) listRemoteCopies(
	ctx context.Context, sources []string, sent request, onRead func(byteCount int),
) []chain.OpenCopyFunc {
	return c.listRequestedCopies(ctx, sources, sent, onRead, requestSegment, requestDiscardedSegment)
}

// ListHistoryCopies returns the copies that sources have of a segment of the entries before the company's snapshot.
func (c *Client) ListHistoryCopies(ctx context.Context, sources []string, number uint64) []chain.OpenCopyFunc {
	return c.listRequestedCopies(ctx, sources, request{segment: segmentID{storage.SharedChain, number}}, func(int) {},
		requestHistorySegment, requestDiscardedHistorySegment)
}

// listRequestedCopies returns a copy for each of kinds and sources. A repair opens each copy many times, so a source
// that has not responded once fails at once for the rest of this list.
func (c *Client) listRequestedCopies(
	ctx context.Context, sources []string, sent request, onRead func(byteCount int), kinds ...requestKind,
) (copies []chain.OpenCopyFunc) {
	var failures sync.Map // It has the error of each unresponsive source.
	for _, kind := range kinds {
		sent := sent
		sent.kind = kind
		for _, source := range c.orderSources(sources) {
			copies = append(copies, func() (io.ReadCloser, error) {
				if failure, hasFailed := failures.Load(source); hasFailed {
					return nil, failure.(error)
				}
				opened, err := c.openRemoteCopy(ctx, source, sent, onRead)
				if err == nil {
					return opened, nil
				}
				failure := c.recordFailure(source, err)
				if _, isRefusal := errors.AsType[refusal](err); !isRefusal {
					failures.Store(source, failure)
				}
				return nil, failure
			})
		}
	}
	return copies
}

func (c *Client) openRemoteCopy(
	ctx context.Context, source string, sent request, onRead func(byteCount int),
) (*remoteCopy, error) {
	peer, err := c.dial(ctx, source)
	if err != nil {
		return nil, err
	}
	file, err := peer.requestFile(sent, onRead)
	if err != nil {
		peer.close()
		return nil, err
	}
	return &remoteCopy{client: c, source: source, stream: peer, file: file}, nil
}

// remoteCopy is a segment that is being downloaded.
type remoteCopy struct {
	client *Client
	source string
	stream *stream
	file   io.Reader
}

func (r *remoteCopy) Read(buffer []byte) (int, error) {
	count, err := r.file.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = r.client.recordFailure(r.source, err)
	}
	return count, err
}

func (r *remoteCopy) Close() error {
	r.stream.close()
	return nil
}

func (c *Client) fetchCatalogRecordFromAny(ctx context.Context, sources []string, id segmentID) (chain.Segment, error) {
	failures := fmt.Errorf("none of the %d source nodes provided the record", len(sources))
	for _, source := range c.orderSources(sources) {
		segment, err := c.fetchCatalogRecord(ctx, source, id)
		if err == nil {
			return segment, nil
		}
		failures = errors.Join(failures, err)
	}
	return chain.Segment{}, failures
}

func (c *Client) fetchCatalogRecord(ctx context.Context, source string, id segmentID) (chain.Segment, error) {
	peer, err := c.dial(ctx, source)
	if err != nil {
		return chain.Segment{}, c.recordFailure(source, err)
	}
	defer peer.close()
	response, err := peer.sendRequest(request{kind: requestCatalogRecord, segment: id}, peer.readTimeout)
	if err != nil {
		return chain.Segment{}, c.recordFailure(source, err)
	}
	segment := chain.ReadSegment(response)
	segment.Number, segment.Revision = id.number, chain.ReadRevision(response)
	return segment, response.Finish()
}

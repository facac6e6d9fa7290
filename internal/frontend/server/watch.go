package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"time"

	"google.golang.org/grpc/mem"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// watchPageSize also aligns the pages, so that watches that start apart come to share them.
	watchPageSize = 1024
	// watchPageInterval is the minimum time between the pages of a watch that has caught up.
	watchPageInterval = 5 * time.Millisecond
	// maxJoinedPageBytes limits a concatenation of pages.
	maxJoinedPageBytes = 512 << 10
	// watchHeartbeatInterval is the time between the empty pages of an idle watch.
	watchHeartbeatInterval = progressInterval
	// watchLeaderlessTimeout ends a watch that has caught up on a node that may be cut off from its company.
	watchLeaderlessTimeout = 3 * time.Second
	// maxWatchFilterBytes limits each filter, which a watch keeps without a charge and parses for each page.
	maxWatchFilterBytes = 1024
)

type sendFunc func(parts mem.BufferSlice, memory *admission.Reservation) error

// watcher is the state of one watch.
type watcher struct {
	api     *ledgerAPI
	request *nerovav1.WatchRequest
	isJSON  bool
	// send takes the data of pages, which it must not modify, and releases its memory once it is sent.
	send      sendFunc
	startTime time.Time
	cursor    viewCursor
	// keyDigest identifies the encryption keys before the present page.
	keyDigest ledger.Hash
	// filterDigest identifies the filters of request.
	filterDigest [sha256.Size]byte
}

// Watch implements nerovav1.LedgerServer.
func (a *ledgerAPI) Watch(request *nerovav1.WatchRequest, stream nerovav1.Ledger_WatchServer) error {
	send := func(parts mem.BufferSlice, memory *admission.Reservation) error {
		return stream.SendMsg(releaseWhenSent(stream.Context(), parts, memory))
	}
	return convertError(a.watchEntries(stream.Context(), request, false, send))
}

// watchEntries sends encoded pages until an error occurs. The first page is sent even if it is empty,
// so that the client learns its cursor.
func (a *ledgerAPI) watchEntries(
	ctx context.Context, request *nerovav1.WatchRequest, isJSON bool, send sendFunc,
) (err error) {
	release, err := getCall(ctx).policy.AdmitWatch(&getCall(ctx).ticket)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.lifetime, cancel)()
	w := &watcher{api: a, request: request, isJSON: isJSON, send: send, startTime: time.Now()}
	if w.cursor, err = a.startWatch(ctx, request); err == nil {
		w.filterDigest = sha256.Sum256(fmt.Appendf(nil, "%q", getChangeFilterTexts(request)))
	}
	for err == nil {
		err = w.sendNextPage(ctx)
	}
	if a.lifetime.Err() != nil {
		return errShuttingDown
	}
	return cmp.Or(context.Cause(ctx), err) // The cause may be the refusal of the credential.
}

func (a *ledgerAPI) startWatch(ctx context.Context, request *nerovav1.WatchRequest) (viewCursor, error) {
	if err := a.checkRead(ctx, request); err != nil {
		return viewCursor{}, err
	}
	for index, text := range getChangeFilterTexts(request) {
		if len(text) > maxWatchFilterBytes {
			return viewCursor{}, newInvalidArgument(changeFilterFields[index],
				fmt.Errorf("has %d bytes, limit %d", len(text), maxWatchFilterBytes))
		}
	}
	session, err := a.parseConsistency(
		(*nerovav1.GetRecordRequest)(nil),
		getMetadata(ctx, nerovav1.MinimumPositionHeader),
	)
	if err == nil {
		err = a.waitForConsistency(ctx, session)
	}
	if err != nil {
		return viewCursor{}, err
	}
	afterText := resolveAfterNow(a.service.GetReadProgress(), request.View, request.After)
	after, err := a.parseAfter(ctx, request.View, afterText)
	if err != nil {
		return viewCursor{}, err
	}
	if after != nil {
		isReached := func(progress *replica.Progress) bool { return progress.IsPositionDecided(after.Position) }
		if err := a.waitWhileConnected(ctx, isReached); err != nil {
			return viewCursor{}, err
		}
	}
	var cursor viewCursor
	err = a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		cursor, err = findCursor(query, request.View, after)
		return err
	})
	return cursor, err
}

// resolveAfterNow returns the last position of view if after is nerovav1.AfterNow, and after otherwise.
func resolveAfterNow(progress *replica.Progress, view nerovav1.View, after string) string {
	if after != nerovav1.AfterNow {
		return after
	}
	if isSharedView(view) {
		return progress.GetPosition(contract.Shared, progress.Applied.Size-1).String()
	}
	return formatEndPosition(progress)
}

// sendNextPage sends one page, and waits until the next is due.
func (w *watcher) sendNextPage(ctx context.Context) error {
	if err := w.api.checkRead(ctx, w.request); err != nil {
		return err
	}
	if err := w.api.service.CheckAvailable(); err != nil {
		return err
	}
	w.keyDigest = w.api.preparer.Opener.GetKeyDigest()
	page, err := w.getNextPage(ctx)
	if err != nil {
		return err
	}
	parts, last := w.takePages(page)
	byteCount := parts.Len()
	memory, err := getCall(ctx).beginResponse(ctx, byteCount)
	if err != nil {
		return err
	}
	if err := w.send(parts, memory); err != nil {
		return err
	}
	return w.waitForNextPage(ctx, last, byteCount)
}

// waitForNextPage waits for the watch's turn and, if sent ended the view, for an entry or the next heartbeat.
func (w *watcher) waitForNextPage(ctx context.Context, sent *encodedPage, sentBytes int) error {
	pacer := &w.api.watchPacer
	if sent.isAtEnd {
		time.Sleep(watchPageInterval - time.Since(sent.readTime))
	}
	if sent.isAtEnd && !w.cursor.hasNext(w.api.service.GetProgress()) {
		heartbeatContext, cancel := context.WithTimeout(ctx, watchHeartbeatInterval)
		defer cancel()
		leave, err := pacer.enterIdleQueue(heartbeatContext, &w.cursor)
		if err == nil {
			err = w.api.waitWhileConnected(heartbeatContext, w.cursor.hasNext)
			runtime.Gosched() // The next watch would inherit this goroutine's time slice.
			leave()
		}
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	if delay := pacer.reservePage(time.Now(), sentBytes); delay > 0 {
		timing.Sleep(ctx, delay)
	}
	return ctx.Err()
}

// takePages moves the cursor past first, and past the short pages after it that other watches have read. Their
// concatenation is one page in both encodings.
func (w *watcher) takePages(first *encodedPage) (parts mem.BufferSlice, last *encodedPage) {
	for next, byteCount := first, 0; ; {
		last, w.cursor = next, next.next
		parts, byteCount = append(parts, mem.SliceBuffer(last.data)), byteCount+len(last.data)
		next = w.api.watchPages.findPage(w.getPageKey(), w.startTime)
		if next == nil || !last.isAtEnd || !next.isAtEnd || byteCount+len(next.data) > maxJoinedPageBytes {
			return parts, last
		}
	}
}

// waitWhileConnected waits for a progress that satisfies isReached. It fails once the node has had no leader for
// watchLeaderlessTimeout, so that the client resumes on a node that gets the entries.
func (a *ledgerAPI) waitWhileConnected(ctx context.Context, isReached func(*replica.Progress) bool) error {
	for {
		err := a.service.GetView().CheckLeader(time.Now(), watchLeaderlessTimeout)
		if err != nil && !isReached(a.service.GetProgress()) {
			return err
		}
		pollContext, cancel := context.WithTimeout(ctx, watchLeaderlessTimeout/3)
		_, err = a.service.WaitForProgress(pollContext, isReached)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

func (w *watcher) getPageKey() pageKey {
	key := pageKey{
		view:               w.cursor.view,
		isTransactionsOnly: w.request.TransactionsOnly,
		includeRaw:         w.request.IncludeRaw,
		isJSON:             w.isJSON,
		offset:             w.cursor.offset,
		filterDigest:       w.filterDigest,
		keyDigest:          w.keyDigest,
	}
	if !isSharedView(key.view) {
		key.privateIndex = w.cursor.privateIndex
	}
	if key.view != nerovav1.View_PRIVATE {
		key.sharedIndex = w.cursor.sharedIndex
	}
	return key
}

// getNextPage returns the page after the cursor, from the cache if another watch has read it.
func (w *watcher) getNextPage(ctx context.Context) (*encodedPage, error) {
	current := getCall(ctx)
	cache, key := &w.api.watchPages, w.getPageKey()
	if page := cache.findPage(key, w.startTime); page != nil {
		return page, current.reserveResponse(ctx, current.policy.Memory.Pages, len(page.data)+callOverheadBytes)
	}
	release, err := w.api.processors.WatchPages.AcquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := current.reservePage(ctx); err != nil {
		return nil, err
	}
	if page := cache.findPage(key, w.startTime); page != nil {
		return page, nil
	}
	page, err := w.readNextPage(ctx)
	if err != nil || page.next == w.cursor {
		return page, err
	}
	cache.addPage(key, page, w.startTime)
	// Of two pages that were read at once, both watches take the first.
	return cmp.Or(cache.findPage(key, w.startTime), page), nil
}

func (w *watcher) readNextPage(ctx context.Context) (*encodedPage, error) {
	encoded := &encodedPage{next: w.cursor, readTime: time.Now()}
	var page *nerovav1.EntryPage
	err := w.api.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		page, err = w.api.readViewPage(w.api.newDescriber(query), &encoded.next, w.request, watchPageSize, true)
		return err
	})
	if err == nil {
		err = getCall(ctx).reserveJSON(ctx, page)
	}
	if err != nil {
		return nil, err
	}
	encoded.isAtEnd = page.AtEnd
	if !w.isJSON {
		buffers, err := encodeResponse(page)
		defer buffers.Free()
		encoded.data = buffers.Materialize()
		return encoded, err
	}
	var lines bytes.Buffer
	for _, entry := range page.Entries {
		if err := apijson.WriteLine(&lines, entry); err != nil {
			return nil, err
		}
	}
	encoded.data = lines.Bytes()
	return encoded, nil
}

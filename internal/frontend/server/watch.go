package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// watchPageSize also aligns the pages, so that watches that start apart come to share them.
	watchPageSize = 1024
	// watchPageInterval is the minimum time between the pages of a watch that has caught up.
	watchPageInterval = 5 * time.Millisecond
	// watchHeartbeatInterval is the time between the empty pages of an idle watch.
	watchHeartbeatInterval = 15 * time.Second
)

// watcher is the state of one watch.
type watcher struct {
	api     *ledgerAPI
	request *nerovav1.WatchRequest
	isJSON  bool
	// send takes encodedPage.data, which it must not modify.
	send      func(data []byte) error
	startTime time.Time
	cursor    viewCursor
}

// Watch implements nerovav1.LedgerServer.
func (a *ledgerAPI) Watch(request *nerovav1.WatchRequest, stream nerovav1.Ledger_WatchServer) error {
	return convertError(a.watchEntries(stream.Context(), request, false, func(data []byte) error {
		// Unknown fields are sent as they are, so the client decodes the page in data.
		page := &nerovav1.EntryPage{}
		page.ProtoReflect().SetUnknown(data)
		return stream.Send(page)
	}))
}

// watchEntries sends encoded pages until an error occurs. The first page is sent even if it is empty,
// so that the client learns its cursor.
func (a *ledgerAPI) watchEntries(ctx context.Context, request *nerovav1.WatchRequest, isJSON bool, send func(data []byte) error) (err error) {
	if !a.watchSlots.TryAcquire(1) {
		return newOverloadError("watches", maxWatchCount)
	}
	defer a.watchSlots.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.lifetime, cancel)()
	w := &watcher{api: a, request: request, isJSON: isJSON, send: send, startTime: time.Now()}
	w.cursor, err = a.startWatch(ctx, request)
	for err == nil {
		err = w.sendNextPage(ctx)
	}
	if a.lifetime.Err() != nil {
		return errShuttingDown
	}
	return err
}

func (a *ledgerAPI) startWatch(ctx context.Context, request *nerovav1.WatchRequest) (viewCursor, error) {
	afterText := request.After
	if afterText == nerovav1.AfterNow {
		progress := a.service.GetProgress()
		if afterText = formatEndPosition(progress); request.View == nerovav1.View_SHARED {
			afterText = formatSharedPosition(progress.Applied.Size - 1)
		}
	}
	after, err := a.parseAfter(request.View, afterText)
	if err != nil {
		return viewCursor{}, err
	}
	var consistency service.Consistency
	if after != nil {
		consistency.MinimumPositions = []ledger.Position{*after}
	}
	var cursor viewCursor
	err = a.service.Query(ctx, consistency, func(query *replica.Query) (err error) {
		cursor, err = findCursor(query, request.View, after)
		return err
	})
	return cursor, err
}

// sendNextPage sends one page. At the end of the view, it then waits for an entry or the next heartbeat.
func (w *watcher) sendNextPage(ctx context.Context) error {
	if err := getCredential(ctx).checkLevel(token.LevelRead); err != nil {
		return err
	}
	if err := w.api.service.CheckAvailable(); err != nil {
		return err
	}
	page, err := w.getNextPage(ctx)
	if err != nil {
		return err
	}
	w.cursor = page.next
	if err := w.send(page.data); err != nil || !page.isAtEnd {
		return err
	}
	time.Sleep(watchPageInterval - time.Since(page.readTime))
	heartbeatContext, cancel := context.WithTimeout(ctx, watchHeartbeatInterval)
	defer cancel()
	if _, err := w.api.service.WaitForProgress(heartbeatContext, w.cursor.hasNext); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return ctx.Err()
}

func (w *watcher) getPageKey() pageKey {
	key := pageKey{view: w.cursor.view, isTransactionsOnly: w.request.TransactionsOnly, includeRaw: w.request.IncludeRaw, isJSON: w.isJSON}
	if key.view != nerovav1.View_SHARED {
		key.privateIndex = w.cursor.privateIndex
	}
	if key.view != nerovav1.View_PRIVATE {
		key.sharedIndex = w.cursor.sharedIndex
	}
	return key
}

// getNextPage returns the page after the cursor, from the cache if another watch has read it.
func (w *watcher) getNextPage(ctx context.Context) (*encodedPage, error) {
	cache, key := &w.api.watchPages, w.getPageKey()
	if page := cache.findPage(key, w.startTime); page != nil {
		return page, nil
	}
	release, err := w.api.watchWorkers.acquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if page := cache.findPage(key, w.startTime); page != nil {
		return page, nil
	}
	page, err := w.readNextPage(ctx)
	if err != nil || page.next == w.cursor {
		return page, err
	}
	cache.addPage(key, page)
	// Of two pages that were read at once, both watches take the first.
	return cmp.Or(cache.findPage(key, w.startTime), page), nil
}

func (w *watcher) readNextPage(ctx context.Context) (*encodedPage, error) {
	encoded := &encodedPage{next: w.cursor, readTime: time.Now()}
	var page *nerovav1.EntryPage
	err := w.api.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		page, err = encoded.next.readPage(query, w.request, watchPageSize, true)
		return err
	})
	if err != nil {
		return nil, err
	}
	if encoded.isAtEnd = page.AtEnd; !w.isJSON {
		encoded.data, err = page.MarshalVT()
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

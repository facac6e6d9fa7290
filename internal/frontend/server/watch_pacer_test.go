package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestWatchPacerDelaysOnlyPagesBeyondItsShareOfTheProcessors(t *testing.T) {
	var pacer watchPacer
	now := time.Unix(1_800_000_000, 0)
	require.Negative(t, pacer.reservePage(now, 0))
	for range 999 {
		pacer.reservePage(now, 0)
	}
	expected := time.Duration(float64(1000*watchPageCost)/admission.WatchSendShare.GetProcessorCount()) - maxWatchBurst
	require.InDelta(t, expected, pacer.reservePage(now, 0), float64(time.Microsecond))
	require.Negative(t, pacer.reservePage(now.Add(time.Second), 0))
}

func TestIdleWatchWaitsOnlyBehindThoseAtItsIndex(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var pacer watchPacer
		var enteredCount atomic.Int64
		for index, cursor := range []viewCursor{
			{view: nerovav1.View_PRIVATE, privateIndex: 6}, {view: nerovav1.View_PRIVATE, privateIndex: 5},
			{view: nerovav1.View_SHARED, privateIndex: 5, sharedIndex: 5},
		} {
			for range 10 {
				go func() {
					if _, err := pacer.enterIdleQueue(t.Context(), &cursor); err == nil {
						enteredCount.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.EqualValues(t, index+1, enteredCount.Load())
		}
	})
}

func TestWatchJoinsTheShortPagesThatOthersHaveRead(t *testing.T) {
	w := &watcher{api: &ledgerAPI{}, request: &nerovav1.WatchRequest{}}
	var pages []*encodedPage
	for _, position := range []string{"a:0", "a:1", "a:2"} {
		isAtEnd := position != "a:2"
		data, err := (&nerovav1.EntryPage{
			Entries: []*nerovav1.Entry{{Position: position}}, Cursor: position, AtEnd: isAtEnd,
		}).MarshalVT()
		require.NoError(t, err)
		page := &encodedPage{data, viewCursor{privateIndex: w.cursor.privateIndex + 1}, isAtEnd, time.Now()}
		w.api.watchPages.addPage(w.getPageKey(), page, w.startTime)
		pages, w.cursor = append(pages, page), page.next
	}
	parts, last := w.takePages(pages[0])
	require.Same(t, pages[1], last, "at_end must not cover a page that lacks it")
	require.Equal(t, pages[1].next, w.cursor)
	var joined nerovav1.EntryPage
	require.NoError(t, proto.Unmarshal(parts.Materialize(), &joined))
	require.Len(t, joined.Entries, 2)
	require.Equal(t, "a:1", joined.Cursor)
}

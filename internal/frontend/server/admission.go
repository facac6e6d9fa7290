package server

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/config/token"
)

const (
	// exemptHeaderBytes of each call are not charged, so that large headers cannot keep ordinary calls out.
	exemptHeaderBytes = 2 << 10
	// exemptAnonymousHeaderBytes cover the headers of a browser.
	exemptAnonymousHeaderBytes = 8 << 10
	// headerFieldBytes is charged for a header field besides its name and value.
	headerFieldBytes = 64
	// anonymousRequestBytes is charged for a request that is not a call, besides its headers.
	anonymousRequestBytes = 16 << 10
)

func countHeaderBytes(header map[string][]string) (byteCount int) {
	for name, values := range header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	return byteCount
}

// admitCall counts the call and charges its headers, which the transport keeps, until endCall. It does not wait.
func (c *call) admitCall(headerBytes int) (endCall func(), err error) {
	var headers *reservation
	if headerBytes > exemptHeaderBytes {
		if headers, err = c.budget.headers.tryReserve(headerBytes - exemptHeaderBytes); err != nil {
			return nil, err
		}
	}
	if err := c.connection.beginCall(); err != nil {
		headers.release()
		return nil, err
	}
	return func() {
		headers.release()
		c.connection.endCall()
	}, nil
}

// checkOpenCallCount returns an overload error if the node has over limit open calls, including c.
func (c *call) checkOpenCallCount(limit int) error {
	if c.connection == nil { // A page that another node has forwarded takes no slot.
		return nil
	}
	table := c.connection.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.callCount > limit {
		return newOverloadError("concurrent calls for a request that can wait for other companies", limit)
	}
	return nil
}

// checkSharedWriteSlot returns an overload error if the node has no room for an ordinary shared write or an import.
func (c *call) checkSharedWriteSlot() error {
	if err := c.checkOpenCallCount(sharedWriteCallLimit); err != nil || c.connection == nil {
		return err
	}
	table := c.connection.table
	if limit := min(cancelledWriteLimit, cap(table.slots)/2); table.cancelledWriteCount.Load() > int64(limit) {
		return newOverloadError("pending writes of cancelled calls", limit)
	}
	if table.endedStreamWriteCount.Load() > endedStreamWriteLimit {
		return newOverloadError("pending writes of ended streams", endedStreamWriteLimit)
	}
	importCount, hasCancelledWrite := int(c.connection.importCount.Load()), table.cancelledWriteCount.Load() > 0
	if importCount == 0 && !hasCancelledWrite {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// A cancelled write of HTTP/1 keeps its connection slot, although the client has closed the connection.
	if limit := cap(table.slots) - cap(table.slots)/8; hasCancelledWrite && len(table.slots)-table.idle.Len() > limit {
		return newOverloadError("connections with an open or cancelled call", limit)
	}
	// callCount omits a cancelled import, so the sum is an upper bound of the running handlers.
	if importCount > 0 && c.connection.callCount+importCount > importConnectionCallLimit {
		return newOverloadError("concurrent calls of a connection with an import", importConnectionCallLimit)
	}
	return nil
}

// streamWriteCounter counts the pending writes of a Multiplex stream, against endedStreamWriteLimit once it has ended.
type streamWriteCounter struct {
	table *connectionTable
	// state is the count, plus endedStreamFlag after markEnded.
	state atomic.Int64
}

const endedStreamFlag = 1 << 62

func (c *streamWriteCounter) addWrites(delta int64) {
	if c.state.Add(delta) >= endedStreamFlag {
		c.table.endedStreamWriteCount.Add(delta)
	}
}

func (c *streamWriteCounter) markEnded() {
	c.table.endedStreamWriteCount.Add(c.state.Add(endedStreamFlag) - endedStreamFlag)
}

// waitForCancelledWrite counts a write against cancelledWriteLimit until it is done.
func (t *connectionTable) waitForCancelledWrite(done <-chan *submission) *submission {
	t.cancelledWriteCount.Add(1)
	defer t.cancelledWriteCount.Add(-1)
	return <-done
}

// checkSubmissionSlot applies checkSharedWriteSlot to a shared write. It counts a write wherever that waits: in the
// service, in the preparer, or behind an earlier attempt.
func (c *call) checkSubmissionSlot(list transactionList) error {
	refusal := c.checkSharedWriteSlot()
	if refusal == nil {
		return nil
	}
	first, _ := list.getTransaction(0) // encodeTransactions reports a transaction that cannot be decoded.
	switch first.GetOperation().(type) {
	case *nerovav1.Transaction_Propose, *nerovav1.Transaction_Approve, *nerovav1.Transaction_Withdraw:
		return c.checkOpenCallCount(sharedWaitCallLimit)
	}
	switch {
	case !first.IsShared():
		return nil
	case contract.IsControlContract(first.GetCall().GetContract()):
		return c.checkOpenCallCount(sharedWaitCallLimit)
	}
	return refusal
}

// refusalKey holds the error for which an HTTP request is not a call.
type refusalKey struct{}

// admitRequest charges each HTTP request, whatever its route. The context of handler has the call or the refusal.
func (s *Server) admitRequest(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(connectionKey{}).(*connection)
		started := &call{budget: s.budget, connection: socket, isJSON: true}
		started.credential = s.newCredential(request.Header.Get("Authorization"), request.TLS, socket)
		headerBytes := countHeaderBytes(request.Header) + len(request.Method) + len(request.Host) + len(request.RequestURI)
		if request.ProtoMajor == 1 && request.ContentLength != 0 && headerBytes > exemptAnonymousHeaderBytes {
			// After the handler, net/http would keep the headers without a charge until the rest of the body arrives.
			writer.Header().Set("Connection", "close")
			defer func() { _ = http.NewResponseController(writer).SetReadDeadline(time.Now()) }()
		}
		var endCall func()
		refusal := started.credential.checkLevel(token.LevelRead)
		if refusal == nil {
			endCall, refusal = started.admitCall(headerBytes)
		}
		if refusal != nil {
			request = request.WithContext(context.WithValue(request.Context(), refusalKey{}, refusal))
			s.serveAnonymous(handler, writer, request, headerBytes)
			return
		}
		defer endCall()
		ctx, revoke := context.WithCancelCause(context.WithValue(request.Context(), callKey{}, started))
		defer revoke(nil)
		handler.ServeHTTP(writer, request.WithContext(ctx))
		if request.ProtoMajor == 2 {
			defer started.endResponseOnRevocation(ctx, revoke, writer)()
			flushResponse(writer)
		}
	})
}

// serveAnonymous runs handler for a request that is not a call. One request of each connection is not charged unless
// its headers are large, so that no client can keep a health check out. If there is no memory for another, it resets
// the stream or closes the connection, because a refusal would wait for the client as well.
func (s *Server) serveAnonymous(
	handler http.Handler, writer http.ResponseWriter, request *http.Request, headerBytes int,
) {
	socket := request.Context().Value(connectionKey{}).(*connection)
	defer socket.anonymousCount.Add(-1)
	if socket.anonymousCount.Add(1) > 1 || headerBytes > exemptAnonymousHeaderBytes {
		reserved, err := s.budget.anonymous.tryReserve(anonymousRequestBytes + headerBytes)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer reserved.release()
		reserved.beginSending(socket)
	}
	handler.ServeHTTP(writer, request)
	if request.ProtoMajor == 2 {
		flushResponse(writer)
	}
}

// flushResponse waits until the client has room for the buffered end of a response. net/http would otherwise wait
// after the handler has returned, and keep the request without a charge.
func flushResponse(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).Flush() // A failure means that the client is gone.
}

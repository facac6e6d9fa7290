package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
)

const (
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

// admitCall counts the call, whose ticket describes it, until endCall. It does not wait.
func (c *call) admitCall(grant *token.Grant) error {
	c.ticket.Credential, c.ticket.IsAdmin = grant.Name, grant.IsAdmin()
	var connectionRefusal error
	if c.connection.addCalls(1) == 1 {
		connectionRefusal = c.connection.table.checkBusyCount(admission.ReservedConnectionDivisor)
	}
	err := c.policy.AdmitCall(&c.ticket, connectionRefusal)
	if err == nil && connectionRefusal != nil && !c.ticket.IsAdmin {
		divisor := admission.FirstCallConnectionDivisor
		if c.ticket.IsAmongFirstCalls() {
			divisor = admission.AdminConnectionDivisor
		}
		if err = c.connection.table.checkBusyCount(divisor); err != nil {
			c.ticket.Release()
		}
	}
	if err != nil {
		c.connection.addCalls(-1)
	}
	return err
}

func (c *call) endCall() {
	c.ticket.Release()
	c.connection.addCalls(-1)
}

// checkIdleTime fails once a gRPC call has waited for its client for timeout. It runs every credentialCheckInterval.
func (c *call) checkIdleTime(timeout time.Duration) error {
	if receivedBytes := c.connection.getStreamBytes(c.streamID); receivedBytes != c.checkedBytes || !c.ticket.IsIdle() {
		c.checkedBytes = receivedBytes
		c.idleTime.Store(0)
	}
	if c.idleTime.Add(int64(credentialCheckInterval)) > int64(timeout) {
		return status.Errorf(codes.Unavailable, "the stream was idle for %s; open a new one", timeout)
	}
	return nil
}

// checkSharedWait returns an overload error if the node has no room for a call that can wait for other companies.
func (c *call) checkSharedWait() error {
	if c.connection == nil || c.ticket.IsReserved() { // A page that another node has forwarded takes no slot.
		return nil
	}
	return admission.SharedWaitCalls.CheckUsage(c.policy.Calls.GetUsage())
}

// checkSharedWriteSlot returns an overload error if the node has no room for an ordinary shared write or an import.
func (c *call) checkSharedWriteSlot() error {
	policy, socket := c.policy, c.connection
	err := admission.SharedWriteCalls.CheckUsage(policy.Calls.GetUsage())
	if abandoned := policy.AbandonedWrites.GetUsage(); abandoned > 0 {
		// A cancelled write of HTTP/1 keeps its connection slot, although the client has closed the connection.
		err = cmp.Or(err, admission.AbandonedWrites.CheckUsage(abandoned),
			socket.table.checkBusyCount(admission.PrivateConnectionDivisor))
	}
	// callCount omits a cancelled import, so the sum is an upper bound of the running handlers.
	if importCount := socket.importCount.Load(); importCount > 0 {
		err = cmp.Or(err, admission.ImportHandlers.CheckUsage(int(socket.callCount.Load()+importCount)))
	}
	return err
}

// streamWriteCounter counts the pending writes of a Multiplex stream, which are abandoned once it has ended.
type streamWriteCounter struct {
	abandoned *admission.Counter
	// state is the count, plus endedStreamFlag after markEnded.
	state atomic.Int64
}

const endedStreamFlag = 1 << 62

func (c *streamWriteCounter) addWrites(delta int64) {
	if c.state.Add(delta) >= endedStreamFlag {
		c.abandoned.AddUsage(int(delta))
	}
}

func (c *streamWriteCounter) markEnded() {
	c.abandoned.AddUsage(int(c.state.Add(endedStreamFlag) - endedStreamFlag))
}

// waitForCancelledWrite counts a write as abandoned until it is done.
func waitForCancelledWrite(policy *admission.Policy, done <-chan *submission) *submission {
	policy.AbandonedWrites.AddUsage(admission.CancelledWriteWeight)
	defer policy.AbandonedWrites.AddUsage(-admission.CancelledWriteWeight)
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
		return c.checkSharedWait()
	}
	switch {
	case !first.IsShared():
		return nil
	case contract.IsControlContract(first.GetCall().GetContract()):
		return c.checkSharedWait()
	}
	return refusal
}

// refusalKey holds the refusedRequest of an HTTP request that is not a call.
type refusalKey struct{}

type refusedRequest struct {
	err    error
	access *callAccess
}

// admitRequest charges each HTTP request, whatever its route. The context of handler has the call or the refusal.
func (s *Server) admitRequest(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(connectionKey{}).(*connection)
		started := &call{policy: s.policy, connection: socket, isJSON: true}
		started.credential = s.newCredential(request.Header.Get("Authorization"), request.TLS, socket)
		headerBytes := countHeaderBytes(request.Header) + len(request.Method) + len(request.Host) + len(request.RequestURI)
		if request.ProtoMajor == 1 && request.ContentLength != 0 && headerBytes > exemptAnonymousHeaderBytes {
			// After the handler, net/http would keep the headers without a charge until the rest of the body arrives.
			writer.Header().Set("Connection", "close")
			defer func() { _ = http.NewResponseController(writer).SetReadDeadline(time.Now()) }()
		}
		grant, refusal := started.waitForGrant(request.Context(), headerBytes)
		started.access = callAccess{log: s.options.AccessLog, isDescribed: !strings.HasPrefix(request.URL.Path, "/v1/")}
		started.access.Entry = accesslog.Entry{
			Subject: grant.Name, RemoteAddress: request.RemoteAddr, Operation: copyText(request.Method),
			Resource: copyText(request.URL.Path), IsRefusal: refusal != nil,
		}
		refusal = cmp.Or(refusal, s.checkCompany(request.Header.Get(nerovav1.HTTPCompanyHeader)))
		if started.ticket.HeaderBytes = headerBytes; refusal == nil {
			refusal = started.admitCall(grant)
		}
		if refusal != nil {
			refused := refusedRequest{refusal, &started.access}
			request = request.WithContext(context.WithValue(request.Context(), refusalKey{}, refused))
			s.serveAnonymous(handler, writer, request, headerBytes)
			return
		}
		defer started.endCall()
		if request.ContentLength == 0 {
			started.ticket.MarkBusy()
		}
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
		reserved, err := s.policy.Memory.Anonymous.TryReserve(anonymousRequestBytes + headerBytes)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer reserved.Release()
		reserved.BeginSending(socket)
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

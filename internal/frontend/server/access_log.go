package server

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
)

// maxLoggedTextBytes is at least the size of any valid key.
const maxLoggedTextBytes = 1024

// resourceFields are the fields that can name the resource of a request, in order of preference.
var resourceFields = []protoreflect.Name{
	"contract", "key", "container", "prefix", "position", "request_id", "file_name", "name", "view", "company",
}

// containerFilterFields are the fields of a ListContainersRequest that select containers.
var containerFilterFields = []protoreflect.Name{
	"holder", "offered_to", "requested", "on_hold", "owner", "state", "location", "facility", "vessel", "voyage",
	"held_longer_than", "in_yard_longer_than",
}

// callAccess is what the access log records of a call.
type callAccess struct {
	log *accesslog.Log
	accesslog.Entry
	// isDescribed means that Operation and Resource are final, and isLogged that the call's transactions replace it.
	isDescribed, isLogged bool
}

// copyText returns a bounded copy of text, which may alias a request's buffer.
func copyText(text string) string { return strings.Clone(text[:min(len(text), maxLoggedTextBytes)]) }

func getErrorCode(err error) codes.Code { return status.Code(convertError(err)) }

func isRefusal(outcome codes.Code) bool {
	return outcome == codes.Unauthenticated || outcome == codes.PermissionDenied
}

// describeRequest takes the operation and the resource from the call's first request, and reports whether this is it.
func (a *callAccess) describeRequest(request any) bool {
	if a.isDescribed {
		return false
	}
	a.isDescribed = true
	message := request.(proto.Message).ProtoReflect()
	a.Operation, a.Resource = strings.TrimSuffix(string(message.Descriptor().Name()), "Request"), ""
	if !a.log.HasFile() && !a.IsAdministrative {
		return true
	}
	if _, isContainerList := request.(*nerovav1.ListContainersRequest); isContainerList {
		a.Resource = formatContainerFilters(message)
		return true
	}
	for _, name := range resourceFields {
		switch field := message.Descriptor().Fields().ByName(name); {
		case field == nil || a.Resource != "":
		case field.Kind() == protoreflect.StringKind:
			a.Resource = copyText(message.Get(field).String())
		case field.Kind() == protoreflect.EnumKind:
			a.Resource = strings.ToLower(nerovav1.View(message.Get(field).Enum()).String())
		}
	}
	if filtered, hasFilters := request.(changeRequest); hasFilters {
		a.Resource += formatChangeFilters(filtered)
	}
	if state, isState := request.(*nerovav1.GetStateRequest); isState {
		a.Resource += "?" + formatFilters(map[string]string{"key": string(state.Key)})
	}
	return true
}

// formatChangeFilters returns "?" and the filters of request, or "". It omits the container, which is the resource.
func formatChangeFilters(request changeRequest) string {
	filters := map[string]string{}
	for index, text := range getChangeFilterTexts(request) {
		if name := changeFilterFields[index]; text != "" && name != "container" {
			filters[name] = text
		}
	}
	if len(filters) == 0 {
		return ""
	}
	return "?" + formatFilters(filters)
}

func formatContainerFilters(request protoreflect.Message) string {
	filters := map[string]string{}
	for _, name := range containerFilterFields {
		if field := request.Descriptor().Fields().ByName(name); request.Has(field) {
			filters[string(name)] = request.Get(field).String()
		}
	}
	return formatFilters(filters)
}

// formatFilters bounds each value separately, so that a long one cannot displace another filter.
func formatFilters(filters map[string]string) string {
	values := url.Values{}
	for name, value := range filters {
		values.Set(name, copyText(value))
	}
	return values.Encode()
}

// describeFeedQuery appends the filters of a DCSA query to the call's resource, and runs handler.
func describeFeedQuery(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if access := &getCall(request.Context()).access; access.log.HasFile() {
			if filters := dcsa.ListFilters(request.URL.Query()); len(filters) > 0 {
				access.Resource += "?" + formatFilters(filters)
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

// logStart records a call that can outlast the node's process.
func (a *callAccess) logStart() {
	if entry := a.Entry; a.log.HasFile() {
		entry.Outcome = "STARTED"
		a.log.AddEntries(entry)
	}
}

// logCall records the end of the call.
func (a *callAccess) logCall(outcome codes.Code) {
	entry := a.Entry
	entry.IsRefusal = entry.IsRefusal || isRefusal(outcome)
	if !a.isLogged && (a.log.HasFile() || entry.IsAdministrative || entry.IsRefusal) {
		entry.Outcome = code.Code_name[int32(outcome)]
		a.log.AddEntries(entry)
	}
}

// logMultiplexedCall records a read of a stream, or a write that was refused before its transactions were decoded.
func (a *callAccess) logMultiplexedCall(call *nerovav1.Call, outcome codes.Code) {
	if !a.log.HasFile() && !isRefusal(outcome) {
		return
	}
	access := callAccess{log: a.log, Entry: a.Entry}
	if submit := call.GetSubmit(); submit != nil {
		access.describeRequest(submit)
	}
	access.describeRequest(getReadRequest(call))
	access.logCall(outcome)
}

// writeAccess lists each record, container or change that a write request names.
type writeAccess struct {
	log *accesslog.Log
	// common has the fields that all entries share.
	common accesslog.Entry
	// resources encodes the transaction's index, IsAdministrative, Operation and Resource of each entry. A request can
	// have a million, and an accesslog.Entry is many times as large as its clause.
	resources []byte
}

func (a *callAccess) describeWrite(requestID string, list transactionList) *writeAccess {
	count := min(list.getCount(), nerovav1.MaxTransactionCount)
	write := &writeAccess{log: a.log}
	write.common = accesslog.Entry{Subject: a.Subject, RemoteAddress: a.RemoteAddress, RequestID: copyText(requestID)}
	for index := range max(count, 1) {
		var transaction *nerovav1.Transaction
		if index < count {
			transaction, _ = list.getTransaction(index) // The outcome shows that one cannot be decoded.
		}
		isAdministrative := contract.IsControlContract(getContractName(transaction))
		visitResources(transaction, func(operation, resource string) {
			encoded := codec.AppendBool(codec.AppendUint(write.resources, uint64(index)), isAdministrative)
			encoded = codec.AppendString(encoded, operation)
			write.resources = codec.AppendString(encoded, resource[:min(len(resource), maxLoggedTextBytes)])
		})
	}
	return write
}

// countBytes returns the memory that w holds until the write ends, which is 0 if w is nil.
func (w *writeAccess) countBytes() int {
	if w == nil {
		return 0
	}
	return cap(w.resources)
}

// visitResources calls visit at least once, with what transaction writes.
func visitResources(transaction *nerovav1.Transaction, visit func(operation, resource string)) {
	update := transaction.GetUpdate()
	for _, put := range update.GetPuts() {
		visit("put", put.GetKey())
	}
	for _, deletion := range update.GetDeletes() {
		visit("delete", deletion.GetKey())
	}
	for _, increment := range update.GetIncrements() {
		visit("increment", increment.GetKey())
	}
	if put := transaction.GetPut(); put != nil {
		visit("put", put.Key)
	} else if operation, arguments := transaction.GetCustody(); arguments != nil {
		visit(operation, cmp.Or(arguments.Container, arguments.Company)) // An agreement has no container.
	} else if len(update.GetPuts())+len(update.GetDeletes())+len(update.GetIncrements()) == 0 {
		visit(cmp.Or(transaction.GetOperationName(), "Submit"), cmp.Or(transaction.GetDelete().GetKey(),
			transaction.GetIncrement().GetKey(), transaction.GetCall().GetContract()))
	}
}

// logOutcomes does nothing if w is nil. The apply goroutine may call it.
func (w *writeAccess) logOutcomes(response service.Response, err error) {
	if w == nil {
		return
	}
	errorCode := getErrorCode(err)
	entries := make([]accesslog.Entry, 0, 16)
	for reader := codec.NewReader(w.resources); reader.Len() > 0; {
		entry, index := w.common, int(reader.ReadUint())
		entry.IsAdministrative, entry.Operation, entry.Resource = reader.ReadBool(), reader.ReadString(), reader.ReadString()
		switch {
		case err != nil:
			entry.Outcome, entry.IsRefusal = code.Code_name[int32(errorCode)], isRefusal(errorCode)
		case response.IsPending || index >= len(response.Outcomes):
			entry.Outcome = "PENDING"
		case response.Outcomes[index].IsCommitted():
			entry.Outcome = "COMMITTED"
		default:
			entry.Outcome = "REJECTED"
		}
		if entries = append(entries, entry); len(entries) == cap(entries) || reader.Len() == 0 {
			w.log.AddEntries(entries...)
			entries = entries[:0]
		}
	}
}

// outcomeWriter keeps the outcome of an HTTP request.
type outcomeWriter struct {
	http.ResponseWriter
	outcome codes.Code
}

// recordOutcome makes err the outcome of the call, if writer belongs to one.
func recordOutcome(writer http.ResponseWriter, err error) {
	if recorder, isRecorder := writer.(*outcomeWriter); isRecorder {
		recorder.outcome = getErrorCode(err)
	}
}

// httpOutcomes is for the handlers that do not use writeHTTPError.
var httpOutcomes = map[int]codes.Code{
	http.StatusBadRequest: codes.InvalidArgument, http.StatusUnauthorized: codes.Unauthenticated,
	http.StatusForbidden: codes.PermissionDenied, http.StatusNotFound: codes.NotFound,
	http.StatusTooManyRequests: codes.ResourceExhausted, http.StatusServiceUnavailable: codes.Unavailable,
}

func (w *outcomeWriter) WriteHeader(statusCode int) {
	if statusCode >= http.StatusBadRequest {
		w.outcome = cmp.Or(w.outcome, httpOutcomes[statusCode], codes.Unknown)
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap is for http.ResponseController.
func (w *outcomeWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/frontend/console"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
	"github.com/nerova-freight/ledger/ledger"
)

const jsonContentType = "application/json"

// installQueryParser sets grpc-gateway's parser, which is one global variable.
var installQueryParser = sync.OnceFunc(func() { runtime.SetQueryParameterParser(strictQueryParser{})(nil) })

func (s *Server) addHTTPRoutes() error {
	installQueryParser()
	gateway := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{}),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllCharacters),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithIncomingHeaderMatcher(func(name string) (string, bool) {
			return name, strings.EqualFold(name, nerovav1.MinimumPositionHeader)
		}),
		runtime.WithOutgoingHeaderMatcher(
			func(name string) (string, bool) { return name, name == nerovav1.PositionHeader },
		),
		runtime.WithForwardResponseOption(setPendingStatusCode),
		runtime.WithErrorHandler(
			func(
				ctx context.Context, _ *runtime.ServeMux, _ runtime.Marshaler,
				writer http.ResponseWriter, request *http.Request, err error,
			) {
				// NOT_FOUND can show a deletion, which the client's later reads must include.
				returned, _ := runtime.ServerMetadataFromContext(ctx)
				for _, position := range returned.HeaderMD[nerovav1.PositionHeader] {
					writer.Header().Set(nerovav1.PositionHeader, position)
				}
				writeHTTPError(writer, request, err)
			},
		),
		runtime.WithRoutingErrorHandler(
			func(
				_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler,
				writer http.ResponseWriter, request *http.Request, statusCode int,
			) {
				if statusCode == http.StatusMethodNotAllowed {
					writeHTTPError(writer, request, status.Errorf(codes.NotFound, "no route for %s %.200s; "+
						"every write is POST /v1/submit or /v1/import, and every read is a GET",
						request.Method, request.URL.Path))
					return
				}
				writeHTTPError(
					writer,
					request,
					status.Errorf(
						codes.NotFound,
						"no route for %s %.200s; /openapi.json lists the routes",
						request.Method,
						request.URL.Path,
					),
				)
			},
		),
	)
	if err := nerovav1.RegisterLedgerHandlerServer(context.Background(), gateway, s.api); err != nil {
		return err
	}
	s.gateway = s.authenticateRequest(s.api.addNodeHeaders(limitMemory(checkParameters(gateway))))
	s.httpRoutes.Handle("/v1/", s.gateway)
	// The gateway cannot call a streaming method in the same process.
	s.httpRoutes.Handle("GET /v1/watch", s.authenticateRequest(checkParameters(http.HandlerFunc(s.serveWatch))))
	// The console's files hold no data; its requests carry the token that the user enters.
	s.Handle("GET "+console.Path, 0, console.NewHandler())
	s.Handle("GET /{$}", 0, http.RedirectHandler(console.Path, http.StatusFound))
	s.Handle("GET /openapi.json", 0, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", jsonContentType)
		_, _ = writer.Write(nerovav1.OpenAPI) // A failed write means that the client is gone.
	}))
	return nil
}

func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if freeTextRoutePattern.MatchString(request.URL.Path) {
		// http.ServeMux would redirect a key that contains "//" or "..".
		s.gateway.ServeHTTP(writer, request)
		return
	}
	if strings.HasPrefix(request.URL.Path, "/v1/containers/") && request.URL.RawPath != "" {
		// The gateway would split the path at an escaped slash, which a container number ignores.
		if path, err := url.PathUnescape(escapedSlashRemover.Replace(request.URL.RawPath)); err == nil {
			request = request.Clone(request.Context())
			request.URL.Path, request.URL.RawPath = path, ""
		}
	}
	s.httpRoutes.ServeHTTP(writer, request)
}

// freeTextRoutePattern matches the routes whose path ends in a record key or a request id.
var freeTextRoutePattern = regexp.MustCompile(`^/v1/(records|record-versions|requests)/`)

var escapedSlashRemover = strings.NewReplacer("%2F", "", "%2f", "")

// checkParameters refuses what grpc-gateway would drop silently: the query of a POST, such as a
// request_id, or of a request without fields, and a minimum position header that is repeated or not ASCII.
// It puts that header in the context, for a handler that is not the gateway.
func checkParameters(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		position := strings.Join(request.Header.Values(nerovav1.MinimumPositionHeader), ",")
		err := cmp.Or(findParameterError(request.URL, position), findTimeoutError(request))
		if body, hasBody := request.Body.(*receivedBody); hasBody && request.URL.Path == "/v1/submit" {
			err = checkFinalAttempt(body.unread, err)
		} else if strings.HasPrefix(request.URL.Path, "/v1/requests/") {
			err = checkLookupAttempt(request.URL.RawQuery, err)
		}
		if err != nil {
			writeHTTPError(writer, request, err)
			return
		}
		if position != "" {
			request = request.WithContext(
				metadata.NewIncomingContext(request.Context(), metadata.Pairs(nerovav1.MinimumPositionHeader, position)),
			)
		}
		handler.ServeHTTP(writer, request)
	})
}

func findParameterError(target *url.URL, minimumPosition string) error {
	switch {
	case target.Path == "/v1/submit" && target.RawQuery != "":
		return status.Error(codes.InvalidArgument,
			"POST /v1/submit takes no query parameters; put request_id and timeout_ms in the JSON body")
	case target.Path == "/v1/status" && target.RawQuery != "":
		return status.Error(codes.InvalidArgument, "GET /v1/status takes no query parameters")
	case minimumPosition != "":
		if _, err := ledger.ParsePosition(minimumPosition); err != nil {
			return newInvalidArgument(nerovav1.MinimumPositionHeader, err)
		}
	}
	return nil
}

// findTimeoutError returns the error that the gateway has for the Grpc-Timeout header of request.
func findTimeoutError(request *http.Request) error {
	if request.Header.Get("Grpc-Timeout") == "" {
		return nil
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	_, err := runtime.AnnotateIncomingContext(ctx, runtime.NewServeMux(), request, "")
	return err
}

// parseQuery sets the fields of message as the gateway does.
func parseQuery(rawQuery string, message proto.Message) error {
	values, err := url.ParseQuery(rawQuery)
	if err == nil {
		err = strictQueryParser{}.Parse(message, values, utilities.NewDoubleArray(nil))
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

func setPendingStatusCode(_ context.Context, writer http.ResponseWriter, message proto.Message) error {
	if response, isSubmit := message.(*nerovav1.SubmitResponse); isSubmit &&
		response.Status == nerovav1.Status_PENDING {
		writer.WriteHeader(http.StatusAccepted)
	}
	return nil
}

func writeHTTPError(writer http.ResponseWriter, request *http.Request, err error) {
	described := describeError(err)
	recordOutcome(writer, err)
	statusCode := runtime.HTTPStatusFromCode(codes.Code(described.Code))
	switch codes.Code(described.Code) {
	case codes.Unauthenticated:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case codes.Unavailable, codes.ResourceExhausted:
		writer.Header().Set("Retry-After", "1")
	case codes.Unimplemented:
		statusCode = http.StatusBadRequest // 501 would refer to the method.
	default:
	}
	if strings.HasPrefix(request.URL.Path, dcsa.PathPrefix) {
		dcsa.WriteError(writer, request, status.New(codes.Code(described.Code), described.Message))
		return
	}
	writer.Header().Set("Content-Type", jsonContentType)
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(append(apijson.Marshal(described), '\n')) // A failed write means that the client is gone.
}

// serveWatch streams entries as JSON Lines. An empty line is a heartbeat, and an error after the
// first line is a last line of the form {"error": ...}.
func (s *Server) serveWatch(writer http.ResponseWriter, request *http.Request) {
	watchRequest := &nerovav1.WatchRequest{}
	err := parseQuery(request.URL.RawQuery, watchRequest)
	if err != nil {
		writeHTTPError(writer, request, err)
		return
	}
	controller, isStarted := http.NewResponseController(writer), false
	send := func(lines mem.BufferSlice, memory *admission.Reservation) error {
		defer memory.Release()
		if lines.Len() == 0 && isStarted {
			lines = mem.BufferSlice{mem.SliceBuffer("\n")}
		}
		if !isStarted {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			isStarted = true
		}
		_ = controller.SetWriteDeadline(time.Now().Add(httpTransferTimeout)) // The write reports a closed connection.
		for _, part := range lines {
			if _, err := writer.Write(part.ReadOnlyData()); err != nil {
				return err
			}
		}
		return controller.Flush()
	}
	err = s.api.watchEntries(request.Context(), watchRequest, true, send)
	if !isStarted {
		writeHTTPError(writer, request, err)
		return
	}
	recordOutcome(writer, err)
	_, _ = fmt.Fprintf(writer, "{\"error\":%s}\n", apijson.Marshal(describeError(err)))
}

// unescapedPlusPattern matches a time whose offset had a literal +, which a query decodes as a space.
var unescapedPlusPattern = regexp.MustCompile(`(\d:\d\d(?:\.\d+)?) (\d\d:?\d\d)$`)

// strictQueryParser refuses an unknown query parameter, which the default parser ignores: a misspelled
// linearizable=true must not weaken a read silently.
type strictQueryParser struct{}

func (strictQueryParser) Parse(message proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	fields := message.ProtoReflect().Descriptor().Fields()
	for name, texts := range values {
		field := fields.ByName(protoreflect.Name(name))
		if field == nil {
			field = fields.ByJSONName(name)
		}
		if field == nil {
			return fmt.Errorf("unknown query parameter %.80q, expected one of %s", name, apijson.ListFieldNames(fields))
		}
		if field.Enum() != nil {
			texts[0] = strings.ToUpper(texts[0])
		}
		if field.Message() != nil && field.Message().FullName() == "google.protobuf.Timestamp" {
			parsed, err := timetext.ParseWithOffset(unescapedPlusPattern.ReplaceAllString(texts[0], "$1+$2"))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			texts[0] = parsed.Format(time.RFC3339Nano)
		}
	}
	return (&runtime.DefaultQueryParser{}).Parse(message, values, filter)
}

// jsonMarshaler adapts package apijson to grpc-gateway.
type jsonMarshaler struct{}

func (jsonMarshaler) ContentType(any) string { return jsonContentType }

func (jsonMarshaler) Marshal(value any) ([]byte, error) {
	switch message := value.(type) {
	case *nerovav1.Receipt:
		return message.Document, nil
	case proto.Message:
		return append(apijson.Marshal(message), '\n'), nil
	}
	return json.Marshal(value)
}

func (jsonMarshaler) Unmarshal(data []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("cannot decode into %T: not a Protobuf message", value)
	}
	return apijson.Unmarshal(data, message)
}

func (m jsonMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(value any) error {
		data, err := io.ReadAll(reader)
		if err != nil {
			return err
		}
		return m.Unmarshal(data, value)
	})
}

func (m jsonMarshaler) NewEncoder(writer io.Writer) runtime.Encoder {
	return runtime.EncoderFunc(func(value any) error {
		data, err := m.Marshal(value)
		if err == nil {
			_, err = writer.Write(data)
		}
		return err
	})
}

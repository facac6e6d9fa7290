package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
)

// credential is what a client presented. A call checks it again for each message, and while it is idle.
type credential struct {
	tokens      *token.Store
	bearerToken string
	certificate *x509.Certificate
	// verifyCertificate fails unless the company's CAs vouch for certificate.
	verifyCertificate func() error
	// peerGrant, if set, is that of another node of the company.
	peerGrant *token.Grant
}

func (s *Server) newCredential(authorization string, state *tls.ConnectionState, socket *connection) credential {
	presented := credential{tokens: s.options.Tokens}
	if scheme, value, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "bearer") {
		presented.bearerToken = strings.TrimSpace(value)
	}
	if presented.bearerToken == "" && len(state.PeerCertificates) > 0 {
		presented.certificate = state.PeerCertificates[0]
		presented.verifyCertificate = func() error { return s.verifyCertificate(state, socket) }
	}
	return presented
}

// certificateCheck is the result of verifying a client certificate at a time.
type certificateCheck struct {
	time time.Time
	err  error
}

// verifyCertificate repeats the verification of a connection's certificate after credentialCheckInterval, because its
// CA can be retired while the connection is open.
func (s *Server) verifyCertificate(state *tls.ConnectionState, socket *connection) error {
	check := socket.certificateCheck.Load()
	if check == nil || time.Since(check.time) >= credentialCheckInterval {
		check = &certificateCheck{time.Now(), s.options.TLSConfig.VerifyConnection(*state)}
		socket.certificateCheck.Store(check)
	}
	return check.err
}

func getCredential(ctx context.Context) *credential { return &getCall(ctx).credential }

// getGrant returns a gRPC status error unless the credential grants level. Only the name is valid with an error.
func (c *credential) getGrant(level token.Level) (*token.Grant, error) {
	grant, err := c.findGrant(level)
	_, isKeyUnknown := errors.AsType[token.UnknownKeyError](err)
	switch {
	case err == nil && grant.Expiry != nil && !time.Now().Before(*grant.Expiry):
		err = status.Errorf(codes.Unauthenticated, "the credential %q expired at %s", grant.Name, grant.FormatExpiry())
	case err == nil:
		err = grant.CheckLevel(level)
	case status.Code(err) == codes.Unauthenticated:
	case isKeyUnknown:
		err = recodedError{err, codes.Unavailable}
	case c.tokens.Err() != nil || errors.Is(err, token.ErrNoIntactEntry):
		// The file may be half written, so the client tries another node. The cause is for known clients only.
		err = recodedError{token.ErrNoIntactEntry, codes.Unavailable}
	case !errors.Is(err, token.ErrDenied):
		err = recodedError{err, codes.Unauthenticated}
	}
	return &grant, convertError(err)
}

func (c *credential) findGrant(level token.Level) (grant token.Grant, err error) {
	var isKnown bool
	switch {
	case c.peerGrant != nil:
		return *c.peerGrant, nil
	case token.IsJWT(c.bearerToken):
		return c.tokens.CheckJWT(c.bearerToken, level)
	case c.bearerToken != "":
		grant, isKnown = c.tokens.CheckToken(c.bearerToken)
	case c.certificate == nil:
		return grant, status.Error(codes.Unauthenticated, `no credential: send the header "Authorization: Bearer TOKEN"`)
	case time.Now().After(c.certificate.NotAfter):
		return grant, status.Errorf(codes.Unauthenticated, "the client certificate expired at %s",
			c.certificate.NotAfter.Format(time.RFC3339))
	default:
		if err := c.verifyCertificate(); err != nil {
			return grant, status.Errorf(codes.Unauthenticated, "the client certificate is not valid: %v", err)
		}
		grant, isKnown = c.tokens.CheckCertificate(c.certificate)
	}
	if !isKnown {
		return grant, errors.New("the credential is unknown to this company, or revoked")
	}
	return grant, nil
}

// waitForGrant is getGrant for a new HTTP request with headerBytes, which waits for the keys of a JWT's issuer.
// A gRPC call cannot, because a tap handle must not block.
func (c *call) waitForGrant(ctx context.Context, headerBytes int) (*token.Grant, error) {
	// The first fetch may have started before the key was published.
	for fetchCount := 0; ; fetchCount++ {
		grant, err := c.credential.getGrant(token.LevelRead)
		unknown, isKeyUnknown := errors.AsType[token.UnknownKeyError](err)
		if !isKeyUnknown || fetchCount == 2 {
			return grant, err
		}
		reserved, reserveErr := c.policy.Memory.Anonymous.TryReserve(anonymousRequestBytes + headerBytes)
		if reserveErr != nil {
			return grant, err
		}
		select {
		case <-unknown.FetchDone:
		case <-ctx.Done():
		}
		reserved.Release()
	}
}

func (c *credential) checkLevel(level token.Level) error {
	_, err := c.getGrant(level)
	return err
}

func (c *credential) checkOperation(level token.Level, operation string) error {
	grant, err := c.getGrant(level)
	if err != nil {
		return err
	}
	return convertError(authorizeOperation(grant, operation))
}

// authenticateCall checks a gRPC call's credential, and returns a context that carries it. It is a tap
// handle, because an interceptor would run only after the request had been read and decoded.
func (s *Server) authenticateCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	remote, _ := peer.FromContext(ctx)
	socket, state := remote.Addr.(connectionAddress).connection, remote.AuthInfo.(credentials.TLSInfo).State
	started := &call{policy: s.policy, connection: socket}
	started.credential = s.newCredential(getMetadata(ctx, "authorization"), &state, socket)
	serviceName, methodName, _ := strings.Cut(strings.TrimPrefix(info.FullMethodName, "/"), "/")
	level := s.serviceLevels[serviceName]
	getGrant := func() (*token.Grant, error) {
		grant, err := started.credential.getGrant(level)
		if err == nil && level == token.LevelAdmin {
			err = convertError(authorizeOperation(grant, token.Administer))
		}
		return grant, err
	}
	grant, err := getGrant()
	started.access = callAccess{log: s.options.AccessLog, Entry: accesslog.Entry{
		Subject: grant.Name, RemoteAddress: remote.Addr.String(), Operation: copyText(methodName),
		IsAdministrative: level == token.LevelAdmin, IsRefusal: err != nil,
	}}
	if err = cmp.Or(err, s.checkCompany(getMetadata(ctx, nerovav1.CompanyHeader))); err == nil {
		started.ticket.HeaderBytes, started.ticket.IsStream = countHeaderBytes(info.Header), methodName == "Multiplex"
		err = started.admitCall(grant)
	}
	if err != nil {
		started.access.logCall(getErrorCode(err))
		return ctx, convertError(err)
	}
	if info.FullMethodName == nerovav1.Ledger_Submit_FullMethodName {
		started.gate, started.isAbandonable = s.policy.Processors.UnaryWrites, true
	}
	started.streamID = socket.openStream()
	started.streamReferences.Store(1)
	ctx = started.endOnRevocation(context.WithValue(ctx, callKey{}, started), func() error {
		_, err := getGrant()
		return cmp.Or(err, started.checkIdleTime(s.streamIdleTimeout))
	})
	context.AfterFunc(ctx, func() {
		started.releaseStream()
		started.endCall()
	})
	return ctx, nil
}

// checkCompany refuses a client that expects another company. An empty expectedCompany matches any.
func (s *Server) checkCompany(expectedCompany string) error {
	if expectedCompany == "" || expectedCompany == s.options.Company {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "the profile has company = %.64q, but node %s belongs to %s",
		expectedCompany, s.options.NodeName, s.options.Company)
}

func getMetadata(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

// authenticateRequest runs handler if admitRequest has made the request a call. A browser presents a client certificate
// by itself, also for a form on another site, so a cross-origin write needs a token.
func (s *Server) authenticateRequest(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(plainWriter http.ResponseWriter, request *http.Request) {
		if refused, isRefused := request.Context().Value(refusalKey{}).(refusedRequest); isRefused {
			refused.access.logCall(getErrorCode(refused.err))
			writeHTTPError(plainWriter, request, refused.err)
			return
		}
		started, writer := getCall(request.Context()), &outcomeWriter{ResponseWriter: plainWriter}
		defer func() { started.access.logCall(writer.outcome) }()
		if started.credential.bearerToken == "" && new(http.CrossOriginProtection).Check(request) != nil {
			writeHTTPError(
				writer,
				request,
				status.Error(codes.PermissionDenied, "a cross-origin request from a browser needs a bearer token"),
			)
			return
		}
		if request.URL.Path == "/v1/submit" {
			started.gate, started.isAbandonable = s.policy.Processors.UnaryWrites, request.ProtoMajor == 2
		}
		defer started.releaseRequest()
		defer started.releaseResponse()
		writer.Header().Set("Cache-Control", "no-store")
		ctx, revoke := context.WithCancelCause(request.Context())
		defer revoke(nil)
		if request.Method == http.MethodGet { // A write must report its outcome.
			defer started.endResponseOnRevocation(ctx, revoke, writer)()
		}
		handler.ServeHTTP(writer, request.WithContext(ctx))
	})
}

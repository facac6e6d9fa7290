package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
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
)

// credential is what a client presented. A stream checks it again for each message, so that a
// revocation ends the stream.
type credential struct {
	tokens      *token.Store
	bearerToken string
	certificate *x509.Certificate
}

type credentialKey struct{}

func (s *Server) newCredential(authorization string, connection *tls.ConnectionState) *credential {
	presented := &credential{tokens: s.options.Tokens}
	if scheme, value, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "bearer") {
		presented.bearerToken = strings.TrimSpace(value)
	}
	if connection != nil && len(connection.PeerCertificates) > 0 {
		presented.certificate = connection.PeerCertificates[0]
	}
	return presented
}

// getCredential returns the credential of an authenticated call, or nil.
func getCredential(ctx context.Context) *credential {
	presented, _ := ctx.Value(credentialKey{}).(*credential)
	return presented
}

// checkLevel returns a gRPC status error unless the credential grants level.
func (c *credential) checkLevel(level token.Level) error {
	var grant token.Grant
	var isKnown bool
	switch {
	case c == nil || c.bearerToken == "" && c.certificate == nil:
		return status.Error(codes.Unauthenticated, `no credential: send the header "Authorization: Bearer TOKEN"`)
	case c.bearerToken != "":
		grant, isKnown = c.tokens.CheckToken(c.bearerToken)
	case time.Now().After(c.certificate.NotAfter): // TLS checks this only in the handshake.
		return status.Errorf(codes.Unauthenticated, "the client certificate expired at %s", c.certificate.NotAfter.Format(time.RFC3339))
	default:
		grant, isKnown = c.tokens.CheckCertificate(c.certificate)
	}
	if !isKnown && c.tokens.Err() != nil {
		// The file may be half written, so the client tries another node. The cause is for known clients only.
		return status.Error(codes.Unavailable, "this node's tokens file is invalid, and has no intact entry for the credential")
	}
	if !isKnown {
		return status.Error(codes.Unauthenticated, "the credential is unknown to this company, or revoked")
	}
	if grant.Level < level {
		return status.Errorf(codes.PermissionDenied, "credential %q has level %s, and this call needs %s", grant.Name, grant.Level, level)
	}
	return nil
}

// authenticateCall checks a gRPC call's credential, and returns a context that carries it. It is a tap
// handle, because an interceptor would run only after the request had been read and decoded.
func (s *Server) authenticateCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	var connection *tls.ConnectionState
	if remote, hasPeer := peer.FromContext(ctx); hasPeer {
		if info, isTLS := remote.AuthInfo.(credentials.TLSInfo); isTLS {
			connection = &info.State
		}
	}
	presented := s.newCredential(getMetadata(ctx, "authorization"), connection)
	serviceName, _, _ := strings.Cut(strings.TrimPrefix(call.FullMethodName, "/"), "/")
	err := presented.checkLevel(s.serviceLevels[serviceName])
	if err == nil {
		err = s.checkCompany(getMetadata(ctx, nerovav1.CompanyHeader))
	}
	return context.WithValue(ctx, credentialKey{}, presented), err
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

// requireLevel authenticates the requests to handler. A browser presents a client certificate by itself,
// also for a form on another site, so a cross-origin write needs a token.
func (s *Server) requireLevel(level token.Level, handler http.Handler) http.Handler {
	if level == 0 {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		presented := s.newCredential(request.Header.Get("Authorization"), request.TLS)
		if err := presented.checkLevel(level); err != nil {
			writeHTTPError(writer, request, err)
			return
		}
		if presented.bearerToken == "" && new(http.CrossOriginProtection).Check(request) != nil {
			writeHTTPError(writer, request, status.Error(codes.PermissionDenied, "a cross-origin request from a browser needs a bearer token"))
			return
		}
		writer.Header().Set("Cache-Control", "no-store")
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), credentialKey{}, presented)))
	})
}

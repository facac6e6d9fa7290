// Package server serves a node's client API over gRPC and REST, with authentication and limits, on
// top of package service.
package server

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/containerindex"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/recentkeys"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/preparation"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

// Limits of a node's client listeners. Package admission has those that refuse a call.
const (
	maxStreamsPerConnection = 4096
	// maxReadRequestBytes is far above the size of any valid request without a list or a document.
	maxReadRequestBytes = 8 << 10
	// maxHeaderBytes bounds what is read before authentication. The default of gRPC is 16 MiB.
	maxHeaderBytes = 64 << 10

	// handshakeTimeout also bounds the arrival of headers.
	handshakeTimeout = 10 * time.Second
	// idleTimeout closes a connection with no call, and ends a gRPC call whose client sends nothing.
	idleTimeout = 2 * time.Minute
	// keepaliveTimeout closes a gRPC connection with a ping or other data that TCP has not acknowledged.
	keepaliveTimeout = 20 * time.Second
	// pingTimeout allows for a ping that waits behind a large response on a slow link.
	pingTimeout = 65 * time.Second
	// consistencyTimeout bounds a read's wait for its minimum position or read index.
	consistencyTimeout = 5 * time.Second
	// httpTransferTimeout bounds the upload of a request, and each write of a response.
	httpTransferTimeout = 2 * time.Minute
	shutdownTimeout     = 2 * time.Second
	// flowControlWindowBytes is static because gRPC's adaptive window sends a ping after most messages.
	flowControlWindowBytes = 4 << 20
)

// Options configure a Server.
type Options struct {
	Service  *service.Service
	Company  string
	NodeName string
	// Tokens and TLSConfig.VerifyConnection must not block, because a gRPC tap handle calls them.
	Tokens *token.Store
	// Genesis is the configuration of epoch 0.
	Genesis *consortium.Config
	// LoadEncryptionKeys is groupkey.Opener.LoadKeys.
	LoadEncryptionKeys func() []*ecdh.PrivateKey
	GetCommittedTable  prover.TableFunc
	// ContainerIndexDirectory and ContainerIndexBytes are the Directory and MemoryBytes of containerindex.Options.
	ContainerIndexDirectory string
	ContainerIndexBytes     int64
	// IsDiskFull is that of containerindex.Options.
	IsDiskFull func() bool
	// ReservePointRequest is snapshot.Committer.ReservePointRequest.
	ReservePointRequest func(interval time.Duration) bool
	// ListSigningKeys returns the signing keys that the node may use. It may be nil.
	ListSigningKeys func() []ed25519.PublicKey
	// TLSConfig supplies the node's certificate, and VerifyConnection for client certificates.
	TLSConfig *tls.Config
	// Budget, unless nil, paces the TLS handshakes and the container index.
	Budget *background.Budget
	// GetLeader returns the name of the company's leader, or "". It is called for each response frame,
	// so it must be cheap.
	GetLeader func() string
	// ListSlowNodes returns the nodes that clients should leave. It may be nil, and must be cheap too.
	ListSlowNodes func() []string
	// HasLeaderCapacity reports whether clients should write to the leader. It may be nil, and must be cheap too.
	HasLeaderCapacity func() bool
	// DialNode opens a stream of service to another node of the company.
	DialNode func(ctx context.Context, node, service string) (net.Conn, error)
	// WaitForCatchUp reports whether, within timeout, the company log has every shared entry that the company
	// acknowledged before a restore. It may be nil.
	WaitForCatchUp func(ctx context.Context, timeout time.Duration) bool
	// DescribeStaleness says why WaitForCatchUp would wait, or returns "". It is nil only if WaitForCatchUp is.
	DescribeStaleness func() string
	// CompleteStatus adds what the service does not know: the role, the proposer, the stall reason and
	// the companies' health. It may be nil.
	CompleteStatus func(context.Context, *nerovav1.NodeStatus)
	// ObserveRequest, if not nil, is called for each write request that the node answers. It must not
	// retain response.
	ObserveRequest func(scope contract.Scope, response *nerovav1.SubmitResponse, latency time.Duration)
	// ObserveRefusal, if not nil, is called for each write request that ends with an error.
	ObserveRefusal func(error)
	// AccessLog may be nil.
	AccessLog *accesslog.Log
	Logger    *slog.Logger
}

// Server is the gRPC and HTTP front end of one node.
type Server struct {
	options    Options
	grpcServer *grpc.Server
	// serviceLevels holds the access level that each gRPC service requires.
	serviceLevels     map[string]token.Level
	httpRoutes        *http.ServeMux
	gateway           http.Handler
	api               *ledgerAPI
	policy            *admission.Policy
	connections       *connectionTable
	handshakes        handshakeQueue
	streamIdleTimeout time.Duration
	stop              context.CancelFunc
}

// ledgerAPI implements the Ledger service.
type ledgerAPI struct {
	nerovav1.UnsafeLedgerServer
	options    Options
	service    *service.Service
	preparer   *preparation.Preparer
	containers *containerindex.Index
	summaries  custodyquery.SummaryCache
	// lifetime ends when the server starts to shut down.
	lifetime      context.Context
	processors    admission.Processors
	views         listViews
	watchPages    pageCache
	watchPacer    watchPacer
	recentKeys    *recentkeys.Tail
	pointRequests pointRequester
	latencies     [contract.Shared + 1]latencyRecorder
}

func newPreparer(lifetime context.Context, options Options, queue admission.ProcessorQueue) *preparation.Preparer {
	return &preparation.Preparer{
		Lifetime: lifetime, Queue: queue,
		Service: options.Service, HasVersion1History: !options.Genesis.HasRuleVersion(consortium.RuleVersion2),
		HasHistoryBeforeVersion3: !options.Genesis.HasRuleVersion(consortium.RuleVersion3),
		Opener: &groupkey.Opener{
			Consortium: options.Genesis.ComputeID(), Company: options.Company, LoadKeys: options.LoadEncryptionKeys,
		},
	}
}

// New returns a Server. More services and handlers can be added until Serve is called.
func New(options Options) (*Server, error) {
	lifetime, stop := context.WithCancel(context.Background())
	policy := admission.NewPolicy()
	server := &Server{
		options:       options,
		serviceLevels: map[string]token.Level{},
		httpRoutes:    http.NewServeMux(),
		policy:        policy,
		connections:   newConnectionTable(getConnectionLimit(), newReceiveBudget()),
		handshakes:    newHandshakeQueue(options.Budget),
		stop:          stop, streamIdleTimeout: idleTimeout,
		api: &ledgerAPI{
			options:    options,
			service:    options.Service,
			lifetime:   lifetime,
			preparer:   newPreparer(lifetime, options, policy.Processors.Preparations),
			processors: policy.Processors,
		},
	}
	server.api.containers = server.api.newContainerIndex()
	server.api.recentKeys = server.api.newRecentKeys()
	server.grpcServer = grpc.NewServer(
		grpc.Creds(meteredCredentials{credentials.NewTLS(server.newTLSConfig())}),
		grpc.ForceServerCodecV2(nerovav1.Codec{}),
		grpc.InTapHandle(server.authenticateCall),
		grpc.StreamInterceptor(wrapStream),
		grpc.MaxRecvMsgSize(nerovav1.MaxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(flowControlWindowBytes),
		grpc.StaticConnWindowSize(2*flowControlWindowBytes),
		grpc.ReadBufferSize(0), // TLS buffers already, and connection.openStream depends on this.
		grpc.KeepaliveParams(keepalive.ServerParameters{
			Time: progressInterval, Timeout: pingTimeout, MaxConnectionIdle: idleTimeout,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	server.RegisterService(&nerovav1.Ledger_ServiceDesc, server.api, token.LevelRead)
	server.addImportRoute()
	if err := server.addHTTPRoutes(); err != nil {
		stop()
		return nil, err
	}
	return server, nil
}

// RunReplication runs the background tasks of preparation.Preparer until Serve ends.
func (s *Server) RunReplication() error {
	var tasks sync.WaitGroup
	tasks.Go(s.api.preparer.RunReplication)
	tasks.Go(func() { s.api.preparer.RunDisclosures(s.options.Logger) })
	tasks.Go(s.api.preparer.MonitorDisclosures)
	tasks.Wait()
	return nil
}

// RegisterService adds a gRPC service whose methods all require level.
func (s *Server) RegisterService(description *grpc.ServiceDesc, implementation any, level token.Level) {
	s.serviceLevels[description.ServiceName] = level
	s.grpcServer.RegisterService(wrapMethods(*description), implementation)
}

// Handle adds an HTTP handler for an http.ServeMux pattern. It requires level, and the operation that covers
// all of that level; the zero level needs no credential.
func (s *Server) Handle(pattern string, level token.Level, handler http.Handler) {
	operation := token.ReadAll
	if level == token.LevelAdmin {
		operation = token.Administer
	}
	s.HandleOperation(pattern, level, operation, handler)
}

// HandleOperation is Handle for a handler that a scoped credential may use with operation.
func (s *Server) HandleOperation(pattern string, level token.Level, operation string, handler http.Handler) {
	if level == 0 {
		s.httpRoutes.Handle(pattern, handler)
		return
	}
	authorized := func(writer http.ResponseWriter, request *http.Request) {
		getCall(request.Context()).access.IsAdministrative = level == token.LevelAdmin
		if err := getCredential(request.Context()).checkOperation(level, operation); err != nil {
			writeHTTPError(writer, request, err)
			return
		}
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // An audit can take hours.
		handler.ServeHTTP(writer, request)
	}
	s.httpRoutes.Handle(pattern, s.authenticateRequest(http.HandlerFunc(authorized)))
}

func (s *Server) newTLSConfig() *tls.Config {
	config := s.options.TLSConfig.Clone()
	config.MinVersion = tls.VersionTLS13
	// A client certificate is verified only if a call has no token, which takes precedence.
	config.ClientAuth, config.VerifyConnection = tls.RequestClientCert, nil
	config.GetConfigForClient = s.handshakes.waitForTurn
	return config
}

// Serve serves both listeners until ctx ends or one fails, then closes them and all connections.
func (s *Server) Serve(ctx context.Context, grpcListener, httpListener net.Listener) error {
	httpServer := &http.Server{
		Handler:        s.admitRequest(sendProgress(http.HandlerFunc(s.serveHTTP))),
		HTTP2:          &http.HTTP2Config{SendPingTimeout: progressInterval, PingTimeout: 2 * httpTransferTimeout},
		TLSConfig:      s.newTLSConfig(),
		ConnContext:    addConnectionToContext,
		ReadTimeout:    handshakeTimeout, // limitMemory extends it for an authenticated client.
		WriteTimeout:   2 * httpTransferTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		listener := limitedListener{grpcListener, s.connections, ctx.Done(), keepaliveTimeout}
		if err := s.grpcServer.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		listener := limitedListener{httpListener, s.connections, ctx.Done(), 0}
		if err := httpServer.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.api.views.expireViews(ctx) })
	group.Go(func() error {
		s.api.containers.Run(ctx)
		return nil
	})
	<-ctx.Done()
	s.stop()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	context.AfterFunc(shutdownContext, s.grpcServer.Stop)
	group.Go(func() error {
		s.grpcServer.GracefulStop()
		return nil
	})
	if httpServer.Shutdown(shutdownContext) != nil {
		_ = httpServer.Close() // The listener is closed already.
	}
	return group.Wait()
}

package sink_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	listedRecordCount = 1500
	listedPosition    = "carrier1:1"
	// writableRecordCount is what the simulated database writes before a list expires.
	writableRecordCount = 300
)

// expiringListNode has an idle ledger. Its list of records expires after each page of over writableRecordCount.
type expiringListNode struct {
	nerovav1.UnimplementedLedgerServer
}

// Multiplex answers the client's pings.
func (expiringListNode) Multiplex(stream nerovav1.Ledger_MultiplexServer) (err error) {
	for err == nil {
		if _, err = stream.Recv(); err == nil {
			err = stream.Send(&nerovav1.MultiplexResponse{Node: "node", Leader: "node"})
		}
	}
	return err
}

func (expiringListNode) GetConfiguration(
	context.Context, *nerovav1.GetConfigurationRequest,
) (*nerovav1.Configuration, error) {
	return &nerovav1.Configuration{}, nil
}

func (expiringListNode) ListEntries(context.Context, *nerovav1.ListEntriesRequest) (*nerovav1.EntryPage, error) {
	return &nerovav1.EntryPage{Cursor: "shared:0", NodePosition: listedPosition, AtEnd: true}, nil
}

func (expiringListNode) ListRecordChanges(
	context.Context, *nerovav1.ListRecordChangesRequest,
) (*nerovav1.ListRecordChangesResponse, error) {
	return &nerovav1.ListRecordChangesResponse{Cursor: listedPosition, AtEnd: true}, nil
}

func (expiringListNode) ListRecords(
	_ context.Context, request *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	startIndex, _ := strconv.Atoi(request.PageToken)
	if startIndex > 0 && request.PageSize > writableRecordCount {
		return nil, status.Error(codes.Aborted, "page_token: the position that the list shows has expired")
	}
	page, endIndex := &nerovav1.ListRecordsResponse{Position: listedPosition}, startIndex+int(request.PageSize)
	for index := startIndex; index < min(endIndex, listedRecordCount); index++ {
		page.Records = append(page.Records, &nerovav1.Record{Key: fmt.Sprint(index), Position: listedPosition})
	}
	if endIndex < listedRecordCount {
		page.NextPageToken = fmt.Sprint(endIndex)
	}
	return page, nil
}

// serveNode returns a client of node.
func serveNode(t *testing.T, node nerovav1.LedgerServer) *client.Client {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: certificates.TLS.Certificates})))
	nerovav1.RegisterLedgerServer(server, node)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	profile := &client.Profile{
		CAFile: filepath.Join(t.TempDir(), "ca.pem"), Token: "unused",
		Nodes: []client.Node{{Name: "node", GRPCAddress: listener.Addr().String()}},
	}
	require.NoError(t, os.WriteFile(profile.CAFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificates.Certificate().Raw}), 0o600))
	reader, err := client.New(profile, client.Options{RequestTimeout: clustertest.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func TestSinkFillsRecordsAlthoughAFullPageOutlastsTheList(t *testing.T) {
	tables := openDatabase(t)
	tables.sink.Reader = serveNode(t, expiringListNode{})
	tables.sink.SetMinSlowPageDuration(time.Nanosecond) // The node only simulates the time of a write.
	tables.startSink()
	deadline := time.Now().Add(clustertest.Timeout)
	for tables.queryRows("SELECT count(*)::text FROM records")[0] != fmt.Sprint(listedRecordCount) {
		require.False(t, time.Now().After(deadline), "the sink has not filled records")
		time.Sleep(20 * time.Millisecond)
	}
}

// refusingNode gives refusal to the first calls for a later page of its list, and keeps the last page size.
type refusingNode struct {
	expiringListNode
	refusal                    error
	refusalCount, lastPageSize atomic.Uint32
}

func (n *refusingNode) ListRecords(
	ctx context.Context, request *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	if n.lastPageSize.Store(request.PageSize); request.PageToken != "" && n.refusalCount.Add(1) <= 3 {
		return nil, n.refusal
	}
	request.PageSize = writableRecordCount
	return n.expiringListNode.ListRecords(ctx, request)
}

func TestSinkGoesOnWithFullPagesAfterARestartOrAnExpiredToken(t *testing.T) {
	for _, code := range []codes.Code{codes.Aborted, codes.Unauthenticated} {
		t.Run(code.String(), func(t *testing.T) {
			tables, node := openDatabase(t), &refusingNode{refusal: status.Error(code, "expired")}
			tables.sink.Reader = serveNode(t, node)
			tables.startSink()
			require.Eventually(t, func() bool {
				return tables.queryRows("SELECT count(*)::text FROM records")[0] == fmt.Sprint(listedRecordCount)
			}, clustertest.Timeout, 20*time.Millisecond)
			require.EqualValues(t, 1000, node.lastPageSize.Load())
		})
	}
}

package e2e

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startMeasuredCompany starts a company of one node for requirePeakMemory.
func startMeasuredCompany(t *testing.T) *cluster.Company {
	build, _ := debug.ReadBuildInfo()
	if runtime.GOOS != "linux" || slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI must run this test on Linux, without -race")
		t.Skip("needs the resident memory from /proc, which the race detector multiplies")
	}
	return clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
}

func TestReadersWithinTheLimitsKeepANodeUnderItsMemory(t *testing.T) {
	company := startMeasuredCompany(t)
	writer, container := clustertest.NewClient(t, company), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, writer, client.Register(&client.Custody{Container: container}))
	remark := client.Remark(&client.Custody{Container: container, Remark: strings.Repeat("x", 1000)})
	for index := range 10 {
		clustertest.Commit(t, writer, slices.Repeat([]*nerovav1.Transaction{remark}, 1900)...)
		clustertest.Commit(t, writer, client.Put(fmt.Sprint(index), make([]byte, 1<<20)))
	}

	// Each of these calls has a response of 2 MiB, which is never read.
	tlsConfig, err := company.Profile.LoadTLSConfig()
	require.NoError(t, err)
	connection, err := grpc.NewClient("passthrough:///"+company.Profile.Nodes[0].GRPCAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+company.Profile.Token)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, nerovav1.Ledger_ListRecords_FullMethodName)
		if err == nil && stream.SendMsg(&nerovav1.ListRecordsRequest{}) == nil {
			_, _ = stream.Header() // The node may refuse the call, or close the connection.
		}
	}

	var readers errgroup.Group
	for range 30 {
		reader := clustertest.NewClient(t, company)
		readers.Go(func() error {
			_, err := reader.GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Container: container})
			return err
		})
	}
	clustertest.Commit(t, writer, client.Put("key", nil))
	require.NoError(t, readers.Wait())
	requirePeakMemory(t, company, 1536)
}

func TestReceiptOfAnOversizedHistoryIsNeverBuilt(t *testing.T) {
	company := startMeasuredCompany(t)
	writer, container := clustertest.NewClient(t, company), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, writer, client.Register(&client.Custody{Container: container}))
	movement := custody.Operation{Kind: custody.KindMovement, Container: container, Proof: make([]byte, 64_000)}
	payload, err := movement.Encode()
	require.NoError(t, err)
	for range 100 {
		clustertest.Commit(t, writer, slices.Repeat([]*nerovav1.Transaction{client.Call(custody.Name, payload, true)}, 60)...)
	}
	document, err := writer.GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Container: container})
	require.NoError(t, err)
	require.Contains(t, string(document), "holders_of")
	requirePeakMemory(t, company, 1536)
}

func requirePeakMemory(t *testing.T, company *cluster.Company, limitMiB uint64) {
	process, err := procfs.NewProc(company.Nodes[0].GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM>>20, limitMiB, "peak resident MiB")
	t.Logf("peak resident memory: %d MiB", status.VmHWM>>20)
}

package server_test

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestLimits(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	node, carrier := company.Nodes[0], clustertest.NewClient(t, company)
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	waitUntil := func(t *testing.T, isReached func() bool) {
		t.Helper()
		require.Eventually(t, isReached, clustertest.Timeout, 20*time.Millisecond)
	}

	t.Run("a read credential sends no anchor", func(t *testing.T) {
		profile := *company.Profile
		profile.Token, err = token.Issue(
			company.Files.GetPath(founding.TokensFileName),
			token.Grant{Name: "reader", Level: token.LevelRead},
		)
		require.NoError(t, err)
		target := "/v1/receipt?position=" + clustertest.Commit(t, carrier, client.Put("a", nil)).Position
		waitUntil(t, func() bool {
			return clustertest.RequestHTTP(t, node, profile.Token, "/v1/status", "").StatusCode == 200
		})
		require.Equal(t, 403, clustertest.RequestHTTP(t, node, profile.Token, target, "").StatusCode)
		requireHTTP(t, node, 404, "/v1/entries/shared:1", "")
		// One call sends the anchor and waits for its certificate. Only if that wait times out do later calls follow.
		getStatusCode := func() int { return clustertest.RequestHTTP(t, node, company.Profile.Token, target, "").StatusCode }
		startTime, statusCode := time.Now(), getStatusCode()
		if statusCode == 503 && time.Since(startTime) >= service.CertificateTimeout {
			waitUntil(t, func() bool { statusCode = getStatusCode(); return statusCode != 503 })
		}
		require.Equal(t, 200, statusCode)
		require.Equal(t, 200, clustertest.RequestHTTP(t, node, profile.Token, target, "").StatusCode)
	})

	t.Run("another site cannot write with a browser's client certificate", func(t *testing.T) {
		profile := *company.Profile
		profile.Token, profile.CertificateFile = "", filepath.Join(t.TempDir(), "client.pem")
		require.NoError(
			t,
			company.Files.IssueClientCertificate(
				token.Grant{Name: "browser", Level: token.LevelWrite},
				profile.CertificateFile,
			),
		)
		httpClient, err := (&cluster.Company{Profile: &profile}).NewHTTPClient()
		require.NoError(t, err)
		submitFrom := func(site string) int {
			body := strings.NewReader(formatRequest("", `{"put":{"key":"`+site+`","value":1}}`))
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.HTTPURL+"/v1/submit", body)
			require.NoError(t, err)
			request.Header.Set("Sec-Fetch-Site", site)
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
		waitUntil(t, func() bool { return submitFrom("same-origin") == 200 })
		require.Equal(t, 403, submitFrom("cross-site"))
		requireHTTP(t, node, 404, "/v1/records/cross-site", "")
	})

	t.Run("gRPC headers", func(t *testing.T) {
		_, err := stub.GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
		require.NoError(t, err)
		_, err = stub.GetStatus(
			metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("x", 100_000)),
			&nerovav1.GetStatusRequest{},
		)
		require.ErrorContains(t, err, "header list size")
	})

	t.Run("watches", func(t *testing.T) {
		const maxWatchCount = 1024
		startWatch := func(ctx context.Context) error {
			stream, err := stub.Watch(ctx, &nerovav1.WatchRequest{After: nerovav1.AfterNow})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range maxWatchCount {
			require.NoError(t, startWatch(ctx))
		}
		require.Equal(t, codes.ResourceExhausted, status.Code(startWatch(ctx)))
		clustertest.Commit(t, carrier, client.Put("b", nil))
		cancel()
		waitUntil(t, func() bool { return startWatch(t.Context()) == nil })
	})

	t.Run("reads that wait for a position", func(t *testing.T) {
		const maxReadCount = 32_768
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := stub.Multiplex(ctx)
		require.NoError(t, err)
		frame := &nerovav1.MultiplexRequest{MinimumPosition: "shared:1000000"}
		for range nerovav1.MaxFrameCallCount {
			frame.Calls = append(
				frame.Calls,
				&nerovav1.Call{Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "a"}}},
			)
		}
		for range maxReadCount/nerovav1.MaxFrameCallCount + 1 {
			require.NoError(t, stream.Send(frame))
		}
		response, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, codes.ResourceExhausted, response.Replies[0].GetError().GetCode())
		clustertest.Commit(t, carrier, client.Put("c", nil))
		cancel()
		waitUntil(t, func() bool {
			_, err := stub.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "c"})
			return err == nil
		})
	})

	t.Run("HTTP bodies that are being uploaded", func(t *testing.T) {
		const maxBodyBytes = 128 << 20
		httpClient, err := company.NewHTTPClient()
		require.NoError(t, err)
		submit := func(ctx context.Context, body io.Reader) (statusCode int) {
			request, _ := http.NewRequestWithContext(
				ctx,
				http.MethodPost,
				node.HTTPURL+"/v1/submit",
				io.NopCloser(body),
			)
			request.Header.Set("Authorization", "Bearer "+company.Profile.Token)
			if response, err := httpClient.Do(request); err == nil {
				statusCode, _ = response.StatusCode, response.Body.Close()
			}
			return statusCode
		}
		body, upload := io.Pipe()
		defer upload.Close()
		// The uploads stall after 15 MiB, so the last one to arrive does not fit.
		const uploadBytes = 15 << 20
		var sentCount atomic.Int64
		padding := strings.Repeat(" ", uploadBytes)
		for range maxBodyBytes / uploadBytes {
			go submit(t.Context(), io.MultiReader(strings.NewReader(padding), sentReader{&sentCount}, body))
		}
		waitUntil(t, func() bool { return sentCount.Load() == maxBodyBytes/uploadBytes })
		waitUntil(t, func() bool { return submit(t.Context(), strings.NewReader(padding+"{}")) == 429 })
		require.Equal(
			t,
			200,
			submit(t.Context(), strings.NewReader(formatRequest("", `{"put":{"key":"d","value":1}}`))),
		)
		require.NoError(t, upload.Close())
		waitUntil(t, func() bool { return submit(t.Context(), strings.NewReader(padding+"{}")) == 400 })
	})
}

// sentReader is empty, and counts how often a reader has reached it.
type sentReader struct{ count *atomic.Int64 }

func (r sentReader) Read([]byte) (int, error) {
	r.count.Add(1)
	return 0, io.EOF
}

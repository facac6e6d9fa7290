package server_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func dialFirstNode(t *testing.T, profile *client.Profile) *grpc.ClientConn {
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return message
}

func TestMalformedAndUnknownInput(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	connection, carrier := dialFirstNode(t, company.Profile), clustertest.NewClient(t, company)
	stub := nerovav1.NewLedgerClient(connection)

	t.Run("a malformed message is an invalid argument", func(t *testing.T) {
		methods := nerovav1.File_nerova_v1_ledger_proto.Services().ByName("Ledger").Methods()
		for index := range methods.Len() {
			name := "/nerova.v1.Ledger/" + string(methods.Get(index).Name())
			err := connection.Invoke(
				t.Context(),
				name,
				mem.BufferSlice{mem.SliceBuffer{0x0a, 0x05}},
				new(mem.BufferSlice),
			)
			require.Equal(t, codes.InvalidArgument, status.Code(err), name)
		}
	})

	t.Run("an unknown field is refused, and fails only its own transaction or call", func(t *testing.T) {
		put := client.Put("unknown", nil)
		addUnknownField(put.GetPut())
		_, unaryErr := stub.Submit(t.Context(), &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{put}})
		batching := clustertest.NewClient(t, company)
		valid, invalid := batching.Start(t.Context(), client.Put("a", nil)), batching.Start(t.Context(), put)
		_, batchErr := invalid.Wait()
		_, contractErr := carrier.Submit(t.Context(), client.Call("later", nil, false))
		_, readErr := carrier.GetRecord(t.Context(), addUnknownField(&nerovav1.GetRecordRequest{Key: "a"}))
		_, listErr := carrier.ListRecords(t.Context(), addUnknownField(&nerovav1.ListRecordsRequest{}))
		for _, err := range []error{unaryErr, batchErr, contractErr, readErr, listErr} {
			require.Equal(t, codes.Unimplemented, status.Code(err), err)
		}
		require.ErrorContains(t, batchErr, "field 999 of Put")
		_, err := valid.Wait()
		require.NoError(t, err)
		_, err = carrier.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "unknown"})
		require.ErrorIs(t, err, client.ErrNotFound)
	})

	t.Run("invalid UTF-8 is refused in a field, and stays readable in a payload", func(t *testing.T) {
		_, err := carrier.SubmitWithID(t.Context(), "m\xe6rsk", client.Put("a", nil))
		require.EqualError(t, err, "request_id is not valid UTF-8")
		payload, err := records.Operation{
			Writes:           []records.Write{{Key: "a"}},
			HolderConditions: []records.HolderCondition{{Container: "CSQU3054383", Holder: "m\xe6rsk"}},
		}.Encode()
		require.NoError(t, err)
		_, err = carrier.Submit(t.Context(), client.Call(records.Name, payload, false))
		require.NoError(t, err)
		stockCodec := grpc.ForceCodecV2(encoding.GetCodecV2("proto"))
		page, err := stub.ListEntries(
			t.Context(),
			&nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE},
			stockCodec,
		)
		require.NoError(t, err)
		require.Contains(t, page.String(), "m\uFFFDrsk")
		stream, err := stub.Watch(t.Context(), &nerovav1.WatchRequest{View: nerovav1.View_PRIVATE}, stockCodec)
		require.NoError(t, err)
		page, err = stream.Recv()
		require.NoError(t, err)
		require.Contains(t, page.String(), "m\uFFFDrsk")
	})

	t.Run("a token takes precedence over an expired certificate", func(t *testing.T) {
		authority, err := pki.LoadKeyPair(company.Files.GetPath("authority.pem"))
		require.NoError(t, err)
		for cause, issuer := range map[string]*pki.KeyPair{
			"expired": authority, "not valid": pkitest.NewAuthority(t, "other").KeyPair,
		} {
			expiry := time.Now().Add(time.Hour)
			if cause == "expired" {
				expiry = time.Now().Add(-time.Hour)
			}
			pair, err := pki.IssueClientCertificate(issuer, "gate", expiry)
			require.NoError(t, err)
			encoded, err := pair.EncodePEM()
			require.NoError(t, err)
			profile := *company.Profile
			profile.CertificateFile = filepath.Join(t.TempDir(), "gate.pem")
			require.NoError(t, os.WriteFile(profile.CertificateFile, encoded, 0o600))
			_, err = clustertest.NewClient(t, &cluster.Company{Profile: &profile}).GetStatus(t.Context())
			require.NoError(t, err)
			profile.Token = ""
			_, err = clustertest.NewClient(t, &cluster.Company{Profile: &profile}).GetStatus(t.Context())
			require.Equal(t, codes.Unauthenticated, status.Code(err))
			require.ErrorContains(t, err, cause)
		}
	})

	t.Run("a value keeps its encoding", func(t *testing.T) {
		for _, value := range []string{`"value":"123","value_encoding":"text"`, `"value":"MTIz","value_encoding":"base64"`} {
			requireHTTP(t, company.Nodes[0], 200, "/v1/submit", formatRequest("", `{"put":{"key":"e",`+value+`}}`))
			for _, target := range []string{"/v1/records/e", "/v1/records", "/v1/entries"} {
				require.Contains(
					t,
					clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, target, "").Body,
					value,
				)
			}
			record, err := carrier.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "e"})
			require.NoError(t, err)
			require.Equal(t, "123", string(record.Value))
		}
	})

	t.Run("a watch waits for the minimum position header", func(t *testing.T) {
		ctx := metadata.AppendToOutgoingContext(t.Context(), nerovav1.MinimumPositionHeader, "carrier1:1000")
		stream, err := stub.Watch(ctx, &nerovav1.WatchRequest{After: nerovav1.AfterNow})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.ErrorContains(t, err, "minimum position")
	})
}

func TestWatchEndsOnAPartitionedNode(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	stream, err := nerovav1.NewLedgerClient(dialFirstNode(t, company.Profile)).Watch(ctx, &nerovav1.WatchRequest{})
	require.NoError(t, err)
	require.NoError(t, testCluster.Pause(company.Nodes[1:]...))
	for err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "no leader")
}

func TestPendingSharedWritesLeaveRoomForPrivateOnes(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	require.NoError(t, testCluster.Kill(t.Context(), testCluster.ListNodes()[2:]...))
	httpClient, err := company.NewHTTPClient()
	require.NoError(t, err)
	// Each body has an unknown length, and together they exceed the budget for bodies.
	padding := strings.Repeat(" ", 8<<20)
	submit := func(requestID, transaction string) int {
		body := fmt.Sprintf(
			`{"request_id": %q, "timeout_ms": 60000, "transactions": [%s]}%s`,
			requestID,
			transaction,
			padding,
		)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, company.Nodes[0].HTTPURL+"/v1/submit",
			io.NopCloser(strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+company.Profile.Token)
		response, err := httpClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	for index := range 20 {
		container := clustertest.FormatContainerNumber(index)
		go submit(container, `{"register": {"container": "`+container+`"}}`)
		require.Eventually(t, func() bool {
			response := clustertest.RequestHTTP(
				t,
				company.Nodes[0],
				company.Profile.Token,
				"/v1/requests/"+container,
				"",
			)
			return response.StatusCode == http.StatusAccepted
		}, clustertest.Timeout, 10*time.Millisecond)
	}
	require.Equal(t, http.StatusOK, submit("private", `{"put": {"key": "a", "value": 1}}`))
}

func TestNodeWithoutTokensFileIsNotReady(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	requireHTTP(t, company.Nodes[0], http.StatusOK, "/readyz", "")
	require.NoError(t, os.Remove(company.Files.GetPath(founding.TokensFileName)))
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(
			t,
			company.Nodes[0],
			"",
			"/readyz",
			"",
		).StatusCode == http.StatusServiceUnavailable
	}, clustertest.Timeout, 20*time.Millisecond)
}

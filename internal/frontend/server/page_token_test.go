package server_test

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatVersion2Token returns the token that a node without the checksum of the selection writes and expects.
func formatVersion2Token(messageName, cursor string) string {
	checksum := crc32.ChecksumIEEE([]byte("nerova.v1." + messageName + ":" + cursor))
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32([]byte(cursor), checksum))
}

func TestPageTokenWorksAcrossVersions(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	reader, ctx := clustertest.NewClient(t, company), t.Context()
	clustertest.Commit(t, reader, client.Put("b/1", nil), client.Put("b/1", nil), client.Put("b/2", nil))
	// The earlier version checks the last part, and forwards a token of three parts to the node in the first.
	splitToken := func(messageName, token string) []string {
		parts := strings.Split(token, "~")
		decoded, err := base64.RawURLEncoding.DecodeString(parts[len(parts)-1])
		require.NoError(t, err)
		require.Equal(t, formatVersion2Token(messageName, string(decoded[:len(decoded)-crc32.Size])), parts[len(parts)-1])
		return parts
	}

	records, err := reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "b/", PageSize: 1})
	require.NoError(t, err)
	parts := splitToken("ListRecordsRequest", records.NextPageToken)
	require.Len(t, parts, 3)
	require.Equal(t, company.Nodes[0].Name, parts[0])
	parts[1], _, _ = strings.Cut(parts[1], "*")
	records, err = reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "b/", PageToken: strings.Join(parts, "~")})
	require.NoError(t, err)
	require.Equal(t, "b/2", records.Records[0].Key)

	versions, err := reader.ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{Key: "b/1", PageSize: 1})
	require.NoError(t, err)
	parts = splitToken("ListRecordVersionsRequest", versions.NextPageToken)
	versions, err = reader.ListRecordVersions(ctx,
		&nerovav1.ListRecordVersionsRequest{Key: "b/1", PageToken: parts[len(parts)-1]})
	require.NoError(t, err)
	require.Len(t, versions.Versions, 1)
}

func TestPageTokenWorksOnlyForItsOwnList(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	reader, ctx := clustertest.NewClient(t, company), t.Context()
	first, second := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	clustertest.Commit(t, reader, client.Put("b/1", nil), client.Put("b/1", nil), client.Put("b/2", nil))
	otherPosition := clustertest.Commit(t, reader, client.Register(&client.Custody{Container: second})).Position
	clustertest.Commit(t, reader, client.Register(&client.Custody{Container: first}))
	requireRefused := func(_ any, err error) {
		t.Helper()
		require.Equal(t, codes.InvalidArgument, status.Code(err), err)
		require.ErrorContains(t, err, "page_token")
	}

	records, err := reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "b/", PageSize: 1})
	require.NoError(t, err)
	requireRefused(reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "a/", PageToken: records.NextPageToken}))
	rest, err := reader.ListRecords(ctx,
		&nerovav1.ListRecordsRequest{Prefix: "b/", PageToken: records.NextPageToken, Linearizable: true})
	require.NoError(t, err)
	require.Len(t, rest.Records, 1)

	versions, err := reader.ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{Key: "b/1", PageSize: 1})
	require.NoError(t, err)
	requireRefused(reader.ListRecordVersions(ctx,
		&nerovav1.ListRecordVersionsRequest{Key: "b/2", PageToken: versions.NextPageToken}))

	containers, err := reader.ListContainers(ctx, &nerovav1.ListContainersRequest{PageSize: 1})
	require.NoError(t, err)
	requireRefused(reader.ListContainers(ctx,
		&nerovav1.ListContainersRequest{OnHold: true, PageToken: containers.NextPageToken}))

	t.Run("forged", func(*testing.T) {
		parts := strings.Split(records.NextPageToken, "~")
		parts[1], _, _ = strings.Cut(parts[1], "*")
		parts[2] = strings.Split(containers.NextPageToken, "~")[2]
		requireRefused(reader.ListContainers(ctx, &nerovav1.ListContainersRequest{PageToken: strings.Join(parts, "~")}))

		forgeToken := func(index string) string {
			return formatVersion2Token("GetHistoryRequest", first+":"+index)
		}
		for _, index := range []string{"1", strings.TrimPrefix(otherPosition, "shared:")} {
			requireRefused(reader.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: first, PageToken: forgeToken(index)}))
		}
	})
}

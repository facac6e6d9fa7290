package server_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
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

// forgeHistoryToken returns a token with valid checksums that continues the history of container at index.
func forgeHistoryToken(container, index string) string {
	const messageName = "nerova.v1.GetHistoryRequest"
	cursor := container + ":" + index
	checked := binary.BigEndian.AppendUint32([]byte(cursor), crc32.ChecksumIEEE([]byte(messageName+":"+cursor)))
	selection := fmt.Appendf(nil, "%s container=%q", messageName, container)
	return fmt.Sprintf("shared*%08x~%s", crc32.ChecksumIEEE(selection), base64.RawURLEncoding.EncodeToString(checked))
}

func TestPageTokenWorksOnlyForItsOwnList(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	reader, ctx := clustertest.NewClient(t, company), t.Context()
	first, second := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	clustertest.Commit(t, reader, client.Put("b/1", nil), client.Put("b/1", nil), client.Put("b/2", nil))
	otherPosition := clustertest.Commit(t, reader, client.Register(&client.Custody{Container: second})).Position
	ownPosition := clustertest.Commit(t, reader, client.Register(&client.Custody{Container: first})).Position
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

		readHistory := func(position string) (*nerovav1.GetHistoryResponse, error) {
			token := forgeHistoryToken(first, strings.TrimPrefix(position, "shared:"))
			return reader.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: first, PageToken: token})
		}
		requireRefused(readHistory("shared:1"))
		requireRefused(readHistory(otherPosition))
		_, err := readHistory(ownPosition)
		require.NoError(t, err)
	})
}

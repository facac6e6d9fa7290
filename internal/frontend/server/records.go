package server

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

var encodingNames = []string{records.EncodingText: "text", records.EncodingBase64: "base64"}

// parsePut leaves an unknown encoding for records.Operation.Append to refuse.
func parsePut(put *nerovav1.Put) records.Write {
	encoding := records.Encoding(slices.Index(encodingNames, put.ValueEncoding))
	return records.Write{Key: put.Key, Value: put.Value, Encoding: encoding}
}

func describeRecord(record records.Record, position ledger.Position) *nerovav1.Record {
	return &nerovav1.Record{
		Key: record.Key, Value: record.Value, ValueEncoding: encodingNames[record.Encoding],
		Version: record.Version, Time: newTimestamp(record.Time), Position: position.String(),
	}
}

func readRecord(query *replica.Query, key string) (*nerovav1.Record, error) {
	if err := records.CheckKey(key); err != nil {
		return nil, newInvalidArgument("key", err)
	}
	record, err := query.GetRecord(key)
	if err != nil {
		return nil, err
	}
	if record.Version == 0 {
		return nil, status.Errorf(codes.NotFound, "record %q not found", key)
	}
	return describeRecord(record, query.GetPrivatePosition(record.Index)), nil
}

// GetRecord implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetRecord(ctx context.Context, request *nerovav1.GetRecordRequest) (*nerovav1.Record, error) {
	return runQuery(
		ctx,
		a,
		request,
		func(query *replica.Query) (*nerovav1.Record, error) { return readRecord(query, request.Key) },
	)
}

// ListRecords implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListRecords(
	ctx context.Context,
	request *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	pageSize, after, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListRecordsResponse, error) {
		page, next, err := query.NewRecordLister().ListRecords(request.Prefix, after, pageSize)
		response := &nerovav1.ListRecordsResponse{NextPageToken: formatPageToken(request, next)}
		response.Position = formatEndPosition(new(query.GetProgress()))
		for _, record := range page {
			response.Records = append(response.Records, describeRecord(record, query.GetPrivatePosition(record.Index)))
		}
		return response, err
	})
}

package server

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func parsePageSize(pageSize uint32) (int, error) {
	if pageSize > nerovav1.MaxPageSize {
		return 0, newInvalidArgument("page_size", fmt.Errorf("%d exceeds the limit %d", pageSize, nerovav1.MaxPageSize))
	}
	return cmp.Or(int(pageSize), defaultPageSize), nil
}

// pageRequest is the request of a list.
type pageRequest interface {
	proto.Message
	GetPageSize() uint32
	GetPageToken() string
}

// parsePage returns a request's page size and the cursor in its page token.
func parsePage(request pageRequest) (pageSize int, cursor string, err error) {
	pageToken := request.GetPageToken()
	cursorStart := strings.LastIndex(pageToken, viewSeparator) + 1
	// A token that does not decode fails the comparison.
	decoded, _ := base64.RawURLEncoding.DecodeString(pageToken[cursorStart:])
	cursor = string(decoded[:max(len(decoded)-crc32.Size, 0)])
	if pageToken != "" && (cursor == "" || !strings.HasSuffix(pageToken, formatPageToken(request, cursor))) {
		return 0, "", errInvalidPageToken
	}
	pageSize, err = parsePageSize(request.GetPageSize())
	return pageSize, cursor, err
}

var errInvalidPageToken = status.Error(codes.InvalidArgument, "page_token: not the next_page_token of an earlier page")

// selectionSeparator precedes the checksum of a list's selection. No other part of a page token contains it.
const selectionSeparator = "*"

// formatPageToken returns the token that continues request at cursor, or "" for an empty cursor. Any bytes
// are a valid cursor, so without the checksums a truncated token, or one of another list, would skip items.
func formatPageToken(request pageRequest, cursor string) string {
	if cursor == "" {
		return ""
	}
	return fmt.Sprintf("%s%08x%s%s", selectionSeparator, crc32.ChecksumIEEE(encodeListSelection(request)), viewSeparator,
		encodeCursor(request, cursor))
}

func encodeCursor(request pageRequest, cursor string) string {
	checksum := crc32.ChecksumIEEE([]byte(string(proto.MessageName(request)) + ":" + cursor))
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32([]byte(cursor), checksum))
}

// pagingFieldNames lists the fields that may differ between the requests of one list. A cursor replaces at.
var pagingFieldNames = []protoreflect.Name{"page_size", "page_token", "minimum_position", "linearizable", "at"}

// encodeListSelection returns the method of request and the fields that select its items, such as a prefix.
func encodeListSelection(request pageRequest) []byte {
	message := request.ProtoReflect()
	encoded, fields := []byte(message.Descriptor().FullName()), message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); message.Has(field) && !slices.Contains(pagingFieldNames, field.Name()) {
			encoded = fmt.Appendf(encoded, " %s=%q", field.Name(), message.Get(field).String())
		}
	}
	return encoded
}

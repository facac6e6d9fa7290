// Package apiwire works on the API's messages in their Protobuf encoding.
package apiwire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Numbers of the fields that lead from a MultiplexRequest to its requests and transactions.
var (
	CallsField           = getFieldNumber(&nerovav1.MultiplexRequest{}, "calls")
	MinimumPositionField = getFieldNumber(&nerovav1.MultiplexRequest{}, "minimum_position")
	CallIDField          = getFieldNumber(&nerovav1.Call{}, "id")
	SubmitField          = getFieldNumber(&nerovav1.Call{}, "submit")
	GetRecordField       = getFieldNumber(&nerovav1.Call{}, "get_record")
	GetContainerField    = getFieldNumber(&nerovav1.Call{}, "get_container")
	RequestIDField       = getFieldNumber(&nerovav1.SubmitRequest{}, "request_id")
	FinalRefusalField    = getFieldNumber(&nerovav1.SubmitRequest{}, "final_refusal")
	TransactionsField    = getFieldNumber(&nerovav1.SubmitRequest{}, "transactions")
	PutField             = getFieldNumber(&nerovav1.Transaction{}, "put")
)

func getFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// GetFieldBytes returns the encoded size of a length-delimited field with byteCount bytes of contents.
func GetFieldBytes(number protowire.Number, byteCount int) int {
	return protowire.SizeTag(number) + protowire.SizeBytes(byteCount)
}

// AppendFieldHeader appends what precedes the byteCount bytes of contents of a length-delimited field.
func AppendFieldHeader(buffer []byte, number protowire.Number, byteCount int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(byteCount))
}

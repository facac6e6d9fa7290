package apijson

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

const handoffRequest = `{"request_id":"a\"b","transactions":[{"handoff":{"container":"CSQU3054383","to":"port1",` +
	`"expected_version":18446744073709551615,"seals":["007"],"deadline":"2026-07-01T12:00:00.500Z","reverse":true}}],` +
	`"timeout_ms":5,"final_refusal":true,"atomic":true}`

func TestMessagesWithoutDocumentsFollowTheProtobufMapping(t *testing.T) {
	request, expected, decoded := &nerovav1.SubmitRequest{}, &nerovav1.SubmitRequest{}, &nerovav1.SubmitRequest{}
	require.NoError(t, Unmarshal([]byte(handoffRequest), request))
	require.Equal(t, handoffRequest, string(Marshal(request)))
	require.NoError(t, protojson.Unmarshal([]byte(handoffRequest), expected))
	require.True(t, proto.Equal(expected, request))

	standardForm, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(request)
	require.NoError(t, err)
	require.NoError(t, Unmarshal(standardForm, decoded))
	require.True(t, proto.Equal(expected, decoded))
}

func TestUnmarshalNamesTheField(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                    "unexpected end",
		`[]`:                                  "expected a JSON object",
		`{"value":1} {}`:                      "after the JSON object",
		`{"key":"a","key":"b"}`:               "key: the field appears twice",
		`{"key":7}`:                           "key: 7 is not a valid string",
		`{"expected_version":-1}`:             "expected_version: -1 is not a valid uint64",
		`{"value":1,"value_encoding":"text"}`: "value: expected a JSON string",
		`{"value":"","value_encoding":"hex"}`: "expected json, text or base64",
		"{\"key\":\"\xff\"}":                  "not valid UTF-8",
	} {
		require.ErrorContains(t, Unmarshal([]byte(text), &nerovav1.Put{}), expected)
	}
}

func TestUnpairedSurrogateIsRefused(t *testing.T) {
	for _, text := range []string{`"a\ud83d"`, `"\uDE00"`, `"\ud83d\ud83d\ude00"`, `"\\\ud83dx"`} {
		require.ErrorContains(
			t,
			Unmarshal([]byte(`{"value":1,"key":`+text+`}`), &nerovav1.Put{}),
			"half of a surrogate pair",
			text,
		)
		require.ErrorContains(
			t,
			Unmarshal([]byte(`{"value_encoding":"text","value":`+text+`}`), &nerovav1.Put{}),
			"half of a surrogate pair",
			text,
		)
	}
	put := &nerovav1.Put{}
	require.NoError(t, Unmarshal([]byte(`{"value":1,"key":"\ufffd\uD83D\ude00\\ud83d"}`), put))
	require.Equal(t, "\ufffd\U0001f600\\ud83d", put.Key)
}

func TestBase64MayUseEitherAlphabetAndOmitPadding(t *testing.T) {
	for _, text := range []string{"/+8=", "/+8", "_-8=", "_-8"} {
		put, call := &nerovav1.Put{}, &nerovav1.ContractCall{}
		require.NoError(t, Unmarshal([]byte(`{"value_encoding":"base64","value":"`+text+`"}`), put))
		require.NoError(t, Unmarshal([]byte(`{"payload":"`+text+`"}`), call))
		require.Equal(t, [][]byte{{0xff, 0xef}, {0xff, 0xef}}, [][]byte{put.Value, call.Payload})
	}
}

func TestElementsOfAllListsAreLimited(t *testing.T) {
	// With its own element, each transaction counts MaxListLength.
	transaction := `{"update":{"deletes":[{}` + strings.Repeat(",{}", MaxListLength-2) + "]}}"
	opening := `{"transactions":[` + transaction + strings.Repeat(
		","+transaction,
		nerovav1.MaxElementCount/MaxListLength-1,
	)
	require.NoError(t, Unmarshal([]byte(opening+"]}"), &nerovav1.SubmitRequest{}))
	require.ErrorContains(
		t,
		Unmarshal([]byte(opening+",{}]}"), &nerovav1.SubmitRequest{}),
		"more than 1000000 elements in all",
	)
}

// FuzzDocument checks that any value gives valid JSON that decodes to the same bytes, apart from white
// space around a JSON value.
func FuzzDocument(f *testing.F) {
	for _, seed := range []string{"", "text", "\xff\x00", `{"a": 1.50}`, "[1,\n2]\n", `1,"key":"b"`, "null"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		put, decoded := &nerovav1.Put{Key: "a", Value: value}, &nerovav1.Put{}
		require.NoError(t, Unmarshal(Marshal(put), decoded))
		var line bytes.Buffer
		require.NoError(t, WriteLine(&line, put))
		require.Equal(t, 1, bytes.Count(line.Bytes(), []byte("\n")))
		if json.Valid(value) && !bytes.Equal(value, decoded.Value) {
			put.Value = bytes.TrimSpace(value)
		}
		require.True(t, proto.Equal(put, decoded))
	})
}

func FuzzUnmarshal(f *testing.F) {
	f.Add([]byte(handoffRequest))
	f.Add(
		[]byte(
			`{"transactions":[{"put":{"value":"AA==","value_encoding":"base64"}},{"call":{"payload":"AA=="}},null]}`,
		),
	)
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := (&nerovav1.SubmitRequest{}); Unmarshal(data, request) == nil {
			require.True(t, json.Valid(Marshal(request)))
		}
	})
}

func TestNullLeavesAnOperationUnset(t *testing.T) {
	for _, text := range []string{`{"handoff":{"to":"a"},"accept":null}`, `{"accept":null,"handoff":{"to":"a"}}`} {
		transaction := &nerovav1.Transaction{}
		require.NoError(t, Unmarshal([]byte(text), transaction))
		require.Equal(t, "a", transaction.GetHandoff().GetTo())
	}
	err := Unmarshal([]byte(`{"handoff":{},"accept":{}}`), &nerovav1.Transaction{})
	require.EqualError(t, err, "accept: cannot be combined with handoff")
}

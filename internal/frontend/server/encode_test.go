package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// canonicalTransactions are in the form that the API returns.
var canonicalTransactions = []string{
	`{"put":{"key":"a","value":[1.50],"expected_version":0}}`,
	`{"delete":{"key":"a","expected_version":7}}`,
	`{"update":{"puts":[{"key":"a","value":1}],"deletes":[{"key":"b"}],"version_conditions":[{"key":"c","version":2}],
		"holder_conditions":[{"container":"CSQU3054383","holder":"port1"}]}}`,
	`{"handoff":{"container":"CSQU3054383","to":"port1","expected_version":3,"event_type":"GTIN","event_time":"2026-07-01T14:00:00.25+05:30",
		"location":"NLRTM","load":"laden","seals":["007","8"],"remark":"dent","outside_party":"Depot",
		"deadline":"2026-07-02T00:00:00Z","offer_expiry":"2026-07-03T00:00:00Z"}}`,
	`{"register":{"container":"BOX1","as_marked":true}}`,
	`{"revoke":{"company":"port1"}}`,
	`{"correct":{"container":"CSQU3054383","company":"port1","reference":"shared:9","reverse":true}}`,
}

func parseTransaction(t testing.TB, text string) *nerovav1.Transaction {
	transaction := &nerovav1.Transaction{}
	require.NoError(t, apijson.Unmarshal([]byte(text), transaction))
	return transaction
}

func describeEncoded(transaction *nerovav1.Transaction, encoded ledger.Transaction) *nerovav1.Transaction {
	if transaction.IsShared() {
		return describeSharedTransaction(encoded)
	}
	return describeTransaction(encoded, contract.Private)
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	for _, text := range canonicalTransactions {
		transaction := parseTransaction(t, text)
		encoded, _, err := encodeTransactions(nil, nil, decodedTransactions{transaction})
		require.NoError(t, err)
		described := describeEncoded(transaction, encoded[0])
		require.True(t, proto.Equal(transaction, described), "%s became %s", text, apijson.Marshal(described))
	}
}

func TestContainerOfAHolderConditionIsNormalized(t *testing.T) {
	transaction := parseTransaction(
		t,
		`{"update":{"deletes":[{"key":"a"}],"holder_conditions":[{"container":"csqu 305438-3","holder":"port1"}]}}`,
	)
	encoded, _, err := encodeTransactions(nil, nil, decodedTransactions{transaction})
	require.NoError(t, err)
	require.Equal(t, "CSQU3054383", describeEncoded(transaction, encoded[0]).GetUpdate().HolderConditions[0].Container)
}

func TestEveryCustodyKindHasItsField(t *testing.T) {
	for kind := custody.KindRegister; !strings.HasPrefix(kind.String(), "kind "); kind++ {
		if kind.IsInternal() || kind == custody.KindExtension {
			continue // Each subtype of an extension has its own field.
		}
		name, _ := nerovav1.NewCustodyTransaction(kind.String(), &nerovav1.CustodyOperation{}).GetCustody()
		require.Equal(t, kind, custodyKinds[name])
	}
}

func TestProposalWithAnUnusableAuthorityIsRefused(t *testing.T) {
	for _, field := range []string{"add", "update"} {
		text := `{"propose":{"change":{"` + field + `":[{"name":"port1","ca_certificates":"-----BEGIN CERTIFICATE-----"}]}}}`
		_, _, err := encodeTransactions(nil, nil, decodedTransactions{parseTransaction(t, text)})
		require.ErrorContains(t, err, `ca_certificates of "port1"`)
	}
}

func TestProposalThatWouldPublishAPrivateKeyOrDropAFieldIsRefused(t *testing.T) {
	withKey, err := pkitest.NewAuthority(t, "port1").EncodePEM()
	require.NoError(t, err)
	for expected, change := range map[string]string{
		"PRIVATE KEY":     fmt.Sprintf(`{"update":[{"name":"port1","ca_certificates":%q}]}`, withKey),
		"duplicate field": `{"remove":["port1"],"remove":["port2"]}`,
	} {
		_, _, err := encodeTransactions(
			nil,
			nil,
			decodedTransactions{parseTransaction(t, `{"propose":{"change":`+change+`}}`)},
		)
		require.ErrorContains(t, err, expected)
	}
}

// An approver reads this form, in which null would mean that the list is unchanged.
func TestProposalThatEmptiesAListShowsIt(t *testing.T) {
	const text = `{"propose":{"change":{"update":[{"name":"port1","roles":[],"prefixes":[]}]}}}`
	transaction := parseTransaction(t, text)
	encoded, _, err := encodeTransactions(nil, nil, decodedTransactions{transaction})
	require.NoError(t, err)
	require.Equal(
		t,
		string(transaction.GetPropose().Change),
		string(describeEncoded(transaction, encoded[0]).GetPropose().Change),
	)
}

// FuzzEncodeTransaction checks that no client message panics, and that an accepted one has a typed form.
func FuzzEncodeTransaction(f *testing.F) {
	for _, text := range canonicalTransactions {
		data, err := proto.Marshal(parseTransaction(f, text))
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		transaction := &nerovav1.Transaction{}
		if transaction.UnmarshalVTUnsafe(data) != nil {
			return
		}
		if encoded, _, err := encodeTransactions(nil, nil, decodedTransactions{transaction}); err == nil {
			require.Nil(t, describeEncoded(transaction, encoded[0]).GetCall())
		}
	})
}

// FuzzDescribeTransaction checks that any entry from another company gives a message that stock Protobuf accepts.
func FuzzDescribeTransaction(f *testing.F) {
	for _, text := range canonicalTransactions {
		encoded, _, err := encodeTransactions(nil, nil, decodedTransactions{parseTransaction(f, text)})
		require.NoError(f, err)
		f.Add(encoded[0].Contract, encoded[0].Payload)
	}
	f.Add("\xff", []byte{})
	f.Fuzz(func(t *testing.T, contractName string, payload []byte) {
		_, err := proto.Marshal(describeSharedTransaction(ledger.Transaction{Contract: contractName, Payload: payload}))
		require.NoError(t, err)
	})
}

func describeSharedTransaction(transaction ledger.Transaction) *nerovav1.Transaction {
	entry := ledger.Entry{Kind: ledger.KindShared, Transaction: transaction, Outcome: ledger.Outcome{Code: "rejected"}}
	progress := replica.Progress{Keyring: &consortium.Keyring{Config: &consortium.Config{}}}
	return describeReceiptEntry(progress, contract.Shared, &receipt.Entry{Entry: entry}).Transaction
}

func TestPayloadsKeepNoOutgrownBuffer(t *testing.T) {
	put := parseTransaction(t, canonicalTransactions[0])
	encoded, buffer, err := encodeTransactions(nil, nil, slices.Repeat(decodedTransactions{put}, 100))
	require.NoError(t, err)
	for index, transaction := range encoded {
		require.Same(t, &buffer[index*len(transaction.Payload)], &transaction.Payload[0])
	}
}

package custody

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

var (
	testSender   = Sender{Consortium: consortium.ID{1}, Company: carrier}
	testGroupKey = &GroupKey{2}
)

func sealHandoff(t testing.TB, event Event) []byte {
	operation := Operation{Kind: KindHandoff, Container: number, Company: port, Event: event}
	payload, err := operation.AppendSealed(nil, testSender, testGroupKey, KeyReference{KeyIndex: 5})
	require.NoError(t, err)
	return payload
}

func openPayload(payload []byte, sender Sender) (Event, EntryKey, error) {
	operation, err := DecodeOperation(payload)
	if err != nil || !operation.Envelope.IsPresent() {
		return Event{}, EntryKey{}, ErrUndecryptable
	}
	key := operation.Envelope.DeriveEntryKey(sender, testGroupKey)
	err = operation.Open(sender, &key)
	return operation.Event, key, err
}

func TestSealedDetailsOpenOnlyUnchangedAndForTheirSender(t *testing.T) {
	payload := sealHandoff(t, fullEvent)
	require.NotContains(t, string(payload), fullEvent.OutsideParty)
	event, key, err := openPayload(payload, testSender)
	require.NoError(t, err)
	require.Equal(t, fullEvent, event)
	for bit := range 8 * len(payload) {
		altered := bytes.Clone(payload)
		altered[bit/8] ^= 1 << (bit % 8)
		_, _, err := openPayload(altered, testSender)
		require.Error(t, err, "bit %d", bit)
	}
	for _, sender := range []Sender{{Consortium: testSender.Consortium, Company: port}, {Company: carrier}} {
		_, _, err = openPayload(payload, sender)
		require.ErrorIs(t, err, ErrUndecryptable)
	}

	repeated, err := DecodeOperation(sealHandoff(t, fullEvent))
	require.NoError(t, err)
	require.ErrorIs(t, repeated.Open(testSender, &key), ErrUndecryptable, "a disclosed key opens one entry")
}

func TestLargestDetailsFitAnEnvelope(t *testing.T) {
	label := strings.Repeat("x", MaxLabelBytes)
	event := Event{
		Location: "NLRTM", Load: LoadEmpty, Remark: strings.Repeat("x", MaxRemarkBytes),
		OutsideParty: strings.Repeat("x", MaxOutsidePartyBytes), Vessel: label, Voyage: label, Facility: label,
		Seals: strings.Fields(strings.Repeat(strings.Repeat("0", MaxSealBytes)+" ", MaxSealCount)),
	}
	opened, _, err := openPayload(sealHandoff(t, event), testSender)
	require.NoError(t, err)
	require.Equal(t, event, opened)
}

func TestReaderRefusesDetailsThatTheContractCouldNotCheck(t *testing.T) {
	publicPart := sealHandoff(t, Event{Remark: "x"})
	publicPart = publicPart[:len(publicPart)-nonceBytes-tagBytes-paddingBytes]
	for name, event := range map[string]Event{
		"valid": {Remark: "y"}, "control character": {Remark: "\x1b[2J"},
		"hidden outside party": {OutsideParty: "Jansen"},
	} {
		details := appendDetails(make([]byte, 0, paddingBytes), &event)[:paddingBytes]
		payload := appendSealedDetails(publicPart, testGroupKey, testSender, publicPart, details)
		_, _, err := openPayload(payload, testSender)
		require.Equal(t, name == "valid", err == nil, name)
	}
}

func BenchmarkSealDetails(b *testing.B) {
	event := Event{Type: "GTIN", Location: "NLRTM", Load: LoadLaden, Seals: []string{"1234567"}}
	for b.Loop() {
		sealHandoff(b, event)
	}
}

package custody

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
)

var fullEvent = Event{
	Type: "GTIN", Time: EventTime{UnixMilli: 1_800_000_000_000, OffsetMinutes: -210}, Location: "NLRTM",
	Load: LoadLaden, Seals: []string{"0012345", "B7"}, Remark: "dent\nleft door", OutsideParty: "Depot 4",
}

func TestOperationRoundTrip(t *testing.T) {
	operation := Operation{Kind: KindHandoff, Container: number, Company: port, ExpectedVersion: 7, Deadline: 8, OfferExpiry: 9, Event: fullEvent}
	typed := operation
	typed.Container, typed.Event.Type, typed.Event.Location = "csqu 305438-3", " gtin", "nl rtm"
	payload, err := typed.Encode()
	require.NoError(t, err)
	decoded, err := DecodeOperation(payload)
	require.NoError(t, err)
	clear(payload)
	require.Equal(t, operation, decoded)
	require.Equal(t, "2027-01-15T04:30:00-03:30", decoded.Event.Time.ToTime().Format(time.RFC3339))
	require.Equal(t, fullEvent.Time, NewEventTime(decoded.Event.Time.ToTime()))
}

func TestEncodeNamesTheInvalidField(t *testing.T) {
	for expected, operation := range map[string]Operation{
		"unknown kind":                 {Container: number},
		`requires the field "company"`: {Kind: KindHandoff, Container: number},
		`not take the field "reverse"`: {Kind: KindRegister, Container: number, Reverse: true},
		`requires the field "remark"`:  {Kind: KindRemark, Container: number},
		"expected 3":                   {Kind: KindRegister, Container: "CSQU3054380"},
		"event type":                   {Kind: KindHold, Container: number, Event: Event{Type: "SAIL"}},
		"control character":            {Kind: KindHold, Container: number, Event: Event{Remark: "\x1b[2J"}},
		"limit is 1000":                {Kind: KindHold, Container: number, Event: Event{Remark: strings.Repeat("x", 1001)}},
		"seal is empty":                {Kind: KindHold, Container: number, Event: Event{Seals: []string{""}}},
	} {
		_, err := operation.Encode()
		require.ErrorContains(t, err, expected)
	}
}

// fixedState holds a container row and an agreement, and never allocates.
type fixedState struct{ row []byte }

func (s *fixedState) Get(key []byte) ([]byte, bool) {
	if key[0] == agreementPrefix[0] {
		return agreedRow, true
	}
	return s.row, true
}
func (s *fixedState) Put(_, _ []byte) {}
func (s *fixedState) Delete([]byte)   {}

func newHandoffContext(t testing.TB) (*contract.Context, []byte) {
	payload, err := Operation{Kind: KindHandoff, Container: number, Company: port, ExpectedVersion: 1, Event: fullEvent}.Encode()
	require.NoError(t, err)
	state := &fixedState{row: appendContainer(nil, &Container{Holder: carrier, Version: 1, LastIndex: 1, HolderIndex: 1})}
	return &contract.Context{Origin: carrier, Index: 2, Config: consortiumtest.New("test", 9, 2).Config, State: state, Scratch: make([]byte, 0, 1024)}, payload
}

func TestHandoffDoesNotAllocate(t *testing.T) {
	ctx, payload := newHandoffContext(t)
	var outcome contract.Outcome
	require.Zero(t, testing.AllocsPerRun(100, func() { outcome = Contract{}.Apply(ctx, payload) }))
	require.True(t, outcome.IsCommitted())
}

func BenchmarkHandoff(b *testing.B) {
	ctx, payload := newHandoffContext(b)
	for b.Loop() {
		Contract{}.Apply(ctx, payload)
	}
}

// FuzzApply checks that no payload panics, and that no payload of a third
// company takes a container or changes its version.
func FuzzApply(f *testing.F) {
	for kind := KindRegister; kind <= KindAnnul; kind++ {
		for _, operation := range []Operation{
			{Container: number, Event: fullEvent}, {Container: number, Company: port}, {Container: number, Reference: 2}, {Company: port},
		} {
			operation.Kind = kind
			if payload, err := operation.Encode(); err == nil {
				f.Add(payload)
			}
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newScenario(t)
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		_, outcome := s.Execute(insurer, Name, payload)
		s.requireHolder(port, 2)
		_, err := DecodeOperation(payload)
		require.Equal(t, err != nil, outcome.Code == contract.CodeMalformed)
		if outcome.IsCommitted() {
			_, err = DecodeOutput(outcome.Output)
			require.NoError(t, err)
		}
		_, _ = DecodeOutput(payload)
		_, _ = decodeCorrection(payload)
		_, _ = decodeAnnulment(payload)
		_ = decodeContainer(payload, &Container{})
	})
}

package custody

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
)

var fullEvent = Event{
	Type: "GTIN", Time: EventTime{UnixMilli: 1_800_000_000_000, OffsetMinutes: -210}, Location: "NLRTM",
	Load: LoadLaden, Seals: []string{"0012345", "B7"}, Remark: "dent\nleft door", OutsideParty: "Depot 4",
}

func TestOperationRoundTrip(t *testing.T) {
	operation := Operation{Kind: KindHandoff, Container: number, Company: port, ExpectedVersion: 7, Deadline: 8,
		OfferExpiry: 9, Event: fullEvent}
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

func TestFieldsOfRuleVersion2RoundTrip(t *testing.T) {
	event := fullEvent
	event.Vessel, event.Voyage, event.Facility = "9811000", "042W", strings.Repeat("9", 20)
	for _, operation := range []Operation{
		{Kind: KindHandoff, Container: number, Company: port, Event: event},
		{Kind: KindReceive, Container: "BOX1", ExpectedVersion: 7, Deadline: 8, OfferExpiry: 9, IsImmediate: true},
		{Kind: KindAccept, Container: "CSQU3054380", Company: port},
		{Kind: KindHold, Container: number, HoldScope: HoldAll, Readers: []string{port}, Visibility: VisibilityParties},
		{Kind: KindAgree, Company: port, ReceiverReports: true},
		{Kind: KindCorrect, Container: number, Reference: 3, ClearedFields: FieldSeals, EarliestTime: 5,
			Proof: []byte{1}},
	} {
		payload, err := operation.Encode()
		require.NoError(t, err)
		require.True(t, NeedsRuleVersion2(payload))
		decoded, err := DecodeOperation(payload)
		require.NoError(t, err)
		require.Equal(t, operation, decoded)
		_, outcome := newScenarioWithVersion(t, 1).Execute(carrier, Name, payload)
		require.Equal(t, contract.CodeMalformed, outcome.Code)
	}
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
		"limit is 1000": {Kind: KindHold, Container: number,
			Event: Event{Remark: strings.Repeat("x", 1001)}},
		"seal is empty": {Kind: KindHold, Container: number, Event: Event{Seals: []string{""}}},
	} {
		_, err := operation.Encode()
		require.ErrorContains(t, err, expected)
	}
}

var (
	agreedRow      = []byte{rowFormat2, agreementAgreed}
	liveReportsRow = appendLiveReport([]byte{rowFormat2, 1},
		&liveReport{giver: port, receiver: carrier, eventTime: fullEvent.Time.UnixMilli})
	emptyReportPage = [reportPageBytes]byte{rowFormat2}
)

// fixedState holds a container row, an agreement and a live report, and never allocates.
type fixedState struct{ row []byte }

func (s *fixedState) Get(key []byte) ([]byte, bool) {
	if key[0] == agreementPrefix[0] {
		return agreedRow, true
	}
	if key[0] == checkedHoldersKey[0] {
		return nil, false
	}
	if key[0] == liveReportsPrefix[0] {
		return liveReportsRow, true
	}
	if key[0] == reportLogPrefix[0] {
		return emptyReportPage[:], true
	}
	return s.row, true
}
func (s *fixedState) Put(_, _ []byte) {}
func (s *fixedState) Delete([]byte)   {}

// newHandoffContext dates the handoff ageMillis before a whole second. Unless that is 0, rule version 3 stores it.
func newHandoffContext(t testing.TB, ageMillis int64) (*contract.Context, []byte) {
	operation := Operation{Kind: KindHandoff, Container: number, Company: port, ExpectedVersion: 1, Event: fullEvent}
	operation.Event.Time.UnixMilli -= ageMillis
	payload, err := operation.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
	require.NoError(t, err)
	row := appendRow(nil, &Container{Version: 1, LastIndex: 1, HolderIndex: 1}, holderIDs{holder: 1})
	return &contract.Context{
		Origin: carrier, Index: 2, Time: fullEvent.Time.UnixMilli, Config: consortiumtest.New("test", 9, 2).Config,
		State: &fixedState{row: row}, Scratch: make([]byte, 0, 1024),
	}, payload
}

func TestHandoffDoesNotAllocate(t *testing.T) {
	for ageMillis := range int64(2) {
		ctx, payload := newHandoffContext(t, ageMillis)
		for ruleVersion := consortium.RuleVersion2; ruleVersion <= consortium.LatestRuleVersion; ruleVersion++ {
			ctx.Config.Version = ruleVersion
			var outcome contract.Outcome
			require.Zero(t, testing.AllocsPerRun(100, func() { outcome = Contract{}.Apply(ctx, payload) }),
				"rule version %d, age %d ms", ruleVersion, ageMillis)
			require.True(t, outcome.IsCommitted())
		}
	}
}

func BenchmarkHandoff(b *testing.B) {
	ctx, payload := newHandoffContext(b, 1)
	for b.Loop() {
		Contract{}.Apply(ctx, payload)
	}
}

// FuzzApply checks that no payload panics, and that no payload of a third
// company takes a container or changes its version.
func FuzzApply(f *testing.F) {
	for kind := KindRegister; kind <= KindExtension; kind++ {
		for _, operation := range []Operation{
			{Container: number, Event: fullEvent}, {Container: number, Company: port}, {Company: port},
			{Container: number, Reference: 2}, {Container: "BOX1", Event: Event{Vessel: "9811000"},
				Readers: []string{port}},
			{Container: number, Reference: 1, Proof: []byte{1, 0, 0, 2}},
			{Container: number, Reference: 1, Company: port, DisclosedKeys: []DisclosedKey{{Index: 1}}},
			{Container: number, Subtype: 1, ExtensionData: "data"}, {Subtype: 1},
		} {
			operation.Kind = kind
			if payload, err := operation.Encode(); err == nil {
				f.Add(payload)
			}
			if payload, err := operation.AppendSealed(nil, Sender{}, &GroupKey{},
				KeyReference{KeyIndex: 1}); err == nil {
				f.Add(payload)
			}
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newScenario(t)
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		_, outcome := s.Execute(insurer, Name, payload)
		s.requireHolder(port, 2)
		operation, err := DecodeOperation(payload)
		if operation.Subtype != 0 || operation.ExtensionData != "" { // No extension lets a third company act.
			require.False(t, outcome.IsCommitted())
		} else {
			isUnknownKind := operation.Kind.GetFirstRuleVersion() > scenarioRuleVersion
			require.Equal(t, err != nil || isUnknownKind, outcome.Code == contract.CodeMalformed)
		}
		if outcome.IsCommitted() {
			_, err = DecodeOutput(outcome.Output)
			require.NoError(t, err)
		}
		require.NotEqual(t, contract.CodePanic, outcome.Code)
		Contract{}.GetCost(payload)
		var batch BatchContract
		batch.StartBatch(s.Config)
		batch.AddPayload(insurer, payload, func([]byte) {})
		_, _ = DecodeOutput(payload)
		_, _ = decodeCorrection(payload)
		_, _ = decodeAnnulment(payload)
		_ = decodeVersion1Row(payload, &Container{})
	})
}

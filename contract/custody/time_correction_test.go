package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// newGovernedScenario is newScenario with the governance contract, and with standing agreements for insurer.
func newGovernedScenario(t *testing.T) scenario {
	s := scenario{contracttest.NewWithVersion(t, scenarioRuleVersion, Contract{}, governance.Contract{}), t}
	s.commit(carrier, Operation{Kind: KindRegister})
	return s
}

// correctTime sets the shared time back to trueTime, and calls finishSlot after the last approval, in its slot.
func (s scenario) correctTime(trueTime int64, finishSlot func()) {
	operation := governance.Operation{
		Kind: governance.KindPropose, Epoch: s.Config.Epoch, Change: governance.Change{SharedTime: trueTime},
	}
	payload, err := operation.Encode()
	require.NoError(s.t, err)
	s.RunInOneSlot(func() {
		for _, company := range []string{carrier, port, customs} {
			_, outcome := s.Execute(company, governance.Name, payload)
			require.Empty(s.t, outcome.Code, outcome.Reason)
		}
		finishSlot()
	})
	require.Equal(s.t, trueTime, s.Time)
}

func TestViewsCorrectTheWholeSlotOfATimeCorrection(t *testing.T) {
	s := newGovernedScenario(t)
	trueTime := s.Time + time.Hour.Milliseconds()
	s.Time += 2 * day.Milliseconds()
	falseTime := s.Time
	var lastIndex uint64
	s.correctTime(trueTime, func() {
		s.commit(carrier, newHandoff(port, Event{}))
		lastIndex, _ = s.commit(port, newMovement(Event{OutsideParty: "Trucker"}))
	})
	s.Time = falseTime
	container, reader := s.getContainer(), s.newHistoryReader()
	reader.Clock.EpochSizes = []uint64{lastIndex + 1}
	for _, find := range []func(*Container, int64) (Custody, bool, error){reader.FindCustody, reader.FindRecordedCustody} {
		custody, found, err := find(&container, trueTime+1)
		require.NoError(t, err)
		require.Equal(t, port+"/Trucker", formatCustody(custody, found))
	}

	s.commit(port, newMovement(Event{Time: s.getTimeBefore(day), OutsideParty: "Depot"}))
	container = s.getContainer()
	outsideParty, err := reader.GetOutsideParty(&container)
	require.NoError(t, err)
	require.Equal(t, "Depot", outsideParty.Name)

	// An entry of the next epoch is not corrected, although its commit time equals the false one.
	index, _ := s.commit(port, newMovement(Event{}))
	container = s.getContainer()
	projection, err := reader.ReadProjection(&container, index)
	require.NoError(t, err)
	require.Equal(t, falseTime, projection.FindRecord(index).GetEffectiveTime())
}

func TestReturnInTheSlotOfATimeCorrectionBlocksNoTrueMove(t *testing.T) {
	s := newGovernedScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	trueTime := s.Time + time.Hour.Milliseconds()
	s.Time += 2 * day.Milliseconds()
	s.correctTime(trueTime, func() { s.commit(port, newHandoff(carrier, Event{})) })
	s.Time += 3 * day.Milliseconds()
	_, outcome := s.execute(carrier, newMovement(Event{Time: s.getTimeBefore(2 * day)}))
	requireCommit := func(t require.TestingT) { require.Empty(t, outcome.Code, outcome.Reason) }
	if s.Config.HasRuleVersion(consortium.RuleVersion3) {
		requireCommit(t)
	} else {
		knownbug.ExpectFailure(t, requireCommit)
	}
}

func TestProposalFromAFalseSharedTimeKeepsItsLifetime(t *testing.T) {
	s := newGovernedScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	trueTime := s.Time
	s.Time += 60 * day.Milliseconds()
	proposalIndex, _ := s.commit(carrier, Operation{Kind: KindCorrect, Reverse: true})
	s.correctTime(trueTime, func() {})
	s.Time += (CorrectionLifetime + day).Milliseconds()
	_, outcome := s.execute(port, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	requireExpiry := func(t require.TestingT) { require.Equal(t, CodeExpired, outcome.Code) }
	if s.Config.HasRuleVersion(consortium.RuleVersion3) {
		requireExpiry(t)
	} else {
		knownbug.ExpectFailure(t, requireExpiry)
	}
}

func TestLifetimesStartNoLaterThanTheCorrectedTime(t *testing.T) {
	for _, lead := range []time.Duration{time.Hour, 60 * day} {
		s := scenario{contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{}, governance.Contract{}), t}
		s.commit(carrier, Operation{Kind: KindRegister})
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(insurer, Operation{Kind: KindRevoke, Company: port})
		trueTime := s.Time
		s.Time += lead.Milliseconds()
		replacedIndex := s.requireAction(ActionRequested, customs, Operation{Kind: KindReceive})
		requestIndex := s.requireAction(ActionRequested, customs, Operation{Kind: KindReceive})
		longRequest := Operation{Kind: KindReceive, OfferExpiry: trueTime + 90*day.Milliseconds()}
		longIndex := s.requireAction(ActionRequested, carrier, longRequest)
		offerIndex := s.requireAction(ActionOffered, port, newHandoff(insurer, Event{}))
		proposalIndex, _ := s.commit(carrier, Operation{Kind: KindCorrect, Reverse: true})
		s.correctTime(trueTime, func() {})

		// requireOpen compares the indexes that the state and the history show as open at trueTime + age.
		requireOpen := func(age time.Duration, expected ...uint64) *Projection {
			s.Time = trueTime + age.Milliseconds()
			container := s.getContainer()
			var stateIndexes, historyIndexes []uint64
			for _, offer := range append(container.Requests, container.Offer) {
				if offer.IsOpen(s.getClock()) {
					stateIndexes = append(stateIndexes, offer.Index)
				}
			}
			page, err := ListCorrections(s.GetScanFunc(Name), port, s.getClock(), "", 0)
			require.NoError(t, err)
			for _, correction := range page.Items {
				stateIndexes = append(stateIndexes, correction.Index)
			}
			projection, err := s.newHistoryReader().ReadProjection(&container, 1)
			require.NoError(t, err)
			for _, record := range projection.Records {
				if record.State == StateOpen {
					historyIndexes = append(historyIndexes, record.Index)
				}
			}
			require.Equal(t, expected, stateIndexes)
			require.Equal(t, expected, historyIndexes)
			return projection
		}
		projection := requireOpen(DefaultOfferLifetime, requestIndex, longIndex, offerIndex, proposalIndex)
		require.Equal(t, requestIndex, projection.FindRecord(replacedIndex).ChangedBy)
		requireOpen(DefaultOfferLifetime+time.Millisecond, longIndex, proposalIndex)
		require.Contains(t, s.requireRejection(CodeExpired, insurer, Operation{Kind: KindAccept}),
			formatTime(trueTime+DefaultOfferLifetime.Milliseconds()))
		requireOpen(CorrectionLifetime, longIndex, proposalIndex)
		requireOpen(CorrectionLifetime+time.Millisecond, longIndex)
		// A second correction reopens nothing, and the next proposal deletes the expired one.
		s.correctTime(trueTime, func() {})
		requireOpen(0, longIndex)
		s.commit(carrier, Operation{Kind: KindCorrect, Reverse: true})
		s.requireRejection(CodeNoCorrection, port, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	}
}

func TestTimeCorrectionKeepsTheSendersOfferExpiry(t *testing.T) {
	s := newGovernedScenario(t)
	s.commit(insurer, Operation{Kind: KindRevoke, Company: carrier})
	trueTime, offer := s.Time, newHandoff(insurer, Event{})
	offer.OfferExpiry = trueTime + 9*day.Milliseconds()
	s.requireAction(ActionOffered, carrier, offer)
	s.Time += 3 * day.Milliseconds()
	s.correctTime(trueTime, func() {})
	s.Time += 8 * day.Milliseconds()
	_, outcome := s.execute(insurer, Operation{Kind: KindAccept})
	requireCommit := func(t require.TestingT) { require.Empty(t, outcome.Code, outcome.Reason) }
	if s.Config.Version == consortium.RuleVersion3 {
		knownbug.ExpectFailure(t, requireCommit)
	} else {
		requireCommit(t)
	}
}

func TestTimeCorrectionKeepsTheCauseOfAnEarlierExpiry(t *testing.T) {
	s := newGovernedScenario(t)
	overdueIndex := s.requireAction(ActionRequested, insurer, Operation{Kind: KindReceive})
	s.Time += 8 * day.Milliseconds()
	requestIndex := s.requireAction(ActionRequested, customs, Operation{Kind: KindReceive})
	transferIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	proposalIndex, _ := s.commit(carrier, Operation{Kind: KindCorrect, Reverse: true})
	nextTransferIndex, _ := s.commit(port, newHandoff(customs, Event{}))
	s.Time += 40 * day.Milliseconds()
	s.correctTime(s.Time-time.Hour.Milliseconds(), func() {})
	s.requireState(overdueIndex, StateExpired, 0)
	s.requireState(requestIndex, StateExpired, transferIndex)
	s.requireState(proposalIndex, StateExpired, nextTransferIndex)
}

func TestUpgradeKeepsTheCauseOfAnEarlierExpiry(t *testing.T) {
	s := newGovernedScenario(t)
	trueTime := s.Time
	s.Time += 60 * day.Milliseconds()
	requestIndex := s.requireAction(ActionRequested, customs, Operation{Kind: KindReceive})
	s.correctTime(trueTime, func() {})
	s.Time += 8 * day.Milliseconds()
	transferIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	// Under rule version 3, the request has expired before the transfer.
	expected := map[int]uint64{consortium.RuleVersion2: transferIndex}[s.Config.Version]
	s.requireState(requestIndex, StateExpired, expected)

	container, reader, upgraded := s.getContainer(), s.newHistoryReader(), *s.Config
	upgraded.Version = consortium.RuleVersion3
	reader.Clock.Config = &upgraded
	projection, err := reader.ReadProjection(&container, 1)
	require.NoError(t, err)
	require.Equal(t, expected, projection.FindRecord(requestIndex).ChangedBy)
}

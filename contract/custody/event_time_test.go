package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

const day = 24 * time.Hour

func TestEventDatedBeforeTheSenderReceivedTheContainerNeverMovesIt(t *testing.T) {
	for name, returnAge := range map[string]time.Duration{
		"days later": 3 * day, "within the clock skew": 6*day - time.Minute, "undated": 0,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			first, returned := Event{Time: s.getTimeBefore(6 * day)}, Event{}
			if returnAge != 0 {
				returned.Time = s.getTimeBefore(returnAge)
			}
			s.commit(carrier, Operation{Kind: KindAgree, Company: port, ReceiverReports: true})
			s.commit(carrier, newHandoff(port, first))
			s.commit(port, newHandoff(carrier, returned))
			s.requireRejection(CodeStaleEvent, carrier, newHandoff(port, first))
			s.requireRejection(CodeStaleEvent, carrier, newHandoff(insurer, first))
			s.requireRejection(CodeStaleEvent, carrier, newMovement(first))
			s.requireRejection(CodeStaleEvent, port, Operation{Kind: KindReceive, Event: first})
			movementIndex, _ := s.commit(carrier, newMovement(Event{}))
			s.requireRejection(CodeStaleEvent, carrier, s.newCorrection(movementIndex, first))
			s.commit(carrier, newHandoff(insurer, Event{}))
			s.requireRejection(CodeStaleEvent, insurer, Operation{Kind: KindAccept, Event: first})
		})
	}
}

func TestLateReportOfARealMoveCommits(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{Type: "DISC", Time: s.getTimeBefore(3 * day)}))
	s.commit(port, newHandoff(customs, Event{Time: s.getTimeBefore(3*day + MaxClockSkew)}))
	s.commit(customs, newHandoff(carrier, Event{}))
	s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(2 * day)}))
}

func TestNoClaimedTimeBlocksTheNextHolder(t *testing.T) {
	s := newScenario(t)
	s.requireRejection(CodeFutureEvent, carrier, newHandoff(port, Event{Time: s.getTimeBefore(-45 * 365 * day)}))
	latest := Event{Time: s.getTimeBefore(-MaxClockSkew)}
	s.commit(carrier, newHandoff(port, latest))
	s.commit(port, newMovement(latest))
	s.commit(port, newHandoff(carrier, latest))
	s.commit(carrier, newHandoff(port, Event{Time: s.getTimeBefore(0)}))
}

func TestCorrectedSharedTimeBlocksNoMoveAndRevivesNoOffer(t *testing.T) {
	s := newScenario(t)
	trueTime := s.Time
	s.commit(carrier, Operation{Kind: KindRegister, Container: "BOX1", AsMarked: true})
	s.commit(carrier, Operation{Kind: KindHandoff, Container: "BOX1", Company: insurer, OfferExpiry: s.Time + 1000})
	s.Time += 2 * day.Milliseconds()
	s.commit(carrier, newHandoff(port, Event{}))
	index, _ := s.commit(port, newHandoff(carrier, Event{}))
	s.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, Index: index, From: s.Time, To: trueTime}}
	s.Time = trueTime
	s.requireRejection(CodeExpired, insurer, Operation{Kind: KindAccept, Container: "BOX1"})
	s.commit(carrier, newHandoff(customs, Event{Time: s.getTimeBefore(0)}))
	require.Equal(t, customs+"/", s.findCustody(0))
}

func TestMovesUnderAFalseSharedTimeCountFromItsCorrection(t *testing.T) {
	s := newScenario(t)
	trueTime := s.Time + time.Hour.Milliseconds()
	s.Time += 2 * day.Milliseconds()
	s.commit(carrier, newHandoff(port, Event{}))
	s.commit(port, newHandoff(carrier, Event{}))
	s.commit(carrier, newHandoff(port, Event{}))
	index, _ := s.commit(port, newMovement(Event{OutsideParty: "Trucker"}))
	s.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, Index: index, From: s.Time, To: trueTime}}
	s.Time = trueTime + time.Hour.Milliseconds()

	container, reader := s.getContainer(), s.newHistoryReader()
	assert.Equal(t, port+"/Trucker", s.findCustody(0))
	recorded, found, err := reader.FindRecordedCustody(&container, s.Time)
	require.NoError(t, err)
	assert.Equal(t, port+"/Trucker", formatCustody(recorded, found))
	dryRun := DryRun{Container: container, clock: s.getClock()}
	assert.LessOrEqual(t, dryRun.GetEarliestTime(), trueTime)

	s.commit(port, newMovement(Event{Time: s.getTimeBefore(time.Minute), OutsideParty: "Barge"}))
	assert.Equal(t, "Barge", s.getOutsideParty())
	s.commit(port, newMovement(Event{Time: s.getTimeBefore(30 * time.Minute), OutsideParty: "Depot"}))
	assert.Equal(t, port+"/Barge", s.findCustody(0))
	assert.Equal(t, port+"/Depot", s.findCustody(20*time.Minute))
	container = s.getContainer()
	earliestTime, err := reader.FindEarliestTime(&container, false)
	require.NoError(t, err)
	assert.LessOrEqual(t, earliestTime, trueTime)
}

func TestFalseTimesDoNotReturnWhenTheSharedTimePassesThem(t *testing.T) {
	for _, isDated := range []bool{false, true} {
		s := newScenario(t)
		trueTime, event := s.Time, Event{}
		s.Time += 2 * day.Milliseconds()
		if isDated {
			event.Time = s.getTimeBefore(time.Second)
		}
		s.commit(carrier, newHandoff(port, event))
		s.commit(port, newHandoff(carrier, event))
		index, _ := s.commit(carrier, newMovement(Event{Time: event.Time, OutsideParty: "Trucker"}))
		s.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, Index: index, From: s.Time, To: trueTime}}
		s.Time = trueTime + 3*day.Milliseconds()

		assert.Equal(t, carrier+"/Trucker", s.findCustody(2*day))
		s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(2 * day), OutsideParty: "Depot"}))
		assert.Equal(t, "Depot", s.getOutsideParty())
	}
}

func TestTrueEventTimesAfterTheCorrectedTimeStillBoundMoves(t *testing.T) {
	s := newScenario(t)
	proposalTime := s.Time
	s.Time += 2 * day.Milliseconds()
	first := Event{Time: s.getTimeBefore(47 * time.Hour)}
	s.commit(carrier, newHandoff(port, first))
	index, _ := s.commit(port, newHandoff(carrier, Event{Time: s.getTimeBefore(45 * time.Hour)}))
	s.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, Index: index, From: s.Time, To: proposalTime}}

	assert.Equal(t, port+"/", s.findCustody(46*time.Hour))
	dryRun, err := s.newHistoryReader().StartDryRun(s.GetReader(Name), number, 0,
		func(*HistoryEntry) bool { return true })
	require.NoError(t, err)
	assert.Greater(t, dryRun.GetEarliestTime(), first.Time.UnixMilli)
}

func TestViewsFollowEventTimes(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{Type: "DISC", Time: s.getTimeBefore(3 * day)}))
	s.commit(port, newMovement(Event{Time: s.getTimeBefore(day), OutsideParty: "Depot"}))
	s.commit(port, newMovement(Event{Time: s.getTimeBefore(2 * day), OutsideParty: "Trucker"}))
	require.Equal(t, "Depot", s.getOutsideParty())
	for dayCount, expected := range []string{port + "/Depot", port + "/Depot", port + "/Trucker", port + "/", ""} {
		require.Equal(t, expected, s.findCustody(time.Duration(dayCount)*day))
	}
}

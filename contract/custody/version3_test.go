package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// expectation is an operation with the rejection code that it must get, which is empty if it must commit.
type expectation struct {
	code      string
	origin    string
	operation Operation
}

// version3Fixes holds, for each bug whose fix changes an outcome, a function that prepares the operation that shows it.
var version3Fixes = map[string]func(s scenario) expectation{
	"retraction restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "GTOT"}, "GTIN")
		return expectation{CodeOnHold, carrier, s.newRetraction(index)}
	},
	"concurrent retractions restore a departure under a hold": func(s scenario) expectation {
		first := s.holdAfterGateIn(Event{Type: "GTOT"}, "GTIN")
		second, _ := s.commit(carrier, newMovement(Event{Type: "GTIN"}))
		// Each node sees the other arrival standing, and attaches its proof. A retraction takes no condition.
		firstRetraction, secondRetraction := s.newRetraction(first), s.newRetraction(second)
		s.execute(carrier, firstRetraction)
		return expectation{CodeOnHold, carrier, secondRetraction}
	},
	"new time restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "PICK"}, "GTIN")
		return expectation{CodeOnHold, carrier, s.newCorrection(index, s.newDatedEvent(3))}
	},
	"retraction of a corrected move restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "GTOT", OutsideParty: "Jansen"}, "GTOT")
		s.commit(carrier, s.newCorrection(index, Event{Type: "GTIN"}))
		return expectation{CodeOnHold, carrier, s.newRetraction(index)}
	},
	"new time of an accepted request restores a departure under a hold": func(s scenario) expectation {
		s.commit(insurer, Operation{Kind: KindReceive, Event: Event{Type: "GTIN", Time: s.newDatedEvent(2).Time}})
		s.commit(carrier, Operation{
			Kind: KindAccept, Company: insurer, Event: Event{Type: "GTOT", Time: s.newDatedEvent(3).Time},
		})
		s.commit(customs, Operation{Kind: KindHold})
		correction := s.newCorrection(0, s.newDatedEvent(1))
		correction.MayRestoreDeparture = s.Config.HasRuleVersion(consortium.RuleVersion3)
		index, _ := s.commit(insurer, correction)
		return expectation{CodeOnHold, carrier, Operation{Kind: KindConfirmCorrection, Reference: index}}
	},
	"request is accepted during an open offer": func(s scenario) expectation {
		s.commit(port, Operation{Kind: KindReceive})
		s.commit(carrier, newHandoff(insurer, Event{}))
		return expectation{CodeOfferOpen, carrier, Operation{Kind: KindAccept, Company: port}}
	},
	"second reversal": func(s scenario) expectation {
		index, _ := s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(customs, Event{}))
		s.reverseLatest(port, customs)
		return expectation{"", port, s.prepare(Operation{Kind: KindCorrect, Reference: index, Reverse: true})}
	},
	"retracted time bounds the next holder": func(s scenario) expectation {
		index, _ := s.commit(carrier, newMovement(s.newDatedEvent(1)))
		s.commit(carrier, s.newRetraction(index))
		s.commit(carrier, newHandoff(port, Event{}))
		return expectation{"", port, newMovement(s.newDatedEvent(5))}
	},
	"time that a former holder retracted bounds the holder": func(s scenario) expectation {
		index, _ := s.commit(carrier, newMovement(s.newDatedEvent(1)))
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(carrier, s.newRetraction(index))
		return expectation{"", port, newMovement(s.newDatedEvent(5))}
	},
	"corrected time bounds the holder after a reversal": func(s scenario) expectation {
		index, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(5)))
		s.commit(port, newHandoff(customs, s.newDatedEvent(4)))
		s.reverseLatest(port, customs)
		s.agreeOn(port, carrier, s.newCorrection(index, s.newDatedEvent(8)))
		return expectation{"", port, newMovement(s.newDatedEvent(7))}
	},
	"corrected time of a separate offer bounds the holder": func(s scenario) expectation {
		s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT", Time: s.newDatedEvent(9).Time}))
		s.commit(insurer, Operation{Kind: KindAccept, Event: Event{Type: "GTIN", Time: s.newDatedEvent(8).Time}})
		s.agreeOn(carrier, insurer, s.newCorrection(0, Event{Type: "GTOT", Time: s.newDatedEvent(2).Time}))
		return expectation{"", insurer, newMovement(s.newDatedEvent(5))}
	},
	"repetition of a reversed handoff counts as a return": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, Event{}))
		s.reverseLatest(carrier, port)
		s.commit(carrier, newHandoff(port, Event{}))
		return expectation{"", port, newMovement(s.newDatedEvent(1))}
	},
	"late movement follows its transfer in one request": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
		late := newMovement(s.newDatedEvent(3))
		late.TransferDistance = 1
		return expectation{"", carrier, late}
	},
	"late movement follows two transfers in one request": func(s scenario) expectation {
		s.commit(port, Operation{Kind: KindAgree, Company: carrier, ReceiverReports: true})
		s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
		s.commit(carrier, Operation{Kind: KindReceive, Event: s.newDatedEvent(1)})
		late := newMovement(s.newDatedEvent(3))
		late.TransferDistance = 2
		return expectation{"", carrier, late}
	},
	"live report is repeated after a round of three companies": func(s scenario) expectation {
		event := Event{Type: "DISC", Time: s.getTimeBefore(0)}
		s.passRound(event)
		return expectation{CodeStaleEvent, carrier, newHandoff(port, event)}
	},
	"registration makes a remark valid whose holder is no reader": func(scenario) expectation {
		remark := Operation{Kind: KindRemark, Event: Event{Remark: "x"}, IsRejectionExpected: true}
		return expectation{CodeReadersChanged, port, remark}
	},
	"prefix is reserved after the readers were chosen": func(s scenario) expectation {
		s.Config.GetMember(insurer).Prefixes = []string{number[:4]}
		return expectation{CodeReadersChanged, carrier, Operation{Kind: KindHandoff, Company: port, OmitsPrefixOwner: true}}
	},
	"answer is overtaken by another holder's offer": func(s scenario) expectation {
		s.commit(carrier, newHandoff(insurer, Event{}))
		acceptance := Operation{Kind: KindAccept}
		if s.Config.HasRuleVersion(consortium.RuleVersion3) {
			acceptance.Company, acceptance.AnswersOffer = carrier, true
		}
		s.commit(carrier, Operation{Kind: KindCancel})
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(insurer, Event{}))
		return expectation{CodeNotHolder, insurer, acceptance}
	},
	"hold overtakes a handoff and its correction": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(customs, Operation{Kind: KindHold})
		s.requireRejection(CodeOnHold, port, newHandoff(carrier, Event{}))
		correction := Operation{Kind: KindCorrect, Company: carrier, Event: Event{Remark: "dent"}, TransferDistance: 1}
		return expectation{CodeReadersChanged, port, correction}
	},
	"expired proposal keeps its rows": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, Event{}))
		index, _ := s.commit(carrier, s.newCorrection(0, Event{Remark: "dent"}))
		s.Time += CorrectionLifetime.Milliseconds() + 1
		s.commit(port, s.newCorrection(0, Event{Remark: "scratch"}))
		return expectation{CodeNoCorrection, port, Operation{Kind: KindDeclineCorrection, Reference: index}}
	},
	"hold outlives the customs role": func(s scenario) expectation {
		index, _ := s.commit(customs, Operation{Kind: KindHold})
		s.Config.GetMember(customs).Roles, s.Config.GetMember(port).Roles = nil, []string{consortium.RoleCustoms}
		return expectation{"", port, Operation{Kind: KindRelease, Reference: index}}
	},
	"handoff renews no allowance": func(s scenario) expectation {
		index, _ := s.commit(port, Operation{Kind: KindRemark, Event: Event{Remark: "dent"}})
		for range ProposalAllowance {
			s.commit(port, s.newCorrection(index, Event{Remark: "scratch"}))
		}
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(customs, Event{}))
		s.commit(customs, newHandoff(carrier, Event{}))
		return expectation{"", port, s.newRetraction(index)}
	},
}

// passRound hands the container from carrier through port and customs back to carrier, each time with event.
func (s scenario) passRound(event Event) {
	s.commit(carrier, newHandoff(port, event))
	s.commit(port, newHandoff(customs, event))
	s.commit(customs, newHandoff(carrier, event))
}

// holdAfterGateIn records departure and a later movement of eventType, whose index it returns, and places a hold.
func (s scenario) holdAfterGateIn(departure Event, eventType string) uint64 {
	departure.Time = s.newDatedEvent(2).Time
	s.commit(carrier, newMovement(departure))
	index, _ := s.commit(carrier, newMovement(Event{Type: eventType, Time: s.newDatedEvent(1).Time}))
	s.commit(customs, Operation{Kind: KindHold})
	return index
}

func TestFixesOfRuleVersion3(t *testing.T) {
	for name, prepare := range version3Fixes {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithVersion(t, consortium.RuleVersion3)
			expected := prepare(s)
			s.requireRejection(expected.code, expected.origin, expected.operation)
		})
	}
}

func TestRuleVersion2LacksTheFixesOfVersion3(t *testing.T) {
	for name, prepare := range version3Fixes {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithVersion(t, consortium.RuleVersion2)
			expected := prepare(s)
			// A node sets these fields only under rule version 3.
			operation := expected.operation
			operation.IsRejectionExpected, operation.OmitsPrefixOwner, operation.TransferDistance = false, false, 0
			_, outcome := s.execute(expected.origin, operation)
			require.NotEqual(t, contract.CodeMalformed, outcome.Code)
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected.code, outcome.Code) })
		})
	}
}

func TestMissedTransferIsRecordedAfterSuccessiveReversals(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	index, _ := s.commit(carrier, newHandoff(customs, s.newDatedEvent(7)))
	s.commit(customs, newHandoff(port, s.newDatedEvent(5)))
	reversal := Operation{Kind: KindCorrect, Reference: index, Reverse: true}
	s.requireRejection(CodeNotCorrectable, carrier, s.prepare(reversal))
	s.reverseLatest(customs, port)
	s.requireRejection(CodeNotCorrectable, carrier, reversal)
	s.requireRejection(CodeNotAuthorized, port, s.prepare(reversal))

	overtakenIndex, _ := s.commit(carrier, s.prepare(reversal))
	s.commit(customs, newHandoff(port, Event{}))
	s.reverseLatest(customs, port)
	s.requireRejection(CodeNotCorrectable, customs, Operation{Kind: KindConfirmCorrection, Reference: overtakenIndex})

	s.agreeOn(carrier, customs, s.prepare(reversal))
	s.commit(carrier, newHandoff(port, s.newDatedEvent(9)))
	s.commit(port, newHandoff(customs, s.newDatedEvent(7)))
	s.requireHolders(map[int]string{8: port, 6: customs, 0: customs})
}

// The row cannot show that a request which names an outside party is later than the holder's movement.
func TestOutsidePartyOfARequestOutlastsAnEarlierMovement(t *testing.T) {
	getOutsideParty := func(ruleVersion int) string {
		s := newScenarioWithVersion(t, ruleVersion)
		pickUp := Event{Type: "PICK", Time: s.newDatedEvent(1).Time, OutsideParty: "Jansen"}
		s.commit(insurer, Operation{Kind: KindReceive, Event: pickUp})
		s.commit(carrier, newHandoff(insurer, Event{Type: "DISC", Time: s.newDatedEvent(3).Time}))
		require.Equal(t, "Jansen", s.getOutsideParty())
		s.commit(insurer, newMovement(s.newDatedEvent(2)))
		require.Equal(t, insurer+"/Jansen", s.findCustody(0))
		return s.getOutsideParty()
	}
	require.Equal(t, "Jansen", getOutsideParty(consortium.RuleVersion3))
	actual := getOutsideParty(consortium.RuleVersion2)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "Jansen", actual) })
}

// Rule version 1 stored no event with an offer, so only a proof shows that it is no departure.
func TestDischargeOfferedUnderRuleVersion1IsAcceptedUnderAHold(t *testing.T) {
	for offerType, expectedCode := range map[string]string{"DISC": "", "GTOT": CodeOnHold} {
		s := newScenarioWithVersion(t, consortium.RuleVersion1)
		index, _ := s.commit(carrier, newHandoff(insurer, Event{Type: offerType}))
		s.Config.Version = consortium.RuleVersion3
		holdIndex, _ := s.commit(customs, Operation{Kind: KindHold})
		acceptance := Operation{Kind: KindAccept, Event: Event{Type: "DISC"}}
		s.requireRejection(CodeOnHold, insurer, acceptance)
		acceptance.Proof = s.proveEntry(holdIndex)
		s.requireRejection(CodeOnHold, insurer, acceptance)
		acceptance.Proof = s.proveEntry(index)
		s.requireRejection(expectedCode, insurer, acceptance)
	}
}

// liveReportForm is a kind of report that the contract compares.
type liveReportForm struct {
	offsetMillis int64
	seals        []string
	// variantCode is the result of a report with the same time, and with another type or other details.
	variantCode string
}

var liveReportForms = map[string]liveReportForm{
	"milliseconds": {500, []string{"S1"}, CodeStaleEvent},
	"whole second": {},
}

func TestOnlyTheRepetitionOfAStandingLiveReportIsRejected(t *testing.T) {
	for name, form := range liveReportForms {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithVersion(t, consortium.RuleVersion3)
			event := Event{Type: "DISC", Time: s.getLiveTime(form.offsetMillis), Seals: form.seals}
			s.commit(carrier, newHandoff(port, event))
			s.reverseLatest(carrier, port)
			s.passRound(event)
			s.requireRejection(CodeStaleEvent, port, Operation{Kind: KindReceive, Event: event})
			s.requireRejection(CodeStaleEvent, carrier, newHandoff(port, event))
			for _, variant := range []Event{{Type: "DISC", Time: event.Time, Seals: []string{"S2"}}, {Time: event.Time}} {
				s.requireRejection(form.variantCode, port, Operation{Kind: KindReceive, Event: variant})
			}
			s.passRound(Event{Type: "DISC", Time: EventTime{UnixMilli: event.Time.UnixMilli + 1}, Seals: event.Seals})
			s.commit(carrier,
				Operation{Kind: KindHandoff, Company: port, Event: event, ExpectedVersion: s.getContainer().Version})

			// A declined offer can be made again, and an accepted one cannot.
			offer := newHandoff(insurer, event)
			s.commit(port, offer)
			s.commit(insurer, Operation{Kind: KindDecline})
			s.commit(port, offer)
			s.commit(insurer, Operation{Kind: KindAccept, Event: event})
			s.commit(insurer, newHandoff(customs, event))
			s.commit(customs, newHandoff(port, Event{Time: s.getTimeBefore(0)}))
			s.requireRejection(CodeStaleEvent, port, offer)
			s.requireRejection(form.variantCode, port, newHandoff(insurer, Event{Time: event.Time}))
		})
	}
}

// getLiveTime returns the time that is offsetMillis after the whole second of one minute ago.
func (s scenario) getLiveTime(offsetMillis int64) EventTime {
	return EventTime{UnixMilli: convertToMilli(convertToSecond(s.getTimeBefore(time.Minute).UnixMilli)) + offsetMillis}
}

func TestDistinctTransfersOfOneSecondCommit(t *testing.T) {
	// See TestWholeSecondAndTypeIdentifyATransfer for rule version 4.
	s := newScenarioWithVersion(t, min(scenarioRuleVersion, consortium.RuleVersion3))
	eventTime := s.getLiveTime(0)
	for _, event := range []Event{
		{Type: "DISC", Seals: []string{"S1"}}, {Type: "DISC"}, {Type: "DISC", Seals: []string{"S2"}}, {Type: "GTIN"},
	} {
		event.Time = eventTime
		s.passRound(event)
	}
	for _, seals := range [][]string{{"S1"}, {"S2"}, nil} {
		s.commit(carrier, newHandoff(insurer, Event{Time: eventTime, Seals: seals}))
		s.commit(insurer, Operation{Kind: KindAccept})
		s.commit(insurer, newHandoff(customs, Event{}))
		s.commit(customs, newHandoff(carrier, Event{}))
	}
}

func TestCorrectedTimeIsAvailableToAnotherTransfer(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	event := Event{Time: s.getLiveTime(500)}
	index, _ := s.commit(carrier, newHandoff(port, event))
	s.commit(port, newHandoff(customs, event))
	s.commit(customs, newHandoff(carrier, event))
	s.agreeOn(carrier, port, s.newCorrection(index, Event{Time: event.Time, Remark: "dent"}))
	s.requireRejection(CodeStaleEvent, carrier, newHandoff(port, event))
	s.agreeOn(carrier, port, s.newCorrection(index, Event{Time: s.getTimeBefore(time.Hour)}))
	s.commit(carrier, newHandoff(port, event))
	s.requireRejection(CodeStaleEvent, port, newHandoff(customs, event))
}

func TestBothReportsOfAnAcceptedTransferAreNotRepeated(t *testing.T) {
	for name, form := range liveReportForms {
		for _, answerAge := range []time.Duration{0, time.Second, time.Hour} {
			t.Run(name+"/"+answerAge.String(), func(t *testing.T) {
				s := newScenarioWithVersion(t, consortium.RuleVersion3)
				s.commit(carrier, newMovement(s.newDatedEvent(1)))
				offer := newHandoff(insurer, Event{Type: "GTOT", Time: s.getLiveTime(form.offsetMillis)})
				answerTime := s.getLiveTime(form.offsetMillis - answerAge.Milliseconds())
				answer := Operation{Kind: KindReceive, Event: Event{Type: "GTIN", Time: answerTime}}
				s.commit(port, Operation{Kind: KindReceive, Event: offer.Event})
				s.commit(carrier, offer)
				s.commit(insurer, answer)
				s.commit(insurer, newHandoff(customs, Event{}))
				s.commit(customs, newHandoff(carrier, Event{}))
				s.requireRejection(CodeStaleEvent, carrier, offer)
				if answerAge < MaxClockSkew {
					s.requireRejection(CodeStaleEvent, insurer, answer)
					s.commit(carrier, newHandoff(insurer, Event{}))
					s.requireRejection(CodeStaleEvent, insurer, answer)
				}
			})
		}
	}
}

func TestCorrectionOfAnAcceptedTransferReplacesOnlyTheTimeOfItsEvent(t *testing.T) {
	// The numbers are offsets for getLiveTime, and 0 means no time. The correction sets 300.
	for name, test := range map[string]struct {
		offerType, answerType, correctionType string
		offerOffset, answerOffset             int64
		expectedStaleOffsets                  []int64
	}{
		"acceptance":              {"GTOT", "GTIN", "GTIN", 100, 200, []int64{100, 300}},
		"acceptance without type": {"GTOT", "GTIN", "", 100, 200, []int64{100, 300}},
		"offer":                   {"GTOT", "GTIN", "GTOT", 100, 200, []int64{200, 300}},
		"equal times":             {"GTOT", "GTIN", "GTIN", 100, 100, []int64{100, 300}},
		"undated offer":           {"GTOT", "GTIN", "GTOT", 0, 200, []int64{200}},
		"undated acceptance":      {"GTOT", "GTIN", "GTIN", 100, 0, []int64{100}},
		"one event":               {"DISC", "DISC", "DISC", 100, 100, []int64{300}},
		"one event of two times":  {"DISC", "", "DISC", 100, 200, []int64{100, 300}},
		"inherited time":          {"DISC", "", "", 100, 0, []int64{300}},
	} {
		for _, firstKind := range []Kind{KindHandoff, KindReceive} {
			t.Run(name+"/"+firstKind.String(), func(t *testing.T) {
				s := newScenarioWithVersion(t, consortium.RuleVersion3)
				second := s.getLiveTime(0).UnixMilli
				newEvent := func(eventType string, offset int64) Event {
					if offset == 0 {
						return Event{Type: eventType}
					}
					return Event{Type: eventType, Time: EventTime{UnixMilli: second + offset}}
				}
				sender, other := carrier, insurer
				if firstKind == KindReceive {
					sender, other = other, sender
				}
				s.commit(sender, Operation{Kind: firstKind, Company: other, Event: newEvent(test.offerType, test.offerOffset)})
				s.commit(other, Operation{Kind: KindAccept, Company: sender, Event: newEvent(test.answerType, test.answerOffset)})
				s.agreeOn(carrier, insurer, s.newCorrection(0, newEvent(test.correctionType, 300)))
				s.commit(insurer, newHandoff(customs, Event{}))
				s.commit(customs, newHandoff(carrier, Event{}))
				for _, offset := range []int64{100, 200, 300} {
					request := Operation{Kind: KindReceive, Event: newEvent("", offset)}
					if slices.Contains(test.expectedStaleOffsets, offset) {
						s.requireRejection(CodeStaleEvent, insurer, request)
					} else {
						s.commit(insurer, request)
					}
				}
			})
		}
	}
}

func TestAnswerToAnOfferAnswersNoRequest(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	s.commit(carrier, newHandoff(insurer, Event{}))
	s.commit(insurer, Operation{Kind: KindAccept, Company: carrier, AnswersOffer: true})
	s.commit(carrier, Operation{Kind: KindReceive})
	for _, kind := range []Kind{KindAccept, KindDecline} {
		s.requireRejection(CodeNoOffer, insurer, Operation{Kind: kind, Company: carrier, AnswersOffer: true})
	}
}

func TestTransferDistanceMustLeadToATransferFromTheSender(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
	s.commit(port, newHandoff(customs, s.newDatedEvent(1)))
	late := newMovement(s.newDatedEvent(3))
	for _, distance := range []uint64{2, 2, 5000} {
		late.TransferDistance = distance
		s.requireRejection(CodeNotHolder, carrier, late)
	}
}

func TestExpiryQueueKeepsOnlyOpenProposals(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	s.commit(carrier, newHandoff(port, Event{}))
	for range 20 {
		s.commit(carrier, s.newCorrection(0, Event{Remark: "dent"}))
		s.Time += CorrectionLifetime.Milliseconds()/2 + 1
	}
	for prefix, expectedCount := range map[string]int{correctionPrefix: 2, correctionListPrefix: 4, expiryQueuePrefix: 3} {
		rowCount := 0
		require.NoError(t, s.GetScanFunc(Name)([]byte(prefix), []byte{prefix[0] + 1}, func(_, _ []byte) bool {
			rowCount++
			return true
		}))
		require.Equal(t, expectedCount, rowCount, prefix)
	}
}

func TestRuleVersion2RejectsTheFieldsOfVersion3AsUnknown(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion2)
	late := Operation{Kind: KindMovement, TransferDistance: 1}
	require.Contains(t, s.requireRejection(contract.CodeMalformed, carrier, late), "bits 0x40001 that do not match")
	require.Contains(t, s.requireRejection(contract.CodeMalformed, port, Operation{Kind: KindAccept, Proof: []byte{1}}),
		`accept does not take the field "proof"`)
}

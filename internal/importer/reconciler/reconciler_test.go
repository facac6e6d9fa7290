package reconciler_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const container, carrier, terminal = "CSQU3054383", "company0", "company1"

var clock = custody.Clock{
	Config: consortiumtest.New("pbft", 4, 1).Config, Time: time.Date(2026, 8, 1, 0, 0, 0, 0, time.UTC).UnixMilli(),
}

type emptyState struct{}

func (emptyState) Get([]byte) ([]byte, bool) { return nil, false }

func encodeOperation(kind custody.Kind, arguments *nerovav1.CustodyOperation) ([]byte, error) {
	reference, _ := ledger.ParsePosition(arguments.Reference)
	clearedFields, _ := custody.ParseFields(arguments.ClearFields)
	return custody.Operation{
		Kind: kind, Container: arguments.Container, Company: cmp.Or(arguments.To, arguments.Company),
		ExpectedVersion: arguments.GetExpectedVersion(), Reference: reference.Index, Reverse: arguments.Reverse,
		ReceiverReports: arguments.ReceiverReports, ClearedFields: clearedFields, Event: custody.Event{
			Type: arguments.EventType, Time: resolver.ParseTime(arguments.EventTime), Seals: arguments.Seals,
			Remark: arguments.Remark,
		},
	}.Encode()
}

// memoryLedger holds one container's committed transactions, and the terminal's stored index.
type memoryLedger struct {
	t        *testing.T
	clock    custody.Clock
	origins  []string
	payloads [][]byte
	index    struct {
		Entries []*reconciler.Entry
		Pending *reconciler.Operation
	}
	// random, unless nil, interrupts imports before and after they send an operation.
	random *rand.Rand
}

func newMemoryLedger(t *testing.T, holder string) *memoryLedger {
	l := &memoryLedger{t: t, clock: clock}
	l.commitOperation(holder, custody.KindRegister, &nerovav1.CustodyOperation{Container: container})
	return l
}

func (l *memoryLedger) replayHistory() *custody.DryRun {
	dryRun, err := (&custody.HistoryReader{Clock: l.clock}).StartDryRun(emptyState{}, container, 1, nil)
	require.NoError(l.t, err)
	for index, payload := range l.payloads {
		if _, outcome, err := dryRun.Apply(l.origins[index], payload); err != nil || !outcome.IsCommitted() {
			l.t.Fatal(outcome, err)
		}
	}
	return dryRun
}

func (l *memoryLedger) commitOperation(origin string, kind custody.Kind, arguments *nerovav1.CustodyOperation) {
	payload, err := encodeOperation(kind, arguments)
	require.NoError(l.t, err)
	l.origins, l.payloads = append(l.origins, origin), append(l.payloads, payload)
}

// importFacts returns the codes of the moves that are not reconciled.
func (l *memoryLedger) importFacts(facts ...resolver.Fact) (codes []string) {
	var requested []string
	for _, fact := range facts {
		requested, fact.Sequence = append(requested, fact.ID), len(l.index.Entries)+1
		if !slices.ContainsFunc(l.index.Entries, func(entry *reconciler.Entry) bool { return entry.Fact.ID == fact.ID }) {
			l.index.Entries = append(l.index.Entries, &reconciler.Entry{Fact: fact})
		}
	}
	for range 100 {
		var stored []*resolver.Fact
		for _, entry := range l.index.Entries {
			stored = append(stored, &entry.Fact)
		}
		moves, err := resolver.ResolveMoves(l.t.Context(), stored, map[string]*importfile.Source{"": {Identity: "document"}})
		require.NoError(l.t, err)
		input := &reconciler.Input{
			Company: terminal, Config: l.clock.Config, DryRun: l.replayHistory(), Entries: l.index.Entries, Moves: moves,
			Pending: l.index.Pending, Requested: requested, EncodeOperation: encodeOperation,
			AuthorizeWrite: func(*nerovav1.Transaction) error { return nil },
			IsAuthentic:    func(*resolver.Fact) bool { return true },
		}
		operation, outcomes, err := input.PlanNextOperation()
		require.NoError(l.t, err)
		if l.index.Pending = operation; operation == nil {
			for _, outcome := range outcomes {
				if outcome.Result.Status != reconciler.StatusSkipped {
					codes = append(codes, cmp.Or(outcome.Result.Code, outcome.Result.Action))
				}
			}
			return codes
		}
		if l.random != nil {
			encoded, err := json.Marshal(l.index)
			l.index.Entries, l.index.Pending = nil, nil
			require.NoError(l.t, cmp.Or(err, json.Unmarshal(encoded, &l.index)))
		}
		if l.random == nil || l.random.IntN(2) == 0 {
			l.commitOperation(terminal, operation.Kind, operation.Arguments)
		}
		if l.random != nil && l.random.IntN(2) == 0 {
			return []string{"interrupted"}
		}
	}
	l.t.Fatal("the reconciler does not converge")
	return nil
}

// answerOpenEntries lets the carrier accept each request and answer each proposal with kind, until none is open.
func (l *memoryLedger) answerOpenEntries(kind custody.Kind) (codes []string) {
	for {
		codes = l.importFacts()
		records := l.replayHistory().Projection.Records
		index := slices.IndexFunc(records, func(record custody.Record) bool { return record.State == custody.StateOpen })
		switch {
		case index < 0:
			return codes
		case records[index].Output.Action == custody.ActionRequested:
			l.commitOperation(carrier, custody.KindAccept, &nerovav1.CustodyOperation{Container: container, Company: terminal})
		default:
			l.commitOperation(carrier, kind,
				&nerovav1.CustodyOperation{Container: container, Reference: fmt.Sprint("shared:", records[index].Index)})
		}
	}
}

// listMoves returns the effective moves in the order of their times.
func (l *memoryLedger) listMoves() (moves []resolver.Values) {
	for _, record := range l.replayHistory().Projection.Records {
		if record.IsEffective && record.Event.Type != "" {
			moves = append(moves, resolver.NewValues(&record.Event))
		}
	}
	slices.SortFunc(moves, func(left, right resolver.Values) int { return cmp.Compare(left.EventTime, right.EventTime) })
	return moves
}

func newMessage(issueMinute int, function, document string, values resolver.Values) resolver.Fact {
	return resolver.Fact{
		ID: fmt.Sprint(issueMinute), Mode: "movement", Function: function, Document: document, Values: values,
		IssueTime: fmt.Sprintf("2026072010%02d", issueMinute), OperatorCode: carrier,
	}
}

// generateHistory returns messageCount messages about moves with eventTypes, and the moves that their sender ends with.
func generateHistory(random *rand.Rand, messageCount int, eventTypes []string) ([]resolver.Fact, []resolver.Values) {
	var messages []resolver.Fact
	moves, documents := make([]resolver.Values, len(eventTypes)), make([]string, len(eventTypes))
	isRenumbered := random.IntN(2) == 0
	for minute := range messageCount {
		index := random.IntN(len(moves))
		values := resolver.Values{
			EventType: eventTypes[index], EventTime: fmt.Sprintf("2026-07-%02dT1%d:00:00Z", index+1, random.IntN(2)),
			Seals: fmt.Sprint("S", minute), Remark: []string{"", "dent"}[random.IntN(2)],
		}
		message := newMessage(minute, "original", fmt.Sprint("M", index), values)
		if moves[index].EventType != "" {
			message.Function = []string{"change", "replacement", "cancellation"}[random.IntN(3)]
		}
		if isRenumbered {
			message.Document, message.PreviousDocument = fmt.Sprint("D", minute), documents[index]
		}
		switch message.Function {
		case "change":
			values.Remark = cmp.Or(values.Remark, moves[index].Remark)
		case "cancellation":
			values, message.Values = resolver.Values{}, resolver.Values{EventType: values.EventType}
		}
		messages, moves[index], documents[index] = append(messages, message), values, message.Document
	}
	return messages, slices.DeleteFunc(moves, func(values resolver.Values) bool { return values.EventType == "" })
}

func visitPermutations(messages []resolver.Fact, start int, visit func()) {
	if start == len(messages) {
		visit()
	}
	for index := start; index < len(messages); index++ {
		messages[start], messages[index] = messages[index], messages[start]
		visitPermutations(messages, start+1, visit)
		messages[start], messages[index] = messages[index], messages[start]
	}
}

// TestEveryArrivalOrderGivesTheSendersMoves also interrupts the imports of odd seeds. Only a transfer that must
// be inserted or reversed before other entries may end in a hold.
func TestEveryArrivalOrderGivesTheSendersMoves(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, eventTypes := range [][]string{{"GTOT", "GTIN", "GTOT"}, {"GTOT"}, {"DISC"}, {"LOAD"},
		{"DISC", "GTOT", "LOAD"}} {
		t.Run(fmt.Sprint(eventTypes), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(24) {
				random := rand.New(rand.NewPCG(seed, 0))
				messages, expected := generateHistory(random, 5, eventTypes)
				visitPermutations(messages, 0, func() {
					l := newMemoryLedger(t, map[bool]string{true: carrier, false: terminal}[eventTypes[0] == "DISC"])
					if seed%4 < 2 {
						l.commitOperation(carrier, custody.KindAgree,
							&nerovav1.CustodyOperation{Company: terminal, ReceiverReports: true})
					}
					if seed%2 == 1 {
						l.random = random
					}
					for _, message := range messages {
						if l.importFacts(message); random.IntN(2) == 0 {
							l.answerOpenEntries(custody.KindConfirmCorrection)
						}
					}
					l.random = nil
					codes := l.answerOpenEntries(custody.KindConfirmCorrection)
					if isVesselCall := len(eventTypes) > 1 && eventTypes[0] == "DISC"; !isVesselCall || codes == nil {
						require.Empty(t, codes, "seed %d: %v", seed, messages)
						require.ElementsMatch(t, expected, l.listMoves(), "seed %d: %v", seed, messages)
					} else if len(expected) > 0 && expected[0].EventType == "DISC" {
						require.Contains(t, codes, reconciler.CodeTransferOrder, "seed %d: %v", seed, messages)
					}
					entryCount := len(l.payloads)
					l.importFacts(messages...)
					require.Len(t, l.payloads, entryCount, "seed %d: %v", seed, messages)
				})
			}
		})
	}
}

func newValues(eventType, seal, remark string) resolver.Values {
	return resolver.Values{EventType: eventType, EventTime: "2026-07-01T10:00:00Z", Seals: seal, Remark: remark}
}

func TestManualCorrectionSurvives(t *testing.T) {
	l := newMemoryLedger(t, terminal)
	original := newMessage(1, "original", "A", newValues("GTOT", "1", ""))
	l.importFacts(original)
	manual := &nerovav1.CustodyOperation{Container: container, Reference: "shared:2", Seals: []string{"9"}}
	l.commitOperation(terminal, custody.KindCorrect, manual)
	require.Empty(t, l.importFacts(original, newMessage(2, "replacement", "A", newValues("GTOT", "1", "dent"))))
	require.Equal(t, []string{"ledger_changed"}, l.importFacts(newMessage(3, "change", "A", newValues("GTOT", "2", ""))))
	require.Equal(t, []resolver.Values{newValues("GTOT", "9", "dent")}, l.listMoves())

	l.index.Entries[2].Fact.Decision = resolver.Decision{Sequence: 4, ApplySequence: 4}
	require.Empty(t, l.importFacts())
	require.Equal(t, []resolver.Values{newValues("GTOT", "2", "dent")}, l.listMoves())
	l.commitOperation(terminal, custody.KindCorrect, manual)
	require.Empty(t, l.importFacts(original))
	require.Equal(t, []resolver.Values{newValues("GTOT", "9", "dent")}, l.listMoves())

	l.commitOperation(terminal, custody.KindRetract,
		&nerovav1.CustodyOperation{Container: container, Reference: "shared:2"})
	require.Equal(t, []string{"retracted"}, l.importFacts(original))
	require.Empty(t, l.listMoves())
}

func TestDeclinedProposalIsRepeatedOnlyByADecision(t *testing.T) {
	for _, function := range []string{"change", "cancellation"} {
		l := newMemoryLedger(t, terminal)
		l.importFacts(newMessage(1, "original", "A", newValues("LOAD", "1", "")))
		l.importFacts(newMessage(2, function, "A", newValues("LOAD", "2", "")))
		require.Equal(t, []string{"declined"}, l.answerOpenEntries(custody.KindDeclineCorrection))
		require.Len(t, l.payloads, 4)
		l.index.Entries[1].Fact.Decision = resolver.Decision{Sequence: 3, ApplySequence: 3}
		require.Equal(t, []string{"declined"}, l.answerOpenEntries(custody.KindDeclineCorrection))
		require.Len(t, l.payloads, 6)
	}
}

// correctFirstMove commits a correction of the move after the registration, and confirms it if necessary.
func (l *memoryLedger) correctFirstMove(arguments *nerovav1.CustodyOperation) {
	arguments.Container, arguments.Reference = container, "shared:2"
	l.commitOperation(terminal, custody.KindCorrect, arguments)
	require.Empty(l.t, l.answerOpenEntries(custody.KindConfirmCorrection))
}

// applyLastFact stores an --apply decision, and confirms its proposals.
func (l *memoryLedger) applyLastFact() {
	l.index.Entries[len(l.index.Entries)-1].Fact.Decision = resolver.Decision{Sequence: 9, ApplySequence: 9}
	require.Empty(l.t, l.answerOpenEntries(custody.KindConfirmCorrection))
}

func TestApplyReplacesOnlyTheConflictingFields(t *testing.T) {
	for eventType, otherParty := range map[string]string{"GTOT": "", "LOAD": carrier} {
		t.Run(eventType, func(t *testing.T) {
			l := newMemoryLedger(t, terminal)
			l.importFacts(newMessage(1, "original", "A", newValues(eventType, "1", "dent")))
			l.correctFirstMove(&nerovav1.CustodyOperation{Company: otherParty, Seals: []string{"9"}, Remark: "rust"})
			change := newMessage(2, "change", "A", newValues(eventType, "2", ""))
			require.Equal(t, []string{"ledger_changed"}, l.importFacts(change))
			l.applyLastFact()
			require.Equal(t, []resolver.Values{newValues(eventType, "2", "rust")}, l.listMoves())
		})
	}
}

func TestNewOperatorReceivesAManualCorrectionOnlyByADecision(t *testing.T) {
	l := newMemoryLedger(t, terminal)
	l.importFacts(newMessage(1, "original", "A", newValues("LOAD", "1", "")))
	l.correctFirstMove(&nerovav1.CustodyOperation{Company: carrier, Seals: []string{"9"}})
	change := newMessage(2, "change", "A", newValues("LOAD", "", ""))
	change.OperatorCode = "company2"
	require.Equal(t, []string{"ledger_changed"}, l.importFacts(change))
	require.Equal(t, []resolver.Values{newValues("LOAD", "9", "")}, l.listMoves())
	l.applyLastFact()
	require.Equal(t, "company2", l.replayHistory().Container.Holder)
	require.Equal(t, []resolver.Values{newValues("LOAD", "9", "")}, l.listMoves())
	require.Empty(t, l.importFacts(change))
	require.Equal(t, []resolver.Values{newValues("LOAD", "9", "")}, l.listMoves())
}

func TestMoveAtAManuallyCorrectedTimeIsHeld(t *testing.T) {
	l, values := newMemoryLedger(t, terminal), newValues("GTOT", "1", "")
	l.importFacts(newMessage(1, "original", "A", values))
	values.EventTime = "2026-07-01T11:00:00Z"
	l.correctFirstMove(&nerovav1.CustodyOperation{EventTime: values.EventTime})
	require.Equal(t, []string{"conflict"}, l.importFacts(newMessage(2, "original", "B", values)))
	l.index.Entries[1].Fact.Decision = resolver.Decision{Sequence: 3, SameAs: "1"}
	require.Empty(t, l.importFacts())
	require.Equal(t, []resolver.Values{values}, l.listMoves())
}

func TestMessageWithoutTheSecondsOfARecordedMoveIsHeld(t *testing.T) {
	row, message := newMessage(1, "", "", newValues("GTOT", "", "")), newMessage(2, "original", "A", resolver.Values{})
	message.Values, row.Values.EventTime = row.Values, "2026-07-01T10:00:27Z"
	row.Source = "gate"
	for _, facts := range [][]resolver.Fact{{row, message}, {message, row}} {
		l := newMemoryLedger(t, terminal)
		require.Empty(t, l.importFacts(facts[0]))
		require.Len(t, l.importFacts(facts[1]), 1)
		require.Equal(t, []resolver.Values{facts[0].Values}, l.listMoves())
	}
}

func TestNewOperatorInheritsNoDefaultReceiver(t *testing.T) {
	l, values := newMemoryLedger(t, terminal), newValues("LOAD", "", "")
	original, change := newMessage(1, "original", "A", values), newMessage(2, "change", "A", values)
	original.OperatorCode, original.Options.DefaultReceiver, change.OperatorCode = "ABC", carrier, "XYZ"
	require.Empty(t, l.importFacts(original))
	require.Equal(t, []string{"unknown_company"}, l.importFacts(change))
}

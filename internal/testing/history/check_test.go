package history

import (
	"bufio"
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

// Indexes of the operations in newValidHistory.
const (
	firstPut = iota
	retriedPut
	conditionalPut
	rejectedPut
	refusedPut
	linearizableRead
	followerRead
	foreignRead
	register
	handoff
	offer
	unauthorizedHandoff
	accept
	containerRead
	witnessB
	witnessC
	witnessA
	increment
	rejectedIncrement
	decrement
	counterRead
)

// newValidHistory returns a sequential history of three companies. Company c has no standing agreement.
func newValidHistory() *History {
	const key, container = "history-X/a/key0", "0HX"
	newIncrement := func(token string, by int64, outcome Outcome) Operation {
		return Operation{Node: "a/1", Kind: KindIncrement, Key: key + "n", Token: token, By: by, Outcome: outcome}
	}
	history := &History{
		Header: Header{
			Version: formatVersion, FaultCount: 1, Companies: []string{"a", "b", "c"},
			Agreements: map[string][]string{"b": {"a"}},
		},
		Faults: []*Fault{{
			Name: "kill-leader", Nodes: []string{"c-1"}, End: time.Hour, PrivateCompanies: []string{"a"},
			SharedCompanies: []string{"a", "b"},
		}},
		End: End{Load: &bench.Report{VerifiedEntryCount: 1}},
	}
	for index, operation := range []Operation{
		firstPut: {
			Node: "a/1", Kind: KindPut, Key: key, Token: "p1", Outcome: Outcome{StatusOK, "a:5", 5, "", 0}, NodePosition: "a:5",
		},
		retriedPut: {
			Node: "a/2", Kind: KindPut, Key: key, Token: "p1", Outcome: Outcome{StatusOK, "a:5", 5, "", 0}, NodePosition: "a:5",
		},
		conditionalPut: {
			Node: "a/1", Kind: KindPut, Key: key, Token: "p2", ExpectedVersion: new(uint64(5)),
			Outcome: Outcome{StatusOK, "a:6", 6, "", 0}, NodePosition: "a:6",
		},
		rejectedPut: {
			Node: "a/1", Kind: KindPut, Key: key, Token: "p3", ExpectedVersion: new(uint64(5)),
			Outcome: Outcome{StatusRejected, "a:7", 0, "", 0},
		},
		refusedPut: {Node: "a/1", Kind: KindPut, Key: key, Token: "p4", Outcome: Outcome{Status: StatusRefused}},
		linearizableRead: {
			Node: "a/3", Kind: KindGetRecord, Key: key, Token: "p2", IsLinearizable: true,
			Outcome: Outcome{Status: StatusOK, Version: 6},
		},
		followerRead: {
			Node: "a/2", Kind: KindGetRecord, Key: key, Token: "p1", Outcome: Outcome{Status: StatusOK, Version: 5},
			NodePosition: "a:5",
		},
		foreignRead: {Node: "b/1", Kind: KindGetRecord, Key: key, Outcome: Outcome{Status: StatusNotFound}},
		register: {
			Node: "a/1", Kind: KindRegister, Key: container, Token: "s1", Outcome: Outcome{StatusOK, "shared:2", 1, "a", 0},
		},
		handoff: {
			Node: "a/1", Kind: KindHandoff, Key: container, Token: "s2", Receiver: "b",
			Outcome: Outcome{StatusOK, "shared:4", 2, "b", 0},
		},
		offer: {
			Node: "b/1", Kind: KindHandoff, Key: container, Token: "s3", Receiver: "c",
			Outcome: Outcome{StatusOK, "shared:6", 3, "b", 0},
		},
		unauthorizedHandoff: {
			Node: "a/1", Kind: KindHandoff, Key: container, Token: "s4", Receiver: "b",
			Outcome: Outcome{StatusRejected, "shared:8", 0, "", 0},
		},
		accept: {
			Node: "c/1", Kind: KindAccept, Key: container, Token: "s5", Outcome: Outcome{StatusOK, "shared:10", 4, "c", 0},
		},
		containerRead: {
			Node: "a/1", Kind: KindGetContainer, Key: container, Outcome: Outcome{Status: StatusOK, Version: 2, Holder: "b"},
		},
		witnessB: {
			Node: "b/1", Kind: KindGetEntry, Key: "shared:10", IsLinearizable: true,
			Outcome: Outcome{Status: StatusOK}, Digest: "1",
		},
		witnessC: {
			Node: "c/1", Kind: KindGetEntry, Key: "shared:10", IsLinearizable: true,
			Outcome: Outcome{Status: StatusOK}, Digest: "1",
		},
		witnessA: {
			Node: "a/1", Kind: KindGetEntry, Key: "shared:10", IsLinearizable: true, Outcome: Outcome{Status: StatusNotFound},
		},
		increment:         newIncrement("i1", 3, Outcome{StatusOK, "a:8", 8, "", 3}),
		rejectedIncrement: newIncrement("i2", 2, Outcome{StatusRejected, "a:9", 0, "", 0}),
		decrement:         newIncrement("i3", -2, Outcome{StatusOK, "a:10", 10, "", 1}),
		counterRead: {
			Node: "a/2", Kind: KindGetRecord, Key: key + "n", Token: "1", Outcome: Outcome{Status: StatusOK, Version: 10},
		},
	} {
		operation.Company, operation.Start, operation.End = operation.Node[:1], time.Duration(10*index),
			time.Duration(10*index+5)
		if operation.Kind.isWrite() {
			operation.RequestID = "request-" + operation.Token
		}
		history.Operations = append(history.Operations, &operation)
	}
	deriveLedgers(history)
	return history
}

// deriveLedgers sets the ledgers to what the answers say.
func deriveLedgers(history *History) {
	history.Ledgers = nil
	for _, company := range history.Header.Companies {
		held := &Ledger{Company: company, Node: company + "/1", Digests: map[string]string{"shared:10": "1"}}
		for _, write := range newChecker(history).requests {
			if write.Status.isFinal() && (write.Company == company || write.Kind.isSharedWrite()) {
				held.Writes = append(held.Writes, LedgerWrite{write.Token, write.Company, write.Outcome})
			}
		}
		history.Ledgers = append(history.Ledgers, held)
	}
}

func TestValidHistoryPassesEveryCheckWithCases(t *testing.T) {
	report := Check(newValidHistory())
	require.NoError(t, report.CheckViolations())
	for _, result := range report.Checks {
		require.Positive(t, result.CaseCount, result.Name)
	}
}

func TestEachPlantedViolationIsDetected(t *testing.T) {
	failedChecks := map[string]bool{}
	for _, planted := range []struct {
		name, check string
		plant       func(*History, []*Operation)
	}{
		{"lost private write", "durability", func(h *History, _ []*Operation) {
			h.Ledgers[0].Writes = h.Ledgers[0].Writes[1:]
		}},
		{"shared write missing at one company", "durability", func(h *History, _ []*Operation) {
			h.Ledgers[2].Writes = h.Ledgers[2].Writes[1:]
		}},
		{"moved entry", "durability", func(h *History, _ []*Operation) { h.Ledgers[0].Writes[0].Position = "a:4" }},
		{"acknowledgement before a quorum", "replication", func(_ *History, o []*Operation) {
			o[witnessB].Status = StatusNotFound
		}},
		{"fork during the run", "agreement", func(_ *History, o []*Operation) { o[witnessB].Digest = "2" }},
		{"fork at the end", "agreement", func(h *History, _ []*Operation) { h.Ledgers[1].Digests["shared:10"] = "2" }},
		{"foreign record readable", "privacy", func(_ *History, o []*Operation) { o[foreignRead].Status = StatusOK }},
		{"private value in a shared entry", "privacy", func(h *History, _ []*Operation) {
			h.Ledgers[1].LeakedPositions = []string{"shared:2"}
		}},
		{"node forgets its acknowledgement", "monotonic-reads", func(_ *History, o []*Operation) {
			o[followerRead].Node, o[followerRead].NodePosition = "a/1", ""
		}},
		{"ledger shrinks", "monotonic-reads", func(_ *History, o []*Operation) { o[followerRead].NodePosition = "a:4" }},
		{"container disappears", "monotonic-reads", func(_ *History, o []*Operation) {
			o[containerRead].Outcome = Outcome{Status: StatusNotFound}
		}},
		{"private stall", "progress", func(h *History, _ []*Operation) { h.Faults[0].PrivateCompanies = []string{"b"} }},
		{"shared stall", "progress", func(h *History, o []*Operation) { h.Faults[0].End = o[handoff].End }},
		{"honest company signs twice", "no-false-evidence", func(h *History, _ []*Operation) {
			h.End.AccusedCompanies = []string{"b"}
		}},
		{"retry runs again", "at-most-once", func(_ *History, o []*Operation) { o[retriedPut].Position = "a:4" }},
		{"entry appears twice", "at-most-once", func(h *History, _ []*Operation) {
			h.Ledgers[0].Writes = slices.Repeat(h.Ledgers[0].Writes, 2)
		}},
		{"refused write takes effect", "at-most-once", func(h *History, _ []*Operation) {
			h.Ledgers[0].Writes = append(h.Ledgers[0].Writes, LedgerWrite{Token: "p4"})
		}},
		{"forged write", "at-most-once", func(h *History, _ []*Operation) {
			h.Ledgers[0].Writes = append(h.Ledgers[0].Writes, LedgerWrite{Token: "?"})
		}},
		{"outcome stays unknown", "at-most-once", func(_ *History, o []*Operation) { o[refusedPut].Status = StatusUnknown }},
		{"handoff without the holder", "consent", func(h *History, o []*Operation) {
			o[unauthorizedHandoff].Outcome = Outcome{StatusOK, "shared:8", 4, "b", 0}
			deriveLedgers(h)
		}},
		{"handoff without the receiver", "consent", func(h *History, _ []*Operation) { h.Header.Agreements = nil }},
		{"node does not recover", "recovery", func(h *History, _ []*Operation) { h.Faults[0].RecoveryError = "down" }},
		{"node lacks the ledger", "recovery", func(h *History, _ []*Operation) { h.Ledgers[2].Error = "timeout" }},
		{"wrong value", "read-values", func(_ *History, o []*Operation) { o[followerRead].Token = "p3" }},
		{"wrong holder", "read-values", func(_ *History, o []*Operation) { o[containerRead].Holder = "c" }},
		{"stale linearizable read", "linearizability", func(_ *History, o []*Operation) {
			o[linearizableRead].Token, o[linearizableRead].Version = "p1", 5
		}},
		{"condition ignored", "linearizability", func(h *History, o []*Operation) {
			o[conditionalPut].ExpectedVersion = new(uint64(4))
			deriveLedgers(h)
		}},
		{"shared order against real time", "linearizability", func(h *History, o []*Operation) {
			o[unauthorizedHandoff].Position = "shared:5"
			deriveLedgers(h)
		}},
		{"increment applied twice", "linearizability", func(_ *History, o []*Operation) { o[decrement].By = -1 }},
		{"bound ignored", "linearizability", func(_ *History, o []*Operation) {
			o[decrement].By, o[decrement].Number = -4, -1
		}},
		{"rejection within the bounds", "linearizability", func(_ *History, o []*Operation) {
			o[rejectedIncrement].By = 1
		}},
		{"wrong counter", "read-values", func(_ *History, o []*Operation) { o[counterRead].Token = "3" }},
		{"wrong answer to the load", "background-load", func(h *History, _ []*Operation) {
			h.End.Load.ViolationCount, h.End.Load.Violations = 1, []string{"x"}
		}},
	} {
		history := newValidHistory()
		planted.plant(history, history.Operations)
		report := Check(history)
		index := slices.IndexFunc(report.Checks, func(result CheckResult) bool { return result.Name == planted.check })
		require.Positive(t, report.Checks[index].ViolationCount, planted.name)
		require.Error(t, report.CheckViolations())
		failedChecks[planted.check] = true
	}
	require.Len(t, failedChecks, len(checks))
}

func encodeHistory(t testing.TB, history *History) string {
	var buffer bytes.Buffer
	output := writer{buffer: bufio.NewWriter(&buffer)}
	output.writeLine(line{Header: &history.Header})
	for _, operation := range history.Operations {
		output.writeLine(line{Operation: operation})
	}
	output.writeLine(line{Fault: history.Faults[0]})
	for _, held := range history.Ledgers {
		output.writeLine(line{Ledger: held})
	}
	output.writeLine(line{End: &history.End})
	require.NoError(t, output.flush())
	return buffer.String()
}

func TestReadRoundTripAndErrors(t *testing.T) {
	text := encodeHistory(t, newValidHistory())
	decoded, err := Read(strings.NewReader(text))
	require.NoError(t, err)
	require.Equal(t, newValidHistory(), decoded)
	for expected, input := range map[string]string{
		"no end line":  text[:strings.Index(text, `{"end"`)],
		"not a header": text[strings.Index(text, "\n")+1:],
		"line 2":       strings.Replace(text, "\n", "\n?", 1),
	} {
		_, err := Read(strings.NewReader(input))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(encodeHistory(f, newValidHistory()))
	f.Fuzz(func(t *testing.T, text string) {
		if history, err := Read(strings.NewReader(text)); err == nil {
			report := Check(history)
			require.Equal(t, report.ViolationCount > 0, report.CheckViolations() != nil)
		}
	})
}

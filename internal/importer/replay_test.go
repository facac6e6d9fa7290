package importer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var firstReplaySeed = flag.Int("first-replay-seed", 0, "the first seed of TestRepeatedRandomFilesChangeNoMove")

// replayFormat is a kind of file. header is empty for EDIFACT.
type replayFormat struct{ source, header, identity, revisionColumn string }

var replayFormats = []replayFormat{
	{source: "gate", identity: "document"}, {source: "vessel", identity: "document"},
	{source: "plain", header: "container,event_type,seal,event_time"},
	{source: "keyed", header: "container,event_type,seal,event_time,id", identity: "column:id"},
	{"revised", "container,event_type,seal,event_time,id,rev", "column:id", "rev"},
	{source: "undated", header: "container,event_type,seal"},
	{source: "undated-keyed", header: "container,event_type,seal,id", identity: "column:id"},
}

type editedMove struct {
	eventType         string
	day, minute, seal int
	isCancelled       bool
}

// editedContainer has the moves that a sender keeps editing, and its part of the file of each round.
type editedContainer struct {
	replayFormat
	number, carrier string
	moves           []editedMove
	texts           []string
	log             []string
	// hasRejectedRow means that a CSV row has been rejected, which its repetition tries again.
	hasRejectedRow bool
}

// editMove adds, changes, cancels or reissues a move, and returns its index with the function of its message.
func (c *editedContainer) editMove(random *rand.Rand) (index int, function string) {
	index = len(c.moves) - 1
	switch choice := random.IntN(10); {
	case index >= 0 && c.moves[index].isCancelled:
		c.moves[index].isCancelled, c.moves[index].seal = false, 1+random.IntN(3)
		return index, "9"
	case index < 0 || choice < 3:
		eventTypes := map[bool][]string{false: {"GTIN", "GTOT"}, true: {"DISC", "LOAD"}}[c.source == "vessel"]
		c.moves = append(c.moves, editedMove{eventType: eventTypes[(index+1)%2], day: index + 2, seal: 1})
		return index + 1, "9"
	case choice < 6 && c.header == "":
		c.moves[index].isCancelled = true
		return index, "1"
	case choice < 8 && c.identity != "":
		index = max(0, index-random.IntN(2))
		c.moves[index].minute = 10 * random.IntN(3)
	default:
		c.moves[index].seal = 1 + random.IntN(3)
	}
	return index, "4"
}

// generateTexts reports an edit in most of roundCount rounds, and delays some messages by one round.
func (c *editedContainer) generateTexts(random *rand.Rand, roundCount int) {
	for round := range roundCount {
		if c.texts = append(c.texts, ""); random.IntN(6) == 0 {
			continue
		}
		index, function := c.editMove(random)
		move := c.moves[index]
		cells := map[string]any{
			"container": c.number, "event_type": move.eventType, "seal": move.seal, "id": index + 1, "rev": round + 1,
			"event_time": fmt.Sprintf("2026-07-%02d 08:%02d", move.day, move.minute),
		}
		var row []string
		for name := range strings.SplitSeq(c.header, ",") {
			row = append(row, fmt.Sprint(cells[name]))
		}
		if c.texts[round] = strings.Join(row, ",") + "\n"; c.header != "" {
			continue
		}
		name := map[string]int{"GTIN": 34, "GTOT": 36, "DISC": 44, "LOAD": 46}[move.eventType]
		text := formatInterchange(round, fmt.Sprintf("%d+D%d+%s", name, index, function),
			fmt.Sprintf("%02d08%02d", move.day, move.minute), fmt.Sprint("SEL+", move.seal), "NAD+CF+"+c.carrier)
		c.texts[round] = strings.ReplaceAll(text, "#", c.number)
		if round > 0 && random.IntN(5) == 0 {
			c.texts[round-1], c.texts[round] = c.texts[round], c.texts[round-1]
		}
	}
}

// replayRun imports the files of many containers at the port.
type replayRun struct {
	*members
	t          *testing.T
	random     *rand.Rand
	containers map[string]*editedContainer
	numbers    []string
}

func (r *replayRun) importRound(round int) {
	for _, format := range replayFormats {
		text := ""
		for _, number := range r.numbers {
			if next := r.containers[number]; next.replayFormat == format && next.texts[round] != "" {
				text, next.log = text+next.texts[round], append(next.log, fmt.Sprintf("%q", next.texts[round]))
			}
		}
		r.sendRequest(&options{
			File: []byte(format.header + "\n" + text), Timezone: "UTC", Source: format.source, Identity: format.identity,
			RevisionColumn: format.revisionColumn,
		})
	}
}

func (r *replayRun) sendRequest(request *options) {
	response, err := r.port.Import(r.t.Context(), request)
	require.NoError(r.t, err)
	for _, result := range append(response.Rows, response.ResumedRows...) {
		require.NotContains(r.t, []string{"INVALID", "FAILED", "PENDING"}, result.Status, result.Reason)
		next := r.containers[result.Container]
		next.hasRejectedRow = next.hasRejectedRow || (next.header != "" && result.Code == "not_holder")
		next.log = append(next.log, fmt.Sprintf("  %s %s %s %s %.90s", result.Status, result.Action, result.Position,
			result.Code, result.Reason))
	}
}

// answerEntries lets the carriers accept, confirm or decline some open entries, and runs the rows that have waited.
func (r *replayRun) answerEntries() {
	position := (&tripImport{members: r.members, t: r.t}).getPortPosition()
	for _, carrier := range []*client.Client{r.carrier, r.rival} {
		corrections, err := carrier.ListCorrections(r.t.Context(),
			&nerovav1.ListCorrectionsRequest{MinimumPosition: position, PageSize: nerovav1.MaxPageSize})
		require.NoError(r.t, err)
		var answers []*nerovav1.Transaction
		addAnswer := func(accept, decline transactionBuilder, fields *client.Custody) {
			if choice := r.random.IntN(10); choice < 6 {
				answers = append(answers, accept(fields))
			} else if choice == 6 {
				answers = append(answers, decline(fields))
			}
		}
		slices.SortFunc(corrections.Corrections, func(left, right *nerovav1.Correction) int {
			return strings.Compare(left.Container, right.Container)
		})
		for _, open := range corrections.Corrections {
			addAnswer(client.ConfirmCorrection, client.DeclineCorrection,
				&client.Custody{Container: open.Container, Reference: open.Position})
		}
		for _, number := range r.numbers {
			if carrier == r.rival && r.containers[number].carrier == "carrier2" { // Most of these are rejected.
				addAnswer(client.Accept, client.Decline, &client.Custody{Container: number, Company: "port1"})
			}
		}
		last := client.Agree(&client.Custody{Company: "customs1"})
		response, err := carrier.Submit(r.t.Context(), append(answers, last)...)
		require.NoError(r.t, err)
		waitForEntry(r.t, r.port, response.Results[len(answers)].Position)
		for index, answer := range answers {
			_, fields := answer.GetCustody()
			result, next := response.Results[index], r.containers[fields.Container]
			if result.Status == nerovav1.Status_COMMITTED {
				next.log = append(next.log, fmt.Sprint("carrier: ", result.Action, " ", result.Position, " ", fields.Reference))
			}
		}
	}
	r.sendRequest(&options{Waiting: true})
}

// describeHistory returns the container's effective moves, and the number of all its entries apart from the
// disclosures that nodes send by themselves.
func (r *replayRun) describeHistory(number string) (moves []string, entryCount int) {
	page, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: number})
	require.NoError(r.t, err)
	for _, entry := range page.Entries {
		if status := entry.CustodyStatus; status.GetEffective() {
			event := status.Event
			moves = append(moves, fmt.Sprint(event.GetEventType(), event.GetEventTime(), event.GetSeals()))
		}
		if entry.Transaction.GetDisclose() == nil {
			entryCount++
		}
	}
	return moves, entryCount
}

// TestRepeatedRandomFilesChangeNoMove edits moves at random, with late messages and with late or refused answers. After
// a restore it repeats the lost files in order. Only an edit that had left no entry may write one, as in
// TestRepeatedChangeThatWasNeverSentWritesNoEntry.
func TestRepeatedRandomFilesChangeNoMove(t *testing.T) {
	for seed := range max(*seedCount/2, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { testRandomReplay(t, uint64(*firstReplaySeed+seed)) })
	}
}

func testRandomReplay(t *testing.T, seed uint64) {
	const containerCount, roundCount = 420, 9
	r := &replayRun{members: startMembers(t), t: t, random: rand.New(rand.NewPCG(seed, 2))}
	r.containers = map[string]*editedContainer{}
	clustertest.Commit(t, r.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	waitForEntry(t, r.port, clustertest.Commit(t, r.rival, client.Revoke(&client.Custody{Company: "port1"})).Position)
	var registrations [2][]*nerovav1.Transaction
	for index := range containerCount {
		next := &editedContainer{
			replayFormat: replayFormats[index%len(replayFormats)], number: clustertest.FormatContainerNumber(index),
			carrier: fmt.Sprint("carrier", 1+index%2),
		}
		next.generateTexts(r.random, roundCount)
		r.containers[next.number], r.numbers = next, append(r.numbers, next.number)
		registrations[index%2] = append(registrations[index%2], client.Register(&client.Custody{Container: next.number}))
	}
	clustertest.Commit(t, r.carrier, registrations[0]...)
	waitForEntry(t, r.port, clustertest.Commit(t, r.rival, registrations[1]...).Position)
	backupRound, expected, entryCounts := int(seed+1)%4, map[string][]string{}, map[string]int{}
	for round := range backupRound {
		r.importRound(round)
		r.answerEntries()
	}
	addLogLine := func(line string) {
		for _, next := range r.containers {
			next.log = append(next.log, line)
		}
	}
	addLogLine("BACKUP")
	r.restorePort(t, func() {
		for round := backupRound; round < roundCount; round++ {
			r.importRound(round)
			r.answerEntries()
		}
		r.sendRequest(&options{Waiting: true})
		for _, number := range r.numbers {
			expected[number], entryCounts[number] = r.describeHistory(number)
		}
	})
	addLogLine("RESTORE")
	for round := backupRound; round < roundCount; round++ {
		r.importRound(round)
	}
	r.sendRequest(&options{Waiting: true})
	changedCount := 0
	for _, number := range r.numbers {
		if next := r.containers[number]; !next.hasRejectedRow {
			moves, entryCount := r.describeHistory(number)
			assert.Equal(t, expected[number], moves, "%s of %s:\n%s", next.source, next.carrier, strings.Join(next.log, "\n"))
			changedCount += min(1, entryCount-entryCounts[number])
		}
	}
	require.LessOrEqual(t, changedCount, containerCount/100)
}

package importer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var seedCount = flag.Int("seeds", 2, "the number of seeds of TestImportedTripsEqualTheTruth")

// trueMove is what happened to a container at the port.
type trueMove struct {
	eventType, seal, remark string
	time                    time.Time
	// carrier brings the container in a DISC, and takes it in a LOAD.
	carrier string
	// holder and trucker have the container afterwards.
	holder, trucker string
}

// generatedTrip is a container's true moves, and the messages or CSV rows that report them in their order of issue.
type generatedTrip struct {
	number  string
	moves   []trueMove
	reports []fileLine
	// hasFailure means that an import has reported one of its rows as failed.
	hasFailure bool
}

// fileLine is an EDIFACT message if header is empty, or else a row below that CSV header.
type fileLine struct {
	header, text string
	// isEdit marks a CSV row that replaces an earlier one. Nothing in a CSV file says which of the two is newer.
	isEdit bool
}

// tripGenerator makes the trips and the files of one seed.
type tripGenerator struct{ *rand.Rand }

// generateMoves returns moves that are days apart.
func (g tripGenerator) generateMoves() (moves []trueMove) {
	next := trueMove{carrier: "carrier1", holder: "carrier1", time: time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)}
	for index := range 2 + g.IntN(6) {
		choices := map[string][]string{
			"": {"DISC", "GTIN"}, "LOAD": {"DISC", "GTIN"}, "GTOT": {"GTIN"},
			"DISC": {"GTOT", "LOAD"}, "GTIN": {"GTOT", "LOAD"},
		}[next.eventType]
		next.eventType = choices[g.IntN(len(choices))]
		next.time = next.time.Truncate(24*time.Hour).AddDate(0, 0, 3).Add(time.Duration(3600+g.IntN(72000)) * time.Second)
		next.holder, next.trucker, next.remark, next.seal = "port1", "", "", fmt.Sprint("S", 100+g.IntN(900), index)
		switch next.eventType {
		case "LOAD":
			next.carrier = []string{"carrier1", "carrier2"}[g.IntN(2)]
			next.holder = next.carrier
		case "GTOT":
			next.trucker = fmt.Sprint("Trucker", index)
		}
		moves = append(moves, next)
	}
	return moves
}

// formatMessage returns a report of move that has only segments beside its time.
func formatMessage(
	number string, move trueMove, function, document int, issueDelay time.Duration, segments string,
) string {
	start := map[string]string{
		"GTIN": "CODECO'BGM+34", "GTOT": "CODECO'BGM+36", "DISC": "COARRI'BGM+44", "LOAD": "COARRI'BGM+46",
	}[move.eventType]
	const layout = "200601021504"
	body := fmt.Sprintf("UNH+1+%s+D%d+%d'DTM+137:%s:203'EQD+CN+%s'DTM+7:%s:203'%s", start, document, function,
		move.time.Add(issueDelay).Format(layout), number, move.time.Format(layout), segments)
	return fmt.Sprintf("%sUNT+%d+1'\n", body, strings.Count(body, "'")+1)
}

// addMessages reports each move with an original that may be wrong, and then with the amendments that make it right.
func (g tripGenerator) addMessages(generated *generatedTrip) {
	for index := range generated.moves {
		move := &generated.moves[index]
		move.time, move.remark = move.time.Truncate(time.Minute), "Damage: dent"
		var parties string
		if move.trucker != "" {
			parties = "TDT+1++3++" + move.trucker + "'"
		} else if move.eventType != "GTIN" {
			parties = "NAD+CF+" + move.carrier + "'"
		}
		issueDelay := time.Hour
		addMessage := func(reported trueMove, function int, segments string) {
			issueDelay += 2 * time.Hour
			text := formatMessage(generated.number, reported, function, index, issueDelay, segments)
			generated.reports = append(generated.reports, fileLine{text: text})
		}
		const wrongSeal, damage = "SEL+X1'", "FTX+DAR+++dent'"
		seal, shifted := "SEL+"+move.seal+"'", *move
		shifted.time = move.time.Add(-30 * time.Minute)
		switch g.IntN(16) {
		case 0:
			addMessage(*move, 9, parties+wrongSeal+damage)
			addMessage(*move, 4, seal)
		case 1:
			addMessage(*move, 9, parties+wrongSeal)
			addMessage(*move, 4, damage)
			addMessage(*move, 4, seal)
		case 2:
			addMessage(*move, 9, parties+seal+damage)
			addMessage(*move, 4, wrongSeal)
			addMessage(*move, 4, seal+"FTX+DAR+++OK'")
			move.remark = ""
		case 3:
			addMessage(shifted, 9, parties+wrongSeal+damage)
			addMessage(*move, 5, parties+seal)
			move.remark = ""
		case 4:
			addMessage(shifted, 9, parties+seal+damage)
			addMessage(*move, 4, "")
		case 5:
			addMessage(*move, 9, parties+wrongSeal)
			addMessage(*move, 1, "")
			addMessage(*move, 9, parties+seal+damage)
		case 6: // A gate-out that never happened.
			addMessage(*move, 9, parties+seal+damage)
			phantom := trueMove{eventType: "GTOT", time: move.time.Add(36 * time.Hour)}
			addMessage(phantom, 9, "TDT+1++3++Nobody'")
			addMessage(phantom, 1, "")
		case 7: // The same move is reported for an hour later, cancelled, and reported again.
			shifted.time = move.time.Add(time.Hour)
			addMessage(shifted, 9, parties+wrongSeal)
			addMessage(shifted, 1, "")
			addMessage(*move, 9, parties+seal+damage)
		case 8: // A load names the other carrier at first.
			firstParties := parties
			if move.eventType == "LOAD" {
				firstParties = strings.NewReplacer("carrier1", "carrier2", "carrier2", "carrier1").Replace(parties)
			}
			addMessage(*move, 9, firstParties+seal+damage)
			addMessage(*move, 4, parties)
		default:
			addMessage(*move, 9, parties+seal+damage)
		}
	}
}

// addRows reports each move with a CSV row, of which a spreadsheet may save a copy with a corrected seal.
func (g tripGenerator) addRows(generated *generatedTrip) {
	for _, move := range generated.moves {
		header, party := "container;event_type;event_time;seal;outside_party", move.trucker
		if move.eventType == "LOAD" {
			header, party = "container;event_type;event_time;seal;to", move.carrier
		}
		addRow := func(layout, seal string, isEdit bool) {
			cells := []string{generated.number, move.eventType, move.time.Format(layout), seal, party}
			generated.reports = append(generated.reports, fileLine{header, strings.Join(cells, ";") + "\r\n", isEdit})
		}
		if g.IntN(4) == 0 {
			addRow(time.DateTime, "X1", false)
		} else {
			addRow(time.DateTime, move.seal, false)
		}
		addRow("1/2/2006 15:04", move.seal, true)
	}
}

// listFiles deals the reports of trips out to files. Some come late, some twice, and those of one file in any order.
func (g tripGenerator) listFiles(trips []*generatedTrip) (files []string) {
	const periodCount = 8
	periods := make([][]fileLine, periodCount+1)
	for index, generated := range trips {
		maxDelay := []int{0, 1, 3, periodCount}[index%4]
		for reportIndex, report := range generated.reports {
			for range 1 + g.IntN(5)/4 {
				period := reportIndex * periodCount / len(generated.reports)
				if period = min(period+g.IntN(maxDelay+1), periodCount-1); report.isEdit {
					period = periodCount
				}
				periods[period] = append(periods[period], report)
			}
		}
	}
	for _, lines := range periods {
		g.Shuffle(len(lines), func(left, right int) { lines[left], lines[right] = lines[right], lines[left] })
		files = append(files, joinLines(lines)...)
	}
	return files
}

// joinLines returns one file for each header of lines.
func joinLines(lines []fileLine) (files []string) {
	var headers []string
	for _, line := range lines {
		index := slices.Index(headers, line.header)
		if index < 0 {
			index, headers, files = len(headers), append(headers, line.header), append(files, line.header+"\r\n")
		}
		files[index] += line.text
	}
	return files
}

// tripImport imports the trips of one seed at the port.
type tripImport struct {
	*members
	t     *testing.T
	trips map[string]*generatedTrip
	// results has the rows of every import for each container, to explain a failure.
	results map[string][]string
}

func (i *tripImport) importFile(text string) {
	request := &options{File: []byte(text), Waiting: text == "", Timezone: "UTC", DateOrder: "mdy"}
	if strings.Contains(text, "outside_party") {
		request.Column = []string{"outside_party=outside_party"}
	}
	response, err := i.port.Import(i.t.Context(), completeRequest(text, request))
	require.NoError(i.t, err)
	require.Empty(i.t, response.StopReason)
	lines := strings.Split(text, "\n")
	for index, result := range append(response.Rows, response.ResumedRows...) {
		require.NotEqual(i.t, reconciler.StatusInvalid, result.Status, result.Reason)
		source := "resumed"
		if index < len(response.Rows) && text != "" {
			source = lines[result.Line-1]
			// Only the list keeps a waiting row, and only if it is a report. A superseded row says nothing any more.
			isSettled := importer.IsSuccess(result.Status) || result.Code == "superseded" ||
				(result.Status == reconciler.StatusWaiting && result.Segment != 0)
			i.trips[result.Container].hasFailure = i.trips[result.Container].hasFailure || !isSettled
		}
		i.results[result.Container] = append(i.results[result.Container], fmt.Sprint(source, " => ", result))
	}
}

// confirmCorrections lets the carriers confirm all that awaits them.
func (i *tripImport) confirmCorrections() {
	for _, carrier := range []*client.Client{i.carrier, i.rival} {
		page, err := carrier.ListCorrections(i.t.Context(),
			&nerovav1.ListCorrectionsRequest{MinimumPosition: i.getPortPosition()})
		require.NoError(i.t, err)
		var confirmations []*nerovav1.Transaction
		for _, open := range page.Corrections {
			confirmations = append(confirmations,
				client.ConfirmCorrection(&client.Custody{Container: open.Container, Reference: open.Position}))
		}
		if len(confirmations) > 0 {
			response, err := carrier.Submit(i.t.Context(), confirmations...)
			require.NoError(i.t, err)
			waitForEntry(i.t, i.port, response.Results[len(confirmations)-1].Position)
		}
	}
}

// getPortPosition returns a shared position that follows all of the port's imports.
func (i *tripImport) getPortPosition() string {
	return clustertest.Commit(i.t, i.port, client.Agree(&client.Custody{Company: "carrier1"})).Position
}

// checkSettledTrips compares each trip without a failed or a waiting row with the ledger, and returns their number.
func (i *tripImport) checkSettledTrips() (settledCount int) {
	for range 3 {
		i.confirmCorrections()
		i.importFile("")
	}
	for number, generated := range i.trips {
		waiting, err := i.port.ListRecords(i.t.Context(),
			&nerovav1.ListRecordsRequest{Prefix: importer.WaitingPrefix + number})
		require.NoError(i.t, err)
		if generated.hasFailure || len(waiting.Records) > 0 {
			continue
		}
		settledCount++
		var expected, actual []string
		for _, move := range generated.moves {
			answer, err := i.port.GetHolder(i.t.Context(),
				&nerovav1.GetHolderRequest{Container: number, Time: timestamppb.New(move.time.Add(time.Hour))})
			require.NoError(i.t, err)
			eventTime, _ := time.Parse(time.RFC3339, answer.Event.GetEventTime())
			expected = append(expected, fmt.Sprintln(move.holder, move.trucker, move.eventType,
				move.time.Format("Jan 2 15:04"), []string{move.seal}, move.remark))
			actual = append(actual, fmt.Sprintln(answer.Holder, answer.OutsideParty, answer.Event.GetEventType(),
				eventTime.Format("Jan 2 15:04"), answer.Event.GetSeals(), answer.Event.GetRemark()))
		}
		log, recorded := strings.Join(i.results[number], "\n"), &trip{i.members, i.t, number}
		require.Equal(i.t, expected, actual, log)
		require.Len(i.t, recorded.listEvents(), len(expected), log)
		last, container := generated.moves[len(generated.moves)-1], recorded.getContainer()
		require.Equal(i.t, last.holder+last.trucker, container.Holder+container.OutsideParty, log)
	}
	return settledCount
}

// TestImportedTripsEqualTheTruth imports true trips in files that are split, shuffled, repeated and saved again. A
// container without a failed or a waiting row must have exactly its true moves.
func TestImportedTripsEqualTheTruth(t *testing.T) {
	m := startMembers(t)
	for _, carrier := range []*client.Client{m.carrier, m.rival} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			testGeneratedTrips(t, m, tripGenerator{rand.New(rand.NewPCG(uint64(seed), 0))})
		})
	}
}

func testGeneratedTrips(t *testing.T, m *members, generator tripGenerator) {
	const tripCount = 120
	running := &tripImport{members: m, t: t, trips: map[string]*generatedTrip{}, results: map[string][]string{}}
	var trips []*generatedTrip
	var registrations []*nerovav1.Transaction
	var finalLines []fileLine
	for index := range tripCount {
		m.containerCount++
		generated := &generatedTrip{number: clustertest.FormatContainerNumber(m.containerCount)}
		if generated.moves = generator.generateMoves(); index%3 == 0 {
			generator.addRows(generated)
		} else {
			generator.addMessages(generated)
		}
		for _, report := range generated.reports {
			if report.header == "" || report.isEdit {
				finalLines = append(finalLines, report)
			}
		}
		trips, running.trips[generated.number] = append(trips, generated), generated
		registrations = append(registrations, client.Register(&client.Custody{Container: generated.number}))
	}
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, registrations...).Position)
	for _, text := range generator.listFiles(trips) {
		running.importFile(text)
		if generator.IntN(3) == 0 {
			running.confirmCorrections()
		}
	}
	settledCount := running.checkSettledTrips()
	for range 2 {
		for _, generated := range trips {
			generated.hasFailure = false
		}
		for _, text := range joinLines(finalLines) {
			running.importFile(text)
		}
		settledCount = min(settledCount, running.checkSettledTrips())
	}
	t.Logf("at least %d of %d trips were compared each time", settledCount, tripCount)
	require.Greater(t, settledCount, tripCount/2)
	for index := 4; index < tripCount; index += 12 {
		require.False(t, trips[index].hasFailure, "reports that came in order have failed:\n%s",
			strings.Join(running.results[trips[index].number], "\n"))
	}
}

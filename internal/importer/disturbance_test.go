package importer_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// fileOptions has the CSV header of a file, which is empty for EDIFACT, and its flags.
type fileOptions struct {
	header, source string
	// hasKeyFlags means that the import names the identity, and for CSV the revision column.
	hasKeyFlags bool
}

// importStep is one container's part of a file, or else the upgrade of its records.
type importStep struct {
	fileOptions
	text      string
	isUpgrade bool
}

// disturbedTrip has the steps before the backup, those that are repeated after the restore, and the later ones.
type disturbedTrip struct {
	*generatedTrip
	disturbance string
	phases      [3][]importStep
}

// listMessageSteps reports each move, and cancels and reissues some under a new number.
func (g tripGenerator) listMessageSteps(generated *generatedTrip) (steps []importStep) {
	g.addMessages(generated)
	for index := range generated.moves {
		number := fmt.Sprintf("+D%d+", index)
		isRenumbered, isCancelled := g.IntN(2) == 0, false
		for reportIndex, report := range generated.reports {
			if isRenumbered && isCancelled {
				generated.reports[reportIndex].text = strings.Replace(report.text, number, fmt.Sprintf("+R%d+", index), 1)
			}
			isCancelled = isCancelled || strings.Contains(report.text, number+"1'")
		}
	}
	for _, report := range generated.reports {
		if len(steps) == 0 || g.IntN(3) > 0 {
			steps = append(steps, importStep{fileOptions: fileOptions{hasKeyFlags: true}})
		}
		steps[len(steps)-1].text += report.text
	}
	return steps
}

// listRowSteps reports each move with a CSV row, whose earlier revisions can have another seal or time.
func (g tripGenerator) listRowSteps(generated *generatedTrip) (steps []importStep) {
	for index, move := range generated.moves {
		header, party := "container,event_type,event_time,seal,ticket,revision,outside_party\n", move.trucker
		if move.eventType == "LOAD" {
			header, party = strings.Replace(header, "outside_party", "to", 1), move.carrier
		}
		for revision := g.IntN(3); revision >= 0; revision-- {
			seal, eventTime := move.seal, move.time
			if revision > 0 && g.IntN(2) == 0 {
				seal = fmt.Sprintf("X%d%d", revision, index)
			} else if revision > 0 {
				eventTime = eventTime.Add(-time.Duration(revision) * 20 * time.Minute)
			}
			steps = append(steps, importStep{
				fileOptions: fileOptions{header: header, hasKeyFlags: true},
				text: fmt.Sprintf("%s,%s,%s,%s,T%d,%d,%s\n",
					generated.number, move.eventType, eventTime.Format(time.DateTime), seal, index, 9-revision, party),
			})
		}
	}
	return steps
}

// insertDisturbance applies disturbance to the steps from a random start to a random end.
func (g tripGenerator) insertDisturbance(steps []importStep, disturbance string) (phases [3][]importStep) {
	start := g.IntN(len(steps))
	end := start + 1 + g.IntN(len(steps)-start)
	inserted := slices.Clone(steps[start:end])
	switch disturbance {
	case "restore":
		return [3][]importStep{steps[:start], inserted, steps[end:]}
	case "upgrade":
		inserted = slices.Insert(inserted[g.IntN(len(inserted)+1):], 0, importStep{isUpgrade: true})
	case "second sender":
		for index := range inserted {
			inserted[index].source = "second"
		}
	case "new flag":
		source := []string{"", "named"}[g.IntN(2)]
		for index := range steps {
			if steps[index].hasKeyFlags = index >= end; index >= end && steps[0].header != "" {
				steps[index].source = source
			}
		}
		inserted = nil
	}
	return [3][]importStep{slices.Concat(steps[:end], inserted, steps[end:])}
}

// downgradeContainer gives a container without a waiting row the records of format 2, with the latest report of each
// move.
func (i *tripImport) downgradeContainer(number string) {
	listRecords := func(prefix string) []*nerovav1.Record {
		page, err := i.port.ListRecords(i.t.Context(),
			&nerovav1.ListRecordsRequest{Prefix: prefix + number, PageSize: nerovav1.MaxPageSize})
		require.NoError(i.t, err)
		return page.Records
	}
	if len(listRecords(importer.WaitingPrefix)) > 0 {
		return
	}
	var writes []*nerovav1.Transaction
	for _, record := range slices.Concat(listRecords(importer.IndexPrefix), listRecords(importer.FactPrefix)) {
		writes = append(writes, client.Delete(record.Key))
	}
	for _, record := range listRecords(importer.KeyPrefix) {
		var fields map[string]any
		require.NoError(i.t, json.Unmarshal(record.Value, &fields))
		fields["format"] = 2
		value, err := json.Marshal(fields)
		require.NoError(i.t, err)
		writes = append(writes, client.Put(record.Key, value))
	}
	clustertest.Commit(i.t, i.port, writes...)
}

// importJoinedFile imports the steps of several containers as one file.
func (i *tripImport) importJoinedFile(file fileOptions, text string) {
	request := &options{File: []byte(file.header + text), Timezone: "UTC"}
	if file.source != "" { // A source stores its columns, so each header needs its own.
		request.Source = fmt.Sprint(file.source, len(file.header))
	}
	request.Pattern = []string{"outside_party=any", "seal=any"}
	if strings.Contains(file.header, "outside_party") {
		request.Column = []string{"outside_party=outside_party"}
	}
	if file.hasKeyFlags && file.header == "" {
		request.Identity = "document"
	} else if file.hasKeyFlags {
		request.Identity, request.RevisionColumn = "column:ticket", "revision"
	}
	response, err := i.port.Import(i.t.Context(), request)
	require.NoError(i.t, err)
	require.Empty(i.t, response.StopReason)
	lines := strings.Split(string(request.File), "\n")
	for _, result := range response.Rows {
		require.NotEqual(i.t, reconciler.StatusInvalid, result.Status, result.Reason)
		// A message stays listed until it is settled, but a rejected CSV row does not.
		generated := i.trips[result.Container]
		generated.hasFailure = generated.hasFailure || (result.Status == reconciler.StatusRejected && file.header != "")
		i.results[result.Container] = append(i.results[result.Container],
			fmt.Sprint(lines[result.Line-1], " ", file.source, " ", file.hasKeyFlags, " => ", result))
	}
}

// runPhase runs the steps of all trips in turn. The carriers confirm each correction before the next file.
func (i *tripImport) runPhase(trips []*disturbedTrip, phase int) {
	for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
		var files []fileOptions
		texts := map[fileOptions]string{}
		hasStep = false
		for _, next := range trips {
			if stepIndex >= len(next.phases[phase]) {
				continue
			}
			step := next.phases[phase][stepIndex]
			if hasStep = true; step.isUpgrade {
				i.downgradeContainer(next.number)
				i.results[next.number] = append(i.results[next.number], "upgrade")
				continue
			}
			if texts[step.fileOptions] == "" {
				files = append(files, step.fileOptions)
			}
			texts[step.fileOptions] += step.text
		}
		for _, file := range files {
			i.importJoinedFile(file, texts[file])
		}
		i.confirmCorrections()
		i.importFile("")
	}
}

// TestDisturbedImportsEqualTheTruth inserts a restore, an upgrade, a repetition, a second sender or a new flag anywhere
// in the files of true trips. A container without a rejected or a waiting row must have exactly its true moves.
func TestDisturbedImportsEqualTheTruth(t *testing.T) {
	for seed := range max(*seedCount/2, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			testDisturbedTrips(t, tripGenerator{rand.New(rand.NewPCG(uint64(seed), 1))})
		})
	}
}

func testDisturbedTrips(t *testing.T, generator tripGenerator) {
	const tripCount = 300
	disturbances := []string{"restore", "upgrade", "repetition", "second sender", "new flag"}
	m := startMembers(t)
	for _, carrier := range []*client.Client{m.carrier, m.rival} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	running := &tripImport{members: m, t: t, trips: map[string]*generatedTrip{}, results: map[string][]string{}}
	var trips []*disturbedTrip
	var registrations []*nerovav1.Transaction
	for index := range tripCount {
		generated := &generatedTrip{number: clustertest.FormatContainerNumber(index), moves: generator.generateMoves()}
		listSteps := []func(*generatedTrip) []importStep{generator.listRowSteps, generator.listMessageSteps}[index%2]
		next := &disturbedTrip{generatedTrip: generated, disturbance: disturbances[index%len(disturbances)]}
		next.phases = generator.insertDisturbance(listSteps(generated), next.disturbance)
		trips, running.trips[generated.number] = append(trips, next), generated
		registrations = append(registrations, client.Register(&client.Custody{Container: generated.number}))
	}
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, registrations...).Position)
	running.runPhase(trips, 0)
	positions := map[string]string{}
	m.restorePort(t, func() {
		running.runPhase(trips, 1)
		for range 3 {
			running.confirmCorrections()
			running.importFile("")
		}
		for _, next := range trips {
			positions[next.number] = (&trip{m, t, next.number}).getContainer().Position
			running.results[next.number] = append(running.results[next.number], "restore")
		}
	})
	running.runPhase(trips, 1)
	for number, position := range positions {
		require.Equal(t, position, (&trip{m, t, number}).getContainer().Position,
			"the repeated files have written a shared entry:\n%s", strings.Join(running.results[number], "\n"))
	}
	running.runPhase(trips, 2)
	for _, disturbance := range disturbances {
		checked := *running
		checked.trips = map[string]*generatedTrip{}
		for _, next := range trips {
			if next.disturbance == disturbance {
				checked.trips[next.number] = next.generatedTrip
			}
		}
		t.Run(disturbance, func(t *testing.T) {
			running.t, checked.t = t, t
			settledCount := checked.checkSettledTrips()
			t.Logf("%d of %d trips were compared", settledCount, len(checked.trips))
			require.Greater(t, settledCount, len(checked.trips)/4)
		})
	}
}

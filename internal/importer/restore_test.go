package importer_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// restorePort restores the port from a backup that precedes write, and has the others approve its new key.
func (m *members) restorePort(t *testing.T, write func()) {
	company, backupDirectory := m.Companies[2], filepath.Join(t.TempDir(), "backup")
	node := company.Nodes[0]
	// A private write shows how much of the shared chain the backup has.
	clustertest.Commit(t, m.port, client.Put("backup", nil))
	clustertest.RunCommand(t, m.Cluster, "backup", "create", "--config", node.ConfigFile, backupDirectory)
	write()
	require.NoError(t, m.Wipe(t.Context(), node))
	clustertest.RunCommand(t, m.Cluster, "backup", "restore", "--config", node.ConfigFile, "--from", backupDirectory)
	require.NoError(t, m.Start(t.Context(), node))
	require.NoError(t, history.WaitUntilVoting(t.Context(), node))
	_, err := company.Files.AddSigningKey()
	require.NoError(t, err)
	for _, index := range []int{0, 1, 3} {
		clustertest.RunCommand(t, m.Cluster, "governance", "update-company", company.Files.GetPath(founding.MemberFileName),
			"--profile", m.Companies[index].ProfileFile)
	}
	m.port = clustertest.NewClient(t, company)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1"}))
}

// restoreCase has what happens to a container at the port before the backup, in the lost period, and after the restore.
type restoreCase struct {
	name                 string
	before, lost, repeat func(*trip)
}

// newHistoryCase imports the files of lost after those of before. Their repetition must write no shared entry, and
// must leave no row waiting.
func newHistoryCase(before, lost string) restoreCase {
	importHistory := func(history string) func(*trip) {
		return func(r *trip) {
			if history != "" {
				r.importAll(r.formatFiles(history)...)
			}
		}
	}
	return restoreCase{before + " / " + lost, importHistory(before), importHistory(lost), func(r *trip) {
		r.requireNoNewEntry(r.formatFiles(lost)...)
		r.requireWaitingCount(0)
	}}
}

func listRowCases() []restoreCase {
	oldRow, newRow := formatMovements("GTOT,2026-07-02 08:00,1"), formatMovements("GTOT,2026-07-02 08:00,2")
	importAfterRejectedRow := func(r *trip) {
		r.runWithoutCustody(func() { r.requireImport(r.port, oldRow, "REJECTED not_holder") })
		r.requireImport(r.port, newRow, "COMMITTED")
	}
	return []restoreCase{
		{name: "an old row that was never sent follows the new one", lost: importAfterRejectedRow, repeat: func(r *trip) {
			r.requireImport(r.port, newRow, "SKIPPED")
			r.requireImport(r.port, oldRow, "WAITING unordered")
			r.requireDecision(r.port, oldRow, &options{Discard: true}, "SKIPPED discarded")
			require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
		}},
		{name: "an old row that was never sent precedes the new one", lost: importAfterRejectedRow, repeat: func(r *trip) {
			r.requireImport(r.port, oldRow, "WAITING unordered")
			r.requireImport(r.port, newRow, "WAITING unordered")
			r.requireDecision(r.port, oldRow, &options{Discard: true}, "SKIPPED discarded")
			require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
			r.requireWaitingCount(0)
		}},
		{name: "a discarded row's entry stands", lost: func(r *trip) { r.importAll(oldRow) }, repeat: func(r *trip) {
			r.requireImport(r.port, oldRow, "SKIPPED")
			r.requireDecision(r.port, oldRow, &options{Discard: true}, "WAITING conflict")
			r.answerCorrection(r.port, client.Retract)
			r.requireImport(r.port, oldRow, "SKIPPED discarded")
		}},
		{name: "discarding a row keeps a manual entry", lost: func(r *trip) {
			r.commit(r.port, client.Movement,
				&client.Custody{EventType: "GTOT", EventTime: "2026-07-02T08:00Z", Seals: []string{"1"}})
		}, repeat: func(r *trip) {
			r.requireImport(r.port, oldRow, "SKIPPED")
			r.requireDecision(r.port, oldRow, &options{Discard: true}, "SKIPPED discarded")
			require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
		}},
	}
}

// newStepCase runs lost, which imports files among other steps. The repetition of files must write no shared entry.
func newStepCase(name string, files []string, lost func(r *trip, files []string)) restoreCase {
	return restoreCase{
		name: name, lost: func(r *trip) { lost(r, files) }, repeat: func(r *trip) { r.requireNoNewEntry(files...) },
	}
}

// listAnswerCases has rows that were rejected, have waited, or were amended before the carrier's answer.
func listAnswerCases() []restoreCase {
	formatLoads := func(functions ...string) (files []string) {
		for index, function := range functions {
			files = append(files, formatLoad(index+1, "L1+"+function, "1", "CARRIER1"))
		}
		return files
	}
	loadsIssuedAhead := formatLoads("9", "1", "9", "1")
	for index, text := range loadsIssuedAhead {
		issueTime := time.Now().UTC().Add(14*time.Hour + time.Duration(index)*time.Minute).Format("060102:1504")
		loadsIssuedAhead[index] = strings.Replace(text, fmt.Sprintf("260801:10%02d", index+1), issueTime, 1)
	}
	importAndConfirm := func(r *trip, files []string) {
		r.importAll(files...)
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
	}
	const undatedRow = "container,event_type,seal\n#,GTOT,"
	importKeyedRows := func(r *trip) {
		for _, seal := range []string{"1", "2"} {
			importText(r.t, r.port, "container,to,seal,id\n"+r.number+",carrier1,"+seal+",7",
				&options{Source: "keyed", Identity: "column:id"})
		}
	}
	importVersions := func(r *trip, versions ...string) {
		for _, cells := range versions {
			importText(r.t, r.port, "container,to,id,event_time,seal\n"+r.number+",carrier1,7,2026-07-02T08:"+cells,
				&options{Source: "versions", Identity: "column:id"})
		}
		r.waitForMembers(r.port)
	}
	versions := []string{"00Z,1", "00Z,2", "10Z,2", "20Z,2", "10Z,1"}
	return []restoreCase{
		{name: "rows that were never sent precede an open proposal", lost: func(r *trip) {
			importVersions(r, versions[:2]...)
			r.answerCorrection(r.carrier, client.DeclineCorrection)
			importVersions(r, versions[2:]...)
		}, repeat: func(r *trip) {
			position := r.getContainer().Position
			importVersions(r, versions...)
			require.Equal(r.t, position, r.getContainer().Position)
		}},
		{name: "a misdated gate-out is cancelled after the restore", lost: func(r *trip) {
			r.importAll(formatInterchange(1, "36+G1+9", "200800"))
			r.commit(r.port, client.Correct,
				&client.Custody{Reference: r.getContainer().Position, EventTime: "2026-07-02T08:00:00Z"})
			r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-05T08:00:00Z"})
		}, repeat: func(r *trip) {
			r.requireImport(r.port, formatInterchange(1, "36+G1+9", "200800"), "SKIPPED superseded")
			r.requireImport(r.port, formatInterchange(2, "36+G1+1", "200800"), "WAITING unordered")
		}},
		newStepCase("a reversal was declined", formatLoads("9", "1"), func(r *trip, files []string) {
			r.importAll(files...)
			r.answerCorrection(r.carrier, client.DeclineCorrection)
		}),
		newStepCase("a load was cancelled twice", formatLoads("9", "1", "9", "1"), importAndConfirm),
		newStepCase("its issue times are ahead of the ledger", loadsIssuedAhead, importAndConfirm),
		newStepCase("a load was cancelled before a handoff", formatLoads("9", "1"), func(r *trip, files []string) {
			r.runWithoutCustody(func() { r.importAll(files...) })
		}),
		newStepCase("a load was cancelled before a discharge",
			append(formatLoads("9", "1"), formatInterchange(3, "44+D1+9", "020800")), func(r *trip, files []string) {
				r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-01T16:00Z"})
				r.importAll(files...)
				r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
			}),
		newStepCase("an undated row was rejected", []string{undatedRow + "1", undatedRow + "2"},
			func(r *trip, files []string) {
				r.runWithoutCustody(func() { r.importAll(files[0]) })
				r.importAll(files[1])
			}),
		{name: "the correction of an undated row with an id is open", lost: func(r *trip) {
			importKeyedRows(r)
			r.waitForMembers(r.port)
			r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1"})
		}, repeat: func(r *trip) {
			importKeyedRows(r)
			require.Equal(r.t, "port1", r.getContainer().Holder)
		}},
	}
}

func TestRepeatedFilesChangeNoEntryOfTheLostPeriod(t *testing.T) {
	cases := append(slices.Concat(listRowCases(), listAnswerCases()),
		newHistoryCase("", "O1@8:A:3 | C2@9:A:3 | C3@9:A:1 | C4@8:A:1"),
		newHistoryCase("", "O1@8:A | C2@8:A | X3@8:A | O4@8:B"),
		newHistoryCase("O1@8:A", "C2@8:A | X3@8:A | O4@8:B"),
		newHistoryCase("", "O1@8:A X2@8:A | O3@8:B"),
		newHistoryCase("", "O1@8:A X2@8:A | O3@8:B:1"),
		newHistoryCase("", "O1@8:A | X2@8:A | O3@8:B:1 | X4@8:B | O5@8:C:1"),
		newHistoryCase("", "O1@8:A | X2@8:A | O3@8:A | X4@8:A | O5@8:A"),
		newHistoryCase("", "O1@8:A | C2@8:A | C3@8:A:1"),
		newHistoryCase("", "O1@8:A | C2@9:A:1 | C3@10:A:1"),
		restoreCase{name: "a proposal is open", lost: func(r *trip) {
			r.importAll(formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+4", "2", "CARRIER1"))
		}, repeat: func(r *trip) {
			r.requireNoNewEntry(formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+4", "2", "CARRIER1"))
		}},
		restoreCase{name: "new amendments run", lost: func(r *trip) { r.importAll(r.formatFiles("O1@8:A")...) },
			repeat: func(r *trip) {
				for index, file := range r.formatFiles("O1@8:A | X2@8:A O3@8:B | C4@9:B | X5@9:B") {
					r.requireImport(r.port, file, []string{"SKIPPED", "SKIPPED, COMMITTED", "COMMITTED", "COMMITTED"}[index])
				}
			}})
	m := startMembers(t)
	numbers := make([]string, len(cases))
	for index, test := range cases {
		m.runTripAtPort(t, "before the backup", func(r *trip) {
			if numbers[index] = r.number; test.before != nil {
				test.before(r)
			}
		})
	}
	m.restorePort(t, func() {
		for index, test := range cases {
			test.lost(&trip{m, t, numbers[index]})
		}
	})
	for index, test := range cases {
		t.Run(strings.TrimPrefix(test.name, " / "), func(t *testing.T) { test.repeat(&trip{m, t, numbers[index]}) })
	}
}

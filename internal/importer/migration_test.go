package importer_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// releasedImport has the files that port1 imported for one container with a released binary, and the shared entries and
// private records that those imports wrote.
type releasedImport struct {
	Container string
	Files     []string
	Entries   []struct{ Position, Transaction string }
	Records   map[string]string
}

// replayImport commits the entries and the records of released, with the positions that the entries get now.
func (r *trip) replayImport(released releasedImport) {
	var replacements []string
	for _, entry := range released.Entries {
		transaction := &nerovav1.Transaction{}
		text := strings.NewReplacer(replacements...).Replace(entry.Transaction)
		require.NoError(r.t, apijson.Unmarshal([]byte(text), transaction))
		position := clustertest.Commit(r.t, r.port, transaction).Position
		replacements = append(replacements, `"`+entry.Position+`"`, `"`+position+`"`)
	}
	for key, value := range released.Records {
		clustertest.Commit(r.t, r.port, client.Put(key, []byte(strings.NewReplacer(replacements...).Replace(value))))
	}
}

func TestFilesOfEarlierReleasesWriteNoSharedEntry(t *testing.T) {
	// continuations has the messages that follow the upgrade, and the gate-outs after them.
	continuations := map[string][2]string{
		"changed time": {"X3@9:A | O4@9:D", "09[4]"}, "reissue": {"C4@7:B", "07[4]"}, "waiting change": {"O1@8:A", "09[2]"},
	}
	for _, version := range []string{"0.1.0", "0.2.0", "0.3.0"} {
		data, err := os.ReadFile("testdata/release-" + version + ".json")
		require.NoError(t, err)
		var imports map[string]releasedImport
		require.NoError(t, json.Unmarshal(data, &imports))
		m := startMembers(t)
		for name, released := range imports {
			t.Run(version+" "+name, func(t *testing.T) {
				r := &trip{m, t, released.Container}
				r.replayImport(released)
				position := r.getContainer().Position
				r.importAll(append(released.Files, released.Files...)...)
				require.Equal(t, position, r.getContainer().Position)
				if continuation, hasMessages := continuations[name]; hasMessages {
					r.importAll(r.formatFiles(continuation[0])...)
					require.Equal(t, continuation[1:], r.listGateOuts())
					r.requireWaitingCount(0)
				}
				if strings.HasPrefix(name, "open") {
					r.answerCorrection(r.carrier, client.ConfirmCorrection)
					r.requireImport(r.port, released.Files[2], "SKIPPED")
				}
				if name == "edited row" {
					r.requireImport(r.port, formatMovements("GTOT,2026-07-02 08:00,4"), "COMMITTED")
					require.Equal(t, []string{"08[4]"}, r.listGateOuts())
				}
			})
		}
	}
}

// downgradeRecords deletes the container's index, and gives its only move a record of format 2 with just the last
// report of lastFile. It applies replacements to that record, and returns its key and the last row's fingerprint.
func (r *trip) downgradeRecords(lastFile string, replacements ...string) (key, fingerprint string) {
	file, err := importfile.Parse(r.t.Context(),
		&options{File: []byte(strings.ReplaceAll(lastFile, "#", r.number)), Timezone: "UTC"},
		func(string) (*importfile.Source, error) { return &importfile.Source{}, nil }, func(int) error { return nil })
	require.NoError(r.t, err)
	page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
	require.NoError(r.t, err)
	require.Len(r.t, page.Records, 1)
	var fields map[string]any
	require.NoError(r.t, json.Unmarshal(page.Records[0].Value, &fields))
	fields["format"], fields["shared"] = 2, file.Rows[len(file.Rows)-1].Shared
	value, err := json.Marshal(fields)
	require.NoError(r.t, err)
	clustertest.Commit(r.t, r.port, client.Delete(r.readIndexHead().Key),
		client.Put(page.Records[0].Key, []byte(strings.NewReplacer(replacements...).Replace(string(value)))))
	return page.Records[0].Key, file.Rows[len(file.Rows)-1].Fingerprint
}

func TestRecordWithOnlyItsLatestReport(t *testing.T) {
	m := startMembers(t)
	original, cancellation := formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")
	remark := formatGateOut(4, "4", "FTX+DAR+++DENT")
	for name, files := range map[string][]string{
		"changes":                 {original, formatGateOut(2, "4", "SEL+3"), formatGateOut(3, "4", "SEL+2"), remark},
		"a changed reissue":       {original, cancellation, formatGateOut(3, "9", "SEL+2"), remark},
		"a reissue":               {original, cancellation, formatGateOut(3, "9", "SEL+2")},
		"a reissue in one minute": {original, cancellation + formatGateOut(2, "9", "SEL+2")},
		"a changed replacement":   {original, formatGateOut(2, "5", "SEL+3"), remark, formatGateOut(5, "4", "SEL+2")},
	} {
		m.runTripAtPort(t, name, func(r *trip) {
			r.importAll(files...)
			r.downgradeRecords(files[len(files)-1])
			r.correctRemark("RUST")
			r.requireNoNewEntry(files...)
			r.importAll(files[1] + formatLaterGateOut(6, "4"))
			require.Equal(r.t, []string{"09[2]RUST"}, r.listGateOuts())
		})
	}
	for _, segment := range []string{"FTX+DAR+++OK", "LOC+175+NLRTM"} {
		m.runTripAtPort(t, "a change whose "+segment+" was not read", func(r *trip) {
			r.importAll(original, formatGateOut(2, "4", "SEL+2"))
			r.downgradeRecords(formatGateOut(2, "4", "SEL+2"))
			r.correctRemark("RUST")
			r.requireNoNewEntry(formatGateOut(2, "4", "SEL+2", segment))
		})
	}
	m.runTripAtPort(t, "the stored issue time lacks its UTC offset", func(r *trip) {
		addIssueTime := func(text, clockTime string) string {
			return strings.NewReplacer("'EQD", "'DTM+137:20260801"+clockTime+"-08:303'EQD", "CNT+16:1'", "").Replace(text)
		}
		files := []string{addIssueTime(original, "1000"), addIssueTime(cancellation, "1100")}
		r.importAll(files...)
		r.downgradeRecords(files[1], "-0800", "")
		r.requireNoNewEntry(files...)
		r.requireImport(r.port, addIssueTime(formatGateOut(3, "9", "SEL+2"), "1200"), "COMMITTED")
	})
}

func TestConversionOfRecordsThatExceedOneTransaction(t *testing.T) {
	m := startMembers(t)
	formatTime := func(index int) string {
		return time.Date(2026, 6, 1, 0, 2*index+1, 0, 0, time.UTC).Format(time.RFC3339)
	}
	putRecords := func(r *trip, prefix string, recordCount int, format string) {
		var puts []*nerovav1.Transaction
		for index := range recordCount {
			puts = append(puts, client.Put(fmt.Sprintf("%s%s/%024d", prefix, r.number, index),
				fmt.Appendf(nil, format, index, r.number, formatTime(index))))
		}
		for part := range slices.Chunk(puts, 1000) {
			clustertest.Commit(r.t, r.port, part...)
		}
	}
	m.runTripAtPort(t, "moves", func(r *trip) {
		const recordCount = 4000
		original := formatGateOut(1, "9", "SEL+1")
		r.importAll(original)
		r.downgradeRecords(original)
		putRecords(r, importer.KeyPrefix, recordCount, `{"format":2,"line":%d,"status":"REJECTED","file":"`+
			strings.Repeat("a", 200)+`","shared":{"container":%q,"event_type":"INSP","event_time":%q,"remark":"`+
			strings.Repeat("b", 200)+`"}}`)
		r.requireImport(r.port, formatLaterGateOut(2, "4"), "COMMITTED")
		require.Equal(r.t, []string{"09[1]"}, r.listGateOuts())
		require.Contains(r.t, string(r.readIndexHead().Value), fmt.Sprintf(`"full_page_count":%d,`, recordCount/16))
		r.requireNoNewEntry(original)
	})
	m.runTripAtPort(t, "waiting reports", func(r *trip) {
		const recordCount = 600
		putRecords(r, importer.WaitingPrefix, recordCount, `{"format":2,"segment":%d,"row":{"report":{"function":"change"},`+
			`"shared":{"container":%q,"event_type":"GTIN","event_time":%q}}}`)
		expected := slices.Repeat([]string{"WAITING missing_original"}, recordCount)
		for _, isDryRun := range []bool{true, false, false} {
			require.Equal(r.t, expected, r.listWaitingRows(isDryRun))
		}
	})
}

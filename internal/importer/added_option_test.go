package importer_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// removeRestatedFlags makes the container's facts those of release 0.4.0, which lacks Entry.IsRestated.
func (r *trip) removeRestatedFlags() {
	key, flag := "import-index/"+r.number+"/0", []byte(`,"restated":true`)
	record, err := r.port.GetRecord(r.t.Context(), &nerovav1.GetRecordRequest{Key: key})
	require.NoError(r.t, err)
	require.Contains(r.t, string(record.Value), string(flag))
	clustertest.Commit(r.t, r.port, client.Put(key, bytes.ReplaceAll(record.Value, flag, nil)))
}

func TestAddedRevisionColumnOrdersTheFactsOfRelease040(t *testing.T) {
	startMembers(t).runTripAtPort(t, "revision 1 follows revision 2", func(r *trip) {
		importRow := func(cells, revisionColumn string) {
			importText(r.t, r.port, "container,event_type,event_time,seal,id,rev\n"+r.number+","+cells,
				&options{Source: "tos", Identity: "column:id", RevisionColumn: revisionColumn})
		}
		importRow("GTOT,2026-07-02T08:00Z,2,1,2", "")
		importRow("GTOT,2026-07-02T08:00Z,1,1,1", "")
		require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
		r.removeRestatedFlags()
		importRow("GTIN,2026-07-03T08:00Z,2,2,1", "rev")
		require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
	})
}

func TestAddedPartyAppliesToALoadOfRelease040(t *testing.T) {
	for name, isFromRelease040 := range map[string]bool{"present release": false, "release 0.4.0": true} {
		startMembers(t).runTripAtPort(t, name, func(r *trip) {
			r.requireImportWith(r.port, formatLoad(2, "L1+9", "1", "MSC"), &options{To: "carrier1"}, "COMMITTED")
			if isFromRelease040 {
				r.removeRestatedFlags()
			}
			text := bytes.ReplaceAll([]byte(formatInterchange(3, "34+B+9", "020800")), []byte("#"), []byte(r.number))
			outcomes := importText(r.t, r.port, string(text), &options{Timezone: "UTC", Party: []string{"MSC=carrier2"}})
			require.Len(r.t, outcomes, 2)
		})
	}
}

// An earlier release has labelled a grade as a damage, and the ID of its fact covers that remark.
func TestRepeatedMessageCorrectsTheRemarkOfAnEarlierReading(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a grade", func(r *trip) {
		text := formatGateOut(1, "9", "FTX+DAR++OK+FG")
		request := completeRequest(strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"})
		file, err := importfile.Parse(r.t.Context(), request,
			func(string) (*importfile.Source, error) { return &importfile.Source{}, nil }, func(int) error { return nil })
		require.NoError(r.t, err)
		request.File, request.Rows, file.Rows[0].Shared.Remark = nil, file.Rows, "Damage: FG"
		_, err = r.port.Import(r.t.Context(), request)
		require.NoError(r.t, err)
		r.requireImport(r.port, text, "COMMITTED")
		require.Equal(r.t, "Condition: OK; FG", r.listEvents()[0].Remark)
		require.Len(r.t, r.listGateOuts(), 1)
	})
}

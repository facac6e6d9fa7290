package importer_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// flaggedImport adds the flags of each file, as an ImportRequest.
type flaggedImport struct {
	releasedImport
	Flags []json.RawMessage
}

func readFlaggedImports(t *testing.T, path string) (imports map[string]flaggedImport) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &imports))
	require.NotEmpty(t, imports)
	return imports
}

// requireUnrelatedImport imports an inspection, and checks that the container gets at most that entry.
func (r *trip) requireUnrelatedImport() {
	r.t.Helper()
	position := r.getContainer().Position
	response, err := r.port.Import(r.t.Context(),
		&options{File: []byte("container,event_type,event_time\n" + r.number + ",INSP,2026-07-01T09:00Z")})
	require.NoError(r.t, err)
	for _, resumed := range response.ResumedRows {
		require.NotEqual(r.t, "COMMITTED", resumed.Status, resumed)
	}
	if response.Rows[0].Position != "" {
		position = response.Rows[0].Position
	}
	require.Equal(r.t, position, r.getContainer().Position)
}

// TestFactsOfRelease040WriteNoSharedEntry has the facts of containers that the present release would read, group or
// order differently.
func TestFactsOfRelease040WriteNoSharedEntry(t *testing.T) {
	m := startMembers(t)
	for name, released := range readFlaggedImports(t, "testdata/facts-0.4.0.json") {
		t.Run(name, func(t *testing.T) {
			r := &trip{m, t, released.Container}
			r.replayImport(released.releasedImport)
			r.requireUnrelatedImport()
			position := r.getContainer().Position
			for index, text := range released.Files {
				request := &options{}
				require.NoError(t, apijson.Unmarshal(released.Flags[index], request))
				request.File = []byte(text)
				response, err := r.port.Import(t.Context(), request)
				require.NoError(t, err)
				require.NotEqual(t, "invalid_sequence", response.Rows[0].Code)
			}
			r.listWaitingRows(false)
			require.Equal(t, position, r.getContainer().Position)
		})
	}
}

func TestUnsettledRecordsOfRelease030(t *testing.T) {
	m, imports := startMembers(t), readFlaggedImports(t, "testdata/unsettled-0.3.0.json")
	t.Run("a move that was cancelled before its entry does not retract the reissue", func(t *testing.T) {
		released := imports["cancelled before its entry"]
		r := &trip{m, t, released.Container}
		r.replayImport(released.releasedImport)
		r.requireUnrelatedImport()
		r.requireNoNewEntry(released.Files...)
		require.Equal(t, []string{"09[2]"}, r.listGateOuts())
	})
	t.Run("a changed row has waited for its offer", func(t *testing.T) {
		released := imports["changed row of an open offer"]
		r := &trip{m, t, released.Container}
		waitForEntry(t, m.port, clustertest.Commit(t, m.rival, client.Revoke(&client.Custody{Company: "port1"})).Position)
		r.replayImport(released.releasedImport)
		r.waitForMembers(r.port)
		r.commit(r.rival, client.Accept, &client.Custody{})
		r.requireImport(r.port, released.Files[1], "WAITING")
		r.answerCorrection(r.rival, client.ConfirmCorrection)
		r.requireImport(r.port, released.Files[1], "SKIPPED")
		require.Equal(t, []string{"2"}, r.listEvents()[0].Seals)
	})
}

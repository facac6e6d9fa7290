package importer_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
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
		m := startMembers(t, 3)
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

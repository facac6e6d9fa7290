package importer_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Only the last line is invalid, so its error shows that the parser has compared all pairs of keys.
func TestParsingOfASourceStopsWithItsContext(t *testing.T) {
	text := []byte("[parties]\n")
	for index := range 2000 {
		text = fmt.Appendf(text, "K%d = 'port1'\n", index)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := importer.Run(ctx, nil, "port1",
		&options{SetSource: true, Source: "terminal", File: append(text, "K0 = 'port1'\n"...)})
	require.ErrorContains(t, err, context.Canceled.Error())
}

// importAfterForgery stores the cancellation of a movement under the container and suffix, and imports another row. It
// returns the types of the container's effective events.
func (r *trip) importAfterForgery(suffix string) (eventTypes []string) {
	const eventTime = "2026-07-02T08:00:00Z"
	r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: eventTime})
	record := fmt.Appendf(nil, `{"format":2,"container":%[1]q,"status":"COMMITTED","position":%q,`+
		`"report":{"function":"cancellation"},"shared":{"container":%[1]q,"event_type":"GTIN","event_time":%[3]q}}`,
		r.number, r.getContainer().Position, eventTime)
	clustertest.Commit(r.t, r.port, client.Put(importer.KeyPrefix+r.number+suffix, record))
	file := "container,event_type,event_time\n" + r.number + ",STUF,2026-07-03T08:00:00Z\n"
	require.Equal(r.t, "COMMITTED", importText(r.t, r.port, file, &options{})[0])
	for _, event := range r.listEvents() {
		eventTypes = append(eventTypes, event.EventType)
	}
	return eventTypes
}

func TestImportIgnoresARecordThatAScopedCredentialCanWrite(t *testing.T) {
	startMembers(t).runTripAtPort(t, "cancellation", func(r *trip) {
		require.Contains(r.t, r.importAfterForgery("/forged"), "GTIN")
	})
}

// Up to 0.4.0, a credential with the operation put, and without retract, could store this record.
func TestRecordThatWasForgedBeforeTheUpgradeRetractsNothing(t *testing.T) {
	startMembers(t).runTripAtPort(t, "cancellation", func(r *trip) {
		eventTypes := r.importAfterForgery("/0123456789abcdef01234567")
		require.Contains(r.t, eventTypes, "GTIN")
	})
}

func TestUnfinishedAmendmentInARecordOfFormat2RunsOnlyIfItIsImportedAgain(t *testing.T) {
	m, original := startMembers(t), formatGateOut(1, "9", "SEL+1")
	for name, test := range map[string]struct {
		amendment, function string
		expected            []string
	}{
		"cancellation": {formatGateOut(2, "1"), "cancellation", nil},
		"replacement":  {formatGateOut(2, "5", "SEL+2"), "replacement", []string{"08[2]"}},
	} {
		m.runTripAtPort(t, name, func(r *trip) {
			r.importAll(original)
			r.downgradeRecords(test.amendment, `"original"`, `"`+test.function+`"`, "COMMITTED", "PENDING",
				"202608011001", "202608011002")
			r.requireImport(r.port, original, "REJECTED legacy_conflict")
			r.requireWaitingCount(0)
			require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
			r.requireImport(r.port, test.amendment, "COMMITTED")
			require.Equal(r.t, test.expected, r.listGateOuts())
		})
	}
}

// The index has the bytes that an unscoped import of release 0.4.0 stores before it sends a retraction.
func TestIndexThatWasForgedBeforeTheUpgradeRetractsNothing(t *testing.T) {
	startMembers(t).runTripAtPort(t, "cancellation", func(r *trip) {
		r.importAll(formatGateOut(1, "9", "SEL+1"))
		r.removeRestatedFlags()
		head := r.readIndexHead()
		forged := bytes.Replace(head.Value, []byte(`"entries":[`), fmt.Appendf(nil, `"entries":[{"fact":{"id":"%s/0",`+
			`"sequence":1,"source":"delta","mode":"movement","function":"cancellation","document":"G1",`+
			`"issue_time":"202608011002","values":{"event_type":"GTOT"}}},`, r.number), 1)
		clustertest.Commit(r.t, r.port, client.Put(head.Key, forged))
		importText(r.t, r.port, "container,event_type,event_time\n"+r.number+",INSP,2026-07-03T08:00Z", &options{})
		require.NotEmpty(r.t, r.listGateOuts())
	})
}

// The index has the bytes that an import of release 0.4.0 stores after it has read one that was forged under 0.3.0.
func TestForgedIndexThatRelease040HasRewrittenCorrectsNothing(t *testing.T) {
	startMembers(t).runTripAtPort(t, "converted record", func(r *trip) {
		const gateOutTime, inspectionTime = "2026-07-02T08:00:00Z", "2026-07-03T08:00:00Z"
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: gateOutTime})
		head := fmt.Appendf(nil, `{"format":1,"sequence":2,"entries":[{"fact":{"id":"%s/1","sequence":1,"legacy":"state",`+
			`"mode":"movement","values":{"event_type":"INSP","event_time":%q}},"progress":"waiting",`+
			`"binding":{"position":%q,"applied":{"event_type":"GTOT","event_time":%q}}}]}`,
			r.number, inspectionTime, r.getContainer().Position, gateOutTime)
		clustertest.Commit(r.t, r.port, client.Put(importer.IndexPrefix+r.number+"/0", head))
		importText(r.t, r.port, "container,event_type,event_time\n"+r.number+",INSP,"+inspectionTime, &options{})
		require.NotEmpty(r.t, r.listGateOuts())
		r.requireWaitingRun("WAITING legacy_conflict")
	})
}

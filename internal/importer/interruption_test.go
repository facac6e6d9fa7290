package importer_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestInterruptedImportsSendNothingUnexpected(t *testing.T) {
	m := startMembers(t)
	m.runTripAtPort(t, "a correction that an outage has kept from being sent is discarded", func(r *trip) {
		const header = "container,event_type,event_time,remark\n"
		other, note := clustertest.FormatContainerNumber(1000), r.number+",GTOT,2026-07-02 08:00,owes 12000\n"
		clustertest.Commit(r.t, r.port, client.Register(&client.Custody{Container: other}))
		r.requireImport(r.port, formatMovements("GTOT,2026-07-02 08:00,"), "COMMITTED")
		newRequest := func(text string) *options {
			return completeRequest(header+text, &options{Timezone: "UTC", Column: []string{"remark=remark"}})
		}
		var stopped errgroup.Group
		var head *nerovav1.Record
		r.runDuringOutage(func() {
			ctx, cancel := context.WithCancel(r.t.Context())
			defer cancel()
			version, sender := r.readIndexHead().Version, clustertest.NewClient(r.t, r.Companies[2])
			stopped.Go(func() error {
				_, err := sender.Import(ctx, newRequest(note+other+",GTOT,2026-07-02 08:00,\n"))
				return err
			})
			require.Eventually(r.t, func() bool { head = r.readIndexHead(); return head.Version != version },
				clustertest.Timeout, 10*time.Millisecond)
			// Any later import would send a stored operation.
			require.Contains(r.t, string(head.Value), "owes 12000")
			require.NotContains(r.t, string(head.Value), `"pending"`)
			cancel()
			require.Error(r.t, stopped.Wait())
			page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.FactPrefix + r.number})
			require.NoError(r.t, err)
			for _, record := range page.Records {
				if strings.Contains(string(record.Value), "owes 12000") {
					decision := &options{Resolve: strings.TrimPrefix(record.Key, importer.FactPrefix), Discard: true}
					require.Equal(r.t, []string{"SKIPPED discarded"}, importText(r.t, r.port, "", decision))
				}
			}
		})
		r.requireImportWith(r.port, header+note, &options{Column: []string{"remark=remark"}}, "SKIPPED discarded")
		require.NotContains(r.t, r.formatHistory(r.carrier), "owes")
	})
	m.runTrip(t, "two imports send one request", func(r *trip) {
		const text = "container,event_type,location\n#,DISC,NLRTM\n"
		// A further private cell makes the second import write the index, for which importDuringOutage waits.
		r.importDuringOutage(text, "container,event_type,location,note\n#,DISC,NLRTM,again\n")
		require.Equal(r.t, 1, strings.Count(r.formatHistory(r.carrier), `"requested"`))
		r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
		r.requireImport(r.port, text, "SKIPPED")
	})
	m.runTripAtPort(t, "the attempts of one decision apply a row once", func(r *trip) {
		text := formatMovements("GTOT,2026-07-02 08:00,1")
		r.requireImport(r.port, text, "COMMITTED")
		decision := &options{Resolve: r.predictRow(r.port, text).Fact, Apply: true}
		for _, attempt := range [][2]string{{"first", "COMMITTED"}, {"second", "COMMITTED"}, {"first", "REJECTED"}} {
			r.answerCorrection(r.port, client.Retract)
			ctx := metadata.AppendToOutgoingContext(r.t.Context(), nerovav1.DecisionIDHeader, attempt[0])
			response, err := r.port.Import(ctx, decision)
			require.NoError(r.t, err)
			require.Equal(r.t, attempt[1], response.Rows[0].Status)
		}
	})
}

package importer_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func repeatForContainers(rows string, containerCount int) (text string) {
	for index := range containerCount {
		text += strings.ReplaceAll(rows, "#", clustertest.FormatContainerNumber(index))
	}
	return text
}

// importAndCheck fails unless each row of text has expectedStatus or is SKIPPED.
func importAndCheck(ctx context.Context, sender *client.Client, text, expectedStatus string) error {
	response, err := sender.Import(ctx, completeRequest(text, &options{Timezone: "UTC"}))
	for _, row := range response.GetRows() {
		if row.Status != expectedStatus && row.Status != "SKIPPED" {
			return fmt.Errorf("a row of %.80q is %v, expected %s or SKIPPED", text, row, expectedStatus)
		}
	}
	return err
}

// TestConcurrentAttemptsSendEachTransactionOnce imports each file three times at once, as a client does that is cut off
// from a node and retries on another.
func TestConcurrentAttemptsSendEachTransactionOnce(t *testing.T) {
	const containerCount, attemptCount = 100, 3
	m := startMembers(t)
	senders := make([]*client.Client, attemptCount)
	for index := range senders {
		senders[index] = clustertest.NewClient(t, m.Companies[0])
	}
	const handoff = "#,port1,2026-07-09T08:00Z,"

	expectedEntryCount := 0
	for _, file := range []struct {
		header, rows string
		entryCount   int
		status       string
	}{
		{"container", "#\n", 1, "COMMITTED"},
		{"container,event_type,location", "#,GTOT,NLRTM\n#,GTIN,NLRTM\n#,GTOT,BEANR\n#,GTIN,BEANR\n", 4, "COMMITTED"},
		{"container,event_type,event_time,seal", "#,INSP,2026-07-01T08:00Z,1\n#,RSEA,2026-07-02T08:00Z,2\n", 2, "COMMITTED"},
		{"container,event_type,event_time,seal", "#,INSP,2026-07-01T08:00Z,3\n#,RSEA,2026-07-02T08:00Z,4\n", 2, "COMMITTED"},
		{"", formatInterchange(1, "36+G1+9", "030800"), 1, "COMMITTED"},
		{"", formatInterchange(2, "36+G1+1", "030800"), 1, "COMMITTED"},
		{"container,to,event_time,seal", handoff + "5\n", 1, "COMMITTED"},
		{"container,to,event_time,seal", handoff + "6\n", 1, "WAITING"},
	} {
		text := file.header + "\n" + repeatForContainers(file.rows, containerCount)
		var attempts errgroup.Group
		for _, sender := range senders {
			attempts.Go(func() error { return importAndCheck(t.Context(), sender, text, file.status) })
		}
		require.NoError(t, attempts.Wait())
		expectedEntryCount += file.entryCount
		for index := range containerCount {
			history, err := m.carrier.GetHistory(t.Context(),
				&nerovav1.GetHistoryRequest{Container: clustertest.FormatContainerNumber(index), Linearizable: true})
			require.NoError(t, err)
			require.Len(t, history.Entries, expectedEntryCount, file.rows)
		}
	}
}

// TestConcurrentFilesKeepEachOthersWaitingChanges imports two changes at once, before their original.
func TestConcurrentFilesKeepEachOthersWaitingChanges(t *testing.T) {
	const containerCount = 100
	m := startMembers(t)
	requireOutcomes(t, m.carrier, string(formatTable("container", "", containerCount)),
		slices.Repeat([]string{"COMMITTED"}, containerCount)...)
	var attempts errgroup.Group
	for index, segment := range []string{"SEL+2", "LOC+165+NLRTM"} {
		sender := clustertest.NewClient(t, m.Companies[0])
		text := repeatForContainers(formatInterchange(2+index, "36+G1+4", "020800", segment), containerCount)
		attempts.Go(func() error { return importAndCheck(t.Context(), sender, text, "WAITING") })
	}
	require.NoError(t, attempts.Wait())
	require.NoError(t, importAndCheck(t.Context(), m.carrier,
		repeatForContainers(formatInterchange(1, "36+G1+9", "020800"), containerCount), "COMMITTED"))
	for index := range containerCount {
		history, err := m.carrier.GetHistory(t.Context(),
			&nerovav1.GetHistoryRequest{Container: clustertest.FormatContainerNumber(index), Linearizable: true})
		require.NoError(t, err)
		event := history.Entries[0].CustodyStatus.Event
		require.Equal(t, []string{"2"}, event.Seals)
		require.Equal(t, "NLRTM", event.Location)
	}
}

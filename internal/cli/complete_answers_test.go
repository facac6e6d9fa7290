package cli_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/cli"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestResponsesOmitNoFactThatChangesTheirMeaning(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	getCLI := func(index int) companyCLI { return companyCLI{started.Companies[index].ProfileFile} }
	f := &custodyFixture{started, getCLI(0), getCLI(1), getCLI(2), getCLI(3)}
	for serialNumber, test := range []struct {
		name string
		run  func(t *testing.T, number string)
	}{
		{"empty lists", f.testEmptyLists},
		{"partly committed request", f.testPartlyCommittedRequest},
		{"corrections of a holder", f.testCorrectionsOfAHolder},
		{"evidence", f.testEvidence},
	} {
		t.Run(test.name, func(t *testing.T) {
			number := clustertest.FormatContainerNumber(serialNumber)
			f.commit(t, f.carrier, "container register --event-time 2026-07-01T00:00Z", number)
			test.run(t, number)
		})
	}
}

func (f *custodyFixture) testEmptyLists(t *testing.T, number string) {
	f.commit(t, f.customs, "container hold --remark scan", number)
	require.Contains(t, f.customs.requireSuccess(t, "container list --on-hold"), number)
	require.NotContains(t, f.customs.requireSuccess(t, "container list --on-hold --holder port1"), number)
	_, err := clustertest.NewClient(t, f.Companies[0]).ListCorrections(t.Context(),
		&nerovav1.ListCorrectionsRequest{Company: "prot1"})
	require.ErrorContains(t, err, `"prot1" is not a member`)

	var notice strings.Builder
	root := cli.NewRootCommand(node.Extensions{})
	root.SetOut(io.Discard)
	root.SetErr(&notice)
	root.SetArgs([]string{"container", "list", "--profile", f.customs.profileFile})
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Contains(t, notice.String(), "customs1 holds no container; --all lists")
}

func (f *custodyFixture) testPartlyCommittedRequest(t *testing.T, number string) {
	const summary = "1 of 3 transactions were rejected, and 2 committed"
	f.carrier.requireFailure(t, summary, "container register --request-id partial", number,
		clustertest.FormatContainerNumber(100), clustertest.FormatContainerNumber(101))
	f.carrier.requireFailure(t, summary, "request get partial")
	sender := clustertest.NewClient(t, f.Companies[0])
	response, err := sender.GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: "partial"})
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_REJECTED, response.Status)
	require.Equal(t, summary, response.Reason)

	file := "container\n" + clustertest.FormatContainerNumber(102) + "\n" + clustertest.FormatContainerNumber(103) +
		"\nCSQU3054384\n"
	imported, err := sender.Import(t.Context(), &nerovav1.ImportRequest{File: []byte(file), Mode: "register"})
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_REJECTED, imported.Status)
	require.Equal(t, []uint32{2, 1}, []uint32{imported.CommittedCount, imported.RejectedCount})
}

func (f *custodyFixture) testCorrectionsOfAHolder(t *testing.T, number string) {
	query := "container holder --at 2026-07-02T15:00Z " + number
	f.commit(t, f.carrier, "container handoff --to port1 --event-time 2026-07-02T08:00Z", number)
	gateOut := f.commit(t, f.port, "container move --event-type GTOT --outside-party Jansen",
		"--event-time 2026-07-03T09:00Z", number)
	require.NotContains(t, f.carrier.requireSuccess(t, query), "correction")
	correction := f.commit(t, f.port, "container correct --event-time 2026-07-02T11:00Z --reference", gateOut, number)
	for _, reader := range []companyCLI{f.carrier, f.rival} {
		output := reader.requireSuccess(t, query)
		require.Regexp(t, "correction +"+correction+` by port1 alone, committed 20\S+: changed the time of `+gateOut+
			" from 2026-07-03T09:00:00Z to 2026-07-02T11:00:00Z", output)
		require.Regexp(t, "latest move +"+gateOut+` by port1, committed 20\S+, event time 2026-07-02T11:00:00Z`, output)
	}
	retraction := f.commit(t, f.port, "container retract --reference", gateOut, number)
	require.Regexp(t, retraction+" by port1 alone, .*: retracted "+gateOut, f.carrier.requireSuccess(t, query))
}

func (f *custodyFixture) testEvidence(t *testing.T, _ string) {
	const accusation = "carrier2 signed conflicting messages"
	sender, proof := clustertest.NewClient(t, f.Companies[0]), clustertest.SignEvidence(t, f.Cluster, f.Companies[1])
	submitAndVerify := func() string {
		response, err := sender.Submit(t.Context(), client.Call(evidence.Name, proof, true))
		require.NoError(t, err)
		output, err := f.verifyReceipt(t, f.carrier.requireSuccess(t, "receipt get", response.Results[0].Position))
		require.NoError(t, err)
		return output
	}
	proof[len(proof)-1] ^= 1
	require.NotContains(t, submitAndVerify(), accusation, "rejected evidence proves nothing")
	proof[len(proof)-1] ^= 1
	require.Contains(t, submitAndVerify(), accusation+", reported by carrier1")
}

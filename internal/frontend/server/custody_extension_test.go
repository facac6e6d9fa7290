package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestUnknownExtensionOperationIsRejectedAndListed(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1, RuleVersion: ruleVersion})
		sender, number := clustertest.NewClient(t, started.Companies[0]), clustertest.FormatContainerNumber(1)
		clustertest.Commit(t, sender, client.Register(&client.Custody{Container: number}))
		for _, operation := range []custody.Operation{
			{Kind: custody.KindExtension, Subtype: 255},
			{Kind: custody.KindExtension, Subtype: 255, Container: number, Event: custody.Event{Remark: "value"}},
			{Kind: custody.KindMovement, Container: number, ExtensionData: "\xff"},
		} {
			payload, err := operation.Encode()
			require.NoError(t, err)
			response, err := sender.Submit(t.Context(), client.Call(custody.Name, payload, true))
			require.NoError(t, err)
			require.Equal(t, contract.CodeMalformed, response.Results[0].Code)
			entry, err := sender.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: response.Results[0].Position})
			require.NoError(t, err)
			require.Equal(t, contract.CodeMalformed, entry.GetResult().GetCode())
		}
	})
}

package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Each recipient has its own index of automatic disclosures, by the entry's index. A recovery uses those again.
func TestAutomaticDisclosuresOutlastARestoreAndAnOfflineRecovery(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6})
	restored, sender, rewound := o.Companies[0], o.Companies[1], o.Companies[3]
	recipients, containers := []*cluster.Company{restored, rewound}, map[*cluster.Company]string{}
	for _, recipient := range recipients {
		containers[recipient], _ = o.registerContainer(recipient)
	}
	type remark struct {
		position, text string
		recipient      *cluster.Company
	}
	sendRemarks := func(label string, count int) (sent []remark) {
		var transactions []*nerovav1.Transaction
		for index := range count {
			sent = append(sent, remark{text: fmt.Sprint(label, index), recipient: recipients[index%2]})
			transactions = append(transactions,
				client.Remark(&client.Custody{Container: containers[sent[index].recipient], Remark: sent[index].text}))
		}
		senderClient := clustertest.NewClient(t, sender)
		response, err := senderClient.Submit(newTestContext(t), transactions...)
		require.NoError(t, err)
		for index, result := range response.Results {
			sent[index].position = result.Position
		}
		position := clustertest.WaitForDisclosures(t, senderClient, sent[count-1].position)
		for _, company := range o.Companies {
			waitForPosition(t, company, position)
		}
		return sent
	}
	createBackups := func(companies ...*cluster.Company) {
		for _, company := range companies {
			o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
		}
	}
	kept := sendRemarks("kept", 2)
	createBackups(o.Companies[:3]...)
	sendRemarks("abandoned", 120)
	createBackups(rewound)
	o.recoverFromBackups(3)
	o.rejoinFromBackup(rewound)
	kept = append(kept, sendRemarks("later", 40)...)

	for _, reader := range recipients {
		readerClient := clustertest.NewClient(t, reader)
		for _, expected := range kept {
			entry, err := readerClient.GetEntry(newTestContext(t), &nerovav1.GetEntryRequest{Position: expected.position})
			require.NoError(t, err)
			if reader == expected.recipient {
				require.Equal(t, expected.text, entry.Transaction.GetRemark().GetRemark())
			} else {
				require.Equal(t, nerovav1.DetailsAccess_CONFIDENTIAL, entry.DetailsAccess)
			}
		}
		require.NotContains(t, o.runAs(reader, "container", "history", containers[reader]), "abandoned")
		o.auditCompany(reader)
	}
}

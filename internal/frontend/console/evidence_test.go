package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestTokenOfSharedDataSeesWhichCompanyEquivocated(t *testing.T) {
	members := startConsortium(t)
	company := members.cluster.Companies[0]
	proof := clustertest.SignEvidence(t, members.cluster, members.cluster.Companies[1])
	commitTransaction(t, members.carrier, client.Call(evidence.Name, proof, true))
	tab := openConsole(t, company.Nodes[0], "#/health")
	scope := token.Scope{Operations: []string{token.ReadShared}}
	tab.pressKeys(issueToken(t, company, token.Grant{Name: "shared", Level: token.LevelRead, Scope: scope}) + kb.Enter)

	tab.waitForText("#evidence", "carrier2 signed conflicting messages")
	tab.activateByKeyboard("#evidence a")
	tab.waitForText("#entry-summary", "carrier2 signed conflicting messages")
	tab.waitForText("#entry-summary", "Reported bycarrier1")
	tab.waitForText("#dag .shared", "equivocationcarrier2")
}

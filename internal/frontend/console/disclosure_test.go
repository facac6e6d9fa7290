package console_test

import (
	"testing"

	"github.com/nerova-freight/ledger/client"
)

func TestOpenContainerShowsADisclosedReason(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	hold := commitCustody(t, members.customs, client.Hold, &client.Custody{Remark: "scan"})
	tab := signIn(t, members.cluster.Companies[1], "#/containers/"+containerNumber)
	tab.waitForText(selectItem(hold), "your company is not a reader")

	disclosure := commitCustody(t, members.customs, client.Disclose, &client.Custody{Reference: hold, To: "carrier2"})
	tab.waitForText(selectItem(disclosure), "Disclosure to carrier2 for "+hold)
	tab.waitForText(selectItem(hold), "disclosed to you at "+disclosure)
	tab.waitForText(selectItem(hold), "scan")
	tab.waitForText("#custody", "scan")
}

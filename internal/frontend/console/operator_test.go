package console_test

import (
	"testing"

	"github.com/nerova-freight/ledger/client"
)

func TestLesseeSeesItsAssignmentAndThenItsFleet(t *testing.T) {
	members := startConsortium(t)
	lessee := members.competitor
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	assignment := commitCustody(t, members.carrier, client.AssignOperator, &client.Custody{To: "carrier2"})
	tab := signIn(t, members.cluster.Companies[1], "")
	tab.waitForText("#assignments", "carrier1 names carrier2 as operator, expires 20")
	tab.activateByKeyboard("#assignments a")
	tab.waitForText("#custody .notice", "carrier1 names carrier2 as operator "+assignment)
	tab.waitForText(selectItem(assignment), "Operator assignment to carrier2")

	acceptance := commitCustody(t, lessee, client.AcceptOperator, &client.Custody{})
	handoff := commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1", Seals: []string{"A0"}})
	tab.waitForText("#custody", "Operatorcarrier2")
	tab.waitForNoText("#custody .notice", "")
	tab.waitForText(selectItem(acceptance), "New operator carrier2 for "+assignment)
	tab.waitForText(selectItem(handoff)+" dd", "A0")
	fleetTab := signIn(t, members.cluster.Companies[1], "#/containers?scope=owner")
	fleetTab.waitForText("main li", "Operatorcarrier2")

	end := commitCustody(t, lessee, client.EndOperator, &client.Custody{})
	tab.waitForText(selectItem(end), "End of the operator")
	tab.waitForNoText("#custody", "Operator")
}

func TestHoldsNameTheirSites(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	atPort := commitCustody(t, members.customs, client.Hold, &client.Custody{HoldSite: "port1"})
	commitCustody(t, members.customs, client.Hold, &client.Custody{HoldSite: "role:customs"})
	tab := signIn(t, members.cluster.Companies[0], "")
	tab.waitForText("#all-holds", "Customs hold by customs1 at port1, customs1 at companies with the role customs")
	tab.activateByKeyboard("#all-holds a")
	tab.waitForText("#custody", "Only atport1")
	tab.waitForText("#custody", "Only atcompanies with the role customs")
	tab.waitForText(selectItem(atPort), "Only atport1")
}

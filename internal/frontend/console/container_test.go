package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// selectItem returns the selector of the history item at position.
func selectItem(position string) string {
	return fmt.Sprintf("#timeline [data-position='%s']", position)
}

// commitCustody commits the operation that build makes of arguments on containerNumber, and returns its position.
func commitCustody(
	t *testing.T, sender *client.Client, build func(*client.Custody) *nerovav1.Transaction, arguments *client.Custody,
) string {
	t.Helper()
	arguments.Container = containerNumber
	return commitTransaction(t, sender, build(arguments))
}

func TestOpenContainerFollowsItsHolderAndHolds(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	tab := signIn(t, members.cluster.Companies[0], "")
	tab.submitSearch("CSQU3054384")
	tab.waitForText("#container-problem", "its check digit is wrong")
	tab.submitSearch("csqu 305438/3")
	tab.waitForText("#custody", containerNumber+"In the custody of carrier1")

	firstHold := commitCustody(t, members.customs, client.Hold, &client.Custody{Remark: "scan"})
	secondHold := commitCustody(t, members.customs, client.Hold, &client.Custody{Remark: "documents"})
	commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "DISC"})
	tab.waitForText("#custody", "In the custody of port1")
	tab.waitForText("#custody", "Customs hold by customs1 "+firstHold)
	tab.waitForText(selectItem(firstHold)+" .state", "in force")

	release := commitCustody(t, members.customs, client.Release, &client.Custody{Reference: firstHold})
	tab.waitForText(selectItem(firstHold)+" .state", "released at "+release)
	tab.waitForText(selectItem(secondHold)+" .state", "in force")
	tab.waitForText(selectItem(release), "Customs release for "+firstHold)
	tab.waitForText("#custody", "documents")
	tab.waitForNoText("#custody", "scan")
	require.NotContains(t, tab.evaluateText("document.body.innerText"), "held")
}

func TestHistoryShowsCorrectionsAtTheirEntries(t *testing.T) {
	members := startConsortium(t)
	carrier, port := members.carrier, members.port
	commitCustody(t, carrier, client.Register, &client.Custody{})
	handoff := commitCustody(t, carrier, client.Handoff, &client.Custody{To: "port1", Seals: []string{"A0"}})
	firstProposal := commitCustody(t, carrier, client.Correct, &client.Custody{Seals: []string{"A1"}})
	secondProposal := commitCustody(t, carrier, client.Correct, &client.Custody{Seals: []string{"A2"}})
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.waitForText(selectItem(handoff)+" dd", "A0")

	confirmation := commitCustody(t, port, client.ConfirmCorrection, &client.Custody{Reference: firstProposal})
	tab.waitForText(selectItem(firstProposal)+" .state", "confirmed at "+confirmation)
	tab.waitForText(selectItem(secondProposal)+" .state", "waiting for an answer")
	tab.waitForText(selectItem(handoff)+" .state", "corrected at "+confirmation)
	tab.waitForText(selectItem(handoff)+" dd", "A1")
	tab.waitForNoText(selectItem(handoff), "A0")

	movement := commitCustody(t, port, client.Movement, &client.Custody{EventType: "GTOT", OutsideParty: "Jansen"})
	tab.waitForText("#custody", "Jansen")
	retraction := commitCustody(t, port, client.Retract, &client.Custody{Reference: movement})
	tab.waitForText(selectItem(movement)+".ineffective .state", "retracted at "+retraction)
	tab.waitForNoText("#custody", "Jansen")

	competitorTab := signIn(t, members.cluster.Companies[1], "#/containers/"+containerNumber)
	competitorTab.waitForText(selectItem(handoff), "your company is not a reader")
	competitorTab.waitForText(selectItem(movement)+" dd", "name not readable")
}

// commitExpiringOffer commits an offer to port1 that expires in 5 s, and returns its position.
func commitExpiringOffer(t *testing.T, holder *client.Client) string {
	t.Helper()
	expiry := timestamppb.New(time.Now().Add(5 * time.Second))
	return commitCustody(t, holder, client.Handoff, &client.Custody{To: "port1", OfferExpiry: expiry})
}

func TestOfferExpiresWithoutAnEntry(t *testing.T) {
	members := startConsortium(t)
	commitTransaction(t, members.port, client.Revoke(&client.Custody{Company: "carrier1"}))
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	openOffer := commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1"})
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.waitForText("#custody", "Offered to port1")
	tab.waitForText(selectItem(openOffer)+" .state", "waiting for an answer")

	commitCustody(t, members.carrier, client.Cancel, &client.Custody{})
	offer := commitExpiringOffer(t, members.carrier)
	tab.waitForText(selectItem(offer)+".ineffective .state", "expired")
	tab.waitForText(selectItem(openOffer)+" .state", "cancelled")
	tab.waitForNoText("#custody", "Offered")
}

func TestRemarksStayTextAndLongHistoriesArePaged(t *testing.T) {
	members := startConsortium(t)
	registration := commitCustody(t, members.carrier, client.Register, &client.Custody{})
	const text = `GTIN · NLRTM · seal 9999 <img src=x id=injected>`
	var remarks []*nerovav1.Transaction
	for range 60 {
		// The disclosures of encrypted remarks would add entries and links.
		remarks = append(remarks,
			client.Remark(&client.Custody{Container: containerNumber, Remark: text, Visibility: "public"}))
	}
	ownRemark := clustertest.Commit(t, members.carrier, remarks...).Position
	excessRemark := clustertest.Commit(t, members.competitor, remarks...).Position

	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.waitForText(selectItem(ownRemark)+" .remark", "Remark, as free text"+text)
	tab.waitForNoText("#timeline dd, #injected, "+selectItem(registration)+", "+selectItem(excessRemark), "")
	tab.activateByKeyboard("#older")
	tab.waitForText(selectItem(registration), "Registration")
	tab.focusByTab("#excess")
	tab.pressKeys(" ")
	tab.waitForText(selectItem(excessRemark), "entered by carrier2")
}

func TestListsShowWhatWaitsForTheCompany(t *testing.T) {
	members := startConsortium(t)
	carrier, port := members.carrier, members.port
	var numbers []string
	for index := range 12 {
		numbers = append(numbers, clustertest.FormatContainerNumber(index))
		commitTransaction(t, carrier, client.Register(&client.Custody{Container: numbers[index]}))
	}
	commitCustody(t, carrier, client.Register, &client.Custody{})
	commitCustody(t, carrier, client.Handoff, &client.Custody{To: "port1"})
	commitCustody(t, port, client.Correct, &client.Custody{Location: "NLRTM"})
	commitTransaction(t, carrier, client.Revoke(&client.Custody{Company: "port1"}))
	commitCustody(t, port, client.Handoff, &client.Custody{To: "carrier1"})
	commitCustody(t, members.customs, client.Hold, &client.Custody{})
	commitTransaction(t, port, client.Receive(&client.Custody{Container: numbers[0]}))
	for _, number := range numbers[1:] {
		commitTransaction(t, members.customs, client.Hold(&client.Custody{Container: number}))
	}

	tab := signIn(t, members.cluster.Companies[0], "")
	waitForList := func(selector string, expected ...string) {
		t.Helper()
		tab.waitUntil(`(selector, expected) =>
			[...document.querySelectorAll(selector + " a")].map((link) => link.text).join() === expected.join()`,
			selector, expected)
	}
	waitForList("#offers", containerNumber)
	tab.waitForText("#offers", "Offered to carrier1, expires 20")
	waitForList("#requests", numbers[0])
	waitForList("#own-holds", numbers[1:11]...)
	waitForList("#all-holds", append([]string{containerNumber}, numbers[1:10]...)...)
	tab.waitForText("#corrections li", containerNumber+"port1 proposes a changeWaiting for carrier1")
	tab.activateByKeyboard("#own-holds button")
	waitForList("#own-holds", numbers[1:]...)

	commitCustody(t, carrier, client.Decline, &client.Custody{})
	tab.waitForText("#offers", "None.")
	tab.activateByKeyboard("#requests a")
	tab.waitForText("#custody", "port1 reports that it received it")
	require.Equal(t, "#/containers/"+numbers[0], tab.evaluateText("location.hash"))
}

func TestReceiptsDiscloseDetailsOnlyOnRequest(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{Seals: []string{"0047"}})
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	const button, fileName = "#container-receipt button", "receipt-" + containerNumber + ".json"

	document := tab.downloadFile(button, fileName)
	members.requireValidReceipt(t, document)
	require.NotContains(t, string(document), "details_key")

	tab.focusByTab("#container-receipt input")
	tab.pressKeys(" ")
	document = tab.downloadFile(button, "receipt-"+containerNumber+"-disclosed.json")
	members.requireValidReceipt(t, document)
	require.Contains(t, string(document), "details_key")
}

func TestRefusalOfACorrectionNamesTheProposal(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1"})
	proposal := commitCustody(t, members.carrier, client.Correct, &client.Custody{Seals: []string{"A1"}})
	refusal := commitCustody(t, members.port, client.DeclineCorrection, &client.Custody{Reference: proposal})
	tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
	tab.waitForText(selectItem(refusal), "Refusal for "+proposal)
}

func TestPreviousCustodyOmitsAReversedHandoff(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		members := startConsortiumWithRules(t, ruleVersion)
		commitCustody(t, members.carrier, client.Register, &client.Custody{})
		commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1"})
		handoff := commitCustody(t, members.port, client.Handoff, &client.Custody{To: "carrier2"})
		proposal := commitCustody(t, members.port, client.Correct, &client.Custody{Reverse: true})
		reversal := commitCustody(t, members.competitor, client.ConfirmCorrection, &client.Custody{Reference: proposal})

		tab := signIn(t, members.cluster.Companies[1], "#/containers/"+containerNumber)
		tab.waitForText(selectItem(handoff)+".ineffective .state", "reversed at "+reversal)
		tab.waitForText("#custody", "In the custody of port1Previous custodycarrier1")
	})
}

func TestProposedReversalExpiresWithTheNextHandoff(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		members := startConsortiumWithRules(t, ruleVersion)
		commitCustody(t, members.carrier, client.Register, &client.Custody{})
		commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1"})
		proposal := commitCustody(t, members.carrier, client.Correct, &client.Custody{Reverse: true})
		tab := signIn(t, members.cluster.Companies[0], "")
		tab.waitForText("#corrections li", "carrier1 proposes a reversalWaiting for port1")

		handoff := commitCustody(t, members.port, client.Handoff, &client.Custody{To: "carrier2"})
		tab.waitForText("#corrections", "None.")
		tab.submitSearch(containerNumber)
		tab.waitForText(selectItem(proposal)+".ineffective .state", "expired at "+handoff)
	})
}

func TestExpiredOfferNamesNoLaterOffer(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		members := startConsortiumWithRules(t, ruleVersion)
		commitTransaction(t, members.port, client.Revoke(&client.Custody{Company: "carrier1"}))
		commitCustody(t, members.carrier, client.Register, &client.Custody{})
		offer := commitExpiringOffer(t, members.carrier)
		tab := signIn(t, members.cluster.Companies[0], "#/containers/"+containerNumber)
		tab.waitForText(selectItem(offer)+" .state", "expired")

		laterOffer := commitCustody(t, members.carrier, client.Handoff, &client.Custody{To: "port1"})
		tab.waitForText(selectItem(laterOffer)+" .state", "waiting for an answer")
		require.Equal(t, "expired", tab.evaluateText("document.querySelector(`"+selectItem(offer)+" .state`).textContent"))
	})
}

func TestReceiptDuringAStallNamesTheCause(t *testing.T) {
	members := startConsortium(t)
	companies := members.cluster.Companies
	position := commitTransaction(t, members.carrier, client.Put("booking/1", []byte("1")))
	require.NoError(t, members.cluster.Kill(t.Context(), companies[2].Nodes[0], companies[3].Nodes[0]))
	tab := signIn(t, companies[0], "#/entries/"+position)
	tab.activateByKeyboard("#entry-download")
	tab.waitForText("#entry-receipt .bad", "the receipt needs the signatures of the other companies")
	tab.waitForNoText("#entry-receipt", "node is unavailable")
}

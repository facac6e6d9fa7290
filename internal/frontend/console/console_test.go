package console_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const containerNumber = "CSQU3054383"

// testConsortium is a cluster of carrier1, carrier2, port1 and customs1, with a client of each.
type testConsortium struct {
	cluster                            *cluster.Cluster
	carrier, competitor, port, customs *client.Client
}

func startConsortium(t *testing.T) testConsortium {
	return startConsortiumWithRules(t, consortium.LatestRuleVersion)
}

func startConsortiumWithRules(t *testing.T, ruleVersion int) testConsortium {
	findBrowser(t)
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, testCluster.Companies[index]) }
	return testConsortium{testCluster, newClient(0), newClient(1), newClient(2), newClient(3)}
}

// commitTransaction returns the position of transaction.
func commitTransaction(t *testing.T, sender *client.Client, transaction *nerovav1.Transaction) string {
	t.Helper()
	return clustertest.Commit(t, sender, transaction).Position
}

func (c testConsortium) requireValidReceipt(t *testing.T, document []byte) {
	t.Helper()
	genesis, err := os.ReadFile(c.cluster.GetGenesisFile())
	require.NoError(t, err)
	_, err = receipt.Verify(genesis, document)
	require.NoError(t, err)
}

func TestSignInFormStaysUntilATokenIsAccepted(t *testing.T) {
	company := startConsortium(t).cluster.Companies[0]
	tab := openConsole(t, company.Nodes[0], "")
	for _, refused := range []struct{ text, expected string }{
		{"nrv_…", "That is not a token"},
		{"“nrv_WRONG”", "The token was not accepted"},
		{" ", "That is not a token"},
	} {
		tab.pressKeys(refused.text + kb.Enter)
		tab.waitForText("#problem", refused.expected)
		tab.waitForText("#sign-in", "Sign in")
		tab.waitForNoText("#dashboard", "")
	}
	tab.pressKeys("token = ‘" + company.Profile.Token + "’\u200b " + kb.Enter)
	tab.waitForText("#offers", "None.")
	tab.waitForNoText("#problem, #sign-in", "")
}

func TestScopedTokenShowsWhatItAllowsUntilItIsRevoked(t *testing.T) {
	members := startConsortium(t)
	company, profileFile := members.cluster.Companies[0], filepath.Join(t.TempDir(), "gate.toml")
	directory := filepath.Dir(company.ProfileFile)
	clustertest.RunCommand(t, members.cluster,
		"token", "issue", "gate", "--operations", "read_shared", "--output", profileFile, "--dir", directory)
	profile, err := client.LoadProfile(profileFile)
	require.NoError(t, err)
	position := commitTransaction(t, members.carrier, client.Register(&client.Custody{Container: containerNumber}))
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, company.Nodes[0], profile.Token, "/v1/status", "").StatusCode == 403
	}, clustertest.Timeout, pollInterval)

	tab := openConsole(t, company.Nodes[0], "#/containers/"+containerNumber)
	tab.pressKeys(profile.Token + kb.Enter)
	tab.waitForText("#custody", "In the custody of carrier1")
	tab.submitSearch(position)
	tab.waitForText("#dag .shared", "register")
	tab.activateByKeyboard("#health-link")
	tab.waitForText("#health-problem", "This token does not allow that")
	tab.markDocument()

	clustertest.RunCommand(t, members.cluster, "token", "revoke", "gate", "--dir", directory)
	tab.waitForReload()
	tab.waitForText("#sign-in", "Sign in")
	tab.waitForNoText("#dashboard", "")
}

// issueToken returns a token that the first node of company accepts.
func issueToken(t *testing.T, company *cluster.Company, grant token.Grant) string {
	issued, err := token.Issue(company.Files.GetPath(founding.TokensFileName), grant)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, company.Nodes[0], issued, "/v1/status", "").StatusCode != 401
	}, clustertest.Timeout, pollInterval)
	return issued
}

func TestNothingOfARevokedTokenStaysOnThePage(t *testing.T) {
	members := startConsortium(t)
	company := members.cluster.Companies[0]
	position := commitTransaction(t, members.carrier, client.Put("booking/secret", []byte("1")))
	tab := openConsole(t, company.Nodes[0], "#/entries/"+position)
	tab.pressKeys(issueToken(t, company, token.Grant{Name: "full", Level: token.LevelRead}) + kb.Enter)
	tab.waitForText("#dag .private", "booking/secret")

	tab.markDocument()
	require.NoError(t, token.Revoke(company.Files.GetPath(founding.TokensFileName), "full"))
	tab.waitForReload()
	tab.waitForText("#problem", "The token was not accepted")
	require.NotRegexp(t, "booking/secret|"+company.Nodes[0].Name, tab.evaluateText("document.body.textContent"))
}

func TestTokenOfSharedDataAndStatusSeesTheSharedChain(t *testing.T) {
	members := startConsortium(t)
	company := members.cluster.Companies[0]
	registration := commitCustody(t, members.carrier, client.Register, &client.Custody{})
	tab := openConsole(t, company.Nodes[0], "#/entries")
	scope := token.Scope{Operations: []string{token.ReadShared, token.ReadStatus}}
	tab.pressKeys(issueToken(t, company, token.Grant{Name: "shared", Level: token.LevelRead, Scope: scope}) + kb.Enter)
	tab.waitUntilLaneReaches("#dag .shared", registration)
	hold := commitCustody(t, members.customs, client.Hold, &client.Custody{})
	tab.waitUntilLaneReaches("#dag .shared", hold)
	tab.submitSearch(registration)
	tab.waitForText("#dag .shared[aria-current=true]", "register")
	tab.submitSearch(hold)
	tab.waitForText("#dag .shared[aria-current=true]", "hold")
}

func TestTokenOfSharedDataSeesItWithANoticeThatItMayBeOld(t *testing.T) {
	members := startConsortium(t)
	company := members.cluster.Companies[0]
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	hold := commitCustody(t, members.customs, client.Hold, &client.Custody{})
	tab := openConsole(t, company.Nodes[0], "")
	scope := token.Scope{Operations: []string{token.ReadShared}}
	tab.pressKeys(issueToken(t, company, token.Grant{Name: "shared", Level: token.LevelRead, Scope: scope}) + kb.Enter)

	tab.waitForText("#stall", "cannot tell whether this node is up to date")
	tab.waitForText("#own-holds", containerNumber)
	tab.waitForText("#offers", "None.")
	tab.waitForText("#requests", "None.")
	tab.activateByKeyboard("#ledger-link")
	tab.waitUntilLaneReaches("#dag .shared", hold)
	tab.submitSearch(hold)
	tab.waitForText("#dag .shared[aria-current=true]", "hold")
}

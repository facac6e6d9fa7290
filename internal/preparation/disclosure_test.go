package preparation_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// newDisclosure includes the superseded details of result.
func newDisclosure(result *nerovav1.Result, recipient string) *nerovav1.Transaction {
	return client.Disclose(&client.Custody{Reference: result.Position, To: recipient, IncludeSuperseded: true})
}

func (s *scenario) getCompany(name string) *cluster.Company {
	return s.Companies[slices.Index(companies, name)]
}

func (s *scenario) getEntry(company string, result *nerovav1.Result) *nerovav1.Entry {
	entry, err := s.clients[company].GetEntry(s.t.Context(), &nerovav1.GetEntryRequest{Position: result.Position})
	require.NoError(s.t, err)
	return entry
}

// getEvent returns the event of result after all corrections, as company sees it.
func (s *scenario) getEvent(company string, result *nerovav1.Result) *client.Custody {
	history, err := s.clients[company].GetHistory(s.t.Context(), &nerovav1.GetHistoryRequest{Container: s.number})
	require.NoError(s.t, err)
	isResult := func(entry *nerovav1.Entry) bool { return entry.Position == result.Position }
	return history.Entries[slices.IndexFunc(history.Entries, isResult)].CustodyStatus.Event
}

func (s *scenario) requireRefusal(expectedText, sender string, transactions ...*nerovav1.Transaction) {
	s.t.Helper()
	for _, transaction := range transactions {
		_, arguments := transaction.GetCustody()
		arguments.Container = s.number
	}
	_, err := s.clients[sender].Submit(s.t.Context(), transactions...)
	require.Equal(s.t, codes.InvalidArgument, status.Code(err), err)
	require.ErrorContains(s.t, err, expectedText)
}

func (s *scenario) readGenesis() []byte {
	genesis, err := os.ReadFile(s.GetGenesisFile())
	require.NoError(s.t, err)
	return genesis
}

// discloseWrongKey commits a disclosure of result whose key is wrapped for recipient, and opens nothing.
func (s *scenario) discloseWrongKey(sender string, result *nerovav1.Result, recipient string) *nerovav1.Result {
	genesis, err := consortium.ParseConfig(s.readGenesis())
	require.NoError(s.t, err)
	position, err := ledger.ParsePosition(result.Position)
	require.NoError(s.t, err)
	keyring := &consortium.Keyring{ID: genesis.ComputeID(), Config: genesis}
	key, err := groupkey.WrapEntryKey(keyring, sender, recipient, position.Index, &custody.EntryKey{})
	require.NoError(s.t, err)
	payload, err := custody.Operation{
		Kind: custody.KindDisclose, Container: s.number, Company: recipient, Reference: position.Index,
		DisclosedKeys: []custody.DisclosedKey{key, {Index: 1}},
	}.Encode()
	require.NoError(s.t, err)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: payload}
	transaction := &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}}
	disclosure := clustertest.Commit(s.t, s.clients[sender], transaction)
	s.listReaders(disclosure)
	return disclosure
}

var disclosureCases = map[string]func(s *scenario){
	"every view shows a disclosed hold": func(s *scenario) {
		s.startAtPort()
		hold := s.commit(customs, client.Hold(&client.Custody{Remark: "scan"}))
		other := s.commit(customs, client.Remark(&client.Custody{Remark: "same group key"}))
		runCommand := func(company string, arguments ...string) string {
			return clustertest.RunCommand(s.t, s.Cluster, append(arguments, "--profile", s.getCompany(company).ProfileFile)...)
		}
		var response struct{ Results []struct{ Position string } }
		output := runCommand(port, "container", "disclose", s.number, "--reference", hold.Position, "--to", rival, "--json")
		require.NoError(s.t, json.Unmarshal([]byte(output), &response))
		disclosure := &nerovav1.Result{Position: response.Results[0].Position}
		s.listReaders(disclosure)
		s.requireReaders(hold, customs, port, rival)
		s.requireReaders(other, customs, port)
		require.Equal(s.t, disclosure.Position, s.getEntry(rival, hold).GetDisclosedBy())
		require.Nil(s.t, s.getEntry(carrier, disclosure).Disclosed)
		for _, command := range []string{
			"container show " + s.number, "container history " + s.number, "container list --on-hold --all",
			"entry get " + disclosure.Position,
		} {
			require.Contains(s.t, runCommand(rival, strings.Fields(command)...), "scan", command)
			require.NotContains(s.t, runCommand(carrier, strings.Fields(command)...), "scan", command)
		}

		request := &nerovav1.WatchRequest{View: nerovav1.View_SHARED, After: other.Position}
		for entry, err := range s.clients[rival].Watch(s.t.Context(), request) {
			require.NoError(s.t, err)
			if entry.Position == disclosure.Position {
				require.Len(s.t, entry.Disclosed.GetEntries(), 1)
				require.Equal(s.t, "scan", entry.Disclosed.Entries[0].Transaction.GetHold().Remark)
				break
			}
		}
		document, err := s.clients[rival].GetReceipt(s.t.Context(),
			&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"all"}})
		require.NoError(s.t, err)
		verified, err := receipt.Verify(s.readGenesis(), document)
		require.NoError(s.t, err)
		var remarks string
		for _, record := range verified.ProjectHistory().Records {
			remarks += record.Event.Remark
		}
		require.Equal(s.t, "scan", remarks)
	},
	"disclosure includes the offer and the corrections": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, client.Handoff(&client.Custody{To: rival, Remark: "dent"}))
		acceptance := s.commit(rival, client.Accept(&client.Custody{}))
		proposal := s.commit(port, newSealCorrection(acceptance.Position))
		s.commit(rival, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		open := s.commit(port, client.Correct(&client.Custody{Vessel: "Ever"}))
		disclosure := s.commit(rival, newDisclosure(acceptance, customs))
		require.Len(s.t, s.getEntry(customs, disclosure).Disclosed.GetEntries(), 2)
		event := s.getEvent(customs, acceptance)
		require.Equal(s.t, "dent[S2]", fmt.Sprint(event.Remark, event.Seals))
		s.requireReaders(open, port, rival)
		s.reject(custody.CodeAlreadyDisclosed, rival, newDisclosure(offer, customs))
	},
	"disclosure of an offer's own event includes only its corrections": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, client.Handoff(&client.Custody{To: rival, EventType: "GTOT", Remark: "dent"}))
		acceptance := s.commit(rival, client.Accept(&client.Custody{EventType: "GTIN", Remark: "late"}))
		proposal := s.commit(port, client.Correct(&client.Custody{EventType: "GTOT", Remark: "hole"}))
		s.commit(rival, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		s.commit(port, newDisclosure(offer, customs), newDisclosure(acceptance, carrier))
		require.Equal(s.t, "hole", s.getEvent(customs, offer).Remark)
		s.requireReaders(proposal, port, rival, customs)
		s.requireReaders(acceptance, port, rival, carrier)
	},
	"feed of the whole chain lists a disclosed event once": func(s *scenario) {
		s.startAtPort()
		inspection := s.commit(customs, client.Remark(&client.Custody{
			Remark: "dent", EventType: "INSP", EventTime: formatDay(2), Load: "laden", Location: "BEANR",
		}))
		const link = "/v2/events?UNLocationCode=BEANR"
		run, polled, expected := &modelRun{scenario: s}, &feedCopy{link: link}, []string{"INSP" + formatDay(2)}
		require.Equal(s.t, expected, run.pollFeed(port, &feedCopy{link: link}))
		require.Empty(s.t, run.pollFeed(rival, polled))
		s.commit(port, newDisclosure(inspection, rival))
		s.commit(customs, newDisclosure(inspection, rival))
		require.Equal(s.t, expected, run.pollFeed(rival, polled))
		require.Equal(s.t, expected, run.pollFeed(rival, &feedCopy{link: link}))
	},
	"wrong key neither adds nor blocks a reader": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		require.Nil(s.t, s.getEntry(customs, s.discloseWrongKey(rival, movement, customs)).Disclosed)
		require.Equal(s.t, nerovav1.DetailsAccess_CONFIDENTIAL, s.getEntry(customs, movement).DetailsAccess)
		s.requireReaders(s.commit(port, newSealCorrection(movement.Position)), port, carrier)
		s.commit(carrier, newDisclosure(movement, customs))
		require.Equal(s.t, []string{"S2"}, s.getEvent(customs, movement).Seals)
		s.discloseWrongKey(port, movement, rival)
		require.Equal(s.t, nerovav1.DetailsAccess_UNDECRYPTABLE, s.getEntry(rival, movement).DetailsAccess)
	},
	"only a reader discloses an encrypted entry of the history": func(s *scenario) {
		handoff := s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		rejected := s.reject(custody.CodeNotHolder, carrier, newMovement("GTIN", 3))
		s.commit(port, newMovement("INSP", 4))
		s.reject(custody.CodeNotDisclosable, rival, newDisclosure(movement, customs))
		for _, result := range []*nerovav1.Result{handoff, rejected, {Position: "shared:1"}, {Position: "shared:999999"}} {
			s.reject(custody.CodeNotDisclosable, carrier, newDisclosure(result, customs))
		}
		s.reject(custody.CodeUnknownCompany, port, newDisclosure(movement, "nobody"))
		s.requireRefusal("split the request", port, newSealCorrection(movement.Position), newDisclosure(movement, rival))
	},
	"disclosure of too many entries fails alone": func(s *scenario) {
		s.startAtPort()
		corrected, other := s.commit(port, newMovement("GTIN", 2)), s.commit(port, newMovement("INSP", 0))
		s.commit(port, slices.Repeat([]*nerovav1.Transaction{newSealCorrection(corrected.Position)}, 64)...)
		s.requireRefusal("limit is 64", port, newDisclosure(corrected, rival))
		results := s.submit(port, newDisclosure(corrected, rival), newDisclosure(other, rival))
		require.Equal(s.t, []string{custody.CodeNotDisclosable, ""}, []string{results[0].Code, results[1].Code})
	},
	"default correction omits the recipient of a former reader": func(s *scenario) {
		s.startAtPort()
		remark := s.commit(port, client.Remark(&client.Custody{Remark: "dent"}))
		s.commit(carrier, newDisclosure(remark, rival))
		s.commit(port, client.Correct(&client.Custody{Reference: remark.Position, Remark: "hole", Visibility: "parties"}))
		s.requireReaders(s.commit(port, newSealCorrection(remark.Position)), port)
	},
	"holder's remark after a reversal reaches the giver": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newHandoff(customs, 2))
		s.reverse(port, customs, "")
		s.requireReaders(s.commit(port, client.Remark(&client.Custody{Remark: "dent"})), port, carrier)
	},
	"registrant's remark after a reversal reaches nobody": func(s *scenario) {
		s.startAtPort()
		s.reverse(port, carrier, "")
		s.requireReaders(s.commit(carrier, client.Remark(&client.Custody{Remark: "dent"})), carrier)
	},
	"scoped token needs disclose and read_shared": func(s *scenario) {
		s.startAtPort()
		movement, company := s.commit(port, newMovement("GTIN", 2)), s.getCompany(port)
		body := fmt.Sprintf(`{"transactions": [{"disclose": {"container": %q, "reference": %q, "to": %q}}]}`,
			s.number, movement.Position, rival)
		for index, operations := range []string{"disclose", "movement,read_shared", "disclose,read_shared"} {
			path := filepath.Join(s.t.TempDir(), "profile.toml")
			clustertest.RunCommand(s.t, s.Cluster, "token", "issue", fmt.Sprint("gate", index), "--level", "write",
				"--operations", operations, "--dir", company.Files.Directory, "--output", path)
			issued, err := client.LoadProfile(path)
			require.NoError(s.t, err)
			var response clustertest.HTTPResponse
			require.Eventually(s.t, func() bool {
				response = clustertest.RequestHTTP(s.t, company.Nodes[0], issued.Token, "/v1/submit", body)
				return response.StatusCode != http.StatusUnauthorized
			}, clustertest.Timeout, 100*time.Millisecond)
			require.Equal(s.t, index < 2, response.StatusCode == http.StatusForbidden, response.Body)
			require.Equal(s.t, index == 2, strings.Contains(response.Body, `"disclosed"`), response.Body)
		}
	},
}

func TestDisclosuresAddOneReaderOfOneEvent(t *testing.T) {
	runUnderEachRuleVersion(t, testDisclosuresAddOneReaderOfOneEvent)
}

func testDisclosuresAddOneReaderOfOneEvent(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	for name, run := range disclosureCases {
		t.Run(name, func(t *testing.T) { run(newScenario(t)) })
	}
}

func TestCorrectionThatWouldAddNoReaderIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{}), newReport(port, formatDay(1), "S1"))
		remark := s.commit(customs, client.Remark(&client.Custody{Remark: "dent"}))
		for _, fields := range []*client.Custody{
			{Readers: []string{rival}},
			{Readers: []string{port}},
			{Visibility: "public"},
			{Readers: []string{rival}, EventTime: formatDay(2)},
			{Readers: []string{rival}, Remark: "hole"},
		} {
			s.requireRefusal("disclose", carrier, client.Correct(fields))
			fields.Reference = remark.Position
			s.requireRefusal("disclose", customs, client.Correct(fields))
		}
		fields := &client.Custody{Reference: remark.Position, Readers: []string{port}, EventTime: formatDay(2)}
		s.commit(customs, client.Correct(fields))
		fields.Readers, fields.Remark = []string{rival}, "hole"
		s.commit(customs, newDisclosure(remark, rival))
		s.requireReaders(s.commit(customs, client.Correct(fields)), customs, port, rival)
		require.Equal(s.t, "hole", s.getEvent(rival, remark).Remark)
		fields.Reference = s.commit(customs, client.Remark(&client.Custody{Remark: "dent", Readers: fields.Readers})).Position
		s.requireReaders(s.commit(customs, client.Correct(fields)), customs, port, rival)
		s.commit(port, client.Handoff(&client.Custody{To: carrier, Remark: "dent", Readers: fields.Readers}),
			client.Correct(&client.Custody{Remark: "hole", Readers: fields.Readers}))
	})
}

// Without its private encryption key, a node commits a hold but cannot derive that entry's key.
func TestPendingDisclosureSurvivesALeaderChangeAndRestarts(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 3})
	s := &scenario{started, t, map[string]*client.Client{}, clustertest.FormatContainerNumber(1)}
	for _, company := range started.Companies {
		s.clients[company.Name] = clustertest.NewClient(t, company)
	}
	sender := s.getCompany(customs)
	keyDirectory := filepath.Join(sender.Files.Directory, "common", config.EncryptionKeyDirectoryName)
	require.NoError(t, s.Kill(t.Context(), sender.Nodes...))
	require.NoError(t, os.Rename(keyDirectory, keyDirectory+".moved"))
	require.NoError(t, s.StartAndWait(t.Context(), sender.Nodes...))
	s.startAtPort()
	hold := clustertest.Commit(t, s.clients[customs], client.Hold(&client.Custody{Container: s.number, Remark: "scan"}))
	s.commit(port, client.Handoff(&client.Custody{To: carrier, EventType: "DISC"}))
	require.True(t, clustertest.IsDisclosurePending(t, s.clients[port], hold.Position))
	require.Equal(t, nerovav1.DetailsAccess_UNAVAILABLE, s.getEntry(port, hold).DetailsAccess)

	leader, err := sender.WaitForRole(t.Context(), "leader")
	require.NoError(t, err)
	require.NoError(t, s.Kill(t.Context(), sender.Nodes...))
	require.NoError(t, os.Rename(keyDirectory+".moved", keyDirectory))
	followers := slices.DeleteFunc(slices.Clone(sender.Nodes), func(node *cluster.Node) bool { return node == leader })
	require.NoError(t, s.StartAndWait(t.Context(), followers...))
	s.requireReaders(hold, customs, port)
}

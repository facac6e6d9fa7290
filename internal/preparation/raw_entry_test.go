package preparation_test

import (
	"crypto/ecdh"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// listRawReaders tries each company's private key on each raw custody entry, with all keys that any committed or
// rejected entry holds for that company. It returns the companies that succeed, by the position of the entry.
func (s *scenario) listRawReaders() map[string][]string {
	entries, disclosed := map[uint64]ledger.Entry{}, map[string][]custody.ReceivedKey{}
	request := &nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, IncludeRaw: true, PageSize: nerovav1.MaxPageSize}
	for hasMore := true; hasMore; {
		page, err := s.clients[carrier].ListEntries(s.t.Context(), request)
		require.NoError(s.t, err)
		for _, listed := range page.Entries {
			position, err := ledger.ParsePosition(listed.Position)
			require.NoError(s.t, err)
			entry, err := ledger.DecodeEntry(listed.Raw)
			require.NoError(s.t, err)
			entries[position.Index] = entry
			decoded, _ := custody.DecodeEntry(position.Index, &entry) // Any other entry has no keys.
			for _, key := range decoded.Operation.DisclosedKeys {
				name := fmt.Sprint(decoded.Operation.Company, " ", key.Index)
				disclosed[name] = append(disclosed[name], custody.ReceivedKey{Discloser: entry.Origin, Wrapped: key.Wrapped})
			}
		}
		request.After, hasMore = page.Cursor, len(page.Entries) > 0
	}
	genesis, err := consortium.ParseConfig(s.readGenesis())
	require.NoError(s.t, err)
	readEntry, readers := func(index uint64) (ledger.Entry, error) { return entries[index], nil }, map[string][]string{}
	for _, company := range companies {
		nodeConfig, err := config.Load(s.getCompany(company).Nodes[0].ConfigFile)
		require.NoError(s.t, err)
		privateKeys, err := nodeConfig.LoadEncryptionKeys()
		require.NoError(s.t, err)
		opener := &groupkey.Opener{
			Consortium: genesis.ComputeID(), Company: company, LoadKeys: func() []*ecdh.PrivateKey { return privateKeys },
		}
		for index, entry := range entries {
			if decoded, _ := custody.DecodeEntry(index, &entry); decoded.Operation.Envelope.IsPresent() {
				key, err := opener.Open(groupkey.Chain{ReadEntry: readEntry}, &decoded)
				require.NoError(s.t, err)
				if key != nil || opener.OpenDisclosed(&decoded, disclosed[fmt.Sprint(company, " ", index)]) != nil {
					position := fmt.Sprint("shared:", index)
					readers[position] = append(readers[position], company)
				}
			}
		}
	}
	return readers
}

// modelledEvent is a committed movement or transfer.
type modelledEvent struct {
	// parties has the sender of a movement, or the giver and the receiver of a transfer.
	parties []string
	// positions are those of its entry, of its offer if it is a transfer, and of its corrections.
	positions []string
	// recipients holds the recipients of its disclosures by their sender.
	recipients map[string][]string
}

func newModelledEvent(parties []string, positions ...string) *modelledEvent {
	return &modelledEvent{parties, positions, map[string][]string{}}
}

// readerRun sends random operations on a container whose prefix rival owns, and models who can decrypt each entry.
type readerRun struct {
	*scenario
	random        *rand.Rand
	holder, giver string
	events        []*modelledEvent
	// expected holds the readers by position. preparedReaders holds those that an overtaken entry has nevertheless.
	expected, preparedReaders map[string][]string
	// retries repeat the requests of the corrections and the disclosures, which must add no reader.
	retries []func()
}

func (r *readerRun) submitAndKeep(sender string, transaction *nerovav1.Transaction) *nerovav1.Result {
	result, repeatRequest := r.submitRepeatable(sender, transaction)
	r.retries = append(r.retries, repeatRequest)
	return result
}

// expectReaders records that the entry of result is for named, and also for derived if it has committed.
func (r *readerRun) expectReaders(result *nerovav1.Result, named []string, derived ...string) {
	r.t.Log(result.Position, result.Code, named, derived)
	if result.Code != "" {
		derived = nil
	}
	r.expected[result.Position] = append(append(r.expected[result.Position], named...), derived...)
}

// expectOvertaken records that the rejected entry of result is for sender, although it was prepared for readers.
func (r *readerRun) expectOvertaken(result *nerovav1.Result, sender string, readers []string) {
	r.expectReaders(result, []string{sender})
	r.preparedReaders[result.Position] = readers
}

func (r *readerRun) drawSender() string {
	return drawItem(r.random, r.holder, r.holder, drawItem(r.random, companies...))
}

// drawReceiver returns a company that has agreed to the handoffs of all others, and is not excluded.
func (r *readerRun) drawReceiver(excluded string) string {
	isExcluded := func(company string) bool { return company == excluded }
	return drawItem(r.random, slices.DeleteFunc([]string{carrier, port, customs}, isExcluded)...)
}

// sendMoves sends a movement and a handoff, possibly in an atomic request that a mistyped number aborts.
func (r *readerRun) sendMoves() {
	sender, named := r.drawSender(), drawItem(r.random, companies...)
	receiver := r.drawReceiver(sender)
	transactions := []*nerovav1.Transaction{
		client.Movement(&client.Custody{Remark: "dent", Readers: []string{named}}), newSealedHandoff(receiver),
	}
	var results []*nerovav1.Result
	if r.random.IntN(3) > 0 {
		results = r.submit(sender, transactions...)
	} else {
		mistyped := client.Movement(&client.Custody{Container: r.number[:4] + "0", Remark: "dent"})
		var err error
		results, err = r.trySubmitAtomic(sender, append(transactions, mistyped)...)
		require.NoError(r.t, err)
		r.expectReaders(results[2], []string{sender})
	}
	r.expectReaders(results[0], []string{sender, named}, r.giver, rival)
	r.expectReaders(results[1], []string{sender, receiver}, rival)
	if results[1].Code == "" {
		r.events = append(r.events, newModelledEvent([]string{sender}, results[0].Position))
		r.holder, r.giver = receiver, sender
	}
}

// abortAnswer sends an atomic request in which receiver answers an offer, and confirms what is no proposal.
func (r *readerRun) abortAnswer(receiver string, offer *nerovav1.Result) {
	newAnswer := drawItem(r.random, client.Accept, client.Decline, client.Receive)
	results, err := r.trySubmitAtomic(receiver, newAnswer(&client.Custody{Remark: "dent"}),
		client.ConfirmCorrection(&client.Custody{Reference: offer.Position}))
	require.NoError(r.t, err)
	require.Equal(r.t, []string{contract.CodeAtomicAborted, custody.CodeNoCorrection},
		[]string{results[0].Code, results[1].Code})
	r.expectReaders(results[0], []string{receiver})
}

// transferByOffer sends an offer with details, possibly its disclosure, and an acceptance with details.
func (r *readerRun) transferByOffer() {
	sender, receiver := r.holder, r.drawReceiver(r.holder)
	r.setAgreement(receiver, client.Revoke(&client.Custody{Company: sender}))
	offer := r.commit(sender, newSealedHandoff(receiver))
	r.expectReaders(offer, []string{sender, receiver}, rival)
	event := newModelledEvent([]string{sender, receiver}, offer.Position)
	r.discloseEvent(sender, event)
	r.abortAnswer(receiver, offer)
	acceptance := r.commit(receiver, client.Accept(&client.Custody{Location: "NLRTM"}))
	r.expectReaders(acceptance, []string{receiver}, sender, rival)
	event.positions = []string{acceptance.Position, offer.Position}
	r.events, r.holder, r.giver = append(r.events, event), receiver, sender
	r.setAgreement(receiver, client.Agree(&client.Custody{Company: sender}))
	r.correctEvent(sender, event)
}

// listEventReaders returns the readers of all entries of event, and the direct and indirect recipients of those.
func (r *readerRun) listEventReaders(event *modelledEvent) []string {
	readers := slices.DeleteFunc(slices.Clone(companies), func(company string) bool {
		return slices.ContainsFunc(event.positions, func(position string) bool {
			return !slices.Contains(r.expected[position], company)
		})
	})
	for index := 0; index < len(readers); index++ {
		for _, recipient := range event.recipients[readers[index]] {
			if !slices.Contains(readers, recipient) {
				readers = append(readers, recipient)
			}
		}
	}
	return readers
}

func (r *readerRun) discloseEvent(sender string, event *modelledEvent) {
	recipient := drawItem(r.random, companies...)
	if r.submitAndKeep(sender, newDisclosure(&nerovav1.Result{Position: event.positions[0]}, recipient)).Code != "" {
		return
	}
	event.recipients[sender] = append(event.recipients[sender], recipient)
	for _, position := range event.positions {
		if slices.Contains(r.expected[position], sender) {
			r.expected[position] = append(r.expected[position], recipient)
		}
	}
}

// correctEvent corrects event. The proposal for a transfer is open during a disclosure, and is confirmed or declined.
func (r *readerRun) correctEvent(sender string, event *modelledEvent) {
	fields := &client.Custody{Reference: event.positions[0], Remark: "hole"}
	derived := append(r.listEventReaders(event), rival)
	if r.random.IntN(4) == 0 {
		fields.Visibility, derived = "parties", nil
	}
	result := r.submitAndKeep(sender, client.Correct(fields))
	if r.expectReaders(result, []string{sender}, append(derived, event.parties...)...); result.Code != "" {
		return
	}
	if len(event.parties) > 1 {
		otherParty := event.parties[1-slices.Index(event.parties, sender)]
		answer := &client.Custody{Reference: result.Position}
		if r.discloseEvent(otherParty, event); r.random.IntN(3) == 0 {
			r.commit(otherParty, client.DeclineCorrection(answer))
			return
		}
		r.commit(otherParty, client.ConfirmCorrection(answer))
	}
	event.positions = append(event.positions, result.Position)
}

func (r *readerRun) editEvent(event *modelledEvent) {
	party := drawItem(r.random, event.parties...)
	sender := drawItem(r.random, party, party, drawItem(r.random, companies...))
	switch r.random.IntN(8) {
	case 0:
		r.submit(sender, client.Retract(&client.Custody{Reference: event.positions[0]}))
	case 1, 2, 3:
		r.discloseEvent(sender, event)
	default:
		r.correctEvent(sender, event)
	}
}

// sendBlocked sends a movement, a handoff and a receive while the container is under a hold.
func (r *readerRun) sendBlocked() {
	r.commit(customs, client.Hold(&client.Custody{HoldScope: "all"}))
	r.expectReaders(r.reject(custody.CodeOnHold, r.holder, newMovement("INSP", 0)), []string{r.holder})
	receiver := r.drawReceiver(r.holder)
	r.expectReaders(r.reject(custody.CodeOnHold, r.holder, newSealedHandoff(receiver)), []string{r.holder, receiver})
	r.expectReaders(r.reject(custody.CodeOnHold, receiver, client.Receive(&client.Custody{Remark: "dent"})),
		[]string{receiver})
	r.commit(customs, client.Release(&client.Custody{}))
}

// overtakeMovement lets the receiver of an open offer act between the preparation and the execution of a movement.
func (r *readerRun) overtakeMovement() {
	sender, receiver := r.holder, r.drawReceiver(r.holder)
	r.setAgreement(receiver, client.Revoke(&client.Custody{Company: sender}))
	r.commit(sender, newHandoff(receiver, 0))
	blocked, preparedReaders := r.prepareOvertaken(sender, newMovement("INSP", 0)), []string{sender, r.giver}
	r.expectOvertaken(blocked, sender, preparedReaders)
	choice := r.random.IntN(3)
	if choice > 0 {
		r.commit(receiver, client.Accept(&client.Custody{}))
		r.holder, r.giver = receiver, sender
	}
	if choice > 1 && sender != rival {
		r.commit(receiver, newHandoff(sender, 0))
		r.holder, r.giver = sender, receiver
	}
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: r.readPayload(blocked)}
	response, err := r.clients[sender].Submit(r.t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	require.NoError(r.t, err)
	if result := response.Results[0]; result.Code == "" {
		r.expectReaders(result, []string{sender, r.giver, rival})
	} else {
		require.Positive(r.t, choice, "nothing has overtaken the movement")
		r.expectOvertaken(result, sender, preparedReaders)
	}
	if choice == 0 {
		r.commit(sender, client.Cancel(&client.Custody{}))
	}
	r.setAgreement(receiver, client.Agree(&client.Custody{Company: sender}))
}

// setAgreement commits transaction, and returns once every company has it.
func (s *scenario) setAgreement(sender string, transaction *nerovav1.Transaction) {
	s.listReaders(clustertest.Commit(s.t, s.clients[sender], transaction))
}

func (r *readerRun) runStep() {
	switch choice := r.random.IntN(10); {
	case choice == 0:
		r.sendBlocked()
		r.overtakeMovement()
	case choice == 1:
		sender, party := r.drawSender(), r.holder
		if sender == r.holder {
			party = r.giver
		}
		r.expectReaders(r.commit(sender, client.Remark(&client.Custody{Remark: "dent"})), []string{sender}, party, rival)
	case choice == 2:
		r.transferByOffer()
	case choice < 5 || len(r.events) == 0:
		r.sendMoves()
	default:
		r.editEvent(r.events[max(0, len(r.events)-1-r.random.IntN(3))])
	}
}

func TestOnlyTheModelledReadersDecryptAnyRawEntry(t *testing.T) {
	runUnderEachRuleVersion(t, testOnlyTheModelledReadersDecryptAnyRawEntry)
}

func testOnlyTheModelledReadersDecryptAnyRawEntry(t *testing.T, ruleVersion int) {
	newScenario, expected, preparedReaders := startConsortium(t, ruleVersion), map[string][]string{}, map[string][]string{}
	s := newScenario(t)
	s.allowHolds(carrier, rival, port)
	s.setPrefix(rival, true)
	for seed := range uint64(4) {
		run := &readerRun{
			scenario: newScenario(t), random: rand.New(rand.NewPCG(seed, 0)), holder: rival, expected: expected,
			preparedReaders: preparedReaders,
		}
		run.commit(rival, client.Register(&client.Custody{}))
		for range modelStepCount {
			run.runStep()
		}
		for _, repeatRequest := range run.retries {
			repeatRequest()
		}
		run.commit(carrier, client.Remark(&client.Custody{Remark: "follows all entries", Visibility: "public"}))
	}
	for _, readersByPosition := range []map[string][]string{expected, preparedReaders} {
		for position, readers := range readersByPosition {
			isOmitted := func(company string) bool { return !slices.Contains(readers, company) }
			readersByPosition[position] = slices.DeleteFunc(slices.Clone(companies), isOmitted)
		}
	}
	actual := s.listRawReaders()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
	maps.Copy(expected, preparedReaders)
	require.Equal(t, expected, actual)
}

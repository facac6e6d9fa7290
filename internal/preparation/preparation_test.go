package preparation_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	carrier = "carrier1"
	rival   = "carrier2"
	port    = "port1"
	customs = "customs1"
)

var (
	companies = []string{carrier, rival, port, customs}
	firstDay  = time.Date(2026, 7, 1, 0, 0, 0, 0, time.UTC)
)

// scenario sends the operations of one container. rival has no standing agreement with port.
type scenario struct {
	*cluster.Cluster
	t       *testing.T
	clients map[string]*client.Client
	number  string
}

// startConsortium returns a function that returns a scenario with the next container number.
func startConsortium(t *testing.T, ruleVersion int) func(*testing.T) *scenario {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion})
	clients, serialNumber := map[string]*client.Client{}, 0
	for _, company := range started.Companies {
		clients[company.Name] = clustertest.NewClient(t, company)
	}
	clustertest.Commit(t, clients[rival], client.Revoke(&client.Custody{Company: port}))
	clustertest.Commit(t, clients[carrier], client.Agree(&client.Custody{Company: port, ReceiverReports: true}))
	return func(t *testing.T) *scenario {
		serialNumber++
		return &scenario{started, t, clients, clustertest.FormatContainerNumber(serialNumber)}
	}
}

// submit sends transactions as one request about the container, and returns once every company has them.
func (s *scenario) submit(sender string, transactions ...*nerovav1.Transaction) []*nerovav1.Result {
	s.t.Helper()
	for _, transaction := range transactions {
		_, arguments := transaction.GetCustody()
		arguments.Container = s.number
	}
	response, err := s.clients[sender].Submit(s.t.Context(), transactions...)
	require.NoError(s.t, err)
	s.listReaders(response.Results[len(response.Results)-1])
	return response.Results
}

// submitPipelined is sendPipelined for transactions that must commit.
func (s *scenario) submitPipelined(sender string, transactions ...*nerovav1.Transaction) []*nerovav1.Result {
	results := s.sendPipelined(sender, transactions...)
	for _, result := range results {
		require.Equal(s.t, nerovav1.Status_COMMITTED, result.Status, result)
	}
	return results
}

// sendPipelined sends each transaction as a request of its own, without waiting for the one before.
func (s *scenario) sendPipelined(sender string, transactions ...*nerovav1.Transaction) []*nerovav1.Result {
	frame := &nerovav1.MultiplexRequest{}
	for index, transaction := range transactions {
		_, arguments := transaction.GetCustody()
		arguments.Container = s.number
		submit := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{transaction}, TimeoutMs: 60_000}
		frame.Calls = append(frame.Calls, &nerovav1.Call{Id: uint64(index), Request: &nerovav1.Call_Submit{Submit: submit}})
	}
	profile := s.Companies[slices.Index(companies, sender)].Profile
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(s.t, err)
	defer connection.Close()
	stream, err := nerovav1.NewLedgerClient(connection).Multiplex(s.t.Context())
	require.NoError(s.t, err)
	require.NoError(s.t, stream.Send(frame))
	results := make([]*nerovav1.Result, len(transactions))
	for slices.Contains(results, nil) {
		response, err := stream.Recv()
		require.NoError(s.t, err)
		for _, reply := range response.Replies {
			require.Len(s.t, reply.GetSubmit().GetResults(), 1, reply)
			results[reply.Id] = reply.GetSubmit().Results[0]
		}
	}
	return results
}

// commit returns the last result.
func (s *scenario) commit(sender string, transactions ...*nerovav1.Transaction) *nerovav1.Result {
	s.t.Helper()
	results := s.submit(sender, transactions...)
	for _, result := range results {
		require.Empty(s.t, result.Code, result.Reason)
	}
	return results[len(results)-1]
}

func (s *scenario) reject(code, sender string, transaction *nerovav1.Transaction) *nerovav1.Result {
	s.t.Helper()
	result := s.submit(sender, transaction)[0]
	require.Equal(s.t, code, result.Code, result.Reason)
	return result
}

// listReaders returns the companies that can read the details of the entry of result.
func (s *scenario) listReaders(result *nerovav1.Result) (readers []string) {
	endPosition := clustertest.WaitForDisclosures(s.t, s.clients[carrier], result.Position)
	for _, company := range companies {
		entry, err := s.clients[company].GetEntry(s.t.Context(),
			&nerovav1.GetEntryRequest{Position: result.Position, MinimumPosition: endPosition})
		require.NoError(s.t, err)
		if custody.Access(entry.DetailsAccess).IsReadable() {
			readers = append(readers, company)
		}
	}
	return readers
}

func (s *scenario) requireReaders(result *nerovav1.Result, expected ...string) {
	s.t.Helper()
	require.ElementsMatch(s.t, expected, s.listReaders(result))
}

// startAtPort registers the container as carrier, which hands it to port on day 1.
func (s *scenario) startAtPort() *nerovav1.Result {
	return s.commit(carrier, client.Register(&client.Custody{}), newHandoff(port, 1))
}

func (s *scenario) reverse(proposer, confirmer, reference string) {
	s.t.Helper()
	proposal := s.commit(proposer, client.Correct(&client.Custody{Reverse: true, Reference: reference}))
	s.commit(confirmer, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
}

// passUndatedRounds moves the container from port to carrier by 20 transfers, of which none is dated or a return.
func (s *scenario) passUndatedRounds() {
	holders := []string{port, customs, carrier}
	for index := range 20 {
		s.commit(holders[index%3], newHandoff(holders[(index+1)%3], 0))
	}
}

// formatDay returns no time for day 0.
func formatDay(day float64) string {
	if day == 0 {
		return ""
	}
	return firstDay.Add(time.Duration(day * float64(24*time.Hour))).Format(time.RFC3339)
}

func newHandoff(receiver string, day float64) *nerovav1.Transaction {
	return client.Handoff(&client.Custody{To: receiver, EventTime: formatDay(day)})
}

func newMovement(eventType string, day float64) *nerovav1.Transaction {
	return client.Movement(&client.Custody{EventType: eventType, EventTime: formatDay(day), Seals: []string{"S1"}})
}

func newSealCorrection(reference string) *nerovav1.Transaction {
	return client.Correct(&client.Custody{Reference: reference, Seals: []string{"S2"}})
}

var preparationCases = map[string]func(s *scenario){
	"rejected operations reach no stranger": func(s *scenario) {
		handoff := s.commit(carrier, client.Register(&client.Custody{}), newHandoff(rival, 1))
		s.requireReaders(s.reject(custody.CodeNotHolder, port, newMovement("GTOT", 2)), port)
		s.requireReaders(s.reject(custody.CodeNotAuthorized, port, client.Hold(&client.Custody{Remark: "x"})), port)
		s.requireReaders(s.reject(custody.CodeNoOffer, port, client.Accept(&client.Custody{Remark: "x"})), port)
		s.requireReaders(s.reject(custody.CodeNotAuthorized, port, newSealCorrection(handoff.Position)), port)
	},
	"blocked report cannot commit without the holder as a reader": func(s *scenario) {
		newReport := func() *nerovav1.Transaction { return client.Receive(&client.Custody{Seals: []string{"S1"}}) }
		requireBlocked := func(code, sender string, report *nerovav1.Transaction) {
			result := s.reject(code, sender, report)
			s.requireReaders(result, sender)
			require.True(s.t, s.readOperation(result).IsRejectionExpected)
		}
		s.commit(rival, client.Register(&client.Custody{}))
		s.commit(customs, client.Hold(&client.Custody{}))
		requireBlocked(custody.CodeOnHold, port, newReport())
		s.commit(customs, client.Release(&client.Custody{}))
		immediate := client.Receive(&client.Custody{Seals: []string{"S1"}, Immediate: true})
		requireBlocked(custody.CodeNoAgreement, port, immediate)
		s.commit(port, newReport())
		s.commit(rival, client.Accept(&client.Custody{Company: port}))
		s.commit(port, newHandoff(rival, 0))
		requireBlocked(custody.CodeOfferOpen, carrier, newReport())
	},
	"report of an unknown container cannot commit after a registration": func(s *scenario) {
		result := s.reject(custody.CodeUnknownContainer, port, client.Receive(&client.Custody{Seals: []string{"S1"}}))
		require.True(s.t, s.readOperation(result).IsRejectionExpected)
	},
	"correction of no transfer of the sender cannot commit after one": func(s *scenario) {
		requirePinned := func(code string) {
			result := s.reject(code, customs, client.Correct(&client.Custody{Seals: []string{"S2"}}))
			s.requireReaders(result, customs)
			require.True(s.t, s.readOperation(result).IsRejectionExpected)
		}
		requirePinned(custody.CodeUnknownContainer)
		s.commit(carrier, client.Register(&client.Custody{}))
		requirePinned(custody.CodeNotCorrectable)
		s.commit(carrier, newHandoff(port, 2))
		requirePinned(custody.CodeNotAuthorized)
		s.commit(port, newHandoff(customs, 3))
		s.reject(custody.CodeNotAuthorized, customs, client.Correct(&client.Custody{Company: customs, Remark: "x"}))
	},
	"correction of a transfer in its request cannot concern another company": func(s *scenario) {
		s.startAtPort()
		result := s.commit(port, newHandoff(customs, 5), client.Correct(&client.Custody{Seals: []string{"S2"}}))
		s.requireReaders(result, port, customs)
		require.Equal(s.t, customs, s.readOperation(result).Company)
		require.Equal(s.t, uint64(1), s.readOperation(result).TransferDistance)
	},
	"movement after an offer in one request": func(s *scenario) {
		s.startAtPort()
		s.requireReaders(s.commit(port, newHandoff(rival, 0), newMovement("GTOT", 2)), port, carrier)
	},
	"movement after a receive in one request": func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{}))
		s.requireReaders(s.commit(port, client.Receive(&client.Custody{}), newMovement("GTOT", 0)), port, carrier)
	},
	"late movement behind a return in one request reaches only the giver of its custody": func(s *scenario) {
		s.commit(customs, client.Register(&client.Custody{}), newHandoff(port, 1))
		receive := client.Receive(&client.Custody{EventTime: formatDay(6)})
		s.requireReaders(s.submit(port, newHandoff(carrier, 5), receive, newMovement("GTIN", 3))[2], port, customs)
	},
	"edit of another container's entry is rejected alone": func(s *scenario) {
		other := &client.Custody{Container: "OTHER" + s.number, AsMarked: true}
		foreign := clustertest.Commit(s.t, s.clients[port], client.Register(other))
		s.startAtPort()
		s.commit(customs, client.Hold(&client.Custody{}))
		results := s.submit(port, newSealCorrection(foreign.Position),
			client.Retract(&client.Custody{Reference: foreign.Position}), newMovement("GTIN", 2))
		require.Equal(s.t, []string{custody.CodeNotCorrectable, custody.CodeNotCorrectable, ""},
			[]string{results[0].Code, results[1].Code, results[2].Code})
	},
	"remark behind a request in flight": func(s *scenario) {
		s.startAtPort()
		results := s.submitPipelined(port, newHandoff(customs, 0), client.Remark(&client.Custody{Remark: "x"}))
		s.requireReaders(results[1], port, customs)
	},
	"giver reads movements after a reversal": func(s *scenario) {
		s.startAtPort()
		plain := s.commit(port, client.Movement(&client.Custody{}))
		s.commit(port, newHandoff(customs, 0))
		s.reverse(port, customs, "")
		s.requireReaders(s.commit(port, newMovement("GTOT", 0)), port, carrier)
		s.requireReaders(s.commit(port, newSealCorrection(plain.Position)), port, carrier)
	},
	"correction of a public entry is public": func(s *scenario) {
		handoff := s.startAtPort()
		public := s.commit(port, client.Movement(&client.Custody{Location: "NLRTM", Visibility: "public"}))
		s.requireReaders(s.commit(port, newSealCorrection(public.Position)), companies...)
		s.requireReaders(s.commit(port, newSealCorrection(handoff.Position)), port, carrier)
	},
	"correction of a public acceptance does not publish the details of its offer": func(s *scenario) {
		s.commit(port, client.Register(&client.Custody{}), client.Handoff(&client.Custody{To: rival, Seals: []string{"S1"}}))
		acceptance := s.commit(rival, client.Accept(&client.Custody{Remark: "dent", Visibility: "public"}))
		s.requireReaders(s.commit(rival, newSealCorrection(acceptance.Position)), rival, port)
	},
	"corrections follow a move in one request": func(s *scenario) {
		s.startAtPort()
		mistake := s.commit(port, newMovement("GTOT", 2))
		s.commit(port, newMovement("GTOT", 3), client.Retract(&client.Custody{Reference: mistake.Position}))
		s.commit(port, newHandoff(carrier, 4))
		report := client.Receive(&client.Custody{Seals: []string{"S1"}, Readers: []string{customs}})
		s.requireReaders(s.commit(port, report, newSealCorrection("")), port, carrier, customs)
	},
	"old report after a reversal and an undated return": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newHandoff(customs, 6))
		s.reverse(port, customs, "")
		s.commit(port, newHandoff(carrier, 0))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(customs, 3))
	},
	"repeated report after a round of three companies": func(s *scenario) {
		const minute = 1.0 / 24 / 60
		s.startAtPort()
		s.commit(port, newHandoff(customs, 1+2*minute))
		s.commit(customs, newHandoff(carrier, 1+4*minute))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
		s.reject(custody.CodeStaleEvent, port, client.Receive(&client.Custody{EventTime: formatDay(1)}))
		s.commit(carrier, newHandoff(port, 1+3*minute))
	},
	"repeated report after a round with slower clocks": func(s *scenario) {
		const minute = 1.0 / 24 / 60
		s.startAtPort()
		s.commit(port, newHandoff(customs, 1-8*minute))
		s.commit(customs, newHandoff(carrier, 1-16*minute))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
		s.commit(carrier, newMovement("INSP", 1-17*minute))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
		s.commit(carrier, newHandoff(port, 1+minute))
	},
	"repeated report after a round and an edit": func(s *scenario) {
		const minute = 1.0 / 24 / 60
		s.startAtPort()
		movement := s.commit(port, newMovement("INSP", 1+minute))
		s.commit(port, newHandoff(customs, 1+3*minute))
		s.commit(customs, newHandoff(carrier, 1+6*minute))
		for _, edit := range []*nerovav1.Transaction{
			client.Correct(&client.Custody{Reference: movement.Position, EventTime: formatDay(1 + 2*minute)}),
			client.Retract(&client.Custody{Reference: movement.Position}),
		} {
			s.commit(port, edit)
			s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
			s.commit(carrier, newMovement("INSP", 1-minute))
			s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
		}
		s.commit(carrier, newHandoff(port, 1+7*minute))
	},
	"true transfer at a replaced time": func(s *scenario) {
		const minute = 1.0 / 24 / 60
		s.commit(carrier, client.Register(&client.Custody{EventTime: formatDay(1)}))
		for index, newEdit := range []func(position string) *nerovav1.Transaction{
			newSealCorrection,
			func(position string) *nerovav1.Transaction {
				return client.Retract(&client.Custody{Reference: position})
			},
			func(string) *nerovav1.Transaction { return client.Remark(&client.Custody{Remark: "dent"}) },
		} {
			day := float64(5 * (index + 1))
			s.commit(carrier, newHandoff(port, day))
			proposal := s.commit(carrier, client.Correct(&client.Custody{EventTime: formatDay(day - 3)}))
			s.commit(port, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}), newHandoff(carrier, day-2))
			s.commit(carrier, newEdit(s.commit(carrier, newMovement("INSP", day-15*minute)).Position))
			s.commit(carrier, newHandoff(port, day))
			s.commit(port, newHandoff(carrier, day+1))
		}
	},
	"repeated report of a replaced time before the latest move": func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{EventTime: formatDay(1)}), newHandoff(port, 5))
		proposal := s.commit(carrier, client.Correct(&client.Custody{EventTime: formatDay(2)}))
		s.commit(port, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}), newHandoff(carrier, 3))
		retracted := s.commit(carrier, newMovement("INSP", 6), newMovement("INSP", 7))
		s.commit(carrier, client.Retract(&client.Custody{Reference: retracted.Position}))
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 5))
	},
	"replaced time after a reversal": func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{EventTime: formatDay(1)}), newHandoff(port, 5))
		proposal := s.commit(carrier, client.Correct(&client.Custody{EventTime: formatDay(2)}))
		s.commit(port, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}), newHandoff(carrier, 3))
		s.commit(carrier, newHandoff(customs, 4))
		s.reverse(carrier, customs, "")
		s.commit(carrier, newHandoff(port, 5))
		s.reverse(carrier, port, "")
		s.commit(carrier, newMovement("INSP", 6), newHandoff(customs, 7))
		s.reverse(carrier, customs, "")
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 5))
	},
	"repeated report after a retraction and many undated transfers": func(s *scenario) {
		s.startAtPort()
		s.commit(port, client.Retract(&client.Custody{Reference: s.commit(port, newMovement("INSP", 2)).Position}))
		s.passUndatedRounds()
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(port, 1))
	},
	"old move after a retraction and many undated transfers": func(s *scenario) {
		s.startAtPort()
		mistake := s.commit(port, newMovement("INSP", 5), newMovement("INSP", 6))
		s.commit(port, client.Retract(&client.Custody{Reference: mistake.Position}))
		s.passUndatedRounds()
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(customs, 3))
		s.commit(carrier, newHandoff(customs, 7))
	},
	"old move after a reversal and many undated transfers": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newMovement("INSP", 5), newHandoff(carrier, 6))
		s.reverse(port, carrier, "")
		s.passUndatedRounds()
		s.reject(custody.CodeStaleEvent, carrier, newHandoff(customs, 3))
		s.commit(carrier, newHandoff(customs, 5.5))
	},
	"confirmation that restores a departure under a hold is rejected alone": func(s *scenario) {
		s.acceptRequest("GTOT")
		newConfirmation := func(day float64) *nerovav1.Transaction {
			proposal := s.commit(port, client.Correct(&client.Custody{EventTime: formatDay(day)}))
			return client.ConfirmCorrection(&client.Custody{Reference: proposal.Position})
		}
		beforeArrival, afterArrival := newConfirmation(2.5), newConfirmation(4)
		s.commit(customs, client.Hold(&client.Custody{}))
		s.reject(custody.CodeNotAuthorized, port, afterArrival)
		results := s.submit(rival, afterArrival, client.Remark(&client.Custody{Remark: "dent"}), beforeArrival)
		require.Equal(s.t, []string{custody.CodeOnHold, "", custody.CodeOnHold},
			[]string{results[0].Code, results[1].Code, results[2].Code})
		s.commit(customs, client.Release(&client.Custody{}))
		s.commit(rival, afterArrival)
	},
	"request is not accepted during an open offer": func(s *scenario) {
		s.startAtPort()
		s.commit(customs, client.Receive(&client.Custody{}))
		s.commit(port, newHandoff(rival, 0))
		s.reject(custody.CodeOfferOpen, port, client.Accept(&client.Custody{Company: customs}))
		s.commit(rival, client.Accept(&client.Custody{}))
	},
	"no edit restores a departure under a hold": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newMovement("GTOT", 3))
		gateIn := s.commit(port, newMovement("GTIN", 4))
		s.commit(customs, client.Hold(&client.Custody{}))
		s.reject(custody.CodeOnHold, port, client.Retract(&client.Custody{Reference: gateIn.Position}))
		s.reject(custody.CodeOnHold, port,
			client.Correct(&client.Custody{Reference: gateIn.Position, EventTime: formatDay(2)}))
		s.commit(port, newSealCorrection(gateIn.Position), client.Retract(&client.Custody{Reference: gateOut.Position}))
	},
	"retraction of a departure restores no other under a hold": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newMovement("LOAD", 2), newMovement("GTOT", 3))
		s.commit(customs, client.Hold(&client.Custody{}))
		s.reject(custody.CodeOnHold, port, client.Retract(&client.Custody{Reference: gateOut.Position}))
	},
}

var historyCases = map[string]func(s *scenario){
	"corrections follow their transfer at any distance in one request": func(s *scenario) {
		s.startAtPort()
		correction := func() *nerovav1.Transaction { return client.Correct(&client.Custody{Remark: "dent"}) }
		results := s.submit(port, newHandoff(carrier, 5), client.Cancel(&client.Custody{}), correction(), correction())
		for _, result := range results[2:] {
			require.Empty(s.t, result.Code, result.Reason)
			s.requireReaders(result, port, carrier)
		}
	},
	"answer names the holder that can read it": func(s *scenario) {
		s.startAtPort()
		for _, newAnswer := range []func(*client.Custody) *nerovav1.Transaction{client.Decline, client.Accept} {
			s.commit(port, client.Handoff(&client.Custody{To: rival}))
			result := s.commit(rival, newAnswer(&client.Custody{Remark: "dent"}))
			s.requireReaders(result, rival, port)
			operation := s.readOperation(result)
			require.Equal(s.t, port, operation.Company)
			require.True(s.t, operation.AnswersOffer)
		}
	},
	"contract checks what the choice of readers assumed": func(s *scenario) {
		hold := s.reject(custody.CodeUnknownContainer, customs, client.Hold(&client.Custody{Remark: "x"}))
		require.False(s.t, s.readOperation(hold).IsRejectionExpected)
		s.requireReaders(hold, customs)
		handoff := client.Handoff(&client.Custody{To: port, Seals: []string{"S1"}})
		operation := s.readOperation(s.commit(carrier, client.Register(&client.Custody{}), handoff))
		require.True(s.t, operation.DisclosesToInvolved)
	},
	"late movement follows its transfer in one request": func(s *scenario) {
		s.startAtPort()
		s.requireReaders(s.commit(port, newHandoff(customs, 5), newMovement("GTIN", 3)), port, carrier)
		s.reject(custody.CodeNotHolder, port, newMovement("GTIN", 3))
	},
	"only the latest standing transfer is reversed": func(s *scenario) {
		first := s.startAtPort()
		s.commit(port, newHandoff(carrier, 2))
		third := s.commit(carrier, newHandoff(port, 3))
		s.commit(port, newHandoff(customs, 4))
		s.reverse(port, customs, "")
		s.reject(custody.CodeNotCorrectable, port, client.Correct(&client.Custody{Reverse: true, Reference: first.Position}))
		s.reverse(port, carrier, third.Position)
	},
	"new time of an accepted request restores no departure under a hold": func(s *scenario) {
		s.acceptRequest("GTOT")
		var proposals []string
		for _, fields := range []*client.Custody{
			{EventTime: formatDay(4)}, {EventType: "GTIN", EventTime: formatDay(1.5)}, {Remark: "dent"},
		} {
			proposals = append(proposals, s.commit(port, client.Correct(fields)).Position)
		}
		confirm := func(index int) *nerovav1.Transaction {
			return client.ConfirmCorrection(&client.Custody{Reference: proposals[index]})
		}
		s.commit(customs, client.Hold(&client.Custody{}))
		s.reject(custody.CodeOnHold, rival, confirm(0))
		s.reject(custody.CodeOnHold, rival, confirm(1))
		s.commit(rival, confirm(2))
		s.commit(customs, client.Release(&client.Custody{}))
		s.commit(rival, confirm(0))
	},
	"new time of an accepted request commits under a hold without a departure": func(s *scenario) {
		s.acceptRequest("DISC")
		s.commit(customs, client.Hold(&client.Custody{}))
		proposal := s.commit(port, client.Correct(&client.Custody{EventTime: formatDay(4)}))
		s.commit(rival, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
	},
	"departure between a proposal and its confirmation is not restored under a hold": func(s *scenario) {
		s.acceptRequest("DISC")
		proposal := s.commit(port, client.Correct(&client.Custody{EventTime: formatDay(4)}))
		s.commit(port, newMovement("GTOT", 2.5))
		s.commit(customs, client.Hold(&client.Custody{}))
		s.reject(custody.CodeOnHold, rival, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
	},
	"new time of an accepted offer commits under a hold": func(s *scenario) {
		s.commit(port, client.Register(&client.Custody{}),
			client.Handoff(&client.Custody{To: rival, EventType: "GTOT", EventTime: formatDay(2)}))
		s.commit(rival, client.Accept(&client.Custody{EventType: "GTIN", EventTime: formatDay(3)}))
		s.commit(customs, client.Hold(&client.Custody{}))
		proposal := s.commit(port, client.Correct(&client.Custody{EventTime: formatDay(4)}))
		s.commit(rival, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
	},
	"history bounds the moves after a retraction": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newMovement("GTIN", 3))
		mistake := s.commit(port, newMovement("GTOT", 9))
		s.commit(port, client.Retract(&client.Custody{Reference: mistake.Position}), newHandoff(customs, 0))
		s.reject(custody.CodeStaleEvent, customs, newMovement("INSP", 2))
		s.commit(customs, newMovement("INSP", 5))
	},
}

func TestOperationsArePreparedForTheStateInWhichTheyRun(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		newScenario := startConsortium(t, ruleVersion)
		for name, run := range preparationCases {
			t.Run(name, func(t *testing.T) { run(newScenario(t)) })
		}
		for name, run := range historyCases {
			t.Run(name, func(t *testing.T) { run(newScenario(t)) })
		}
	})
}

// acceptRequest moves the container from rival, which reports eventType, to port, whose gate-in is the current move.
func (s *scenario) acceptRequest(eventType string) {
	s.commit(rival, client.Register(&client.Custody{EventTime: formatDay(1)}))
	s.commit(port, client.Receive(&client.Custody{EventType: "GTIN", EventTime: formatDay(3)}))
	s.commit(rival, client.Accept(&client.Custody{Company: port, EventType: eventType, EventTime: formatDay(2)}))
}

// formatLiveTime returns a time that is offset after a whole second of the next minutes. The node reads no history for
// such an event, as for one of the last seconds.
func formatLiveTime(offset time.Duration) string {
	return time.Now().Add(custody.MaxClockSkew / 2).Truncate(time.Second).Add(offset).Format(time.RFC3339Nano)
}

func newReport(receiver, eventTime string, seals ...string) *nerovav1.Transaction {
	return client.Handoff(&client.Custody{To: receiver, EventTime: eventTime, Seals: seals})
}

// passRound hands the container from carrier to port, customs and carrier.
func (s *scenario) passRound(eventTime string, seals ...string) {
	s.commit(carrier, newReport(port, eventTime, seals...))
	s.commit(port, newReport(customs, eventTime, seals...))
	s.commit(customs, newReport(carrier, eventTime, seals...))
}

func TestLiveReportWithDetailsAndAWholeSecondIsNotRepeated(t *testing.T) {
	runScenario(t, testLiveReportWithDetailsAndAWholeSecondIsNotRepeated)
}

func runScenario(t *testing.T, test func(s *scenario)) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		test(startConsortium(t, ruleVersion)(t))
	})
}

// runUnderEachRuleVersion runs test under each writable rule version, in parallel.
func runUnderEachRuleVersion(t *testing.T, test func(t *testing.T, ruleVersion int)) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		t.Parallel()
		test(t, ruleVersion)
	})
}

func testLiveReportWithDetailsAndAWholeSecondIsNotRepeated(s *scenario) {
	eventTime := formatLiveTime(0)
	s.commit(carrier, client.Register(&client.Custody{}))
	s.passRound(eventTime, "S1")
	s.reject(custody.CodeStaleEvent, carrier, newReport(port, eventTime, "S1"))
}

func TestLiveReportIsNotRepeatedAfterARoundOfThreeCompanies(t *testing.T) {
	newScenario := startConsortium(t, consortium.DefaultRuleVersion)
	for offset, seals := range map[time.Duration][]string{0: nil, time.Millisecond: {"S1"}} {
		s, eventTime := newScenario(t), formatLiveTime(offset)
		s.commit(carrier, client.Register(&client.Custody{}))
		s.passRound(eventTime, seals...)
		s.reject(custody.CodeStaleEvent, carrier, newReport(port, eventTime, seals...))
		s.reject(custody.CodeStaleEvent, port, client.Receive(&client.Custody{EventTime: eventTime, Seals: seals}))

		// The node expects the rejection, so the remark is for the giver of the present custody.
		results := s.submit(carrier, newReport(port, eventTime, seals...), client.Remark(&client.Custody{Remark: "dent"}))
		require.Equal(t, []string{custody.CodeStaleEvent, ""}, []string{results[0].Code, results[1].Code})
		s.requireReaders(results[1], carrier, customs)
		s.commit(carrier, client.Handoff(&client.Custody{To: port, EventTime: time.Now().Format(time.RFC3339)}))
	}
}

func TestLateMovementFollowsTwoTransfersInOneRequest(t *testing.T) {
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	s.startAtPort()
	receive := client.Receive(&client.Custody{EventTime: formatDay(6)})
	rejected := client.Cancel(&client.Custody{})
	results := s.submit(port, newHandoff(carrier, 5), rejected, receive, newHandoff(customs, 8), newMovement("GTIN", 3),
		newMovement("GTIN", 7))
	require.Empty(t, results[0].Code+results[2].Code+results[3].Code)
	for _, result := range results[4:] {
		require.Empty(t, result.Code, result.Reason)
		s.requireReaders(result, port, carrier)
	}
}

// A node does not prepare an encrypted payload again, so sending one after a transfer equals being overtaken by it.
func TestOvertakenHoldReleaseAndRemarkReachTheNewHolder(t *testing.T) {
	runScenario(t, testOvertakenHoldReleaseAndRemarkReachTheNewHolder)
}

func testOvertakenHoldReleaseAndRemarkReachTheNewHolder(s *scenario) {
	t := s.t
	s.commit(carrier, client.Register(&client.Custody{}))
	prepared := s.submit(customs, client.Hold(&client.Custody{Remark: "scan"}),
		client.Release(&client.Custody{Remark: "cleared"}), client.Remark(&client.Custody{Remark: "dent"}))
	s.commit(carrier, newHandoff(port, 0))
	var overtaken []*nerovav1.Transaction
	for _, original := range prepared {
		require.Empty(t, original.Code, original.Reason)
		call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: s.readPayload(original)}
		overtaken = append(overtaken, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	}
	response, err := s.clients[customs].Submit(t.Context(), overtaken...)
	require.NoError(t, err)
	for _, result := range response.Results {
		require.Empty(t, result.Code, result.Reason)
		s.requireReaders(result, customs, port)
	}
}

// readOperation returns the operation of result as the shared chain has it.
func (s *scenario) readOperation(result *nerovav1.Result) custody.Operation {
	operation, err := custody.DecodeOperation(s.readPayload(result))
	require.NoError(s.t, err)
	return operation
}

func (s *scenario) readPayload(result *nerovav1.Result) []byte {
	issued, err := s.clients[port].GetReceipt(s.t.Context(), &nerovav1.GetReceiptRequest{Position: result.Position})
	require.NoError(s.t, err)
	var document receipt.Receipt
	require.NoError(s.t, json.Unmarshal(issued, &document))
	entry, err := ledger.DecodeEntry(document.Entries[len(document.Entries)-1].Data)
	require.NoError(s.t, err)
	return entry.Transaction.Payload
}

func TestOperationOvertakenByAPrefixTransferIsRejected(t *testing.T) {
	runScenario(t, func(s *scenario) {
		newSealedMovement := func() *nerovav1.Transaction { return client.Movement(&client.Custody{Remark: "dent"}) }
		newSealedHandoff := func() *nerovav1.Transaction { return client.Handoff(&client.Custody{To: port, Remark: "dent"}) }
		unreservedMovement := s.commit(carrier, client.Register(&client.Custody{}), newSealedMovement())
		s.setPrefix(rival, true)
		movement, handoff := s.commit(carrier, newSealedMovement()), s.commit(carrier, newSealedHandoff())
		s.requireReaders(handoff, carrier, port, rival)
		s.commit(port, newHandoff(carrier, 0))
		s.setPrefix(rival, false)
		s.setPrefix(customs, true)
		s.requireReaders(s.commit(carrier, newSealedHandoff()), carrier, port, customs)
		s.commit(port, newHandoff(carrier, 0))
		for _, original := range []*nerovav1.Result{unreservedMovement, movement, handoff} {
			result := s.resubmit(carrier, original)
			code := result.Code
			// The new owner then gets the key after the commit. The movements are rejected for their giver.
			if original == handoff {
				require.Empty(s.t, code)
				s.requireReaders(result, carrier, port, customs)
				continue
			}
			require.Equal(s.t, custody.CodeReadersChanged, code)
		}
	})
}

package preparation_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	modelStepCount = 40
	// firstReturningSeed and the later seeds also send requests in which port gives the container away and takes it back.
	firstReturningSeed = 8
)

var modelSeedCount = flag.Uint64("model-seeds", 12, "the number of random custody sequences for each rule version")

// feedEvent is the part of a DCSA event that the model specifies.
type feedEvent struct{ EventID, EquipmentEventTypeCode, EventDateTime string }

// feedCopy is what a poller has kept.
type feedCopy struct {
	link   string
	events []feedEvent
	// cursor, rows and isOnHold are from the view EVENTS.
	cursor   string
	rows     map[string]string
	isOnHold bool
}

// modelRun sends random operations, and compares all that each company sees with custodymodel.Timeline.
type modelRun struct {
	*scenario
	random   *rand.Rand
	timeline custodymodel.Timeline
	// hour is the present of the container, from which event times are drawn. usedHours keeps them distinct.
	hour      int
	usedHours map[int]bool
	feeds     map[string]*feedCopy
	// isAnnulled limits a run to one annulment, since each bars two companies from registering the container.
	isAnnulled bool
	hasReturns bool
	// remarks holds the committed ones, which have no event type.
	remarks []*custodymodel.Move
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// drawTime returns an unused event time, which is sometimes in the container's past.
func (r *modelRun) drawTime() time.Time {
	r.hour += 10
	hour := r.hour - drawItem(r.random, 0, 0, r.random.IntN(80))
	for r.usedHours[hour] {
		hour--
	}
	r.usedHours[hour] = true
	return firstDay.Add(time.Duration(hour) * time.Hour)
}

func (r *modelRun) drawMove(sender, receiver string) (*custodymodel.Move, *nerovav1.Transaction) {
	move := &custodymodel.Move{
		Sender: sender, Receiver: receiver, EventType: drawItem(r.random, "GTIN", "GTOT", "DISC"), Time: r.drawTime(),
		OutsideParty: drawItem(r.random, "", "", fmt.Sprint("trucker", r.hour)), IsPublic: r.random.IntN(6) == 0,
	}
	fields := &client.Custody{
		EventType: move.EventType, EventTime: move.Time.Format(time.RFC3339), OutsideParty: move.OutsideParty, Load: "laden",
		Voyage: r.formatVoyage(move),
	}
	if move.IsPublic {
		fields.Visibility = "public"
	} else if r.random.IntN(5) == 0 {
		fields.Readers = []string{drawItem(r.random, companies...)}
		move.Readers = slices.Clone(fields.Readers)
	}
	switch receiver {
	case "":
		return move, client.Movement(fields)
	case sender:
		return move, client.Register(fields)
	}
	fields.To = receiver
	return move, client.Handoff(fields)
}

// checkVerdict reports whether the operation has committed.
func (r *modelRun) checkVerdict(verdict custodymodel.Verdict, result *nerovav1.Result) bool {
	r.t.Helper()
	if verdict != custodymodel.MayDoEither {
		require.Equal(r.t, verdict == custodymodel.MustCommit, result.Code == "", "%v", result)
	}
	return result.Code == ""
}

// returnToPort is the receiver, in sendMoves, of a transfer from carrier that port reports.
const returnToPort = "return"

// sendMoves sends one request with a move for each of receivers.
func (r *modelRun) sendMoves(sender string, receivers ...string) {
	moves, transactions := make([]*custodymodel.Move, len(receivers)), make([]*nerovav1.Transaction, len(receivers))
	for index, receiver := range receivers {
		if receiver != returnToPort {
			moves[index], transactions[index] = r.drawMove(sender, receiver)
			continue
		}
		move, handoff := r.drawMove(carrier, port)
		fields := handoff.GetHandoff()
		fields.To, fields.Company = "", carrier
		moves[index], transactions[index] = move, client.Receive(fields)
	}
	for index, result := range r.submit(sender, transactions...) {
		move := moves[index]
		r.t.Log(result.Position, result.Code, *move)
		verdict := r.timeline.JudgeMove(move)
		isCommitted := r.checkVerdict(verdict, result)
		if isCommitted {
			move.Position = result.Position
			r.timeline.AddMove(move)
		}
		expected, readers := listExpectedReaders(move), r.listReaders(result)
		require.Subset(r.t, expected, readers, result.Position)
		// A late movement that is rejected for its position in the request has no giver as a reader.
		if isCommitted || (index == 0 && verdict == custodymodel.MustReject) {
			require.Equal(r.t, expected, readers, result.Position)
		}
	}
}

func listExpectedReaders(move *custodymodel.Move) []string {
	return slices.DeleteFunc(slices.Clone(companies), func(company string) bool { return !move.IsReadableBy(company) })
}

// runDisclosureStep sends a remark, or a disclosure of a recent move or of a remark.
func (r *modelRun) runDisclosureStep() {
	sender, moves := drawItem(r.random, companies...), r.timeline.Moves
	move := moves[max(0, len(moves)-1-r.random.IntN(5))]
	switch choice := r.random.IntN(6); {
	case choice == 0:
		move = r.timeline.NewRemark(sender)
		move.Position = r.commit(sender, client.Remark(&client.Custody{Remark: "dent"})).Position
		r.remarks = append(r.remarks, move)
	case choice == 1 && len(r.remarks) > 0:
		move = drawItem(r.random, r.remarks...)
		fallthrough
	default:
		recipient := drawItem(r.random, companies...)
		result := r.submit(sender, newDisclosure(&nerovav1.Result{Position: move.Position}, recipient))[0]
		r.t.Log(result.Position, result.Code, sender, "discloses", move.Position, "to", recipient)
		if r.checkVerdict(r.timeline.JudgeDisclosure(move, sender, recipient), result) {
			r.timeline.Disclose(move, sender, recipient)
		}
	}
	r.requireReaders(&nerovav1.Result{Position: move.Position}, listExpectedReaders(move)...)
}

// agreeOn proposes correction as the giver of transfer, confirms it as the receiver, and returns the last result.
func (r *modelRun) agreeOn(transfer *custodymodel.Move, correction *client.Custody) *nerovav1.Result {
	correction.Reference = transfer.Position
	proposal := r.submit(transfer.Sender, client.Correct(correction))[0]
	if proposal.Code != "" {
		return proposal
	}
	return r.submit(transfer.Receiver, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))[0]
}

func (r *modelRun) editMove(move *custodymodel.Move) {
	newTime, correction := r.drawTime(), &client.Custody{Reference: move.Position, Seals: []string{"S2"}}
	correction.EventTime = newTime.Format(time.RFC3339)
	var result *nerovav1.Result
	switch {
	case move.Receiver == "" && r.random.IntN(2) == 0:
		newTime, result = time.Time{}, r.submit(move.Sender, client.Retract(&client.Custody{Reference: move.Position}))[0]
	case move.Receiver == "":
		result = r.submit(move.Sender, client.Correct(correction))[0]
	case move.Receiver == move.Sender || !r.timeline.CanCorrectTransfer():
		return
	default:
		result = r.agreeOn(move, correction)
	}
	r.t.Log(result.Position, result.Code, "edits", move.Position, newTime)
	if r.checkVerdict(r.timeline.JudgeEdit(move, newTime), result) {
		r.timeline.EditMove(move, newTime)
	}
}

func (r *modelRun) annulAndRegister() {
	holder := r.timeline.GetLastArrival().Receiver
	for _, company := range companies[1:] {
		r.commit(company, client.Annul(&client.Custody{}))
	}
	r.timeline.Annul()
	r.isAnnulled = true
	r.checkViews()
	registrant := map[bool]string{true: rival, false: port}[holder == port]
	r.hour -= 100
	r.sendMoves(registrant, registrant)
}

func (r *modelRun) runStep() {
	arrival, moves := r.timeline.GetLastArrival(), r.timeline.Moves
	sender := drawItem(r.random, arrival.Receiver, arrival.Receiver, arrival.Sender, drawItem(r.random, companies...))
	switch choice := r.random.IntN(20); {
	case choice < 10 && r.hasReturns && arrival.Receiver == port:
		receivers := []string{carrier, returnToPort, drawItem(r.random, "", carrier, customs), "", ""}
		r.sendMoves(port, receivers[:3+r.random.IntN(3)]...)
	case choice < 10:
		receivers := make([]string, 1+r.random.IntN(3))
		for index := range receivers {
			// rival takes no handoff, since it has revoked one agreement.
			if receiver := drawItem(r.random, "", "", carrier, port, customs); receiver != sender {
				receivers[index] = receiver
			}
		}
		r.sendMoves(sender, receivers...)
	case choice < 15:
		r.editMove(moves[max(0, len(moves)-1-r.random.IntN(5))])
	case choice < 17 && arrival.GetGiver() != "":
		result := r.agreeOn(arrival, &client.Custody{Reverse: true})
		r.t.Log(result.Position, result.Code, "reverses", arrival.Position)
		if r.checkVerdict(r.timeline.JudgeReversal(), result) {
			r.timeline.Reverse()
		}
	case choice == 17 && !r.isAnnulled && len(moves) > 5:
		r.annulAndRegister()
	case r.timeline.IsOnHold:
		r.commit(customs, client.Release(&client.Custody{}))
		r.timeline.IsOnHold = false
	case choice == 19:
		r.requireReaders(r.commit(customs, client.Hold(&client.Custody{Remark: "scan"})),
			slices.Compact([]string{customs, arrival.Receiver})...)
		r.timeline.IsOnHold = true
	}
}

// pollFeed brings the copy of company up to date.
func (r *modelRun) pollFeed(company string, copied *feedCopy) (descriptions []string) {
	node := r.Companies[slices.Index(companies, company)].Nodes[0]
	for hasMore := true; hasMore; {
		response := clustertest.RequestHTTP(r.t, node, node.Company.Profile.Token, copied.link, "")
		var page []feedEvent
		require.NoError(r.t, json.Unmarshal([]byte(response.Body), &page), response.Body)
		isRetracted := func(known feedEvent) bool {
			return strings.Contains(response.Header.Get("Nerova-Retracted-Events"), known.EventID)
		}
		copied.events = append(slices.DeleteFunc(copied.events, isRetracted), page...)
		copied.link, hasMore = response.Header.Get("Nerova-Resume-Page"), response.Header.Get("Next-Page") != ""
	}
	for _, event := range copied.events {
		descriptions = append(descriptions, event.EquipmentEventTypeCode+event.EventDateTime)
	}
	return descriptions
}

func (r *modelRun) checkFeed(company string) {
	var expected []string
	for _, move := range r.timeline.ListFeed(company) {
		expected = append(expected, move.EventType+move.Time.Format(time.RFC3339))
	}
	link := "/v2/events?equipmentReference=" + r.number
	if r.feeds[company] == nil {
		r.feeds[company] = &feedCopy{link: link}
	}
	require.Equal(r.t, expected, r.pollFeed(company, r.feeds[company]), company)
	require.Equal(r.t, expected, r.pollFeed(company, &feedCopy{link: link}), company)
}

// describeCustody returns what company must see of the holder and the outside party at eventTime.
func (r *modelRun) describeCustody(company string, eventTime time.Time) string {
	holder, latest := r.timeline.FindCustody(eventTime)
	if latest == nil {
		latest = &custodymodel.Move{}
	}
	name := map[bool]string{true: latest.OutsideParty}[latest.IsReadableBy(company)]
	return fmt.Sprintln(holder, latest.OutsideParty != "", name)
}

// checkViews compares the views of a random company.
func (r *modelRun) checkViews() {
	company, ctx := drawItem(r.random, companies...), r.t.Context()
	reader := r.clients[company]
	r.checkFeed(company)
	r.checkLists(company)
	r.checkChanges(company, r.feeds[company])
	container, err := reader.GetContainer(ctx, &nerovav1.GetContainerRequest{Container: r.number})
	require.NoError(r.t, err)
	require.Equal(r.t, r.describeCustody(company, time.Now()),
		fmt.Sprintln(container.Holder, container.WithOutsideParty, container.OutsideParty))
	if container.Holder != "" {
		require.Equal(r.t, r.timeline.GetLastArrival().GetGiver(), container.PreviousHolder)
	}
	history, err := reader.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: r.number, PageSize: 1000})
	require.NoError(r.t, err)
	for _, move := range r.timeline.Moves {
		isMove := func(entry *nerovav1.Entry) bool { return entry.Position == move.Position }
		recorded := history.Entries[slices.IndexFunc(history.Entries, isMove)].CustodyStatus
		require.Equal(r.t, !move.IsWithdrawn, recorded.Effective, move.Position)
		require.Equal(r.t, move.Time.Format(time.RFC3339), recorded.Event.EventTime, move.Position)
		require.Equal(r.t, move.IsReadableBy(company), recorded.Event.Load != "", move.Position)

		found, err := reader.GetHolder(ctx, &nerovav1.GetHolderRequest{Container: r.number, Time: timestamppb.New(move.Time)})
		require.Contains(r.t, []codes.Code{codes.OK, codes.NotFound}, status.Code(err), err)
		require.Equal(r.t, r.describeCustody(company, move.Time),
			fmt.Sprintln(found.GetHolder(), found.GetWithOutsideParty(), found.GetOutsideParty()), move.Time)
	}
}

func TestViewsAndReadersFollowTheModelOnRandomSequences(t *testing.T) {
	for ruleVersion := consortium.RuleVersion5; ruleVersion <= consortium.LatestRuleVersion; ruleVersion++ {
		t.Run(fmt.Sprint("version", ruleVersion), func(t *testing.T) {
			newScenario := startConsortium(t, ruleVersion)
			for seed := range *modelSeedCount {
				t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
					run := &modelRun{
						scenario: newScenario(t), random: rand.New(rand.NewPCG(seed, uint64(ruleVersion))),
						usedHours: map[int]bool{}, feeds: map[string]*feedCopy{}, hasReturns: seed >= firstReturningSeed,
					}
					t.Parallel()
					run.sendMoves(carrier, carrier)
					for range modelStepCount {
						run.runStep()
						run.runDisclosureStep()
						run.checkViews()
					}
				})
			}
		})
	}
}

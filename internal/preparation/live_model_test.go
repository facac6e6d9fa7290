package preparation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// liveRun passes a container around with a few event times, which are ahead of the clock so that they stay live.
type liveRun struct {
	*scenario
	random     *rand.Rand
	eventTimes []time.Time
	reports    custodymodel.LiveReports
}

// getCustody returns the holder, and the company that handed it the container, if any.
func (r *liveRun) getCustody() (holder, giver string) {
	if transfers := r.reports.Transfers; len(transfers) > 0 {
		latest := transfers[len(transfers)-1].Report
		return latest.Receiver, latest.Giver
	}
	return carrier, ""
}

// drawReport returns a random report of a transfer from giver to receiver, and its fields.
func (r *liveRun) drawReport(giver, receiver string) (custodymodel.LiveReport, *client.Custody) {
	fields := &client.Custody{
		EventType: drawItem(r.random, "", "GTIN", "GTOT"),
		Seals:     drawItem(r.random, nil, nil, []string{"S1"}, []string{"S2"}),
	}
	report := custodymodel.LiveReport{
		Giver: giver, Receiver: receiver, Type: fields.EventType, Time: drawItem(r.random, r.eventTimes...),
	}
	if !report.Time.IsZero() {
		fields.EventTime = report.Time.Format(time.RFC3339Nano)
	}
	return report, fields
}

// sendReport reports whether transaction, which has the Report of sent, has committed. The node chooses the readers of
// a remark behind it from its forecast, so these must be the ones for the holder that the contract has determined.
func (r *liveRun) sendReport(
	sender string, sent custodymodel.LiveTransfer, transaction *nerovav1.Transaction, isTransfer bool,
) bool {
	results := r.submit(sender, transaction, client.Remark(&client.Custody{Remark: "dent"}))
	r.t.Log(results[0].Position, results[0].Code, sender, sent.Report)
	expectedCode := map[bool]string{true: custody.CodeStaleEvent}[r.reports.IsRepetition(sent.Offer, sent.Report)]
	require.Equal(r.t, []string{expectedCode, ""}, []string{results[0].Code, results[1].Code}, results[0].Reason)
	if expectedCode == "" && isTransfer {
		sent.Position = results[0].Position
		r.reports.AddTransfer(&sent)
	}
	holder, giver := r.getCustody()
	isExcluded := func(company string) bool {
		return company != sender && company != holder && (sender != holder || company != giver)
	}
	require.Equal(r.t, slices.DeleteFunc(slices.Clone(companies), isExcluded), r.listReaders(results[1]))
	return expectedCode == ""
}

// reportTransfer reports one transfer. Only carrier has agreed to the reports of port, and rival refuses its handoffs.
func (r *liveRun) reportTransfer() {
	holder, _ := r.getCustody()
	isHolder := func(company string) bool { return company == holder }
	receiver := drawItem(r.random, slices.DeleteFunc([]string{carrier, rival, port}, isHolder)...)
	report, fields := r.drawReport(holder, receiver)
	answerReport, answer := r.drawReport(holder, receiver)
	first := custodymodel.LiveTransfer{Report: report}
	second := custodymodel.LiveTransfer{Offer: report, Report: answerReport}
	if r.random.IntN(2) == 0 {
		fields.To = receiver
		isAgreed := holder != port || receiver != rival
		if r.sendReport(holder, first, client.Handoff(fields), isAgreed) && !isAgreed &&
			!r.sendReport(receiver, second, drawItem(r.random, client.Accept, client.Receive)(answer), true) {
			r.commit(receiver, client.Decline(&client.Custody{}))
		}
		return
	}
	answer.Company = receiver
	isAgreed := holder == carrier && receiver == port
	if r.sendReport(receiver, first, client.Receive(fields), isAgreed) && !isAgreed &&
		!r.sendReport(holder, second, client.Accept(answer), true) {
		r.commit(receiver, client.Cancel(&client.Custody{}))
	}
}

// agreeOnCorrection lets one party of transfer propose the correction with fields, and the other confirm it.
func (r *liveRun) agreeOnCorrection(transfer *custodymodel.LiveTransfer, fields *client.Custody) {
	proposer, other := transfer.Report.Giver, transfer.Report.Receiver
	if r.random.IntN(2) == 0 {
		proposer, other = other, proposer
	}
	fields.Reference = transfer.Position
	r.t.Log("correction", fields)
	proposal := r.commit(proposer, client.Correct(fields))
	r.commit(other, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
}

func (r *liveRun) runStep() {
	transfers := r.reports.Transfers
	switch choice := r.random.IntN(12); {
	case choice > 3 || len(transfers) == 0:
		r.reportTransfer()
	case choice == 0:
		r.agreeOnCorrection(transfers[len(transfers)-1], &client.Custody{Reverse: true})
		r.reports.ReverseTransfer()
	default:
		transfer := drawItem(r.random, transfers...)
		correction, fields := r.drawReport("", "")
		fields.Remark = "corrected"
		r.agreeOnCorrection(transfer, fields)
		r.reports.CorrectTransfer(transfer, correction.Type, correction.Time)
	}
}

func TestLiveReportsAndForecastsFollowTheModelOnRandomSequences(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, runLiveSequences)
}

func runLiveSequences(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := &liveRun{scenario: newScenario(t), random: rand.New(rand.NewPCG(seed, 0))}
			t.Parallel()
			// Few times make repetitions frequent. They have milliseconds, whole seconds, or one of each.
			second := time.Now().Add(custody.MaxClockSkew - time.Minute).Truncate(time.Second)
			run.eventTimes = []time.Time{{}}
			for _, offsetMillis := range [][]time.Duration{{1, 1001}, {0, 1000}, {0, 1}}[seed%3] {
				run.eventTimes = append(run.eventTimes, second.Add(offsetMillis*time.Millisecond))
			}
			run.commit(carrier, client.Register(&client.Custody{EventTime: formatDay(1)}))
			for range 2 * modelStepCount {
				run.runStep()
			}
		})
	}
}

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
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
)

// liveRun passes a container around with a few event times, which are ahead of the clock so that they stay live.
type liveRun struct {
	*scenario
	random        *rand.Rand
	eventTimes    []time.Time
	reports       custodymodel.LiveReports
	holder, giver string
}

// drawReport returns a report of a transfer from the holder to receiver, and its fields with a random type and details.
func (r *liveRun) drawReport(receiver string) (custodymodel.LiveReport, *client.Custody) {
	report := custodymodel.LiveReport{Giver: r.holder, Receiver: receiver, Time: drawItem(r.random, r.eventTimes...)}
	fields := &client.Custody{
		EventType: drawItem(r.random, "", "GTIN", "GTOT"), Seals: drawItem(r.random, nil, []string{"S1"}, []string{"S2"}),
	}
	if !report.Time.IsZero() {
		fields.EventTime = report.Time.Format(time.RFC3339Nano)
	}
	return report, fields
}

// sendReport reports whether transaction has committed. The node chooses the readers of a remark behind it from its
// forecast, so these must be the ones for the holder that the contract has determined.
func (r *liveRun) sendReport(
	sender string, report custodymodel.LiveReport, transaction *nerovav1.Transaction, isTransfer bool,
) bool {
	results := r.submit(sender, transaction, client.Remark(&client.Custody{Remark: "dent"}))
	r.t.Log(results[0].Position, results[0].Code, sender, report)
	expectedCode := map[bool]string{true: custody.CodeStaleEvent}[r.reports.IsRepetition(report)]
	require.Equal(r.t, []string{expectedCode, ""}, []string{results[0].Code, results[1].Code}, results[0].Reason)
	if expectedCode == "" && isTransfer {
		r.holder, r.giver = report.Receiver, report.Giver
		r.reports.AddTransfer(report)
	}
	isExcluded := func(company string) bool {
		return company != sender && company != r.holder && (sender != r.holder || company != r.giver)
	}
	require.Equal(r.t, slices.DeleteFunc(slices.Clone(companies), isExcluded), r.listReaders(results[1]))
	return expectedCode == ""
}

// runStep reports one transfer. Only carrier has agreed to the reports of port, and rival refuses its handoffs.
func (r *liveRun) runStep() {
	isHolder := func(company string) bool { return company == r.holder }
	receiver := drawItem(r.random, slices.DeleteFunc([]string{carrier, rival, port}, isHolder)...)
	first, fields := r.drawReport(receiver)
	second, answer := r.drawReport(receiver)
	if r.random.IntN(2) == 0 {
		fields.To = receiver
		isAgreed := r.holder != port || receiver != rival
		if !r.sendReport(r.holder, first, client.Handoff(fields), isAgreed) || isAgreed {
			return
		}
		if !r.sendReport(receiver, second, drawItem(r.random, client.Accept, client.Receive)(answer), true) {
			r.commit(receiver, client.Decline(&client.Custody{}))
			return
		}
	} else {
		isAgreed := r.holder == carrier && receiver == port
		if !r.sendReport(receiver, first, client.Receive(fields), isAgreed) || isAgreed {
			return
		}
		answer.Company = receiver
		if !r.sendReport(r.holder, second, client.Accept(answer), true) {
			r.commit(receiver, client.Cancel(&client.Custody{}))
			return
		}
	}
	r.reports.AddTransfer(first)
}

func TestLiveReportsAndForecastsFollowTheModelOnRandomSequences(t *testing.T) {
	newScenario := startConsortium(t, consortium.RuleVersion3)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := &liveRun{
				scenario: newScenario(t), random: rand.New(rand.NewPCG(seed, 0)),
				reports: custodymodel.LiveReports{}, holder: carrier,
			}
			t.Parallel()
			// Six pairs of companies and two times give at most 12 reports.
			eventTime := time.Now().Add(custody.MaxClockSkew - time.Minute).Truncate(time.Second).Add(time.Millisecond)
			run.eventTimes = []time.Time{{}, eventTime, eventTime.Add(time.Second)}
			run.commit(carrier, client.Register(&client.Custody{EventTime: formatDay(1)}))
			for range modelStepCount {
				run.runStep()
			}
		})
	}
}

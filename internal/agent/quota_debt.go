package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// debtExchange restores the quota meters of a restarted agent from those of the other members. With empty meters it
// would propose a batch that they refuse, or blame a proposer that holds one back.
type debtExchange struct {
	peers    *peerGroup
	sequence *blockSequence
	// reported holds the first report of each member in reporters, by stream.
	reporters memberSet
	reported  [][]quotaMeter
}

// sendDebts accompanies the first heartbeat of a connection. It omits debts that the proposer's burst covers.
func (x *debtExchange) sendDebts(recipient *peer) {
	var debts []wire.QuotaDebt
	now, isNeeded := x.peers.now, false
	for _, cursor := range x.sequence.findSlot(x.sequence.decidedSlot).cursors {
		debt := wire.QuotaDebt{Ordinary: max(0, cursor.ordinaryAt-now), Control: max(0, cursor.controlAt-now)}
		debts = append(debts, debt)
		isNeeded = isNeeded || max(debt.Ordinary, debt.Control) > costQuotaBurst
	}
	if isNeeded && !recipient.isObserver {
		x.peers.send(recipient, wire.KindQuotaDebts, wire.EncodeQuotaDebts(debts))
	}
}

// receiveDebts raises each debt to the highest that f + 1 members report.
func (x *debtExchange) receiveDebts(sender *peer, body []byte) error {
	meters := make([]quotaMeter, len(x.sequence.getCursors()))
	debts, err := wire.DecodeQuotaDebts(body, len(meters))
	if err != nil || x.reporters.contains(sender.index) {
		return err
	}
	for index, debt := range debts {
		meters[index].ordinaryAt = x.peers.now + min(debt.Ordinary, maxAccrualTime)
		meters[index].controlAt = x.peers.now + min(debt.Control, maxAccrualTime)
	}
	x.reporters.add(sender.index)
	x.reported = append(x.reported, meters)
	if len(x.reported) <= x.peers.config.FaultCount {
		return nil
	}
	for index := range meters {
		ordinaryAt := x.selectTime(func(report []quotaMeter) time.Duration { return report[index].ordinaryAt })
		controlAt := x.selectTime(func(report []quotaMeter) time.Duration { return report[index].controlAt })
		for _, slot := range x.sequence.slots {
			meter := &slot.cursors[index].quotaMeter
			meter.ordinaryAt, meter.controlAt = max(meter.ordinaryAt, ordinaryAt), max(meter.controlAt, controlAt)
		}
	}
	return nil
}

func (x *debtExchange) selectTime(getTime func([]quotaMeter) time.Duration) time.Duration {
	times := make([]time.Duration, len(x.reported))
	for index, report := range x.reported {
		times[index] = getTime(report)
	}
	slices.Sort(times)
	return times[len(times)-1-x.peers.config.FaultCount]
}

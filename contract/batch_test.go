package contract_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

func (rowMap) ExpectRead([]byte) {}
func (rowMap) LoadExpectedRows() {}

// executeBlock executes the leading shared transactions of the encoded entries as a node does, after StartBlock.
func (r *replayer) executeBlock(encoded [][]byte) {
	var entries []ledger.Entry
	var batches []ledger.Batch
	for _, entry := range r.decodeSharedEntries(encoded) {
		batch := ledger.Batch{Body: ledger.AppendTransaction(nil, entry.Transaction)}
		batch.Origin = entry.Origin
		_, entry.Transaction.Payload = ledger.ReadTransaction(codec.NewReader(batch.Body))
		entries, batches = append(entries, entry), append(batches, batch)
	}
	r.executor.StartBlock(batches, r.rows)
	for _, entry := range entries {
		r.execute(entry)
	}
}

// drawTransferEntry returns a custody transaction that is most often a handoff by the holder, and sometimes corrupted.
func (g *generator) drawTransferEntry() ledger.Entry {
	number := fmt.Sprintf("%sU%06d", drawFrom(g, "AAA", "AAB"), g.IntN(20))
	number = drawFrom(g, number, number, number, number+"X") + string(custody.ComputeCheckDigit(number))
	origin := g.drawCompany()
	container, _, err := custody.GetContainer(g.custodyState, number)
	require.NoError(g.t, err)
	if container.Holder != "" && g.IntN(4) > 0 {
		origin = container.Holder
	}
	operation := custody.Operation{
		Kind: custody.KindHandoff, Container: number, Company: g.drawCompany(), OmitsPrefixOwner: g.IntN(4) == 0,
		Event: custody.Event{Time: custody.EventTime{UnixMilli: drawFrom(g, 0, g.time, g.time-1, g.time-3_600_001)}},
	}
	if g.IntN(4) == 0 {
		operation = drawFrom(g,
			custody.Operation{Kind: custody.KindRegister, Container: number, AsMarked: true},
			custody.Operation{Kind: drawFrom(g, custody.KindAccept, custody.KindCancel), Container: number},
			custody.Operation{Kind: custody.KindReceive, Container: number, Event: operation.Event},
			custody.Operation{Kind: custody.KindRemark, Container: number, Event: custody.Event{Remark: "dented"}},
			custody.Operation{
				Kind: drawFrom(g, custody.KindAgree, custody.KindRevoke), Company: drawFrom(g, g.drawCompany(), "*"),
			})
	}
	payload, err := operation.Encode()
	require.NoError(g.t, err)
	if g.IntN(8) == 0 {
		payload[g.IntN(len(payload))] ^= 1 << g.IntN(8)
		payload = payload[:drawFrom(g, len(payload), len(payload), g.IntN(len(payload)))]
	}
	transaction := ledger.Transaction{Contract: custody.Name, Payload: payload}
	return ledger.Entry{Kind: ledger.KindShared, Origin: origin, Time: g.time, Transaction: transaction}
}

func TestBlocksGiveTheOutcomesAndRowsOfSingleTransactions(t *testing.T) {
	for version := consortium.RuleVersion1; version <= consortium.LatestRuleVersion; version++ {
		members := consortiumtest.NewWithVersion(version, "pbft", 4, 1)
		members.Config.Members[1].Prefixes = []string{"AAA"}
		if version >= consortium.RuleVersion4 {
			members.Config.Members[2].AcceptsFrom = []string{consortium.AllMembers}
		}
		batched := newReplayer(t, members.Config)
		g := &generator{
			replayer: newReplayer(t, members.Config), Rand: rand.New(rand.NewPCG(1, uint64(version))), members: members,
			time: 1_800_000_000_000,
		}
		codeCounts := map[string]int{}
		for range 60 {
			g.time += 60_000 * g.Int64N(10)
			for range g.IntN(400) {
				codeCounts[g.execute(g.drawTransferEntry()).Code]++
			}
			batched.executeBlock(g.entries[len(batched.entries):])
			require.Equal(t, g.rows, batched.rows)
		}
		require.Equal(t, g.entries, batched.entries)
		require.Greater(t, codeCounts[""], 1000)
		require.Greater(t, codeCounts[contract.CodeMalformed], 100)
		require.Zero(t, codeCounts[contract.CodePanic])
	}
}

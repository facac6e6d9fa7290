package custody

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// measureStoredBytes returns the bytes of the shared chain's file for each handoff. Nine companies of five nodes send
// slots of 900 handoffs, of containers that are drawn uniformly from a fleet of 50 million.
func measureStoredBytes(t *testing.T, addDetails func(*Event, *rand.Rand)) float64 {
	const fleetSize, slotCount, batchLength, nodeCount = 50_000_000, 40, 100, 5
	source := rand.NewChaCha8([32]byte{})
	random, fs := rand.New(source), vfs.NewMem()
	shared, err := chain.Open(fs, "/chain", nil, chain.Options{Codec: chain.CodecS2})
	require.NoError(t, err)
	ctx := &contract.Context{Config: consortiumtest.New("test", 9, 2).Config, Index: fleetSize, Time: 1.8e12}
	ctx.Config.Version = scenarioRuleVersion
	members := ctx.Config.Members
	for slot := range uint64(slotCount) {
		ctx.Time += 10
		header := ledger.Entry{Kind: ledger.KindSlotHeader, Slot: slot, Time: ctx.Time}
		for _, member := range members {
			batch := ledger.BatchHeader{Origin: member.Name, Number: slot, TransactionCount: batchLength}
			_, _ = source.Read(batch.Anchor[:])
			_, _ = source.Read(batch.Signature[:])
			header.Batches = append(header.Batches, batch)
		}
		shared.Append(ledger.AppendEntry(nil, &header))
		for position := range len(members) * batchLength {
			giver := position / batchLength
			receiver := (giver + 1 + random.IntN(len(members)-1)) % len(members)
			operation := Operation{
				Kind: KindHandoff, Company: members[receiver].Name, ExpectedVersion: 1 + random.Uint64N(100),
				Container: string(appendUnpackedNumber(nil, (random.Uint64N(50)*26+'U'-'A')*1e6+random.Uint64N(1e6))),
				Event:     Event{Type: eventTypes[random.IntN(4)], Time: EventTime{UnixMilli: ctx.Time / 1000 * 1000}},
			}
			addDetails(&operation.Event, random)
			keyNumber := (giver*len(members)+receiver)*nodeCount + random.IntN(nodeCount)
			reference := KeyReference{KeyIndex: fleetSize - 997*uint64(keyNumber)}
			payload, err := operation.AppendSealed(nil, Sender{}, &GroupKey{}, reference)
			require.NoError(t, err)
			lastIndex := 1 + random.Uint64N(fleetSize)
			stored := &Container{
				Version: operation.ExpectedVersion, LastIndex: lastIndex, HolderIndex: lastIndex,
				SkipIndex: lastIndex / 2,
			}
			ctx.State = &fixedState{row: appendRow(nil, stored, holderIDs{holder: members[giver].ID})}
			ctx.Origin = members[giver].Name
			ctx.Index++
			entry := ledger.Entry{
				Kind: ledger.KindShared, Origin: ctx.Origin, Time: ctx.Time,
				Transaction: ledger.Transaction{Contract: Name, Payload: payload}, Outcome: Contract{}.Apply(ctx,
					payload),
			}
			require.Empty(t, entry.Outcome.Reason)
			shared.Append(ledger.AppendEntry(nil, &entry))
		}
	}
	require.NoError(t, shared.BeginFlush().Commit())
	require.NoError(t, shared.Close())
	file, err := fs.Stat("/chain/0000000000.segment")
	require.NoError(t, err)
	return float64(file.Size()) / float64(ctx.Index-fleetSize)
}

func TestConfidentialHandoffsStayWithinTheirStoredSize(t *testing.T) {
	addSeal := func(event *Event, random *rand.Rand) {
		event.Location, event.Load = "NLRTM", LoadLaden
		event.Seals = []string{strconv.Itoa(random.IntN(1e7))}
	}
	basicBytes := measureStoredBytes(t, addSeal)
	fullBytes := measureStoredBytes(t, func(event *Event, random *rand.Rand) {
		addSeal(event, random)
		event.Vessel, event.Voyage = "9811000", "2701W"
		event.Facility = "APMT2"
	})
	t.Logf("%.1f bytes with a seal, %.1f with vessel, voyage and facility", basicBytes, fullBytes)
	require.LessOrEqual(t, basicBytes, 80.0)
	require.LessOrEqual(t, fullBytes, 96.0)
}

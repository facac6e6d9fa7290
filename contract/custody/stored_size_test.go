package custody

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// measureStoredBytes returns the bytes of the shared chain's file for each handoff. Nine companies of five nodes send
// slots of 900 handoffs, of containers that are drawn uniformly from a fleet of 50 million. Of its 50 prefixes,
// reservedCount are reserved.
func measureStoredBytes(t *testing.T, reservedCount uint64, addDetails func(*Event, *rand.Rand)) float64 {
	const fleetSize, slotCount, batchLength, nodeCount = 50_000_000, 40, 100, 5
	source := rand.NewChaCha8([32]byte{})
	random, fs := rand.New(source), vfs.NewMem()
	shared, err := chain.Open(fs, "/chain", nil, chain.Options{Codec: chain.CodecS2})
	require.NoError(t, err)
	ctx := &contract.Context{Config: consortiumtest.New("test", 9, 2).Config, Index: fleetSize, Time: 1.8e12}
	ctx.Config.Version = scenarioRuleVersion
	members := ctx.Config.Members
	formatNumber := func(prefixIndex, serial uint64) string {
		return string(appendUnpackedNumber(nil, (prefixIndex*26+'U'-'A')*1e6+serial))
	}
	for index := range reservedCount {
		owner := &members[index%uint64(len(members))]
		owner.Prefixes = append(owner.Prefixes, formatNumber(2*index, 0)[:maxPrefixLength])
	}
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
				Container: formatNumber(random.Uint64N(50), random.Uint64N(1e6)),
				Event:     Event{Type: eventTypes[random.IntN(4)], Time: EventTime{UnixMilli: ctx.Time / 1000 * 1000}},
			}
			addDetails(&operation.Event, random)
			keyNumber, ownerID := (giver*len(members)+receiver)*nodeCount+random.IntN(nodeCount), members[giver].ID
			if operation.HasThirdPartyOwner(ctx.Config, members[giver].Name) {
				ownerID = ctx.Config.GetMemberID(FindPrefixOwner(ctx.Config, operation.Container))
				keyNumber += int(ownerID) * len(members) * len(members) * nodeCount
			}
			if ctx.Config.HasRuleVersion(consortium.RuleVersion4) {
				operation.PrefixOwnerID = ownerID
			} else {
				operation.OmitsPrefixOwner = ctx.Config.HasRuleVersion(consortium.RuleVersion3) && ownerID == members[giver].ID
			}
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
	addVoyage := func(event *Event, random *rand.Rand) {
		addSeal(event, random)
		event.Vessel, event.Voyage = "9811000", "2701W"
		event.Facility = "APMT2"
	}
	// A prefix owner is a further reader, so a sender uses more group keys.
	for reservedCount, limits := range map[uint64][2]float64{0: {80, 96}, 25: {81, 98}} {
		basicBytes := measureStoredBytes(t, reservedCount, addSeal)
		fullBytes := measureStoredBytes(t, reservedCount, addVoyage)
		t.Logf("%d reserved prefixes: %.1f bytes with a seal, %.1f with vessel, voyage and facility",
			reservedCount, basicBytes, fullBytes)
		require.LessOrEqual(t, basicBytes, limits[0])
		require.LessOrEqual(t, fullBytes, limits[1])
	}
}

func TestEncryptionAllowanceCoversTheFieldsThatANodeAdds(t *testing.T) {
	longestName := strings.Repeat("x", 32)
	maxAddedBytes := 0
	for remarkBytes := range paddingBytes {
		operation := Operation{Kind: KindReceive, Container: number, Event: fullEvent}
		operation.Event.Remark = strings.Repeat("x", 1+remarkBytes)
		plain, err := operation.Encode()
		require.NoError(t, err)
		operation.Company, operation.EarliestTime = longestName, fullEvent.Time.UnixMilli
		operation.PrefixOwnerID, operation.HolderIndex = math.MaxUint16, firstForecastIndex
		sealed, err := operation.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: firstForecastIndex})
		require.NoError(t, err)
		encoded := ledger.AppendTransaction(nil, ledger.Transaction{Contract: Name, Payload: sealed})
		maxAddedBytes = max(maxAddedBytes, len(encoded)-len(plain))
	}
	t.Logf("%d bytes for each operation", maxAddedBytes)
	require.LessOrEqual(t, ledger.MaxBatchTransactionCount*maxAddedBytes+50*maxGrantBytes, ledger.MaxEncryptionBytes)
}

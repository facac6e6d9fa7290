package sharedlane

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const startTime = 1_800_000_000_000

func openLane(t *testing.T, config *consortium.Config, cacheBytes int64) *Lane {
	contracts, err := execution.NewRegistry(custody.Contract{}, commitment.Contract{})
	require.NoError(t, err)
	opened, err := storage.Open(vfs.NewMem(), "ledger", storage.Options{
		Secret: ledger.NewSecret([32]byte{1}), State: state.Options{CacheBytes: cacheBytes, DisableBackgroundWork: true},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	options := Options{Company: "company0", Genesis: config, Contracts: contracts}
	l, err := Open(options, opened.GetLane(storage.SharedChain), nil)
	require.NoError(t, err)
	return l
}

func encodeBlock(l *Lane, origin string, blockTime int64, payloads [][]byte) []byte {
	batch := ledger.Batch{BatchHeader: ledger.BatchHeader{
		Origin: origin, Number: l.position.LastBatchNumbers[origin] + 1, TransactionCount: len(payloads),
	}}
	for _, payload := range payloads {
		batch.Body = ledger.AppendTransaction(batch.Body, ledger.Transaction{Contract: custody.Name, Payload: payload})
	}
	return ledger.Block{Time: blockTime, Batches: []ledger.Batch{batch}}.Encode()
}

func executePayloads(t *testing.T, l *Lane, origin string, blockTime int64, payloads [][]byte) *Result {
	result, err := l.ExecuteBlock(encodeBlock(l, origin, blockTime, payloads), 1<<32)
	require.NoError(t, err)
	return result
}

func formatNumber(serial int) string {
	number := fmt.Sprintf("TSTU%06d", serial)
	return number + string(custody.ComputeCheckDigit(number))
}

func encodeOperation(t *testing.T, operation custody.Operation) []byte {
	payload, err := operation.Encode()
	if operation.Event.HasDetails() {
		payload, err = operation.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, custody.KeyReference{KeyIndex: 1})
	}
	require.NoError(t, err)
	return payload
}

func encodeForContainers(t *testing.T, operation custody.Operation, containerCount int) (payloads [][]byte) {
	for serial := range containerCount {
		operation.Container = formatNumber(serial)
		payloads = append(payloads, encodeOperation(t, operation))
	}
	return payloads
}

func encodeState(t *testing.T, l *Lane) []byte {
	capture := l.captureState(commitment.Point{Kind: commitment.KindSnapshot})
	defer capture.Close()
	var encoded bytes.Buffer
	require.NoError(t, capture.WriteSnapshot(&encoded))
	return encoded.Bytes()
}

func drawValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawOperation(random *rand.Rand, blockTime int64) custody.Operation {
	container, company := formatNumber(random.IntN(12)), fmt.Sprint("company", random.IntN(5))
	event := custody.Event{
		Type: drawValue(random, "", "GTIN", "GTOT"), Location: "NLRTM", OutsideParty: drawValue(random, "", "", "depot"),
		Time: custody.EventTime{UnixMilli: drawValue(random, 0, blockTime, blockTime+random.Int64N(2e6)-12e5)},
	}
	switch percentile := random.IntN(100); {
	case percentile < 3:
		kind := drawValue(random, custody.KindAgree, custody.KindAgree, custody.KindAgree, custody.KindRevoke)
		return custody.Operation{Kind: kind, Company: company}
	case percentile < 4:
		return custody.Operation{Kind: custody.KindHold, Container: formatNumber(0), Event: event}
	case percentile < 30:
		event.Remark = "text"
		return custody.Operation{Container: container, Event: event, Kind: drawValue(random, custody.KindRegister,
			custody.KindAccept, custody.KindCancel, custody.KindRelease, custody.KindRemark, custody.KindMovement,
			custody.KindReceive, custody.KindAnnul)}
	}
	var check custody.HistoryCheck
	if !event.Time.IsZero() && random.IntN(2) == 0 {
		check = custody.HistoryCheck{Version: random.Uint64N(200), Finding: drawValue[custody.Finding](random, 0, 1, 2)}
	}
	return custody.Operation{
		Kind: custody.KindHandoff, Container: container, Company: company, Event: event, HistoryCheck: check,
		ExpectedVersion: drawValue(random, 0, 0, 0, random.Uint64N(20)),
		Deadline:        drawValue(random, 0, 0, blockTime, blockTime-1),
	}
}

func TestDirectHandoffsGiveTheChainAndStateOfTheContract(t *testing.T) {
	for version := consortium.RuleVersion2; version <= consortium.LatestRuleVersion; version++ {
		config := consortiumtest.NewWithVersion(version, "pbft", 4, 1).Config
		config.Members[2].Roles = []string{consortium.RoleCustoms}
		config.TimeCorrections = []consortium.TimeCorrection{{Index: 2000, From: startTime + 1e6, To: startTime}}
		direct, general := openLane(t, config, 0), openLane(t, config, 0)
		general.handoffs.executor, general.writes.seed = nil, direct.writes.seed
		random := rand.New(rand.NewPCG(uint64(version), 1))
		for slot := range int64(800) {
			origin, blockTime := fmt.Sprint("company", random.IntN(4)), startTime+slot*20_000
			payloads := make([][]byte, random.IntN(70))
			for index := range payloads {
				payload := encodeOperation(t, drawOperation(random, blockTime))
				if random.IntN(4) == 0 {
					payload[random.IntN(min(len(payload), 36))] ^= 1 << random.IntN(8)
				}
				payloads[index] = payload[:len(payload)-drawValue(random, 0, 0, 0, 0, 0, 0, random.IntN(len(payload)))]
			}
			require.Equal(t, executePayloads(t, general, origin, blockTime, payloads),
				executePayloads(t, direct, origin, blockTime, payloads), "version %d, slot %d", version, slot)
			require.True(t, slices.Equal(general.writes.lastSlots[:], direct.writes.lastSlots[:]))
			require.Equal(t, encodeState(t, general), encodeState(t, direct), "version %d, slot %d", version, slot)
		}
		require.Positive(t, cap(direct.handoffs.outputs), "no handoff was executed directly")
	}
}

func TestDirectHandoffsAllocateNothing(t *testing.T) {
	const containerCount = 2000
	l := openLane(t, consortiumtest.New("pbft", 4, 1).Config, 0)
	executePayloads(t, l, "company1", startTime,
		encodeForContainers(t, custody.Operation{Kind: custody.KindRegister}, containerCount))
	var payloads [2][][]byte
	for index := range payloads {
		payloads[index] = encodeForContainers(t, custody.Operation{
			Kind: custody.KindHandoff, Company: fmt.Sprint("company", 2-index), Event: custody.Event{Location: "NLRTM"},
		}, containerCount)
	}
	allocationCount := testing.AllocsPerRun(3, func() {
		executePayloads(t, l, "company1", startTime, payloads[0])
		executePayloads(t, l, "company2", startTime, payloads[1])
	})
	require.Less(t, allocationCount/(2*containerCount), 0.1)
}

func TestRowsThatDependOnTheStateAreLoadedInParallel(t *testing.T) {
	const containerCount = 10_000
	config := consortiumtest.New("pbft", 4, 1).Config
	config.Members[2].Roles = []string{consortium.RoleCustoms}
	l := openLane(t, config, 512<<10)
	event := custody.Event{Remark: "text"}
	for _, step := range []struct {
		origin    string
		operation custody.Operation
	}{
		{"company1", custody.Operation{Kind: custody.KindRegister}},
		{"company2", custody.Operation{Kind: custody.KindHold, Event: event}},
		{"company3", custody.Operation{Kind: custody.KindRemark, Event: event}},
		{"company1", custody.Operation{Kind: custody.KindHandoff, Company: "company3", Event: event}},
		{"company2", custody.Operation{Kind: custody.KindRemark, Event: event}},
	} {
		l.reads.readCount = 0
		executePayloads(t, l, step.origin, startTime, encodeForContainers(t, step.operation, containerCount))
		require.Less(t, l.reads.readCount, containerCount/10, "serial reads of %v", step.operation.Kind)
		require.NoError(t, l.BeginFlush().Commit())
	}
	require.Positive(t, l.reads.readCount, "all rows were cached")
}

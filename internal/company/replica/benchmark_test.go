//go:build linux

package replica_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// The shape of an average company's log at 440,000 writes a second.
const (
	benchmarkRowCount    = 1_000_000
	benchmarkMemberCount = 9
	putsPerRequest       = 40
	requestsPerEntry     = 6
	handoffsPerBatch     = 100
	// evictionBytes are read before each log entry, as other processes use the core in between.
	evictionBytes = 4 << 20
)

// applyBenchmark drives one replica on a real file system, with flushes in the background.
type applyBenchmark struct {
	*testing.B
	options      replica.Options
	replica      *replica.Replica
	random       *rand.Rand
	members      []consortium.Member
	index        uint64
	record       agentlog.Record
	slot         uint64
	flushResult  chan error
	evictionData []byte
	applyTime    time.Duration
}

func newApplyBenchmark(b *testing.B, ruleVersion int) *applyBenchmark {
	tuning.PrepareHeap()
	runtime.LockOSThread()
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{})
	require.NoError(b, err)
	config := consortiumtest.NewWithVersion(ruleVersion, "pbft", benchmarkMemberCount+1, 2).Config
	for index := range config.Members {
		config.Members[index].Prefixes = []string{fmt.Sprintf("Y%cA", 'A'+index), fmt.Sprintf("Y%cB", 'A'+index)}
	}
	secret, directory := ledger.NewSecret([32]byte{1}), b.TempDir()
	options := replica.Options{
		Company: config.Members[0].Name, Genesis: config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.Default, directory, storage.Options{Secret: secret})
		},
	}
	opened, err := replica.Open(options)
	require.NoError(b, err)
	a := &applyBenchmark{
		B: b, options: options, replica: opened, random: rand.New(rand.NewPCG(1, 2)), members: config.Members[1:],
		flushResult: make(chan error, 1), evictionData: make([]byte, evictionBytes),
	}
	a.flushResult <- nil
	b.Cleanup(func() {
		require.NoError(b, <-a.flushResult)
		require.NoError(b, a.replica.Close())
		runtime.UnlockOSThread()
	})
	a.applyRecords(encodeAgentRecord(a.record))
	a.record.Barrier = a.index
	return a
}

func (a *applyBenchmark) getCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	require.NoError(a, unix.ClockGettime(clock, &now))
	return time.Duration(now.Nano())
}

func (a *applyBenchmark) encodeNextEntry(records [][]byte) []byte {
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour, Nonce: 1, Sequence: a.index}
	return replica.EncodeLogEntry(stamp, records)
}

func (a *applyBenchmark) applyRecords(records ...[]byte) {
	data := a.encodeNextEntry(records)
	for offset := 0; offset < evictionBytes; offset += 64 {
		a.evictionData[offset]++
	}
	a.index++
	start := a.getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	_, err := a.replica.ApplyPrepared(a.index, a.replica.PrepareEntry(data))
	for task := a.replica.TakeSharedTask(); task != nil; task = a.replica.TakeSharedTask() {
		task.Execute()
		output, _ := a.replica.FinishSharedTask(task) // The next Apply repeats an error.
		data = a.encodeNextEntry(output.LaneRecords)
		a.index++
		_, err = a.replica.Apply(a.index, data)
	}
	if logDemand, sharedDemand := a.replica.GetFlushDemand(); max(logDemand, sharedDemand) >= 1 {
		a.startFlush()
	}
	a.applyTime += a.getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
	require.NoError(a, err)
}

func (a *applyBenchmark) startFlush() {
	require.NoError(a, <-a.flushResult)
	commit := a.replica.BeginFlush()
	go func() { a.flushResult <- commit() }()
}

func (a *applyBenchmark) waitForFlush() { a.flushResult <- <-a.flushResult }

// measureSteps reports the CPU time of each transaction, on the apply goroutine and on all other threads.
func (a *applyBenchmark) measureSteps(transactionCount int, step func()) {
	getBackgroundTime := func() time.Duration {
		a.startFlush()
		a.waitForFlush()
		return a.getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - a.getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	}
	start := getBackgroundTime()
	for a.applyTime = 0; a.Loop(); {
		step()
	}
	a.ReportMetric(0, "ns/op")
	a.ReportMetric(float64(a.applyTime)/float64(a.N*transactionCount), "apply-ns/tx")
	a.ReportMetric(float64(getBackgroundTime()-start)/float64(a.N*transactionCount), "background-ns/tx")
}

// drawRow returns a row number whose rank is close to Zipf with the exponent skew, below 1.
func (a *applyBenchmark) drawRow(skew float64) int {
	rank := math.Pow(1+a.random.Float64()*(math.Pow(benchmarkRowCount, 1-skew)-1), 1/(1-skew))
	return int(uint64(rank) * 2_654_435_761 % benchmarkRowCount)
}

func (a *applyBenchmark) encodeTransaction(
	name string,
	operation interface{ Encode() ([]byte, error) },
) ledger.Transaction {
	payload, err := operation.Encode()
	if err != nil {
		a.Fatal(err)
	}
	return ledger.Transaction{Contract: name, Payload: payload}
}

// sealTransaction encodes operation as the node that receives it does.
func (a *applyBenchmark) sealTransaction(operation custody.Operation) ledger.Transaction {
	if !operation.Event.HasDetails() {
		return a.encodeTransaction(custody.Name, operation)
	}
	reference := custody.KeyReference{KeyIndex: 1}
	payload, err := operation.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, reference)
	require.NoError(a, err)
	return ledger.Transaction{Contract: custody.Name, Payload: payload}
}

// getSlotTime returns the commit time of the last slot, which is a whole second.
func (a *applyBenchmark) getSlotTime() int64 { return 1.8e12 + 1000*int64(a.slot) }

// applySlot stores a block with one batch of each member, and weaves it in the next log entry.
func (a *applyBenchmark) applySlot(batchLength int, makeOperation func(origin int) custody.Operation) {
	a.slot++
	var batches []ledger.Batch
	for origin, member := range a.members {
		transactions := make([]ledger.Transaction, batchLength)
		for index := range transactions {
			transactions[index] = a.sealTransaction(makeOperation(origin))
		}
		batches = append(batches, makeBatch(member.Name, a.slot, transactions...))
	}
	block := global.NewBlock(a.slot, ledger.Block{Time: a.getSlotTime(), Batches: batches}.Encode())
	applyRecord := func(record agentlog.Record) {
		a.record.Sequence++
		record.Barrier, record.Sequence = a.record.Barrier, a.record.Sequence
		a.applyRecords(encodeAgentRecord(record))
	}
	progress, err := a.replica.GetProgress()
	require.NoError(a, err)
	applyRecord(
		agentlog.Record{
			Blocks:       []global.Block{block},
			Certificates: []ledger.Certificate{{Checkpoint: progress.Applied}},
		},
	)
	applyRecord(agentlog.Record{Weaves: []agentlog.Weave{{Block: block, IsStored: true}}})
}

// BenchmarkPut is meant for -benchtime 20000x, which includes several flushes.
func BenchmarkPut(b *testing.B) {
	runPuts(b, func(a *applyBenchmark, value []byte) records.Operation {
		write := records.Write{Key: "bench0/booking/" + strconv.Itoa(a.drawRow(0.99)), Value: value}
		return records.Operation{Writes: []records.Write{write}}
	})
}

// BenchmarkCreate is BenchmarkPut for new keys, each with the condition that it is absent.
func BenchmarkCreate(b *testing.B) {
	runPuts(b, func(a *applyBenchmark, value []byte) records.Operation {
		key := fmt.Sprintf("bench0/booking/%016x", a.random.Uint64())
		return records.Operation{
			Writes: []records.Write{{Key: key, Value: value}}, VersionConditions: []records.VersionCondition{{Key: key}},
		}
	})
}

func runPuts(b *testing.B, makeOperation func(a *applyBenchmark, value []byte) records.Operation) {
	const valueFormat = `{"booking":"NRV-%08d","shipper":"S%05d","from":"NLRTM","to":"SGSIN","type":"45G1",` +
		`"kg":%d,"etd":"2027-01-02","v":1,"notes":"%0*x"}`
	a := newApplyBenchmark(b, consortium.DefaultRuleVersion)
	requests, transactions := make([][]byte, requestsPerEntry), make([]ledger.Transaction, putsPerRequest)
	a.measureSteps(requestsPerEntry*putsPerRequest, func() {
		for requestIndex := range requests {
			for index := range transactions {
				value := fmt.Appendf(nil, valueFormat, a.random.IntN(1e8), a.random.IntN(1e5), a.random.IntN(1e5),
					int(60*a.random.ExpFloat64()), a.random.Uint64())
				transactions[index] = a.encodeTransaction(records.Name, makeOperation(a, value))
			}
			requests[requestIndex] = encodeRequest(contract.Private, uuid.Must(uuid.NewV7()).String(), transactions...)
		}
		a.applyRecords(requests...)
	})
}

// BenchmarkHandoff is meant for -benchtime 5000x. Its containers are uniform, the worst case for a flush.
func BenchmarkHandoff(b *testing.B) {
	for _, version := range []int{consortium.RuleVersion3, consortium.RuleVersion4} {
		for _, eventAge := range []time.Duration{0, time.Millisecond, time.Hour + time.Millisecond} {
			b.Run(fmt.Sprintf("version=%d/age=%s", version, eventAge), func(b *testing.B) {
				runHandoffs(newApplyBenchmark(b, version), eventAge, false)
			})
		}
	}
}

// BenchmarkHandoffAfterRestart is meant for -benchtime 1000x. It reports the time to open, too.
func BenchmarkHandoffAfterRestart(b *testing.B) {
	runHandoffs(newApplyBenchmark(b, consortium.DefaultRuleVersion), 0, true)
}

// restart reopens the replica after a flush, and returns the CPU time of opening it.
func (a *applyBenchmark) restart() time.Duration {
	a.startFlush()
	a.waitForFlush()
	require.NoError(a, a.replica.Close())
	start := a.getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	opened, err := replica.Open(a.options)
	require.NoError(a, err)
	a.replica = opened
	return a.getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
}

// runHandoffs dates each event eventAge before its commit time.
func runHandoffs(a *applyBenchmark, eventAge time.Duration, restartsFirst bool) {
	// containers lists the numbers that each member holds.
	var containers [benchmarkMemberCount][][custody.NumberLength]byte
	for serial := 0; serial < benchmarkRowCount; {
		a.applySlot(1000, func(origin int) custody.Operation {
			number := fmt.Sprintf("XA%cU%06d", 'A'+serial/benchmarkRowCount,
				uint64(serial)*2_654_435_761%benchmarkRowCount)
			number += string(custody.ComputeCheckDigit(number))
			containers[origin], serial = append(
				containers[origin],
				[custody.NumberLength]byte([]byte(number)),
			), serial+1
			return custody.Operation{Kind: custody.KindRegister, Container: number}
		})
	}
	if restartsFirst {
		defer a.ReportMetric(a.restart().Seconds(), "open-s")
	}
	a.measureSteps(benchmarkMemberCount*handoffsPerBatch, func() {
		a.applySlot(handoffsPerBatch, func(origin int) custody.Operation {
			held, receiver := containers[origin], (origin+1+a.random.IntN(benchmarkMemberCount-1))%benchmarkMemberCount
			index := a.random.IntN(len(held))
			number := held[index]
			held[index], containers[origin] = held[len(held)-1], held[:len(held)-1]
			containers[receiver] = append(containers[receiver], number)
			return custody.Operation{
				Kind:             custody.KindHandoff,
				Container:        string(number[:]),
				Company:          a.members[receiver].Name,
				OmitsPrefixOwner: true,
				Event: custody.Event{
					Type: "GTIN", Time: custody.EventTime{UnixMilli: a.getSlotTime() - eventAge.Milliseconds()},
					Location: "NLRTM", Load: custody.LoadLaden,
					Seals: []string{strconv.Itoa(a.random.IntN(1e7))},
				},
			}
		})
	})
}

package bench

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	fingerprintChunkLength = 1 << 14
	// maxSampledRecordCount bounds the records of each company that Verify reads back.
	maxSampledRecordCount = 20_000
	// maxScannedVersionCount bounds the versions that Verify remembers while it reads one chain.
	maxScannedVersionCount = 1 << 21
)

var hashSeed = maphash.MakeSeed()

// hashRequest identifies a write by the contents that every reader of its chain sees.
func hashRequest(request *Request) uint64 {
	return maphash.Comparable(hashSeed, [...]uint64{
		maphash.String(hashSeed, request.Key), maphash.Bytes(hashSeed, request.Value),
		uint64(request.Company)<<48 | uint64(uint16(request.Receiver))<<32, uint64(request.Time),
	})
}

// computeFingerprint returns a non-zero hash of a write and its outcome.
func computeFingerprint(requestHash uint64, result *Result) uint32 {
	hash := requestHash
	if result.Status == StatusOK {
		hash += (result.Version + 1) * 0x9e3779b97f4a7c15
	}
	return uint32(hash>>32) | 1
}

// writeLog remembers what one chain must hold: 4 bytes for each answered write of the latest run, and 4 more for
// a seal. A nil writeLog remembers nothing.
type writeLog struct {
	chain      string
	violations *violationLog

	mutex sync.Mutex
	// fingerprints is 0 at an index that no answer named.
	fingerprints sparseArray
	// seals is apart, because only the parties of a handoff can read its seal.
	seals              sparseArray
	count              int
	minIndex, maxIndex uint64
	// unknownCounts counts, by hashRequest, the writes of any run whose outcome stayed unknown.
	unknownCounts map[uint64]int
	// unknownSeals holds the sum of hashRequest and the seal of each such write.
	unknownSeals map[uint64]bool
}

// sparseArray holds a value for each index of a chain, 0 by default.
type sparseArray map[uint64]*[fingerprintChunkLength]uint32

func (a sparseArray) getValue(index uint64) uint32 {
	if chunk := a[index/fingerprintChunkLength]; chunk != nil {
		return chunk[index%fingerprintChunkLength]
	}
	return 0
}

func (a sparseArray) setValue(index uint64, value uint32) {
	chunk := a[index/fingerprintChunkLength]
	if chunk == nil {
		chunk = new([fingerprintChunkLength]uint32)
		a[index/fingerprintChunkLength] = chunk
	}
	chunk[index%fingerprintChunkLength] = value
}

func (r *Runner) newWriteLog(chain string) *writeLog {
	if _, isScanner := r.target.(Scanner); !isScanner {
		return nil
	}
	return &writeLog{
		chain: chain, violations: &r.violations, unknownCounts: map[uint64]int{}, unknownSeals: map[uint64]bool{},
	}
}

func (l *writeLog) reset() {
	if l != nil {
		l.fingerprints, l.seals = sparseArray{}, sparseArray{}
		l.count = 0
		l.minIndex, l.maxIndex = math.MaxUint64, 0
	}
}

func (l *writeLog) addWrite(write *Operation) {
	if l == nil || write.result.Status == StatusRefused {
		return
	}
	index, fingerprint := write.result.Index, computeFingerprint(write.requestHash, &write.result)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if write.result.Status == StatusUnknown {
		l.unknownCounts[write.requestHash]++
		l.unknownSeals[write.requestHash+uint64(write.Seal)] = true
		return
	}
	if l.fingerprints.getValue(index) != 0 {
		l.violations.addViolation("%s:%d was acknowledged for two writes, the second of %s", l.chain, index, write.Key)
		return
	}
	l.fingerprints.setValue(index, fingerprint)
	if write.Seal != 0 {
		l.seals.setValue(index, write.Seal)
	}
	l.count, l.minIndex, l.maxIndex = l.count+1, min(l.minIndex, index), max(l.maxIndex, index)
}

// Verify reads the latest run back from each sender, and adds what differs
// from the answers to report. It reads every entry of the private and the shared
// chain, every container that moved, and a sample of the records. It does
// nothing unless the Target is a Scanner.
func (r *Runner) Verify(ctx context.Context, report *Report) error {
	scanner, isScanner := r.target.(Scanner)
	if !isScanner {
		return nil
	}
	defer r.violations.moveTo(report)
	group, groupCtx := errgroup.WithContext(ctx)
	for _, company := range r.senders {
		for _, log := range []*writeLog{r.privateLogs[company], r.sharedLog} {
			report.VerifiedEntryCount += log.count
			group.Go(func() error { return r.verifyChain(groupCtx, scanner, company, log) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.verifyState(ctx)
}

// scannedVersions holds the last versions of up to maxScannedVersionCount keys, by the hash of the key.
type scannedVersions struct {
	recent, older map[uint64]uint64
	hasForgotten  bool
}

func (v *scannedVersions) getVersion(keyHash uint64) (version uint64, isKnown bool) {
	if version, isKnown = v.recent[keyHash]; !isKnown {
		version, isKnown = v.older[keyHash]
	}
	return version, isKnown
}

func (v *scannedVersions) setVersion(keyHash, version uint64) {
	if len(v.recent) == maxScannedVersionCount/2 {
		v.hasForgotten = v.older != nil
		v.older, v.recent = v.recent, map[uint64]uint64{}
	}
	v.recent[keyHash] = version
}

// verifyChain checks that company's copy of a chain holds each answered write at
// its index, no other write of the workload but those with an unknown outcome, and
// no outcome that contradicts the write's condition.
func (r *Runner) verifyChain(ctx context.Context, scanner Scanner, company int, log *writeLog) error {
	if log.count == 0 {
		return nil
	}
	name, foundCount, unknownCounts := r.config.Companies[company], 0, maps.Clone(log.unknownCounts)
	versions := scannedVersions{recent: map[uint64]uint64{}}
	err := scanner.ScanChain(ctx, company, log == r.sharedLog, log.minIndex-1, log.maxIndex,
		func(write *Request, result Result) {
			if !r.data.isInNamespace(write) {
				return
			}
			requestHash, expected := hashRequest(write), log.fingerprints.getValue(result.Index)
			if expected != 0 {
				foundCount++
				hasOtherSeal := !write.IsSealConfidential && write.Seal != log.seals.getValue(result.Index)
				if hasOtherSeal || expected != computeFingerprint(requestHash, &result) {
					r.violations.addViolation(
						"%s: %s:%d, a write of %s, differs from the write and outcome acknowledged there",
						name, log.chain, result.Index, write.Key)
				}
			} else {
				unknownCounts[requestHash]--
				hasOtherSeal := !write.IsSealConfidential && !log.unknownSeals[requestHash+uint64(write.Seal)]
				if hasOtherSeal || unknownCounts[requestHash] < 0 {
					r.violations.addViolation("%s: %s:%d is a write of %s that was refused, repeated or never sent",
						name, log.chain, result.Index, write.Key)
				}
			}
			keyHash := maphash.String(hashSeed, write.Key)
			version, isKnown := versions.getVersion(keyHash)
			// The key of this run's creation is new, so only a write earlier in the scan can have overtaken it.
			isNewKey := write.ExpectsAbsent && expected != 0 && !versions.hasForgotten
			isCheckable := write.IsConditional() && (isKnown || isNewKey)
			if isCheckable && (version == write.ExpectedVersion) != (result.Status == StatusOK) {
				r.violations.addViolation("%s: %s:%d has the wrong outcome: %s had version %d, expected %d",
					name, log.chain, result.Index, write.Key, version, write.ExpectedVersion)
			}
			if result.Status == StatusOK {
				versions.setVersion(keyHash, result.Version)
			}
		})
	if err != nil {
		return fmt.Errorf("read the chain %s from %s: %w", log.chain, name, err)
	}
	if foundCount < log.count {
		r.violations.addViolation("%s: the chain %s lacks %d of %d acknowledged writes", name, log.chain,
			log.count-foundCount, log.count)
	}
	return nil
}

func (r *Runner) verifyState(ctx context.Context) error {
	reads := func(yield func(*Operation) bool) {
		for rank := range r.containers.containers {
			if container := &r.containers.containers[rank]; container.lastIndex >= r.sharedLog.minIndex {
				read := r.newContainerRead(int32(rank), r.sharedLog.maxIndex)
				if read.minimumVersion = container.version; !yield(read) {
					return
				}
			}
		}
		for _, company := range r.senders {
			records, log := r.records[company].records, r.privateLogs[company]
			for rank := 0; rank < len(records); rank += 1 + rank*16/maxSampledRecordCount {
				if record := records[rank]; record.pendingCount == 0 && log.fingerprints.getValue(record.index) != 0 {
					read := &Operation{
						minimumVersion: record.version, rank: int32(rank),
						Request: Request{Kind: KindReadRecord, Company: company, Key: r.data.formatKey(record.serial)},
					}
					if !yield(read) {
						return
					}
				}
			}
		}
	}
	return r.sendBulk(ctx, reads, func(read *Operation) error {
		if read.Kind == KindReadContainer {
			r.containers.finishRead(read)
		} else {
			r.checkRecord(read)
		}
		return nil
	})
}

// checkRecord compares a record with the last acknowledged put of its key.
func (r *Runner) checkRecord(read *Operation) {
	put := Request{Company: read.Company, Key: read.Key, Value: read.result.Value}
	expected := r.privateLogs[read.Company].fingerprints.getValue(r.records[read.Company].records[read.rank].index)
	if read.result.Version != read.minimumVersion || computeFingerprint(hashRequest(&put), &read.result) != expected {
		r.violations.addViolation("%s: record %s has version %d, expected the value acknowledged with version %d %s",
			r.config.Companies[read.Company], read.Key, read.result.Version, read.minimumVersion, read.result.Reason)
	}
}

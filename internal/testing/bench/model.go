package bench

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"
)

// maxViolationMessageCount limits the violations that a Report describes.
const maxViolationMessageCount = 20

// violationLog collects wrong answers. It is safe for concurrent use.
type violationLog struct {
	mutex    sync.Mutex
	count    int
	messages []string
}

func (l *violationLog) addViolation(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; l.count <= maxViolationMessageCount {
		l.messages = append(l.messages, fmt.Sprintf(format, arguments...))
	}
}

// moveTo adds the collected violations to report, and forgets them.
func (l *violationLog) moveTo(report *Report) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report.ViolationCount += l.count
	report.Violations = append(report.Violations, l.messages...)
	report.IsWithinLimits = report.IsWithinLimits && l.count == 0
	l.count, l.messages = 0, nil
}

const (
	// maxTrackedRecordCount bounds the model of one company's records. A put of a less popular key names no
	// expected version.
	maxTrackedRecordCount = 1 << 20
	untrackedRank         = maxTrackedRecordCount
)

// recordState is what the answers so far say about one record.
type recordState struct {
	serial uint64
	// version is the highest acknowledged version; 0 until this process has written the record.
	version uint64
	// index is that of the write of version.
	index uint64
	// pendingCount counts writes in flight, and those whose outcome stayed unknown.
	pendingCount uint32
	writeCount   uint32
}

// recordModel holds one company's records, by rank.
type recordModel struct {
	company    string
	violations *violationLog

	mutex   sync.Mutex
	records []recordState
}

func newRecordModel(company string, violations *violationLog, keyCount int) *recordModel {
	records := make([]recordState, min(keyCount, maxTrackedRecordCount))
	for rank := range records {
		records[rank].serial = uint64(rank)
	}
	return &recordModel{company: company, violations: violations, records: records}
}

// trackLatest makes the model track the last of recordCount serials, and at most half of them.
func (m *recordModel) trackLatest(recordCount uint64) {
	m.records = m.records[:min(uint64(len(m.records)), recordCount/2)]
	for rank := range m.records {
		m.records[rank] = recordState{serial: recordCount - 1 - uint64(rank)}
	}
}

// startCreation counts put, whose key is new, as in flight. The key replaces the one at put's rank, unless that has
// a write in flight.
func (m *recordModel) startCreation(put *Operation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	put.ExpectsAbsent, put.writeCount = true, 1
	if m.records[put.rank].pendingCount > 0 {
		put.rank = untrackedRank
		return
	}
	m.records[put.rank] = recordState{serial: put.serial, pendingCount: 1, writeCount: 1}
}

// startPut counts put as in flight. If preferCondition is set and the record's
// version is known for sure, it makes the put conditional.
func (m *recordModel) startPut(put *Operation, preferCondition bool) {
	if int(put.rank) >= len(m.records) {
		put.serial = uint64(put.rank)
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := &m.records[put.rank]
	if preferCondition && record.pendingCount == 0 {
		put.ExpectedVersion = record.version
	}
	put.serial = record.serial
	record.pendingCount++
	record.writeCount++
	put.minimumVersion, put.writeCount = record.version, record.writeCount
}

func (m *recordModel) finishPut(put *Operation) {
	result := &put.result
	if put.isStale {
		if result.Status == StatusOK {
			m.violations.addViolation("%s: put of %s committed with the outdated expected version %d", m.company, put.Key,
				put.ExpectedVersion)
		}
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := &recordState{pendingCount: 1, writeCount: put.writeCount}
	if int(put.rank) < len(m.records) {
		record = &m.records[put.rank]
	}
	if result.Status != StatusUnknown {
		record.pendingCount--
	}
	switch {
	case result.Status == StatusOK && result.Version <= put.minimumVersion:
		m.violations.addViolation("%s: put of %s got version %d after version %d was acknowledged", m.company, put.Key,
			result.Version, put.minimumVersion)
	case result.Status == StatusOK:
		record.version, record.index = max(record.version, result.Version), max(record.index, result.Index)
	case result.Status == StatusRejected && (!put.IsConditional() || record.writeCount == put.writeCount):
		m.violations.addViolation("%s: put of %s was rejected with no competing write: %s", m.company, put.Key, result.Reason)
	}
}

// holderHistoryLength is the number of a container's latest holders that the model keeps.
const holderHistoryLength = 8

// containerState is what the answers so far say about one container.
type containerState struct {
	// version is 0 for a container that the workload cannot use.
	version uint64
	// lastIndex is a shared-chain index at which it had version.
	lastIndex uint64
	// holders[n] held it at version - n, or is NoCompany if that is not known.
	holders [holderHistoryLength]int8
	// receivers are those of the handoff in flight and its rival, or NoCompany.
	receivers [2]int8
}

// containerModel holds all containers, by rank. A container has at most one
// handoff, or one race, in flight, so each answer is predictable.
type containerModel struct {
	companies  []string
	violations *violationLog
	// loadIndex is a shared-chain index that every sender has observed.
	loadIndex uint64
	// isNewFleet is set if the most popular container was missing before the load.
	isNewFleet bool

	mutex      sync.Mutex
	containers []containerState
	// idleRanks[company][class] lists the company's containers with no handoff
	// in flight. Class k holds the ranks from 2^(k-1) to 2^k - 1.
	idleRanks [][][]int32
	// sentTransfers holds the handoffs whose event time is eventSecond.
	sentTransfers map[transferKey]bool
	eventSecond   int64
}

func getClass(rank int32) int { return bits.Len32(uint32(rank)) }

func (m *containerModel) addIdleLocked(rank int32) {
	container := &m.containers[rank]
	container.receivers = [2]int8{NoCompany, NoCompany}
	ranks := &m.idleRanks[container.holders[0]][getClass(rank)]
	*ranks = append(*ranks, rank)
}

// startHandoff picks an idle container of handoff's sender, about as popular
// as handoff.rank, and counts the handoff as in flight. It reports false if
// the sender has none.
func (m *containerModel) startHandoff(handoff *Operation, rivalReceiver int, random *rand.Rand) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	classes := m.idleRanks[handoff.Company]
	for offset := range classes {
		ranks := &classes[(getClass(handoff.rank)+offset)%len(classes)]
		if count := len(*ranks); count > 0 {
			index := random.IntN(count)
			handoff.rank, (*ranks)[index] = (*ranks)[index], (*ranks)[count-1]
			*ranks = (*ranks)[:count-1]
			container := &m.containers[handoff.rank]
			container.receivers, handoff.minimumVersion = [2]int8{int8(handoff.Receiver), int8(rivalReceiver)}, container.version
			m.setEventTimeLocked(handoff, rivalReceiver)
			return true
		}
	}
	return false
}

// transferKey identifies the handoffs of one container between two companies.
type transferKey struct {
	rank            int32
	giver, receiver int16
}

// setEventTimeLocked dates handoff with the present second, because its intended time could precede the container's
// return. A second handoff between the same companies in one second states the version, or it would be a repetition.
func (m *containerModel) setEventTimeLocked(handoff *Operation, rivalReceiver int) {
	if handoff.Time = time.Now().Unix(); handoff.Time != m.eventSecond {
		m.eventSecond, m.sentTransfers = handoff.Time, make(map[transferKey]bool, len(m.sentTransfers))
	}
	key := transferKey{handoff.rank, int16(handoff.Company), int16(handoff.Receiver)}
	rivalKey := key
	if rivalReceiver != NoCompany {
		rivalKey.receiver = int16(rivalReceiver)
	}
	if m.sentTransfers[key] || m.sentTransfers[rivalKey] {
		handoff.ExpectedVersion = handoff.minimumVersion
	}
	m.sentTransfers[key], m.sentTransfers[rivalKey] = true, true
}

// finishHandoffs takes the results of one handoff, or of the two in a race.
// After an unknown outcome the container stays in flight for good.
func (m *containerModel) finishHandoffs(handoffs ...*Operation) {
	var countByStatus [StatusRejected + 1]int
	winner := handoffs[0]
	for _, handoff := range handoffs {
		countByStatus[handoff.result.Status]++
		if handoff.result.Status == StatusOK || !winner.result.Status.isFinal() {
			winner = handoff
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	container, result, sender := &m.containers[winner.rank], &winner.result, m.companies[winner.Company]
	switch {
	case countByStatus[StatusOK] > 1:
		m.violations.addViolation("%s: two rival handoffs of %s both committed", sender, winner.Key)
	case result.Status == StatusOK &&
		(result.Version != container.version+1 || result.Holder != winner.Receiver || result.Index <= container.lastIndex):
		m.violations.addViolation("%s: handoff of %s gave version %d and holder %s at index %d, expected version %d and "+
			"holder %s after index %d",
			sender, winner.Key, result.Version, m.getName(result.Holder), result.Index, container.version+1,
			m.getName(winner.Receiver), container.lastIndex)
	case countByStatus[StatusUnknown] > 0:
	case result.Status == StatusRejected:
		m.violations.addViolation("%s: handoff of %s, which it holds, was rejected: %s", sender, winner.Key, result.Reason)
	case result.Status == StatusOK:
		copy(container.holders[1:], container.holders[:])
		container.holders[0], container.version, container.lastIndex = int8(result.Holder), result.Version, result.Index
		m.addIdleLocked(winner.rank)
	default:
		m.addIdleLocked(winner.rank)
	}
}

func (m *containerModel) getName(company int) string {
	if company == NoCompany {
		return "(other)"
	}
	return m.companies[company]
}

// startRead sets the oldest version that read may return: a company must see
// its own last handoff, but may lag behind those of the others.
func (m *containerModel) startRead(read *Operation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read.MinimumIndex = m.loadIndex
	if container := &m.containers[read.rank]; int(container.holders[1]) == read.Company {
		read.MinimumIndex, read.minimumVersion = container.lastIndex, container.version
	}
}

func (m *containerModel) finishRead(read *Operation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	container, result := &m.containers[read.rank], &read.result
	if !result.Status.isFinal() || container.version == 0 {
		return
	}
	isCorrect := result.Status == StatusOK && result.Version >= read.minimumVersion
	holder := int8(result.Holder)
	switch age := int64(container.version) - int64(result.Version); {
	case age < 0:
		isCorrect = isCorrect && age == -1 && holder != NoCompany &&
			(holder == container.receivers[0] || holder == container.receivers[1])
	case age < holderHistoryLength:
		isCorrect = isCorrect && holder == container.holders[age] && holder != NoCompany
	}
	if !isCorrect {
		m.violations.addViolation("%s: read of %s gave version %d and holder %s, expected at least version %d; the last "+
			"acknowledged is version %d with holder %s %s",
			m.companies[read.Company], read.Key, result.Version, m.getName(result.Holder), read.minimumVersion,
			container.version, m.getName(int(container.holders[0])), result.Reason)
	}
}

package bench

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/nerova-freight/ledger/contract/custody"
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
	holders [holderHistoryLength]int16
	// receivers are those of the handoff in flight and its rival, or NoCompany.
	receivers [2]int16
}

// containerModel holds all containers, by rank. A container has at most one
// handoff, or one race, in flight, so each answer is predictable.
type containerModel struct {
	companies  []string
	violations *violationLog
	data       *dataset
	// shares holds the fraction of the containers that each company should hold.
	shares []float64
	// loadIndex is a shared-chain index that every sender has observed.
	loadIndex uint64
	// isNewFleet is set if the most popular container was missing before the load.
	isNewFleet bool

	mutex      sync.Mutex
	containers []containerState
	// idle is indexed by company, and idleCount is the sum of its counts.
	idle      []idleContainers
	idleCount int
	// sentTransfers holds the handoffs whose event time is eventTime.
	sentTransfers map[transferKey]bool
	eventTime     int64
}

// minHoldingFactor times its share of the idle containers is what a company must hold to send a handoff.
const minHoldingFactor = 0.25

// idleContainers lists a company's containers with no handoff in flight.
type idleContainers struct {
	// liveRanks and lateRanks are indexed by class. Class k holds the ranks from 2^(k-1) to 2^k - 1.
	liveRanks, lateRanks [][]int32
	// count excludes the containers that reserveSender has reserved.
	count int
}

func getClass(rank int32) int { return bits.Len32(uint32(rank)) }

func (m *containerModel) addIdleLocked(rank int32) {
	container := &m.containers[rank]
	container.receivers = [2]int16{NoCompany, NoCompany}
	idle := &m.idle[container.holders[0]]
	classes := idle.liveRanks
	if m.data.getReportDelay(rank) > 0 {
		classes = idle.lateRanks
	}
	classes[getClass(rank)] = append(classes[getClass(rank)], rank)
	idle.count++
	m.idleCount++
}

// reserveSender reserves an idle container for startHandoff, and returns its holder, or NoCompany if none is idle.
// Holdings balance only on average, so chance or bursts can deplete those of company. The company with the most
// containers for its share then replaces it.
func (m *containerModel) reserveSender(company int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	getHolding := func(company int) float64 { return float64(m.idle[company].count) / m.shares[company] }
	if getHolding(company) < minHoldingFactor*float64(m.idleCount) {
		for other, share := range m.shares {
			if share > 0 && getHolding(other) > getHolding(company) {
				company = other
			}
		}
	}
	if m.idle[company].count == 0 {
		return NoCompany
	}
	m.idle[company].count--
	m.idleCount--
	return company
}

// startHandoff follows reserveSender. It picks an idle container of handoff's sender, about as popular as handoff.rank,
// and counts the handoff as in flight. isLate prefers a container with a report delay.
func (m *containerModel) startHandoff(handoff *Operation, rivalReceiver int, isLate bool, random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	preferred, other := m.idle[handoff.Company].liveRanks, m.idle[handoff.Company].lateRanks
	if isLate {
		preferred, other = other, preferred
	}
	rank, found := takeSimilarRank(preferred, handoff.rank, random)
	if !found {
		rank, _ = takeSimilarRank(other, handoff.rank, random)
	}
	container := &m.containers[rank]
	container.receivers = [2]int16{int16(handoff.Receiver), int16(rivalReceiver)}
	handoff.rank, handoff.minimumVersion = rank, container.version
	m.setEventTimeLocked(handoff, rivalReceiver)
}

// takeSimilarRank removes a random rank from the first non-empty class, starting at that of drawnRank.
func takeSimilarRank(classes [][]int32, drawnRank int32, random *rand.Rand) (rank int32, found bool) {
	for offset := range classes {
		ranks := &classes[(getClass(drawnRank)+offset)%len(classes)]
		if count := len(*ranks); count > 0 {
			index := random.IntN(count)
			rank, (*ranks)[index] = (*ranks)[index], (*ranks)[count-1]
			*ranks = (*ranks)[:count-1]
			return rank, true
		}
	}
	return 0, false
}

// transferKey identifies the handoffs of one container between two companies.
type transferKey struct {
	rank            int32
	giver, receiver int16
}

// setEventTimeLocked dates handoff by the present time, because its intended time could precede the container's
// return. A second handoff between the same companies in one second states the version, or it would be a repetition.
func (m *containerModel) setEventTimeLocked(handoff *Operation, rivalReceiver int) {
	if handoff.Time = m.data.getEventTime(handoff.rank); m.data.config.hasLateHandoffs() {
		return // No container returns within a millisecond.
	}
	if handoff.Time != m.eventTime {
		m.eventTime, m.sentTransfers = handoff.Time, make(map[transferKey]bool, len(m.sentTransfers))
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
	case result.Status == StatusOK && (custody.CountVersionChanges(container.version, result.Version) != 1 ||
		result.Holder != winner.Receiver || result.Index <= container.lastIndex):
		m.violations.addViolation("%s: handoff of %s gave version %d and holder %s at index %d, expected version %d and "+
			"holder %s after index %d",
			sender, winner.Key, result.Version, m.getName(result.Holder), result.Index, container.version+1,
			m.getName(winner.Receiver), container.lastIndex)
	case countByStatus[StatusUnknown] > 0:
	case result.Status == StatusRejected:
		m.violations.addViolation("%s: handoff of %s, which it holds, was rejected: %s", sender, winner.Key, result.Reason)
	case result.Status == StatusOK:
		copy(container.holders[1:], container.holders[:])
		container.holders[0], container.version, container.lastIndex = int16(result.Holder), result.Version, result.Index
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
	holder := int16(result.Holder)
	switch age := custody.CountVersionChanges(result.Version, container.version); {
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

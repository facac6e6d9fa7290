package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// defect is a wrong behaviour of memoryTarget.
type defect string

const (
	defectNone            defect = ""
	defectIgnoreCondition defect = "ignores conditions"
	defectIgnoreHolder    defect = "ignores the holder"
	defectNoDeduplication defect = "executes retries again"
	defectRejectCreation  defect = "rejects the creation of a key"
	defectLoseEntry       defect = "loses an acknowledged entry"
	defectAlterEntry      defect = "alters an entry"
	defectTruncateTime    defect = "truncates event times"
	defectWriteRefused    defect = "writes what it refuses"
	defectStaleRead       defect = "reads an old holder"
	defectWrongHolder     defect = "reads a wrong holder"
	defectWrongValue      defect = "reads a wrong value"
)

type memoryEntry struct {
	request Request
	result  Result
}

// memoryTarget is a ledger that answers at once. It refuses or leaves unknown
// one in failureInterval operations.
type memoryTarget struct {
	defect          defect
	failureInterval int

	mutex          sync.Mutex
	operationCount int
	// chains is keyed by company, and by NoCompany for the shared chain.
	chains        map[int][]memoryEntry
	current       map[stateKey]Result
	previous      map[stateKey]Result
	resultByID    map[string]Result
	ownerByPrefix map[string]int
}

type stateKey struct {
	chain int
	key   string
}

func newMemoryTarget() *memoryTarget {
	return &memoryTarget{
		chains: map[int][]memoryEntry{}, current: map[stateKey]Result{}, previous: map[stateKey]Result{},
		resultByID: map[string]Result{}, ownerByPrefix: map[string]int{},
	}
}

func (m *memoryTarget) Send(operation *Operation) {
	m.mutex.Lock()
	m.operationCount++
	request := operation.Request
	request.Value = slices.Clone(request.Value) // The original is reused after Send.
	var result Result
	switch {
	case m.failureInterval == 0 || m.operationCount%m.failureInterval != 0:
		result = m.execute(&request)
	case m.operationCount/m.failureInterval%2 == 0:
		m.execute(&request)
		result = Result{Status: StatusUnknown, Reason: "timeout"}
	default:
		if result = (Result{Status: StatusRefused, Reason: "overloaded"}); m.defect == defectWriteRefused &&
			operation.Kind == KindPut {
			m.execute(&request)
		}
	}
	m.mutex.Unlock()
	operation.Finish(result)
}

func (m *memoryTarget) ReservePrefixes(_ context.Context, ownerByPrefix map[string]int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.Copy(ownerByPrefix, m.ownerByPrefix)
	maps.Copy(m.ownerByPrefix, ownerByPrefix)
	return nil
}

func (m *memoryTarget) execute(request *Request) Result {
	key := stateKey{NoCompany, request.Key}
	if request.Kind == KindPut || request.Kind == KindReadRecord {
		key.chain = request.Company
	}
	state, found := m.current[key]
	if request.Kind == KindReadContainer || request.Kind == KindReadRecord {
		return m.read(request, key)
	}
	if result, isRetry := m.resultByID[request.ID]; isRetry && request.ID != "" && m.defect != defectNoDeduplication {
		return result
	}
	result := Result{
		Status: StatusOK, Index: uint64(len(m.chains[key.chain]) + 1), Version: state.Version + 1, Holder: request.Receiver,
	}
	owner, isReserved := m.ownerByPrefix[request.Key[:prefixLength]]
	switch {
	case request.IsConditional() && request.ExpectedVersion != state.Version && m.defect != defectIgnoreCondition,
		request.ExpectsAbsent && m.defect == defectRejectCreation,
		request.Kind == KindRegister && (found || isReserved && owner != request.Company),
		request.Kind == KindHandoff && state.Holder != request.Company && m.defect != defectIgnoreHolder:
		result = Result{Status: StatusRejected, Index: result.Index}
	case request.Kind == KindPut:
		result.Version, result.Value = result.Index, request.Value
	case request.Kind == KindRegister:
		result.Holder = request.Company
	}
	if result.Status == StatusOK {
		m.previous[key], m.current[key] = state, result
	}
	m.chains[key.chain], m.resultByID[request.ID] = append(m.chains[key.chain], memoryEntry{*request, result}), result
	return result
}

func (m *memoryTarget) read(request *Request, key stateKey) Result {
	result, found := m.current[key]
	switch {
	case !found:
		return Result{Status: StatusRejected}
	case m.defect == defectStaleRead && !request.IsUnobserved && request.Kind == KindReadContainer && result.Version > 1:
		result = m.previous[key]
	case m.defect == defectWrongHolder:
		result.Holder = (result.Holder + 1) % 4
	case m.defect == defectWrongValue:
		result.Value = []byte("{}")
	}
	result.Index = 0
	return result
}

func (m *memoryTarget) ScanChain(
	_ context.Context, company int, isShared bool, afterIndex, _ uint64, visit func(*Request, Result),
) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries := m.chains[company]
	if isShared {
		entries = m.chains[NoCompany]
	}
	for index, entry := range entries[afterIndex:] {
		if index == 5 && company == 1 && isShared && m.defect == defectAlterEntry {
			entry.request.Seal += 255 << 8 // A shortened seal would stay the same.
		}
		if m.defect == defectTruncateTime {
			entry.request.Time -= entry.request.Time % 60_000
		}
		if index != 5 || company != 1 || m.defect != defectLoseEntry {
			visit(&entry.request, entry.result)
		}
	}
	return nil
}

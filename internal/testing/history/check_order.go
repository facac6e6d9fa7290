package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/nerova-freight/ledger/internal/testing/custodymodel"

	"github.com/nerova-freight/ledger/ledger"
)

// linearizabilityTimeout bounds Porcupine's search for one record or container.
const linearizabilityTimeout = time.Minute

// getIndex returns the index of a position, or 0 if it is malformed.
func getIndex(position string) uint64 {
	parsed, _ := ledger.ParsePosition(position)
	return parsed.Index
}

// observation is a lower bound that an answer gives for a counter that only grows.
type observation struct {
	*Operation
	value uint64
	// isChecked requires value to reach that of each observation which ended before this one started.
	isChecked bool
}

func checkGrowth(result *CheckResult, subject string, groups map[string][]observation) {
	for _, group := range listGroups(groups) {
		slices.SortStableFunc(group, func(left, right observation) int { return cmp.Compare(left.End, right.End) })
		highest := slices.Clone(group)
		for index := 1; index < len(highest); index++ {
			if highest[index].value < highest[index-1].value {
				highest[index] = highest[index-1]
			}
		}
		for _, later := range group {
			if count := sort.Search(len(group), func(index int) bool {
				return group[index].End >= later.Start
			}); later.isChecked && count > 0 {
				earlier := highest[count-1]
				result.require(later.value >= earlier.value, "%s showed %s %d after %s had shown %d", later.Operation, subject,
					later.value, earlier.Operation, earlier.value)
			}
		}
	}
}

// checkMonotonicReads requires that a node never shows less than it has shown
// or acknowledged, and a linearizable read never less than its company has.
func (c *checker) checkMonotonicReads(result *CheckResult) {
	positions, versions := map[string][]observation{}, map[string][]observation{}
	for _, answer := range c.Operations {
		if answer.NodePosition != "" {
			positions[answer.Node] = append(positions[answer.Node], observation{answer, getIndex(answer.NodePosition), true})
		}
		isRead := answer.Kind == KindGetRecord || answer.Kind == KindGetContainer
		if (isRead || answer.Kind.isWrite()) && (answer.Status == StatusOK || answer.Status == StatusNotFound) {
			nodeKey, companyKey := answer.Node+" "+answer.Key, answer.Company+" "+answer.Key
			versions[nodeKey] = append(versions[nodeKey], observation{answer, answer.Version, isRead})
			versions[companyKey] = append(versions[companyKey], observation{answer, answer.Version, answer.IsLinearizable})
		}
	}
	checkGrowth(result, "the ledger index", positions)
	checkGrowth(result, "version", versions)
}

// checkReadValues requires that each read returns what a write gave that version, and that the write had started.
func (c *checker) checkReadValues(result *CheckResult) {
	type keyVersion struct {
		key     string
		version uint64
	}
	writes := map[keyVersion]*request{}
	for _, write := range c.requests {
		// A hold or a request repeats the version that an earlier write gave.
		key := keyVersion{write.Key, write.Version}
		if first := writes[key]; write.Status == StatusOK &&
			(first == nil || getIndex(write.Position) < getIndex(first.Position)) {
			writes[key] = write
		}
	}
	unresolvedKeys := c.listUnresolvedKeys()
	for _, read := range c.Operations {
		if read.Status == StatusOK && (read.Kind == KindGetRecord || read.Kind == KindGetContainer) &&
			!unresolvedKeys[read.Key] {
			write := writes[keyVersion{read.Key, read.Version}]
			result.require(write != nil && write.Start <= read.End && write.Holder == read.Holder &&
				(read.Kind == KindGetContainer || write.getWrittenValue() == read.Token),
				"%s returned version %d with %q, which no earlier write produced", read, read.Version, read.Token+read.Holder)
		}
	}
}

// listUnresolvedKeys returns the keys and containers with a write whose outcome
// is unknown. checkAtMostOnce reports those, and no model can be applied to them.
func (c *checker) listUnresolvedKeys() map[string]bool {
	keys := map[string]bool{}
	for _, write := range c.requests {
		if write.Status == StatusUnknown {
			keys[write.Key] = true
		}
	}
	return keys
}

// groupFinalWrites returns the writes that have an entry, by key or container.
func (c *checker) groupFinalWrites() map[string][]*Operation {
	groups, unresolvedKeys := map[string][]*Operation{}, c.listUnresolvedKeys()
	for _, write := range c.requests {
		if write.Status.isFinal() && !unresolvedKeys[write.Key] {
			groups[write.Key] = append(groups[write.Key], &write.Operation)
		}
	}
	return groups
}

// newCustodyModel returns the specification with the agreements and roles at the start of the history.
func (c *checker) newCustodyModel() *custodymodel.Model {
	model := custodymodel.New()
	model.Customs = c.Header.Customs
	for _, grantor := range c.Header.Companies {
		for _, giver := range c.Header.Agreements[grantor] {
			model.Agreements[custodymodel.Agreement{Grantor: grantor, Grantee: giver}] = true
		}
		for _, receiver := range c.Header.ReportAgreements[grantor] {
			model.Agreements[custodymodel.Agreement{Grantor: grantor, Grantee: receiver, IsForReports: true}] = true
		}
	}
	return model
}

// checkConsent replays each container's writes in ledger order, and requires the specified outcome of each.
func (c *checker) checkConsent(result *CheckResult) {
	model := c.newCustodyModel()
	for _, writes := range listGroups(c.groupFinalWrites()) {
		if !writes[0].Kind.isSharedWrite() {
			continue
		}
		slices.SortFunc(writes, func(left, right *Operation) int {
			return cmp.Compare(getIndex(left.Position), getIndex(right.Position))
		})
		for _, write := range writes {
			state := model.Containers[write.Key]
			mustCommit := model.Apply(custodymodel.Operation{
				Name: string(write.Kind), Sender: write.Company, Container: write.Key,
				Company: write.Receiver, EventType: write.EventType,
			})
			next := model.Containers[write.Key]
			isCorrect := mustCommit == (write.Status == StatusOK) &&
				(!mustCommit || write.Holder == next.Holder && write.Version == next.Version)
			result.require(isCorrect, "%s gave %+v in the state %+v", write, write.Outcome, state)
			if !isCorrect {
				break
			}
		}
	}
}

// registerState is the specification of one record, or of the order of one container's writes.
type registerState struct {
	token   string
	version uint64
	counter int64
	// lastIndex is the index of the latest write, committed or rejected.
	lastIndex uint64
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(stateValue, input, _ any) (bool, any) {
		state, operation := stateValue.(registerState), input.(*Operation)
		if operation.Kind == KindGetRecord {
			return operation.Token == state.token && operation.Version == state.version, state
		}
		index := getIndex(operation.Position)
		isLegal := index > state.lastIndex
		state.lastIndex = index
		if operation.Kind.isSharedWrite() {
			return isLegal, state
		}
		sum := state.counter + operation.By
		mustCommit := sum >= 0 && sum <= maxCounter &&
			(operation.ExpectedVersion == nil || *operation.ExpectedVersion == state.version)
		isLegal = isLegal && mustCommit == (operation.Status == StatusOK) && (!mustCommit || operation.Number == sum)
		if mustCommit {
			state = registerState{operation.getWrittenValue(), operation.Version, sum, index}
		}
		return isLegal, state
	},
}

// checkLinearizability requires, for each record, a linearizable order of its
// writes and linearizable reads, and for each container, of its writes from all
// companies. That order must be the ledger's.
func (c *checker) checkLinearizability(result *CheckResult) {
	groups, unresolvedKeys := c.groupFinalWrites(), c.listUnresolvedKeys()
	for _, read := range c.Operations {
		if read.Kind == KindGetRecord && read.IsLinearizable && isOwnKey(read) && !unresolvedKeys[read.Key] &&
			(read.Status == StatusOK || read.Status == StatusNotFound) {
			groups[read.Key] = append(groups[read.Key], read)
		}
	}
	for _, group := range listGroups(groups) {
		var operations []porcupine.Operation
		for _, operation := range group {
			operations = append(operations,
				porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
		}
		verdict := porcupine.CheckOperationsTimeout(registerModel, operations, linearizabilityTimeout)
		result.require(verdict == porcupine.Ok, "Porcupine's verdict on the %d operations on %s is %s", len(group),
			group[0].Key, verdict)
	}
}

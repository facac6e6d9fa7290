package replica

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// The versions of the rules by which a company applies its log.
const (
	// ruleVersion1 is that of release 0.1.0. Apply executes each block at its weave.
	ruleVersion1 = 1
	// ruleVersion2 has two lanes. Nodes that lack it cannot connect to those that have it, so the first log
	// entry of format 2 activates it. An activation record activates each later version.
	ruleVersion2 = 2
	// ruleVersion3 lets a displaced batch keep its anchor, keeps the undated shared request ids of version 1 for good,
	// and lets an increment keep the encoding of its record.
	ruleVersion3 = 3
	// ruleVersion4 adds deferred requests and withheldSenders, and ends each batch at the limit of a request list.
	ruleVersion4 = 4
	// ruleVersion5 adds lineages, restore IDs, rewinds and logged refusals, and lets a later write supersede a
	// backup's pending linked write. Like ruleVersion2, it is activated by the first log entry of its format.
	ruleVersion5 = 5
	// ruleVersion6 keeps final refusals for good, gives that of a deferred request a shared entry, and adds the
	// requestJournal. It has the log entry format of ruleVersion5, so an activation record activates it.
	ruleVersion6 = 6
	// ruleVersion7 records the senders of a renumbered batch under its final number, and adds the cold tier and the
	// revisions of segments.
	ruleVersion7 = 7
	// LatestRuleVersion is the newest version that this executable supports.
	LatestRuleVersion = ruleVersion7
)

// Rules are the versions that all nodes of a company run. They are immutable.
type Rules struct {
	Version int
	// Contracts holds the version of each active custom private contract.
	Contracts map[string]int
}

// Raise returns the rules with the higher of each version in r and other, and whether they differ from r.
func (r Rules) Raise(other Rules) (raised Rules, isChanged bool) {
	raised = Rules{Version: max(r.Version, other.Version), Contracts: map[string]int{}}
	maps.Copy(raised.Contracts, r.Contracts)
	for name, version := range other.Contracts {
		if version > r.Contracts[name] {
			raised.Contracts[name] = version
		}
	}
	return raised, raised.Version != r.Version || !maps.Equal(raised.Contracts, r.Contracts)
}

func appendRules(buffer []byte, rules Rules) []byte {
	return codec.AppendMap(codec.AppendCount(buffer, rules.Version), rules.Contracts, codec.AppendCount)
}

func readRules(reader *codec.Reader) Rules {
	readVersion := func(reader *codec.Reader) int { return reader.ReadSize(math.MaxInt32) }
	return Rules{Version: readVersion(reader), Contracts: codec.ReadMap(reader, readVersion)}
}

// EncodeActivationRecord returns a record that raises the company's versions to rules. The leader proposes the
// latest Version at once, and that of a contract once every node supports it. A node that does not stops when it
// applies the record.
func EncodeActivationRecord(rules Rules) []byte {
	return codec.AppendBytes([]byte{recordActivation}, appendRules(nil, rules))
}

func (r *Replica) applyActivationRecord(data []byte) error {
	reader := codec.NewReader(data)
	previous := r.rules
	raised, _ := previous.Raise(readRules(reader))
	if err := reader.Finish(); err != nil {
		return err
	}
	r.setRules(raised)
	for _, name := range slices.Sorted(maps.Keys(raised.Contracts)) {
		// An audit starts each contract at version 1.
		if version := raised.Contracts[name]; version > max(1, previous.Contracts[name]) {
			r.appendPrivateEntry(&ledger.Entry{
				Kind: ledger.KindActivation, Transaction: ledger.Transaction{Contract: name}, ContractVersion: version,
			})
		}
	}
	return r.passRulesToExecutor()
}

// ActivateLatestRules raises the rule version without a record. It is called before StartGeneration, because the new
// generation can displace a batch before all nodes have connected.
func (r *Replica) ActivateLatestRules() error {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	return r.raiseRuleVersion(LatestRuleVersion)
}

func (r *Replica) raiseRuleVersion(version int) error {
	if r.rules.Version >= version {
		return nil
	}
	previousVersion := r.rules.Version
	raised, _ := r.rules.Raise(Rules{Version: version})
	r.setRules(raised)
	if previousVersion < ruleVersion2 {
		r.mixHash(r.writer.Chain.GetRoot())
		r.requests.startBuckets(r.outbox.listQueuedKeys())
	}
	return r.passRulesToExecutor()
}

func (r *Replica) setRules(raised Rules) {
	if r.rules.Version < ruleVersion6 && raised.Version >= ruleVersion6 {
		r.moveFinalRefusalsToRows()
	}
	r.rules = raised
}

// passRulesToExecutor fails if the node lacks an active version.
func (r *Replica) passRulesToExecutor() error {
	if r.rules.Version > LatestRuleVersion {
		return fmt.Errorf("the company applies its log by rule version %d, but this executable supports up to %d",
			r.rules.Version, LatestRuleVersion)
	}
	if r.rules.Version >= ruleVersion2 {
		r.writer.Executor.SetPrivateVersions(r.rules.Contracts, 0)
	}
	r.requests.keepsSharedIDs = r.rules.Version >= ruleVersion3
	return r.options.Contracts.CheckPrivateSupport(r.rules.Contracts)
}

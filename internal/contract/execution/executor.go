// Package execution runs transactions: it finds the contract, confines it to
// its own keys, and applies its writes only if it commits.
package execution

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/ledger"
)

const scratchBytes = 4096

// maxEntryContentBytes leaves room for the other fields within the 64 MiB of a chain's entry.
const maxEntryContentBytes = 64<<20 - 1024

type binding struct {
	name     string
	contract contract.Contract
	scope    contract.Scope
	prefix   []byte
	reader   contract.Reader
	isCustom bool
	// version is the active one, or 0.
	version int
	// Each of these is nil unless the contract implements it.
	predictor    contract.KeyPredictor
	declarer     contract.KeyDeclarer
	sharedReader contract.SharedReader
	// batch is nil unless SetBatchContract has set it and contract.
	batch BatchContract
	// rateLimit is zero unless a shared contract has one.
	rateLimit contract.RateLimit
	// activationEpoch is the first epoch in which the contract runs.
	activationEpoch uint64
	// isForVoters is set for a shared contract that participants may not call.
	isForVoters bool
	// isPublic is the result of isPublicContract.
	isPublic bool
}

// Executor runs the transactions of both chains, one at a time.
type Executor struct {
	bindings      []binding
	checkEngine   func(*consortium.Config) error
	keyring       *consortium.Keyring
	buffer        writeBuffer
	context       contract.Context
	scratch       []byte
	scope         contract.Scope
	pendingConfig *consortium.Config
	slot          commitment.Slot
	// slotCertificates holds the results of VerifyCertificate in this slot, by encoded certificate.
	slotCertificates map[string]bool
	// rateLimitOffset is the rate limit time minus the shared time.
	rateLimitOffset int64
	// unsupportedErr is set once a transaction starts rules that this release lacks. EndSlot returns it.
	unsupportedErr   error
	nextConfig       *consortium.Config
	shared           sharedAccess
	observer         Observer
	err              error
	readPrivateEntry func(index uint64) ([]byte, error)
	lineages         ledger.Lineages
	request          requestContext
	lookahead        lookahead
	// customContracts names the custom contracts that ran since TakeCustomContracts.
	customContracts []string
	// nextParticipants is nil unless this slot has set the table. pendingParticipants is that of the running transaction.
	nextParticipants, pendingParticipants *consortium.Participants
	participantCosts                      contract.CostModel
	// atomicContract is nil unless the registry has one.
	atomicContract atomicContract
	atomicGroup    atomicGroup
	audience       audience
}

// NewExecutor returns an Executor on store. checkEngine returns an error for a
// configuration whose global engine is unknown or outside its bound.
func NewExecutor(registry Registry, store contract.State, checkEngine func(*consortium.Config) error) *Executor {
	executor := &Executor{
		checkEngine: checkEngine,
		buffer:      writeBuffer{store: store},
		scratch:     make([]byte, 0, scratchBytes),
	}
	executor.audience = audience{buffer: &executor.buffer, store: store}
	for name := range registry {
		executor.addBinding(registry, name)
	}
	if !registry.IsBuiltIn(commitment.Name) {
		executor.addBinding(Registry{commitment.Name: commitment.Contract{}}, commitment.Name)
	}
	return executor
}

func (e *Executor) addBinding(registry Registry, name string) {
	implementation := registry[name]
	added := binding{
		name: name, contract: implementation, scope: implementation.Scope(),
		prefix: registry.GetKeyPrefix(name), reader: registry.NewReader((*sharedStore)(e), name),
		isCustom: !registry.IsBuiltIn(name), version: 1, isPublic: isPublicContract(name),
	}
	added.declarer, _ = implementation.(contract.KeyDeclarer)
	added.sharedReader, _ = implementation.(contract.SharedReader)
	added.predictor, _ = implementation.(contract.KeyPredictor)
	if atomic, isAtomic := implementation.(atomicContract); isAtomic && !added.isCustom {
		e.atomicContract = atomic
	}
	if limiter, isLimited := implementation.(contract.RateLimiter); isLimited && added.scope == contract.Shared {
		added.rateLimit = limiter.GetRateLimit()
	}
	if activatable, hasEpoch := implementation.(contract.Activatable); hasEpoch {
		added.activationEpoch = activatable.GetActivationEpoch()
	}
	e.bindings = append(e.bindings, added)
}

// StartEpoch sets the configuration of all later transactions. It must be
// called before the first one.
func (e *Executor) StartEpoch(keyring *consortium.Keyring) {
	e.keyring, e.nextConfig, e.slotCertificates = keyring, nil, nil
	e.activateSharedVersions(keyring.Config)
	e.selectParticipantContracts()
}

// GetNextConfig returns the configuration that a transaction of this epoch has
// committed, or nil. It is final after the slot's last transaction.
func (e *Executor) GetNextConfig() *consortium.Config { return e.nextConfig }

// Execute runs one transaction as the entry at index of the chain of scope.
// It reads Origin, Time, RuleVersion and Generation from entry, and sets its Transaction, Outcome and ViewPart,
// which are valid until the next call. It ignores a contract.AtomicPosition, so batches need ExecuteNext.
func (e *Executor) Execute(scope contract.Scope, index uint64, contractName, payload []byte, entry *ledger.Entry) {
	entry.ViewPart = nil
	hasAudience := scope == contract.Shared && e.keyring.Config.Participants.HasViewRows()
	if hasAudience {
		e.audience.start(e.keyring.Config.Participants, entry.Origin)
	}
	if e.execute(scope, index, contractName, payload, entry, hasAudience); hasAudience && !entry.Outcome.IsCommitted() {
		entry.ViewPart = e.audience.encodeRejection()
	}
}

func (e *Executor) execute(
	scope contract.Scope, index uint64, contractName, payload []byte, entry *ledger.Entry, hasAudience bool,
) {
	if scope == contract.Shared && e.nextConfig != nil {
		e.extendTimeCorrection(index)
	}
	binding := e.findBinding(scope, contractName)
	entry.WriteDigest = nil
	e.slot.HasOtherTransactions = e.slot.HasOtherTransactions || string(contractName) != commitment.Name
	e.recordCustomContract(scope, binding, contractName)
	if binding == nil || binding.version == 0 || e.keyring.Config.Epoch < binding.activationEpoch {
		entry.Transaction = ledger.Transaction{Contract: string(contractName), Payload: payload}
		entry.Outcome = contract.Reject(contract.CodeUnknownContract, "this chain has no contract of that name")
		return
	}
	entry.Transaction.Contract, entry.Transaction.Payload = binding.name, payload
	if binding.isForVoters && e.keyring.Config.GetParticipant(entry.Origin) != nil {
		entry.Outcome = contract.Reject(contract.CodeNotVoter,
			"%s is a participant, and only voters may call the contract %s", entry.Origin, binding.name)
		return
	}
	if binding.rateLimit.Interval > 0 && !e.admitTransaction(binding.name, binding.rateLimit, entry) {
		entry.Outcome = contract.Outcome{
			Code:   contract.CodeRateLimited,
			Reason: "the company exceeds this contract's rate limit; send a new request later",
		}
		return
	}
	e.scope, e.pendingConfig, e.pendingParticipants = scope, nil, nil
	if binding.batch != nil && binding.batch.IsConsumed() && e.lookahead.hasNext() {
		e.prepareBatch(binding)
	}
	e.buffer.reset(binding.prefix)
	// Assigning a whole struct would build it on the stack and stall on the copy.
	context := &e.context
	context.Origin, context.Index, context.Time, context.Config = entry.Origin, index, entry.Time, e.keyring.Config
	context.State, context.Host, context.Scratch = &e.buffer, (*host)(e), e.scratch
	context.Version, context.Generation = binding.version, entry.Generation
	if scope == contract.Private && !binding.isCustom {
		context.Version = max(1, entry.RuleVersion)
	}
	if context.Audience = nil; hasAudience && binding.name == audienceContractName {
		context.Audience = &e.audience
	}
	e.shared.hasMissingRow = false
	entry.Outcome = e.invokeApply(binding, payload)
	if hasAudience && entry.Outcome.IsCommitted() && !e.buffer.hasOversizedKey && !e.buffer.hasOversizedValue {
		entry.ViewPart = e.audience.encodeCommit(binding)
	}
	if e.shared.hasMissingRow {
		entry.Outcome = contract.Reject(contract.CodeUndeclaredRead,
			"the contract read a shared row that ReadShared did not read, "+
				"or the request reads over %d MiB of shared rows",
			MaxSharedReadBytes>>20)
	} else if e.buffer.hasOversizedKey {
		entry.Outcome = contract.Reject(contract.CodeMalformed, "a key exceeds %d bytes", contract.MaxKeyBytes)
	} else if e.buffer.hasOversizedValue && entry.Outcome.IsCommitted() {
		entry.Outcome = contract.Reject(contract.CodeMalformed, "a value exceeds %d bytes", contract.MaxValueBytes)
	} else if outcome := &entry.Outcome; len(payload)+len(outcome.Output)+len(outcome.Code)+len(outcome.Reason) >
		maxEntryContentBytes {
		entry.Outcome = contract.Reject(contract.CodeMalformed, "the payload and the outcome exceed an entry's 64 MiB")
	} else if len(entry.ViewPart) > 0 && len(outcome.Output)+len(entry.ViewPart) > contract.MaxViewRecordBytes {
		entry.Outcome = contract.Reject(contract.CodeMalformed,
			"the output and the written rows exceed the %d bytes that view members receive", contract.MaxViewRecordBytes)
	}
	e.recordExecution(binding, entry)
	if entry.Outcome.IsCommitted() {
		e.buffer.commit()
		if e.pendingConfig != nil {
			e.nextConfig = e.pendingConfig
		}
		if e.pendingParticipants != nil {
			e.nextParticipants = e.pendingParticipants
		}
	}
}

// extendTimeCorrection makes a time correction that this slot has enacted include the entry at index, from rule
// version 3 on.
func (e *Executor) extendTimeCorrection(index uint64) {
	corrections := e.nextConfig.TimeCorrections
	if count := len(corrections); count > 0 && corrections[count-1].Epoch == e.nextConfig.Epoch &&
		e.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		corrections[count-1].Index = index
	}
}

// findBinding prefers an active contract, since two shared ones can be called commitment.
func (e *Executor) findBinding(scope contract.Scope, name []byte) (found *binding) {
	for index := range e.bindings {
		if binding := &e.bindings[index]; binding.scope == scope && binding.name == string(name) {
			if found = binding; found.version != 0 {
				break
			}
		}
	}
	return found
}

// host is the contract.Host view of an Executor.
type host Executor

type emptyReader struct{}

func (emptyReader) Get([]byte) ([]byte, bool) { return nil, false }

func (h *host) GetSharedState(name string) contract.Reader {
	if binding := (*Executor)(h).findBinding(contract.Shared, []byte(name)); binding != nil {
		return binding.reader
	}
	return emptyReader{}
}

func (h *host) GetKeyring() *consortium.Keyring { return h.keyring }

func (h *host) CheckConfig(next *consortium.Config) error {
	if expected := h.keyring.Config.Epoch + 1; next.Epoch != expected {
		return fmt.Errorf("epoch is %d, expected %d", next.Epoch, expected)
	}
	if err := next.Validate(); err != nil {
		return err
	}
	return h.checkEngine(next)
}

func (h *host) IsEpochEnding() bool { return h.scope == contract.Shared && h.nextConfig != nil }

// UnsupportedRulesError is the result of EndSlot for a slot that starts rules which this process does not run.
type UnsupportedRulesError struct{ error }

func (h *host) Reconfigure(next *consortium.Config) error {
	if h.scope != contract.Shared {
		return errors.New("a private transaction cannot change the configuration")
	}
	if h.IsEpochEnding() {
		return errors.New("this slot has changed the configuration already")
	}
	if err := next.CheckRuleVersion(); err != nil {
		h.unsupportedErr = UnsupportedRulesError{
			fmt.Errorf("governance has started epoch %d, which needs a later release: %w", next.Epoch, err),
		}
	}
	next = next.WithParticipants(cmp.Or(h.pendingParticipants, h.GetNextParticipants()))
	if err := h.CheckConfig(next); err != nil {
		return err
	}
	h.pendingConfig = next.Clone()
	return nil
}

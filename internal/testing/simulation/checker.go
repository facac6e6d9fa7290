package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
)

// checker holds what the honest nodes have shown so far. A failure message
// starts with the number of the broken promise.
type checker struct {
	// checkpoints holds each slot's checkpoint, as first applied.
	checkpoints map[uint64]ledger.Checkpoint
	shared      chainHistory
	// configs holds each epoch's configuration, and entryEpochs each shared entry's epoch.
	configs     []*consortium.Config
	entryEpochs []int
	custody     custodyModel
	// participants holds the rows after the last slot.
	participants *consortium.Participants
	// holderHistory holds the holders after each shared entry.
	holderHistory []holderList
	statistics    Statistics
}

func newChecker() checker {
	return checker{checkpoints: map[uint64]ledger.Checkpoint{}, custody: newCustodyModel()}
}

// chainHistory holds a chain's entries, as first applied.
type chainHistory struct {
	entries []ledger.Entry
	// indexes maps the payload of a transaction to its entry.
	indexes map[string]int
}

type chainSizes struct{ private, shared uint64 }

// logState is a replica's state after one log entry.
type logState struct {
	sizes       chainSizes
	privateRoot ledger.Hash
	digest      uint64
}

// companyHistory holds what one company's nodes have applied and sent.
type companyHistory struct {
	appliedIndex uint64
	// executedSize is the largest shared size that a node has executed.
	executedSize uint64
	states       map[uint64]logState
	private      chainHistory
	// privateLogEntries holds the log entry that added each private entry.
	privateLogEntries []companylog.Entry
	// acceptedRecords concatenates the log entries with an accepted agent record.
	acceptedRecords []byte
	// proposedRecords holds the agents' records by nonce and sequence, if a log entry may have only a part of one.
	proposedRecords map[[2]uint64][]byte
	// digests maps each signed statement, without its digest, to that digest.
	digests map[signedStatement]consortium.Hash
	// acknowledgedSize is the end of the last shared request that a node has acknowledged.
	acknowledgedSize uint64
	// rows holds the participant rows from which the company's last agent has started.
	rows *consortium.Participants
}

// signedStatement names the restore of its signing key, because a new key may sign a lost batch's number again.
type signedStatement struct {
	consortium.Statement
	restoreID consortium.RestoreID
}

func newCompanyHistory() companyHistory {
	return companyHistory{states: map[uint64]logState{}, digests: map[signedStatement]consortium.Hash{}}
}

func (h *companyHistory) getSharedSize() uint64 { return h.executedSize }

func (p *process) getSizes() chainSizes {
	return chainSizes{private: p.progress.PrivateSize, shared: p.progress.Applied.Size}
}

func (w *world) rememberProposedRecord(proposer *company, data []byte) {
	const minFragmentBytes = 64 << 10 // That of package intake, without FragmentBytes.
	if w.FragmentBytes == 0 && len(data) <= minFragmentBytes {
		return
	}
	record, err := agentlog.DecodeRecord(data)
	w.requireSuccess(err, "decode an agent record")
	if proposer.history.proposedRecords == nil {
		proposer.history.proposedRecords = map[[2]uint64][]byte{}
	}
	proposer.history.proposedRecords[[2]uint64{record.Nonce, record.Sequence}] = data
}

// checkApply compares a replica with all that applied the same log index or slot.
func (w *world) checkApply(p *process, entry companylog.Entry, output replica.Output) {
	if p.company.isFaulty {
		return
	}
	history := &p.company.history
	_, isKnown := history.states[entry.Index]
	for _, event := range output.Agent {
		if applied, isRecord := event.(agentlog.RecordApplied); isRecord && applied.IsAccepted && !isKnown {
			records, err := replica.ExtractRecords(entry.Data)
			w.requireSuccess(err, "decode a log entry")
			history.acceptedRecords = append(history.acceptedRecords, records...)
			history.acceptedRecords = append(history.acceptedRecords,
				history.proposedRecords[[2]uint64{applied.Nonce, applied.Sequence}]...)
		}
	}
	var private []ledger.Entry
	state := logState{sizes: p.getSizes(), digest: p.replica.GetStateDigest()}
	w.requireSuccess(p.replica.Query(context.Background(), func(query *replica.Query) error {
		chain, size, chainErr := query.GetChain(contract.Private, state.sizes.private)
		var rootErr, readErr error
		state.privateRoot, rootErr = chain.GetRootAt(context.Background(), size)
		private, readErr = query.ReadEntries(contract.Private, uint64(len(history.private.entries)), int(size))
		return errors.Join(chainErr, rootErr, readErr)
	}), "read the private chain of "+p.name)
	if marked := p.progress.Applied; marked.Slot > 0 && marked != w.checkpoints[marked.Slot] {
		w.fail("P4: %s marks %+v, expected %+v", p.name, marked, w.checkpoints[marked.Slot])
	}
	if expected := history.states[entry.Index]; isKnown && expected != state {
		w.fail("P4: %s has the state %+v at log index %d, expected %+v", p.name, state, entry.Index, expected)
	}
	history.states[entry.Index], history.appliedIndex = state, max(history.appliedIndex, entry.Index)
	for _, added := range private {
		history.privateLogEntries = append(history.privateLogEntries, entry)
		w.addEntry(&history.private, added)
		w.checkHolderCondition(added)
	}
}

func (w *world) addEntry(chain *chainHistory, entry ledger.Entry) {
	if bytes.Contains(entry.Transaction.Payload, []byte(uniqueMarker)) && w.isHonest(entry.Origin) {
		if chain.indexes == nil {
			chain.indexes = map[string]int{}
		}
		key := string(entry.Transaction.Payload)
		if index, isRepeated := chain.indexes[key]; isRepeated {
			w.fail("P9: the %s transaction at index %d runs again at index %d", entry.Transaction.Contract, index,
				len(chain.entries))
		}
		chain.indexes[key] = len(chain.entries)
	}
	chain.entries = append(chain.entries, entry)
}

func (w *world) addSharedEntry(entry ledger.Entry) {
	w.addEntry(&w.shared, entry)
	w.entryEpochs = append(w.entryEpochs, len(w.configs)-1)
	if entry.Kind == ledger.KindConfiguration {
		config, err := consortium.ParseConfig(entry.Config)
		w.requireSuccess(err, "parse a configuration entry")
		w.configs = append(w.configs, config)
	}
	if entry.Transaction.Contract == custody.Name {
		w.requireSuccess(w.custody.applyEntry(w.genesis.Config, entry), "P10")
	}
	w.recordHolders()
}

func (w *world) isHonest(name string) bool {
	return !slices.ContainsFunc(w.companies, func(company *company) bool {
		return company.name == name && company.isFaulty
	})
}

// checkShownSizes checks a node that answers clients.
func (w *world) checkShownSizes(p *process) {
	sizes := p.getSizes()
	if sizes.private < p.shownSizes.private || sizes.shared < p.shownSizes.shared {
		w.fail("P6: %s shows chain sizes %v after %v", p.name, sizes, p.shownSizes)
	}
	p.shownSizes = sizes
}

func (w *world) checkAcknowledgement(p *process, sent *request, response service.Response) {
	firstIndex, count := response.First.Index, len(sent.Transactions)
	if len(response.Outcomes) != count {
		w.fail("P9: %s answers with %d outcomes, expected %d", p.name, len(response.Outcomes), count)
	}
	chain := &w.shared
	if sent.scope == contract.Private {
		chain = &p.company.history.private
	}
	for offset, transaction := range sent.Transactions {
		index := firstIndex + uint64(offset)
		if index >= uint64(len(chain.entries)) ||
			!bytes.Equal(chain.entries[index].Transaction.Payload, transaction.Payload) {
			w.fail("P9: %s answers with index %d, which does not hold the transaction", p.name, index)
		}
	}
	if sent.scope == contract.Private {
		w.checkDurability(p, firstIndex)
		return
	}
	if markedSize := p.progress.Applied.Size; firstIndex+uint64(count) > markedSize {
		w.fail("P6: %s acknowledges shared index %d, but its ledger has %d shared entries", p.name, firstIndex, markedSize)
	}
	p.company.history.acknowledgedSize = max(p.company.history.acknowledgedSize, firstIndex+uint64(count))
	// A faulty company counts, since it may have signed.
	holders, config := map[string]bool{}, w.configs[w.entryEpochs[firstIndex]]
	for _, company := range w.companies {
		if config.IsVoter(company.name) && (company.isFaulty || company.history.getSharedSize() >= firstIndex+uint64(count)) {
			holders[company.name] = true
		}
	}
	if quorum := len(config.Members) - config.FaultCount; len(holders) < quorum {
		w.fail("P2: %s acknowledges shared index %d, which %d companies hold, expected %d", p.name, firstIndex,
			len(holders), quorum)
	}
}

// checkDurability searches the synced bytes of each disk for the log entry of a private request.
// The damaged node counts, since it may have held the request.
func (w *world) checkDurability(p *process, firstIndex uint64) {
	entry, diskCount := p.company.history.privateLogEntries[firstIndex], 0
	for _, node := range p.company.nodes {
		if node == p.company.damagedNode || node.flushedIndex >= entry.Index || w.searchLog(node.copyDisk(), entry.Data) {
			diskCount++
		}
	}
	if diskCount <= len(p.company.nodes)/2 {
		w.fail("P1: %s acknowledges log index %d, which is on %d of %d disks", p.name, entry.Index, diskCount,
			len(p.company.nodes))
	}
}

func (w *world) searchLog(disk vfs.FS, pattern []byte) bool {
	paths := []string{logDirectory}
	for ; len(paths) > 0; paths = paths[1:] {
		if names, err := disk.List(paths[0]); err == nil {
			for _, name := range names {
				paths = append(paths, disk.PathJoin(paths[0], name))
			}
			continue
		}
		file, err := disk.Open(paths[0])
		w.requireSuccess(err, "open a log file")
		data, err := io.ReadAll(file)
		w.requireSuccess(errors.Join(err, file.Close()), "read a log file")
		if bytes.Contains(data, pattern) {
			return true
		}
	}
	return false
}

// checkFrame checks all that an honest company sends to another.
func (w *world) checkFrame(sender *company, frame []byte, messages []wire.Message) {
	if bytes.Contains(frame, []byte(privateMarker)) {
		w.fail("P5: %s sends private contents to another company", sender.name)
	}
	for _, message := range messages {
		switch message.Kind {
		case wire.KindBatch:
			batch, err := wire.DecodeBatch(message.Body)
			w.requireSuccess(err, "decode a batch")
			if batch.Origin == sender.name {
				w.checkStatement(sender, message.Epoch, batch.ComputeStatement(w.getEpochConfig(message.Epoch)), nil)
			}
		case wire.KindShare:
			share, err := wire.DecodeShare(message.Body)
			w.requireSuccess(err, "decode a share")
			if signed := share.Checkpoint; signed != w.checkpoints[signed.Slot] || signed.Size > sender.history.getSharedSize() {
				w.fail("P2: %s signs %+v, which it has not applied", sender.name, signed)
			}
		case wire.KindEngine:
			w.checkEngineMessage(sender, message)
		default:
		}
	}
}

func (w *world) checkEngineMessage(sender *company, message wire.Message) {
	decoded, err := bft.DecodeMessage(message.Body)
	w.requireSuccess(err, "decode an engine message")
	switch decoded := decoded.(type) {
	case bft.Proposal:
		w.checkStatement(sender, message.Epoch, decoded.GetStatement(message.Epoch), decoded.Signature[:])
	case bft.ViewChange:
		w.checkStatement(sender, message.Epoch, decoded.Report.GetStatement(message.Epoch), decoded.Report.Signature[:])
		w.statistics.ReportCount++
		w.statistics.HighestView = max(w.statistics.HighestView, decoded.Report.View)
	case bft.Vote:
		signature := decoded.Signature[:]
		if decoded.Kind == bft.KindEndorsement {
			signature = nil // The selection is stored instead.
		}
		w.checkStatement(sender, message.Epoch, decoded.GetStatement(message.Epoch), signature)
	}
}

// checkStatement checks a signed statement against the sender's earlier ones.
// An accepted record must hold storedSignature, which may be nil.
func (w *world) checkStatement(sender *company, epoch uint64, statement consortium.Statement, storedSignature []byte) {
	config := w.getEpochConfig(epoch).WithParticipants(sender.history.rows)
	key := signedStatement{statement, sender.findKeyRestore(config)}
	key.Digest = consortium.Hash{}
	digest, isRepeated := sender.history.digests[key]
	switch {
	case sender.isRolledBack:
		w.fail("P8: %s signs a statement of kind %d after the rollback of its disks", sender.name, key.Kind)
	case isRepeated && digest != statement.Digest:
		w.fail("P8: %s signs two digests of kind %d in epoch %d, view %d, slot %d", sender.name, key.Kind, key.Epoch,
			key.View, key.Slot)
	case !isRepeated && !bytes.Contains(sender.history.acceptedRecords, storedSignature):
		w.fail("P8: %s sends a vote of kind %d in view %d, slot %d before its log has accepted it", sender.name, key.Kind,
			key.View, key.Slot)
	}
	sender.history.digests[key] = statement.Digest
}

// checkSuspensions requires that no honest company's message counts as invalid.
func (w *world) checkSuspensions(runner *agentRunner) {
	var names []string
	for _, peer := range runner.peers {
		names = append(names, peer.company.name)
	}
	for _, connection := range runner.relays {
		names = append(names, connection.server.company.name)
	}
	for _, name := range names {
		if !runner.company.isFaulty && runner.core.GetSuspension(name) > 0 && w.isHonest(name) {
			w.fail("%s suspends honest %s", runner.name, name)
		}
	}
}

func (w *world) checkEvidence(reporter *company, proof consortium.Evidence) {
	if w.isHonest(proof.Company) {
		w.fail("P8: %s has evidence against honest %s: %+v", reporter.name, proof.Company, proof.Statement)
	}
	w.statistics.EvidenceCount++
}

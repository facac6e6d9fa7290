package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// applyAgentRecord applies one record of an agent, if the fence admits it.
func (r *Replica) applyAgentRecord(logIndex uint64, data []byte) error {
	record, err := agentlog.DecodeRecord(data)
	if err != nil {
		return err
	}
	isAccepted := r.agent.Admit(logIndex, record)
	if record.Barrier == 0 {
		r.emit(agentlog.BarrierApplied{Nonce: record.Nonce, Barrier: r.agent.GetBarrier(), Snapshot: r.takeSnapshot()})
		return nil
	}
	if isAccepted && record.Epoch == r.keyring.Config.Epoch {
		r.agent.Store(record.Writes, record.Blocks)
		if err := r.weaveSlots(record.Weaves); err != nil {
			return err
		}
		for _, certificate := range record.Certificates {
			if err := r.applyCertificate(certificate); err != nil {
				return err
			}
		}
	}
	r.emit(agentlog.RecordApplied{Nonce: record.Nonce, Sequence: record.Sequence, IsAccepted: isAccepted})
	return nil
}

// weaveSlots applies each weave that is for the next slot of the epoch.
func (r *Replica) weaveSlots(weaves []agentlog.Weave) error {
	for _, weave := range weaves {
		if weave.Slot != r.applied.Slot+1 || r.nextConfig != nil {
			continue
		}
		data, found := r.agent.GetBlockData(weave)
		if !found {
			return fmt.Errorf("weave of slot %d names block %x, which is not stored", weave.Slot, weave.Digest)
		}
		block, err := ledger.DecodeBlock(data)
		if err != nil {
			return fmt.Errorf("weave of slot %d: %w", weave.Slot, err)
		}
		r.applyBlock(weave.Slot, block)
		if err := r.passNextConfigToExecutor(); err != nil {
			return err
		}
	}
	r.markWeave()
	return nil
}

// markWeave appends a weave marker for the shared entries that have none.
func (r *Replica) markWeave() {
	if start := r.wovenSize; start < r.applied.Size {
		r.wovenSize = r.applied.Size
		r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindWeave, SharedStart: start, SharedRoot: r.applied.Root})
	}
}

// applyBlock appends one slot to the shared chain. It takes a batch only if it
// is its origin's next, so replays and conflicting variants have no effect.
func (r *Replica) applyBlock(slot uint64, block ledger.Block) {
	config, startTime := r.keyring.Config, r.options.GetTime()
	r.sharedTime = max(r.sharedTime, block.Time)
	header := ledger.Entry{Kind: ledger.KindSlotHeader, Epoch: config.Epoch, Slot: slot, Time: r.sharedTime}
	taken := block.Batches[:0]
	for _, batch := range block.Batches {
		if config.FindMember(batch.Origin) >= 0 && batch.Number == r.lastBatchNumbers[batch.Origin]+1 {
			r.lastBatchNumbers[batch.Origin] = batch.Number
			taken, header.Batches = append(taken, batch), append(header.Batches, batch.BatchHeader)
		}
	}
	r.appendEntry(r.storage.Shared, &header)
	for index := range taken {
		r.applyBatch(&taken[index])
	}
	if r.nextConfig = r.executor.GetNextConfig(); r.nextConfig != nil {
		r.appendEntry(r.storage.Shared, &ledger.Entry{Kind: ledger.KindConfiguration, Config: r.nextConfig.Encode()})
	}
	r.applied = ledger.Checkpoint{Epoch: config.Epoch, Slot: slot, Size: r.storage.Shared.GetSize(), Root: r.storage.Shared.GetRoot()}
	r.uncertified = append(r.uncertified[max(0, len(r.uncertified)+1-agentlog.MaxUncertifiedCount):], r.applied)
	r.emit(agentlog.SlotApplied{Checkpoint: r.applied, Batches: header.Batches, NextConfig: r.nextConfig, Duration: r.options.GetTime().Sub(startTime)})
}

func (r *Replica) applyBatch(batch *ledger.Batch) {
	entry := &ledger.Entry{Kind: ledger.KindShared, Origin: batch.Origin, Time: r.sharedTime}
	body := codec.NewReader(batch.Body)
	r.startPrefetch(contract.Shared, batch.Body)
	var requests []queuedRequest
	if batch.Origin == r.options.Company {
		requests = r.takeFromOutbox(batch)
	}
	if requests == nil {
		r.executeTransactions(contract.Shared, entry, body, batch.TransactionCount, false)
	}
	for _, request := range requests {
		r.executeRequest(Request{Scope: contract.Shared, Key: request.key, Digest: request.digest, Count: request.count}, entry, body)
	}
}

// applyCertificate records the certificate of an applied slot, and starts the
// next epoch if that slot ended one.
func (r *Replica) applyCertificate(certificate ledger.Certificate) error {
	index := slices.IndexFunc(r.uncertified, func(checkpoint ledger.Checkpoint) bool {
		return checkpoint.Slot == certificate.Slot && checkpoint.Epoch == certificate.Epoch
	})
	if index < 0 {
		return nil
	}
	if own := r.uncertified[index]; own != certificate.Checkpoint {
		return fmt.Errorf("%w: slot %d has size %d and root %x here, but size %d and root %x in its certificate",
			ErrDiverged, own.Slot, own.Size, own.Root, certificate.Size, certificate.Root)
	}
	r.certificate, r.uncertified = certificate, r.uncertified[index+1:]
	r.agent.Prune(certificate.Slot)
	if r.nextConfig == nil || len(r.uncertified) > 0 {
		return nil
	}
	r.epochCertificates = append(r.epochCertificates, certificate)
	r.agent.EndEpoch()
	if err := r.startEpoch(r.nextConfig); err != nil {
		return err
	}
	r.nextConfig = nil
	r.emit(agentlog.EpochStarted{Snapshot: r.takeSnapshot()})
	return nil
}

func (r *Replica) startEpoch(config *consortium.Config) error {
	keyring, err := consortium.NewKeyring(r.id, config)
	if err != nil {
		return err
	}
	r.keyring = keyring
	r.executor.StartEpoch(keyring)
	return nil
}

// passNextConfigToExecutor makes private transactions see an enacted configuration
// from its entry on. The epoch starts only with that slot's certificate, whose
// arrival has no position in the ledger.
func (r *Replica) passNextConfigToExecutor() error {
	if r.nextConfig == nil {
		return nil
	}
	keyring, err := consortium.NewKeyring(r.id, r.nextConfig)
	if err == nil {
		r.executor.StartEpoch(keyring)
	}
	return err
}

func (r *Replica) takeSnapshot() agentlog.Snapshot {
	return agentlog.Snapshot{
		Config: r.keyring.Config, NextConfig: r.nextConfig,
		Certificate: r.certificate, Applied: r.applied, Uncertified: slices.Clone(r.uncertified),
		LastBatchNumbers: maps.Clone(r.lastBatchNumbers), Outbox: r.listOutbox(),
		Writes: r.agent.ListWrites(), Blocks: r.agent.ListBlocks(),
	}
}

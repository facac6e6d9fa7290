// Package viewtest executes and certifies slots without a network, for tests of the view members' logs.
package viewtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

// Consortium has the voters company0 to company3 under rule version 6. Its methods also implement relay.Chain.
type Consortium struct {
	Genesis *consortiumtest.Consortium
	Options sharedlane.Options
	// Voter executes every block.
	Voter *Node
	// Time is that of the last block, in Unix milliseconds. Each block adds a second.
	Time int64
	// Blocks holds the block of each slot from 1 on, and Certificate is that of the last.
	Blocks            [][]byte
	Certificate       ledger.Certificate
	EpochCertificates []ledger.Certificate
	// tables holds the table of each slot from 1 on.
	tables []*consortium.Participants
	t      testing.TB
}

// New returns a consortium without participants. custody, unless nil, replaces the contract of NewWrite.
func New(t testing.TB, custody contract.Contract) *Consortium {
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion6, "pbft", 4, 1)
	genesis.ActivateContract(NoteContractName, 1)
	if custody == nil {
		custody = writeContract{}
	}
	contracts, err := execution.NewRegistry(
		custody, governance.Contract{}, evidence.Contract{}, commitment.Contract{}, noteContract{})
	require.NoError(t, err)
	c := &Consortium{Genesis: genesis, t: t, Time: 1_800_000_000_000, Options: sharedlane.Options{
		Company: "company0", Genesis: genesis.Config, Contracts: contracts,
		CheckEngine: func(*consortium.Config) error { return nil },
	}}
	c.Voter = c.NewNode()
	return c
}

// GetConfig returns the configuration of the next slot.
func (c *Consortium) GetConfig() *consortium.Config { return c.Voter.GetPosition().Config }

// NewBatch returns the next batch of origin, without a signature.
func (c *Consortium) NewBatch(origin string, transactions ...ledger.Transaction) (batch ledger.Batch) {
	batch.Origin, batch.TransactionCount = origin, len(transactions)
	batch.Number = c.Voter.GetPosition().LastBatchNumbers[origin] + 1
	for _, transaction := range transactions {
		batch.Body = ledger.AppendTransaction(batch.Body, transaction)
	}
	return batch
}

// ExecuteBlock executes and certifies a slot with batches.
func (c *Consortium) ExecuteBlock(batches ...ledger.Batch) *sharedlane.Result {
	c.Time += 1000
	return c.executeBlock(ledger.Block{Time: c.Time, Batches: batches})
}

func (c *Consortium) executeBlock(block ledger.Block) *sharedlane.Result {
	config := c.GetConfig()
	c.Blocks, c.tables = append(c.Blocks, block.Encode()), append(c.tables, config.Participants)
	result, err := c.Voter.ExecuteBlock(block.Encode(), 0)
	require.NoError(c.t, err)
	c.Certificate = ledger.Certificate{Checkpoint: result.Checkpoint, IsRecovery: block.RecoveryConfig != nil}
	for index := range config.GetQuorum() {
		signer := c.Genesis.Signers[index]
		if c.Certificate.IsRecovery {
			signer = consortium.NewSigner(c.Genesis.ID, consortiumtest.NewRecoveryKey(config.Members[index].Name))
		}
		signature := signer.SignText(result.Checkpoint.FormatText(c.Genesis.ID))
		c.Certificate.Shares = append(c.Certificate.Shares, ledger.Share{MemberIndex: index, Signature: signature})
	}
	if result.NextConfig != nil {
		c.EpochCertificates = append(c.EpochCertificates, c.Certificate)
	}
	return result
}

// NewApprovals returns the batches of company0 to company2 that enact change.
func (c *Consortium) NewApprovals(change governance.Change) (batches []ledger.Batch) {
	config := c.GetConfig()
	change.RowVersions = change.GetRowVersions(config)
	payload, err := governance.Operation{Kind: governance.KindPropose, Epoch: config.Epoch, Change: change}.Encode()
	require.NoError(c.t, err)
	for _, voter := range config.Members[:config.GetQuorum()] {
		batches = append(batches, c.NewBatch(voter.Name, ledger.Transaction{Contract: governance.Name, Payload: payload}))
	}
	return batches
}

// Admit adds the participants called names with scope.
func (c *Consortium) Admit(scope consortium.Scope, names ...string) {
	members := make([]consortium.Member, len(names))
	for index, name := range names {
		members[index], _ = consortiumtest.NewMember(name)
	}
	for _, change := range governance.NewAdmissions(c.GetConfig(), members) {
		change.SetAddedScope(scope)
		require.Len(c.t, c.ExecuteBlock(c.NewApprovals(change)...).ChangedParticipants, len(change.AddParticipants))
	}
}

// NewEpochChange returns a change that only ends the epoch.
func (c *Consortium) NewEpochChange() governance.Change {
	return governance.Change{Limits: &consortium.Limits{Quota: 10_000 + int(c.GetConfig().Epoch)}}
}

// Recover executes the slot of an offline recovery that abandons no entry.
func (c *Consortium) Recover() {
	position := c.Voter.GetPosition()
	next := position.Config.Clone()
	next.Epoch++
	next.Recoveries = append(next.Recoveries, consortium.Recovery{
		Epoch: next.Epoch, Slot: position.Checkpoint.Slot + 1, Index: position.Checkpoint.Size,
		ID: position.Config.ComputeRecoveryID(time.UnixMilli(c.Time), 0),
	})
	c.executeBlock(ledger.Block{RecoveryConfig: next.Encode()})
}

// Read reads the voter's chain.
func (c *Consortium) Read(ctx context.Context, start, end uint64, visit func(uint64, []byte) error) error {
	return c.Voter.Storage.Chain.Read(ctx, start, end, visit)
}

// ProveRange proves a range of the voter's chain.
func (c *Consortium) ProveRange(ctx context.Context, start, end, size uint64) ([]view.Hash, error) {
	return c.Voter.Storage.Chain.ProveRange(ctx, start, end, size)
}

// GetEpochCertificate returns the last certificate of an epoch that has ended.
func (c *Consortium) GetEpochCertificate(epoch uint64) (certificate ledger.Certificate, found bool) {
	if found = epoch < uint64(len(c.EpochCertificates)); found {
		certificate = c.EpochCertificates[epoch]
	}
	return certificate, found
}

// ReadViews calls read with a reader of the voter's logs.
func (c *Consortium) ReadViews(
	_ context.Context, certificate ledger.Certificate, read func(*viewlog.Reader) error,
) error {
	return read(c.Voter.NewReader(certificate, c.Voter.Storage.Chain))
}

// FilterChain returns the records that the member called name is due, if its public image is at imageIndex. It derives
// them from the payloads and the tables, and not from the entries' ledger.ViewPart.
func (c *Consortium) FilterChain(name string, imageIndex uint64) (records []view.Record) {
	var slot uint64
	var isMember, isOpen bool
	require.NoError(c.t, c.Read(context.Background(), 1, c.Certificate.Size, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		record := view.Record{Index: index, Entry: slices.Clone(data)}
		switch entry.Kind {
		case ledger.KindSlotHeader:
			slot = entry.Slot
			nextTable := append(c.tables[slot:len(c.tables):len(c.tables)], c.GetConfig().Participants)[0]
			isOpen = nextTable.HasViewRows()
			if isMember = isOpen && c.tables[slot-1].Find(name).IsViewMember(); isMember {
				records = append(records, ListBatchRecords(name, index, &entry)...)
			}
		case ledger.KindShared:
			words := strings.Fields(string(entry.Transaction.Payload))
			isWrite := entry.Transaction.Contract == "custody" && entry.Outcome.IsCommitted()
			record.IsPublic = entry.Outcome.IsCommitted() && (!isWrite || strings.HasPrefix(words[0], PublicPrefix))
			if !record.IsPublic && isMember && (entry.Origin == name || isWrite && slices.Contains(words[1:], name)) {
				records = append(records, record)
			}
		default:
			record.IsPublic = entry.Kind == ledger.KindConfiguration || entry.Kind == ledger.KindTableChange
		}
		if record.IsPublic && isOpen && index > imageIndex {
			records = append(records, record)
		}
		return err
	}))
	return records
}

// ListBatchRecords returns the records of the batches of origin in the slot header at index.
func ListBatchRecords(origin string, index uint64, header *ledger.Entry) (records []view.Record) {
	record := *header
	record.Kind, record.SharedStart = ledger.KindBatchRecord, index+1
	for _, batch := range header.Batches {
		if record.Batches = []ledger.BatchHeader{batch}; batch.Origin == origin {
			records = append(records, view.Record{Index: index, Entry: ledger.AppendEntry(nil, &record)})
		}
		record.SharedStart += uint64(batch.TransactionCount)
	}
	return records
}

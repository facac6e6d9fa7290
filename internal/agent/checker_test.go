package agent_test

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
)

type signedKey struct {
	company   string
	statement consortium.Statement
}

// checker records all that honest companies sign.
type checker struct{ digests map[signedKey]consortium.Hash }

// kindShare is the statement kind under which the checker files a checkpoint.
const kindShare = 0

func getSignedStatement(signer *company, message wire.Message) (statement consortium.Statement, isSigned bool) {
	switch decoded := decodeEngineMessage(message).(type) {
	case bft.Proposal:
		return decoded.GetStatement(message.Epoch), true
	case bft.Vote:
		return decoded.GetStatement(message.Epoch), true
	case bft.ViewChange:
		return decoded.Report.GetStatement(message.Epoch), true
	}
	if share, err := wire.DecodeShare(message.Body); message.Kind == wire.KindShare && err == nil {
		return consortium.Statement{Kind: kindShare, Slot: share.Checkpoint.Slot, Digest: share.Checkpoint.Root}, true
	}
	if batch, err := wire.DecodeBatch(
		message.Body,
	); message.Kind == wire.KindBatch && err == nil &&
		batch.Origin == signer.name {
		return batch.ComputeStatement(signer.Config), true
	}
	return consortium.Statement{}, false
}

func decodeEngineMessage(message wire.Message) bft.Message {
	if message.Kind != wire.KindEngine {
		return nil
	}
	decoded, _ := bft.DecodeMessage(message.Body)
	return decoded
}

// recordSigned fails the test if signer has signed a statement that conflicts with one of messages.
func (k *checker) recordSigned(signer *company, messages []wire.Message) {
	if k.digests == nil {
		k.digests = map[signedKey]consortium.Hash{}
	}
	for _, message := range messages {
		statement, isSigned := getSignedStatement(signer, message)
		if !isSigned {
			continue
		}
		key := signedKey{signer.name, statement}
		key.statement.Digest = consortium.Hash{}
		if digest, found := k.digests[key]; found && digest != statement.Digest {
			signer.t.Fatalf("%s signed two digests for %+v", signer.name, key.statement)
		}
		k.digests[key] = statement.Digest
	}
}

// checkChains requires that the honest companies' chains are prefixes of one
// another, that no transaction is applied twice, and that no honest company is
// accused or suspended.
func (n *network) checkChains() {
	honest := n.listHonest()
	longest := slices.MaxFunc(
		honest,
		func(a, b *company) int { return int(a.progress.Executed.Size) - int(b.progress.Executed.Size) },
	)
	for _, c := range honest {
		if size := c.progress.Executed.Size; size > 0 {
			root, err := longest.storage.Shared.GetRootAt(n.t.Context(), size)
			require.NoError(n.t, err)
			require.EqualValues(n.t, root, c.progress.Executed.Root, "root of %s at size %d", c.name, size)
		}
		for _, evidence := range c.evidence {
			require.True(
				n.t,
				n.findCompany(evidence.Company).isFaulty,
				"%s accuses honest %s",
				c.name,
				evidence.Company,
			)
			require.NoError(n.t, evidence.Verify(n.Keyring))
		}
		for _, other := range c.core.GetStatus().Companies {
			require.True(
				n.t,
				other.ViolationCount == 0 || n.findCompany(other.Name).isFaulty,
				"%s suspended honest %s",
				c.name,
				other.Name,
			)
		}
	}
	isApplied := map[string]bool{}
	for _, entry := range longest.readSharedEntries() {
		if payload := string(entry.Transaction.Payload); entry.Kind == ledger.KindShared {
			if isApplied[payload] {
				n.t.Fatalf("transaction %s is applied twice", payload)
			}
			isApplied[payload] = true
		}
	}
}

func (c *company) readSharedEntries() []ledger.Entry {
	var entries []ledger.Entry
	require.NoError(
		c.t,
		c.storage.Shared.Read(c.t.Context(), 0, c.storage.Shared.GetSize(), func(_ uint64, data []byte) error {
			entry, err := ledger.DecodeEntry(slices.Clone(data))
			entries = append(entries, entry)
			return err
		}),
	)
	return entries
}

// listAccused returns the sorted names of the companies that honest ones have
// submitted evidence against.
func (n *network) listAccused() []string {
	var names []string
	for _, c := range n.listHonest() {
		for _, evidence := range c.evidence {
			names = append(names, evidence.Company)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

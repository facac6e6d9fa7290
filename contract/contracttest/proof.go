package contracttest

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// ProveSharedEntry returns a certificate of all members for the shared chain up to the entry at index, that entry, and
// the hashes that prove its inclusion.
func (l *Ledger) ProveSharedEntry(index uint64) (ledger.Certificate, []byte, []tlog.Hash) {
	var stored []tlog.Hash
	readHashes := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	// No call fails, because readHashes never does.
	leaves := l.chains[contract.Shared][:index+1]
	for size, leaf := range leaves {
		hashes, _ := tlog.StoredHashes(int64(size), leaf, readHashes)
		stored = append(stored, hashes...)
	}
	root, _ := tlog.TreeHash(int64(len(leaves)), readHashes)
	hashes, _ := tlog.ProveRecord(int64(len(leaves)), int64(index), readHashes)
	certificate := ledger.Certificate{Checkpoint: ledger.Checkpoint{Epoch: l.Config.Epoch, Size: index + 1, Root: root}}
	for memberIndex, signer := range l.Consortium.Signers {
		signature := signer.SignText(certificate.FormatText(l.Consortium.ID))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: memberIndex, Signature: signature})
	}
	return certificate, leaves[index], hashes
}

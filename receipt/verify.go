package receipt

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// maxTreeSize keeps tlog's int64 arithmetic from overflowing.
const maxTreeSize = math.MaxInt64 / 2

// Verified holds what a receipt proves.
type Verified struct {
	Consortium consortium.ID
	// Checkpoint is the certified state of the shared chain, and Signers are the
	// companies that signed it.
	Checkpoint ledger.Checkpoint
	Signers    []string
	// Entries holds the shared entries, oldest first. An entry's outcome says
	// whether it took effect: a rejected transaction has a receipt too.
	Entries []Entry
	// Container is set if Entries is its whole history up to the last of them.
	Container string
	// HoldersOf is set instead if Entries is all of that container's holder changes
	// up to the last of them, without its remarks, holds, offers and corrections.
	HoldersOf string
	// Completeness is set if the receipt proves that no such entry followed. One from an epoch of rule version 1 cannot.
	Completeness *Completeness
	// Config is the configuration of Checkpoint's epoch.
	Config *consortium.Config
	// Private is set for a disclosure. Its Origin is the company, which had
	// committed to it by the Time of the slot header in Entries.
	Private *Entry

	endedEpochs []endedEpoch
}

// endedEpoch is an epoch before that of Verified.Checkpoint.
type endedEpoch struct {
	config    *consortium.Config
	lastIndex uint64
}

// getConfig returns the configuration under which the shared entry at index ran.
func (v *Verified) getConfig(index uint64) *consortium.Config {
	for _, epoch := range v.endedEpochs {
		if index <= epoch.lastIndex {
			return epoch.config
		}
	}
	return v.Config
}

// Entry is a decoded entry with its index in its chain.
type Entry struct {
	Index uint64
	ledger.Entry
	// Disclosed is set if the receipt discloses a custody entry's encrypted details. It is the entry's whole event.
	Disclosed *custody.Event
}

// Verify checks a receipt against the contents of the consortium's genesis
// file, which the caller must have from a source that it trusts.
func Verify(genesisFile, document []byte) (*Verified, error) {
	genesis, err := consortium.ParseConfig(genesisFile)
	if err == nil && genesis.Epoch != 0 {
		err = fmt.Errorf("epoch is %d, expected 0", genesis.Epoch)
	}
	if err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	parsed, err := Parse(document)
	if err != nil {
		return nil, err
	}
	return parsed.verify(genesis)
}

func (r *Receipt) verify(config *consortium.Config) (*Verified, error) {
	verified := &Verified{Consortium: config.ComputeID(), Container: r.Container, HoldersOf: r.HoldersOf}
	var err error
	for epoch, change := range r.Epochs {
		verified.endedEpochs = append(verified.endedEpochs, endedEpoch{config, change.Entry.Index})
		if config, err = change.verify(verified.Consortium, config); err != nil {
			return nil, fmt.Errorf("end of epoch %d: %w", epoch, err)
		}
	}
	if verified.Checkpoint, verified.Signers, err = openCertificate(r.Checkpoint, verified.Consortium,
		config); err != nil {
		return nil, err
	}
	verified.Config = config
	if r.hasMisplacedKey() {
		return nil, errors.New("details_key is set outside entries")
	}
	if len(r.Entries) == 0 || len(r.Entries) > MaxEntryCount {
		return nil, fmt.Errorf("receipt has %d entries, expected 1 to %d", len(r.Entries), MaxEntryCount)
	}
	for _, proved := range r.Entries {
		entry, err := proved.verify(nil, verified.Checkpoint.Size, verified.Checkpoint.Root)
		if err == nil && proved.DetailsKey != nil {
			err = entry.openDetails(verified.Consortium, proved.DetailsKey)
		}
		if err != nil {
			return nil, fmt.Errorf("shared:%d: %w", proved.Index, err)
		}
		verified.Entries = append(verified.Entries, entry)
	}
	switch {
	case r.Container != "" && r.HoldersOf == "" && r.Private == nil:
		err = verified.checkHistory(custody.HistoryAll, r.Container, r.State)
	case r.HoldersOf != "" && r.Container == "" && r.Private == nil:
		err = verified.checkHistory(custody.HistoryHolderChanges, r.HoldersOf, r.State)
	case len(r.Entries) > 1 || r.Container != "" || r.HoldersOf != "" || r.State != nil:
		err = errors.New("a receipt proves one entry or one container's history")
	case r.Private != nil:
		verified.Private, err = r.Private.verify(&verified.Entries[0])
	}
	if err != nil {
		return nil, err
	}
	return verified, nil
}

// hasMisplacedKey reports whether an entry that has no details to disclose carries a key.
func (r *Receipt) hasMisplacedKey() bool {
	return (r.State != nil && r.State.Commitment.DetailsKey != nil) ||
		(r.Private != nil && r.Private.Entry.DetailsKey != nil) ||
		slices.ContainsFunc(r.Epochs, func(change EpochChange) bool { return change.Entry.DetailsKey != nil })
}

// openCertificate checks that n - f members of config signed text, and nobody else. They used either their signing
// keys or, in an offline recovery, their recovery keys.
func openCertificate(text string, id consortium.ID, config *consortium.Config) (ledger.Checkpoint, []string, error) {
	checkpoint, signers, err := openSignedCheckpoint(text, id, config)
	if err != nil && config.HasRuleVersion(consortium.RuleVersion2) {
		if checkpoint, signers, err := openSignedCheckpoint(text, id, config.GetRecoverySigners()); err == nil {
			return checkpoint, signers, nil
		}
	}
	return checkpoint, signers, err
}

func openSignedCheckpoint(
	text string, id consortium.ID, config *consortium.Config,
) (checkpoint ledger.Checkpoint, signers []string, err error) {
	verifiers := make([]note.Verifier, len(config.Members))
	for index := range config.Members {
		if verifiers[index], err = ledger.NewNoteVerifier(&config.Members[index]); err != nil {
			return checkpoint, nil, err
		}
	}
	opened, err := note.Open([]byte(text), note.VerifierList(verifiers...))
	if err != nil {
		return checkpoint, nil,
			fmt.Errorf("checkpoint is not signed by the members of consortium %s in epoch %d: %w", id, config.Epoch, err)
	}
	if checkpoint, err = ledger.ParseCheckpointText(id, opened.Text); err != nil {
		return checkpoint, nil, err
	}
	// note.Open drops repeated signatures and tolerates unknown keys and loose base64.
	canonical, err := note.Sign(&note.Note{Text: opened.Text, Sigs: opened.Sigs})
	for _, signature := range opened.Sigs {
		_, decodeErr := base64.StdEncoding.Strict().DecodeString(signature.Base64)
		signers, err = append(signers, signature.Name), errors.Join(err, decodeErr)
	}
	switch {
	case err != nil || string(canonical) != text:
		err = errors.New("checkpoint has an unknown, repeated or altered signature")
	case checkpoint.Epoch != config.Epoch:
		err = fmt.Errorf("checkpoint has epoch %d, expected %d", checkpoint.Epoch, config.Epoch)
	case len(signers) < config.GetQuorum():
		err = fmt.Errorf("checkpoint has %d signatures, expected at least %d", len(signers), config.GetQuorum())
	}
	return checkpoint, signers, err
}

func (p *ProvedEntry) verify(salt []byte, size uint64, root ledger.Hash) (Entry, error) {
	if size > maxTreeSize || p.Index >= size {
		return Entry{}, fmt.Errorf("index %d is not in a tree of size %d", p.Index, size)
	}
	if tlog.CheckRecord(p.Proof, int64(size), root, int64(p.Index), tlog.RecordHash(slices.Concat(salt, p.Data))) != nil {
		return Entry{}, errors.New("the entry and its proof do not match the root")
	}
	entry, err := ledger.DecodeEntry(p.Data)
	return Entry{Index: p.Index, Entry: entry}, err
}

// verify returns the configuration that follows config.
func (c *EpochChange) verify(id consortium.ID, config *consortium.Config) (*consortium.Config, error) {
	checkpoint, _, err := openCertificate(c.Checkpoint, id, config)
	if err != nil {
		return nil, err
	}
	entry, err := c.Entry.verify(nil, checkpoint.Size, checkpoint.Root)
	if err != nil {
		return nil, err
	}
	if entry.Kind != ledger.KindConfiguration || entry.Index != checkpoint.Size-1 {
		return nil, fmt.Errorf("shared:%d is not the configuration that ends the epoch", entry.Index)
	}
	next, err := consortium.ParseConfig(entry.Config)
	if err == nil && next.Epoch != config.Epoch+1 {
		err = fmt.Errorf("the next configuration has epoch %d, expected %d", next.Epoch, config.Epoch+1)
	}
	return next, err
}

func (d *Disclosure) verify(header *Entry) (*Entry, error) {
	anchor := ledger.ComputeAnchor(d.AnchorSalt, d.Size, d.Root)
	isAnchored := slices.ContainsFunc(header.Batches, func(batch ledger.BatchHeader) bool {
		return batch.Origin == d.Company && batch.Number == d.BatchNumber && batch.Anchor == anchor
	})
	if !isAnchored {
		return nil,
			fmt.Errorf("shared:%d does not hold that anchor in batch %d of %.64q", header.Index, d.BatchNumber, d.Company)
	}
	// With a free length, one leaf could be split into salt and entry in several ways.
	if len(d.LeafSalt) != ledger.LeafSaltBytes {
		return nil, fmt.Errorf("leaf salt has %d bytes, expected %d", len(d.LeafSalt), ledger.LeafSaltBytes)
	}
	entry, err := d.Entry.verify(d.LeafSalt, d.Size, d.Root)
	if err != nil {
		return nil, fmt.Errorf("private entry %d: %w", d.Entry.Index, err)
	}
	// A company writes its private chain alone, and could imitate a shared entry there.
	if entry.Kind < ledger.KindOpening {
		return nil, fmt.Errorf("private entry %d has kind %d, which only the shared chain holds", entry.Index, entry.Kind)
	}
	if entry.Kind != ledger.KindPrivate {
		return nil, fmt.Errorf("private entry %d has kind %d, expected a transaction", entry.Index, entry.Kind)
	}
	// A private contract of release 0.1.0 can be called commitment.
	if name := entry.Transaction.Contract; consortium.IsBuiltInContract(name) && name != commitment.Name {
		return nil, fmt.Errorf("private entry %d is a transaction of the contract %s, which only the shared chain holds",
			entry.Index, name)
	}
	entry.Origin = d.Company
	return &entry, nil
}

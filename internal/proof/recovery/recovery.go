// Package recovery builds and checks the plan of an offline recovery, by which the operators of n - f companies start
// a new epoch when too few companies can vote. See docs/operate/governance.md.
//
// A recovery appends one entry, the next configuration, to the longest shared chain that a recovering voter holds. The
// recovering voters sign the resulting checkpoint with their recovery keys, which makes it the epoch's last
// certificate.
package recovery

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// Ledger describes the end of one node's shared chain.
type Ledger struct {
	Consortium chain.Hash `json:"consortium"`
	Company    string     `json:"company"`
	// Config is that of the epoch without a quorum.
	Config *consortium.Config `json:"config"`
	Slot   uint64             `json:"slot"`
	Size   uint64             `json:"size"`
	Root   chain.Hash         `json:"root"`
	// Frontier is the argument of chain.ResumeTree.
	Frontier []chain.Hash `json:"frontier"`
	// EndsEpoch is set if the last slot has enacted a change, and lacks only its certificate.
	EndsEpoch bool `json:"ends_epoch,omitempty"`
	// Certificate is the encoding of the node's highest certificate.
	Certificate []byte `json:"certificate,omitempty"`
	// UsableKeys are the public signing keys that the node holds and has not retired. A plan omits them.
	UsableKeys []ed25519.PublicKey `json:"usable_keys,omitempty"`
}

// CanSignIn reports whether the node can use its company's signing key of config.
func (l *Ledger) CanSignIn(config *consortium.Config) bool {
	member := config.GetMember(l.Company)
	return member != nil &&
		slices.ContainsFunc(l.UsableKeys, func(key ed25519.PublicKey) bool { return key.Equal(member.SigningKey) })
}

func (l *Ledger) getCheckpoint() ledger.Checkpoint {
	return ledger.Checkpoint{Epoch: l.Config.Epoch, Slot: l.Slot, Size: l.Size, Root: l.Root}
}

// Plan is what the recovering voters sign.
type Plan struct {
	Base Ledger `json:"base"`
	// Requests have no effect if Base ends its epoch.
	Requests []Request `json:"requests,omitempty"`
	// ID becomes consortium.Recovery.ID.
	ID uint64 `json:"id,omitempty,string"`
}

// NewPlan returns a plan without requests, with a new ID.
func NewPlan(base Ledger, now time.Time) Plan {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	base.UsableKeys = nil
	return Plan{Base: base, ID: base.Config.ComputeRecoveryID(now, binary.BigEndian.Uint64(random[:]))}
}

// Signature is one company's approval of a Plan.
type Signature struct {
	Company   string `json:"company"`
	Signature []byte `json:"signature"`
}

// BuildSlot returns the checkpoint that ends the epoch. Unless Base has that checkpoint already, it also returns the
// configuration that leads to it.
func (p *Plan) BuildSlot() (ledger.Checkpoint, *consortium.Config, error) {
	base := &p.Base
	if base.Config == nil || base.Config.Validate() != nil || !base.Config.HasRuleVersion(consortium.RuleVersion2) {
		return ledger.Checkpoint{}, nil, errors.New(
			"a recovery needs a configuration of rule version 2, with recovery keys",
		)
	}
	checkpoint := base.getCheckpoint()
	tree, err := chain.ResumeTree(base.Size, base.Root, base.Frontier)
	if err != nil || base.EndsEpoch {
		return checkpoint, nil, err
	}
	next, err := p.buildNextConfig()
	if err != nil {
		return checkpoint, nil, err
	}
	tree.Append(ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindConfiguration, Config: next.Encode()}))
	checkpoint.Slot++
	checkpoint.Size, checkpoint.Root = tree.GetSize(), tree.GetRoot()
	return checkpoint, next, nil
}

func (p *Plan) buildNextConfig() (*consortium.Config, error) {
	current, change := p.Base.Config, governance.Change{}
	for _, request := range p.Requests {
		if err := cmp.Or(request.checkSignature(current), request.checkEpoch(current)); err != nil {
			return nil, err
		}
		change.Update = append(change.Update, governance.Update{
			Name: request.Company, SigningKey: request.SigningKey, CACertificates: request.CACertificates,
			Addresses: request.Addresses,
		})
	}
	next, err := change.BuildConfig(current)
	if err != nil {
		return nil, err
	}
	if count := len(ListRecoveringVoters(current, next)); count < current.GetQuorum() {
		return nil, fmt.Errorf("%d companies have a new signing key, expected at least %d", count, current.GetQuorum())
	}
	recovery := consortium.Recovery{Epoch: next.Epoch, Slot: p.Base.Slot + 1, Index: p.Base.Size, ID: p.ID}
	next.Recoveries = append(next.Recoveries, recovery)
	return next, next.Validate()
}

// ListRecoveringVoters returns the voting members whose signing key a recovery from current to next replaces.
func ListRecoveringVoters(current, next *consortium.Config) (names []string) {
	for index, member := range current.Members {
		if !member.SigningKey.Equal(next.Members[index].SigningKey) {
			names = append(names, member.Name)
		}
	}
	return names
}

// CheckLedger returns an error unless the plan is for the epoch of own, and keeps all its entries.
func (p *Plan) CheckLedger(own *Ledger) error {
	switch base := &p.Base; {
	case own.Consortium != base.Consortium:
		return errors.New("the plan is for another consortium")
	case own.Size > base.Size:
		return fmt.Errorf("%s holds %d shared entries, but the plan keeps only the %d of %s; make a new plan at %[1]s",
			own.Company, own.Size, base.Size, base.Company)
	case !bytes.Equal(own.Config.Encode(), base.Config.Encode()):
		return fmt.Errorf("the plan's epoch %d is not the epoch %d of %s; let it catch up from %s",
			base.Config.Epoch, own.Config.Epoch, own.Company, base.Company)
	case own.Size == base.Size && (own.Root != base.Root || own.Slot != base.Slot || own.EndsEpoch != base.EndsEpoch):
		return fmt.Errorf("the plan's shared chain differs from that of %s", own.Company)
	}
	return nil
}

// GetMissingEntry returns the encoded configuration that own must append to reach the plan's checkpoint. That is nil if
// own has reached it, as after an interrupted "recovery apply".
func (p *Plan) GetMissingEntry(own *Ledger) ([]byte, error) {
	checkpoint, next, err := p.BuildSlot()
	if err != nil || own.getCheckpoint() == checkpoint && own.EndsEpoch {
		return nil, err
	}
	if err := p.CheckLedger(own); err != nil {
		return nil, err
	}
	if own.Size < p.Base.Size {
		return nil, fmt.Errorf("this company lacks entries that the plan keeps; apply it at %s", p.Base.Company)
	}
	return next.Encode(), nil
}

// FollowsOrdinaryEnd reports whether the plan is for an epoch after epoch, and no recovery has ended epoch with an
// entry.
func (p *Plan) FollowsOrdinaryEnd(epoch uint64) bool {
	endsEpoch := func(recovery consortium.Recovery) bool { return recovery.Epoch == epoch+1 }
	return p.Base.Config.Epoch > epoch && !slices.ContainsFunc(p.Base.Config.Recoveries, endsEpoch)
}

// CheckMissingEntries returns an error if the plan has entries that own lacks, and that its author may have invented.
// Either their certificate vouches for them, or the signatures of the plan by more than f recovering voters.
// CheckLedger must return nil.
func (p *Plan) CheckMissingEntries(own *Ledger, signatures []Signature) error {
	base := &p.Base
	witnesses, keyring, err := p.collectSignatures(signatures)
	if err != nil || own.Size == base.Size || len(witnesses.Shares) > base.Config.FaultCount {
		return err
	}
	certificate, err := ledger.DecodeCertificate(base.Certificate)
	if err == nil && !base.EndsEpoch && certificate.Checkpoint == base.getCheckpoint() &&
		certificate.Verify(keyring) == nil {
		return nil
	}
	return fmt.Errorf("%s lacks the last %d entries of the plan, which have neither a certificate nor the signatures "+
		"of %d recovering voters", own.Company, base.Size-own.Size, base.Config.FaultCount+1)
}

// SignCheckpoint returns company's signature under its recovery key.
func (p *Plan) SignCheckpoint(company string, key ed25519.PrivateKey) (Signature, error) {
	checkpoint, _, err := p.BuildSlot()
	if err != nil {
		return Signature{}, err
	}
	id := consortium.ID(p.Base.Consortium)
	signature := consortium.NewSigner(id, key).SignText(checkpoint.FormatText(id))
	return Signature{company, signature[:]}, nil
}

// BuildCertificate returns the certificate that signatures form, if they are valid and those of a quorum.
func (p *Plan) BuildCertificate(signatures []Signature) (ledger.Certificate, error) {
	certificate, keyring, err := p.collectSignatures(signatures)
	if err != nil {
		return certificate, err
	}
	return certificate, certificate.Verify(keyring)
}

// collectSignatures verifies signatures. It returns them as a certificate, with the keyring of its epoch.
func (p *Plan) collectSignatures(signatures []Signature) (ledger.Certificate, *consortium.Keyring, error) {
	checkpoint, _, err := p.BuildSlot()
	if err != nil {
		return ledger.Certificate{}, nil, err
	}
	keyring, err := consortium.NewKeyring(consortium.ID(p.Base.Consortium), p.Base.Config)
	if err != nil {
		return ledger.Certificate{}, nil, err
	}
	certificate := ledger.Certificate{Checkpoint: checkpoint, IsRecovery: true}
	var shares []ledger.Share
	for _, signature := range signatures {
		share := ledger.Share{MemberIndex: p.Base.Config.FindMember(signature.Company)}
		copy(share.Signature[:], signature.Signature)
		certificate.Shares = []ledger.Share{share}
		if certificate.VerifyThreshold(keyring, 1) != nil {
			return certificate, nil, fmt.Errorf("the signature of %.40q is not for this plan", signature.Company)
		}
		shares = append(shares, share)
	}
	slices.SortFunc(shares, func(a, b ledger.Share) int { return cmp.Compare(a.MemberIndex, b.MemberIndex) })
	certificate.Shares = slices.Compact(shares)
	return certificate, keyring, nil
}

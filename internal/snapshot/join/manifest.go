package join

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// certifiedEntry is a range of one entry, proved under a certificate.
type certifiedEntry struct {
	certificate ledger.Certificate
	entry       chain.Range
}

func appendCertifiedEntry(buffer []byte, encoded certifiedEntry) []byte {
	return appendRange(ledger.AppendCertificate(buffer, encoded.certificate), encoded.entry)
}

func readCertifiedEntry(reader *codec.Reader) certifiedEntry {
	return certifiedEntry{ledger.ReadCertificate(reader), readRange(reader)}
}

func (e *certifiedEntry) verifyEntry(id consortium.ID, config *consortium.Config) (ledger.Entry, error) {
	keyring, err := consortium.NewKeyring(id, config)
	if err != nil {
		return ledger.Entry{}, err
	}
	if err := e.certificate.Verify(keyring); err != nil {
		return ledger.Entry{}, err
	}
	err = chain.VerifyRange(e.entry.Start, e.entry.Entries, e.entry.Proof, e.certificate.Size, e.certificate.Root)
	if err != nil || len(e.entry.Entries) != 1 {
		return ledger.Entry{}, fmt.Errorf("entry %d is not in the certified chain", e.entry.Start)
	}
	return ledger.DecodeEntry(e.entry.Entries[0])
}

// manifest leads from the genesis to the digest of each chunk of a snapshot.
type manifest struct {
	// epochEnds holds the last entry of each ended epoch, and certifying the entry that certified the snapshot.
	epochEnds  []certifiedEntry
	certifying certifiedEntry
	digests    []byte
	// removedCompanies is not encoded. verifyClaim sets it to the companies that the end of some epoch has removed.
	removedCompanies []string
}

func (m *manifest) encode() []byte {
	buffer := appendCertifiedEntry(codec.AppendList(nil, m.epochEnds, appendCertifiedEntry), m.certifying)
	return append(buffer, m.digests...)
}

func decodeManifest(data []byte) (manifest, error) {
	reader := codec.NewReader(data)
	decoded := manifest{
		epochEnds:  codec.ReadList(reader, maxEpochCount, readCertifiedEntry),
		certifying: readCertifiedEntry(reader), digests: reader.ReadRest(),
	}
	return decoded, reader.Finish()
}

// verifyClaim returns the certified claim. Its epochs must pass through known, a configuration that the caller
// trusts, so that keys which were replaced before it cannot forge a chain.
func (m *manifest) verifyClaim(genesis, known *consortium.Config) (commitment.Claim, error) {
	id, config := genesis.ComputeID(), genesis
	for _, end := range m.epochEnds {
		entry, err := end.verifyEntry(id, config)
		if err != nil {
			return commitment.Claim{}, err
		}
		if entry.Kind != ledger.KindConfiguration || end.entry.Start != end.certificate.Size-1 {
			return commitment.Claim{}, fmt.Errorf("entry %d does not end epoch %d", end.entry.Start, config.Epoch)
		}
		previousMembers := config.ListAllMembers()
		if config, err = consortium.ParseConfig(entry.Config); err != nil {
			return commitment.Claim{}, err
		}
		for _, member := range previousMembers {
			if config.GetAnyMember(member.Name) == nil {
				m.removedCompanies = append(m.removedCompanies, member.Name)
			}
		}
		if config.Epoch == known.Epoch && !bytes.Equal(config.Encode(), known.Encode()) {
			return commitment.Claim{}, fmt.Errorf("its epoch %d differs from the contacts file", known.Epoch)
		}
	}
	if config.Epoch < known.Epoch {
		return commitment.Claim{}, fmt.Errorf("it is in epoch %d, expected at least %d", config.Epoch, known.Epoch)
	}
	entry, err := m.certifying.verifyEntry(id, config)
	if err != nil {
		return commitment.Claim{}, err
	}
	claim, isCertified := commitment.DecodeCertifiedClaim(&entry)
	if !isCertified || claim.Kind != commitment.KindSnapshot || claim.Digest != sha256.Sum256(m.digests) {
		return commitment.Claim{}, errors.New("its snapshot is not the certified one")
	}
	return claim, nil
}

package ledger

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/note"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

const (
	certificateVersion = 1
	// recoveryCertificateVersion stands for Certificate.IsRecovery.
	recoveryCertificateVersion = 2
	checkpointTextFormat       = "nerova/v1/%s\n%d\n%s\nepoch %d\nslot %d\n"
)

// Checkpoint describes the shared chain at the end of a slot. Slots count from
// 1, across epochs; slot 0 is the genesis entry alone and needs no signatures.
type Checkpoint struct {
	Epoch uint64
	Slot  uint64
	Size  uint64
	Root  Hash
}

// FormatText returns the C2SP checkpoint text that companies sign with
// Signer.SignText. Epoch and slot are extension lines.
func (c Checkpoint) FormatText(id consortium.ID) []byte {
	return fmt.Appendf(nil, checkpointTextFormat, id, c.Size, base64.StdEncoding.EncodeToString(c.Root[:]), c.Epoch,
		c.Slot)
}

// ParseCheckpointText reads what FormatText wrote for consortium id.
func ParseCheckpointText(id consortium.ID, text string) (Checkpoint, error) {
	var checkpoint Checkpoint
	var idText, rootText string
	if _, err := fmt.Sscanf(
		text, checkpointTextFormat, &idText, &checkpoint.Size, &rootText, &checkpoint.Epoch, &checkpoint.Slot,
	); err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint text is malformed: %w", err)
	}
	root, err := base64.StdEncoding.DecodeString(rootText)
	copy(checkpoint.Root[:], root)
	if err != nil || string(checkpoint.FormatText(id)) != text {
		return Checkpoint{}, fmt.Errorf("checkpoint text is not a checkpoint of consortium %s", id)
	}
	return checkpoint, nil
}

// AppendCheckpoint appends the epoch, slot, size and root.
func AppendCheckpoint(buffer []byte, checkpoint Checkpoint) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, checkpoint.Epoch), checkpoint.Slot)
	return append(codec.AppendUint(buffer, checkpoint.Size), checkpoint.Root[:]...)
}

// ReadCheckpoint reads what AppendCheckpoint wrote.
func ReadCheckpoint(reader *codec.Reader) Checkpoint {
	checkpoint := Checkpoint{Epoch: reader.ReadUint(), Slot: reader.ReadUint(), Size: reader.ReadUint()}
	reader.ReadInto(checkpoint.Root[:])
	return checkpoint
}

// Share is one member's signature of a checkpoint.
type Share struct {
	// MemberIndex refers to the configuration of the checkpoint's epoch.
	MemberIndex int
	Signature   consortium.Signature
}

// Certificate is a checkpoint with signatures, in ascending member order.
type Certificate struct {
	Checkpoint
	Shares []Share
	// IsRecovery is set if the members' recovery keys signed, instead of their signing keys. The slot ends its epoch.
	IsRecovery bool
}

// Verify returns nil if n - f members of keyring's epoch signed the checkpoint.
func (c Certificate) Verify(keyring *consortium.Keyring) error {
	return c.VerifyThreshold(keyring, keyring.Config.GetQuorum())
}

// VerifyThreshold returns nil if the certificate has at least threshold
// shares, all valid and from distinct members of keyring's epoch.
func (c Certificate) VerifyThreshold(keyring *consortium.Keyring, threshold int) error {
	if c.Epoch != keyring.Config.Epoch {
		return fmt.Errorf("certificate has epoch %d, expected %d", c.Epoch, keyring.Config.Epoch)
	}
	if len(c.Shares) < threshold {
		return fmt.Errorf("certificate has %d signatures, expected at least %d", len(c.Shares), threshold)
	}
	if c.IsRecovery {
		var err error
		if keyring, err = consortium.NewKeyring(keyring.ID, keyring.Config.GetRecoverySigners()); err != nil {
			return fmt.Errorf("epoch %d has no recovery keys", c.Epoch)
		}
	}
	text, previousIndex := c.FormatText(keyring.ID), -1
	for _, share := range c.Shares {
		if share.MemberIndex <= previousIndex || !keyring.VerifyText(share.MemberIndex, text, share.Signature) {
			return fmt.Errorf("certificate has an invalid or repeated signature of member %d", share.MemberIndex)
		}
		previousIndex = share.MemberIndex
	}
	return nil
}

// FormatNote returns the certificate as a C2SP signed note. Each key is named
// after its company. config is the configuration of the certificate's epoch.
func (c Certificate) FormatNote(id consortium.ID, config *consortium.Config) ([]byte, error) {
	if c.IsRecovery {
		config = config.GetRecoverySigners()
	}
	signedNote := &note.Note{Text: string(c.FormatText(id))}
	for _, share := range c.Shares {
		if share.MemberIndex >= len(config.Members) {
			return nil, fmt.Errorf("certificate names member %d of %d", share.MemberIndex, len(config.Members))
		}
		verifier, err := NewNoteVerifier(&config.Members[share.MemberIndex])
		if err != nil {
			return nil, err
		}
		signature := append(binary.BigEndian.AppendUint32(nil, verifier.KeyHash()), share.Signature[:]...)
		signedNote.Sigs = append(signedNote.Sigs, note.Signature{
			Name: verifier.Name(), Hash: verifier.KeyHash(), Base64: base64.StdEncoding.EncodeToString(signature),
		})
	}
	return note.Sign(signedNote)
}

// NewNoteVerifier returns the verifier of member's signed-note signatures.
func NewNoteVerifier(member *consortium.Member) (note.Verifier, error) {
	key, err := note.NewEd25519VerifierKey(member.Name, member.SigningKey)
	if err != nil {
		return nil, err
	}
	return note.NewVerifier(key)
}

// AppendCertificate appends the version byte, the checkpoint and the list of
// (member index byte, signature).
func AppendCertificate(buffer []byte, certificate Certificate) []byte {
	version := byte(certificateVersion)
	if certificate.IsRecovery {
		version = recoveryCertificateVersion
	}
	buffer = AppendCheckpoint(append(buffer, version), certificate.Checkpoint)
	return codec.AppendList(buffer, certificate.Shares, func(buffer []byte, share Share) []byte {
		return append(append(buffer, byte(share.MemberIndex)), share.Signature[:]...)
	})
}

// ReadCertificate reads what AppendCertificate wrote. It checks no signature.
func ReadCertificate(reader *codec.Reader) Certificate {
	version := reader.ReadUint8()
	if version != certificateVersion && version != recoveryCertificateVersion {
		reader.Fail("certificate has unknown version %d", version)
	}
	return Certificate{
		IsRecovery: version == recoveryCertificateVersion,
		Checkpoint: ReadCheckpoint(reader),
		Shares: codec.ReadList(reader, consortium.MaxMemberCount, func(reader *codec.Reader) Share {
			share := Share{MemberIndex: int(reader.ReadUint8())}
			reader.ReadInto(share.Signature[:])
			return share
		}),
	}
}

// DecodeCertificate reads data that holds exactly one certificate.
func DecodeCertificate(data []byte) (Certificate, error) {
	reader := codec.NewReader(data)
	certificate := ReadCertificate(reader)
	return certificate, reader.Finish()
}

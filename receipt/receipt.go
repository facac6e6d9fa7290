// Package receipt verifies proofs of ledger entries offline, from the genesis
// file alone.
//
// A receipt is a JSON document. Byte strings and hashes are standard base64.
// Each checkpoint is a C2SP signed note, and each proof is an RFC 6962
// inclusion proof with the leaf's sibling first, so golang.org/x/mod/sumdb/note
// and sumdb/tlog verify a receipt without this package. See docs/use/proofs.md.
package receipt

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// Format is the value of Receipt.Format.
const Format = "nerova-receipt/v1"

// Limits of one receipt.
const (
	MaxBytes      = 64 << 20
	MaxEntryCount = 20_000
)

// Receipt proves one shared entry, a container's history or holders, or one private entry.
type Receipt struct {
	Format string `json:"format"`
	// Epochs leads from the genesis file to the configuration that signed
	// Checkpoint. Element N ends epoch N.
	Epochs []EpochChange `json:"epochs,omitempty"`
	// Checkpoint is a certificate: a note signed by n - f companies.
	Checkpoint string `json:"checkpoint"`
	// Entries are entries of the shared chain under Checkpoint, oldest first.
	Entries []ProvedEntry `json:"entries"`
	// Container is set if Entries is that container's history from its first entry.
	Container string `json:"container,omitempty"`
	// HoldersOf is set if Entries is that container's registrations, transfers and
	// annulments from its first entry.
	HoldersOf string `json:"holders_of,omitempty"`
	// State proves that no entry of Container or HoldersOf follows Entries. Rule version 1 had no such proof.
	State *StateProof `json:"state,omitempty"`
	// Private is set if Entries is the slot header that holds its anchor.
	Private *Disclosure `json:"private,omitempty"`
}

// ProvedEntry is a chain entry with its inclusion proof.
type ProvedEntry struct {
	Index uint64 `json:"index"`
	// Data is what ledger.DecodeEntry reads. In the shared chain it is the leaf.
	Data  []byte      `json:"data"`
	Proof []tlog.Hash `json:"proof"`
	// DetailsKey discloses the encrypted details of this custody entry, and of no other.
	DetailsKey []byte `json:"details_key,omitempty"`
}

// StateProof shows one page of the container table, under a root that n - f companies certified.
type StateProof struct {
	// Commitment is the shared entry that certified the root.
	Commitment ProvedEntry `json:"commitment"`
	PageIndex  uint64      `json:"page_index"`
	// Page is the leaf that custody.AppendPageLeaf returns.
	Page  []byte      `json:"page"`
	Proof []tlog.Hash `json:"proof"`
}

// EpochChange proves the configuration of the next epoch.
type EpochChange struct {
	// Checkpoint is the last certificate of the epoch.
	Checkpoint string `json:"checkpoint"`
	// Entry is the last entry under it, which holds the next configuration.
	Entry ProvedEntry `json:"entry"`
}

// Disclosure opens a batch's anchor to prove one private entry. Beyond that
// entry, it reveals only the size of the private chain at the anchor.
type Disclosure struct {
	Company     string `json:"company"`
	BatchNumber uint64 `json:"batch_number"`
	// AnchorSalt, Size and Root are the arguments of ledger.ComputeAnchor.
	AnchorSalt tlog.Hash `json:"anchor_salt"`
	Size       uint64    `json:"size"`
	Root       tlog.Hash `json:"root"`
	// The leaf is LeafSalt followed by Entry.Data.
	LeafSalt []byte      `json:"leaf_salt"`
	Entry    ProvedEntry `json:"entry"`
}

// Encode returns the receipt as compact JSON.
func (r *Receipt) Encode() []byte {
	data, err := json.Marshal(r)
	if err != nil {
		panic(err) // A Receipt has no field that can fail to encode.
	}
	return data
}

// Parse reads a receipt without verifying it. The document may have been
// reformatted, but must hold exactly the values that Encode writes: encoding/json
// alone would accept other spellings of a field name or a base64 string.
func Parse(document []byte) (*Receipt, error) {
	if len(document) > MaxBytes {
		return nil, fmt.Errorf("receipt has %d bytes, limit %d", len(document), MaxBytes)
	}
	var given, canonical any
	if err := strict.DecodeJSON(document, &given); err != nil {
		return nil, fmt.Errorf("receipt is not valid JSON, or is ambiguous: %w", err)
	}
	// tlog.Hash resolves no escape in a string, so it gets the values encoded again.
	parsed := &Receipt{}
	unescaped, err := json.Marshal(given)
	if err == nil {
		err = json.Unmarshal(unescaped, parsed)
	}
	if err != nil {
		return nil, fmt.Errorf("receipt is not valid JSON of the expected form: %w", err)
	}
	if parsed.Format != Format {
		return nil, fmt.Errorf("receipt has format %.40q, expected %q", parsed.Format, Format)
	}
	if strict.DecodeJSON(parsed.Encode(), &canonical) != nil || !reflect.DeepEqual(given, canonical) {
		return nil, errors.New("receipt has an unknown, missing or misspelled field, " +
			"or a value that is not in its canonical encoding")
	}
	return parsed, nil
}

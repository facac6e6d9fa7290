package consortium

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// Limits of Participants.Encode, before rule version 6 and from it on. A row with one CA has about 900 bytes.
const (
	version4TableBytes = 3 << 20
	version6TableBytes = 16 << 20
)

// GetMaxParticipantTableBytes returns the size of Participants.Encode that the admission of a participant may reach.
func (c *Config) GetMaxParticipantTableBytes() int {
	if c.HasRuleVersion(RuleVersion6) {
		return version6TableBytes
	}
	return version4TableBytes
}

// voterTableBytes are added from rule version 5 on. A new voter is a participant until it has caught up, and no other
// row may grow into them.
const voterTableBytes = 128 << 10

// GetParticipantTableLimit returns the size of Participants.Encode that the admission of a voter may reach.
func (c *Config) GetParticipantTableLimit() int {
	if c.HasRuleVersion(RuleVersion5) {
		return c.GetMaxParticipantTableBytes() + voterTableBytes
	}
	return c.GetMaxParticipantTableBytes()
}

// GetEncodedBytes returns the size of Encode, unless the table has no row.
func (p *Participants) GetEncodedBytes() int {
	if p == nil {
		return 0
	}
	return p.encodedBytes + 1
}

// ParticipantStatus is the state of a participant's row.
type ParticipantStatus string

// A row is never deleted, so its ID, name and version never pass to another company.
const (
	// ParticipantActive holds containers and signs batches.
	ParticipantActive ParticipantStatus = "active"
	// ParticipantRemoved keeps the fields that the company had at its removal.
	ParticipantRemoved ParticipantStatus = "removed"
	// ParticipantPromoted has only an ID and a name, because the epoch's configuration describes the company.
	ParticipantPromoted ParticipantStatus = "promoted"
)

// Participant is the row of a company that writes without a vote, from RuleVersion4 on.
type Participant struct {
	Member
	Status ParticipantStatus `json:"status"`
	// Version is the index of the shared entry that last changed the row. The change applies from the next slot.
	Version uint64 `json:"version"`
	// Scope is ScopeView, or empty for ScopeFull.
	Scope Scope `json:"scope,omitempty"`
	// ConversionIndex is set if a full member or a voter has got ScopeView: it is the index of the shared entry that gave
	// it. The company may still fetch the whole chain up to the end of that slot.
	ConversionIndex uint64 `json:"conversion_index,omitempty"`
	// InspectQuota, unless 0, replaces DefaultInspectQuota. It needs RuleVersion6.
	InspectQuota int `json:"inspect_quota,omitempty"`
}

// participantRow is a Participant with the values that tables derive from it once, and then share.
type participantRow struct {
	Participant
	encoded []byte
	// expandedKey is set by the first Verify, because a node that only follows the chain needs none.
	expandedKey atomic.Pointer[voi.ExpandedPublicKey]
}

// Participants is the immutable table of all participant rows after a slot. nil is the empty table. No method's time
// grows with the table, unless it returns or builds a whole one.
type Participants struct {
	// rowsByID is indexed by MemberID, and is nil for a company that never was a participant.
	rowsByID     []*participantRow
	rowsByName   map[string]*participantRow
	prefixOwners map[string]string
	encodedBytes int
	hasViewRows  bool
	// digest is set by the first GetDigest.
	digest atomic.Pointer[[sha256.Size]byte]
}

// Update returns a table in which each of changed replaces the row with its ID. Without a change, it returns p.
func (p *Participants) Update(changed []Participant) *Participants {
	if len(changed) == 0 {
		return p
	}
	next := &Participants{
		rowsByID: slices.Clone(p.getRows()), rowsByName: map[string]*participantRow{}, prefixOwners: map[string]string{},
	}
	for _, participant := range changed {
		if missingCount := int(participant.ID) + 1 - len(next.rowsByID); missingCount > 0 {
			next.rowsByID = append(next.rowsByID, make([]*participantRow, missingCount)...)
		}
		next.rowsByID[participant.ID] = &participantRow{Participant: participant, encoded: encodeJSON(participant)}
	}
	for row := range next.visitRows {
		next.rowsByName[row.Name] = row
		next.encodedBytes += len(row.encoded) + 1
		next.hasViewRows = next.hasViewRows || row.HasViewScope()
		if row.Status == ParticipantActive {
			for _, prefix := range row.Prefixes {
				next.prefixOwners[prefix] = row.Name
			}
		}
	}
	return next
}

func (p *Participants) getRows() []*participantRow {
	if p == nil {
		return nil
	}
	return p.rowsByID
}

func (p *Participants) visitRows(yield func(*participantRow) bool) {
	for _, row := range p.getRows() {
		if row != nil && !yield(row) {
			return
		}
	}
}

// Find returns the row of the company called name, whatever its status, or nil.
func (p *Participants) Find(name string) *Participant {
	if p != nil {
		if row := p.rowsByName[name]; row != nil {
			return &row.Participant
		}
	}
	return nil
}

// FindByID returns the row with id, whatever its status, or nil.
func (p *Participants) FindByID(id MemberID) *Participant {
	if rows := p.getRows(); int(id) < len(rows) && rows[id] != nil {
		return &rows[id].Participant
	}
	return nil
}

// IsActive reports whether the row, which may be nil, has ParticipantActive.
func (p *Participant) IsActive() bool { return p != nil && p.Status == ParticipantActive }

// FindPrefixOwner returns the active participant with one of whose Prefixes containerNumber starts, or "".
func (p *Participants) FindPrefixOwner(containerNumber string) string {
	if p == nil {
		return ""
	}
	length := len(containerNumber)
	return cmp.Or(p.prefixOwners[containerNumber[:min(length, 3)]], p.prefixOwners[containerNumber[:min(length, 4)]])
}

// ListRows returns all rows in the order of their IDs.
func (p *Participants) ListRows() []Participant { return p.ListChangedRows(nil) }

// VisitRemovedNames yields the name of each removed participant.
func (p *Participants) VisitRemovedNames(yield func(string) bool) {
	for row := range p.visitRows {
		if row.Status == ParticipantRemoved && !yield(row.Name) {
			return
		}
	}
}

// ListChangedRows returns the rows that calls of Update have set since the table previous, in the order of their IDs.
func (p *Participants) ListChangedRows(previous *Participants) (changed []Participant) {
	if p == previous {
		return nil
	}
	for row := range p.visitRows {
		if previous.FindByID(row.ID) != &row.Participant {
			changed = append(changed, row.Participant)
		}
	}
	return changed
}

// Verify reports whether the active participant called name signed statement in consortium id. It is safe for
// concurrent use.
func (p *Participants) Verify(id ID, name string, statement Statement, signature Signature) bool {
	if !p.Find(name).IsActive() {
		return false
	}
	row := p.rowsByName[name]
	key := row.expandedKey.Load()
	if key == nil {
		var err error
		if key, err = expandKey(row.SigningKey); err != nil {
			return false
		}
		row.expandedKey.Store(key)
	}
	return voi.VerifyExpandedWithOptions(key, statement.encodeForSigning(id), signature[:], verifyOptions)
}

// Encode returns the canonical JSON array of all rows.
func (p *Participants) Encode() []byte {
	var rows [][]byte
	for row := range p.visitRows {
		rows = append(rows, row.encoded)
	}
	return slices.Concat([]byte("["), bytes.Join(rows, []byte(",")), []byte("]"))
}

// GetDigest returns the SHA-256 of Encode. Only the first call computes it. p must not be nil.
func (p *Participants) GetDigest() [sha256.Size]byte {
	if p.digest.Load() == nil {
		p.digest.Store(new(sha256.Sum256(p.Encode())))
	}
	return *p.digest.Load()
}

// ParseParticipants decodes the result of Participants.Encode.
func ParseParticipants(data []byte) (*Participants, error) {
	var rows []Participant
	if err := strict.DecodeJSON(data, &rows); err != nil {
		return nil, err
	}
	return (*Participants)(nil).Update(rows), nil
}

// EncodeMember returns the canonical JSON form of Member.
func (p *Participant) EncodeMember() []byte { return encodeJSON(p.Member) }

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // Configurations and rows hold only strings, numbers and lists.
	}
	return data
}

// Validate returns an error that names the first invalid field of an active row.
func (p *Participant) Validate() error {
	if !p.IsActive() {
		return nil
	}
	return cmp.Or(p.Member.Validate(), p.checkVersion2Fields())
}

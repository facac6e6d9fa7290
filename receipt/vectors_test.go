package receipt_test

import (
	"encoding/json"
	"os"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// vectorFile holds histories of rule version 4 with their projections, which the Python verifier must reproduce.
const vectorFile = "testdata/version4/vectors.json"

const (
	vectorContainer                         = "CSQU3054383"
	vectorCarrier, vectorPort, vectorIssuer = "company0", "company1", "company2"
	dayMillis                               = int64(24 * time.Hour / time.Millisecond)
)

type vectorHistory struct {
	ConsortiumID    []byte                      `json:"consortium_id"`
	TimeCorrections []consortium.TimeCorrection `json:"time_corrections,omitempty"`
	CompleteUntil   int64                       `json:"complete_until"`
	Entries         []vectorEntry               `json:"entries"`
}

type vectorEntry struct {
	Index      uint64       `json:"index"`
	Data       []byte       `json:"data"`
	DetailsKey []byte       `json:"details_key,omitempty"`
	Expected   vectorRecord `json:"expected"`
}

type vectorRecord struct {
	Operation        string   `json:"operation"`
	Action           string   `json:"action"`
	Version          uint64   `json:"version"`
	Company          string   `json:"company,omitempty"`
	ReferenceIndex   uint64   `json:"reference_index,omitempty"`
	DisclosedIndexes []uint64 `json:"disclosed_indexes,omitempty"`
	State            string   `json:"state,omitempty"`
	ChangedBy        uint64   `json:"changed_by,omitempty"`
	IsEffective      bool     `json:"is_effective,omitempty"`
	IsConfidential   bool     `json:"is_confidential,omitempty"`
	Remark           string   `json:"remark,omitempty"`
}

// vectorBuilder runs the contract, and collects the entries of one container.
type vectorBuilder struct {
	*contracttest.Ledger
	t       *testing.T
	entries []vectorEntry
	history []custody.HistoryEntry
}

// commit encrypts any details of operation. The vector has their key unless the remark is "confidential".
func (b *vectorBuilder) commit(origin string, operation custody.Operation) uint64 {
	operation.Container = vectorContainer
	sender, groupKey := custody.Sender{Company: origin}, &custody.GroupKey{1}
	payload, err := operation.Encode()
	if operation.Event.HasDetails() {
		payload, err = operation.AppendSealed(nil, sender, groupKey, custody.KeyReference{KeyIndex: 1})
	}
	require.NoError(b.t, err)
	index, outcome := b.Execute(origin, custody.Name, payload)
	require.Empty(b.t, outcome.Code, outcome.Reason)
	stored, err := b.GetEntryFunc(contract.Shared)(index)
	require.NoError(b.t, err)
	decoded, err := custody.DecodeHistoryEntry(index, &stored)
	require.NoError(b.t, err)
	entry := vectorEntry{Index: index, Data: ledger.AppendEntry(nil, &stored)}
	if operation.Event.HasDetails() && operation.Event.Remark != "confidential" {
		key := decoded.Operation.Envelope.DeriveEntryKey(sender, groupKey)
		require.NoError(b.t, decoded.Operation.Open(sender, &key))
		entry.DetailsKey, decoded.Access = key[:], custody.AccessDecrypted
	}
	b.entries, b.history = append(b.entries, entry), append(b.history, decoded)
	return index
}

func (b *vectorBuilder) finishHistory() vectorHistory {
	for position, record := range custody.Project(b.history, custody.Clock{Config: b.Config, Time: b.Time}).Records {
		expected := vectorRecord{
			Operation: record.Operation.Kind.String(), Action: record.Output.Action.String(),
			Company: record.Operation.Company, ReferenceIndex: record.Output.Reference, State: string(record.State),
			ChangedBy: record.ChangedBy, IsEffective: record.IsEffective, IsConfidential: !record.EventAccess.IsReadable(),
			Remark: record.Event.Remark, Version: record.Output.Version,
		}
		for _, key := range record.Operation.DisclosedKeys {
			expected.DisclosedIndexes = append(expected.DisclosedIndexes, key.Index)
		}
		b.entries[position].Expected = expected
	}
	return vectorHistory{new(consortium.ID)[:], b.Config.TimeCorrections, b.Time, b.entries}
}

// correctTimeAfterRequests opens a request with an explicit expiry and one without, and sets the shared time back by 3
// days. 8 days later, only the first is open.
func (b *vectorBuilder) correctTimeAfterRequests() {
	trueTime := b.Time
	b.Time += 3 * dayMillis
	b.commit(vectorPort, custody.Operation{Kind: custody.KindReceive, OfferExpiry: trueTime + 9*dayMillis})
	index := b.commit(vectorIssuer, custody.Operation{Kind: custody.KindReceive})
	b.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, Index: index, From: b.Time, To: trueTime}}
	b.Time = trueTime + 8*dayMillis
}

var vectorCases = map[string]func(b *vectorBuilder){
	"automatic disclosure": func(b *vectorBuilder) {
		index := b.commit(vectorIssuer, custody.Operation{
			Kind: custody.KindHold, Event: custody.Event{Remark: "scan"}, DisclosesToInvolved: true,
		})
		b.commit(vectorIssuer, custody.Operation{
			Kind: custody.KindDisclose, Company: vectorCarrier, Reference: index, ReaderRole: custody.RoleParty,
			DisclosedKeys: []custody.DisclosedKey{{Index: index}},
		})
		b.commit(vectorIssuer, custody.Operation{Kind: custody.KindRelease, Event: custody.Event{Remark: "confidential"}})
	},
	"movement encrypted for a prefix owner": func(b *vectorBuilder) {
		b.Config.GetMember(vectorIssuer).Prefixes = []string{vectorContainer[:4]}
		b.commit(vectorCarrier, custody.Operation{
			Kind: custody.KindMovement, Event: custody.Event{Remark: "dent"},
			PrefixOwnerID: b.Config.GetMemberID(vectorIssuer),
		})
	},
	"disclosure of a corrected movement after a recovery": func(b *vectorBuilder) {
		const recoveryID = 1 << 52
		b.Config.Recoveries = []consortium.Recovery{{Index: 1, ID: recoveryID}}
		index := b.commit(vectorCarrier, custody.Operation{Kind: custody.KindMovement, Event: custody.Event{Remark: "dent"}})
		correctionIndex := b.commit(vectorCarrier, custody.Operation{
			Kind: custody.KindCorrect, Reference: index, RecoveryID: recoveryID, Event: custody.Event{Remark: "hole"},
		})
		b.commit(vectorCarrier, custody.Operation{
			Kind: custody.KindDisclose, Company: vectorPort, Reference: index, RecoveryID: recoveryID,
			DisclosedKeys: []custody.DisclosedKey{{Index: index}, {Index: correctionIndex}},
		})
	},
	"explicit expiry outlasts a time correction": (*vectorBuilder).correctTimeAfterRequests,
	"transfer ends only the request with an explicit expiry": func(b *vectorBuilder) {
		b.correctTimeAfterRequests()
		b.commit(vectorCarrier, custody.Operation{Kind: custody.KindHandoff, Company: vectorIssuer})
	},
}

func TestVectorsOfRuleVersion4AreReproduced(t *testing.T) {
	histories := map[string]vectorHistory{}
	for name, build := range vectorCases {
		b := &vectorBuilder{Ledger: contracttest.NewWithVersion(t, consortium.RuleVersion4, custody.Contract{}), t: t}
		cryptotest.SetGlobalRandom(t, 1)
		b.Config.GetMember(vectorIssuer).Roles = []string{consortium.RoleCustoms}
		b.commit(vectorCarrier, custody.Operation{Kind: custody.KindRegister})
		build(b)
		histories[name] = b.finishHistory()
	}
	generated, err := json.MarshalIndent(histories, "", " ")
	require.NoError(t, err)
	stored, err := os.ReadFile(vectorFile)
	require.NoError(t, err)
	require.JSONEq(t, string(stored), string(generated))
}

package execution_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// scriptContract runs the words of its payload, each a command and an argument separated by a colon.
type scriptContract struct{ name string }

func (c scriptContract) Name() string              { return c.name }
func (scriptContract) Scope() contract.Scope       { return contract.Shared }
func (scriptContract) AllowsParticipants(int) bool { return true }

func (scriptContract) PeekAtomicPosition(payload []byte) contract.AtomicPosition {
	if rest, isAtomic := bytes.CutPrefix(payload, []byte("atomic:")); isAtomic {
		return contract.AtomicPosition{Index: uint64(rest[0] - '0'), Count: 2}
	}
	return contract.AtomicPosition{}
}

func (scriptContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	for word := range strings.FieldsSeq(string(payload)) {
		switch command, argument, _ := strings.Cut(word, ":"); command {
		case "put":
			ctx.State.Put([]byte(argument), []byte(ctx.Origin))
		case "fill":
			ctx.State.Put([]byte(argument), make([]byte, contract.MaxViewRecordBytes))
		case "delete":
			ctx.State.Delete([]byte(argument))
		case "member":
			ctx.Audience.AddMember(argument)
		case "row":
			ctx.Audience.AddRow([]byte(argument))
		case "reference":
			ctx.Audience.AddReference(uint64(len(argument)))
		case "publish":
			ctx.Audience.Publish()
		case "charge":
			ctx.Audience.PutUnconditionally([]byte(argument), []byte("charged"))
		case "reject":
			return contract.Reject("refused", "by the script")
		}
	}
	return contract.Outcome{}
}

type audienceState map[string][]byte

func (s audienceState) Get(key []byte) ([]byte, bool) {
	value, found := s[string(key)]
	return value, found
}
func (s audienceState) Put(key, value []byte) { s[string(key)] = bytes.Clone(value) }
func (s audienceState) Delete(key []byte)     { delete(s, string(key)) }

// describedPart is a decoded ledger.ViewPart. An absent row has the value "absent".
type describedPart struct {
	audience   []consortium.MemberID
	references []uint64
	rows       map[string]string
}

// executeScripts runs one batch of origin. participant1 and participant2, with the IDs 5 and 6, are view members.
func executeScripts(t *testing.T, state audienceState, origin, name string, scripts ...string) (parts []describedPart) {
	members := consortiumtest.NewWithVersion(consortium.RuleVersion6, "test", 4, 1)
	members.ActivateContract("custom", 1)
	table := consortiumtest.SetViewScope(consortiumtest.NewParticipants(members.Config, 3), "participant1", "participant2")
	registry, err := execution.NewRegistry(scriptContract{"custody"}, scriptContract{"custom"})
	require.NoError(t, err)
	executor := execution.NewExecutor(registry, state, nil)
	executor.StartEpoch(members.Keyring.WithParticipants(table))
	var list []byte
	for _, script := range scripts {
		list = ledger.AppendTransaction(list, ledger.Transaction{Contract: name, Payload: []byte(script)})
	}
	entry := &ledger.Entry{Kind: ledger.KindShared, Origin: origin}
	for reader := codec.NewReader(list); reader.Len() > 0; {
		executor.ExecuteNext(contract.Shared, 100, reader, entry)
		decoded, err := ledger.DecodeEntry(ledger.AppendEntry(nil, entry))
		require.NoError(t, err)
		part := describedPart{
			audience:   slices.Collect(decoded.ViewPart.VisitAudience),
			references: slices.Collect(decoded.ViewPart.VisitReferences),
		}
		for row := range decoded.ViewPart.GetRows().Iterate() {
			if part.rows == nil {
				part.rows = map[string]string{}
			}
			if part.rows[string(row.Key)] = string(row.Value); !row.Exists {
				part.rows[string(row.Key)] = "absent"
			}
		}
		parts = append(parts, part)
	}
	return parts
}

func TestEntryNamesItsAudienceAndOnlyTheAddedRows(t *testing.T) {
	type ids = []consortium.MemberID
	for _, test := range []struct {
		origin, contractName, script string
		expected                     describedPart
	}{
		{"company0", "custody", "put:a row:a member:company1 member:participant3 member:nobody", describedPart{}},
		{"participant1", "custody", "put:a", describedPart{audience: ids{5}}},
		{
			"participant2", "custody", "row:a put:a put:b row:a row:c member:participant1 member:participant2 reference:xx",
			describedPart{ids{5, 6}, []uint64{2}, map[string]string{"a": "participant2", "c": "absent"}},
		},
		{"participant2", "custody", "put:a row:a member:participant1 reference:x reject", describedPart{audience: ids{6}}},
		{"company0", "custody", "member:participant1 publish reject", describedPart{}},
		{"participant1", "custody", "publish put:a", describedPart{audience: ids{ledger.PublicLogID}}},
		{"participant1", "unknown", "", describedPart{audience: ids{5}}},
		{"company0", "custom", "put:a delete:b", describedPart{
			audience: ids{ledger.PublicLogID}, rows: map[string]string{"a": "company0", "b": "absent"},
		}},
		{"participant1", "custom", "fill:a", describedPart{audience: ids{5}}},
		{"participant1", "custom", "put:a reject", describedPart{audience: ids{5}}},
	} {
		parts := executeScripts(t, audienceState{}, test.origin, test.contractName, test.script)
		require.Equal(t, []describedPart{test.expected}, parts, "%+v", test)
	}
}

func TestAbortedAtomicRequestGoesOnlyToItsSenderAndKeepsItsCharge(t *testing.T) {
	const first = "atomic:0 put:a row:a member:participant2 charge:quota"
	state := audienceState{}
	senderOnly := describedPart{audience: []consortium.MemberID{5}}
	require.Equal(t, []describedPart{senderOnly, senderOnly},
		executeScripts(t, state, "participant1", "custody", first, "atomic:1 reject"))
	require.Equal(t, audienceState{"scustody\x00quota": []byte("charged")}, state)

	require.Equal(t, []describedPart{
		{audience: []consortium.MemberID{5, 6}, rows: map[string]string{"a": "participant1"}}, senderOnly,
	}, executeScripts(t, state, "participant1", "custody", first, "atomic:1"))
}

package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

// BenchmarkHandoffWithViewMembers executes handoffs back and forth, among 2,000 participants.
func BenchmarkHandoffWithViewMembers(b *testing.B) {
	viewMembers := []string{"participant1", "participant2"}
	for _, test := range []struct {
		name                 string
		parties, viewMembers []string
	}{
		{"no view member", []string{carrier, port}, nil},
		{"between voters", []string{carrier, port}, viewMembers},
		{"between view members", viewMembers, viewMembers},
	} {
		b.Run(test.name, func(b *testing.B) {
			chain := contracttest.NewWithVersion(b, consortium.RuleVersion6, Contract{})
			table := consortiumtest.NewParticipants(chain.Config, 2000)
			chain.Config.Participants = consortiumtest.SetViewScope(table, test.viewMembers...)
			chain.Config.GetMember(carrier).Prefixes = []string{number[:4]}
			encode := func(operation Operation) []byte {
				payload, err := operation.Encode()
				require.NoError(b, err)
				return payload
			}
			var handoffs [2][]byte
			for index, party := range test.parties {
				chain.Execute(party, Name, encode(Operation{Kind: KindAgree, Company: consortium.AllMembers}))
				handoffs[index] = encode(Operation{Kind: KindHandoff, Container: number, Company: test.parties[1-index]})
			}
			chain.Execute(carrier, Name, encode(Operation{Kind: KindRegister, Container: number}))
			index, outcome := chain.Execute(carrier, Name, handoffs[1])
			b.ReportAllocs()
			chain.RunInOneSlot(func() {
				for step := 0; b.Loop(); step++ {
					index, outcome = chain.Execute(test.parties[step%2], Name, handoffs[step%2])
				}
			})
			require.True(b, outcome.IsCommitted(), outcome.Reason)
			entry, err := chain.GetEntryFunc(contract.Shared)(index)
			require.NoError(b, err)
			b.ReportMetric(float64(len(entry.ViewPart)), "record-bytes")
		})
	}
}

func TestInspectionOfAContainerOfRuleVersion1ShowsNoHold(t *testing.T) {
	const member = "participant1"
	s := newScenarioWithVersion(t, consortium.RuleVersion1)
	s.commit(customs, Operation{Kind: KindHold, Event: Event{Remark: "narcotics"}})
	s.Config.SetRuleVersion(consortium.RuleVersion6)
	s.Config.Participants = consortiumtest.SetViewScope(consortiumtest.NewParticipants(s.Config, 1), member)
	index := s.requireAction(ActionInspected, member, Operation{Kind: KindInspect})
	entry, err := s.GetEntryFunc(contract.Shared)(index)
	require.NoError(t, err)
	require.NotContains(t, string(entry.ViewPart), customs)

	view := bufferedState{contracttest.New(t, Contract{}).GetReader(Name), map[string][]byte{}}
	require.NoError(t, ApplyRecord(view, s.Config, member, index, &entry))
	container, status, err := GetViewContainer(view, s.getClock(), member, number)
	require.NoError(t, err)
	require.Equal(t, []any{ViewInspected, carrier, 0}, []any{status, container.Holder, len(container.Holds)})
	require.Len(t, s.getContainer().Holds, 1)
}

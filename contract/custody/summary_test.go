package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// executeDatedStep executes a few operations with random event times, which can be rejected.
func (s scenario) executeDatedStep(random *rand.Rand) {
	s.Time += int64(random.IntN(3)) * int64(random.IntN(600_000))
	drawEvent := func() Event {
		event := Event{Type: []string{"", "LOAD", "GTIN", "GTOT"}[random.IntN(4)], Voyage: string(rune('A' + random.IntN(9)))}
		if random.IntN(3) > 0 {
			event.Time = s.getTimeBefore(time.Duration(random.IntN(1500)-200) * time.Second)
		}
		if random.IntN(4) == 0 {
			event.OutsideParty = "Depot"
		}
		return event
	}
	holder, company := s.getContainer().Holder, companies[random.IntN(len(companies))]
	records := s.readProjection().Records
	record := &records[max(0, len(records)-1-random.IntN(8))]
	switch choice := random.IntN(12); {
	case holder == "":
		s.execute(company, Operation{Kind: KindRegister, Event: drawEvent()})
	case choice < 3:
		s.executeRandomStep(random)
	case choice < 6:
		s.execute(holder, newHandoff(company, drawEvent()))
		s.execute(company, Operation{Kind: KindAccept, Event: drawEvent()})
	case choice < 7:
		s.execute(company, Operation{Kind: KindReceive, Event: drawEvent()})
		s.execute(holder, Operation{Kind: KindAccept, Company: company, Event: drawEvent()})
	case choice < 9:
		s.execute(holder, newMovement(drawEvent()))
	case choice < 10:
		s.execute(record.Origin, s.prepare(Operation{Kind: KindRetract, Reference: record.Index}))
	default:
		index, _ := s.execute(record.Origin, s.newCorrection(record.Index, drawEvent()))
		for _, confirmer := range companies {
			s.execute(confirmer, Operation{Kind: KindConfirmCorrection, Reference: index})
		}
	}
}

// forEachRandomHistory calls check with random histories, oldest entry first.
func forEachRandomHistory(t *testing.T, check func(s scenario, seed uint64, entries []HistoryEntry)) {
	for seed := range uint64(50) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		for range 10 + seed%50 {
			s.executeDatedStep(random)
		}
		var entries []HistoryEntry
		for _, record := range s.readProjection().Records {
			entries = append(entries, record.HistoryEntry)
		}
		check(s, seed, entries)
	}
}

func TestIncrementalAndPartialSummariesAgreeWithTheWholeHistory(t *testing.T) {
	appliedCount := 0
	forEachRandomHistory(t, func(s scenario, seed uint64, entries []HistoryEntry) {
		var incremental Summary
		for count := range entries {
			entry, whole := &entries[count], Project(entries[:count+1], s.getClock())
			expected := whole.GetSummary()
			partial, err := s.newHistoryReader().ReadSummary(number, entry.Index)
			require.NoError(t, err)
			require.Equal(t, expected, partial, "seed %d, entry %d", seed, entry.Index)
			if entry.MayChangeSummary(carrier) {
				if incremental.ApplyEntry(entry, s.getClock()) {
					appliedCount++
				} else {
					incremental = partial
				}
			}
			require.Equal(t, expected, incremental, "seed %d, entry %d", seed, entry.Index)
			if expected.Holder != "" {
				since, _ := whole.FindCustody(expected.HeldSince)
				before, _ := whole.FindCustody(expected.HeldSince - 1)
				require.Equal(t, expected.Holder, since.Holder)
				require.NotSame(t, since.HolderChange, before.HolderChange)
				requireYardEntryTime(t, whole, expected)
			}
		}
	})
	require.Greater(t, appliedCount, 200)
}

func TestChangedRecordsReproduceTheEffectiveEvents(t *testing.T) {
	forEachRandomHistory(t, func(s scenario, seed uint64, entries []HistoryEntry) {
		copied, holderIndex := map[uint64]Event{}, uint64(0)
		for count := range entries {
			entry := &entries[count]
			if entry.Output.Action.IsHolderChange() {
				holderIndex = entry.Index
			}
			if entry.MayChangeEvents(carrier) {
				projection, err := s.newHistoryReader().ReadChangeProjection(entry, holderIndex)
				require.NoError(t, err)
				for _, record := range projection.ListChangedRecords(entry.Index) {
					if copied[record.Index] = record.Event; !record.IsEffective {
						delete(copied, record.Index)
					}
				}
			}
			expected := map[uint64]Event{}
			for _, record := range Project(entries[:count+1], s.getClock()).Records {
				if record.IsEffective {
					expected[record.Index] = record.Event
				}
			}
			require.Equal(t, expected, copied, "seed %d, entry %d", seed, entry.Index)
		}
	})
}

package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// executeMovementStep makes the holder record, retract or redate a movement. Many of the times are equal.
func (s scenario) executeMovementStep(random *rand.Rand) {
	s.Time += int64(random.IntN(3)) * 700
	records := s.readProjection().Records
	record, event := &records[random.IntN(len(records))], Event{Type: []string{"INSP", "GTIN", "GTOT", ""}[random.IntN(4)]}
	if random.IntN(8) == 0 {
		event.OutsideParty = "Depot"
	}
	if random.IntN(4) > 0 {
		event.Time = s.getTimeBefore(time.Duration(random.IntN(8)-2) * time.Second)
	}
	if random.IntN(8) == 0 {
		event.Time = record.Event.Time
	}
	switch holder, choice := s.getContainer().Holder, random.IntN(5); {
	case holder == "":
	case choice == 0:
		s.execute(record.Origin, s.newRetraction(record.Index))
	case choice < 3:
		correction := s.newCorrection(record.Index, event)
		if event.OutsideParty == "" && random.IntN(2) == 0 {
			correction.ClearedFields = FieldOutsideParty
		}
		s.execute(record.Origin, correction)
	default:
		s.execute(holder, newMovement(event))
	}
}

// describeChanges returns what a feed takes from the records that entry changes.
func describeChanges(t *testing.T, reader *HistoryReader, entry *HistoryEntry, holderIndex uint64) (changes []any) {
	projection, err := reader.ReadChangeProjection(entry, holderIndex)
	require.NoError(t, err)
	for _, record := range projection.ListChangedRecords(entry.Index) {
		changes = append(changes, record.Index, record.Event, record.IsEffective, record.CorrectedBy, record.EventAccess,
			record.EventDisclosedBy, record.OutsideParty)
	}
	return changes
}

// requireOutlinedReads compares the outlined reads of each entry, in random order, with the whole history.
func (s scenario) requireOutlinedReads(t *testing.T, random *rand.Rand, seed uint64) {
	var entries []HistoryEntry
	for _, record := range s.readProjection().Records {
		entries = append(entries, record.HistoryEntry)
	}
	outlined, holderIndex := s.newHistoryReader(), s.getContainer().HolderIndex
	outlined.SetOutline(&Outline{}, s.getContainer().LastIndex)
	for _, position := range random.Perm(len(entries)) {
		entry := &entries[position]
		summary, err := outlined.ReadSummary(number, entry.Index)
		require.NoError(t, err)
		require.Equal(t, Project(entries[:position+1], s.getClock()).GetSummary(), summary, "seed %d", seed)
		if entry.MayChangeEvents(carrier) {
			require.Equal(t, describeChanges(t, s.newHistoryReader(), entry, holderIndex),
				describeChanges(t, outlined, entry, holderIndex), "seed %d, entry %d", seed, entry.Index)
		}
	}
}

func TestOutlinedReadsAgreeWithTheWholeHistory(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, first scenario) {
		for seed := range uint64(25) {
			s, random := newScenarioWithVersion(t, first.Config.Version), rand.New(rand.NewPCG(seed, 1))
			for range 80 {
				if random.Uint64N(2+seed%8) == 0 {
					s.executeDatedStep(random)
				} else {
					s.executeMovementStep(random)
				}
			}
			s.requireOutlinedReads(t, random, seed)
		}
	})
}

// countFeedReads returns the reads that the changes and the summaries of the entries at indexes take.
func (s scenario) countFeedReads(t *testing.T, indexes []uint64) (readCount int) {
	reader := s.newHistoryReader()
	readEntry := reader.ReadEntry
	reader.SetOutline(&Outline{}, s.getContainer().LastIndex)
	reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
		readCount++
		return readEntry(index)
	}
	for _, index := range indexes {
		entry, err := reader.GetEntry(number, index)
		require.NoError(t, err)
		require.NotEmpty(t, describeChanges(t, reader, &entry, s.getContainer().HolderIndex))
		_, err = reader.ReadSummary(number, index)
		require.NoError(t, err)
	}
	return readCount
}

func TestFeedReadsFewEntriesForEachAmendmentOfALongCustody(t *testing.T) {
	const movementCount = 400
	for name, amend := range map[string]func(scenario, uint64) Operation{
		"retraction": scenario.newRetraction,
		"correction": func(s scenario, index uint64) Operation {
			return s.newCorrection(index, Event{Time: s.getTimeBefore(time.Second)})
		},
	} {
		for _, isNewestFirst := range []bool{false, true} {
			s := newScenario(t)
			indexes := make([]uint64, movementCount)
			for position := range indexes {
				indexes[position], _ = s.commit(carrier, newMovement(Event{Type: "INSP"}))
			}
			if isNewestFirst {
				slices.Reverse(indexes)
			}
			for position, index := range indexes {
				s.Time += time.Minute.Milliseconds()
				indexes[position], _ = s.commit(carrier, amend(s, index))
			}
			require.Less(t, s.countFeedReads(t, indexes), 15*movementCount, name)
		}
	}
}

func TestFeedReadsFewEntriesForEachCorrectionOfOneEvent(t *testing.T) {
	s, indexes := newScenario(t), make([]uint64, 200)
	movementIndex, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
	for position := range indexes {
		s.Time += time.Minute.Milliseconds()
		indexes[position], _ = s.commit(carrier, s.newCorrection(movementIndex, Event{Remark: "dent"}))
	}
	require.Less(t, s.countFeedReads(t, indexes), 15*len(indexes))
}

func TestFeedReadsFewEntriesForEachCorrectionOfARegistration(t *testing.T) {
	s, indexes := newScenario(t), make([]uint64, 200)
	registrationIndex := s.getContainer().HolderIndex
	for position := range indexes {
		s.Time += time.Minute.Milliseconds()
		indexes[position], _ = s.commit(carrier, s.newCorrection(registrationIndex, Event{Remark: "dent"}))
	}
	require.Less(t, s.countFeedReads(t, indexes), 15*len(indexes))
}

func TestFeedReadsFewEntriesForEachNewTimeOfARegistration(t *testing.T) {
	s, indexes := newScenario(t), make([]uint64, 200)
	registrationIndex := s.getContainer().HolderIndex
	s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
	s.commit(port, newHandoff(carrier, s.newDatedEvent(1)))
	for position := range indexes {
		s.Time += time.Minute.Milliseconds()
		event := Event{Time: s.getTimeBefore(time.Duration(position%2*position) * time.Hour)}
		indexes[position], _ = s.commit(carrier, s.newCorrection(registrationIndex, event))
	}
	require.Less(t, s.countFeedReads(t, indexes), 30*len(indexes))
}

func TestFeedReadsFewEntriesForEachConfirmedCorrectionOfATransfer(t *testing.T) {
	s, indexes := newScenario(t), make([]uint64, 200)
	s.commit(carrier, newHandoff(port, Event{}))
	for position := range indexes {
		proposalIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Event: Event{Remark: "dent"}})
		indexes[position], _ = s.commit(carrier, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	}
	require.Less(t, s.countFeedReads(t, indexes), 15*len(indexes))
}

// countReadsOfNewTimes returns the reads for each of many confirmed times, which go to transferCount transfers in turn.
func countReadsOfNewTimes(t *testing.T, transferCount int) int {
	s, indexes := newScenario(t), make([]uint64, 200)
	first, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
	second, _ := s.commit(port, newHandoff(carrier, s.newDatedEvent(1)))
	for position := range indexes {
		s.Time += time.Minute.Milliseconds()
		event := Event{Time: s.getTimeBefore(time.Duration(position%3*position+4) * time.Hour)}
		proposalIndex, _ := s.commit(port, s.newCorrection([]uint64{second, first}[position%transferCount], event))
		indexes[position], _ = s.commit(carrier, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	}
	return s.countFeedReads(t, indexes) / len(indexes)
}

func TestFeedReadsFewEntriesForEachNewTimeOfATransfer(t *testing.T) {
	require.Less(t, countReadsOfNewTimes(t, 1), 60)
}

func TestFeedReadsFewEntriesForEachNewTimeOfTwoTransfersInTurn(t *testing.T) {
	readCount := countReadsOfNewTimes(t, 2)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, readCount, 60) })
}

func TestOutlinedReadsAgreeForATimeThatIsCorrectedToItsCommitTime(t *testing.T) {
	s := newScenario(t)
	registrationIndex, commitTime := s.getContainer().HolderIndex, s.getTimeBefore(0)
	transferIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(1)))
	s.Time += time.Hour.Milliseconds()
	s.commit(carrier, s.newCorrection(registrationIndex, Event{Time: s.getTimeBefore(time.Minute)}))
	for _, eventTime := range []EventTime{s.getTimeBefore(30 * time.Minute), commitTime} {
		s.agreeOn(port, carrier, s.newCorrection(transferIndex, Event{Time: eventTime}))
	}
	s.requireOutlinedReads(t, rand.New(rand.NewPCG(0, 0)), 0)
}

// Few distinct times, some in the future, make the custodies limit one another and the corrections repeat each other.
func TestOutlinedReadsAgreeForOftenCorrectedTransfers(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, first scenario) {
		for seed := range uint64(12) {
			s, random := newScenarioWithVersion(t, first.Config.Version), rand.New(rand.NewPCG(seed, 4))
			startTime := s.Time
			drawEvent := func() (event Event) {
				if random.IntN(4) == 0 {
					event.Type, event.Voyage = []string{"", "GTIN", "GTOT"}[random.IntN(3)], fmt.Sprint("V", random.IntN(100))
				}
				if event.Voyage == "" || random.IntN(2) == 0 {
					offset := time.Duration(random.IntN(3+int(seed%8))-2) * 20 * time.Second
					event.Time = s.getTimeBefore(time.Duration(s.Time-startTime)*time.Millisecond + offset)
				}
				return event
			}
			var transferIndexes []uint64
			for range 6 {
				if holder, receiver := s.getContainer().Holder, companies[random.IntN(len(companies))]; random.IntN(4) > 0 {
					s.execute(holder, newHandoff(receiver, drawEvent()))
					s.execute(receiver, Operation{Kind: KindAccept, Event: drawEvent()})
					transferIndexes = append(transferIndexes, s.getContainer().HolderIndex)
				} else {
					s.executeDatedStep(random)
				}
				if len(transferIndexes) == 0 {
					continue
				}
				transfer := s.readProjection().FindRecord(transferIndexes[random.IntN(len(transferIndexes))])
				giver, receiver := transfer.GetParties()
				for range random.IntN(14) {
					s.Time += int64(random.IntN(2)) * 1500
					correction := s.newCorrection(transfer.Index, drawEvent())
					if correction.Company = receiver; random.IntN(30) == 0 {
						correction.Company = companies[random.IntN(len(companies))] // It is void under rule version 1.
					}
					if giver != "" {
						index, _ := s.execute(giver, correction)
						s.execute(correction.Company, Operation{Kind: KindConfirmCorrection, Reference: index})
					}
				}
			}
			s.requireOutlinedReads(t, random, seed)
		}
	})
}

// The transfers are dated before the registration and each other, so that their custodies limit one another.
func TestOutlinedReadsAgreeForAnOftenCorrectedRegistration(t *testing.T) {
	for seed := range uint64(60) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 3))
		registrationIndex := s.getContainer().HolderIndex
		drawEvent := func() Event {
			if random.IntN(5) == 0 {
				return Event{Voyage: fmt.Sprint("V", random.IntN(100))}
			}
			return Event{Time: s.getTimeBefore(time.Duration(random.IntN(12)-2) * 30 * time.Second)}
		}
		for range 4 {
			for range random.IntN(14) {
				s.Time += int64(random.IntN(4)/3) * 30_000
				s.execute(carrier, s.newCorrection(registrationIndex, drawEvent()))
			}
			if container := s.getContainer(); container.TransferIndex != 0 && random.IntN(3) == 0 {
				index, _ := s.execute(container.Holder, Operation{Kind: KindCorrect, Event: drawEvent()})
				s.execute(container.PreviousHolder, Operation{Kind: KindConfirmCorrection, Reference: index})
			} else {
				s.execute(container.Holder, newHandoff(companies[random.IntN(len(companies))], drawEvent()))
				s.execute(s.getContainer().Holder, newMovement(drawEvent()))
			}
		}
		s.requireOutlinedReads(t, random, seed)
	}
}

// executeRandomCorrection sets or clears some fields of the event at index. Half of the corrections are encrypted.
func (s scenario) executeRandomCorrection(random *rand.Rand, index uint64) {
	s.Time += int64(random.IntN(3)) * 700
	var event Event
	var cleared Fields
	text := fmt.Sprint("V", random.IntN(100))
	for _, setField := range []func(){
		func() { event.Type = []string{"INSP", "GTIN", "GTOT"}[random.IntN(3)] },
		func() { event.Time = s.getTimeBefore(time.Duration(random.IntN(8)-2) * time.Second) },
		func() { event.Time = s.readProjection().FindRecord(index).Operation.Event.Time },
		func() { event.Voyage = text }, func() { event.Remark = text }, func() { event.OutsideParty = text },
		func() { cleared = []Fields{FieldVoyage, FieldRemark, FieldOutsideParty}[random.IntN(3)] },
	} {
		if random.IntN(5) == 0 {
			setField()
		}
	}
	correction := s.newCorrection(index, event)
	if correction.Container, correction.ClearedFields = number, cleared; random.IntN(2) == 0 {
		s.executeIfValid(correction.Encode())
	} else {
		s.executeIfValid(correction.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1}))
	}
}

func (s scenario) executeIfValid(payload []byte, err error) {
	if err == nil {
		s.Execute(carrier, Name, payload)
	}
}

func TestOutlinedReadsAgreeForOftenCorrectedEvents(t *testing.T) {
	for seed := range uint64(12) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 2))
		var indexes []uint64
		for range 2 {
			index, _ := s.commit(carrier, newMovement(Event{Type: "INSP", Time: s.getTimeBefore(-2 * time.Second)}))
			indexes = append(indexes, index)
		}
		for range 60 {
			s.executeRandomCorrection(random, indexes[random.IntN(2)])
		}
		s.requireOutlinedAccess(t, random, seed)
	}
}

func TestOutlinedReadsAgreeForEncryptedCorrectionsOfATransfer(t *testing.T) {
	for seed := range uint64(12) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 5))
		transferIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(1)))
		for range 40 {
			s.executeRandomCorrection(random, transferIndex)
			s.execute(port, Operation{Kind: KindConfirmCorrection, Reference: s.getContainer().LastIndex})
		}
		s.requireOutlinedAccess(t, random, seed)
	}
}

// requireOutlinedAccess compares the outlined reads with the plain ones, while some entries cannot be decrypted.
func (s scenario) requireOutlinedAccess(t *testing.T, random *rand.Rand, seed uint64) {
	records, holderIndex := s.readProjection().Records, s.getContainer().HolderIndex
	require.Greater(t, len(records), 25)
	whole, outlined := s.newHistoryReader(), s.newHistoryReader()
	outline := &Outline{}
	// In each round, a disclosure has opened more entries.
	for round := range uint64(3) {
		whole.Open = func(entry *HistoryEntry) error {
			entryRandom := rand.New(rand.NewPCG(seed, entry.Index))
			if entryRandom.Uint64N(30) < 2-round {
				entry.Access = AccessConfidential + Access(entryRandom.IntN(3))
				return nil
			}
			entry.Access, entry.DisclosedBy = AccessDecrypted, entryRandom.Uint64N(1000)
			return entry.Operation.Open(Sender{}, new(entry.Operation.Envelope.DeriveEntryKey(Sender{}, &GroupKey{})))
		}
		outlined.Open = whole.Open
		outlined.SetOutline(outline, round)
		for _, position := range random.Perm(len(records)) {
			entry := &records[position].HistoryEntry
			expected, err := whole.ReadSummary(number, entry.Index)
			require.NoError(t, err)
			summary, err := outlined.ReadSummary(number, entry.Index)
			require.NoError(t, err)
			require.Equal(t, expected, summary, "seed %d, entry %d", seed, entry.Index)
			require.Equal(t, describeChanges(t, whole, entry, holderIndex),
				describeChanges(t, outlined, entry, holderIndex), "seed %d, entry %d", seed, entry.Index)
		}
	}
}

func TestSummaryDecryptsOnlyTheLatestMove(t *testing.T) {
	s := newScenario(t)
	var lastIndex uint64
	for range 20 {
		movement := Operation{Kind: KindMovement, Container: number, Event: Event{Location: "NLRTM"}}
		payload, err := movement.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
		require.NoError(t, err)
		lastIndex, _ = s.Execute(carrier, Name, payload)
	}
	var openedIndexes []uint64
	reader := s.newHistoryReader()
	reader.Open = func(entry *HistoryEntry) error {
		openedIndexes, entry.Access = append(openedIndexes, entry.Index), AccessUndecryptable
		return nil
	}
	summary, err := reader.ReadSummary(number, lastIndex)
	require.NoError(t, err)
	require.Equal(t, AccessUndecryptable, summary.Access)
	require.Equal(t, []uint64{lastIndex}, openedIndexes)

	// The bound that a write needs depends on no details.
	_, err = reader.FindEarliestTime(new(s.getContainer()), false)
	require.NoError(t, err)
	require.Len(t, openedIndexes, 1)
}

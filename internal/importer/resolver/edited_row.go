package resolver

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// MayBeCopyOf reports whether nothing but its values tells the move from an edited copy of the row of other.
func (m *Move) MayBeCopyOf(other *Move) bool {
	batch := m.Latest.Options.Batch
	return m != other && !m.hasOtherKey(other) && !m.Latest.IsMessage() && !m.Creator.IsMessage() && !other.IsCancelled &&
		m.Creator.Mode != importfile.ModeRegister && (batch == "" || batch == other.Latest.Options.Batch)
}

// hasOtherKey reports whether a decision, or a key that both have from one source, tells the move from other.
func (m *Move) hasOtherKey(other *Move) bool {
	return m.HasKey && slices.ContainsFunc(m.Facts, func(fact *Fact) bool {
		return fact.isAssigned() || (fact.Labels.Key != "" && slices.ContainsFunc(other.Facts, func(next *Fact) bool {
			return next.Labels.Key != "" && next.Source == fact.Source
		}))
	})
}

// NewCopyHold returns the hold of a CSV row that may be an edited copy of the fact original. relation says why.
func NewCopyHold(move *Move, original *Fact, relation string) *Hold {
	hold := newHold(CodeRepeatedEvent, "the row may be an edited copy of %s, %s; to correct that move run %s, "+
		"and for another move use --new-move", original.ID, relation, FormatCommand(move.Creator, "--same-as "+original.ID))
	hold.Original = original
	return hold
}

// trait is something that a CSV row shares with each move of which describeCopy takes it for a copy.
type trait struct {
	kind, mode, receiver, batch string
	// number is a minute or a day.
	number int64
	text   string
	values Values
}

// The kinds of trait that count only between the times of a row's neighbors in its file.
const (
	sealTrait = "seal"
	lineTrait = "line"
)

// hasIdentifyingSeal reports whether the move has a numbered seal, and in mode is of a kind that happens once under it.
func (m *Move) hasIdentifyingSeal(mode string) bool {
	event := custody.Event{Type: m.Values.EventType}
	return strings.ContainsAny(m.Values.Seals, "123456789") &&
		(mode == importfile.ModeHandoff || event.IsArrival() || event.IsDeparture())
}

// listTraits returns the traits of the move as an original or as a copy. creator is that of one of its reports.
func (m *Move) listTraits(creator *Fact, isOriginal bool) (traits []trait) {
	addTrait := func(added trait) {
		added.mode, added.receiver, added.batch = creator.Mode, creator.Receiver, m.Latest.Options.Batch
		if traits = append(traits, added); isOriginal && added.batch != "" { // A row without a batch can copy it too.
			added.batch = ""
			traits = append(traits, added)
		}
	}
	if creator.Mode == importfile.ModeHandoff && m.Time.IsZero() != isOriginal {
		addTrait(trait{kind: "receiver"})
	}
	if m.Time.IsZero() {
		return traits
	}
	clockTime, line := getClockTime(m.Time), creator.Labels.LineDigest
	addTrait(trait{kind: "instant", number: m.Time.UnixMilli / minuteMilliseconds})
	addTrait(trait{kind: "clock time", number: clockTime / minuteMilliseconds})
	if HasTimeOfDay(m.Time) == isOriginal {
		addTrait(trait{kind: "date of the copy", number: clockTime / dayMilliseconds})
	} else {
		addTrait(trait{kind: "date of the original", number: clockTime / dayMilliseconds})
	}
	values := m.Values.normalizeFields()
	values.EventTime = "" // Moves with equal times share another trait.
	if m.hasIdentifyingSeal(creator.Mode) {
		addTrait(trait{kind: sealTrait, values: Values{EventType: values.EventType, Seals: values.Seals}})
	}
	if isOriginal {
		line = m.Latest.Labels.LineDigest
	}
	if line != "" {
		addTrait(trait{kind: lineTrait, text: line, values: values})
	}
	return traits
}

// keySource names the source of a fact's key. It is the zero value for a fact without one.
type keySource struct {
	name   string
	hasKey bool
}

// listKeySources returns the sources that give the move a key, and then the zero value.
func (m *Move) listKeySources() (sources []keySource) {
	for _, fact := range m.Facts {
		if source := (keySource{fact.Source, true}); fact.Labels.Key != "" && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	return append(sources, keySource{})
}

// copyFinder finds the possible originals of a container's moves without comparing all pairs.
type copyFinder struct {
	moves []*Move
	// indexByFact has the index of each fact's move.
	indexByFact map[string]int
	// indexesByTrait has the indexes of the live moves sorted by time, by one of the sources that give them a key.
	indexesByTrait map[trait]map[keySource][]int
	// timesBySequence has the sorted times of the moves that each import has created, in Unix milliseconds.
	timesBySequence map[int][]int64
}

func newCopyFinder(moves []*Move) *copyFinder {
	f := &copyFinder{moves, map[string]int{}, map[trait]map[keySource][]int{}, map[int][]int64{}}
	for index, move := range moves {
		for _, fact := range move.Facts {
			f.indexByFact[fact.ID] = index
		}
		sequence := move.Creator.Sequence
		f.timesBySequence[sequence] = append(f.timesBySequence[sequence], move.Time.UnixMilli)
		if !move.isLive() {
			continue
		}
		source := move.listKeySources()[0]
		for _, creator := range move.creators {
			for _, own := range move.listTraits(creator, true) {
				if f.indexesByTrait[own] == nil {
					f.indexesByTrait[own] = map[keySource][]int{}
				}
				f.indexesByTrait[own][source] = append(f.indexesByTrait[own][source], index)
			}
		}
	}
	for _, times := range f.timesBySequence {
		slices.Sort(times)
	}
	for _, indexesBySource := range f.indexesByTrait {
		for _, indexes := range indexesBySource {
			slices.SortStableFunc(indexes, func(left, right int) int {
				return cmp.Compare(moves[left].Time.UnixMilli, moves[right].Time.UnixMilli)
			})
		}
	}
	return f
}

// holdEditedRows holds the CSV rows that have a unique value of a row in an earlier file, from which no key tells
// them. It never assigns a row to a move.
func holdEditedRows(ctx context.Context, moves []*Move) {
	isRow := func(fact *Fact) bool { return !fact.IsMessage() }
	if !slices.ContainsFunc(moves, func(move *Move) bool { return slices.ContainsFunc(move.Facts, isRow) }) {
		return
	}
	finder := newCopyFinder(moves)
	for _, move := range moves {
		if !move.isLive() || ctx.Err() != nil {
			continue
		}
		if original := finder.findKeyOriginal(move); original != nil {
			move.CreationHold = NewCopyHold(move, original.Latest, "which has the same value in the id column")
		} else if move.CreationHold == nil && isRow(move.Latest) && isRow(move.Creator) {
			move.CreationHold = finder.findCopyHold(move)
		}
	}
}

// findKeyOriginal returns the last move that has the value of move in its id column, unless a decision separates them.
func (f *copyFinder) findKeyOriginal(move *Move) *Move {
	lastIndex := -1
	for _, fact := range move.Facts {
		if index, isKnown := f.indexByFact[fact.Labels.KeyOriginal]; isKnown && f.moves[index] != move &&
			!f.moves[index].IsCancelled {
			lastIndex = max(lastIndex, index)
		}
	}
	if lastIndex < 0 || move.IsNewMove {
		return nil
	}
	return f.moves[lastIndex]
}

// findCopyHold returns the hold for a move of which move may be an edited copy, or nil.
func (f *copyFinder) findCopyHold(move *Move) (hold *Hold) {
	own, firstIndex, nearby := move.Creator, len(f.moves), f.findNeighborTimes(move)
	isEarlierOfSameKind := func(other *Fact) bool {
		return other.Sequence < own.Sequence && other.Mode == own.Mode && other.Receiver == own.Receiver
	}
	for _, indexes := range f.listCandidates(move, nearby) {
		for index := range f.listNearestFirst(indexes, move.Time.UnixMilli) {
			other := f.moves[index]
			if !slices.ContainsFunc(other.creators, isEarlierOfSameKind) || !move.MayBeCopyOf(other) {
				continue
			}
			if relation := describeCopy(move, other, nearby); relation != "" {
				if index < firstIndex {
					firstIndex, hold = index, NewCopyHold(move, other.Latest, relation)
				}
				break
			}
		}
	}
	return hold
}

// listCandidates returns lists of the indexes of the moves that share a trait with move. It omits those that a key from
// one of its own sources tells from it. nearby is the result of findNeighborTimes.
func (f *copyFinder) listCandidates(move *Move, nearby interval) (candidates [][]int) {
	ownSources := move.listKeySources()
	for _, shared := range move.listTraits(move.Creator, false) {
		for source, indexes := range f.indexesByTrait[shared] {
			if shared.kind == sealTrait || shared.kind == lineTrait {
				indexes = indexes[f.countEarlierMoves(indexes, nearby.start):f.countEarlierMoves(indexes, nearby.end+1)]
			}
			if !move.HasKey || !source.hasKey || !slices.Contains(ownSources, source) {
				candidates = append(candidates, indexes)
			}
		}
	}
	return candidates
}

// countEarlierMoves returns how many of indexes, a list of indexesByTrait, have a time before unixMilli.
func (f *copyFinder) countEarlierMoves(indexes []int, unixMilli int64) int {
	count, _ := slices.BinarySearchFunc(indexes, unixMilli, func(index int, unixMilli int64) int {
		return cmp.Compare(f.moves[index].Time.UnixMilli, unixMilli)
	})
	return count
}

// listNearestFirst yields indexes, a list of indexesByTrait, alternately before and after unixMilli.
func (f *copyFinder) listNearestFirst(indexes []int, unixMilli int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		after := f.countEarlierMoves(indexes, unixMilli)
		for before := after - 1; before >= 0 || after < len(indexes); before, after = before-1, after+1 {
			if (before >= 0 && !yield(indexes[before])) || (after < len(indexes) && !yield(indexes[after])) {
				return
			}
		}
	}
}

// findNeighborTimes returns the times of the previous and the next move from the file of move.
func (f *copyFinder) findNeighborTimes(move *Move) interval {
	times, nearby := f.timesBySequence[move.Creator.Sequence], interval{math.MinInt64, math.MaxInt64 - 1}
	if index, _ := slices.BinarySearch(times, move.Time.UnixMilli); index > 0 {
		nearby.start = times[index-1]
	}
	if index, _ := slices.BinarySearch(times, move.Time.UnixMilli+1); index < len(times) {
		nearby.end = times[index]
	}
	return nearby
}

// describeCopy returns why move may be an edited copy of other, or "". nearby is the result of findNeighborTimes.
func describeCopy(move, other *Move, nearby interval) string {
	event, otherType := custody.Event{Type: move.Values.EventType}, other.Values.EventType
	line := move.Creator.Labels.LineDigest
	switch {
	case move.Time.IsZero() && !other.Time.IsZero() && move.Creator.Mode == importfile.ModeHandoff:
		return "which has the same receiver and a time"
	case move.Time.IsZero() || other.Time.IsZero() || (event.Type != otherType && event.Type != "" && otherType != ""):
	case IsSameReading(move.Time, other.Time) ||
		isTruncation(getClockTime(move.Time), getClockTime(other.Time), dayMilliseconds):
		return "whose time differs at most in its precision or UTC offset"
	// A move between the two, from the same file, shows that the container has returned.
	case other.Time.UnixMilli < nearby.start || other.Time.UnixMilli > nearby.end:
	case move.hasIdentifyingSeal(move.Creator.Mode) && event.Type == otherType &&
		move.Values.HasEqualField(&other.Values, FieldSeals):
		return "which has the same seal"
	case line != "" && line == other.Latest.Labels.LineDigest && len(move.Values.ListDifferences(&other.Values)) == 1:
		return "which has the same file name, line and private cells"
	}
	return ""
}

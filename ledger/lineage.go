package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sort"
)

const (
	// MaxNumberedGeneration is the highest generation of a KindOpening. That of a KindLineage is above it.
	MaxNumberedGeneration = 10_000
	// GenerationStride is what each numbered generation after the first adds to the record versions.
	GenerationStride uint64 = 1e14
)

// ErrLost is wrapped by the error for a name from a history that a restore, a recovery or a new bootstrap has ended.
var ErrLost = errors.New("a restore or rollback has lost it")

// Lineage is a range of a private chain whose positions have one generation. It ends where the next one starts.
//
// Two ledgers that have an entry at the same position have equal chains up to it. See journal/lineages.md.
type Lineage struct {
	Generation uint64
	// Start is the index of the opening entry.
	Start uint64
	// FirstVersion is the record version at Start. It grows by 1 with each entry.
	FirstVersion uint64
	// IsRestore reports that a restore has opened the lineage.
	IsRestore bool
}

// IsNumbered reports whether a KindOpening has opened the lineage.
func (l Lineage) IsNumbered() bool { return l.Generation <= MaxNumberedGeneration }

// GetVersion returns the record version of the entry at index.
func (l Lineage) GetVersion(index uint64) uint64 { return l.FirstVersion + index - l.Start }

// Lineages lists those of one private chain. Generation, Start and FirstVersion all ascend. An empty list stands for a
// chain that has only generation 1.
type Lineages []Lineage

// AppendOpening returns the list with the lineage of the entry at index, which is a KindOpening or a KindLineage.
func (l Lineages) AppendOpening(index uint64, entry *Entry) Lineages {
	opened := Lineage{entry.Generation, index, entry.FirstVersion, entry.IsRestore}
	if entry.Kind == KindOpening {
		opened.FirstVersion, opened.IsRestore = (entry.Generation-1)*GenerationStride+index, entry.Generation > 1
	}
	return append(l, opened)
}

// GetLast returns the lineage of the chain's next entry.
func (l Lineages) GetLast() Lineage {
	if len(l) == 0 {
		return Lineage{Generation: 1}
	}
	return l[len(l)-1]
}

// FindByIndex returns the lineage of the entry at index.
func (l Lineages) FindByIndex(index uint64) Lineage {
	if last := l.GetLast(); index >= last.Start {
		return last
	}
	return l[:sort.Search(len(l), func(i int) bool { return l[i].Start > index })].GetLast()
}

// GetPosition returns the position of the entry at index in the chain of company.
func (l Lineages) GetPosition(company string, index uint64) Position {
	return Position{Company: company, Generation: l.FindByIndex(index).Generation, Index: index}
}

// ContainsPosition reports whether a private position names an entry of the chain, or a later one of its last lineage.
// Generation 1 also stands for the plain index, up to the first restore.
func (l Lineages) ContainsPosition(position Position) bool {
	switch position.Generation {
	case l.FindByIndex(position.Index).Generation, AnyGeneration:
		return true
	case 1:
		return !slices.ContainsFunc(l, func(next Lineage) bool { return next.IsRestore && next.Start <= position.Index })
	}
	return false
}

// NewLossError returns the refusal of name, a position or a cursor with generation. It wraps ErrLost, and gives the
// last common position among the first size entries.
func (l Lineages) NewLossError(name, company string, size, generation uint64) error {
	lastGeneration := generation
	if first := slices.IndexFunc(l, func(next Lineage) bool { return next.IsRestore }); generation == 1 && first > 0 {
		lastGeneration = l[first].Generation - 1 // See ContainsPosition.
	}
	return fmt.Errorf("%s names generation %d, but %w; %s", name, generation, ErrLost,
		l.describeCommonPosition(company, size, lastGeneration))
}

// describeCommonPosition names the last position that a chain of size entries has in common with a lost history that
// ended in generation.
//
// If the chain lacks that generation, the result is an upper bound, because all ancestors of a lineage have lower
// generations. The lost history need not have that position, so a client must not resume after it.
func (l Lineages) describeCommonPosition(company string, size, generation uint64) string {
	if next := sort.Search(len(l), func(i int) bool { return l[i].Generation > generation }); next < len(l) {
		size = min(size, l[next].Start)
	}
	common := l.GetPosition(company, max(size, 1)-1)
	text := "the last common position is " + common.String()
	if common.Generation != generation {
		text += " or earlier, so resume after your last stored position of an earlier generation, or else discard your copy"
	}
	return text
}

// FindIndexBeforeLostVersion returns the last index whose record version is below version, if that version lies
// between two lineages. Like ContainsPosition, it takes a version of generation 1 for lost only after a restore.
func (l Lineages) FindIndexBeforeLostVersion(version uint64) (index uint64, isLost bool) {
	count := sort.Search(len(l), func(i int) bool { return l[i].FirstVersion > version })
	if count == len(l) || count == 1 && !l[count].IsRestore {
		return 0, false
	}
	index = l[count].Start - 1
	return index, version > l[count-1].GetVersion(index)
}

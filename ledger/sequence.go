package ledger

import "github.com/nerova-freight/ledger/consortium"

// Sequence is one of an origin's series of batches. The shared chain takes the batches of a sequence in the order of
// their numbers, independently of the other sequence.
type Sequence int

const (
	// OrdinarySequence is the only sequence before rule version 3.
	OrdinarySequence Sequence = iota
	// ControlSequence holds batches of one governance, evidence or commitment transaction each.
	ControlSequence
	// SequenceCount is the number of sequences.
	SequenceCount
)

// GetBaseNumber returns the number that precedes the first batch of the sequence. A double holds it exactly.
func (s Sequence) GetBaseNumber() uint64 { return uint64(s) << 48 }

// GetSequence returns the sequence of a batch number under rules that have all sequences.
func GetSequence(number uint64) Sequence {
	if number > ControlSequence.GetBaseNumber() {
		return ControlSequence
	}
	return OrdinarySequence
}

// GetLastSequence returns the highest sequence that exists under config.
func GetLastSequence(config *consortium.Config) Sequence {
	if config.HasRuleVersion(consortium.RuleVersion3) {
		return ControlSequence
	}
	return OrdinarySequence
}

// BatchNumbers holds the number of the last batch in each sequence that has one.
type BatchNumbers map[string]uint64

func makeSequenceKey(origin string, sequence Sequence) string {
	if sequence == ControlSequence {
		return origin + "/control"
	}
	return origin
}

// GetLast returns the number that precedes the next batch of origin in sequence.
func (n BatchNumbers) GetLast(origin string, sequence Sequence) uint64 {
	return max(n[makeSequenceKey(origin, sequence)], sequence.GetBaseNumber())
}

// SetLast records batch as the last one of its sequence.
func (n BatchNumbers) SetLast(batch *BatchHeader) {
	n[makeSequenceKey(batch.Origin, GetSequence(batch.Number))] = batch.Number
}

// GetNext returns the number that batch must have to be taken under config.
func (n BatchNumbers) GetNext(config *consortium.Config, batch *BatchHeader) uint64 {
	return n.GetLast(batch.Origin, min(GetSequence(batch.Number), GetLastSequence(config))) + 1
}

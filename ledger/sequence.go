package ledger

import "github.com/nerova-freight/ledger/consortium"

// Sequence is one of the two series in which an origin numbers its batches. A slot takes the batches of each in order,
// and neither waits for the other.
type Sequence int

const (
	// DataSequence has the numbers from 1.
	DataSequence Sequence = iota
	// ControlSequence has the numbers from 2^52 + 1, which a JSON number still holds exactly. From rule version 6 on, a
	// voter uses it for the requests that call only control contracts, such as governance.
	ControlSequence
	// SequenceCount is the number of sequences.
	SequenceCount
)

const sequenceShift = 52

// GetSequence returns the sequence of a batch number, or of the result of Sequence.GetBase.
func GetSequence(number uint64) Sequence {
	return Sequence(min(number>>sequenceShift, uint64(ControlSequence)))
}

// GetBase returns the number before that of the first batch.
func (s Sequence) GetBase() uint64 { return uint64(s) << sequenceShift }

// IsOpenTo reports whether a slot under config may take a batch of origin, a voter or a participant, in the sequence.
func (s Sequence) IsOpenTo(config *consortium.Config, origin string) bool {
	return s == DataSequence || config.HasRuleVersion(consortium.RuleVersion6) && config.IsVoter(origin)
}

// GetKey returns the name under which the state of origin's sequence is stored. No company name has a slash.
func (s Sequence) GetKey(origin string) string {
	if s == ControlSequence {
		return origin + "/control"
	}
	return origin
}

// GetSequence returns the sequence of the batch's number.
func (h *BatchHeader) GetSequence() Sequence { return GetSequence(h.Number) }

// BatchNumbers holds a number in each sequence of one origin. That of an empty sequence is 0 or its base.
type BatchNumbers [SequenceCount]uint64

// Contains reports whether number is at most that of its sequence.
func (n BatchNumbers) Contains(number uint64) bool { return number <= n[GetSequence(number)] }

// CountBatches returns how many batches the sequences have up to their numbers.
func (n BatchNumbers) CountBatches() (count uint64) {
	for sequence, number := range n {
		count += number - min(number, Sequence(sequence).GetBase())
	}
	return count
}

// LastBatchNumbers holds the last number of each sequence that has a batch, by Sequence.GetKey.
type LastBatchNumbers map[string]uint64

// GetNumber returns the last number of origin's sequence, or its base.
func (l LastBatchNumbers) GetNumber(origin string, sequence Sequence) uint64 {
	return max(l[sequence.GetKey(origin)], sequence.GetBase())
}

// GetNumbers returns GetNumber for each sequence.
func (l LastBatchNumbers) GetNumbers(origin string) (numbers BatchNumbers) {
	for sequence := range SequenceCount {
		numbers[sequence] = l.GetNumber(origin, sequence)
	}
	return numbers
}

// AddBatch makes header the last batch of its sequence.
func (l LastBatchNumbers) AddBatch(header *BatchHeader) {
	l[header.GetSequence().GetKey(header.Origin)] = header.Number
}

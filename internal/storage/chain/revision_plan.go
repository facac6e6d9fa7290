package chain

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// MaxPlanBytes limits the encoding of one RevisionPlan.
	MaxPlanBytes = 1 << 20
	// maxPendingBytes limits the plans that PlanRevision lets accumulate, because each mark holds them all.
	maxPendingBytes = 4 * MaxPlanBytes
)

// RevisionPlan describes how a revision follows from its predecessor. It is immutable.
type RevisionPlan struct {
	// Segment has the new revision.
	Segment Segment
	// Redactions are ascending and disjoint.
	Redactions []Redaction
}

// AppendRevisionPlan appends the segment's number, start, end, root and revision, and the list of redactions.
func AppendRevisionPlan(buffer []byte, plan *RevisionPlan) []byte {
	buffer = AppendRevision(AppendSegment(buffer, plan.Segment), plan.Segment.Revision)
	return codec.AppendList(buffer, plan.Redactions, func(buffer []byte, redaction Redaction) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, redaction.Start), redaction.End-redaction.Start)
		return codec.AppendBytes(buffer, redaction.Copy)
	})
}

// ReadRevisionPlan reverses AppendRevisionPlan. The result shares no memory with reader.
func ReadRevisionPlan(reader *codec.Reader) *RevisionPlan {
	plan := &RevisionPlan{Segment: ReadSegment(reader)}
	plan.Segment.Revision = ReadRevision(reader)
	plan.Redactions = codec.ReadList(reader, MaxPlanBytes, func(reader *codec.Reader) Redaction {
		start := reader.ReadUint()
		return Redaction{Start: start, End: start + reader.ReadUint(), Copy: append([]byte(nil), reader.ReadBytes()...)}
	})
	if err := plan.checkRedactions(); err != nil {
		reader.Fail("%s", err)
	}
	return plan
}

// AppendSegment appends the number, start, end and root of segment, but not its revision.
func AppendSegment(buffer []byte, segment Segment) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, segment.Number), segment.Start), segment.End)
	return append(buffer, segment.Root[:]...)
}

// ReadSegment reverses AppendSegment.
func ReadSegment(reader *codec.Reader) Segment {
	segment := Segment{Number: reader.ReadUint(), Start: reader.ReadUint(), End: reader.ReadUint()}
	reader.ReadInto(segment.Root[:])
	return segment
}

func (p *RevisionPlan) checkRedactions() error {
	start := p.Segment.Start
	for _, next := range p.Redactions {
		if next.Start < start || next.End <= next.Start || next.End > p.Segment.End {
			return fmt.Errorf("redaction [%d, %d) is not a nonempty range within [%d, %d) of segment %d",
				next.Start, next.End, start, p.Segment.End, p.Segment.Number)
		}
		if len(next.Copy) > 0 && next.End != next.Start+1 {
			return fmt.Errorf("redaction [%d, %d) has a copy, which requires a single entry", next.Start, next.End)
		}
		start = next.End
	}
	return nil
}

// planList has the committed plans that a chain has not completed, in the order of their commits. It is immutable.
type planList []*RevisionPlan

func (p planList) appendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, p, AppendRevisionPlan)
}

// findLastPlan returns nil if the segment has no plan.
func (p planList) findLastPlan(number uint64) *RevisionPlan {
	for _, plan := range slices.Backward(p) {
		if plan.Segment.Number == number {
			return plan
		}
	}
	return nil
}

// getTarget returns the revision that a new file of segment must have.
func (p planList) getTarget(segment Segment) Revision {
	if plan := p.findLastPlan(segment.Number); plan != nil {
		return selectLaterRevision(segment.Revision, plan.Segment.Revision)
	}
	return segment.Revision
}

// reviseBlock applies the plans that are later than the revision of a decoded block.
func (p planList) reviseBlock(decoded *block, salt SaltFunc) {
	for _, plan := range p {
		segment := &plan.Segment
		if segment.Start <= decoded.start && decoded.start < segment.End &&
			segment.Revision.Number > decoded.revision.Number {
			decoded.redactEntries(plan.Redactions, &treeHasher{salt: salt})
			decoded.revision = segment.Revision
		}
	}
}

// PlanRevision returns the revision of a sealed, flushed segment that adds redactions to its last committed one. It
// changes nothing. It writes the entries that it reads to output, which can limit the rate. Without redactions, the
// revision only drops the unreferenced bytes of each Source, as every revision does.
func (c *Chain) PlanRevision(
	ctx context.Context, number uint64, redactions []Redaction, output io.Writer,
) (*RevisionPlan, error) {
	if err := c.checkDurable(number); err != nil {
		return nil, err
	}
	segment, err := c.GetSegment(number)
	if err != nil {
		return nil, err
	}
	plan := &RevisionPlan{Segment: segment, Redactions: redactions}
	if err := plan.checkRedactions(); err != nil {
		return nil, err
	}
	if planBytes := len(AppendRevisionPlan(nil, plan)); planBytes > MaxPlanBytes {
		return nil, fmt.Errorf("the redactions have %d bytes, the limit of one revision is %d", planBytes, MaxPlanBytes)
	}
	if pendingBytes := len(c.plans.Load().appendTo(nil)); pendingBytes > maxPendingBytes {
		return nil, fmt.Errorf("the incomplete revisions have %d bytes, the limit is %d", pendingBytes, maxPendingBytes)
	}
	hasher, digest := &treeHasher{salt: c.options.Salt}, newRevisionHasher()
	// A cached block can precede a later revision that a repair or the archive has supplied since.
	c.cache.removeBlocks(segment.Start, segment.End)
	var previous Revision
	err = c.readBlocks(ctx, segment.Start, segment.End, func(current *block, _ uint64) error {
		if current.start > segment.Start && current.revision != previous {
			return fmt.Errorf("segment %d was revised while it was read", number)
		}
		revised := *current
		revised.redactEntries(redactions, hasher)
		if bodyBytes := len(appendBody(nil, revised.data, 0, revised.ends)); bodyBytes > maxRevisedBodyBytes &&
			len(revised.redactedBitmap) > 0 {
			return fmt.Errorf("the block at index %d would have %d bytes, the limit is %d",
				revised.start, bodyBytes, maxRevisedBodyBytes)
		}
		previous = current.revision
		digest.addBlock(&revised, hasher)
		_, err := output.Write(current.data)
		return err
	})
	if err != nil {
		return nil, err
	}
	if previous.Number == math.MaxUint32 {
		return nil, fmt.Errorf("segment %d has revision %d, which is the limit", number, previous.Number)
	}
	plan.Segment.Revision = digest.computeRevision(segment.Root, previous.Number+1)
	return plan, nil
}

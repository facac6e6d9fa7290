package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// maxDecisionIDCount is the number of a fact's latest decisions whose repetition is recognized.
const maxDecisionIDCount = 8

// addDecision returns the row of the fact that the request's decision concerns.
func (r *runner) addDecision() ([]*row, error) {
	request := r.request
	flags := []bool{request.SameAs != "", request.NewMove, request.After != "", request.Discard, request.Apply}
	if len(slices.DeleteFunc(flags, func(isSet bool) bool { return !isSet })) != 1 {
		return nil, newInvalidArgument(errors.New("expected one of --same-as, --new-move, --after, --discard and --apply"))
	}
	number, digest, _ := strings.Cut(request.Resolve, "/")
	if normalized, err := custody.NormalizeMarking(number); err != nil || normalized != number || digest == "" {
		return nil, newInvalidArgument(fmt.Errorf("the fact is %.80q, expected CONTAINER/DIGEST", request.Resolve))
	}
	container := r.addContainer(number)
	container.rows = []*row{{ImportRow: &nerovav1.ImportRow{}, container: number,
		fact: resolver.Fact{ID: request.Resolve}}}
	return container.rows, r.checkFullScope()
}

func (c *containerImport) admitDecision(subject *row) error {
	request, otherID := c.request, c.request.SameAs+c.request.After
	for _, id := range []string{subject.fact.ID, cmp.Or(otherID, subject.fact.ID)} {
		if c.index.findEntry(id) == nil {
			return fmt.Errorf(`container %s has no fact %.80q; "nerova import --waiting" lists the held facts`, c.number, id)
		}
	}
	if otherID == subject.fact.ID {
		return errors.New("--same-as and --after must name another fact")
	}
	entry := c.index.findEntry(subject.fact.ID)
	subject.Line, subject.Segment = entry.Line, entry.Segment
	decision := &entry.Fact.Decision
	switch {
	case !c.addDecisionID(decision):
		return nil
	case request.Discard:
		c.discardWiderReadings(&entry.Fact)
	case request.SameAs != "" || request.NewMove:
		decision.SameAs, decision.IsNewMove = request.SameAs, request.NewMove
	case request.After != "":
		decision.After = request.After
	case request.Apply:
		decision.ApplySequence = c.sequence
	}
	decision.Sequence, decision.IsDiscarded, entry.Fact.Operations = c.sequence, request.Discard, ""
	c.index.sequence, entry.IsRestated = c.sequence, true
	return nil
}

// addDecisionID adds the request's id to decision, and reports whether an earlier attempt has not done so.
func (c *containerImport) addDecisionID(decision *resolver.Decision) (isNew bool) {
	id := c.node.GetDecisionID()
	if id == "" {
		return true
	}
	digest, digests := importfile.ComputeDigest(id), strings.Fields(decision.RequestDigests)
	if slices.Contains(digests, digest) {
		return false
	}
	digests = slices.Insert(digests, 0, digest)
	decision.RequestDigests = strings.Join(digests[:min(len(digests), maxDecisionIDCount)], " ")
	return true
}

// discardWiderReadings discards the earlier readings of the row of discarded that share a value which it does not. The
// move would otherwise return to such a reading, and publish a column that has been declared private since.
func (c *containerImport) discardWiderReadings(discarded *resolver.Fact) {
	for _, entry := range c.index.entries {
		other := &entry.Fact
		if other.IsReadingOf(discarded) && other.Sequence < discarded.Sequence &&
			!other.Values.IsSubsetOf(&discarded.Values) {
			other.Decision.Sequence, other.Decision.IsDiscarded = c.sequence, true
		}
	}
}

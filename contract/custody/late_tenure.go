package custody

import (
	"slices"
	"sort"
)

// findTenureBefore returns the last recorded tenure that began before the entry at index, or nil.
func (p *Projection) findTenureBefore(index uint64) *tenure {
	count := sort.Search(len(p.tenures), func(next int) bool { return p.tenures[next].holderChange.Index >= index })
	if count == 0 {
		return nil
	}
	return &p.tenures[count-1]
}

// findLateTenure returns the position in lateTenures of the transfer at index, or their count if it is not among them.
func (t *tenure) findLateTenure(index uint64) int {
	for position := range t.lateTenures {
		if t.lateTenures[position].holderChange.Index == index {
			return position
		}
	}
	return len(t.lateTenures)
}

func (p *Projection) flattenTenures() {
	flattened := make([]tenure, 0, len(p.tenures))
	for _, recorded := range p.tenures {
		flattened = append(append(flattened, recorded), recorded.lateTenures...)
	}
	p.tenures = flattened
}

// timeBound is a neighbour's start, as a limit for that of a recorded tenure and for that of a late one.
type timeBound struct{ recorded, late int64 }

func (b *timeBound) getFor(bounded *tenure) int64 {
	if bounded.isLate() {
		return b.late
	}
	return b.recorded
}

func (b *timeBound) setFrom(neighbour *tenure) {
	b.late = neighbour.start
	if !neighbour.isLate() {
		b.recorded = neighbour.start
	}
}

// distributeMovements moves each movement that was reported before the transfers that preceded it to the tenure of its
// time. A transfer that is neither late nor backdated follows all movements that were recorded before it.
func (p *Projection) distributeMovements() {
	end := len(p.tenures)
	for index := range slices.Backward(p.tenures) {
		if current := &p.tenures[index]; index > 0 && (current.isLate() || current.holderChange.Output.IsBackdated) {
			continue
		}
		if end-index > 1 {
			distributeWithin(p.tenures[index:end])
		}
		end = index
	}
}

func distributeWithin(tenures []tenure) {
	// laterTenures holds each company's tenures from the current one on, latest first.
	laterTenures := map[string][]*tenure{}
	for index := range slices.Backward(tenures) {
		current := &tenures[index]
		laterTenures[current.getHolder()] = append(laterTenures[current.getHolder()], current)
		movements := current.movements
		current.movements = nil
		for _, movement := range movements {
			own := laterTenures[movement.Origin]
			if len(own) == 0 {
				continue // The late transfer to its sender was reversed.
			}
			target := own[sort.Search(len(own)-1, func(position int) bool {
				return !movement.Event.Time.IsZero() && own[position].start < movement.GetEffectiveTime()
			})]
			target.movements = append(target.movements, movement)
		}
	}
	for _, current := range tenures {
		sort.Slice(current.movements, func(a, b int) bool {
			return current.movements[a].Index < current.movements[b].Index
		})
	}
}

package ledgerbench

import (
	"sync"

	"github.com/nerova-freight/ledger/ledger"
)

// generationTable turns an index back into a position, whose generation changes with an offline recovery.
type generationTable struct {
	mutex sync.RWMutex
	// starts holds the lowest observed position of the shared chain's generations after the first.
	starts []ledger.Position
}

func (g *generationTable) observePosition(position ledger.Position) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, start := range g.starts {
		if start.Generation == position.Generation {
			g.starts[index].Index = min(start.Index, position.Index)
			return
		}
	}
	g.starts = append(g.starts, position)
}

// getPosition returns the position of index in the chain of company, or in the shared chain for "".
func (g *generationTable) getPosition(company string, index uint64) ledger.Position {
	if company != "" {
		return ledger.Position{Company: company, Generation: ledger.AnyGeneration, Index: index}
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	position := ledger.Position{Index: index}
	for _, start := range g.starts {
		if start.Index <= index {
			position.Generation = max(position.Generation, start.Generation)
		}
	}
	return position
}

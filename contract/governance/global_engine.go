package governance

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
)

// changeGlobalEngine applies Change.GlobalEngine to next. It accepts only a built-in engine, because the outcome must
// not depend on the extensions of the program that computes it.
func (c *Change) changeGlobalEngine(next *consortium.Config) error {
	switch c.GlobalEngine {
	case "":
	case consortium.EnginePBFT, consortium.EngineFastBFT:
		next.GlobalEngine = c.GlobalEngine
	default:
		return fmt.Errorf("global_engine is %+.40q, expected pbft or fastbft", c.GlobalEngine)
	}
	return nil
}

// completeUpgrade replaces in next what its rule version forbids and that of current allows. It runs after all checks
// of the change, whose outcomes belong to the version of current. index is that of the enacting shared entry.
func completeUpgrade(current, next *consortium.Config, index uint64) error {
	if next.Version != current.Version && next.CheckEngineRule() != nil {
		next.GlobalEngine = consortium.EnginePBFT
	}
	return convertNonVotingMembers(current, next, index)
}

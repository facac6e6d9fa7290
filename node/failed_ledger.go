package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage"
)

// maxDivergedCount keeps a node that diverges again and again from filling its disk.
const maxDivergedCount = 3

func isDivergence(err error) bool {
	return errors.Is(err, storage.ErrDiverged) ||
		errors.Is(err, companylog.ErrStateDiverged) || errors.Is(err, companylog.ErrLogDiverged)
}

// needsNewLedger reports whether the node has stopped for a cause that a rebuilt ledger removes.
func needsNewLedger(cause error) bool {
	return isDivergence(cause) || errors.Is(cause, storage.ErrDamaged)
}

// moveLedgerAside makes the stopped node start with an empty ledger. It deletes nothing.
func (s *settings) moveLedgerAside(cause error) error {
	directory := s.GetStorageDirectory()
	if !isDivergence(cause) {
		s.Logger.Error("the storage is damaged; rebuilding it from the log and the other nodes", "error", cause)
		if errors.Is(cause, snapshot.ErrWrongState) {
			return snapshot.DiscardWrongState(s.FS, directory, cause)
		}
		if _, isReported := errors.AsType[contract.CorruptStateError](cause); isReported {
			s.hasContractReportedDamage = true
		}
		return storage.Discard(s.FS, directory)
	}
	if paths, _ := storage.ListDiverged(s.FS, directory); len(paths) >= maxDivergedCount {
		return fmt.Errorf("%w; remove the cause, and move or delete the earlier diverged ledgers %s",
			cause, strings.Join(paths, ", "))
	}
	var otherDirectories []string
	if errors.Is(cause, companylog.ErrLogDiverged) {
		otherDirectories = append(otherDirectories, s.GetLogDirectory())
	}
	path, err := storage.MoveDiverged(s.FS, directory, otherDirectories...)
	if err == nil {
		s.Logger.Error("the ledger has diverged; it is kept until an operator deletes it, and a new one is built",
			"directory", path, "error", cause)
	}
	return err
}

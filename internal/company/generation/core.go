// Package generation decides whether a node may sign for its company, and serve linearizable reads of shared data.
//
// A restore from a backup, or a rollback of all disks, makes a company forget signatures and acknowledgements.
//
//   - A restore draws a random ID. An epoch names it, in its member or in the file of its signing key. Such an epoch
//     has started after the restore, so the lost generation has signed nothing in it, and a node that is in it has all
//     that the lost generation has acknowledged. The company signs and serves only from there on. For a participant,
//     a version of its row takes the part of the epoch.
//   - A rollback looks like a reboot. So each start searches the shared chain for a batch that the company's log lacks,
//     and the agent withholds its signatures until the search has reached the other companies' chains.
//
// Core is passive: it has no goroutine, clock or file.
package generation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
)

const (
	// StepInterval is the time between two calls of Core.Step.
	StepInterval = 50 * time.Millisecond
	// retryInterval is how soon Step reads the keys and returns a lost record again, unless the state is StateApproved.
	retryInterval = time.Second
)

// State says whether the consortium has approved the company's restore.
type State string

// The states. A company that was never restored starts as StateApproved.
const (
	StateUnapproved State = "unapproved"
	StateApproved   State = "approved"
	// StateSuperseded means that the consortium has approved another restore of the company since.
	StateSuperseded State = "superseded"
)

// Status is the result of the last Core.Step.
type Status struct {
	State     State
	RestoreID consortium.RestoreID
	Epoch     uint64
	// NamedID is the restore that Epoch names, or 0 if the node knows of none.
	NamedID consortium.RestoreID
}

// RollbackError means that the company has signed a batch which its log lacks.
type RollbackError struct {
	// Holder says who has the batch.
	Holder      string
	Company     string
	BatchNumber uint64
}

func (e RollbackError) Error() string {
	return fmt.Sprintf("%s holds batch %d of %s, which the company's log does not: the disks of all its nodes were "+
		"rolled back, or another installation has its signing key", e.Holder, e.BatchNumber, e.Company)
}

// Input is the argument of Core.Step.
type Input struct {
	Time     time.Time
	Progress *replica.Progress
	// LoadKeys returns the node's signing keys. Step rarely calls it.
	LoadKeys func() []config.SigningKeyFile
	// LostBatchNumber is that of the agent's status, if a majority has confirmed since that the node leads.
	LostBatchNumber uint64
}

// statusKey holds the parts of an Input on which a Status depends.
type statusKey struct {
	restore           replica.Restore
	config            *consortium.Config
	unknownBatchCount int
	isRefused         bool
}

// Core is the state of one run of a node. One goroutine calls CheckLinks and Step; the other methods are safe for
// concurrent use.
type Core struct {
	checkedSlot atomic.Uint64
	// isSearchComplete is set by CompleteSearch.
	isSearchComplete atomic.Bool

	status         atomic.Pointer[Status]
	evaluated      statusKey
	evaluationTime time.Time

	minimumEpoch atomic.Uint64
	reportTime   time.Time
}

// NewCore returns the Core of a node that starts with progress.
func NewCore(progress *replica.Progress) *Core {
	c := &Core{}
	c.status.Store(new(computeStatus(progress, nil)))
	return c
}

// Step returns a record for the leader to propose, or nil. An error is a RollbackError, after which the node must stop.
func (c *Core) Step(input Input) (record []byte, err error) {
	now, progress := input.Time, input.Progress
	if input.LostBatchNumber != 0 {
		return nil, RollbackError{"another company", progress.Company, input.LostBatchNumber}
	}
	isRefused := c.isRefused(progress)
	current := statusKey{progress.Restore, progress.Keyring.Config, len(progress.UnknownBatches), isRefused}
	if current != c.evaluated || c.GetStatus().State != StateApproved && now.Sub(c.evaluationTime).Abs() >= retryInterval {
		keys := input.LoadKeys()
		if err := checkUnknownBatches(progress, keys); err != nil {
			return nil, err
		}
		status := computeStatus(progress, keys)
		if status.State != StateApproved && status.NamedID == status.RestoreID {
			record = replica.EncodeApprovalRecord(status.Epoch)
		}
		if isRefused && status.State == StateApproved {
			status.State, status.NamedID = StateSuperseded, 0 // The node cannot reach the epoch that names the other restore.
		}
		c.status.Store(&status)
		c.evaluated, c.evaluationTime = current, now
	}
	c.checkedSlot.Store(progress.Applied.Slot)
	return record, nil
}

// checkUnknownBatches fails for a batch that the company's log did not create, unless a restore explains it: the
// company has been restored, and this node would not use the batch's key.
func checkUnknownBatches(progress *replica.Progress, keys []config.SigningKeyFile) error {
	usableKeys := ListUsableKeys(progress, progress.Keyring.Config, keys)
	for _, batch := range progress.UnknownBatches {
		isBatchKey := func(key ed25519.PrivateKey) bool { return batch.SigningKey.Equal(key.Public()) }
		if progress.Restore.ID == consortium.FoundingRestoreID || slices.ContainsFunc(usableKeys, isBatchKey) {
			return RollbackError{"the shared chain", progress.Company, batch.Number}
		}
	}
	return nil
}

func computeStatus(progress *replica.Progress, keys []config.SigningKeyFile) Status {
	current := progress.Keyring.Config
	status := Status{
		State: StateApproved, RestoreID: progress.Restore.ID, Epoch: current.Epoch,
		NamedID: findNamedRestore(current.GetAnyMember(progress.Company), keys),
	}
	switch {
	case !progress.Restore.IsApprovedIn(current.Epoch):
		status.State = StateUnapproved
	// The approval has dropped the unknown batches before it, so another installation has sent these.
	case status.NamedID != 0 && status.NamedID != status.RestoreID, len(progress.UnknownBatches) > 0:
		status.State = StateSuperseded
	}
	return status
}

// GetStatus returns the result of the last Step.
func (c *Core) GetStatus() Status { return *c.status.Load() }

// CanServe reports whether the company's log, which has reached progress, has every shared entry that any installation
// of the company has acknowledged, and none that it knows to be abandoned.
func (c *Core) CanServe(progress *replica.Progress) bool { return c.DescribeStaleness(progress) == "" }

// DescribeStaleness says why CanServe is false, or returns "".
func (c *Core) DescribeStaleness(progress *replica.Progress) string {
	switch {
	case progress.AbandonedIndex != 0:
		return "an offline recovery has abandoned some of the company's shared entries"
	case !progress.Restore.IsApprovedIn(progress.Keyring.Config.Epoch):
		return "the restored company did not catch up with an epoch that approves its restore"
	case c.GetStatus().State == StateSuperseded || c.isRefused(progress):
		return "this installation is superseded by another restore of the company"
	}
	return ""
}

// CompleteSearch reports that the agent of a running node of the company, this one or another, has ruled out a
// rollback. Nothing that a disk holds can show that, and no clock.
func (c *Core) CompleteSearch() { c.isSearchComplete.Store(true) }

// GetSlotReader returns the GetCheckedSlot of an agent that starts now. It is nil once a rollback is ruled out.
func (c *Core) GetSlotReader() func() uint64 {
	if c.isSearchComplete.Load() {
		return nil
	}
	return c.checkedSlot.Load
}

package execution

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// GetKeyring returns the keyring of the current slot, or of the next one after EndSlot within an epoch.
func (e *Executor) GetKeyring() *consortium.Keyring { return e.keyring }

// ListChangedParticipants returns the rows that the transactions since BeginSlot have changed.
func (e *Executor) ListChangedParticipants() []consortium.Participant {
	return e.GetNextParticipants().ListChangedRows(e.keyring.Config.Participants)
}

// GetNextParticipants returns the table of the next slot, as the transactions since BeginSlot have left it.
func (e *Executor) GetNextParticipants() *consortium.Participants {
	return (*host)(e).GetNextParticipants()
}

func (h *host) GetNextParticipants() *consortium.Participants {
	return cmp.Or(h.nextParticipants, h.keyring.Config.Participants)
}

func (h *host) SetNextParticipants(participants *consortium.Participants) {
	h.pendingParticipants = participants
}

// applyChangedParticipants makes the slot's changes of rows apply to the next slot, and notes in e.slot an admission
// or a conversion to consortium.ScopeFull, either of which can need a snapshot.
func (e *Executor) applyChangedParticipants() {
	if e.nextParticipants == nil {
		return
	}
	config := e.keyring.Config
	e.slot.IsFirstAdmission = config.Participants == nil
	e.slot.AdmitsParticipant = slices.ContainsFunc(e.ListChangedParticipants(), func(row consortium.Participant) bool {
		previous := config.GetParticipant(row.Name)
		return row.IsActive() && (previous == nil || previous.HasViewScope() && !row.HasViewScope())
	})
	if e.nextConfig == nil {
		e.keyring = e.keyring.WithParticipants(e.nextParticipants)
	}
	e.nextParticipants = nil
}

// selectParticipantContracts finds the active shared contracts that participants may call. Only those price a
// participant's batch, because every node has them.
func (e *Executor) selectParticipantContracts() {
	var allowed []contract.Contract
	for index := range e.bindings {
		candidate := &e.bindings[index]
		if candidate.scope != contract.Shared {
			continue
		}
		optedIn, _ := candidate.contract.(contract.ParticipantContract)
		candidate.isForVoters = optedIn == nil || candidate.version == 0 || !optedIn.AllowsParticipants(candidate.version)
		if !candidate.isForVoters {
			allowed = append(allowed, candidate.contract)
		}
	}
	e.participantCosts = contract.NewCostModel(allowed...)
}

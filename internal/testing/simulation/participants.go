package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/config"
)

// admissionTimeout is the time in which a new participant must be able to write.
const admissionTimeout = 10 * time.Minute

// RunWithParticipants is Run with several participants, of which any but the first may misbehave. Governance sometimes
// rotates a participant's key, removes or promotes one, or demotes a voter. options.RuleVersion must be 4 or later.
func RunWithParticipants(options Options) (Result, error) {
	return runRandomWorld(options, capacity{}, (*world).planParticipants)
}

// admitParticipants starts one participant for each of nodeCounts, and waits until each knows its row.
func (w *world) admitParticipants(nodeCounts ...int) (participants []*company) {
	voters := slices.DeleteFunc(slices.Clone(w.companies), func(voter *company) bool { return voter.isFaulty })
	var members []consortium.Member
	for _, nodeCount := range nodeCounts {
		member, key := consortiumtest.NewMember(fmt.Sprint("participant", len(members)+1))
		members, participants = append(members, member), append(participants, w.addCompany(member.Name, key, nodeCount))
		participants[len(participants)-1].joinsAsParticipant = true
	}
	for _, change := range governance.NewAdmissions(w.genesis.Config, members) {
		// Every participant downloads each approval, so only the first one contains the rows.
		proposal := w.submitRequest(voters[0],
			w.newTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Change: change}))
		w.waitUntil(progressTimeout, "an admission is proposed", func() bool { return proposal.isAnswered })
		for _, voter := range voters[1:] {
			w.submitRequest(voter, w.newTransaction(governance.Name,
				governance.Operation{Kind: governance.KindApprove, ID: governance.ComputeProposalID(0, &change)}))
		}
	}
	for _, admitted := range participants {
		w.waitUntil(admissionTimeout, admitted.name+" is admitted", func() bool {
			return !slices.ContainsFunc(admitted.nodes, func(node *node) bool {
				return node.process.progress.Keyring.Config.GetParticipant(admitted.name) == nil
			})
		})
	}
	return participants
}

// approveChange makes each voter of current approve change.
func (w *world) approveChange(current *consortium.Config, change governance.Change) {
	change.RowVersions = change.GetRowVersions(current)
	approval := w.newTransaction(governance.Name,
		governance.Operation{Kind: governance.KindPropose, Epoch: current.Epoch, Change: change})
	for _, voter := range w.companies {
		if current.IsVoter(voter.name) {
			w.submitRequest(voter, approval)
		}
	}
}

// planParticipants replaces planChanges.
func (w *world) planParticipants(duration time.Duration) {
	participants := w.admitParticipants([]int{1 + 2*w.random.IntN(2), 1, 3, 1}[:2+w.random.IntN(3)]...)
	for _, participant := range participants[1:] {
		switch w.random.IntN(6) {
		case 0:
			participant.isFaulty, participant.behavior.Modes = true, []string{drawItem(w, []string{"flood", "silent"})}
		case 1:
			w.addTwin(participant).joinsAsParticipant = true
		}
	}
	for _, voter := range w.companies {
		if len(voter.behavior.Modes) > 0 && w.drawChance(50) {
			voter.behavior.Modes = append(voter.behavior.Modes, "censor-relay")
		}
	}
	current, subject := participants[0].nodes[0].process.progress.Keyring.Config, participants[0]
	var change governance.Change
	switch w.random.IntN(6) {
	case 0:
		member, key := consortiumtest.NewMember("second-key")
		subject.keys = append(subject.keys, config.SigningKeyFile{Key: key})
		change.Update = []governance.Update{{Name: subject.name, SigningKey: member.SigningKey}}
	case 1:
		w.leavingName, change.Remove = subject.name, []string{subject.name}
	case 2:
		change.Promote = []string{subject.name}
	default:
		if w.GlobalEngine.CheckBound(len(current.Members)-1, current.FaultCount) != nil {
			return
		}
		change.Demote = []string{drawItem(w, current.Members).Name}
	}
	w.schedule(w.drawDuration(0, duration), func() {
		w.approveChange(current, change)
		w.submitReadiness(map[readinessKey]bool{})
	})
}

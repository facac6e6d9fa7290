package server

import (
	"context"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// GetConfiguration implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetConfiguration(
	ctx context.Context,
	request *nerovav1.GetConfigurationRequest,
) (*nerovav1.Configuration, error) {
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.Configuration, error) {
		keyring := query.GetProgress().Keyring
		config := keyring.Config
		if request.Epoch != nil {
			var err error
			if config, err = query.GetEpochConfig(*request.Epoch); err != nil {
				return nil, err
			}
		}
		response := &nerovav1.Configuration{
			ConsortiumId: keyring.ID.String(), Epoch: config.Epoch, Config: config.Encode(),
			RequiredApprovalCount: uint64(config.GetQuorum()),
		}
		if config.Epoch < keyring.Config.Epoch {
			return response, nil
		}
		for _, row := range config.Participants.ListRows() {
			response.Participants = append(response.Participants, &nerovav1.Participant{
				Name: row.Name, Status: string(row.Status), Version: row.Version, Config: row.EncodeMember(),
				Scope: string(row.Scope), InspectQuota: uint64(row.InspectQuota),
			})
		}
		progress := query.GetProgress()
		response.SharedTime = newTimestamp(progress.GetPresentSharedTime())
		proposals, err := governance.ListProposals(query.GetScan(governance.Name), config.Epoch)
		for index := range proposals {
			response.Proposals = append(response.Proposals, describeProposal(&proposals[index], config))
		}
		return response, err
	})
}

func describeProposal(proposal *governance.Proposal, current *consortium.Config) *nerovav1.Proposal {
	described := &nerovav1.Proposal{
		ProposalId: proposal.ID.String(), Position: formatSharedPosition(current, proposal.Index),
		Proposer:  proposal.Proposer,
		Approvers: proposal.Approvers, Change: describeChange(&proposal.Change),
		AwaitsReadiness: proposal.ApprovalIndex != 0, Superseded: proposal.Change.CheckRowVersions(current) != nil,
	}
	if described.AwaitsReadiness {
		described.UnreadyCompanies = proposal.ListUnreadyMembers(current)
	}
	return described
}

// ListEvidence implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListEvidence(
	ctx context.Context,
	request *nerovav1.ListEvidenceRequest,
) (*nerovav1.ListEvidenceResponse, error) {
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListEvidenceResponse, error) {
		recorded, err := evidence.ListRecords(query.GetScan(evidence.Name))
		response := &nerovav1.ListEvidenceResponse{}
		for _, record := range recorded {
			response.Evidence = append(response.Evidence, &nerovav1.Evidence{
				Company: record.Evidence.Company, Reporter: record.Reporter,
				Position: formatSharedPosition(query.GetProgress().Keyring.Config, record.Index),
				Time:     newTimestamp(record.Time), Epoch: record.Epoch,
			})
		}
		return response, err
	})
}

package server

import (
	"context"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// GetConfiguration implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetConfiguration(ctx context.Context, request *nerovav1.GetConfigurationRequest) (*nerovav1.Configuration, error) {
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.Configuration, error) {
		keyring := query.GetProgress().Keyring
		response := &nerovav1.Configuration{
			ConsortiumId: keyring.ID.String(), Epoch: keyring.Config.Epoch, Config: keyring.Config.Encode(),
			RequiredApprovalCount: uint64(keyring.Config.GetQuorum()),
		}
		proposals, err := governance.ListProposals(query.GetScan(governance.Name), keyring.Config.Epoch)
		for _, proposal := range proposals {
			response.Proposals = append(response.Proposals, &nerovav1.Proposal{
				ProposalId: proposal.ID.String(), Position: formatSharedPosition(proposal.Index),
				Proposer: proposal.Proposer, Approvers: proposal.Approvers, Change: describeChange(&proposal.Change),
			})
		}
		return response, err
	})
}

// ListEvidence implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListEvidence(ctx context.Context, request *nerovav1.ListEvidenceRequest) (*nerovav1.ListEvidenceResponse, error) {
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListEvidenceResponse, error) {
		recorded, err := evidence.ListRecords(query.GetScan(evidence.Name))
		response := &nerovav1.ListEvidenceResponse{}
		for _, record := range recorded {
			response.Evidence = append(response.Evidence, &nerovav1.Evidence{
				Company: record.Evidence.Company, Reporter: record.Reporter,
				Position: formatSharedPosition(record.Index), Time: newTimestamp(record.Time), Epoch: record.Epoch,
			})
		}
		return response, err
	})
}

package server

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// resumeInterval is the pause between two pages of the list of waiting reports.
const resumeInterval = 500 * time.Millisecond

// resumerGrant is the credential under which the node runs waiting reports. Each keeps the scope of its sender.
var resumerGrant = token.Grant{Name: "import-waiting", Level: token.LevelWrite}

// resumeImports runs, while the node leads its company, the waiting reports of containers that have changed.
func (s *Server) resumeImports(ctx context.Context) error {
	var resumer importer.Resumer
	for timing.Sleep(ctx, resumeInterval) {
		if s.options.GetLeader == nil || s.options.GetLeader() != s.options.NodeName {
			resumer = importer.Resumer{}
		} else if err := s.resumePage(ctx, &resumer); err != nil {
			s.options.Logger.Debug("waiting reports did not run", "error", err)
		}
	}
	return nil
}

func (s *Server) resumePage(ctx context.Context, resumer *importer.Resumer) error {
	current := &call{credential: credential{peerGrant: &resumerGrant}, budget: s.budget}
	ctx = context.WithValue(ctx, callKey{}, current)
	node := &importNode{api: s.api, call: current, grant: &resumerGrant}
	var numbers []string
	err := node.Query(ctx, func(source *custodyquery.Source) (err error) {
		numbers, err = resumer.ListDueContainers(source)
		return err
	})
	if err != nil || len(numbers) == 0 {
		return err
	}
	// A correction that an earlier attempt left in the company's queue must commit first, or it would be sent twice.
	if err := s.api.service.SendEmptyBatch(ctx); err != nil {
		return err
	}
	defer current.releaseResponse()
	if err := current.reserveResponse(ctx, s.budget.imports, 0); err != nil {
		return err
	}
	return resumer.RunReports(ctx, node, s.options.Company, numbers)
}

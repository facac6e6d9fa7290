package join

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// forkQueryTimeout is how long FetchFork waits for companies that do not respond.
const forkQueryTimeout = 10 * time.Second

// FetchFork returns the offline recovery at whose index the shared chain of config leaves that of the other companies,
// if more than f of them report the same one.
func (s Sources) FetchFork(ctx context.Context, config *consortium.Config) (fork consortium.Recovery, found bool) {
	ctx, cancel := context.WithTimeout(ctx, forkQueryTimeout)
	defer cancel()
	companies := s.ListCompanies()
	forks := make(chan consortium.Recovery, len(companies))
	for _, company := range companies {
		go func() { forks <- findFork(config.Recoveries, s.fetchRecoveries(ctx, company)) }()
	}
	reportCounts, maxReportCount := map[consortium.Recovery]int{}, 0
	for pendingCount := len(companies); maxReportCount+pendingCount > config.FaultCount; pendingCount-- {
		if fork = <-forks; fork.Index != 0 {
			reportCounts[fork]++
		}
		if maxReportCount = max(maxReportCount, reportCounts[fork]); maxReportCount > config.FaultCount {
			return fork, true
		}
	}
	return consortium.Recovery{}, false
}

// fetchRecoveries returns nil unless company gives a valid response.
func (s Sources) fetchRecoveries(ctx context.Context, company string) []consortium.Recovery {
	source := &session{sources: s}
	defer source.closeStream()
	response, _ := source.exchangeMessages(ctx, company, request{kind: requestRecoveries})
	recoveries, err := wire.DecodeRecoveries(response)
	if err != nil {
		return nil
	}
	return recoveries
}

// findFork returns the zero value unless other has a recovery that own lacks. The fork is that recovery, or an earlier
// one of own that other lacks.
func findFork(own, other []consortium.Recovery) consortium.Recovery {
	for index, recovery := range other {
		switch {
		case index < len(own) && own[index] == recovery:
		case index < len(own) && own[index].Index < recovery.Index:
			return own[index]
		default:
			return recovery
		}
	}
	return consortium.Recovery{}
}

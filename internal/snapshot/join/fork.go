package join

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// forkQueryTimeout is how long fetchAgreedValue waits for companies that do not respond.
const forkQueryTimeout = 10 * time.Second

// FetchFork returns the offline recovery at whose index the shared chain of config leaves that of the other companies,
// if more than f of them report the same one.
func (s Sources) FetchFork(ctx context.Context, config *consortium.Config) (fork consortium.Recovery, found bool) {
	return s.FetchForkWith(ctx, config, s.fetchRecoveries)
}

// FetchForkWith is FetchFork with another source of each company's recoveries, which returns nil after a failure.
func (s Sources) FetchForkWith(
	ctx context.Context, config *consortium.Config, fetchRecoveries func(context.Context, string) []consortium.Recovery,
) (fork consortium.Recovery, found bool) {
	return fetchAgreedValue(ctx, s, config.FaultCount, func(ctx context.Context, company string) consortium.Recovery {
		return findFork(config.Recoveries, fetchRecoveries(ctx, company))
	})
}

// FindListedFork is FetchFork for contacts, a configuration that the operator trusts. A file of another consortium
// gives no result, because at most f of its voters have their recovery keys in config.
func FindListedFork(config, contacts *consortium.Config) (fork consortium.Recovery, found bool) {
	knownCount := 0
	for _, contact := range contacts.Members {
		if member := config.GetMember(contact.Name); member != nil && member.RecoveryKey.Equal(contact.RecoveryKey) {
			knownCount++
		}
	}
	fork = findFork(config.Recoveries, contacts.Recoveries)
	return fork, fork.Epoch != 0 && knownCount > config.FaultCount
}

// FetchForkFrontier returns the frontier of the first size shared entries, if more than f companies report the same
// one, and that their chains leave that of config at index size.
func (s Sources) FetchForkFrontier(ctx context.Context, config *consortium.Config, size uint64) ([]chain.Hash, error) {
	encoded, found := fetchAgreedValue(ctx, s, config.FaultCount, func(ctx context.Context, company string) string {
		if findFork(config.Recoveries, s.fetchRecoveries(ctx, company)).Index != size {
			return ""
		}
		return string(s.fetchResponse(ctx, company, request{requestRange, size, size, size}))
	})
	if !found {
		return nil, fmt.Errorf("fewer than %d other companies supply the recovered shared chain; they must be reachable, "+
			`and approve "nerova governance add-company" again if the recovery has lost it`, config.FaultCount+1)
	}
	reader := codec.NewReader([]byte(encoded))
	return readRange(reader).Proof, reader.Finish()
}

// fetchAgreedValue returns the value other than zero that fetch returns for more than faultCount companies.
func fetchAgreedValue[T comparable](
	ctx context.Context, sources Sources, faultCount int, fetch func(ctx context.Context, company string) T,
) (zero T, found bool) {
	ctx, cancel := context.WithTimeout(ctx, forkQueryTimeout)
	defer cancel()
	companies := sources.ListCompanies()
	values := make(chan T, len(companies))
	for _, company := range companies {
		go func() { values <- fetch(ctx, company) }()
	}
	reportCounts, maxReportCount := map[T]int{}, 0
	for pendingCount := len(companies); maxReportCount+pendingCount > faultCount; pendingCount-- {
		value := <-values
		if value != zero {
			reportCounts[value]++
		}
		if maxReportCount = max(maxReportCount, reportCounts[value]); maxReportCount > faultCount {
			return value, true
		}
	}
	return zero, false
}

// fetchResponse returns nil if company fails or refuses the request.
func (s Sources) fetchResponse(ctx context.Context, company string, asked request) []byte {
	source := &session{sources: s}
	defer source.closeStream()
	response, _ := source.exchangeMessages(ctx, company, asked)
	return response
}

// fetchRecoveries returns nil unless company gives a valid response.
func (s Sources) fetchRecoveries(ctx context.Context, company string) []consortium.Recovery {
	recoveries, err := wire.DecodeRecoveries(s.fetchResponse(ctx, company, request{kind: requestRecoveries}))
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

package custodyquery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

func TestEachEpochIsReadOnceForThePrefixesOfACompany(t *testing.T) {
	var prefixes epochPrefixes
	readCounts := map[uint64]int{}
	getConfig := func(epoch uint64) (*consortium.Config, error) {
		readCounts[epoch]++
		member := consortium.Member{Name: "carrier1"}
		if epoch == 2 {
			member.Prefixes = []string{"TSTU"}
		}
		return &consortium.Config{Members: []consortium.Member{member}}, nil
	}
	hadPrefix := func(company, number string, firstEpoch uint64) bool {
		found, err := prefixes.hadPrefix(getConfig, company, number, firstEpoch, 3)
		require.NoError(t, err)
		return found
	}
	for range 2 {
		require.True(t, hadPrefix("carrier1", "TSTU0000014", 1))
		require.False(t, hadPrefix("carrier1", "OTHU0000014", 1))
		require.False(t, hadPrefix("carrier1", "TSTU0000014", 3))
	}
	require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, readCounts)
	require.False(t, hadPrefix("carrier2", "TSTU0000014", 1))
}

// transferHistory is the history of one container, and a Source that counts its reads.
type transferHistory struct {
	*contracttest.Ledger
	t         *testing.T
	source    Source
	readCount int
}

func newTransferHistory(t *testing.T) *transferHistory {
	h := &transferHistory{Ledger: contracttest.New(t, custody.Contract{}), t: t}
	h.source.Clock.Config = h.Config
	h.source.ReadEntry = func(index uint64) (ledger.Entry, error) {
		h.readCount++
		return h.GetEntryFunc(contract.Shared)(index)
	}
	h.commitOperation("company0", custody.Operation{Kind: custody.KindAgree, Company: "company1"})
	h.commitOperation("company1", custody.Operation{Kind: custody.KindAgree, Company: "company0"})
	return h
}

func (h *transferHistory) commitOperation(sender string, operation custody.Operation) uint64 {
	if operation.Kind != custody.KindAgree {
		operation.Container = "CSQU3054383"
	}
	payload, err := operation.Encode()
	require.NoError(h.t, err)
	index, outcome := h.Execute(sender, custody.Name, payload)
	require.True(h.t, outcome.IsCommitted(), outcome.Reason)
	return index
}

// commitRoundTrips returns the last of the transfers, which leave the container with company1.
func (h *transferHistory) commitRoundTrips(count int) (lastIndex uint64) {
	for range count {
		h.commitOperation("company1", custody.Operation{Kind: custody.KindHandoff, Company: "company0"})
		lastIndex = h.commitOperation("company0", custody.Operation{Kind: custody.KindHandoff, Company: "company1"})
	}
	return lastIndex
}

func (h *transferHistory) listRegistrations(
	holderIndex, startIndex uint64, cache *SummaryCache,
) ([]registration, bool) {
	container := &custody.Container{Number: "CSQU3054383", HolderIndex: holderIndex}
	registrations, isComplete, err := h.source.listRegistrationsSince(container, startIndex, false, cache)
	require.NoError(h.t, err)
	return registrations, isComplete
}

func TestEachTransferIsReadOnceForAllDeletionsOfAnOwnersFeed(t *testing.T) {
	const roundTripCount = 100
	h, cache := newTransferHistory(t), &SummaryCache{}
	first := h.commitOperation("company0", custody.Operation{Kind: custody.KindRegister})
	for _, voter := range []string{"company1", "company2", "company3"} {
		h.commitOperation(voter, custody.Operation{Kind: custody.KindAnnul})
	}
	second := h.commitOperation("company1", custody.Operation{Kind: custody.KindRegister})
	h.commitRoundTrips(roundTripCount)
	for range roundTripCount {
		holderIndex := h.commitRoundTrips(1)
		for _, expected := range []struct {
			startIndex    uint64
			registrations []registration
		}{{holderIndex, nil}, {second, nil}, {first, []registration{{second, "company1"}, {first, "company0"}}}} {
			registrations, isComplete := h.listRegistrations(holderIndex, expected.startIndex, cache)
			require.True(t, isComplete)
			require.Equal(t, expected.registrations, registrations)
		}
	}
	require.Less(t, h.readCount, 5*roundTripCount)
}

func TestRegistrationsBeyondTheScanLimitAreReportedAsUnknown(t *testing.T) {
	h, cache := newTransferHistory(t), &SummaryCache{}
	first := h.commitOperation("company1", custody.Operation{Kind: custody.KindRegister})
	holderIndex := h.commitRoundTrips(custody.MaxScannedEntryCount/2 + 1)
	for range 2 {
		_, isComplete := h.listRegistrations(holderIndex, first, cache)
		require.False(t, isComplete)
	}
	require.Equal(t, custody.MaxScannedEntryCount, h.readCount)
}

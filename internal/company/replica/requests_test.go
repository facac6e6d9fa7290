package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRequestsThatAFollowerCompressedGiveTheSameChain(t *testing.T) {
	var chains [2][]ledger.Entry
	for variant := range chains {
		h := newHarness(t)
		h.stamp.Time = time.UnixMilli(1)
		var requests [][]byte
		for index, valueBytes := range []int{10, 9000, 9000, 20, 200_000, 30} {
			requests = append(requests, h.makePut(fmt.Sprint(index), strings.Repeat(fmt.Sprint(index), valueBytes)))
		}
		require.Nil(t, replica.CompressRequests(requests[:2]))
		if variant == 1 {
			first, second := replica.CompressRequests(requests[1:3]), replica.CompressRequests(requests[4:5])
			require.Less(t, len(second), 1000)
			require.Equal(t, len(requests[4]), replica.GetUncompressedBytes(second))
			requests = [][]byte{requests[0], first, requests[3], second, second[:20], requests[5]}
		}
		require.Len(t, h.apply(requests...).Requests, 6)
		chains[variant] = h.readEntries(contract.Private)
	}
	require.Equal(t, chains[0], chains[1])
}

func TestNoRecordVersionRepeatsAfterARestore(t *testing.T) {
	h := newHarness(t)
	isGivenOut := map[uint64]bool{}
	writeVersions := func() {
		for index := range 5 {
			event := h.apply(h.makePut(fmt.Sprint(index), "value")).Requests[0]
			version := records.GetWrittenVersion(nil, event.FirstIndex, event.Outcomes[0].Output)
			require.False(t, isGivenOut[version])
			isGivenOut[version] = true
			require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
				page, _, err := query.NewRecordLister().ListRecords("", "", 1)
				require.Equal(t, version, page[0].Version)
				return err
			}))
		}
	}
	h.flush()
	writeVersions()
	require.NoError(t, h.crash())
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	writeVersions()
	h.requireAuditPasses()
}

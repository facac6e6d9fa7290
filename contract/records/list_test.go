package records

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/ledger"
)

func TestListRecordsReadsBoundedPagesInVersionOrder(t *testing.T) {
	const recordCount = 1000
	for name, getValueBytes := range map[string]func(index int) int{
		"small":     func(int) int { return 100 },
		"medium":    func(int) int { return 10_000 },
		"long tail": func(index int) int { return 100 + index%100/99*MaxValueBytes/2 },
		"large after a sample": func(index int) int {
			if index >= 100 && index < 120 {
				return MaxValueBytes
			}
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain := contracttest.New(t, Contract{})
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(recordCount) {
				execute(t, chain, "",
					Operation{Writes: []Write{newPut(fmt.Sprintf("%04d", index), strings.Repeat("x", getValueBytes(index)))}})
			}
			listedCount := 0
			for after, isDone := "", false; !isDone; isDone = after == "" {
				var lastIndex uint64
				byteCount, backwardCount := 0, 0
				page, next, err := listRecords(chain.GetScanFunc(Name), func(index uint64) (ledger.Entry, error) {
					entry, err := chain.GetEntryFunc(contract.Private)(index)
					if index < lastIndex {
						backwardCount++
					}
					lastIndex, byteCount = index, byteCount+len(entry.Transaction.Payload)
					return entry, err
				}, "", after, recordCount)
				require.NoError(t, err)
				require.LessOrEqual(t, backwardCount, 4)
				require.Less(t, byteCount, 2*MaxPageBytes+2*MaxValueBytes)
				for _, record := range page {
					require.Equal(t, fmt.Sprintf("%04d", listedCount), record.Key)
					require.Len(t, record.Value, getValueBytes(listedCount))
					listedCount++
				}
				after = next
			}
			require.Equal(t, recordCount, listedCount)
		})
	}
}

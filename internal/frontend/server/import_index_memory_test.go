package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestImportBoundsAStoredIndex(t *testing.T) {
	carrier := clustertest.NewClient(t, clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0])
	// importIndex stores a head that lists listedCount pages and storedCount of those, and makes a dry run.
	importIndex := func(container string, listedCount, storedCount, textBytes int) *nerovav1.ImportResponse {
		prefix := "import-index/" + container + "/"
		fact := fmt.Sprintf(`"fact":{"id":"%s/"}`, container) // A page with another container's fact is refused at once.
		page := fmt.Appendf(nil, `{"format":1,"entries":[%s{%s,"file":"%s"}]}`,
			strings.Repeat("{"+fact+"},", 15), fact, strings.Repeat("a", textBytes))
		puts := []*nerovav1.Transaction{
			client.Put(prefix+"0", fmt.Appendf(nil, `{"format":1,"full_page_count":%d}`, listedCount)),
		}
		for number := 1; number <= storedCount; number++ {
			puts = append(puts, client.Put(fmt.Sprint(prefix, number), page))
		}
		for part := range slices.Chunk(puts, 50) {
			clustertest.Commit(t, carrier, part...)
		}
		response, err := carrier.Import(t.Context(),
			&nerovav1.ImportRequest{File: []byte("container\n" + container), Mode: "register", DryRun: true})
		require.NoError(t, err)
		return response
	}
	// The last page is missing, so only a charge during the read can give this reason.
	require.Contains(t, importIndex(clustertest.FormatContainerNumber(1), 701, 700, 75_000).StopReason,
		"need over 192 MiB of memory")
	require.Contains(t, importIndex(clustertest.FormatContainerNumber(2), 751, 0, 0).Rows[0].Reason,
		"751 pages, limit 750")
	require.Contains(t, importIndex(clustertest.FormatContainerNumber(3), 626, 626, 0).Rows[0].Reason,
		"10016 imported rows, limit 10000")
}

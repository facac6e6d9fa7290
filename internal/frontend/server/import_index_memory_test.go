package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestImportChargesEachPageOfAnIndexAsItIsRead(t *testing.T) {
	const pageCount, prefix = 10_000, "import-index/CSQU3054383/"
	carrier := clustertest.NewClient(t, clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0])
	page := []byte(`{"format":1,"entries":[` + strings.Repeat("{},", 15) + "{}]}")
	// The last page is missing, so only a charge during the read can give the expected reason.
	puts := []*nerovav1.Transaction{client.Put(prefix+"0", fmt.Appendf(nil, `{"format":1,"full_page_count":%d}`, pageCount))}
	for number := 1; number < pageCount; number++ {
		if puts = append(puts, client.Put(fmt.Sprint(prefix, number), page)); len(puts) == 1000 {
			clustertest.Commit(t, carrier, puts...)
			puts = nil
		}
	}
	response, err := carrier.Import(t.Context(),
		&nerovav1.ImportRequest{File: []byte("container\nCSQU3054383\n"), DryRun: true})
	require.NoError(t, err)
	require.Contains(t, response.StopReason, "need over 192 MiB of memory")
}

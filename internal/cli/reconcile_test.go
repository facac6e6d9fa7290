package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestReconcileReportsOnlyRealDifferences(t *testing.T) {
	yard := companyCLI{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0].ProfileFile}
	number := clustertest.FormatContainerNumber(1)
	yard.requireSuccess(t, "container register", number)
	yard.requireSuccess(t, "container move --event-type GTIN --seal ML1 --seal CU2", number, "--facility", "RWG ")
	t.Run("seals differ in their case or separator", func(t *testing.T) {
		for _, seals := range []string{"cu2;ml1", "ML1/CU2"} {
			yard.requireSuccess(t, "reconcile", writeInputFile(t, "container,seal\n"+number+","+seals))
		}
		require.Contains(t, yard.requireFailure(t, "differences: 1", "reconcile",
			writeInputFile(t, "container,seal\n"+number+",ML1/CU3")), "other_seals")
	})
	t.Run("a facility has an outer space", func(t *testing.T) {
		yard.requireSuccess(t, "reconcile --facility rwg", writeInputFile(t, "container\n"+number))
		require.Contains(t, yard.requireFailure(t, "differences: 1", "reconcile --facility RWG",
			writeInputFile(t, "container\n")), "not_listed")
	})
	t.Run("an invalid row lists its container", func(t *testing.T) {
		require.Contains(t, yard.requireFailure(t, "differences: 1", "reconcile",
			writeInputFile(t, "container,Status\n"+number+",Loaded"), "--column", "load=Status"), "invalid_row")
	})
	t.Run("the output names the compared columns", func(t *testing.T) {
		output := yard.requireSuccess(t, "reconcile", writeInputFile(t, "Unit Nbr,Seal Nbr1\n"+number+",9"))
		require.Contains(t, output, `Compared columns: container="Unit Nbr"`)
		require.Contains(t, output, "Not compared: Seal Nbr1.")
	})
}

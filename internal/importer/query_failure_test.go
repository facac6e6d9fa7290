package importer_test

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// failingNode is a read-only node. Each query that plans containers returns queryErr, as after a failed state read.
type failingNode struct {
	importer.Node
	replica    *replica.Replica
	queryCount int
	queryErr   error
}

func (n *failingNode) Query(ctx context.Context, read func(*custodyquery.Source) error) error {
	err := n.replica.Query(ctx, func(query *replica.Query) error { return read(custodyquery.NewSource(query, nil)) })
	if n.queryCount++; n.queryCount <= 2 {
		return err
	}
	return cmp.Or(n.queryErr, err)
}

func (*failingNode) AuthorizeWrite(*nerovav1.Transaction) error { return nil }

func (*failingNode) GetAllowedOperations() []string { return nil }

func (*failingNode) EncodeOperation(kind custody.Kind, arguments *nerovav1.CustodyOperation) ([]byte, error) {
	return custody.Operation{Kind: kind, Container: arguments.Container}.Encode()
}

func (*failingNode) ReserveMemory(int) error { return nil }

// openReplica returns an empty replica in which the records with corruptKeys are unreadable.
func openReplica(t *testing.T, corruptKeys ...string) *replica.Replica {
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{})
	require.NoError(t, err)
	secret := ledger.NewSecret([32]byte{})
	opened, err := replica.Open(replica.Options{
		Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			stored, err := storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
			require.NoError(t, err)
			for _, key := range corruptKeys {
				stored.State.Put(slices.Concat(contracts.GetKeyPrefix(records.Name), []byte(key)), []byte{0xff})
			}
			return stored, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func TestFailedQueryFailsItsRows(t *testing.T) {
	opened := openReplica(t, "import-waiting/UNREADABLE/index")
	for container, queryErr := range map[string]error{"UNREADABLE": nil, "ABSENT": context.Canceled} {
		t.Run("the index is "+container, func(t *testing.T) {
			row := &nerovav1.ImportRow{
				Mode:   importfile.ModeMovement,
				Shared: &nerovav1.CustodyOperation{Container: container},
			}
			response, err := importer.Run(t.Context(), &failingNode{replica: opened, queryErr: queryErr}, "company0",
				&options{Rows: []*nerovav1.ImportRow{row}, DryRun: true})
			require.Error(t, err)
			require.Equal(t, reconciler.StatusFailed, response.Rows[0].Status)
			require.Contains(t, response.Rows[0].Reason, err.Error())
		})
	}
}

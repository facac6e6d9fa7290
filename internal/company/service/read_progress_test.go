package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestReadProgressCoversAQueryBeforeHandleApplied(t *testing.T) {
	h := newHarness(t)
	h.submit("a", h.makePut([]byte("1")), time.Hour)
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}
	output, err := h.replica.Apply(h.index+1, replica.EncodeLogEntry(stamp, h.takeSent()))
	require.NoError(t, err)
	defer h.service.HandleApplied(output)
	var readSize uint64
	require.NoError(t, h.service.Query(t.Context(), service.Consistency{}, func(query *replica.Query) error {
		readSize = query.GetProgress().PrivateSize
		return nil
	}))
	require.Less(t, h.service.GetProgress().PrivateSize, readSize)
	require.Equal(t, readSize, h.service.GetReadProgress().PrivateSize)
}

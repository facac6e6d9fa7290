package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/catchup"
)

func TestTransferDescriptionRevealsNoSize(t *testing.T) {
	require.Equal(t, "25% done, about 3s left",
		describeTransfer(catchup.Progress{DoneBytes: 1 << 30, TotalBytes: 4 << 30, TimeLeft: 3 * time.Second}))
	require.Equal(t, "0% done", describeTransfer(catchup.Progress{}))
}

package groupkey_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunLeavesTheRenewalOfAGrantToTheNextRequest(t *testing.T) {
	const renewalDistance = 1 << 18
	f := newFixture(t)
	f.submitRequest(1, sender)
	f.sharedSize = 2 * renewalDistance
	dryRun := f.sealer.StartRequest(f.Consortium.Keyring, sender, f.sharedSize+1)
	dryRun.IsDryRun = true
	_, err := dryRun.AppendSealed(nil, 0, &handoff, []string{sender})
	require.NoError(t, err)
	for _, isRenewing := range []bool{true, false} {
		request, _ := f.sealRequest(1, sender)
		require.Equal(t, isRenewing, request.CarriesGrants())
	}
}

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithFragmentedAgentRecords(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/8); seed++ {
		options := getOptions(t, seed)
		options.FragmentBytes = 200
		_, err := Run(options)
		require.NoError(t, err, "seed %d", seed)
	}
}

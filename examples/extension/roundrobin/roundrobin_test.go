package roundrobin

import (
	"testing"

	"github.com/nerova-freight/ledger/consensus/global/globaltest"
)

func TestConformance(t *testing.T) { globaltest.Run(t, Factory) }

package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// Up to release 0.4.0, a credential with the operation put could edit a move's record of format 2.
func TestForgedPositionInAMoveRecordRedirectsNoCorrection(t *testing.T) {
	startMembers(t, consortium.LatestRuleVersion).runTripAtPort(t, "an inspection names a gate-out", func(r *trip) {
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: "2026-07-02T08:00:00Z"})
		gateOutPosition, inspection := r.getContainer().Position, formatMovements("INSP,2026-07-03 08:00,")
		r.importAll(inspection)
		r.downgradeRecords(inspection, `"`+r.getContainer().Position+`"`, `"`+gateOutPosition+`"`)
		r.importAll(formatMovements("INSP,2026-07-03 08:00,77"))
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, []string{"08[]"}, gateOuts) })
	})
}

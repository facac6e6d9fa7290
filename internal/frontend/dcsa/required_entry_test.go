package dcsa_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCursorNamesTheRetractionThatHasMadeItsPageLeaveOutAnEvent(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender := clustertest.NewClient(t, company)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: containerNumber}))
	retracted := clustertest.Commit(t, sender, client.Movement(newPublicEvent("GTIN", "")))
	clustertest.Commit(t, sender,
		slices.Repeat([]*nerovav1.Transaction{client.Movement(newPublicEvent("INSP", ""))}, 3)...)
	retraction := clustertest.Commit(t, sender,
		client.Retract(&client.Custody{Container: containerNumber, Reference: retracted.Position}))

	// The first two pages end before the retraction.
	link := "/v2/events?limit=1"
	expectedSuffix := fmt.Sprintf(".0.%d.0", clustertest.ParsePosition(t, retraction.Position).Index)
	for _, isRequired := range []bool{true, true, false} {
		response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, link, "")
		require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
		link = response.Header.Get("Nerova-Resume-Page")
		parsed, err := url.Parse(link)
		require.NoError(t, err)
		cursor, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(parsed.Query().Get("cursor"), "v2-"))
		require.NoError(t, err)
		require.Equal(t, isRequired, strings.HasSuffix(string(cursor), expectedSuffix), string(cursor))
	}
}

package dcsa_test

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestUnreadableMoveOfAnOwnContainerIsCounted(t *testing.T) {
	t.Parallel()
	companies := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}).Companies
	carrier, port, customs := companies[0], companies[2], companies[3]
	number := clustertest.FormatContainerNumber(1)
	requestFeed := func(company *cluster.Company, position, query string) clustertest.HTTPResponse {
		node, token := company.Nodes[0], company.Profile.Token
		require.Equal(t, http.StatusOK,
			clustertest.RequestHTTP(t, node, token, "/v1/agreements?minimum_position="+position, "").StatusCode)
		return clustertest.RequestHTTP(t, node, token, "/v2/events?"+query, "")
	}
	handoff := clustertest.Commit(t, clustertest.NewClient(t, carrier),
		client.Register(&client.Custody{Container: number}), client.Handoff(&client.Custody{Container: number, To: "port1"}))
	requestFeed(port, handoff.Position, "")
	handoff = clustertest.Commit(t, clustertest.NewClient(t, port), client.Handoff(&client.Custody{
		Container: number, To: "carrier2", EventType: "LOAD", EventTime: "2026-07-01T14:00Z", Load: "laden",
		Location: "NLRTM",
	}))

	for _, test := range []struct {
		company              *cluster.Company
		query, expectedCount string
	}{
		{carrier, "", "1"},
		{carrier, "equipmentReference=" + number, "1"},
		{carrier, "UNLocationCode=NLRTM", "1"},
		{carrier, "equipmentEventTypeCode=DISC", "0"},
		{customs, "", "0"},
		{customs, "equipmentReference=" + number, "1"},
	} {
		response := requestFeed(test.company, handoff.Position, test.query)
		require.JSONEq(t, "[]", response.Body)
		require.Equal(t, test.expectedCount, response.Header.Get("Nerova-Omitted-Count"), test.company.Name+" "+test.query)
	}
}

func TestCursorThatCanFollowUnreportedRetractionsIsRefused(t *testing.T) {
	t.Parallel()
	for ruleVersion, expectedStatusCode := range map[int]int{
		consortium.RuleVersion2: http.StatusBadRequest, consortium.RuleVersion3: http.StatusOK,
	} {
		company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1, RuleVersion: ruleVersion}).Companies[0]
		requestPage := func(link string) clustertest.HTTPResponse {
			return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, link, "")
		}
		// These versions take no custody write, and a rejected entry has a position too.
		rejection, err := clustertest.NewClient(t, company).Submit(t.Context(), client.Call(governance.Name, nil, true))
		require.NoError(t, err)
		position := rejection.Results[0].Position
		unversioned := base64.RawURLEncoding.EncodeToString([]byte(strings.TrimPrefix(position, "shared:") + ".0"))
		response := requestPage("/v2/events?cursor=" + unversioned)
		require.Equal(t, expectedStatusCode, response.StatusCode, response.Body)
		resumeLink := requestPage("/v2/events").Header.Get("Nerova-Resume-Page")
		require.Equal(t, http.StatusOK, requestPage(resumeLink).StatusCode)
	}
}

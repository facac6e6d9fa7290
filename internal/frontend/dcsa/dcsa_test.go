package dcsa_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// schemaFile is DCSA's published description of Track & Trace 2.2.0, which is not part of the repository.
// Its source is tnt/src/main/resources/standards/tnt in github.com/dcsaorg/Conformance-Gateway.
const schemaFile = "../../../../shared/samples/tnt-2.2.0-openapi.yaml"

type event struct {
	OriginalEventID string

	EventID, EventCreatedDateTime, EventDateTime, EquipmentEventTypeCode, EquipmentReference, EmptyIndicatorCode string

	EventLocation struct{ UNLocationCode string }
}

func TestFeed(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	carrier, port := clustertest.NewClient(t, testCluster.Companies[0]), clustertest.NewClient(t, testCluster.Companies[2])
	first, second := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	newArguments := func(container, receiver, eventType string) *client.Custody {
		return &client.Custody{
			Container: container, To: receiver, EventType: eventType, EventTime: "2026-07-01T14:00:00+02:00", Load: "laden",
			Location: "NLRTM", Seals: []string{"007"},
			Vessel: "9811000", Voyage: "042W", Facility: "RWG", Readers: []string{"port1"},
		}
	}
	clustertest.Commit(t, carrier, client.Register(newArguments(first, "", "STUF")),
		client.Register(&client.Custody{Container: second, EventType: "STUF"}))
	clustertest.Commit(t, carrier, client.Handoff(newArguments(first, "port1", "GTIN")))
	clustertest.Commit(t, port, client.Revoke(&client.Custody{Company: "carrier1"}))
	clustertest.Commit(t, carrier,
		client.Handoff(newArguments(second, "port1", "RMVD")), client.Cancel(&client.Custody{Container: second}),
		client.Handoff(newArguments(second, "port1", "DISC")))
	rejected, err := carrier.Submit(t.Context(), client.Movement(newArguments(first, "", "PICK")))
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_REJECTED, rejected.Status)
	clustertest.Commit(t, port, client.Accept(&client.Custody{Container: second, Location: "BEANR", Load: "empty"}))

	node := testCluster.Companies[2].Nodes[0]
	get := func(t *testing.T, target string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, node, node.Company.Profile.Token, target, "")
	}
	// listEvents follows Next-Page, and also returns the last page's resume link.
	listEvents := func(t *testing.T, target string) (events []event, codes string, resumeLink string) {
		for target != "" {
			response := get(t, target)
			require.Equal(t, 200, response.StatusCode, response.Body)
			var page []event
			require.NoError(t, json.Unmarshal([]byte(response.Body), &page))
			events, target, resumeLink = append(events, page...), response.Header.Get("Next-Page"),
				response.Header.Get("Nerova-Resume-Page")
		}
		for _, listed := range events {
			codes += listed.EquipmentEventTypeCode + " "
		}
		return events, codes, resumeLink
	}
	events, codes, resumeLink := listEvents(t, "/v2/events?limit=1")

	t.Run("the last page is complete up to the shared time, not up to the time of the poll", func(t *testing.T) {
		const header, since = "Nerova-Complete-Until", "/v2/events?eventCreatedDateTime:gte="
		firstTime, lastEvent := events[0].EventCreatedDateTime, events[len(events)-1]
		completionTime := get(t, since+firstTime).Header.Get(header)
		require.GreaterOrEqual(t, completionTime, lastEvent.EventCreatedDateTime)
		require.Contains(t, get(t, "/v1/entries?view=shared&page_size=1000").Body, completionTime)
		require.Equal(t, 200, get(t, since+completionTime).StatusCode)
		require.Equal(t, firstTime, get(t, "/v2/events?eventCreatedDateTime:lt="+firstTime).Header.Get(header))
		require.Empty(t, get(t, since+firstTime+"&limit=1").Header.Get(header))
	})

	t.Run("only agreed and complete events appear", func(t *testing.T) {
		require.Equal(t, "STUF GTIN DISC ", codes)
		accepted := events[2]
		require.Equal(t, second+" 2026-07-01T14:00:00+02:00 EMPTY {BEANR}",
			fmt.Sprintf("%s %s %s %v", accepted.EquipmentReference, accepted.EventDateTime, accepted.EmptyIndicatorCode,
				accepted.EventLocation))
		require.Equal(t, "1", get(t, "/v2/events").Header.Get("Nerova-Omitted-Count"))
	})

	t.Run("filters", func(t *testing.T) {
		for query, expected := range map[string]string{
			"equipmentReference=" + first + "&limit=1":         "STUF GTIN ",
			"equipmentReference=CSQU3054383":                   "",
			"equipmentEventTypeCode=DISC,STUF":                 "STUF DISC ",
			"UNLocationCode=BEANR":                             "DISC ",
			"vesselIMONumber=9811000&carrierVoyageNumber=042W": "STUF GTIN DISC ",
			"vesselIMONumber=9811001":                          "",
			"eventType=SHIPMENT":                               "",
			"transportEventTypeCode=ARRI,ARRI":                 "",
			"transportEventTypeCode=DEPA,ARRI&documentTypeCode=CBR,BKG,SHI,SRM,TRD,ARN,VGM,CAS,CUS,DGD,OOG": "STUF GTIN DISC ",
			"carrierBookingReference=X":                         "",
			"eventCreatedDateTime:gt=2999-01-01T00:00:00+01:00": "",
		} {
			_, codes, _ := listEvents(t, "/v2/events?"+query)
			require.Equal(t, expected, codes, query)
		}
		bound := events[1].EventCreatedDateTime
		for operator, isMatch := range map[string]func(string) bool{
			":gte": func(text string) bool { return text >= bound }, ":gt": func(text string) bool { return text > bound },
			":lt": func(text string) bool { return text < bound }, "": func(text string) bool { return text == bound },
		} {
			var expected []event
			for _, candidate := range events {
				if isMatch(candidate.EventCreatedDateTime) {
					expected = append(expected, candidate)
				}
			}
			listed, _, _ := listEvents(t, "/v2/events?eventCreatedDateTime"+operator+"="+url.QueryEscape(bound))
			require.Equal(t, expected, listed, operator)
		}
		for _, query := range []string{
			"limit=0", "cursor=x", "container=A", "UNLocationCode=", "documentTypeCode=X",
			"eventCreatedDateTime:near=2026-01-01T00:00:00Z",
		} {
			require.Equal(t, 400, get(t, "/v2/events?"+query).StatusCode, query)
		}
	})

	t.Run("the resume link gives only new events", func(t *testing.T) {
		clustertest.Commit(t, port, client.Movement(newArguments(first, "", "LOAD")))
		_, codes, _ := listEvents(t, resumeLink)
		require.Equal(t, "LOAD ", codes)
	})

	t.Run("a third company cannot add a movement", func(t *testing.T) {
		customs := clustertest.NewClient(t, testCluster.Companies[3])
		third := clustertest.FormatContainerNumber(3)
		handoff := clustertest.Commit(t, port, client.Register(&client.Custody{Container: third}),
			client.Handoff(&client.Custody{Container: third, To: "carrier1"}))
		clustertest.Commit(t, carrier, client.Handoff(&client.Custody{Container: third, To: "carrier2"}))
		for _, eventType := range []string{"DISC", "INSP"} {
			arguments := newArguments(third, "", eventType)
			arguments.Remark = "x"
			clustertest.Commit(t, customs, client.Remark(arguments))
		}
		correct := func(proposer, confirmer *client.Client, confirmerName, eventType string) {
			arguments := newArguments(third, "", eventType)
			arguments.Company, arguments.Reference = confirmerName, handoff.Position
			proposal := clustertest.Commit(t, proposer, client.Correct(arguments))
			clustertest.Commit(t, confirmer,
				client.ConfirmCorrection(&client.Custody{Container: third, Reference: proposal.Position}))
		}
		correct(carrier, port, "port1", "GTOT")
		_, codes, _ := listEvents(t, "/v2/events?equipmentReference="+third)
		require.Equal(t, "INSP GTOT ", codes)
	})

	const gateOutTime, gateInTime = "2026-07-01T10:00:00+02:00", "2026-07-02T09:00:00+02:00"
	// commitGateOutAndIn offers a new container with a gate-out, and accepts it with a gate-in at acceptedTime.
	commitGateOutAndIn := func(t *testing.T, serialNumber int, acceptedTime string) (container string) {
		container = clustertest.FormatContainerNumber(serialNumber)
		clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: container}),
			client.Handoff(&client.Custody{
				Container: container, To: "port1", EventType: "GTOT", EventTime: gateOutTime, Load: "laden", Location: "NLRTM",
			}))
		clustertest.Commit(t, port, client.Accept(&client.Custody{
			Container: container, EventType: "GTIN", EventTime: acceptedTime, Load: "laden", Location: "BEANR",
		}))
		return container
	}
	describeEvents := func(t *testing.T, target string) (descriptions []string) {
		events, _, _ := listEvents(t, target)
		ids := map[string]bool{}
		for _, listed := range events {
			descriptions = append(descriptions,
				listed.EquipmentEventTypeCode+" "+listed.EventDateTime+" "+listed.EventLocation.UNLocationCode)
			ids[listed.EventID] = true
		}
		require.Len(t, ids, len(events))
		return descriptions
	}
	gateOut, gateIn := "GTOT "+gateOutTime+" NLRTM", "GTIN "+gateInTime+" BEANR"

	t.Run("an offer and an acceptance with different codes are two events", func(t *testing.T) {
		_, _, resumeLink := listEvents(t, "/v2/events?limit=1")
		container := commitGateOutAndIn(t, 4, gateInTime)
		require.Equal(t, []string{gateOut, gateIn}, describeEvents(t, resumeLink))
		require.Equal(t, []string{gateOut, gateIn}, describeEvents(t, "/v2/events?limit=1&equipmentReference="+container))

		target := "/v2/events?equipmentReference=" + commitGateOutAndIn(t, 5, "")
		require.Equal(t, []string{gateOut}, describeEvents(t, target), "the gate-in must not get the time of the gate-out")
		require.Equal(t, "1", get(t, target).Header.Get("Nerova-Omitted-Count"))
	})

	t.Run("a correction keeps the latest value of each field that it omits", func(t *testing.T) {
		const correctedTime = "2026-07-02T11:00:00+02:00"
		container := commitGateOutAndIn(t, 6, gateInTime)
		for _, arguments := range []*client.Custody{
			{EventTime: correctedTime}, {Remark: "seal intact"}, {EventType: "GTOT", Location: "NLAMS"}, {Location: "BEZEE"},
		} {
			arguments.Container = container
			proposal := clustertest.Commit(t, carrier, client.Correct(arguments))
			clustertest.Commit(t, port,
				client.ConfirmCorrection(&client.Custody{Container: container, Reference: proposal.Position}))
		}
		require.Equal(t,
			[]string{"GTOT " + gateOutTime + " NLAMS", "GTIN " + correctedTime + " BEZEE"},
			describeEvents(t, "/v2/events?equipmentReference="+container))
	})

	t.Run("Next-Page-Cursor continues the same query", func(t *testing.T) {
		header := get(t, "/v2/events?limit=1").Header
		require.Equal(t, get(t, header.Get("Next-Page")).Body,
			get(t, "/v2/events?limit=1&cursor="+header.Get("Next-Page-Cursor")).Body)
	})

	t.Run("every error has the standard's form", func(t *testing.T) {
		for expectedStatusCode, response := range map[int]clustertest.HTTPResponse{
			401: clustertest.RequestHTTP(t, node, "", "/v2/events", ""), 404: get(t, "/v2/event-subscriptions"),
		} {
			require.Equal(t, expectedStatusCode, response.StatusCode)
			require.Equal(t, "2.2.0", response.Header.Get("API-Version"))
			require.Contains(t, response.Body, fmt.Sprintf(`"statusCode":%d`, expectedStatusCode))
		}
	})

	t.Run("responses match the published schema", func(t *testing.T) {
		if _, err := os.Stat(filepath.Dir(schemaFile)); errors.Is(err, fs.ErrNotExist) {
			t.Skipf("the DCSA schema is not available: %v", err)
		}
		data, err := os.ReadFile(schemaFile)
		require.NoError(t, err)
		description, err := openapi3.NewLoader().LoadFromData(data)
		require.NoError(t, err)
		schemas := description.Components.Schemas
		var documents []map[string]any
		require.NoError(t, json.Unmarshal([]byte(get(t, "/v2/events").Body), &documents))
		require.NotEmpty(t, documents)
		for _, document := range documents {
			require.NoError(t, schemas["equipmentEvent"].Value.VisitJSON(document))
			delete(document, "emptyIndicatorCode")
			require.Error(t, schemas["equipmentEvent"].Value.VisitJSON(document))
		}
		var failure any
		require.NoError(t, json.Unmarshal([]byte(get(t, "/v2/events?limit=0").Body), &failure))
		require.NoError(t, schemas["error"].Value.VisitJSON(failure))
	})
}

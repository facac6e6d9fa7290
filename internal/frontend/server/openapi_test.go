package server_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestResponsesMatchTheOpenAPI3Description(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	node, sender := company.Nodes[0], clustertest.NewClient(t, company)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: "CSQU3054383", Seals: []string{"0047"}}))
	clustertest.Commit(t, sender,
		client.Put("null", []byte("null")), client.Put("object", []byte(`{"a":1}`)), client.Put("binary", []byte{255}),
		newIncrement("counter"))

	body := clustertest.RequestHTTP(t, node, "", "/openapi.json", "").Body
	description, err := openapi3.NewLoader().LoadFromData([]byte(body))
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	require.Regexp(t, `^3\.0\.`, description.OpenAPI)
	for _, schema := range description.Components.Schemas {
		schema.Value.WithoutAdditionalProperties()
	}
	for _, path := range []string{
		"/v1/status", "/v1/configuration", "/v1/records", "/v1/entries", "/v1/containers",
		"/v1/containers/{container}/history",
	} {
		target := strings.Replace(path, "{container}", "CSQU3054383", 1)
		var response any
		body := clustertest.RequestHTTP(t, node, company.Profile.Token, target, "").Body
		require.NoError(t, json.Unmarshal([]byte(body), &response))
		schema := description.Paths.Value(path).Get.Responses.Value("200").Value.Content["application/json"].Schema
		require.NoError(t, schema.Value.VisitJSON(response), path)
	}
}

package importer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// applyRecords applies a log entry that puts values. Releases before 0.4.0 give their entries the nonce 0.
func applyRecords(t *testing.T, opened *replica.Replica, index, nonce uint64, values map[string]string) {
	var operation records.Operation
	for key, value := range values {
		operation.Writes = append(operation.Writes, records.Write{Key: key, Value: []byte(value)})
	}
	payload, err := operation.Encode()
	require.NoError(t, err)
	request, _ := replica.EncodeRequest(contract.Private, replica.RequestKey(strings.Repeat("k", 16+int(index))), 0,
		[]ledger.Transaction{{Contract: records.Name, Payload: payload}})
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour, Nonce: nonce, Sequence: index}
	_, err = opened.Apply(index, replica.EncodeLogEntry(stamp, [][]byte{request}))
	require.NoError(t, err)
}

func TestRecordsFromBeforeRelease040CauseNoOperation(t *testing.T) {
	const (
		number  = "CSQU3054383"
		entries = `"entries":[{"fact":{"id":"` + number + `/1","sequence":1,"mode":"register"},"progress":"waiting"}]`
		pending = `"pending":{"fact":"` + number + `/1","purpose":"create","kind":1,"arguments":{"container":"` + number + `"}}`
		headKey = importer.IndexPrefix + number + "/0"
	)
	for name, test := range map[string]struct {
		nonce               uint64
		head, rewrittenHead string
		expected            string
	}{
		"stored by 0.4.0":                    {nonce: 1, head: entries, expected: "VALID"},
		"stored by 0.4.0, with an operation": {nonce: 1, head: pending + "," + entries, expected: "VALID"},
		"forged":                             {head: entries, expected: "WAITING not_authorized"},
		"forged, with an operation":          {head: pending + "," + entries, expected: "WAITING not_authorized"},
		"forged, as a converted record": {
			head: strings.Replace(entries, `"mode"`, `"legacy":"state","mode"`, 1), expected: "WAITING not_authorized",
		},
		"forged, and rewritten by 0.4.0": {head: entries, rewrittenHead: entries, expected: "WAITING not_authorized"},
	} {
		t.Run(name, func(t *testing.T) {
			opened := openReplica(t)
			applyRecords(t, opened, 1, test.nonce, map[string]string{
				headKey: `{"format":1,` + test.head + "}", importer.FactPrefix + number + "/1": `{"format":1}`,
				importer.WaitingPrefix + number + "/index": `{"format":3}`,
			})
			if test.rewrittenHead != "" {
				applyRecords(t, opened, 2, 1, map[string]string{headKey: `{"format":1,` + test.rewrittenHead + "}"})
			}
			response, err := importer.Run(t.Context(), &failingNode{replica: opened}, "company0",
				&options{Waiting: true, DryRun: true})
			require.NoError(t, err)
			row := response.Rows[0]
			require.Equal(t, test.expected, strings.TrimSpace(row.Status+" "+row.Code), row.Reason)
		})
	}
}

func TestIndexWithAFactOfAnotherContainerIsRefused(t *testing.T) {
	const number, id = "CSQU3054383", "MSKU0000006/1"
	opened, headKey := openReplica(t), importer.IndexPrefix+number+"/0"
	applyRecords(t, opened, 1, 1, map[string]string{
		headKey:                  `{"format":1,"entries":[{"fact":{"id":"` + id + `","sequence":1,"mode":"register"},"progress":"waiting"}]}`,
		importer.FactPrefix + id: `{"format":1}`, importer.WaitingPrefix + number + "/index": `{"format":3}`,
	})
	response, err := importer.Run(t.Context(), &failingNode{replica: opened}, "company0",
		&options{Waiting: true, DryRun: true})
	require.NoError(t, err)
	require.Contains(t, response.Rows[0].Reason, headKey)
}

func TestSourceFromBeforeRelease040IsRefused(t *testing.T) {
	opened := openReplica(t)
	applyRecords(t, opened, 1, 0, map[string]string{importer.GetSourceKey("delta"): `{"format":1}`})
	_, err := importer.Run(t.Context(), &failingNode{replica: opened}, "company0",
		&options{SetSource: true, Source: "delta", DryRun: true})
	require.ErrorContains(t, err, "record import-source/delta precedes release 0.4.0")
}

func TestDecisionAboutAFactWithoutARecord(t *testing.T) {
	importWithoutRecord := func(r *trip) (fact string) {
		original := formatGateOut(1, "9", "SEL+1")
		r.importAll(original)
		fact = r.predictRow(r.port, original).Fact
		clustertest.Commit(r.t, r.port, client.Delete(importer.FactPrefix+fact))
		return fact
	}
	m := startMembers(t)
	m.runTripAtPort(t, "--discard withdraws nothing", func(r *trip) {
		r.requireImportWith(r.port, "", &options{Resolve: importWithoutRecord(r), Discard: true}, "SKIPPED discarded")
		require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
		r.requireUnrelatedImport()
	})
	m.runTripAtPort(t, "--apply confirms it", func(r *trip) {
		fact := importWithoutRecord(r)
		r.requireImport(r.port, formatGateOut(2, "4", "SEL+2"), "WAITING not_authorized")
		r.requireImportWith(r.port, "", &options{Resolve: fact, Apply: true}, "COMMITTED")
		r.requireImport(r.port, formatGateOut(3, "4", "SEL+3"), "COMMITTED")
		require.Equal(r.t, []string{"08[3]"}, r.listGateOuts())
	})
}

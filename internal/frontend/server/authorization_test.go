package server_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestScopedTokens(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, container := testCluster.Companies[0], clustertest.FormatContainerNumber(1)
	node, admin := company.Nodes[0], clustertest.NewClient(t, company)
	issueToken := func(name string, flags ...string) *client.Profile {
		path := filepath.Join(t.TempDir(), "profile.toml")
		arguments := []string{"token", "issue", name, "--dir", company.Files.GetPath(""), "--output", path}
		clustertest.RunCommand(t, testCluster, append(arguments, flags...)...)
		profile, err := client.LoadProfile(path)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			return clustertest.RequestHTTP(t, node, profile.Token, "/v1/status", "").StatusCode != 401
		}, clustertest.Timeout, 20*time.Millisecond)
		return profile
	}
	gate := issueToken("gate", "--level", "write", "--prefix", "gate/", "--operations", "put,register,read_records")
	tenant := issueToken("tenant", "--level", "admin", "--prefix", "gate/", "--prefix", "yard/")
	monitor := issueToken("monitor", "--operations", "read_status")
	_, err := admin.SubmitWithID(t.Context(), "booking", client.Put("booking/1", nil))
	require.NoError(t, err)
	private := clustertest.Commit(t, admin, client.Put("gate/1", nil)).Position
	clustertest.Commit(t, admin, client.Register(&client.Custody{Container: container}))

	t.Run("reads", func(t *testing.T) {
		for target, allowed := range map[string][]*client.Profile{
			"/v1/status":                               {tenant, monitor},
			"/metrics":                                 {tenant, monitor},
			"/v1/records/gate/1":                       {gate, tenant},
			"/v1/records?prefix=gate/":                 {gate, tenant},
			"/v1/record-versions/gate/1":               {gate, tenant},
			"/v1/record-changes?prefix=gate/":          {gate, tenant},
			"/v1/record-versions/booking/1":            nil,
			"/v1/record-changes?prefix=gate":           nil,
			"/v1/record-changes":                       nil,
			"/v1/records?prefix=yard/":                 {tenant},
			"/v1/containers/" + container:              {tenant},
			"/v1/containers/" + container + "/history": {tenant},
			"/v1/receipt?container=" + container:       {tenant},
			"/v1/entries?view=shared":                  {tenant},
			"/v2/events":                               {tenant},
			"/v1/records/booking/1":                    nil,
			"/v1/records":                              nil,
			"/v1/records?prefix=gate":                  nil,
			"/v1/state/records?key=YQ==":               nil,
			"/v1/requests/booking":                     nil,
			"/v1/entries":                              nil,
			"/v1/entries?view=private":                 nil,
			"/v1/entries/" + private:                   nil,
			"/v1/receipt?position=" + private:          nil,
			"/v1/watch":                                nil,
			audit.Path:                                 nil,
			"/debug/pprof/heap":                        nil,
		} {
			for _, profile := range []*client.Profile{gate, tenant, monitor} {
				expected := 403
				if slices.Contains(allowed, profile) {
					expected = 200
				}
				response := clustertest.RequestHTTP(t, node, profile.Token, target, "")
				require.Equal(t, expected, response.StatusCode, "%s: %s", target, response.Body)
			}
		}
		reader := clustertest.NewClient(t, &cluster.Company{Profile: gate})
		_, recordErr := reader.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "booking/1"})
		_, containerErr := reader.GetContainer(t.Context(), &nerovav1.GetContainerRequest{Container: container})
		_, adminErr := nerovav1.NewAdminClient(dialFirstNode(t, tenant)).Vouch(t.Context(), &nerovav1.VouchRequest{})
		for _, err := range []error{recordErr, containerErr, adminErr} {
			require.Equal(t, codes.PermissionDenied, status.Code(err))
		}
	})

	t.Run("the private chain names the credential of each request", func(t *testing.T) {
		writer := clustertest.NewClient(t, &cluster.Company{Profile: gate})
		clustertest.Commit(t, writer, client.Put("gate/3", nil))
		position := clustertest.Commit(t, writer,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(2)}),
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(3)})).Position
		page, err := admin.ListEntries(
			t.Context(),
			&nerovav1.ListEntriesRequest{MinimumPosition: position, IncludeRaw: true},
		)
		require.NoError(t, err)
		var senders []string
		for _, entry := range page.Entries {
			if entry.Credential == "gate" {
				senders = append(senders, entry.Transaction.GetPut().Key)
			}
			for _, sender := range entry.AnchorSenders.GetSenders() {
				if sender.Credential == "gate" {
					senders = append(senders, fmt.Sprint(sender.TransactionCount, " shared"))
				}
			}
			if strings.HasPrefix(entry.Position, "shared:") {
				require.NotContains(t, string(entry.Raw), "\x04gate")
			}
		}
		require.Equal(t, []string{"gate/3", "2 shared"}, senders)
		clustertest.RunCommand(t, testCluster, "audit", "--profile", company.ProfileFile)
	})

	t.Run("a write outside the scope fails alone in its batch", func(t *testing.T) {
		payload, err := records.Operation{Writes: []records.Write{{Key: "booking/1"}}}.Encode()
		require.NoError(t, err)
		puts := []*nerovav1.Put{{Key: "gate/2"}}
		for cause, denied := range map[string]*nerovav1.Transaction{
			`"booking/1" is outside`: client.Put("booking/1", nil),
			`"booking/2" is outside`: client.Update(&nerovav1.Update{Puts: append(puts, &nerovav1.Put{Key: "booking/2"})}),
			`"booking/3" is outside`: client.Update(&nerovav1.Update{
				Puts: puts, VersionConditions: []*nerovav1.VersionCondition{{Key: "booking/3"}},
			}),
			"operation delete":     client.Delete("gate/1"),
			"the operation delete": client.Update(&nerovav1.Update{Deletes: []*nerovav1.Delete{{Key: "gate/1"}}}),
			"calling the contract": client.Call(records.Name, payload, false),
			"operation revoke":     nerovav1.NewCustodyTransaction("revoke", &client.Custody{Company: "port1"}),
			"needs admin":          client.Call("governance", nil, true),
			"admin":                client.Call("evidence", nil, true),
			"operation read_shared": client.Update(&nerovav1.Update{
				Puts: puts, HolderConditions: []*nerovav1.HolderCondition{{Container: container, Holder: "port1"}},
			}),
		} {
			// The client is not connected yet, so the transactions of one scope join one batch.
			writer := clustertest.NewClient(t, &cluster.Company{Profile: gate})
			futures := []*client.Future{
				writer.Start(t.Context(), client.Update(&nerovav1.Update{Puts: puts})),
				writer.Start(t.Context(), client.Register(&client.Custody{Container: container})),
			}
			_, err := writer.Start(t.Context(), denied).Wait()
			require.Equal(t, codes.PermissionDenied, status.Code(err))
			require.ErrorContains(t, err, cause)
			for _, future := range futures {
				result, err := future.Wait()
				require.NoError(t, err)
				_, err = writer.GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: result.RequestID})
				require.NoError(t, err)
			}
		}
	})
}

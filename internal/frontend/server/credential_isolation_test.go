package server

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/config/token/oidctest"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
)

func TestFewCredentialsCannotTakeEveryConnectionOrWatch(t *testing.T) {
	policy, table := admission.NewPolicy(), newConnectionTable(4096, newReceiveBudget())
	openUntilRefusal := func(grant token.Grant) (callCount, watchCount int) {
		for ; ; callCount++ {
			current := &call{policy: policy, connection: table.admit(&net.TCPConn{}, nil)}
			if err := current.admitCall(&grant); err != nil {
				require.ErrorIs(t, err, admission.ErrOverloaded)
				_ = current.connection.Close() // The socket was never open.
				return callCount, watchCount
			}
			if _, err := policy.AdmitWatch(&current.ticket); err == nil {
				watchCount++
			}
		}
	}
	// The reserve has 112 connections, of which the last 48 are for the first two calls of a credential.
	for index, expected := range slices.Concat(
		[][2]int{{3968, 1024}, {32, 32}, {32, 32}}, slices.Repeat([][2]int{{2, 2}}, 24), [][2]int{{0, 0}},
	) {
		callCount, watchCount := openUntilRefusal(token.Grant{Name: strings.Repeat("a", index)})
		require.Equal(t, expected, [2]int{callCount, watchCount})
	}
	admin := &call{policy: policy, connection: table.admit(nil, nil)}
	require.NoError(t, admin.admitCall(&token.Grant{Name: "admin", Level: token.LevelAdmin}))
}

func openStoreWithGroups(t *testing.T, provider *oidctest.Issuer, entries ...token.Entry) *token.Store {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	for _, entry := range entries {
		entry.Group = token.Group{Issuer: provider.URL, Audience: oidctest.Audience, Claim: "groups", Value: entry.Name}
		require.NoError(t, token.AddEntries(path, entry))
	}
	store, err := token.Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return store
}

func TestWriteGroupDoesNotBlockAnAdminGroupsApproval(t *testing.T) {
	provider := oidctest.StartIssuer(t)
	presented := credential{bearerToken: provider.SignToken(t, map[string]any{"groups": []string{"writers", "governors"}})}
	presented.tokens = openStoreWithGroups(t, provider, token.Entry{Name: "writers", Level: "write"},
		token.Entry{Name: "governors", Level: "admin", Scope: token.Scope{Operations: []string{"approve"}}})
	require.Eventually(t, func() bool { return presented.checkLevel(token.LevelWrite) == nil },
		time.Minute, time.Millisecond)
	grant, err := presented.getGrant(token.LevelWrite)
	require.NoError(t, err)
	require.NoError(t, authorizeWrite(grant, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{}}))
	require.ErrorIs(t, authorizeWrite(grant, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{}}),
		token.ErrDenied)
}

func TestAdminCallsWithAnUnknownKeyCountAsRefusals(t *testing.T) {
	requireUnknownKeyCountsAsRefusal(t, token.LevelAdmin)
}

func TestReadsWithAnUnknownKeyCountAsRefusals(t *testing.T) {
	requireUnknownKeyCountsAsRefusal(t, token.LevelRead)
}

func requireUnknownKeyCountsAsRefusal(t *testing.T, level token.Level) {
	const callCount = 5000
	var output bytes.Buffer
	provider := oidctest.StartIssuer(t)
	provider.IsDown.Store(true)
	server := &Server{serviceLevels: map[string]token.Level{"Service": level}, options: Options{
		Tokens:    openStoreWithGroups(t, provider, token.Entry{Name: "operators", Level: "admin"}),
		AccessLog: accesslog.New(nil, slog.New(slog.NewJSONHandler(&output, nil))),
	}}
	ctx := peer.NewContext(t.Context(), &peer.Peer{
		Addr: connectionAddress{Addr: &net.TCPAddr{}}, AuthInfo: credentials.TLSInfo{},
	})
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("authorization", "Bearer "+provider.SignToken(t, nil)))
	for range callCount {
		_, err := server.authenticateCall(ctx, &tap.Info{FullMethodName: "/Service/Method"})
		require.Equal(t, codes.Unavailable, status.Code(err))
	}
	require.NoError(t, server.options.AccessLog.Close())
	require.Contains(t, output.String(), "further refused calls are omitted")
}

func TestHTTPRequestWithAnUnknownKeyIsInTheNodesLog(t *testing.T) {
	var output bytes.Buffer
	provider := oidctest.StartIssuer(t)
	provider.IsDown.Store(true)
	server := &Server{policy: admission.NewPolicy(), options: Options{
		Tokens:    openStoreWithGroups(t, provider, token.Entry{Name: "operators", Level: "admin"}),
		AccessLog: accesslog.New(nil, slog.New(slog.NewJSONHandler(&output, nil))),
	}}
	socket := newConnectionTable(1, newReceiveBudget()).admit(&net.TCPConn{}, nil)
	request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, socket),
		http.MethodGet, "https://node/v1/status", nil)
	request.Header.Set("Authorization", "Bearer "+provider.SignToken(t, nil))
	response := httptest.NewRecorder()
	server.admitRequest(server.authenticateRequest(http.NotFoundHandler())).ServeHTTP(response, request)
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.NoError(t, server.options.AccessLog.Close())
	require.Contains(t, output.String(), `"outcome":"UNAVAILABLE"`)
}

func TestAccessLogNamesTheFiltersOfEvents(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "access.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	for expected, request := range map[string]any{
		"events?action=held%2Cmoved&owner=carrier1&party=port1": &nerovav1.ListEntriesRequest{
			View: nerovav1.View_EVENTS, Action: []string{"held", "moved"}, Owner: "carrier1", Party: "port1",
		},
		"CSQU3054383?party=port1": &nerovav1.WatchRequest{
			View: nerovav1.View_EVENTS, Container: "CSQU3054383", Party: "port1",
		},
		"events": &nerovav1.WatchRequest{View: nerovav1.View_EVENTS},
	} {
		access := callAccess{log: accesslog.New(file, nil)}
		access.describeRequest(request)
		require.Equal(t, expected, access.Resource)
	}
}

func TestAccessLogNamesTheKeyOfAStateRowAndTheCompanyOfAnAgreement(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "access.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	access := callAccess{log: accesslog.New(file, nil)}
	access.describeRequest(&nerovav1.GetStateRequest{Contract: "records", Key: []byte("gate/\xff")})
	resources := []string{access.Resource}
	visitResources(nerovav1.NewCustodyTransaction("agree", &nerovav1.CustodyOperation{Company: "port1"}),
		func(_, resource string) { resources = append(resources, resource) })
	require.Equal(t, []string{"records?key=gate%2F%FF", "port1"}, resources)
}

func TestAccessEntriesOfAWriteAreCounted(t *testing.T) {
	const transactionCount, keyCount, key = 600, 1000, "booking/123456"
	update := &nerovav1.Update{Deletes: slices.Repeat([]*nerovav1.Delete{{Key: key}}, keyCount)}
	access := new(callAccess).describeWrite("",
		slices.Repeat(decodedTransactions{{Operation: &nerovav1.Transaction_Update{Update: update}}}, transactionCount))
	require.Greater(t, access.countBytes(), transactionCount*keyCount*len(key))
	require.Less(t, access.countBytes(), admission.PrivateWriteMemory.Max/4, "other writes need the rest")
}

package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func TestClientReconnectsThroughALoadBalancer(t *testing.T) {
	for _, isLeaderless := range []bool{true, false} {
		nodes, profile := startFakeNodes(t, "other")
		balancer := nodes[0]
		ledgerClient := newClient(t, profile, client.Options{})
		future := startPuts(t, ledgerClient, "a")[0]
		first := receive(t, balancer.frames)
		// Each new connection now reaches a healthy node, while the first stays with the faulty one.
		balancer.report.Store(&nerovav1.MultiplexResponse{Node: "healthy", Leader: "other"})
		require.Eventually(t, func() bool {
			select {
			case frame := <-balancer.frames:
				if frame.responses != first.responses {
					frame.commit("")
					return true
				}
			default:
			}
			if isLeaderless {
				first.responses <- &nerovav1.MultiplexResponse{Node: balancer.name}
			} else {
				first.refuse(codes.Unavailable)
			}
			return false
		}, testTimeout, 400*time.Millisecond)
		requireCommitted(t, future, "a")
	}
}

func TestStreamMovesToATokenThatIsReplacedInItsFile(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	profile.Token, profile.TokenFile = "", filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("first"), 0o600))
	ledgerClient := newClient(t, profile, client.Options{})
	commitOnAnyNode(t, ledgerClient, nodes)
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("second"), 0o600))
	for token, deadline := "first", time.Now().Add(testTimeout); token != "second"; {
		require.True(t, time.Now().Before(deadline))
		future := startPuts(t, ledgerClient, "a")[0]
		for isDone := false; !isDone; {
			select {
			case frame := <-nodes[0].frames:
				token = frame.token
				frame.commit("")
			case <-future.Done():
				isDone = true
			}
		}
		requireCommitted(t, future, "a")
	}
}

func TestReadWithARevokedTokenIsRepeatedWithItsReplacement(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	path, loaded := saveAndLoadProfile(t, profile)
	ledgerClient := newClient(t, loaded, client.Options{})
	commitOnAnyNode(t, ledgerClient, nodes)
	nodes[0].revokedToken.Store(new(profile.Token))
	profile.Token = "second"
	require.NoError(t, profile.Save(path))
	_, err := ledgerClient.GetStatus(t.Context())
	require.NoError(t, err)

	nodes[0].revokedToken.Store(new(profile.Token))
	_, err = ledgerClient.GetStatus(t.Context())
	require.EqualError(t, err, "revoked")
}

func TestProfileWithAnUnusableFileIsNotAdopted(t *testing.T) {
	_, profile := startFakeNodes(t, "node0")
	path, loaded := saveAndLoadProfile(t, profile)
	emptyFile := filepath.Join(t.TempDir(), "empty")
	require.NoError(t, os.WriteFile(emptyFile, nil, 0o600))
	for _, change := range []func(*client.Profile){
		func(changed *client.Profile) { changed.CAFile += ".absent" },
		func(changed *client.Profile) { changed.CertificateFile = emptyFile },
		func(changed *client.Profile) { changed.Token, changed.TokenFile = "", emptyFile },
	} {
		changed := *profile
		change(&changed)
		require.NoError(t, changed.Save(path))
		loaded.Refresh()
		require.True(t, profile.Equal(loaded.GetLatest()))
	}
}

func TestClientThatOnlyListsLeavesALeaderlessNode(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	ledgerClient := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	getNodeName := func() string {
		page, err := ledgerClient.ListRecords(t.Context(), &nerovav1.ListRecordsRequest{})
		require.NoError(t, err)
		return page.Records[0].Key
	}
	left := nodes[0]
	if getNodeName() != left.name {
		left = nodes[1]
	}
	left.report.Store(&nerovav1.MultiplexResponse{Node: left.name})
	require.Eventually(t, func() bool { return getNodeName() != left.name }, testTimeout, 100*time.Millisecond)
}

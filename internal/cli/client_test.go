package cli_test

import (
	"encoding/csv"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestClientCommands(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	admin := companyCLI{company.ProfileFile}
	issueToken := func(operation string) companyCLI {
		path := filepath.Join(t.TempDir(), "profile.toml")
		clustertest.RunCommand(t, testCluster, "token", "issue", strings.ReplaceAll(operation, "_", "-"), "--level",
			"write", "--operations", operation, "--dir", company.Files.GetPath(""), "--output", path)
		profile, err := client.LoadProfile(path)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			return clustertest.RequestHTTP(t, company.Nodes[0], profile.Token, "/v1/status", "").StatusCode != 401
		}, clustertest.Timeout, 20*time.Millisecond)
		return companyCLI{path}
	}
	number := clustertest.FormatContainerNumber(1)
	admin.requireSuccess(t, "container register", number)

	t.Run("an empty expiry issues no token", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "profile.toml")
		admin.requireFailure(t, `--expires is ""`, "token issue temporary", "--expires", "", "--output", path,
			"--dir", company.Files.GetPath(""))
		require.NoFileExists(t, path)
	})

	t.Run("an integer with leading zeros is decimal", func(t *testing.T) {
		require.Contains(t, admin.requireSuccess(t, "record increment count --by 0070 --max 0100"), "now 70")
		require.Contains(t, admin.requireSuccess(t, "record increment count --by -010 --min 00"), "now 60")
		require.Contains(t, admin.requireSuccess(t, "record increment count --by 09"), "now 69")
	})

	t.Run("a token that can only write repeats a command with a relative deadline", func(t *testing.T) {
		gate := issueToken("handoff")
		const command = "container handoff --to port1 --request-id gate-1 --deadline 10m"
		require.Equal(t, gate.requireJSON(t, command, number), gate.requireJSON(t, command, number))
		gate.requireFailure(t, "other contents", command, clustertest.FormatContainerNumber(2))
	})

	t.Run("shared reads need no read_status", func(t *testing.T) {
		reader := issueToken("read_shared")
		require.Contains(t, reader.requireSuccess(t, "watch --view shared --limit 1"), number)
		reader.requireSuccess(t, "container offers")
	})

	t.Run("a value that is nested too deeply is refused, and a stored one is readable", func(t *testing.T) {
		value := strings.Repeat("[", 9999) + "\n" + strings.Repeat("]", 9999)
		admin.requireFailure(t, "levels of nesting", "record put deep", value)
		payload, err := records.Operation{Writes: []records.Write{{Key: "deep", Value: []byte(value)}}}.Encode()
		require.NoError(t, err)
		writer := clustertest.NewClient(t, company)
		previous := clustertest.Commit(t, writer, client.Put("previous", nil)).Position
		clustertest.Commit(t, writer, client.Call(records.Name, payload, false))
		selection := []string{"--view", "private", "--after", previous}

		var exported struct{ Transaction json.RawMessage }
		require.NoError(t, json.Unmarshal([]byte(admin.requireSuccess(t, "export", selection...)), &exported))
		rows, err := csv.NewReader(strings.NewReader(admin.requireSuccess(t, "export --format csv", selection...))).ReadAll()
		require.NoError(t, err)
		require.Equal(t, string(exported.Transaction), rows[1][len(rows[1])-1])
		var text string
		require.NoError(t, json.Unmarshal(admin.requireJSON(t, "record get deep").Value, &text))
		require.Equal(t, value, text)
		require.Contains(t, admin.requireSuccess(t, "watch --json --limit 1", selection...), `"value_encoding":"text"`)
	})
}

func TestWatchesDoNotStartFromACutOffNode(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	carrier := companyCLI{company.ProfileFile}
	follower, err := company.WaitForRole(t.Context(), "follower")
	require.NoError(t, err)
	carrier.requireSuccess(t, "record put permit old")
	carrier.requireSuccess(t, "record get permit --node", follower.Name)
	isolated := []*cluster.Node{follower}
	require.NoError(t, testCluster.Partition(t.Context(), isolated, testCluster.ListOtherNodes(isolated)))
	carrier.requireSuccess(t, "record put permit new")

	for _, command := range []string{"record watch permit --limit 1", "watch --after now --limit 1"} {
		carrier.requireFailure(t, "no node served the request", command, "--timeout", "1s", "--node", follower.Name)
	}
	require.Contains(t, carrier.requireSuccess(t, "record watch permit --limit 1 --local --node", follower.Name), "old")
	require.Contains(t, carrier.requireSuccess(t, "record watch permit --limit 1"), "new")
}

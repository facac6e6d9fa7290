package e2e_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// runGuideSection runs the shell blocks of one section of the freight guide. A line that the guide marks with
// "# fails" must fail, and any other must succeed.
func (c *testCluster) runGuideSection(title string) string {
	guide, err := os.ReadFile("../../docs/freight-guide.md")
	require.NoError(c.t, err)
	_, section, _ := strings.Cut(string(guide), title+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	lines := regexp.MustCompile(`(?m)^(export NEROVA_PROFILE|PORT|CUSTOMS)=.*`).FindAllString(string(guide), -1)
	failurePattern := regexp.MustCompile(`(?m)^(.*)# fails.*`)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		lines = append(lines, failurePattern.ReplaceAllString(block[1], "if $1; then exit 1; fi"))
	}
	executable, err := os.Executable()
	require.NoError(c.t, err)
	shell := exec.CommandContext(c.newContext(), "sh", "-ec", strings.Join(lines, "\n"))
	shell.Dir = c.t.TempDir()
	require.NoError(c.t, os.Symlink(executable, filepath.Join(shell.Dir, "nerova")))
	require.NoError(c.t, os.Symlink(c.Directory, filepath.Join(shell.Dir, "sandbox")))
	shell.Env = slices.Concat(os.Environ(), c.Environment, []string{"PATH=" + shell.Dir + ":" + os.Getenv("PATH")})
	output, err := shell.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

// readNodeContents returns what the API of node shows about containers, its decompressed entries, and its files.
func (c *testCluster) readNodeContents(
	node *cluster.Node, lastPosition string, containers ...string,
) (api, files []byte) {
	for _, entry := range c.listEntries(c.connectToNode(node), nerovav1.View_LEDGER, lastPosition) {
		api = append(api, entry.Raw...)
	}
	paths := []string{"/v1/entries?page_size=10000", "/v1/records", "/v1/containers", "/v2/events", "/metrics"}
	for _, number := range containers {
		path := "/v1/containers/" + number
		paths = append(paths, path, path+"/history", path+"/holder?time=2099-01-01T00:00:00Z",
			"/v1/receipt?disclose=all&container="+number)
	}
	for _, path := range paths {
		response := clustertest.RequestHTTP(c.t, node, node.Company.Profile.Token, path, "")
		require.Equal(c.t, http.StatusOK, response.StatusCode, "%s: %s", path, response.Body)
		api = append(api, response.Body...)
	}
	require.NoError(c.t, c.Pause(node))
	files = slices.Concat(c.readFiles(node.DataDirectory), c.readFiles(node.LogFile))
	require.NoError(c.t, c.Resume(node))
	return api, files
}

func TestVesselCallOfTheFreightGuideShowsAThirdCompanyNoDetails(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	output := c.runGuideSection("A vessel call from a COARRI file to a damage claim")
	require.Regexp(t, `(?s)COMMITTED +received.*COMMITTED +received.*REJECTED .* under the hold.*COMMITTED +moved`+
		`.*differences: 0.*left door dented.*Claim 2026-118`, output)

	// A public remark shows that the search can find text.
	const control = "visible to all members"
	lastPosition := c.commit(c.connect(c.Companies[2].Profile),
		client.Remark(&client.Custody{Container: "NRVU0000070", Remark: control, Visibility: "public"}))[0].Position
	details := []string{
		"9811000", "042W-NORTH", "NLRTM", "DELTA-EAST", "SL-550917", "SL-550918", "left door dented",
		"Verhoef Haulage", "Claim 2026-118", "scan for undeclared goods",
	}
	bookings := []string{"BK-770412", "BK-770413"}
	markers := slices.Concat([]string{control}, details, bookings)
	for companyIndex, expected := range [][]string{markers[:1+len(details)], {control}, markers} {
		node := c.Companies[companyIndex].Nodes[0]
		api, files := c.readNodeContents(node, lastPosition, "NRVU0000070", "NRVU0000086")
		require.Equal(t, expected, findMarkers(api, markers), "API of %s", node.Name)
		require.Contains(t, findMarkers(files, markers), control, "files of %s", node.Name)
		require.Subset(t, expected, findMarkers(files, markers), "files of %s", node.Name)
	}
}

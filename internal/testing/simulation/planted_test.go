package simulation

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isPlanted = flag.Bool("planted", false,
	"rebuild the simulator with each planted bug, and require that it finds the bug")

// plantedBug replaces the only occurrence of original in file, at build time.
type plantedBug struct {
	name, file            string
	original, replacement string
	// promise matches the start of the violation that the simulator must report.
	promise string
	// test finds the bug. It defaults to TestSeeds.
	test string
}

var plantedBugs = []plantedBug{
	{
		name: "vote sent before it is durable", file: "internal/agent/record_log.go", promise: "P8",
		original: "if sequence <= l.acceptedSequence {", replacement: "if true {",
	},
	{
		name: "reserved vote sent before it is durable", file: "internal/agent/record_log.go", promise: "P8",
		original: "sequence = l.findLastWrite(*message.Prerequisite)", replacement: "sequence = 0",
	},
	{
		name: "quorum of n - 2f in pbft", file: "consensus/global/pbft/pbft.go", promise: "P4",
		original:    "config.Keyring.Config.GetQuorum()",
		replacement: "config.Keyring.Config.GetQuorum() - config.Keyring.Config.FaultCount",
	},
	{
		name: "quorum of n - 2f everywhere", file: "consortium/config.go", promise: "P2",
		original: "return len(c.Members) - c.FaultCount", replacement: "return len(c.Members) - 2*c.FaultCount",
	},
	{
		name: "acknowledgement before the sync", file: "internal/company/companylog/write.go", promise: "P1",
		original: "func (c *Core) sendAfterSync(node string, m message) {",
		replacement: "func (c *Core) sendAfterSync(node string, m message) { if node != c.options.NodeName { " +
			"c.sendMessage(node, m) }",
	},
	{
		name: "acknowledgement before the certificate", file: "internal/agent/epoch.go", promise: "P2",
		original: "e.certifier.takeCertifiedSize(e.weaver.isEnding)", replacement: "e.weaver.applied.Size",
	},
	{
		name: "no fencing", file: "internal/agent/agentlog/state.go", promise: "P8",
		original: "case record.Barrier == s.barrier && record.Sequence == s.sequence+1:", replacement: "case true:",
	},
	{
		name: "lock dropped in a pbft view change", file: "consensus/global/pbft/pbft.go", promise: "P4",
		original: "{ return slot.Lock }", replacement: "{ return nil }",
	},
	{
		name: "vote dropped in a fastbft view change", file: "consensus/global/fastbft/fastbft.go", promise: "P4",
		original: "return append(signature[:], p.engine.GetViewProof()...)", replacement: "_ = signature; return nil",
	},
	{
		name: "no request deduplication", file: "internal/company/replica/request_ids.go", promise: "P9",
		original: "t.find(request.Key); found {", replacement: "t.find(request.Key); found && false {",
	},
	{
		name: "shared read before its marker", file: "internal/company/replica/query_state.go", promise: "P6",
		original: "q.waitForMarker(q.replica.shared.lane.GetLastWriteSlot(key))", replacement: "",
	},
	{
		name: "private value in a shared batch", file: "internal/company/replica/apply.go", promise: "P5",
		original:    "r.executePrivateRequest(request)",
		replacement: "r.queueSharedRequest(request); r.executePrivateRequest(request)",
	},
	{
		name: "signature with a key from before the restore", file: "internal/company/generation/keys.go", promise: "P8",
		original: " && progress.Restore.IsApprovedIn(current.Epoch)", test: "TestRestoreSeeds",
	},
	{
		name: "usable key from before the restore", file: "internal/company/generation/keys.go", promise: "P13",
		original: " && progress.Restore.IsApprovedIn(current.Epoch)", test: "TestRestoreSeeds",
	},
	{
		name: "shared read before the approval of a restore", file: "internal/company/generation/core.go", promise: "P6",
		original: "case !progress.Restore.IsApprovedIn(progress.Keyring.Config.Epoch):", replacement: "case false:",
		test: "TestRestoreSeeds",
	},
	{
		name: "signature before the search for a rollback", file: "internal/company/generation/core.go", promise: "P8",
		original: "if c.isSearchComplete.Load() {", replacement: "if true {", test: "TestRestoreSeeds",
	},
}

func TestEachPlantedBugMatchesOneSourceLine(t *testing.T) {
	for _, bug := range plantedBugs {
		bug.writeOverlay(t)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*isPlanted {
		t.Skip("needs -planted, since it builds the simulator once for each bug")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", bug.writeOverlay(t), "-vet=off", ".", "-run",
				"^"+cmp.Or(bug.test, "TestSeeds")+"$", "-seeds", "5000", "-promise", bug.promise)
			output, err := command.CombinedOutput()
			require.Error(t, err, "the simulator passes with the bug")
			finding := regexp.MustCompile(`seed \d+ \S+ at \S+: ` + bug.promise + `: .{0,120}`).Find(output)
			require.NotNil(t, finding, "no violation of %s in:\n%s", bug.promise, output)
			t.Logf("%s", finding)
		})
	}
}

// writeOverlay returns the argument of go test -overlay.
func (b plantedBug) writeOverlay(t *testing.T) string {
	sourcePath, err := filepath.Abs(filepath.Join("..", "..", "..", b.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), b.original), "occurrences of %q in %s", b.original, b.file)
	plantedPath, overlayPath := filepath.Join(t.TempDir(), "planted.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: plantedPath}})
	require.NoError(t, err)
	require.NoError(t,
		os.WriteFile(plantedPath, []byte(strings.Replace(string(source), b.original, b.replacement, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

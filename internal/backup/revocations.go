package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// readRevocations returns the list in a backup or a ledger. Create stores it before the file of the nodes.
func readRevocations(directory string) (revocation.List, error) {
	if _, err := os.Stat(filepath.Join(directory, backupNodesFileName)); err == nil {
		if _, err := os.Stat(filepath.Join(directory, revocation.FileName)); err != nil {
			return revocation.List{}, fmt.Errorf("the backup is damaged: %w", err)
		}
	}
	return revocation.ReadList(directory)
}

// readSummary returns the summary of the configured archive, with the revocations of the backup directory added. It
// follows openStagedLedger.
func (j *restoreJob) readSummary(ctx context.Context) (summary continuous.Summary, err error) {
	defer func() {
		if summary.RevocationsErr != nil {
			j.Logger.Warn("the archive's newest list of removed nodes is unreadable, so a node that was removed last is "+
				"refused only if peers does not list it", "error", summary.RevocationsErr)
		}
	}()
	if j.options.Archive != nil {
		return j.options.Archive.Result.Summary, nil
	}
	if j.Config.Archive.URL != "" {
		summary, err = continuous.NewRepository(j.Archives, j.Secret).ReadSummary(ctx)
	}
	if err != nil && (!j.acceptsLostSegments || ctx.Err() != nil) {
		return summary, fmt.Errorf("read the removed nodes from the archive, or pass --accept-lost-segments if it is "+
			"lost: %w", err)
	} else if err != nil {
		j.Logger.Warn("the archive is unreadable, so a node that was removed after the backup is refused only if peers "+
			"does not list it", "error", err)
	}
	if j.options.Directory == "" {
		return summary, nil
	}
	list, err := readRevocations(j.options.Directory)
	summary.Revocations = summary.Revocations.Merge(list)
	return summary, err
}

// stageRevocations stores list for the restore id. It fails if list revokes this node's certificate, because no other
// node would then copy its ledger. It only warns of another removed peer, whose certificate may be a later one.
func (j *restoreJob) stageRevocations(list revocation.List, id consortium.RestoreID) error {
	credentials, err := j.Config.LoadCredentials(j.Logger)
	if err != nil {
		return err
	}
	certificate := credentials.GetCertificate().Leaf
	issueTime := pki.GetIssueTime(certificate)
	for name := range j.Config.GetPeerAddresses() {
		if removalTime, wasRemoved := list.RemovalTimes[name]; wasRemoved && name != j.Config.Name {
			j.Logger.Warn("peers lists a removed node, which is refused unless its certificate was renewed since", "peer", name)
		} else if issueTime.Before(removalTime) {
			return fmt.Errorf("node %s was removed at %s, which revoked its certificate; delete it from peers in every "+
				`node.toml and restore the node that then sorts first, or else run "nerova company renew"`,
				name, removalTime.UTC().Format(time.RFC3339))
		}
	}
	// This clock may be slow, so no certificate counts as later than the restore until the nodes have the shared time.
	list.Generation, list.RestoreTime, list.RetiredKeys = id.GetGeneration(), certificate.NotAfter, nil
	return revocation.WriteList(j.FS, j.stagingDirectory, list)
}

package membership

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// restoreNoticeTimeout ends the search for the record of a restore, which an earlier release did not write.
const restoreNoticeTimeout = time.Minute

// RevocationOptions are what Revocations reads and calls.
type RevocationOptions struct {
	Config *config.Node
	FS     vfs.FS
	// Directory is that of the node's storage.
	Directory    string
	Service      *service.Service
	Mesh         *transport.Mesh
	GetLogStatus func() companylog.Status
	// IsSuperseded reports that governance has approved another restore of the company.
	IsSuperseded func() bool
	Logger       *slog.Logger
}

// Revocations holds a node's revocation.List, and refuses the certificates that it revokes.
type Revocations struct {
	RevocationOptions
	// list is replaced only by Run.
	list atomic.Pointer[revocation.List]
	// certificateTimes has the issue time of the last certificate of each peer name.
	certificateTimes sync.Map
}

// LoadRevocations must be called before the mesh runs. The company log and the other nodes replace an unreadable list.
func LoadRevocations(options RevocationOptions) *Revocations {
	r := &Revocations{RevocationOptions: options}
	stored, err := revocation.ReadList(r.Directory)
	if err != nil {
		r.Logger.Error("the list of revocations is unreadable", "error", err)
	}
	r.list.Store(&stored)
	revocation.Service.Handle(r.Mesh, r.buildResponse)
	return r
}

func (r *Revocations) buildResponse(context.Context, string, peercall.None) (revocation.Response, error) {
	status := r.GetLogStatus()
	response := revocation.Response{
		List: r.getList(status), Members: map[string]string{}, LogGeneration: status.Generation,
		IsSuperseded: r.IsSuperseded(),
	}
	for _, member := range status.Members {
		response.Members[member.Name] = member.Address
	}
	return response, nil
}

// Encode returns the node's list with every committed removal.
func (r *Revocations) Encode() []byte { return r.getList(r.GetLogStatus()).Encode() }

// ListRetiredKeys returns the signing keys that some node had at a restore that drew no ID.
func (r *Revocations) ListRetiredKeys() []ed25519.PublicKey { return r.list.Load().RetiredKeys }

// getList returns the node's list with the removals in status.
func (r *Revocations) getList(status companylog.Status) revocation.List {
	return r.list.Load().Merge(revocation.List{RemovalTimes: status.RemovalTimes})
}

// Run stores the log's removals beside the ledger, from which a restore may start. In a restored
// company it also merges the list of each other node once, since only the first had the backup.
func (r *Revocations) Run(ctx context.Context) error {
	startTime := time.Now()
	stored, isMerged := r.list.Load().Encode(), map[string]bool{r.Config.Name: true}
	for interval := time.Duration(0); timing.WaitForTick(ctx, interval); interval = pollInterval {
		status := r.GetLogStatus()
		list := r.getList(status)
		var names []string
		for _, member := range status.Members {
			if status.Generation > 1 && !isMerged[member.Name] {
				names = append(names, member.Name)
			}
		}
		for name, answer := range revocation.FetchResponses(ctx, r.Mesh, names) {
			// The first node may be gone, so one that does not know of the restore yet is asked again.
			list = list.Merge(answer.List)
			isMerged[name] = list.Generation >= status.Generation || time.Since(startTime) > restoreNoticeTimeout
		}
		list = lowerRestoreTime(list, r.Service.GetProgress(), time.Now())
		r.list.Store(&list)
		// A failed write, as on a full disk, is repeated.
		if encoded := list.Encode(); !bytes.Equal(encoded, stored) &&
			revocation.WriteList(r.FS, r.Directory, list) == nil {
			stored = encoded
		}
	}
	return nil
}

// lowerRestoreTime dates the restore of list once it is approved. The shared time then follows the restore even if the
// company's own clocks are slow, provided that another company votes.
func lowerRestoreTime(list revocation.List, progress *replica.Progress, now time.Time) revocation.List {
	restore, config := progress.Restore, progress.Keyring.Config
	hasOtherVoter := len(config.Members) > 1 || !config.IsVoter(progress.Company)
	if restore.ID.GetGeneration() != list.Generation || !restore.IsApprovedIn(config.Epoch) || !hasOtherVoter {
		return list
	}
	bound := time.UnixMilli(max(now.UnixMilli(), progress.SharedTime)).UTC()
	return list.Merge(revocation.List{Generation: list.Generation, RestoreTime: bound})
}

// CheckCertificate implements transport.Options.CheckRevocation.
func (r *Revocations) CheckCertificate(name string, issueTime time.Time, isStream bool) error {
	if !isStream { // A backup's stream can have an older certificate of the same name.
		r.certificateTimes.Store(name, issueTime)
	}
	status := r.GetLogStatus()
	list := r.getList(status)
	status.RemovalTimes = list.RemovalTimes
	if err := checkRemoval(status, name, issueTime, isStream); err != nil {
		return err
	}
	if _, isPeer := r.Config.GetPeerAddresses()[name]; isPeer {
		return nil
	}
	return checkRestoreRemoval(status, list.RestoreTime, name, issueTime, isStream)
}

// GetLastCertificateTime returns the latest issue time of this node's certificate, and of those that its peers have
// presented.
func (r *Revocations) GetLastCertificateTime() time.Time {
	lastTime := r.Mesh.GetCertificateTime()
	for _, issueTime := range r.certificateTimes.Range {
		lastTime = slices.MaxFunc([]time.Time{lastTime, issueTime.(time.Time)}, time.Time.Compare)
	}
	return lastTime
}

// checkRemoval refuses, for good, the certificates that a node had when it was removed. A later certificate may
// exchange messages, because the node may have been added again without this one knowing yet. It may open a stream,
// which can copy the ledger, only as a member.
func checkRemoval(status companylog.Status, name string, issueTime time.Time, isStream bool) error {
	removalTime, wasRemoved := status.RemovalTimes[name]
	if !wasRemoved {
		return nil
	}
	timeText := removalTime.UTC().Format(time.RFC3339)
	if issueTime.Before(removalTime) {
		return fmt.Errorf("node %s was removed at %s, which revoked its certificate; "+
			"to add it again, first run nerova company renew", name, timeText)
	}
	if isStream && !status.HasMember(name) {
		return fmt.Errorf("node %s was removed at %s, and has not been added again", name, timeText)
	}
	return nil
}

// checkRestoreRemoval refuses a certificate from before a restore until its node is a member, because that node may
// have been removed after the backup. If restoreTime is not known, it refuses the streams of every non-member.
// Unless a member that this node knows leads, its membership may be stale, so it refuses only streams.
func checkRestoreRemoval(
	status companylog.Status, restoreTime time.Time, name string, issueTime time.Time, isStream bool,
) error {
	isOlder := issueTime.Before(restoreTime.Truncate(time.Second)) || restoreTime.IsZero() && isStream
	if status.Generation > 1 && isOlder && !status.HasMember(name) && (isStream || status.HasMember(status.Leader)) {
		return fmt.Errorf("node %s is no member since the company's restore; add it with nerova node add", name)
	}
	return nil
}

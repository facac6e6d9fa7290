package node

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/internal/platform/release"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

// collectMetrics adds the samples of one scrape. deploy/alerts.yml and docs/operate/monitoring.md use these names.
func (n *node) collectMetrics(sink monitor.Sink, credentials *pki.Credentials, tokens *token.Store) {
	logStatus, progress := n.log.Status(), n.service.GetProgress()
	sink.WithLabel("release", release.GetVersion()).AddGauge("build_info", "Version of the node's program.", 1)
	n.collectStallMetrics(sink, logStatus)
	sink.AddFlag("leader", "Whether the node leads its company.", logStatus.Role == companylog.RoleLeader)
	sink.AddCounter("log_term", "Term of the company log, which rises with each election.", logStatus.Term)
	sink.AddCounter("log_commit_index", "Last committed index of the company log.", logStatus.CommitIndex)
	sink.AddCounter("log_applied_index", "Last applied index of the company log.", logStatus.AppliedIndex)
	sink.AddGauge("epoch", "Epoch of the consortium's configuration.", float64(progress.Keyring.Config.Epoch))
	sink.AddCounter("certified_entries", "Size of the shared chain that a certificate covers.", progress.Certificate.Size)
	sink.AddGauge("outbox_bytes", "Bytes of the company's batches that await global ordering.",
		float64(progress.OutboxBytes))
	sink.AddGauge("certificate_expiry_timestamp_seconds", "Expiry of the node's TLS certificate.",
		float64(credentials.GetExpiry().Unix()))
	sink.AddCounter("dropped_log_lines", "Log lines that a blocked or failed standard error has not taken.",
		logoutput.Stderr.GetDroppedCount())
	sink.AddFlag("tokens_file_invalid", "Whether the tokens file cannot be read or parsed.", tokens.Err() != nil)
	for name, scope := range map[string]contract.Scope{"private": contract.Private, "shared": contract.Shared} {
		scopeSink := sink.WithLabel("scope", name)
		scopeSink.AddCounter("chain_entries", "Size of the chain on this node.", progress.GetSize(scope))
		scopeSink.AddGauge("pending_request_bytes", "Bytes of the write requests that await an answer.",
			float64(n.service.GetPendingBytes(scope)))
	}
	if usage, err := n.FS.GetDiskUsage(n.Config.DataDirectory); err == nil {
		sink.AddGauge("disk_available_bytes", "Free space on the data directory's file system.", float64(usage.AvailBytes))
		sink.AddGauge("disk_size_bytes", "Size of the data directory's file system.", float64(usage.TotalBytes))
	}
	sink.AddFlag("disk_full", "Whether the node refuses writes for lack of disk space.", n.disks.CheckSpace() != nil)
	sink.AddGauge("damaged_segments", "Segment files that await repair from another node.",
		float64(n.countDamagedSegments()))
	sink.AddFlag("archive_failing", "Whether the last attempt to archive a segment or an index failed.",
		n.maintenance.getArchiveFailure() != nil)
	sink.AddGauge("purged_index_entries", "Private entries whose records the node indexes only in the archive.",
		float64(n.maintenance.coldTier.GetPurgedSize()))
	sink.AddGauge("diverged_ledgers", "Diverged ledgers that await an operator.", float64(len(n.listDivergedLedgers())))
	transfer, isRunning := n.maintenance.client.GetProgress()
	if !isRunning {
		transfer = catchup.Progress{}
	}
	sink.AddGauge("catchup_done_bytes", "Bytes of the running state transfer that are complete.",
		float64(transfer.DoneBytes))
	sink.AddGauge("catchup_size_bytes", "Size of the running state transfer.", float64(transfer.TotalBytes))
	sink.AddGauge("catchup_remaining_seconds", "Estimated time left in the running state transfer.",
		transfer.TimeLeft.Seconds())
	disclosures := n.server.GetDisclosureBacklog()
	sink.AddGauge("pending_disclosures", "Disclosures that the company has yet to send, up to 1,000.",
		float64(disclosures.Count))
	sink.AddGauge("pending_disclosure_age_seconds", "How long the node has seen the oldest of them pending.",
		disclosures.OldestAge.Seconds())
	n.collectLoadMetrics(sink)
	n.backup.collectMetrics(sink)
	n.collectLinkMetrics(sink)
	if logStatus.Role == companylog.RoleLeader {
		n.collectMemberMetrics(sink, logStatus)
	}
	if runner := n.agent.Load(); runner != nil {
		collectAgentMetrics(sink, runner.GetStatus())
	}
}

// collectLoadMetrics adds the samples that nerova bench reads.
func (n *node) collectLoadMetrics(sink monitor.Sink) {
	sentBytes := map[string]uint64{"company": n.mesh.GetSentBytes(), "consortium": n.router.GetSentBytes()}
	for network, byteCount := range sentBytes {
		sink.WithLabel("network", network).AddCounter("sent_bytes_total",
			"TCP payload sent to the company's nodes, or to other companies.", byteCount)
	}
	sink.AddCounter("quota_exceeded_microseconds_total", "Time in which the company's batches waited for a quota.",
		uint64(n.pipeline.GetQuotaExceededTime().Microseconds()))
	sink.AddFlag("flush_pending", "Whether a flush runs, or will start once the node is idle.",
		n.pipeline.IsFlushPending())
	sink.AddGauge("flush_backlog", "Work for which no flush has begun, in flushes.", n.pipeline.GetFlushDemand())
	if backlog, isKnown := n.stateMachine.replica.GetBacklog(); isKnown {
		sink.AddGauge("history_index_backlog_entries", "Private entries that the index of record histories lacks.",
			float64(backlog.UnindexedEntryCount))
		sink.AddGauge("merge_backlog_runs", "Sorted runs of the state whose merge is due or running.",
			float64(backlog.UnmergedRunCount))
	}
	budget := n.Budget.GetStatistics()
	sink.AddGauge("background_share", "Processors that background work may use at present.", budget.Share)
	for state, duration := range map[string]time.Duration{"working": budget.WorkTime, "paused": budget.PauseTime} {
		sink.WithLabel("state", state).AddCounter("background_microseconds_total",
			"Time that background work was charged, or yielded to commits.", uint64(duration.Microseconds()))
	}
	if times, err := tuning.ReadProcessorTimes(); err == nil {
		for state, duration := range map[string]time.Duration{
			"user": times.User, "system": times.System, "runnable": times.Runnable,
		} {
			sink.WithLabel("state", state).AddCounter("thread_microseconds_total",
				"Time that the node's threads ran in user or system mode, or waited for a processor.",
				uint64(duration.Microseconds()))
		}
	}
	if stolenTime, err := tuning.ReadStolenTime(); err == nil {
		sink.AddCounter("machine_stolen_microseconds_total", "Processor time that the hypervisor withheld.",
			uint64(stolenTime.Microseconds()))
	}
}

func (n *node) collectStallMetrics(sink monitor.Sink, logStatus companylog.Status) {
	isPrivateStalled := n.stalls.describeStall(contract.Private) != ""
	runner := n.agent.Load()
	isSharedStalled := n.stalls.describeStall(contract.Shared) != "" || n.service.GetProgress().SharedPause != nil ||
		runner != nil && (isPrivateStalled || runner.GetStatus().StallCause != "")
	sink.AddFlag("ready", "Whether the node has caught up and commits writes.", n.describeUnreadiness(logStatus) == "")
	sink.AddFlag("private_stalled", "Whether the pending private writes make no progress.", isPrivateStalled)
	sink.AddFlag("shared_stalled", "Whether shared writes are stalled.", isSharedStalled)
}

func (n *node) collectMemberMetrics(sink monitor.Sink, logStatus companylog.Status) {
	for _, member := range logStatus.Members {
		memberSink := sink.WithLabel("member", member.Name)
		memberSink.AddFlag("member_serving", "Whether a node of the company serves, as a voter or a read replica.",
			member.Role == companylog.RoleLeader || member.Role == companylog.RoleFollower ||
				member.Role == companylog.RoleReplica)
		memberSink.AddGauge("member_min_round_trip_seconds", "Least recent round trip to a node of the company.",
			n.log.GetRoundTrip(member.Name).Seconds())
		memberSink.AddGauge("member_lag_entries", "Committed company log entries that a node has not applied.",
			float64(getLag(logStatus.CommitIndex, member.AppliedIndex)))
	}
}

func collectAgentMetrics(sink monitor.Sink, status agent.Status) {
	sink.AddGauge("global_view", "View of the global engine.", float64(status.View))
	sink.AddCounter("global_view_changes_total", "View changes since this node became leader.", status.ViewChangeCount)
	sink.AddGauge("global_missing_entries", "Certified shared entries that the company has not applied.",
		float64(status.MissingEntryCount))
	for _, company := range status.Companies {
		peerSink := sink.WithLabel("peer", company.Name)
		if !company.IsReachabilityUnknown {
			peerSink.AddFlag("peer_reachable", "Whether a company is connected and sends heartbeats.", company.IsReachable)
			peerSink.AddGauge("peer_round_trip_seconds", "Round-trip time to a company.", company.RoundTrip.Seconds())
		}
		peerSink.AddFlag("peer_proven_faulty", "Whether there is evidence that a company signed conflicting messages.",
			company.IsProvenFaulty)
		peerSink.AddFlag("peer_proposer", "Whether a company is the proposer.", company.Name == status.Proposer)
		peerSink.AddCounter("peer_violations_total", "Suspensions of a company for invalid messages.", company.ViolationCount)
		peerSink.AddCounter("peer_processing_microseconds_total", "Time that the agent spent on a company's messages.",
			uint64(company.ProcessingTime.Microseconds()))
		peerSink.AddFlag("peer_throttled", "Whether a company's messages exceed its share of that time.", company.IsThrottled)
	}
}

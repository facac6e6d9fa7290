package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/release"
)

const (
	reportLifetime = 500 * time.Millisecond
	// laggingSlotCount is how far behind another company must be for its status to say so.
	laggingSlotCount = 1000
)

// statusService responds with the node's report, a NodeStatus in Protobuf.
var statusService = peercall.Service[peercall.None, []byte]{Name: "status", Timeout: time.Second, MaxBytes: 2 << 20}

// statusReporter describes the company and the consortium. Only the leader knows the state of the other nodes and
// companies, so a follower fetches the leader's report on demand.
type statusReporter struct {
	node   *node
	tokens *token.Store

	mutex     sync.Mutex
	leader    string
	report    *nerovav1.NodeStatus
	err       error
	fetchTime time.Time
}

func (n *node) getReadiness() monitor.Readiness {
	logStatus := n.log.Status()
	readiness := monitor.Readiness{Role: string(logStatus.Role), Detail: n.describeUnreadiness(logStatus)}
	readiness.IsReady = readiness.Detail == ""
	return readiness
}

// describeUnreadiness adds a stop and full disks to describeLocalStall. It gives no size, because readiness needs no
// credential.
func (n *node) describeUnreadiness(logStatus companylog.Status) string {
	if n.leadership.IsStopping() {
		return "the node is stopping"
	}
	stall := n.describeLocalStall(logStatus)
	if stall == "" && n.disks.CheckSpace() != nil {
		return monitor.DiskFullDetail
	}
	return stall
}

// describeLocalStall says why this node cannot take writes, or returns "".
func (n *node) describeLocalStall(logStatus companylog.Status) string {
	if progress, isRunning := n.maintenance.client.GetProgress(); isRunning && logStatus.Reason != "" {
		return logStatus.Reason + ": " + describeTransfer(progress)
	}
	if logStatus.Reason != "" && logStatus.Leader == "" {
		var unreachable []string
		for _, member := range logStatus.Members {
			if member.Name != n.Config.Name && !n.mesh.IsConnected(member.Name) {
				unreachable = append(unreachable, appendRefusal(member.Name, n.mesh.GetRefusal(member.Name)))
			}
		}
		if len(unreachable) > 0 {
			return fmt.Sprintf("%s; unreachable nodes: %s", logStatus.Reason, strings.Join(unreachable, ", "))
		}
	}
	if err := n.service.CheckAvailable(); err != nil {
		return cmp.Or(logStatus.Reason, err.Error())
	}
	return cmp.Or(logStatus.Reason, n.stalls.describeStall(contract.Private))
}

// describeTransfer gives no size, because the readiness endpoint needs no credential.
func describeTransfer(progress catchup.Progress) string {
	text := fmt.Sprintf("%d%% done", 100*progress.DoneBytes/max(progress.TotalBytes, 1))
	if progress.TimeLeft > 0 {
		text += fmt.Sprintf(", about %s left", progress.TimeLeft.Round(time.Second))
	}
	return text
}

// describeDiskStall says why this node's disk refuses writes, or returns "".
func (n *node) describeDiskStall() string {
	if err := n.disks.CheckSpace(); err != nil {
		return fmt.Sprintf("node %s: %v", n.Config.Name, err)
	}
	return ""
}

// completeStatus implements server.Options.CompleteStatus.
func (r *statusReporter) completeStatus(ctx context.Context, status *nerovav1.NodeStatus) {
	logStatus := r.node.log.Status()
	report, warnings := r.selectReport(ctx, logStatus, r.node.buildReport(logStatus))
	status.Warnings = append(status.Warnings, warnings...)
	if err := r.tokens.Err(); err != nil {
		status.TokensFileError = err.Error()
	}
	status.Warnings = append(status.Warnings, r.node.blockClock.ListWarnings()...)
	status.Warnings = append(status.Warnings, r.node.keys.ListWarnings()...)
	status.Warnings = append(status.Warnings, r.node.leadership.ListWarnings(logStatus)...)
	if index := logStatus.DiscardedIndex; index != 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("node %s has discarded a damaged log tail up to %s at "+
			"its start; check its disk; an acknowledged write is lost only if every copy was damaged",
			r.node.Config.Name, companylog.DescribeTailEnd(index)))
	}
	if cause := r.node.readiness.DescribeUnreadiness(); cause != "" {
		status.Warnings = append(status.Warnings, cause)
	}
	status.StorageProblems, status.Backup = r.node.listStorageProblems(), r.node.backup.getStatus()
	if fullTime, _ := r.node.disks.EstimateFullTime(); !fullTime.IsZero() {
		status.DiskFullTime = timestamppb.New(fullTime)
	}
	status.Role, status.Leader = string(logStatus.Role), logStatus.Leader
	status.StallReason = cmp.Or(r.node.stateMachine.describeLaneStall(), r.node.describeLocalStall(logStatus),
		status.GetStallReason(), r.node.describeDiskStall(), report.GetStallReason(),
		r.node.stalls.describeStall(contract.Shared))
	config := r.node.service.GetProgress().Keyring.Config
	status.Release = release.GetVersion()
	status.NonVoting = !config.IsActiveMember(status.Company) && config.GetAnyMember(status.Company) != nil
	status.Participant = config.GetParticipant(status.Company) != nil
	r.node.generation.DescribeRestore(status)
	status.Members, status.Proposer, status.View = report.GetMembers(), report.GetProposer(), report.GetView()
	status.RemovedNodes = report.GetRemovedNodes()
	for _, company := range status.GetCompanies() {
		for _, reported := range report.GetCompanies() {
			if reported.GetName() == company.GetName() {
				proto.Merge(company, reported)
			}
		}
	}
}

// selectReport returns the leader's report, or else own. The query needs a new connection, which can fail while writes
// commit, so its failure is no stall.
func (r *statusReporter) selectReport(
	ctx context.Context, logStatus companylog.Status, own *nerovav1.NodeStatus,
) (report *nerovav1.NodeStatus, warnings []string) {
	if logStatus.Leader == "" || logStatus.Role == companylog.RoleLeader {
		return own, nil
	}
	report, err := r.getLeaderReport(ctx, logStatus.Leader)
	if err != nil {
		return own, []string{fmt.Sprintf("leader %s does not answer the query for its status: %v", logStatus.Leader, err)}
	}
	return report, nil
}

// buildReport returns the fields of a NodeStatus that are complete only on the leader.
func (n *node) buildReport(logStatus companylog.Status) *nerovav1.NodeStatus {
	report := &nerovav1.NodeStatus{}
	report.RemovedNodes = slices.DeleteFunc(slices.Sorted(maps.Keys(logStatus.RemovalTimes)),
		func(name string) bool { return logStatus.HasMember(name) })
	for _, member := range logStatus.Members {
		memberStatus := &nerovav1.MemberStatus{
			Name: member.Name, Address: member.Address, Voter: member.IsVoter, Role: string(member.Role),
			Release: n.mesh.GetPeerRelease(member.Name), ReadOnly: member.IsReadOnly,
		}
		if member.Name == n.Config.Name {
			memberStatus.Release = release.GetVersion()
		}
		if member.Role != "" {
			memberStatus.Lag = getLag(logStatus.CommitIndex, member.AppliedIndex)
		} else if logStatus.Leader == "" && member.Name != n.Config.Name && !n.mesh.IsConnected(member.Name) {
			memberStatus.Role = string(companylog.RoleDown)
		}
		report.Members = append(report.Members, memberStatus)
	}
	if runner := n.agent.Load(); runner != nil {
		agentStatus := runner.GetStatus()
		report.Proposer, report.View = agentStatus.Proposer, agentStatus.View
		if agentStatus.StallCause != "" {
			report.StallReason = "shared writes: " + agentStatus.StallCause
		}
		for _, company := range agentStatus.Companies {
			if company.IsReachabilityUnknown {
				continue
			}
			problem := describeProblem(company, agentStatus.CertifiedSlot)
			if !company.IsReachable {
				problem = appendRefusal(problem, n.router.GetRefusal(company.Name))
			}
			report.Companies = append(report.Companies, &nerovav1.CompanyStatus{
				Name: company.Name, Connected: new(company.IsReachable), Problem: problem,
			})
		}
	}
	report.StallReason = cmp.Or(n.describeDiskStall(), n.stalls.describeStall(contract.Private), report.GetStallReason())
	return report
}

// appendRefusal adds to text why a handshake was refused, unless refusal is nil.
func appendRefusal(text string, refusal error) string {
	if refusal == nil {
		return text
	}
	return fmt.Sprintf("%s (%v)", text, refusal)
}

func getLag(target, current uint64) uint64 { return target - min(target, current) }

func describeProblem(company agent.CompanyStatus, certifiedSlot uint64) string {
	switch lag := getLag(certifiedSlot, company.AppliedSlot); {
	case company.IsProvenFaulty:
		return "signed conflicting messages"
	case !company.IsReachable:
		return "unreachable"
	case company.LacksSigningKey:
		return "lacks its signing key"
	case company.IsThrottled:
		return "its messages take more than its share of processor time, and are delayed"
	case company.IsLinkSaturated:
		return fmt.Sprintf("the link to it is saturated at %.0f kB/s", company.LinkRate/1000)
	case company.ViolationCount > 0:
		return fmt.Sprintf("suspended %d times for invalid messages", company.ViolationCount)
	case lag > laggingSlotCount:
		return fmt.Sprintf("%d slots behind", lag)
	}
	return ""
}

// getLeaderReport returns an immutable report. The cache bounds the load that status requests put on the leader.
func (r *statusReporter) getLeaderReport(ctx context.Context, leader string) (*nerovav1.NodeStatus, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leader != r.leader || time.Since(r.fetchTime) > reportLifetime {
		r.report, r.err = r.fetchReport(context.WithoutCancel(ctx), leader)
		r.leader, r.fetchTime = leader, time.Now()
	}
	return r.report, r.err
}

func (r *statusReporter) encodeReport(context.Context, string, peercall.None) ([]byte, error) {
	return proto.Marshal(r.node.buildReport(r.node.log.Status()))
}

func (r *statusReporter) fetchReport(ctx context.Context, leader string) (*nerovav1.NodeStatus, error) {
	data, err := statusService.Call(ctx, r.node.mesh, leader, peercall.None{})
	if err != nil {
		return nil, err
	}
	report := &nerovav1.NodeStatus{}
	return report, proto.Unmarshal(data, report)
}

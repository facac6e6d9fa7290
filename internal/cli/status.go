package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
)

const nodeStatusTimeout = 3 * time.Second

// nodeAnswer is one node's reply to GetStatus. Either status or failure is set.
type nodeAnswer struct {
	node    client.Node
	status  *nerovav1.NodeStatus
	failure string
}

// companyStatus holds the answers of all nodes in a profile.
type companyStatus struct {
	profile *client.Profile
	answers []nodeAnswer
	// best is the answer that knows most: the leader's, else a serving node's, else any.
	best nodeAnswer
}

func callNode(profile *client.Profile, node client.Node, call func(*grpc.ClientConn) error) error {
	connection, err := client.Dial(profile, node)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := call(connection); err != nil {
		return fmt.Errorf("node %s: %s", node.Name, status.Convert(err).Message())
	}
	return nil
}

// fetchCompanyStatus asks every node in the profile for its status. It fails only if none answers.
func (f *globalFlags) fetchCompanyStatus(ctx context.Context) (*companyStatus, error) {
	profile, err := f.loadProfile()
	if err != nil {
		return nil, err
	}
	return fetchProfileStatus(ctx, profile)
}

// resolveNodeAddresses precedes calls whose timeout is shorter than that of a nameserver. They report any failure.
func resolveNodeAddresses(ctx context.Context, profile *client.Profile) {
	var group sync.WaitGroup
	for _, node := range profile.Nodes {
		group.Go(func() { _, _ = dialer.DefaultResolver.ResolveAddress(ctx, node.GRPCAddress) })
	}
	group.Wait()
}

func fetchProfileStatus(ctx context.Context, profile *client.Profile) (*companyStatus, error) {
	resolveNodeAddresses(ctx, profile)
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	company := &companyStatus{profile: profile, answers: make([]nodeAnswer, len(profile.Nodes))}
	failures := make([]error, len(profile.Nodes))
	var group sync.WaitGroup
	for index, node := range profile.Nodes {
		group.Go(func() {
			answer := &company.answers[index]
			answer.node = node
			if failures[index] = callNode(profile, node, func(connection *grpc.ClientConn) (err error) {
				answer.status, err = nerovav1.NewLedgerClient(connection).GetStatus(ctx, &nerovav1.GetStatusRequest{})
				return err
			}); failures[index] != nil {
				answer.failure = failures[index].Error()
			}
		})
	}
	group.Wait()
	company.best = slices.MaxFunc(company.answers, func(a, b nodeAnswer) int { return a.getRank() - b.getRank() })
	if company.best.status == nil {
		return nil, fmt.Errorf("no node of %s answers:\n%w", profile.Company, errors.Join(failures...))
	}
	return company, nil
}

func (a nodeAnswer) getRank() int {
	switch {
	case a.status == nil:
		return 0
	case a.status.GetLeader() == "":
		return 1
	case !a.status.GetServing():
		return 2
	case a.status.GetLeader() != a.status.GetNode():
		return 3
	}
	return 4
}

func (s *companyStatus) findMember(name string) *nerovav1.MemberStatus {
	for _, member := range s.best.status.GetMembers() {
		if member.GetName() == name {
			return member
		}
	}
	return nil
}

// nodeSummary is one row of the node table.
type nodeSummary struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Position string `json:"position,omitempty"`
	Release  string `json:"release,omitempty"`
	Problem  string `json:"problem,omitempty"`
	// Lag is MemberStatus.Lag. It is nil without a leader.
	Lag *uint64 `json:"lag,omitempty"`
}

// printDiskForecast names the node whose disk is the first to fill.
func (s *companyStatus) printDiskForecast(output io.Writer) {
	var firstName string
	var firstTime time.Time
	for _, answer := range s.answers {
		fullTime := answer.status.GetDiskFullTime()
		if fullTime != nil && (firstName == "" || fullTime.AsTime().Before(firstTime)) {
			firstName, firstTime = answer.node.Name, fullTime.AsTime()
		}
	}
	if firstName != "" {
		fmt.Fprintf(output, "At its recent rate, the disk of %s is full on %s.\n", firstName, firstTime.Format(time.DateOnly))
	}
}

// summarizeNodes lists the profile's nodes, and then the members that the profile lacks.
func (s *companyStatus) summarizeNodes() []nodeSummary {
	var rows []nodeSummary
	for _, answer := range s.answers {
		row := nodeSummary{Name: answer.node.Name, Role: "unreachable", Problem: answer.failure}
		if answer.status != nil {
			row.Role, row.Position = answer.status.GetRole(), answer.status.GetPosition()
			row.Release = answer.status.GetRelease()
			if answer.status.GetStallReason() != s.best.status.GetStallReason() {
				row.Problem = answer.status.GetStallReason()
			}
			for _, problem := range answer.status.GetStorageProblems() {
				row.Problem = strings.TrimPrefix(row.Problem+"; "+problem, "; ")
			}
			if cause := answer.status.GetTokensFileError(); cause != "" {
				row.Problem = strings.TrimPrefix(row.Problem+"; invalid tokens file: "+cause, "; ")
			}
			for _, warning := range answer.status.GetWarnings() {
				row.Problem = strings.TrimPrefix(row.Problem+"; "+warning, "; ")
			}
		}
		rows = append(rows, row)
	}
	for _, member := range s.best.status.GetMembers() {
		if !slices.ContainsFunc(rows, func(row nodeSummary) bool { return row.Name == member.GetName() }) {
			rows = append(rows, nodeSummary{
				Name: member.GetName(), Role: member.GetRole(), Release: member.GetRelease(), Problem: "not in the profile",
			})
		}
	}
	for index := range rows {
		if member := s.findMember(rows[index].Name); member != nil && s.hasLeader() {
			rows[index].Lag = &member.Lag
		}
	}
	return rows
}

func newStatusCommand(flags *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the company's nodes and the other companies, and why writes are stalled if they are",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			company, err := flags.fetchCompanyStatus(command.Context())
			if err != nil {
				return err
			}
			// The JSON form is the best NodeStatus, with the node table as one more field.
			var document map[string]json.RawMessage
			if err := json.Unmarshal(apijson.Marshal(company.best.status), &document); err != nil {
				return err
			}
			if document["nodes"], err = json.Marshal(company.summarizeNodes()); err != nil {
				return err
			}
			return flags.printResult(command, document, company.printText)
		},
	}
}

func (s *companyStatus) printText(output io.Writer) {
	best := s.best.status
	if best.GetStallReason() == "" {
		fmt.Fprintf(output, "%s: writes are not stalled.\n", best.GetCompany())
	} else {
		fmt.Fprintf(output, "%s: STALLED: %s.\n", best.GetCompany(), best.GetStallReason())
	}
	if best.GetNonVoting() {
		fmt.Fprintln(output, "It is a non-voting member, which reads the shared chain but cannot write to it.")
	} else if best.GetParticipant() {
		fmt.Fprintln(output, "It is a participant, which writes through the voters below.")
	}
	fmt.Fprintf(output, "Consortium %.12s, epoch %d, %d certified shared entries.\n", best.GetConsortiumId(),
		best.GetEpoch(), best.GetCertifiedSize())
	printBackupStatus(output, best.GetBackup())
	s.printDiskForecast(output)

	fmt.Fprintln(output, "\nNODE\tROLE\tPOSITION\tLAG\tRELEASE\tPROBLEM")
	for _, row := range s.summarizeNodes() {
		lag := ""
		if row.Lag != nil {
			lag = strconv.FormatUint(*row.Lag, 10)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, row.Role, row.Position, lag, row.Release, row.Problem)
	}
	fmt.Fprintln(output, "\nCOMPANY\tROLE\tSTATE")
	for _, company := range best.GetCompanies() {
		role, state := "voter", company.GetProblem()
		if company.GetName() == best.GetProposer() {
			role = "proposer"
		}
		switch {
		case state != "":
		case company.GetProvenDishonest():
			state = "signed conflicting messages"
		case company.Connected == nil:
			state = "unknown"
		default:
			state = "ok"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", company.GetName(), role, state)
	}
}

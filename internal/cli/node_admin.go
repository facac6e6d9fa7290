package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// adminCallTimeout exceeds the node's own timeout, whose error says more.
	adminCallTimeout = 35 * time.Second
	// leaderTimeout bounds the wait for an election.
	leaderTimeout      = 30 * time.Second
	silentNodeTimeout  = 2 * time.Minute
	statusPollInterval = 200 * time.Millisecond
)

// callAdmin calls the Admin service of node.
func callAdmin[Request any](ctx context.Context, profile *client.Profile, node client.Node,
	method func(nerovav1.AdminClient, context.Context, *Request, ...grpc.CallOption) (*nerovav1.AdminResponse, error),
	request *Request,
) error {
	ctx, cancel := context.WithTimeout(ctx, adminCallTimeout)
	defer cancel()
	var code codes.Code
	err := callNode(profile, node, func(connection *grpc.ClientConn) error {
		_, err := method(nerovav1.NewAdminClient(connection), ctx, request)
		code = status.Code(err)
		return err
	})
	if code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return fmt.Errorf("%w: %w", errUnknownOutcome, err)
	}
	if code == codes.Aborted {
		return progressError{err}
	}
	if code == codes.FailedPrecondition {
		return refusalError{err}
	}
	return err
}

var errUnknownOutcome = errors.New(`the change may or may not have been made; "nerova status" shows which`)

// refusalError means that the company's current state does not allow a change.
type refusalError struct{ error }

// progressError means that the node still checks whether a change is safe, and expects the call again.
type progressError struct{ error }

// listTargets returns the members that can take a change. The node called removedName is last, because a removed node
// may never learn of the commit.
func (s *companyStatus) listTargets(removedName string) []nodeAnswer {
	targets := []nodeAnswer{s.best}
	for _, answer := range s.answers {
		member := s.findMember(answer.status.GetNode())
		if answer.node != s.best.node && answer.status.GetServing() && member != nil && member.GetRole() != "down" {
			targets = append(targets, answer)
		}
	}
	isRemoved := func(target nodeAnswer) bool { return target.node.Name == removedName }
	if index := slices.IndexFunc(targets, isRemoved); index >= 0 {
		targets = slices.Concat(targets[:index], targets[index+1:], targets[index:index+1])
	}
	return targets
}

// changeMembership sends a change, which can be repeated safely, to one of targets after another until its outcome is
// known.
func changeMembership(targets []nodeAnswer, send func(client.Node) error) (err error) {
	for index, target := range targets {
		err = send(target.node)
		if err != nil && index > 0 && !errors.Is(err, errUnknownOutcome) {
			return fmt.Errorf("%w: %w", errUnknownOutcome, err)
		}
		if !errors.Is(err, errUnknownOutcome) {
			break
		}
	}
	return err
}

// checkPresentOrFormerMember lets a removal be repeated, but refuses a mistyped name.
func (s *companyStatus) checkPresentOrFormerMember(name string) error {
	if slices.Contains(s.best.status.GetRemovedNodes(), name) {
		return nil
	}
	return s.checkMember(name)
}

func (s *companyStatus) checkMember(name string) error {
	if s.findMember(name) != nil {
		return nil
	}
	var names []string
	for _, member := range s.best.status.GetMembers() {
		names = append(names, member.GetName())
	}
	return fmt.Errorf("node is %q, expected one of the members %q", name, names)
}

// hasLeader reports whether the best answer comes from a member, and holds the report of a leader that is a member.
// During an election, a node can still name the leader that has failed or was removed.
func (s *companyStatus) hasLeader() bool {
	return s.findMember(s.best.status.GetNode()) != nil && s.findMember(s.best.status.GetLeader()).GetRole() == "leader"
}

// waitForLeader returns the first status in which the company has a leader. It fails at once if no node answers.
func (f *globalFlags) waitForLeader(ctx context.Context) (*companyStatus, error) {
	for deadline := time.Now().Add(leaderTimeout); ; {
		company, err := f.fetchCompanyStatus(ctx)
		if err != nil || company.hasLeader() {
			return company, err
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, statusPollInterval) {
			return nil, fmt.Errorf("%s has no leader, so nothing was changed: %s", company.best.status.GetCompany(),
				company.best.status.GetStallReason())
		}
	}
}

// newAdminCommand returns a command that waits for a leader, runs change and prints the message that it returns.
func (f *globalFlags) newAdminCommand(usage, summary string, checkArguments cobra.PositionalArgs,
	change func(context.Context, *companyStatus, []string) (string, error),
) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			company, err := f.waitForLeader(command.Context())
			if err != nil {
				return err
			}
			message, err := change(command.Context(), company, arguments)
			if err != nil {
				return err
			}
			return f.printMessage(command, message)
		},
	}
}

func (s *companyStatus) addNode(ctx context.Context, name, address string, isReadOnly bool) error {
	request := &nerovav1.AddNodeRequest{Name: name, Address: address, ReadOnly: isReadOnly}
	return changeMembership(s.listTargets(""), func(target client.Node) error {
		return callAdmin(ctx, s.profile, target, nerovav1.AdminClient.AddNode, request)
	})
}

// removeNode writes the progress of a long check to progressOutput.
func (s *companyStatus) removeNode(
	ctx context.Context, name string, acceptsLostSegments bool, progressOutput io.Writer,
) error {
	request := &nerovav1.RemoveNodeRequest{Name: name, AcceptLostSegments: acceptsLostSegments}
	return changeMembership(s.listTargets(name), func(target client.Node) error {
		for {
			err := callAdmin(ctx, s.profile, target, nerovav1.AdminClient.RemoveNode, request)
			if _, isRunning := errors.AsType[progressError](err); !isRunning {
				return err
			}
			fmt.Fprintln(progressOutput, err)
		}
	})
}

// waitForFollower returns the first status, starting with company, that reports a healthy follower, and that
// follower's name. Just after an election, none is healthy yet.
func (f *globalFlags) waitForFollower(
	ctx context.Context, company *companyStatus, deadline time.Time,
) (_ *companyStatus, name string, err error) {
	for ; err == nil; company, err = f.waitForLeader(ctx) {
		members := company.best.status.GetMembers()
		if index := slices.IndexFunc(members, func(member *nerovav1.MemberStatus) bool {
			return member.GetRole() == "follower"
		}); index >= 0 {
			return company, members[index].GetName(), nil
		}
		if len(members) == 1 || time.Now().After(deadline) || !timing.Sleep(ctx, statusPollInterval) {
			return nil, "", fmt.Errorf("leader %s has no healthy follower", company.best.status.GetLeader())
		}
	}
	return nil, "", err
}

func (s *companyStatus) requestTransfer(ctx context.Context, name string) error {
	return callAdmin(ctx, s.profile, s.best.node, nerovav1.AdminClient.TransferLeadership,
		&nerovav1.TransferLeadershipRequest{Name: name})
}

// transferLeadership makes the named node the leader, or any other node if name is empty.
func (f *globalFlags) transferLeadership(ctx context.Context, company *companyStatus, name string) (err error) {
	if name != "" {
		return company.requestTransfer(ctx, name)
	}
	for deadline := time.Now().Add(leaderTimeout); ; {
		if company, name, err = f.waitForFollower(ctx, company, deadline); err != nil {
			return err
		}
		if company.best.status.GetLeader() == company.best.status.GetNode() {
			name = "" // The leader chooses the follower with the longest log.
		}
		// The leader refuses if that follower has stalled since the status.
		err = company.requestTransfer(ctx, name)
		_, isRefused := errors.AsType[refusalError](err)
		if !isRefused || time.Now().After(deadline) || !timing.Sleep(ctx, statusPollInterval) {
			return err
		}
		if company, err = f.waitForLeader(ctx); err != nil {
			return err
		}
	}
}

// waitUntilServing returns the first status in which the named node serves, and votes unless isReadOnly. A catch-up can
// take hours, so it fails only once no leader has heard that node for silentNodeTimeout.
func waitUntilServing(
	ctx context.Context, fetchStatus func(context.Context) (*companyStatus, error), name string, isReadOnly bool,
) (*companyStatus, error) {
	for heardTime := time.Now(); ; {
		company, err := fetchStatus(ctx)
		switch {
		case err != nil:
		case !company.hasLeader():
			err = fmt.Errorf("the company has no leader: %s", company.best.status.GetStallReason())
		case company.findMember(name) == nil || company.findMember(name).GetRole() == "down":
			err = errors.New("it does not answer the leader; check that it runs at that address, and read its log")
		default:
			if member := company.findMember(name); isReadOnly && member.GetRole() == "replica" ||
				member.GetVoter() && (member.GetRole() == "follower" || member.GetRole() == "leader") {
				return company, nil
			}
			heardTime = time.Now()
		}
		if time.Since(heardTime) > silentNodeTimeout || !timing.Sleep(ctx, statusPollInterval) {
			return nil, fmt.Errorf("node %s was added but has not caught up yet: %w", name, errors.Join(ctx.Err(), err))
		}
	}
}

func newNodeAddCommand(flags *globalFlags) *cobra.Command {
	var shouldWait, isReadOnly bool
	command := flags.newAdminCommand("add NAME HOST:PORT", "Add a node by its company listener, or change its address",
		cobra.ExactArgs(2),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			name, activity := arguments[0], "votes"
			isReplica := isReadOnly || company.findMember(name).GetReadOnly()
			if isReplica {
				activity = "serves as a read replica"
			}
			if err := company.addNode(ctx, name, arguments[1], isReadOnly); err != nil || !shouldWait {
				return fmt.Sprintf("Added %s. It %s once it has caught up.", name, activity), err
			}
			_, err := waitUntilServing(ctx, flags.fetchCompanyStatus, name, isReplica)
			return fmt.Sprintf("Added %s. It has caught up and %s.", name, activity), err
		})
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the node has caught up, and votes unless read-only")
	command.Flags().BoolVar(&isReadOnly, "read-only", false, "add a read replica, which never votes or leads")
	return command
}

func newNodePromoteCommand(flags *globalFlags) *cobra.Command {
	return flags.newAdminCommand("promote NAME", "Make a read replica a voter, and wait until it votes",
		cobra.ExactArgs(1),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			request := &nerovav1.PromoteNodeRequest{Name: arguments[0]}
			if err := company.checkMember(request.Name); err != nil {
				return "", err
			}
			err := changeMembership(company.listTargets(""), func(target client.Node) error {
				return callAdmin(ctx, company.profile, target, nerovav1.AdminClient.PromoteNode, request)
			})
			if err == nil {
				_, err = waitUntilServing(ctx, flags.fetchCompanyStatus, request.Name, false)
			}
			return fmt.Sprintf("Promoted %s. It votes.", request.Name), err
		})
}

func newNodeRemoveCommand(flags *globalFlags) *cobra.Command {
	var acceptsLostSegments bool
	var command *cobra.Command
	command = flags.newAdminCommand("remove NAME", "Remove a node from the company's membership", cobra.ExactArgs(1),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			if err := company.checkPresentOrFormerMember(arguments[0]); err != nil {
				return "", err
			}
			return fmt.Sprintf("Removed %s. It can be stopped.", arguments[0]),
				company.removeNode(ctx, arguments[0], acceptsLostSegments, command.ErrOrStderr())
		})
	command.Flags().BoolVar(&acceptsLostSegments, "accept-lost-segments", false,
		"remove the node at once, although it may have the only intact copy of a segment")
	return command
}

func newNodeReplaceCommand(flags *globalFlags) *cobra.Command {
	var command *cobra.Command
	command = flags.newAdminCommand("replace OLD_NAME NEW_NAME HOST:PORT",
		"Add a node, wait until it votes, and then remove another", cobra.ExactArgs(3),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			oldName, newName := arguments[0], arguments[1]
			if oldName == newName {
				return "",
					errors.New("OLD_NAME equals NEW_NAME; to replace only the disk or machine, start the node with an empty " +
						"data directory")
			}
			if err := company.checkPresentOrFormerMember(oldName); err != nil {
				return "", err
			}
			if company.findMember(oldName) == nil && company.findMember(newName) == nil {
				return "", fmt.Errorf(`node %s has been removed; run "nerova node add" for %s`, oldName, newName)
			}
			isReadOnly := cmp.Or(company.findMember(oldName), company.findMember(newName)).GetReadOnly()
			if !isReadOnly && company.findMember(newName).GetReadOnly() {
				return "", fmt.Errorf(`node %s is a read replica; run "nerova node promote %[1]s" first`, newName)
			}
			if err := company.addNode(ctx, newName, arguments[2], isReadOnly); err != nil {
				return "", err
			}
			company, err := waitUntilServing(ctx, flags.fetchCompanyStatus, newName, isReadOnly)
			if err != nil {
				return "", err
			}
			return fmt.Sprintf("Replaced %s with %s.", oldName, newName),
				company.removeNode(ctx, oldName, false, command.ErrOrStderr())
		})
	return command
}

func newTransferLeadershipCommand(flags *globalFlags) *cobra.Command {
	return flags.newAdminCommand("transfer-leadership [NAME]", "Make the named node, or any other node, the leader",
		cobra.MaximumNArgs(1),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			var name string
			if len(arguments) == 1 {
				name = arguments[0]
				if err := company.checkMember(name); err != nil {
					return "", err
				}
			}
			return "Transferred the leadership.", flags.transferLeadership(ctx, company, name)
		})
}

func newVouchCommand(flags *globalFlags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "vouch NAME",
		Short: "Let a rebooted node vote with its disk, when too few nodes are up to verify it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !isConfirmed {
				return errors.New("vouching for a disk that was restored from an older copy can lose acknowledged writes; pass " +
					"--disk-is-current if it was not")
			}
			profile, err := flags.loadProfile()
			if err == nil {
				profile, err = profile.SelectNode(arguments[0])
			}
			if err == nil {
				err = callAdmin(command.Context(), profile, profile.Nodes[0], nerovav1.AdminClient.Vouch, &nerovav1.VouchRequest{})
			}
			if err != nil {
				return err
			}
			return flags.printMessage(command, fmt.Sprintf("Node %s may vote.", arguments[0]))
		},
	}
	command.Flags().BoolVar(&isConfirmed, "disk-is-current", false,
		"confirm that the disk holds everything that the node ever wrote")
	return command
}

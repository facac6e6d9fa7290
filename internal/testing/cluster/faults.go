package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

// faultApplyTimeout is how long a change waits for a node to apply it. A paused node applies it when it resumes, and
// a stopped one when it starts.
const faultApplyTimeout = 3 * time.Second

// minBytesPerSecond lets every connection of a link send something before its idle timeout.
const minBytesPerSecond = 10_000

// UpdateFaults changes the injected faults of each node, and waits until the running ones have applied the change.
func (c *Cluster) UpdateFaults(ctx context.Context, nodes []*Node, update func(*Node, *fault.State)) error {
	return runForEach(nodes, func(node *Node) error {
		sequence, err := fault.UpdateState(node.ConfigFile, func(state *fault.State) { update(node, state) })
		if err != nil {
			return err
		}
		if err := node.sendSignal(fault.ReloadSignal); err != nil {
			return err
		}
		applyContext, cancel := context.WithTimeout(ctx, faultApplyTimeout)
		defer cancel()
		_ = waitUntil(applyContext, func() bool { return node.GetPID() == 0 || fault.IsApplied(node.ConfigFile, sequence) })
		return ctx.Err()
	})
}

// ClearFaults removes all injected faults from the nodes and resumes them. It does not start stopped nodes.
func (c *Cluster) ClearFaults(ctx context.Context, nodes ...*Node) error {
	if err := c.Resume(nodes...); err != nil {
		return err
	}
	affected := slices.DeleteFunc(c.ListNodes(), func(node *Node) bool {
		state, err := fault.ReadState(node.ConfigFile)
		// Each update syncs a file, and dozens at once would delay the commits on a shared disk.
		return err == nil && (state.Sequence == 0 || !slices.Contains(nodes, node) && !hasFaultToward(state, nodes))
	})
	return c.UpdateFaults(ctx, affected, func(node *Node, state *fault.State) {
		if slices.Contains(nodes, node) {
			*state = fault.State{RegionDelays: state.RegionDelays, SyncDelay: state.SyncDelay}
			return
		}
		for _, peer := range formatPeers(nodes) {
			isPeer := func(other string) bool { return other == peer }
			state.DropsTo, state.DropsFrom = slices.DeleteFunc(state.DropsTo, isPeer), slices.DeleteFunc(state.DropsFrom, isPeer)
			delete(state.Delays, peer)
			delete(state.Bandwidths, peer)
		}
	})
}

func hasFaultToward(state *fault.State, nodes []*Node) bool {
	return slices.ContainsFunc(formatPeers(nodes), func(peer string) bool {
		_, hasDelay := state.Delays[peer]
		_, hasBandwidth := state.Bandwidths[peer]
		return hasDelay || hasBandwidth || slices.Contains(state.DropsTo, peer) || slices.Contains(state.DropsFrom, peer)
	})
}

func formatPeers(nodes []*Node) []string {
	var peers []string
	for _, node := range nodes {
		peers = append(peers, fault.FormatPeer(node.getIdentity()))
	}
	return peers
}

func addPeers(peers []string, nodes []*Node) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(peers, formatPeers(nodes)...))))
}

// ListOtherNodes returns the nodes that are not in nodes.
func (c *Cluster) ListOtherNodes(nodes []*Node) []*Node { return subtractNodes(c.ListNodes(), nodes) }

// Partition drops all messages between two sets of nodes, in addition to existing faults. Clients still reach both.
func (c *Cluster) Partition(ctx context.Context, first, second []*Node) error {
	return c.updateBothSides(ctx, first, second, func(state *fault.State, others []*Node, _ bool) {
		state.DropsTo, state.DropsFrom = addPeers(state.DropsTo, others), addPeers(state.DropsFrom, others)
	})
}

// PartitionOneWay drops the messages that senders send to receivers, and leaves the other direction working.
func (c *Cluster) PartitionOneWay(ctx context.Context, senders, receivers []*Node) error {
	return c.updateBothSides(ctx, senders, receivers, func(state *fault.State, others []*Node, isSender bool) {
		if isSender {
			state.DropsTo = addPeers(state.DropsTo, others)
		} else {
			state.DropsFrom = addPeers(state.DropsFrom, others)
		}
	})
}

// SetDelay sets the delay of each message between two sets of nodes, so a round trip grows by twice that. If the sets
// overlap, only traffic between different companies is delayed.
func (c *Cluster) SetDelay(ctx context.Context, first, second []*Node, delay time.Duration) error {
	return c.updateEachPair(ctx, first, second, func(state *fault.State, peer string) {
		state.Delays = setEntry(state.Delays, peer, delay)
	})
}

// SetBandwidth limits each direction between each pair of nodes that SetDelay would affect. 0 removes the limit.
func (c *Cluster) SetBandwidth(ctx context.Context, first, second []*Node, bytesPerSecond int64) error {
	if bytesPerSecond != 0 && bytesPerSecond < minBytesPerSecond {
		return fmt.Errorf("rate is %d bytes a second, expected 0 or at least %d", bytesPerSecond, minBytesPerSecond)
	}
	return c.updateEachPair(ctx, first, second, func(state *fault.State, peer string) {
		state.Bandwidths = setEntry(state.Bandwidths, peer, bytesPerSecond)
	})
}

func setEntry[Value any](entries map[string]Value, key string, value Value) map[string]Value {
	if entries == nil {
		entries = map[string]Value{}
	}
	entries[key] = value
	return entries
}

func (c *Cluster) updateEachPair(ctx context.Context, first, second []*Node, update func(*fault.State, string)) error {
	all := append(subtractNodes(first, second), second...)
	isOverlapping := len(all) < len(first)+len(second)
	return c.UpdateFaults(ctx, all, func(node *Node, state *fault.State) {
		for _, other := range all {
			isAcross := slices.Contains(first, node) && slices.Contains(second, other) ||
				slices.Contains(second, node) && slices.Contains(first, other)
			if isAcross && (!isOverlapping || other.Company != node.Company) {
				update(state, fault.FormatPeer(other.getIdentity()))
			}
		}
	})
}

func (c *Cluster) updateBothSides(
	ctx context.Context, first, second []*Node, update func(state *fault.State, others []*Node, isFirst bool),
) error {
	if len(first) == 0 || len(second) == 0 || len(subtractNodes(first, second)) != len(first) {
		return errors.New("the two sides of a partition must be non-empty and have no node in common")
	}
	return c.UpdateFaults(ctx, slices.Concat(first, second), func(node *Node, state *fault.State) {
		if slices.Contains(first, node) {
			update(state, second, true)
		} else {
			update(state, first, false)
		}
	})
}

// SetDiskDelay adds delay to each sync of the nodes.
func (c *Cluster) SetDiskDelay(ctx context.Context, delay time.Duration, nodes ...*Node) error {
	return c.UpdateFaults(ctx, nodes, func(_ *Node, state *fault.State) { state.DiskDelay = delay })
}

// Starve keeps the nodes from their processors for pause after each run. The end of each pause also ends a Pause.
func (c *Cluster) Starve(ctx context.Context, pause, run time.Duration, nodes ...*Node) error {
	if pause < time.Millisecond || run < time.Millisecond {
		return fmt.Errorf("pause is %s and run is %s, expected at least 1ms each", pause, run)
	}
	return c.UpdateFaults(ctx, nodes, func(_ *Node, state *fault.State) {
		state.Starvation = fault.Starvation{Pause: pause, Run: run}
	})
}

// SetDiskFull makes the nodes' writes fail with ENOSPC, or succeed again.
func (c *Cluster) SetDiskFull(ctx context.Context, isFull bool, nodes ...*Node) error {
	return c.UpdateFaults(ctx, nodes, func(_ *Node, state *fault.State) { state.IsDiskFull = isFull })
}

// SetByzantine sets how all nodes of a company misbehave. The zero value makes it honest.
func (c *Cluster) SetByzantine(ctx context.Context, companyName string, behavior fault.Byzantine) error {
	if err := behavior.Validate(); err != nil {
		return err
	}
	for _, name := range slices.Concat(behavior.Accomplices, behavior.Victims) {
		if _, err := c.FindCompany(name); err != nil {
			return err
		}
	}
	company, err := c.FindCompany(companyName)
	if err != nil {
		return err
	}
	return c.UpdateFaults(ctx, company.Nodes, func(_ *Node, state *fault.State) { state.Byzantine = behavior })
}

// CutPower kills the nodes and deletes their sync counters, as a reboot does. The kernel keeps their unsynced writes,
// so this tests the rules for voting after a reboot, and not the syncs.
func (c *Cluster) CutPower(ctx context.Context, nodes ...*Node) error {
	if err := c.Kill(ctx, nodes...); err != nil {
		return err
	}
	return runForEach(nodes, (*Node).deleteSyncCounter)
}

// Wipe kills the nodes and deletes their data directories.
func (c *Cluster) Wipe(ctx context.Context, nodes ...*Node) error {
	if err := c.Kill(ctx, nodes...); err != nil {
		return err
	}
	return runForEach(nodes, func(node *Node) error { return os.RemoveAll(node.DataDirectory) })
}

func (n *Node) getCopyDirectory() string { return n.DataDirectory + ".copy" }

// CopyDisk saves a copy of each node's data directory for RestoreDisk. A running node is paused meanwhile, so the copy
// is what a crash would leave.
func (c *Cluster) CopyDisk(nodes ...*Node) error {
	return runForEach(nodes, func(node *Node) error {
		if err := c.Pause(node); err != nil {
			return err
		}
		return errors.Join(replaceDirectory(node.getCopyDirectory(), node.DataDirectory), c.Resume(node))
	})
}

// RestoreDisk kills the nodes and replaces their data directories with the copies from CopyDisk.
func (c *Cluster) RestoreDisk(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if _, err := os.Stat(node.getCopyDirectory()); err != nil {
			return fmt.Errorf("node %s has no saved copy of its disk: %w", node.Name, err)
		}
	}
	if err := c.Kill(ctx, nodes...); err != nil {
		return err
	}
	return runForEach(nodes, func(node *Node) error {
		return replaceDirectory(node.DataDirectory, node.getCopyDirectory())
	})
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func (n *Node) deleteSyncCounter() error {
	return companylog.RemoveSyncCounter(config.GetLogDirectory(n.DataDirectory))
}

// Package fault injects network, disk, processor and Byzantine faults into a running node. A node uses it only when
// it is started with --enable-fault-injection, and no network request reaches it.
//
// The faults of a node are in the file faults.json beside its configuration, so they outlast a restart or a wiped
// data directory. A controller replaces the file and sends SIGUSR1. The node applies the file and then writes its
// sequence number to faults.applied.
package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

const (
	formatVersion   = 1
	stateFileName   = "faults.json"
	appliedFileName = "faults.applied"
)

// ReloadSignal makes a node read its faults again.
const ReloadSignal = syscall.SIGUSR1

// State is the contents of faults.json, format version 1. Peers are named by FormatPeer.
type State struct {
	Version  int    `json:"version"`
	Sequence uint64 `json:"sequence"`
	// DropsTo and DropsFrom are the peers to and from which messages are discarded.
	DropsTo   []string `json:"drops_to,omitempty"`
	DropsFrom []string `json:"drops_from,omitempty"`
	// Delays are added to the messages sent to each peer.
	Delays map[string]time.Duration `json:"delays_ns,omitempty"`
	// RegionDelays are added to the messages sent to each company. They model distance, so they are never cleared.
	RegionDelays map[string]time.Duration `json:"region_delays_ns,omitempty"`
	// Bandwidths limit the bytes per second sent to each peer.
	Bandwidths map[string]int64 `json:"bytes_per_second,omitempty"`
	// DiskDelay is added to each sync and each positional write.
	DiskDelay time.Duration `json:"disk_delay_ns,omitempty"`
	// SkipsActivation keeps a leader from activating apply rules, so that a new company writes data as 0.4.0 did.
	SkipsActivation bool `json:"skips_activation,omitempty"`
	// SyncDelay is added to each sync and each write with O_DSYNC. It models a cloud disk, so it is never cleared.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// Starvation stops the whole process repeatedly.
	Starvation Starvation `json:"starvation,omitzero"`
	// IsDiskFull makes writes fail with ENOSPC.
	IsDiskFull bool      `json:"disk_full,omitempty"`
	Byzantine  Byzantine `json:"byzantine,omitzero"`
}

// Starvation keeps a process from its processors for Pause after each Run. The zero value never does.
type Starvation struct {
	Pause time.Duration `json:"pause_ns"`
	Run   time.Duration `json:"run_ns"`
}

// Byzantine describes how a node misbehaves toward other companies while it leads. The zero value is honest.
type Byzantine struct {
	Modes []string `json:"modes,omitempty"`
	// Accomplices are the other dishonest companies.
	Accomplices []string `json:"accomplices,omitempty"`
	// Victims are the companies to censor or withhold from. If it is empty, the mode chooses.
	Victims []string `json:"victims,omitempty"`
}

// ByzantineModes lists the values of Byzantine.Modes.
var ByzantineModes = []string{
	"equivocate", "replay", "slow", "censor", "silent", "withhold", "hide-batches", "flood", "costly-messages",
	"false-history", "censor-relay",
}

// Validate returns an error for an unknown mode.
func (b Byzantine) Validate() error {
	for _, mode := range b.Modes {
		if !slices.Contains(ByzantineModes, mode) {
			return fmt.Errorf("mode is %q, expected one of %s", mode, strings.Join(ByzantineModes, ", "))
		}
	}
	return nil
}

// FormatPeer returns the name of a node in a State: COMPANY/NODE.
func FormatPeer(identity pki.Identity) string { return identity.Company + "/" + identity.Node }

func parsePeer(name string) pki.Identity {
	company, node, _ := strings.Cut(name, "/")
	return pki.Identity{Company: company, Node: node}
}

func getSiblingPath(configFile, name string) string {
	return filepath.Join(filepath.Dir(configFile), name)
}

// ReadState returns the faults of the node that configFile configures. With no file there are none.
func ReadState(configFile string) (*State, error) {
	path := getSiblingPath(configFile, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &State{}, nil
	}
	if err != nil {
		return nil, err
	}
	state := &State{}
	if err := json.Unmarshal(data, state); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if state.Version != formatVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, state.Version, formatVersion)
	}
	return state, state.Byzantine.Validate()
}

// UpdateState changes the faults of the node that configFile configures, and returns the new sequence number.
func UpdateState(configFile string, update func(*State)) (uint64, error) {
	unlock, err := configfile.LockDirectoryOf(configFile)
	if err != nil {
		return 0, err
	}
	defer unlock()
	state, err := ReadState(configFile)
	if err != nil {
		return 0, err
	}
	sequence := state.Sequence + 1
	update(state)
	state.Version, state.Sequence = formatVersion, sequence
	data, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return 0, err
	}
	return sequence, configfile.Write(getSiblingPath(configFile, stateFileName), data, 0o600)
}

// IsApplied reports whether the node has applied the state with this sequence number, or a later one.
func IsApplied(configFile string, sequence uint64) bool {
	text, err := os.ReadFile(getSiblingPath(configFile, appliedFileName))
	applied, _ := strconv.ParseUint(string(text), 10, 64)
	return err == nil && applied >= sequence
}

// SkipsActivation implements injection.Faults.
func (i *Injector) SkipsActivation() bool { return i.current.Load().SkipsActivation }

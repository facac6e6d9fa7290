package ledger

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
)

const sharedChainName = "shared"

// AnyGeneration is that of the position "<company>.any:N", which names the private index N in whichever lineage.
const (
	AnyGeneration     uint64 = math.MaxUint64
	anyGenerationName        = "any"
)

// Position names an entry: "shared:N" or "<company>:N", and "shared.G:N" or
// "<company>.G:N" in a generation G above 1. Each Lineage of a private chain
// has a generation, and an offline recovery starts one of the shared chain.
type Position struct {
	// Company is empty for the shared chain.
	Company string
	// Generation counts from 1, except that the first of the shared chain is 0.
	Generation uint64
	Index      uint64
}

// GetSharedPosition returns the position of the shared entry at index. config is that of its epoch or a later one.
func GetSharedPosition(config *consortium.Config, index uint64) Position {
	position := Position{Index: index}
	for recoveryIndex, recovery := range config.Recoveries {
		if index >= recovery.Index {
			position.Generation = cmp.Or(recovery.ID, uint64(recoveryIndex)+2)
		}
	}
	return position
}

// CheckSharedPosition returns an error if the recoveries in config rule out a shared position. The chain has size
// entries. A higher generation than theirs may still come.
func CheckSharedPosition(config *consortium.Config, size uint64, position Position) error {
	actual := GetSharedPosition(config, position.Index)
	if position == actual || position.Generation > GetSharedPosition(config, math.MaxUint64).Generation {
		return nil
	}
	lineages := Lineages{{}}
	for _, recovery := range config.Recoveries {
		start := GetSharedPosition(config, recovery.Index)
		lineages = append(lineages, Lineage{Generation: start.Generation, Start: start.Index})
	}
	return NewRecoveryLossError("position %s is not in the shared chain: since an offline recovery, that index belongs "+
		"to %s; %s", position, actual, lineages.describeCommonPosition("", size, position.Generation))
}

// NewRecoveryLossError returns the refusal of a name that an offline recovery has lost. It wraps ErrLost.
func NewRecoveryLossError(format string, values ...any) error {
	return recoveryLossError(fmt.Sprintf(format, values...))
}

type recoveryLossError string

func (e recoveryLossError) Error() string { return string(e) }

func (e recoveryLossError) Unwrap() error { return ErrLost }

// GetRecoveryID returns the consortium.Recovery.ID in a shared position, or 0 if its generation is a number.
func (p Position) GetRecoveryID() uint64 {
	if p.Generation <= consortium.MaxNumberedRecovery {
		return 0
	}
	return p.Generation
}

// IsShared reports whether the position is on the shared chain.
func (p Position) IsShared() bool { return p.Company == "" }

// String returns the text that ParsePosition reads.
func (p Position) String() string {
	text := append(make([]byte, 0, 64), p.Company...)
	if p.IsShared() {
		text = append(text, sharedChainName...)
	}
	if p.Generation == AnyGeneration {
		text = append(text, "."+anyGenerationName...)
	} else if p.Generation > 1 {
		text = strconv.AppendUint(append(text, '.'), p.Generation, 10)
	}
	return string(strconv.AppendUint(append(text, ':'), p.Index, 10))
}

// ParsePosition reads the text form of a position.
func ParsePosition(text string) (Position, error) {
	chain, indexText, _ := strings.Cut(text, ":")
	index, err := strconv.ParseUint(indexText, 10, 63)
	position := Position{Index: index}
	name, generationText, hasGeneration := strings.Cut(chain, ".")
	if err == nil && name != sharedChainName {
		position.Company, position.Generation = name, 1
		err = consortium.ValidateCompanyName(name)
	}
	if generationText == anyGenerationName && !position.IsShared() {
		position.Generation = AnyGeneration
	} else if err == nil && hasGeneration {
		position.Generation, err = strconv.ParseUint(generationText, 10, 63)
	}
	if err != nil || hasGeneration && position.Generation == 0 || position.IsShared() && position.Generation == 1 {
		return Position{}, fmt.Errorf("position %.80q is not of the form shared:N or <company>:N", text)
	}
	return position, nil
}

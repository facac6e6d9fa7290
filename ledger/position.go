package ledger

import (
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
			position.Generation = uint64(recoveryIndex) + 2
		}
	}
	return position
}

// IsShared reports whether the position is on the shared chain.
func (p Position) IsShared() bool { return p.Company == "" }

// String returns the text that ParsePosition reads.
func (p Position) String() string {
	chain := p.Company
	if p.IsShared() {
		chain = sharedChainName
	}
	if p.Generation == AnyGeneration {
		chain += "." + anyGenerationName
	} else if p.Generation > 1 {
		chain += "." + strconv.FormatUint(p.Generation, 10)
	}
	return chain + ":" + strconv.FormatUint(p.Index, 10)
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

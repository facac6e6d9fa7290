package consortium

import (
	"fmt"
	"regexp"
	"strconv"
)

// RestoreID names one restore of a company. Its low 16 bits are the generation of the company's log. The other 48 are
// random, so two restores of one backup differ, and nothing that contains the ID can precede the restore. They are 0 in
// FoundingRestoreID, and for a restore that only a generation names. The zero value stands for no ID.
type RestoreID uint64

// FoundingRestoreID is the ID of a company that was never restored.
const FoundingRestoreID RestoreID = 1

const (
	generationBitCount = 16
	// wildcardBits are the random bits of an ID of which only the generation is known.
	wildcardBits = 1<<(64-generationBitCount) - 1
)

var restoreIDPattern = regexp.MustCompile(`^([1-9]\d*)(?:-([[:xdigit:]]{12}))?$`)

// NewRestoreID returns the ID of a restore as generation. random is a uniformly random number.
func NewRestoreID(generation uint16, random uint64) RestoreID {
	return RestoreID((1+random%(wildcardBits-1))<<generationBitCount | uint64(generation))
}

// NewWildcardRestoreID returns an ID that Matches every restore as generation.
func NewWildcardRestoreID(generation uint16) RestoreID {
	return RestoreID(wildcardBits<<generationBitCount | uint64(generation))
}

// ParseRestoreID reads the result of String for an ID that is no wildcard.
func ParseRestoreID(text string) (RestoreID, error) {
	if match := restoreIDPattern.FindStringSubmatch(text); match != nil {
		generation, err := strconv.ParseUint(match[1], 10, generationBitCount)
		randomBits, _ := strconv.ParseUint("0"+match[2], 16, 64) // The pattern has checked it.
		if err == nil && randomBits != wildcardBits {
			return RestoreID(randomBits<<generationBitCount | generation), nil
		}
	}
	return 0, fmt.Errorf("restore id is %+.40q, expected a generation and 12 hexadecimal digits, as in 2-5f0c9a41d7e3",
		text)
}

// GetGeneration returns the generation of the company's log.
func (id RestoreID) GetGeneration() uint64 { return uint64(id) % (1 << generationBitCount) }

// IsRandom reports whether id is a result of NewRestoreID.
func (id RestoreID) IsRandom() bool { return id>>generationBitCount != 0 && !id.IsWildcard() }

// IsWildcard reports whether id is a result of NewWildcardRestoreID.
func (id RestoreID) IsWildcard() bool { return id>>generationBitCount == wildcardBits }

// Matches reports whether id and other can name the same restore. The zero value matches every ID.
func (id RestoreID) Matches(other RestoreID) bool {
	return id == other || id == 0 || other == 0 ||
		(id.IsWildcard() || other.IsWildcard()) && id.GetGeneration() == other.GetGeneration()
}

// String returns the generation, followed by the random bits unless they are 0.
func (id RestoreID) String() string {
	switch {
	case id.IsWildcard():
		return fmt.Sprintf("%d-*", id.GetGeneration())
	case id.IsRandom():
		return fmt.Sprintf("%d-%012x", id.GetGeneration(), uint64(id>>generationBitCount))
	}
	return strconv.FormatUint(id.GetGeneration(), 10)
}

// MarshalText implements encoding.TextMarshaler with String.
func (id RestoreID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler with ParseRestoreID.
func (id *RestoreID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseRestoreID(string(text))
	return err
}

func (c *Config) checkRestoreIDs() error {
	for _, member := range c.ListAllMembers() {
		if member.RestoreID != 0 && (c.Epoch == 0 || !c.HasRuleVersion(RuleVersion4)) {
			return fmt.Errorf("%s has a restore_id, which only governance under rule version 4 can set", member.Name)
		}
	}
	return nil
}

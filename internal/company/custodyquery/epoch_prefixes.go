package custodyquery

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

type companyEpoch struct {
	company string
	epoch   uint64
}

// epochPrefixes caches the prefixes of companies, because each earlier epoch's configuration must be read and parsed.
// The zero value is empty.
type epochPrefixes struct{ byKey map[companyEpoch][]string }

// hadPrefix reports whether company has the prefix of number in an epoch from firstEpoch through lastEpoch.
func (p *epochPrefixes) hadPrefix(
	getConfig func(epoch uint64) (*consortium.Config, error), company, number string, firstEpoch, lastEpoch uint64,
) (bool, error) {
	if p.byKey == nil {
		p.byKey = map[companyEpoch][]string{}
	}
	for key := (companyEpoch{company, firstEpoch}); key.epoch <= lastEpoch; key.epoch++ {
		prefixes, isCached := p.byKey[key]
		if !isCached {
			config, err := getConfig(key.epoch)
			if err != nil {
				return false, err
			}
			for prefix, owner := range custody.ListPrefixOwners(config) {
				if owner == company {
					prefixes = append(prefixes, prefix)
				}
			}
			p.byKey[key] = prefixes
		}
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(number, prefix) }) {
			return true, nil
		}
	}
	return false, nil
}

// isReservedSince reports whether the owner of the prefix of number in current is known to have had it ever since the
// entry at startIndex, which is in firstEpoch.
func (p *epochPrefixes) isReservedSince(
	getConfig func(epoch uint64) (*consortium.Config, error), current *consortium.Config, number string,
	firstEpoch, startIndex uint64,
) (isReserved bool, err error) {
	owner := custody.FindPrefixOwner(current, number)
	if row := current.GetParticipant(owner); row != nil {
		return row.Version <= startIndex, nil
	}
	isReserved = owner != ""
	for epoch := firstEpoch; isReserved && epoch <= current.Epoch; epoch++ {
		isReserved, err = p.hadPrefix(getConfig, owner, number, epoch, epoch)
	}
	return isReserved, err
}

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

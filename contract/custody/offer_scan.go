package custody

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// ContainsOffer reports whether isMatch accepts any stored offer or request, which may have expired. It reads no
// container unless hasVersion1Rows is set, because only rule version 1 stored an offer in its container's row.
func ContainsOffer(
	scan contract.ScanFunc, getContainer ContainerFunc, hasVersion1Rows bool, isMatch func(Offer) bool,
) (isFound bool, err error) {
	scanRows := func(prefix string, decode func(suffix []byte, row *codec.Reader) ([]Offer, error)) {
		if isFound || err != nil {
			return
		}
		scanErr := scan.ScanPrefix(prefix, "", func(suffix, value []byte) bool {
			var offers []Offer
			offers, err = decode(suffix, codec.NewReader(value[min(1, len(value)):]))
			isFound = err == nil && slices.ContainsFunc(offers, isMatch)
			return !isFound && err == nil
		})
		err = cmp.Or(scanErr, err)
	}
	scanRows(offerPrefix, func(_ []byte, row *codec.Reader) ([]Offer, error) {
		return []Offer{readOffer(row)}, row.Finish()
	})
	scanRows(requestsPrefix, func(_ []byte, row *codec.Reader) ([]Offer, error) {
		return codec.ReadList(row, row.Len(), readOffer), row.Finish()
	})
	if hasVersion1Rows {
		scanRows(offerListPrefix, func(suffix []byte, _ *codec.Reader) ([]Offer, error) {
			container, _, err := getContainer(string(suffix[slices.Index(suffix, 0)+1:]))
			return []Offer{container.Offer}, err
		})
	}
	return isFound, err
}

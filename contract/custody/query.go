package custody

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// MaxScannedRowCount limits the rows that one page of a filtered list
// examines. Such a page can be short, or empty, and still have a next page.
const MaxScannedRowCount = 200_000

// GetContainer returns the container with the normalised identifier number.
// found is also true for an annulled claim, whose Holder is empty.
func GetContainer(state contract.Reader, number string) (container Container, found bool, err error) {
	row, found := state.Get(appendContainerKey(make([]byte, 0, 1+len(number)), number))
	if !found {
		return Container{}, false, nil
	}
	container, err = copyContainer(number, row)
	return container, err == nil, err
}

// GetHolder returns the holder of the container with the normalised identifier
// number, or "" if it has none. Another contract's transaction can call it.
func GetHolder(host contract.Host, number string) string {
	container, _, err := GetContainer(host.GetSharedState(Name), number)
	assertDecoded(err)
	return container.Holder
}

func copyContainer(number string, row []byte) (Container, error) {
	container := Container{Number: number}
	err := decodeContainer(bytes.Clone(row), &container)
	return container, err
}

// DescribeUnknown explains that the normalised identifier number is not
// registered, and names the expected check digit if it is wrong.
func DescribeUnknown(number string) string {
	if hasNumberShape(number) && (len(number) < NumberLength || number[NumberLength-1] != ComputeCheckDigit(number)) {
		return fmt.Sprintf("%s is not registered, and its check digit is wrong or missing: expected %c", number, ComputeCheckDigit(number))
	}
	return number + " is not registered"
}

// HasAgreement reports whether receiver has a standing agreement to receive from giver.
func HasAgreement(state contract.Reader, config *consortium.Config, receiver, giver string) bool {
	return receiver != giver && config.FindMember(giver) >= 0 && isAgreementRecorded(state, config, receiver, giver)
}

// isAgreementRecorded is HasAgreement for a giver that need not be a member.
func isAgreementRecorded(state contract.Reader, config *consortium.Config, receiver, giver string) bool {
	member := config.GetMember(receiver)
	row, _ := state.Get(appendPairKey(nil, agreementPrefix, receiver, giver))
	return member != nil && resolveAgreement(row, member, giver)
}

// Page is one page of a list. Next is the after argument that continues it,
// and is empty on the last page.
type Page[Item any] struct {
	Items []Item
	Next  string
}

// listPage collects the rows under prefix that decode accepts.
func listPage[Item any](scan contract.ScanFunc, prefix, after string, limit int, decode func(suffix, row []byte) (Item, bool, error)) (Page[Item], error) {
	var page Page[Item]
	var decodeErr error
	var lastSuffix []byte
	limit, rowCount := contract.ClampPageSize(limit), 0
	err := scan.ScanPrefix(prefix, after, func(suffix, row []byte) bool {
		if len(page.Items) == limit || rowCount == MaxScannedRowCount {
			page.Next = string(lastSuffix)
			return false
		}
		lastSuffix, rowCount = append(lastSuffix[:0], suffix...), rowCount+1
		item, isMatch, err := decode(suffix, row)
		if decodeErr = err; isMatch && err == nil {
			page.Items = append(page.Items, item)
		}
		return err == nil
	})
	return page, cmp.Or(err, decodeErr)
}

// ListContainers returns the containers that holder has, or all if holder is
// empty, in the order of their numbers.
func ListContainers(scan contract.ScanFunc, holder, after string, limit int) (Page[Container], error) {
	return listPage(scan, containerPrefix, after, limit, func(number, row []byte) (Container, bool, error) {
		var aliased Container
		if err := decodeContainer(row, &aliased); err != nil || aliased.Holder == "" || (holder != "" && aliased.Holder != holder) {
			return Container{}, false, err
		}
		container, err := copyContainer(string(number), row)
		return container, true, err
	})
}

// ListOffers returns the containers whose offer to receiver is open at now, in
// Unix milliseconds. Each is as it was when offered.
func ListOffers(scan contract.ScanFunc, receiver string, now int64, after string, limit int) (Page[Container], error) {
	prefix := string(appendPairKey(nil, offerPrefix, receiver, ""))
	return listPage(scan, prefix, after, limit, func(number, row []byte) (Container, bool, error) {
		container, err := copyContainer(string(number), row)
		return container, container.Offer.IsOpen(now), err
	})
}

// ListCorrections returns the corrections, open at now, that company proposed
// or must answer. Page.Next is binary.
func ListCorrections(scan contract.ScanFunc, company string, now int64, after string, limit int) (Page[Correction], error) {
	return listPage(scan, correctionPrefix, after, limit, func(_, row []byte) (Correction, bool, error) {
		correction, err := decodeCorrection(row)
		return correction, now <= correction.Expiry && (correction.Proposer == company || correction.Counterparty == company), err
	})
}

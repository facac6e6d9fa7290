package dcsa

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/ledger"
)

// cursorVersionPrefix starts each cursor. Change it whenever the feed starts to retract events that it has listed,
// because an earlier cursor can be past those retractions.
const cursorVersionPrefix = "v2-"

// cursor is where a page ends.
type cursor struct {
	// last is the last shared entry whose changes were all examined.
	last ledger.Position
	// changeCount is the number of the next entry's changes that were examined.
	changeCount int
	// required, unless zero, is the last entry after last on which the pages so far depend. An event that it withdraws
	// or corrects was left out, so the cursor is invalid if a recovery loses that entry.
	required ledger.Position
	// isUnversioned reports that the decoded text lacked cursorVersionPrefix.
	isUnversioned bool
}

func (c *cursor) getMinimumPosition() ledger.Position { return cmp.Or(c.required, c.last) }

// encodeCursor encodes the index, the count and, if needed, the generation and required, with full stops between.
func encodeCursor(c cursor) string {
	data := fmt.Appendf(nil, "%d.%d", c.last.Index, c.changeCount)
	if c.required.Index != 0 {
		data = fmt.Appendf(data, ".%d.%d.%d", c.last.Generation, c.required.Index, c.required.Generation)
	} else if c.last.Generation != 0 {
		data = fmt.Appendf(data, ".%d", c.last.Generation)
	}
	return cursorVersionPrefix + base64.RawURLEncoding.EncodeToString(data)
}

func decodeCursor(text string) (cursor, error) {
	encoded, hasVersion := strings.CutPrefix(text, cursorVersionPrefix)
	decoded := cursor{isUnversioned: !hasVersion}
	// The comparison below reports a failure of either step.
	data, _ := base64.RawURLEncoding.DecodeString(encoded)
	_, _ = fmt.Sscanf(string(data), "%d.%d.%d.%d.%d", &decoded.last.Index, &decoded.changeCount, &decoded.last.Generation,
		&decoded.required.Index, &decoded.required.Generation)
	if encodeCursor(decoded) != cursorVersionPrefix+encoded || decoded.getMinimumPosition().Index > math.MaxInt64 ||
		decoded.getMinimumPosition().Index < decoded.last.Index {
		return cursor{}, fmt.Errorf("%.40q is not the cursor of an earlier page", text)
	}
	return decoded, nil
}

// checkVersion refuses an unversioned cursor that can be past retractions which its poller never received. Every
// program that can run rule version 3 has reported all of them.
func (c *cursor) checkVersion(source *custodyquery.Source) error {
	if !c.isUnversioned || c.last.Index == 0 {
		return nil
	}
	config, err := source.GetConfig(c.last.Index)
	if err != nil || config.HasRuleVersion(consortium.RuleVersion3) {
		return err
	}
	return status.Error(codes.InvalidArgument, "cursor: it can be from release 0.2.0, which did not retract annulled "+
		"and reversed events; discard your copy of the events, and list the feed again without a cursor")
}

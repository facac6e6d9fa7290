package participant

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/ledger"
)

// A demoted voter may be the only source of an epoch in which it voted. So its link accepts the companies that are
// still in such an epoch, and its agent serves them as it would a former member.

// linkCallerSuffix marks a peer of a participant's agent that is connected through the link. The same company is also a
// relay, which would drop the responses. No company name contains the suffix.
const linkCallerSuffix = "/link"

// linkCallerHandler appends linkCallerSuffix to each company.
type linkCallerHandler struct{ agent transport.LinkHandler }

func (h linkCallerHandler) HandleConnect(company string) {
	h.agent.HandleConnect(company + linkCallerSuffix)
}

func (h linkCallerHandler) HandleDisconnect(company string) {
	h.agent.HandleDisconnect(company + linkCallerSuffix)
}

func (h linkCallerHandler) HandleMessage(company string, class link.Class, frame []byte) {
	h.agent.HandleMessage(company+linkCallerSuffix, class, frame)
}

// listLinkCallers returns the voters that the link of the participant called company accepts. It dials none of them.
func listLinkCallers(config *consortium.Config, company string, voters []consortium.Member) []consortium.Member {
	if !config.HasFormerMember(company) {
		return nil
	}
	callers := slices.Clone(voters)
	for index := range callers {
		callers[index].Addresses = nil
	}
	return callers
}

// GetLinkStatus implements agent.Options.GetLinkStatus.
func (r *Router) GetLinkStatus(peer string) link.Status {
	return r.Link.GetStatus(strings.TrimSuffix(peer, linkCallerSuffix))
}

// FindServedCheckpoint implements agent.Options.FindLastCheckpoint. A link caller is served up to the end of this
// company's last epoch, or of its own if that is earlier.
func (r *Router) FindServedCheckpoint(peer string) (last ledger.Checkpoint, found bool) {
	company, isCaller := strings.CutSuffix(peer, linkCallerSuffix)
	last, found = r.FindLastCheckpoint(company)
	if !isCaller || !found && !r.Service.GetConfig().IsVoter(company) {
		return last, found
	}
	if own, hasVoted := r.FindLastCheckpoint(r.Company); !hasVoted || !found || own.Epoch < last.Epoch {
		return own, hasVoted
	}
	return last, true
}

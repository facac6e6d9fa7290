package bft

// Resend implements global.Engine.
func (e *Engine) Resend(to int) {
	if to < 0 || to >= len(e.members) || to == e.self {
		return
	}
	// The member may have restarted, so its requests are honored again.
	e.members[to].lastResend = ResendRequest{}
	e.resendMessages(to)
	e.advanceViewChange()
}

// resendMessages sends in the order in which the receiver can use the messages.
func (e *Engine) resendMessages(to int) {
	if !e.isVoter() {
		return
	}
	if nextView := e.members[e.self].nextView; nextView > 0 {
		e.sendMessage(to, Complaint{NextView: nextView})
	}
	if e.selection == nil && to == e.GetProposer(e.view) {
		e.sendMessage(to, e.viewChange)
	}
	if e.newView != nil {
		e.sendData(to, e.newView)
	}
	if entry := e.endorsements.getEntry(e.self); entry != nil {
		e.sendMessage(to, entry.Vote)
	}
	for _, slot := range e.listSlots() {
		if slot.number <= e.certified.Slot || !slot.hasVoted {
			continue
		}
		e.sendVote(to, slot)
		if entry := slot.Commits.getEntry(e.self); entry != nil {
			e.sendMessage(to, entry.Vote)
		}
	}
}

// receiveResendRequest honors one request for each view and for each window of
// slots that this engine has itself passed, which bounds the amplification. An
// honest member asks no more often: it drops only what is a window ahead.
func (e *Engine) receiveResendRequest(from int, request ResendRequest) {
	last := &e.members[from].lastResend
	view, slot := min(request.View, e.view), min(request.CertifiedSlot, e.certified.Slot)
	switch {
	case view > last.View:
		last.View = view
	case slot >= last.CertifiedSlot+e.window:
		last.CertifiedSlot = slot
	default:
		return
	}
	e.resendMessages(from)
}

func (e *Engine) requestDroppedViews() {
	for index := range e.members {
		if member := &e.members[index]; member.hasDroppedView {
			member.hasDroppedView = false
			e.sendMessage(index, ResendRequest{View: e.view})
		}
	}
}

func (e *Engine) requestDroppedSlots() {
	for index := range e.members {
		if member := &e.members[index]; member.droppedSlot != 0 && member.droppedSlot <= e.getWindowEnd() {
			member.droppedSlot = 0
			e.sendMessage(index, ResendRequest{CertifiedSlot: e.certified.Slot})
		}
	}
}

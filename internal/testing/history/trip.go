package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	tripMoveCount = 6
	// moveGap is the time between two moves of a trip, and timeError that by which a wrong report is late.
	moveGap   = 48 * time.Hour
	timeError = 3 * time.Hour
)

// trip reports the moves of one container, one request at a time, as each of its companies.
type trip struct {
	*worker
	container string
	startTime time.Time
	// lastPosition is that of its latest entry.
	lastPosition string
}

// stepTrip reports a new container's moves in a random order, some of them twice or wrongly, and asks who had it.
func (w *worker) stepTrip(ctx context.Context) {
	t := &trip{
		worker: w, container: fmt.Sprintf("%dT%s", w.tokenCount.Add(1), w.runID),
		startTime: time.Now().Add(-(tripMoveCount + 2) * moveGap),
	}
	moves, holder := t.drawMoves()
	t.send(ctx, Operation{Company: w.company, Kind: KindRegister, EventTime: t.startTime.UnixMilli()})
	var waiting []Operation
	for _, index := range w.random.Perm(len(moves)) {
		waiting = append(waiting, moves[index])
		waiting = slices.DeleteFunc(waiting, func(move Operation) bool { return t.reportMove(ctx, move) })
		t.readHolder(ctx)
	}
	falseMove := t.drawMove(holder, tripMoveCount+1)
	if position := t.sendWithAnswer(ctx, falseMove, falseMove.Receiver); position != "" {
		t.readHolder(ctx)
		withdrawal := Operation{Company: falseMove.Company, Kind: KindRetract, Reference: position}
		if falseMove.Kind != KindMovement {
			withdrawal.Kind, withdrawal.Reverse = KindCorrect, true
		}
		t.sendWithAnswer(ctx, withdrawal, falseMove.Receiver)
	}
	for range tripMoveCount {
		t.readHolder(ctx)
	}
}

// drawMoves returns the true moves in order, and the holder after them.
func (t *trip) drawMoves() (moves []Operation, holder string) {
	holder = t.company
	for index := range tripMoveCount {
		move := t.drawMove(holder, index+1)
		moves, holder = append(moves, move), move.Company
		if move.Kind == KindHandoff {
			holder = move.Receiver
		}
	}
	return moves, holder
}

func (t *trip) drawMove(holder string, gapCount int) Operation {
	move := Operation{
		Company: holder, Kind: KindHandoff, Receiver: drawItem(t.random, t.companies),
		EventTime: t.startTime.Add(time.Duration(gapCount) * moveGap).UnixMilli(),
	}
	if move.Receiver == holder {
		move.Kind, move.Receiver = KindMovement, ""
		move.OutsideParty = fmt.Sprint("trucker", gapCount)
	} else if t.random.IntN(2) == 0 {
		move.Kind = KindReceive
		move.Company, move.Receiver = move.Receiver, holder
	}
	return move
}

// reportMove reports whether move has entered the history.
func (t *trip) reportMove(ctx context.Context, move Operation) bool {
	sent, isWrong := move, t.random.IntN(3) == 0
	if isWrong {
		sent.EventTime += timeError.Milliseconds()
		sent.OutsideParty = "wrong"
	}
	switch position := t.sendWithAnswer(ctx, sent, move.Receiver); {
	case position == "":
		return false
	case isWrong:
		correction := move
		correction.Kind, correction.Reference = KindCorrect, position
		t.sendWithAnswer(ctx, correction, move.Receiver)
	case move.Kind != KindMovement && t.random.IntN(3) == 0:
		t.send(ctx, move)
	}
	return true
}

// sendWithAnswer sends report, and the consent of otherParty if it awaits that. It returns the position of the entry
// with which it took effect, or "".
func (t *trip) sendWithAnswer(ctx context.Context, report Operation, otherParty string) string {
	last := t.send(ctx, report)
	switch last.action {
	case "offered", "requested":
		last = t.send(ctx,
			Operation{Company: otherParty, Kind: KindAccept, Receiver: report.Company, Reference: last.Position})
	case "correction_proposed":
		last = t.send(ctx, Operation{Company: otherParty, Kind: KindConfirmCorrection, Reference: last.Position})
	}
	if last.Status != StatusOK {
		return ""
	}
	return last.Position
}

// send writes as write.Company, once that has the trip's entries.
func (t *trip) send(ctx context.Context, write Operation) Operation {
	sender := &worker{recorder: t.recorder, company: write.Company, random: t.random, retriesRefusals: true}
	read := Operation{Kind: KindGetEntry, Key: t.lastPosition}
	for t.lastPosition != "" && t.callNode(ctx, sender.drawEndpoint(), read).Status != StatusOK {
		if !timing.Sleep(ctx, meanThinkTime) {
			return Operation{}
		}
	}
	write.Key, write.readers = t.container, t.companies
	answer := sender.write(ctx, write)
	if answer.Status.isFinal() {
		t.lastPosition = answer.Position
	}
	return answer
}

func (t *trip) readHolder(ctx context.Context) {
	eventTime := t.startTime.Add(time.Duration(t.random.Int64N(int64(time.Since(t.startTime)))))
	t.perform(ctx, drawItem(t.random, t.nodeSets[drawItem(t.random, t.companies)].listEndpoints()),
		Operation{Kind: KindGetHolder, Key: t.container, EventTime: eventTime.UnixMilli(), Reference: t.lastPosition})
}

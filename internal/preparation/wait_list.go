package preparation

import "sync"

// waitList holds the parked turns that wait for one kind of step. One goroutine runs that step for all of them, and
// exists only while there are any. The zero value is ready, and it is safe for concurrent use.
type waitList struct {
	mutex     sync.Mutex
	turns     []*turn
	isRunning bool
}

// addTurn makes a later call of runStep get parked. wait, unless nil, precedes each such call. All calls for one list
// have the same functions.
func (l *waitList) addTurn(parked *turn, wait func(), runStep func(parked []*turn)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.turns = append(l.turns, parked); !l.isRunning {
		l.isRunning = true
		go l.runSteps(wait, runStep)
	}
}

func (l *waitList) runSteps(wait func(), runStep func([]*turn)) {
	for isRunning := true; isRunning; {
		if wait != nil {
			wait()
		}
		l.mutex.Lock()
		turns := l.turns
		l.turns = nil
		l.mutex.Unlock()

		runStep(turns)

		l.mutex.Lock()
		isRunning = len(l.turns) > 0
		l.isRunning = isRunning
		l.mutex.Unlock()
	}
}

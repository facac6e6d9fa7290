// Package logoutput writes log lines in the background, so that a slow, full or closed output delays no caller.
package logoutput

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxQueuedBytes limits the lines that wait for the output. Further ones are dropped.
	maxQueuedBytes = 4 << 20
	// flushTimeout limits how long a blocked output delays the end of the process.
	flushTimeout = 2 * time.Second
)

// Stderr is the process's standard error. A write to a closed pipe ends the process unless it ignores SIGPIPE.
var Stderr = New(os.Stderr)

// Writer queues lines for an output. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
	// droppedCount counts the lines that were dropped or failed, and reportedCount those that the output knows of.
	droppedCount, reportedCount uint64
	// idle is nil unless a goroutine writes the queue. That goroutine closes it.
	idle chan struct{}
}

// New returns a Writer to output.
func New(output io.Writer) *Writer { return &Writer{output: output} }

// Write queues one line, or drops it. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.queue, w.queuedBytes = append(w.queue, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.idle == nil {
		w.idle = make(chan struct{})
		go w.writeQueue()
	}
	return len(line), nil
}

func (w *Writer) writeQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		line := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		w.mutex.Unlock()
		_, err := w.output.Write(line)
		w.mutex.Lock()
		if w.queuedBytes -= len(line); err != nil {
			w.droppedCount++
		} else if len(w.queue) == 0 && w.reportedCount < w.droppedCount {
			w.queueDropNotice()
		}
	}
	close(w.idle)
	w.idle = nil
}

func (w *Writer) queueDropNotice() {
	var line bytes.Buffer
	slog.New(slog.NewJSONHandler(&line, nil)).Error("log lines were dropped, because the output was blocked or failed",
		"dropped_count", w.droppedCount-w.reportedCount)
	w.queue, w.queuedBytes, w.reportedCount = append(w.queue, line.Bytes()), w.queuedBytes+line.Len(), w.droppedCount
}

// GetDroppedCount returns the number of lines that have not reached the output, and never will.
func (w *Writer) GetDroppedCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

// Flush waits until the queue is written, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	idle := w.idle
	w.mutex.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(flushTimeout):
		}
	}
}

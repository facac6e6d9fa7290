// Package accesslog records who has called what, as JSON lines. No call waits for a write of the log.
package accesslog

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	flushDelay = 100 * time.Millisecond
	// maxQueuedBytes limits the entries that wait for a slow disk. Each counts as its text and entryOverheadBytes.
	maxQueuedBytes = 64 << 20
	// entryOverheadBytes is the memory of an Entry without its text.
	entryOverheadBytes = 160
	writeBytes         = 256 << 10
	// maxRefusalRate limits the refusals a second in the node's log, since anybody can cause one.
	maxRefusalRate = 100
	// recurrenceInterval is the minimum time between similar recurring entries in the node's log.
	recurrenceInterval = time.Minute
)

// Entry is a call, or one transaction of a write. It must hold no value and no token.
type Entry struct {
	// Subject names the credential. It is empty if that is unknown.
	Subject, RemoteAddress       string
	Operation, Resource, Outcome string
	RequestID                    string
	// IsRefusal means that the credential was refused. It and IsAdministrative also put the entry in the node's log.
	IsRefusal, IsAdministrative bool
	// IsRecurring limits the node's log to one entry in recurrenceInterval with this subject, operation and outcome.
	// The number of such subjects must be bounded.
	IsRecurring bool

	time time.Time
}

type recurrenceKey struct{ subject, operation, outcome string }

// Log queues entries, and writes them in the background. A nil *Log discards them.
type Log struct {
	nodeLogger *slog.Logger
	file       io.WriteCloser

	queueMutex                sync.Mutex
	queue                     []Entry
	queuedBytes, droppedCount int

	// flushMutex guards the other fields.
	flushMutex     sync.Mutex
	spareQueue     []Entry
	lines          bytes.Buffer
	lineHandler    slog.Handler
	refusalLimiter *rate.Limiter
	errorLimiter   rate.Sometimes
	// recurrenceTimes holds when the node's log last took a recurring entry.
	recurrenceTimes map[recurrenceKey]time.Time
}

// New returns a Log that writes every entry to file, unless that is nil, and the notable ones to nodeLogger.
func New(file io.WriteCloser, nodeLogger *slog.Logger) *Log {
	log := &Log{
		nodeLogger: nodeLogger, file: file, refusalLimiter: rate.NewLimiter(maxRefusalRate, maxRefusalRate),
		errorLimiter: rate.Sometimes{Interval: time.Minute}, recurrenceTimes: map[recurrenceKey]time.Time{},
	}
	log.lineHandler = slog.NewJSONHandler(&log.lines, nil)
	return log
}

// HasFile reports whether every entry is written.
func (l *Log) HasFile() bool { return l != nil && l.file != nil }

// AddEntries queues entries with the present time. It never blocks.
func (l *Log) AddEntries(entries ...Entry) {
	if l == nil || len(entries) == 0 {
		return
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if len(l.queue) == 0 {
		time.AfterFunc(flushDelay, l.flushEntries)
	}
	now := time.Now()
	for _, entry := range entries {
		if l.queuedBytes >= maxQueuedBytes {
			l.droppedCount++
			continue
		}
		entry.time = now
		l.queue = append(l.queue, entry)
		l.queuedBytes += entryOverheadBytes + len(entry.Resource) + len(entry.RequestID)
	}
}

func (l *Log) flushEntries() {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	l.queueMutex.Lock()
	entries, droppedCount, omittedCount := l.queue, l.droppedCount, 0
	l.queue, l.queuedBytes, l.droppedCount = l.spareQueue, 0, 0
	l.queueMutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if l.file != nil {
			entry.writeTo(l.lineHandler)
			l.writeLines(writeBytes)
		}
		switch entry.RequestID = ""; {
		case entry.IsRefusal && !l.refusalLimiter.Allow():
			omittedCount++
		case entry.IsRecurring && !l.allowRecurrence(entry):
		case entry.IsAdministrative:
			entry.writeTo(l.nodeLogger.Handler())
		case entry.IsRefusal:
			entry.Resource = "" // The node's log must hold no record key.
			entry.writeTo(l.nodeLogger.Handler())
		}
	}
	if omittedCount > 0 {
		l.nodeLogger.Warn("further refused calls are omitted from this log", "omitted_count", omittedCount)
	}
	if droppedCount > 0 {
		slog.New(slog.NewMultiHandler(l.nodeLogger.Handler(), l.lineHandler)).Error(
			"the access log has dropped entries, because it is written too slowly", "dropped_count", droppedCount)
	}
	l.writeLines(1)
	clear(entries)
	l.spareQueue = entries[:0]
}

func (l *Log) allowRecurrence(entry *Entry) bool {
	key := recurrenceKey{entry.Subject, entry.Operation, entry.Outcome}
	if entry.time.Sub(l.recurrenceTimes[key]) < recurrenceInterval {
		return false
	}
	l.recurrenceTimes[key] = entry.time
	return true
}

// writeLines empties lines if it has at least minBytes.
func (l *Log) writeLines(minBytes int) {
	if l.lines.Len() < minBytes {
		return
	}
	defer l.lines.Reset()
	if l.file == nil {
		return
	}
	if _, err := l.file.Write(l.lines.Bytes()); err != nil {
		l.errorLimiter.Do(func() { l.nodeLogger.Error("the access log cannot be written, and loses entries", "error", err) })
	}
}

// writeTo ignores the level of handler.
func (e *Entry) writeTo(handler slog.Handler) {
	record := slog.NewRecord(e.time, slog.LevelInfo, "access", 0)
	record.AddAttrs(slog.String("subject", e.Subject), slog.String("remote_address", e.RemoteAddress),
		slog.String("operation", e.Operation), slog.String("resource", e.Resource), slog.String("outcome", e.Outcome))
	if e.RequestID != "" {
		record.AddAttrs(slog.String("request_id", e.RequestID))
	}
	_ = handler.Handle(context.Background(), record) // A failure of the node's log cannot be reported anywhere.
}

// Close writes the queued entries.
func (l *Log) Close() error {
	if l == nil {
		return nil
	}
	if l.flushEntries(); l.file == nil {
		return nil
	}
	return l.file.Close()
}

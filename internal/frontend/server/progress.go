package server

import (
	"maps"
	"net/http"
	"sync"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// progressInterval is the longest silence of a connection during a call. Proxies usually allow about a minute.
const progressInterval = 15 * time.Second

// sendProgress sends 100 Continue at each progressInterval until handler responds, if an HTTP/1.1 request asks for it.
// Some clients fail on an informational response that they do not expect. HTTP/2 has pings instead.
func sendProgress(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 1 || request.ProtoMinor == 0 || request.Header.Get(nerovav1.ProgressHeader) != "true" {
			handler.ServeHTTP(writer, request)
			return
		}
		wrapped := &progressWriter{ResponseWriter: writer, header: writer.Header().Clone()}
		wrapped.mutex.Lock()
		wrapped.timer = time.AfterFunc(progressInterval, wrapped.writeProgress)
		wrapped.mutex.Unlock()
		defer wrapped.endProgress()
		handler.ServeHTTP(wrapped, request)
	})
}

// progressWriter gives the handler a header of its own until the response starts, because net/http reads the
// response's header for each informational one.
type progressWriter struct {
	http.ResponseWriter
	header http.Header

	mutex sync.Mutex
	// timer is nil once the response has started.
	timer *time.Timer
}

func (w *progressWriter) writeProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.ResponseWriter.WriteHeader(http.StatusContinue)
		w.timer.Reset(progressInterval)
	}
}

func (w *progressWriter) endProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		clear(w.ResponseWriter.Header())
		maps.Copy(w.ResponseWriter.Header(), w.header)
		w.timer, w.header = nil, w.ResponseWriter.Header()
	}
}

func (w *progressWriter) Header() http.Header { return w.header }

func (w *progressWriter) WriteHeader(statusCode int) {
	w.endProgress()
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.endProgress()
	return w.ResponseWriter.Write(data)
}

// FlushError and Unwrap serve http.ResponseController.
func (w *progressWriter) FlushError() error {
	w.endProgress()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

package h3

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quic-go/qpack"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/server"
)

// smallBody is how much of an answer is kept back, so that a short one is one packet.
const smallBody = 4 << 10

// response is an http.ResponseWriter.
type response struct {
	conn     *conn
	stream   *server.Stream
	protocol string // of an extended CONNECT
	header   http.Header
	pending  []byte
	err      error

	begun, bodiless, upgraded bool
}

func (w *response) Header() http.Header { return w.header }

// WriteHeader leaves out informational answers.
func (w *response) WriteHeader(status int) {
	if w.begun || status < http.StatusOK {
		return
	}
	w.begun, w.bodiless = true, w.bodiless || status == http.StatusNoContent || status == http.StatusNotModified
	if _, dated := w.header["Date"]; !dated && !w.upgraded {
		w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	var block bytes.Buffer // to which no write fails
	encoder := qpack.NewEncoder(&block)
	_ = encoder.WriteField(qpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range w.header {
		if name = strings.ToLower(name); !slices.Contains(connectionFields, name) {
			for _, value := range values {
				_ = encoder.WriteField(qpack.HeaderField{Name: name, Value: value})
			}
		}
	}
	w.pending = appendFrame(nil, headersFrame, block.Bytes())
}

// beginData reports whether size bytes of the body are to follow.
func (w *response) beginData(size int) bool {
	if w.WriteHeader(http.StatusOK); w.bodiless || size == 0 || w.err != nil {
		return false
	}
	w.pending = packet.Append(w.pending, dataFrame, int64(size))
	return true
}

func (w *response) Write(p []byte) (int, error) {
	if w.beginData(len(p)) {
		kept := min(len(p), smallBody)
		if w.pending = append(w.pending, p[:kept]...); len(w.pending) >= smallBody && w.FlushError() == nil {
			_, w.err = w.stream.Write(p[kept:])
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

// WriteShared writes parts of the body without copying them, so they must never change.
func (w *response) WriteShared(parts [][]byte) error {
	frames, size := make([]media.Frame, len(parts)), 0
	for i, part := range parts {
		frames[i], size = part, size+len(part)
	}
	if w.beginData(size) {
		return w.send(frames, false)
	}
	return nil
}

func (w *response) send(frames []media.Frame, fin bool) error {
	if w.WriteHeader(http.StatusOK); w.err == nil {
		w.err = w.stream.WriteFrames(w.pending, frames, fin)
	}
	w.pending = w.pending[:0]
	return w.err
}

// FlushError and SetWriteDeadline are for an http.ResponseController.
func (w *response) FlushError() error                  { return w.send(nil, false) }
func (w *response) SetWriteDeadline(t time.Time) error { return w.stream.SetWriteDeadline(t) }

func (w *response) finish() {
	if w.send(nil, true) != nil {
		w.stream.Abort(internalError)
	} else {
		w.stream.StopWith(noError)
	}
}

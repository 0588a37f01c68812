package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/notice"
	"github.com/hitless/hitless/internal/transport"
)

// Refuse ends both sides of a request's stream.
func Refuse(s transport.Stream, code lite.Code) {
	s.Reset(transport.Code(code))
	s.Stop(transport.Code(code))
}

// request is the send.Request of a moq-lite subscribe stream.
type request struct {
	viewer *Viewer
	stream transport.Stream
	id     uint64
	leave  func(freeAt time.Time) // gives its token's seat back
	track  *fanout.Track
}

func (r *request) AddFootprint(l *footprint.List) { l.Add(&r.viewer.anyMadeUp, &r.viewer.Version) }

func (r *request) AppendHeader(b []byte, seq media.Seq) []byte {
	return lite.GroupHeader{Subscription: r.id, Seq: seq}.Append(b)
}

func (r *request) Encode(frames []media.Frame) []media.Frame {
	if r.viewer.hasOwnTimescale(r.track.Key) {
		return fanout.Rescale(frames, r.track.Look().Info.Timescale, ownTimescale(r.track.Key))
	}
	if r.viewer.Version >= lite.V05 {
		return frames
	}
	legacy := make([]media.Frame, len(frames))
	for i, f := range frames {
		legacy[i] = lite.FrameBytes(f, r.viewer.Version)
	}
	return legacy
}

func (r *request) Reply(m lite.Reply) error {
	// A lite-04 client of the stock library reads no reply after the first, and would miss the FIN behind one.
	if m.Kind == lite.ReplyDrop && r.viewer.Version < lite.V05 {
		return nil
	}
	b := m.Append(nil, r.viewer.Version)
	if len(b) == 0 {
		return nil
	}
	_ = r.stream.SetWriteDeadline(time.Now().Add(notice.Patience))
	_, err := r.stream.Write(b)
	return err
}

func (r *request) Finish()                { _ = r.stream.Close() }
func (r *request) Reset(code lite.Code)   { Refuse(r.stream, code) }
func (r *request) Lacks(held fanout.Hold) { r.viewer.hub.directory.noteLack(r.viewer, held) }
func (r *request) Renew(channel string)   { r.viewer.hub.directory.renew(r.viewer, channel) }

// Waited gives back the tokens of the request and of its question for the track's info. Otherwise
// a viewer of many tracks would use up its requests in an outage, and be slow to get them back.
func (r *request) Waited() { r.viewer.pace.ReserveN(time.Now(), -2) }

func (r *request) Done(code lite.Code) {
	r.leave(r.viewer.remove(r.id, code))
	r.viewer.end(r.stream, code)
	// A library leaves when it is refused. A stock client stays and asks again, and a crowd of them would keep movers out.
	if v := r.viewer; code == lite.CodeOverloaded && !v.peer.Admitted() && !v.notices.Taken() && v.hub.UsesMoversMemory() {
		transport.AccountOf(v.Session).GiveWayIfUnused()
	}
}

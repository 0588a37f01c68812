package viewer

import (
	"cmp"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// heardEvery is longer than a publisher leaves between probes.
	heardEvery = 300 * time.Millisecond
	// A source that is told of a cut dials all its other relays. So many are told of a doubtful one.
	doubtsPerSecond, doubtBurst = 200, 100
	// And so many, once one of them has found the other side.
	provenPerSecond, provenBurst = 1000, 200
)

// side is a relay's part of the mesh.
type side struct {
	name     string
	cutOff   bool
	doubtful bool
}

// ownSide returns the relay's side, which counts no relay while it has only just started.
func (h *Hub) ownSide() *side { return cmp.Or(h.side.Load(), &side{name: "0-0"}) }

// SetSide names the part of the mesh that the relay reaches, and says whether it is cut off from another.
// Sources are told, so that they publish there too.
func (h *Hub) SetSide(name string, cutOff bool) { h.side.Store(&side{name: name, cutOff: cutOff}) }

// SetDoubtfulSide is SetSide for a cut that is more likely a crash. Sources are told a few at a time, since a
// rush of handshakes would cost groups to viewers whom the crash did not touch.
func (h *Hub) SetDoubtfulSide(name string) {
	h.side.Store(&side{name: name, cutOff: true, doubtful: true})
}

// sourceAdvice returns the code and the text for the answer to a probe.
func (v *Viewer) sourceAdvice(standing lite.Standing) (code lite.Code, text string) {
	v.spoke.Store(int64(time.Since(v.hub.started)))
	if !v.Grant.Publishes() {
		return 0, ""
	}
	s := v.hub.ownSide()
	// A new name has a source ask its other relays again, so that takes a new turn.
	last := v.toldOfCut.Swap(nil)
	told := last != nil && last.name == s.name
	if told && standing == lite.Spanning {
		v.hub.provenCut.Store(s)
	}
	if s.cutOff && (!s.doubtful || told || v.hub.takeTurn(s)) {
		v.toldOfCut.Store(s)
		code = lite.CodeCutOff
	}
	return code, s.name
}

// takeTurn reports whether one more source may be told of a doubtful cut.
func (h *Hub) takeTurn(s *side) bool {
	if proven := h.provenCut.Load(); proven != nil && proven.name == s.name {
		return h.proofs.Allow()
	}
	return h.doubts.Allow()
}

// Heard says that a frame has come from the session. A publisher whose probes wait behind its media is told.
func (v *Viewer) Heard() {
	now, last := int64(time.Since(v.hub.started)), v.spoke.Load()
	if now-last >= int64(heardEvery) && v.spoke.CompareAndSwap(last, now) {
		v.notify(&lite.Notice{Kind: lite.NoticeHeard}, time.Time{}, time.Time{})
	}
}

// TellWhether sends a publisher a notice that says yes or no.
func (v *Viewer) TellWhether(kind lite.NoticeKind, path string, yes bool) {
	n := lite.Notice{Kind: kind, Path: path}
	if yes {
		n.Frames = 1
	}
	v.notify(&n, time.Time{}, time.Time{})
}

// TellPartner tells a publisher how the other sources number their video, unless that is the same as last. It returns the notice.
func (v *Viewer) TellPartner(path string, others port.Numbering, present bool, last lite.Notice) lite.Notice {
	n := lite.Notice{Kind: lite.NoticePartner, Path: path, Seq: others.Highest.Seq, Age: others.Highest.Timestamp}
	s := v.hub.ownSide()
	if seesAll := !s.cutOff && !strings.HasPrefix(s.name, "0-"); others.Highest != (media.Mark{}) || seesAll && !others.Unmarked {
		n.Frames = lite.PartnerCurrent
	}
	if present {
		n.Frames |= lite.PartnerPresent
	}
	if sent := n; n != last {
		v.notify(&sent, time.Time{}, time.Time{})
	}
	return n
}

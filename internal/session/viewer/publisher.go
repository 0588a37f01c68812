package viewer

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

const (
	// heardEvery is longer than a publisher leaves between probes.
	heardEvery = 300 * time.Millisecond
	// A source that is told of a cut dials all its other relays. So many are told of a doubtful one.
	doubtsPerSecond, doubtBurst = 200, 100
)

// side is a relay's part of the mesh.
type side struct {
	name     string
	cutOff   bool
	doubtful bool
}

// SetSide names the part of the mesh that the relay reaches, and says whether it is cut off from another.
// Sources are told, so that they publish there too.
func (h *Hub) SetSide(name string, cutOff bool) { h.side.Store(&side{name: name, cutOff: cutOff}) }

// SetDoubtfulSide is SetSide for a cut that is more likely a crash. Sources are told a few at a time, since a
// rush of handshakes would cost groups to viewers whom the crash did not touch.
func (h *Hub) SetDoubtfulSide(name string) {
	h.side.Store(&side{name: name, cutOff: true, doubtful: true})
}

// sourceAdvice returns the code and the text for the answer to a probe.
func (v *Viewer) sourceAdvice() (code lite.Code, text string) {
	v.spoke.Store(int64(time.Since(v.hub.started)))
	if !v.Grant.Publishes() {
		return 0, ""
	}
	s := cmp.Or(v.hub.side.Load(), &side{name: "0-0"}) // it has only just started
	// A new name has a source ask its other relays again, so that takes a new turn.
	last := v.toldOfCut.Swap(nil)
	if s.cutOff && (!s.doubtful || last != nil && last.name == s.name || v.hub.doubts.Allow()) {
		v.toldOfCut.Store(s)
		code = lite.CodeCutOff
	}
	return code, s.name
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

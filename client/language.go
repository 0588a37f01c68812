package client

import "github.com/hitless/hitless/internal/format/catalog"

// language is the language and role that a subscription to sound began with.
// Its track's name may stand for another at the next relay, or at the same one after a restart.
type language struct {
	label   catalog.Label
	known   bool
	headers catalog.Headers
}

func (l *language) of(f *flight) (catalog.Label, bool) {
	if len(f.frames) == 0 {
		return catalog.Label{}, false
	}
	return l.headers.Label(f.frames[0].Payload)
}

// keep notes a group that is being delivered.
func (l *language) keep(f *flight) {
	if label, stated := l.of(f); stated && (!l.known || l.label.Language == "") {
		l.label, l.known = label, true
	}
}

func (l *language) refuses(f *flight) bool {
	if !l.known {
		return false
	}
	label, stated := l.of(f)
	return stated && !label.Fits(l.label)
}

// insist replaces a request with one that names the subscription's language, and reports false if it is such a one already.
// No request does so at first, since that keeps it from sharing a track with other viewers.
func (r *request) insist() bool {
	s := r.sub
	if r.track != s.track {
		return false
	}
	r.close()
	s.subscribe(r.conn, s.language.label.Insist(s.track), s.next)
	return true
}

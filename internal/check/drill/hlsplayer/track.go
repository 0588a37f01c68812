package hlsplayer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path"
	"sync"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// track is the picture or the sound. The load's lock guards it.
type track struct {
	index int
	name  string
	list  *list // the latest
	next  uint64
	begun bool     // next is set
	parts assembly // only its fetching touches this
}

// list is a media playlist, and where it came from.
type list struct {
	playlist.Media
	from *pathway
}

func (m *list) first() uint64 { return uint64(m.MediaSequence) }
func (m *list) end() uint64   { return m.first() + uint64(len(m.Segments)) }

func (m *list) target() time.Duration { return time.Duration(m.TargetDuration) * time.Second }

// before returns the segment that plays some time before the end, or the first, and how far into it that is.
func (m *list) before(back time.Duration) (number uint64, into time.Duration) {
	back -= lengthOf(m.partsOf(m.end()))
	for number = m.end(); number > m.first() && back > 0; number-- {
		back -= m.Segments[number-1-m.first()].Duration
	}
	return number, max(0, -back)
}

// breach says how a playlist fails to follow on from the one before, as RFC 8216 section 6.2.1 has it. Another relay's may be
// shorter, or have other gaps.
func (m *list) breach(old *list) string {
	same := m.from == old.from
	if same && (m.first() < old.first() || m.end() < old.end()) {
		return fmt.Sprintf("it went back from %d-%d to %d-%d", old.first(), old.end()-1, m.first(), m.end()-1)
	}
	for n := max(m.first(), old.first()); n < min(m.end(), old.end()); n++ {
		was, is := old.Segments[n-old.first()], m.Segments[n-m.first()]
		if pathWas, pathIs := pathOf(was.URI), pathOf(is.URI); pathIs != pathWas || same && is.Gap != was.Gap {
			return fmt.Sprintf("number %d changed from %s (gap: %v) to %s (gap: %v)", n, pathWas, was.Gap, pathIs, is.Gap)
		}
	}
	if same {
		return m.withdrawn(old)
	}
	return ""
}

// reload keeps a track's playlist fresh.
func (l *load) reload(ctx context.Context, t *track) {
	allowed := l.lists
	if t.index > 0 {
		allowed = retries{inAll: allowed.inAll} // hls.js leaves a pathway at the first failure of its sound's
	}
	var text bytes.Buffer
	for left, advanced := allowed, false; ctx.Err() == nil; {
		l.mu.Lock()
		w, old := l.current(), t.list
		there := w.ctx
		l.mu.Unlock()
		seen, m := Listing{Track: t.name, Host: w.host(), Asked: time.Now()}, &list{from: w}
		link, limits := w.lists[t.index].String(), l.limits()
		if old != nil && old.paced() && (l.shaka || advanced && old.from == w) {
			if link = old.blocking(w.lists[t.index]); !l.shaka {
				limits.firstByte = min(limits.firstByte, max(3*old.PartInf.PartTarget, old.target()*8/10))
			}
		}
		_, err := limits.get(there, l.Client, link, &text)
		if err == nil {
			if err = m.Unmarshal(text.Bytes()); err != nil {
				seen.Flaw = "it is malformed: " + err.Error()
				l.Listed(seen)
			}
		}
		if err != nil {
			l.failed(ctx, w, err, &left)
			continue
		}
		left = allowed
		l.Listed(m.describe(seen, old))
		if l.update(func() { l.take(t, m) }); m.Endlist {
			return
		}
		wait := min(m.target(), m.Segments[len(m.Segments)-1].Duration)
		advanced = old == nil || old.from != w || old.end() != m.end() || len(old.partsOf(old.end())) != len(m.partsOf(m.end()))
		switch {
		case m.paced() && (l.shaka || advanced):
			wait = 0
		case !l.shaka && !advanced:
			wait = m.target() / 2
		}
		sleep(there, time.Until(seen.Asked.Add(wait)))
	}
}

func (m *list) describe(seen Listing, old *list) Listing {
	for i, s := range m.Segments {
		if seen.Outage = s.Gap; !s.Gap {
			seen.Newest, seen.Any = m.first()+uint64(i), true
		}
	}
	if n := len(m.Parts); n > 0 && m.Parts[n-1].Gap {
		seen.Outage = true
	} else if n > 0 {
		seen.Newest, seen.Any, seen.Outage = m.end(), true, false
	}
	if old != nil {
		seen.Flaw = m.breach(old)
	}
	return seen
}

// take stores a playlist. The picture's first says where all tracks start.
func (l *load) take(t *track, m *list) {
	if t.list = m; t.begun || t.index > 0 {
		return
	}
	start, into := m.before(cmp.Or(l.holdBack, l.holdBackIn(m)))
	if l.head.into = into; m.Endlist { // it came after the end
		start = m.end()
	}
	for _, each := range l.tracks {
		each.next, each.begun = start, true
	}
}

func (p Profile) holdBackIn(m *list) time.Duration {
	if !m.paced() {
		return time.Duration(p.holdBack) * m.target()
	}
	back := *m.ServerControl.PartHoldBack
	if p.shaka && m.PreloadHint != nil { // it counts from the end of that
		back -= m.PartInf.PartTarget
	}
	return cmp.Or(p.partHoldBack, back)
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// fetch takes a track's segments in order, until its playlist has ended.
func (l *load) fetch(ctx context.Context, t *track) {
	header, ticks := "", time.Now().Add(-rand.N(time.Second))
	for left := l.segments; ; {
		var (
			w     *pathway
			there context.Context
			m     *list
			n     uint64
			idle  bool
			into  time.Duration
		)
		if !l.await(ctx, func() bool {
			ready := l.wants(ctx, t)
			w, m, n, into = l.current(), t.list, t.next, l.head.into
			there, idle = w.ctx, idle || !ready && m != nil && t.begun
			return ready
		}) || m.Endlist && n >= m.end() {
			return
		}
		if idle && l.shaka {
			sleep(ctx, l.tick-time.Since(ticks)%l.tick)
			continue
		}
		var err error
		if m.Map != nil && m.Map.URI != header {
			if err = l.download(there, w.lists[t.index], m.Map.URI, func(string, []byte) {}); err == nil {
				header = m.Map.URI
			}
		}
		var came time.Time
		if err == nil {
			came, err = l.fetchNext(there, t, w, m, n, into)
		}
		if err != nil {
			if l.failed(ctx, w, err, &left) && n+1 < m.end() { // hls.js takes it for a gap
				l.update(func() { t.next, left = n+1, l.segments })
			}
			continue
		}
		if left = l.segments; came.IsZero() {
			continue
		}
		lasts := m.Segments[n-m.first()].Duration
		if parts := m.partsOf(n); len(parts) > 0 {
			lasts = lengthOf(parts)
		}
		l.update(func() {
			t.next, t.parts = n+1, assembly{number: n + 1, bytes: t.parts.bytes[:0]}
			for _, turn := range l.head.add(t.index, n, lasts, came) {
				l.Played(turn)
			}
		})
	}
}

// fetchNext takes a segment, or its next part. Once that is complete, it returns its Turn.Came.
func (l *load) fetchNext(ctx context.Context, t *track, w *pathway, m *list, n uint64, into time.Duration) (came time.Time, err error) {
	a, parts, list := &t.parts, m.partsOf(n), w.lists[t.index]
	fetched := func(name string, body []byte) {
		l.Fetched(Segment{Track: t.name, Host: w.host(), Number: n, Name: name, Bytes: body})
	}
	if len(parts) == 0 && n < m.end() {
		err = l.download(ctx, list, m.Segments[n-m.first()].URI, fetched)
		return later(a.ready, time.Now().Add(-max(0, a.reach-into))), err
	}
	if a.from != w && !l.shaka { // hls.js begins the segment again at another relay, and Shaka goes on
		a.again()
	}
	switch a.from = w; {
	case a.count < len(parts) && parts[a.count].URI == a.hint.link:
		a.add(parts[a.count], a.hint, into)
	case a.count < len(parts):
		var got download
		if got, err = l.downloadPart(ctx, list, parts[a.count].URI); err == nil {
			a.add(parts[a.count], got, into)
		}
	case n == m.end() && m.PreloadHint != nil:
		a.hint, err = l.downloadPart(ctx, list, m.PreloadHint.URI)
	}
	if err != nil || n == m.end() || a.count < len(parts) {
		return came, err
	}
	fetched(a.name, a.bytes)
	return a.ready, nil
}

// wants moves a track on to the next segment that it can fetch. It reports whether there is one, or the playlist has ended.
func (l *load) wants(ctx context.Context, t *track) bool {
	m := t.list
	if m == nil || !t.begun || !l.shaka && !m.Endlist && m.from != l.current() {
		return false
	}
	if t.next < m.first() && l.shaka {
		t.next = m.first()
	} else if t.next < m.first() { // hls.js seeks to where it would start
		t.next, _ = m.before(l.holdBackIn(m))
	}
	for ; t.next < m.end() && m.Segments[t.next-m.first()].Gap; t.next++ {
		if !l.shaka && !m.Endlist && l.leave(ctx, m.from) { // hls.js looks for the segment elsewhere
			return false
		}
	}
	if t.parts.number != t.next {
		t.parts = assembly{number: t.next}
	}
	if t.next == m.end() && m.paced() {
		listed := len(m.partsOf(t.next))
		hinted := l.shaka && m.PreloadHint != nil && t.parts.count == listed && m.PreloadHint.URI != t.parts.hint.link
		return m.Endlist || hinted || t.parts.count < listed || listed > 0 && !l.shaka && t.parts.from != m.from
	}
	return t.next < m.end() || m.Endlist
}

// download calls use with a file that a playlist links to, and with its Segment.Name.
func (l *load) download(ctx context.Context, list *url.URL, link string, use func(name string, body []byte)) error {
	target, err := list.Parse(link)
	if err != nil {
		return err
	}
	body := bodies.Get().(*bytes.Buffer)
	defer bodies.Put(body)
	at, err := l.limits().get(ctx, l.Client, target.String(), body)
	if err != nil {
		return err
	}
	name := ""
	if at.cacheable {
		name = path.Join(at.Path, at.Query().Get("from"))
	}
	use(name, body.Bytes())
	return nil
}

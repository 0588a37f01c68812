package viewer

import (
	"slices"
	"strings"
	"sync"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/notice"
)

// maxUnreadAnnouncements is how many bytes of changes may wait for one viewer.
const maxUnreadAnnouncements = 1 << 20

// Directory is the contract.Directory that tells viewers which channels can be watched.
type Directory struct {
	inboxMu  sync.Mutex // the core waits for it
	inbox    []announcement
	draining bool

	outages   fanout.Outages // which end, for viewers who wait, with an announcement
	audiences audiences

	mu        sync.Mutex
	active    map[string]struct{}
	listeners map[string]map[*listener]struct{} // by the full prefix
}

type announcement struct {
	channel string
	active  bool
	resumed string // a track, if that is all the news
}

// listener is one announce stream.
type listener struct {
	viewer *Viewer
	prefix string
	out    *notice.Outbox
	lacks  []lack
}

// NewDirectory returns an empty Directory.
func NewDirectory() *Directory {
	return &Directory{
		active: make(map[string]struct{}), listeners: make(map[string]map[*listener]struct{}),
		audiences: audiences{watching: make(map[string]int), waiting: make(map[string]map[*Viewer]struct{})},
	}
}

// Announce implements contract.Directory.
func (d *Directory) Announce(channel string, active bool) {
	d.post(announcement{channel: channel, active: active})
}

// Resumed implements contract.Directory.
func (d *Directory) Resumed(channel, track string) {
	d.post(announcement{channel: channel, active: true, resumed: track})
}

func (d *Directory) post(a announcement) {
	d.inboxMu.Lock()
	defer d.inboxMu.Unlock()
	d.inbox = append(d.inbox, a)
	if !d.draining {
		d.draining = true
		go d.drain()
	}
}

func (d *Directory) drain() {
	for {
		d.inboxMu.Lock()
		batch := d.inbox
		d.inbox, d.draining = nil, len(batch) > 0
		d.inboxMu.Unlock()
		if len(batch) == 0 {
			return
		}
		var unflushed []*listener
		d.mu.Lock()
		for _, a := range batch {
			unflushed = d.apply(a, unflushed)
		}
		d.mu.Unlock()
		for _, l := range unflushed {
			go l.out.Flush()
		}
	}
}

func (d *Directory) apply(a announcement, unflushed []*listener) []*listener {
	switch _, was := d.active[a.channel]; {
	case a.resumed != "" && was:
	case a.resumed != "" || was == a.active:
		return unflushed
	case a.active:
		d.active[a.channel] = struct{}{}
		d.outages.Announced(a.channel)
	default:
		delete(d.active, a.channel)
	}
	if a.active {
		d.audiences.returned(a.channel)
	}
	for prefix := a.channel; ; prefix = prefix[:max(0, strings.LastIndexByte(prefix, '/'))] {
		for l := range d.listeners[prefix] {
			if a.resumed == "" {
				unflushed = l.tell(a, unflushed)
			} else if l.endLack(fanout.Key{Channel: a.channel, Name: a.resumed}) {
				unflushed = l.renew(a.channel, unflushed)
			}
		}
		if prefix == "" {
			return unflushed
		}
	}
}

// renew announces an active channel to one viewer as ended, and then as active.
func (d *Directory) renew(v *Viewer, channel string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, active := d.active[channel]; !active {
		return
	}
	for _, l := range v.listeners {
		for range l.renew(channel, nil) {
			go l.out.Flush()
		}
	}
}

func (l *listener) renew(channel string, unflushed []*listener) []*listener {
	return l.tell(announcement{channel: channel, active: true}, l.tell(announcement{channel: channel}, unflushed))
}

func (d *Directory) has(channel string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, ok := d.active[media.ChannelOf(channel)]
	return ok
}

// listen sends l the channels that are active, and from then on each change.
func (d *Directory) listen(l *listener) {
	d.mu.Lock()
	var list []byte
	ok := lite.AnnounceOK{Hop: l.viewer.hub.hop}
	for channel := range d.active {
		if l.sees(channel) {
			list = l.append(list, announcement{channel: channel, active: true})
			ok.Active++
		}
	}
	l.out.Put(0, func(b []byte) []byte {
		if l.viewer.Version >= lite.V05 {
			b = ok.Append(b)
		}
		return append(b, list...)
	})
	if d.listeners[l.prefix] == nil {
		d.listeners[l.prefix] = make(map[*listener]struct{})
	}
	d.listeners[l.prefix][l] = struct{}{}
	l.viewer.listeners = append(l.viewer.listeners, l)
	d.mu.Unlock()
	l.out.Flush()
}

func (d *Directory) forget(l *listener) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l.forgetLacks(func(fanout.Key) bool { return true })
	l.viewer.listeners = slices.DeleteFunc(l.viewer.listeners, func(other *listener) bool { return other == l })
	if delete(d.listeners[l.prefix], l); len(d.listeners[l.prefix]) == 0 {
		delete(d.listeners, l.prefix)
	}
}

// tell queues an announcement, and adds l to unflushed if nobody is flushing it.
func (l *listener) tell(a announcement, unflushed []*listener) []*listener {
	if !l.sees(a.channel) {
		return unflushed
	}
	l.forgetLacks(func(key fanout.Key) bool { return key.Channel == a.channel })
	ok, flush := l.out.Put(maxUnreadAnnouncements, func(b []byte) []byte { return l.append(b, a) })
	if !ok {
		l.out.Reset(lite.CodeLimit)
	} else if flush {
		unflushed = append(unflushed, l)
	}
	return unflushed
}

func (l *listener) sees(channel string) bool {
	_, under := media.CutPath(channel, l.prefix)
	return under && l.viewer.Grant.CanWatch(channel)
}

// append names this relay as the only hop: a player restarts when the first hop
// changes, and must not see a failover.
func (l *listener) append(b []byte, a announcement) []byte {
	m := lite.Announce{Active: a.active}
	m.Suffix, _ = media.CutPath(a.channel, l.prefix)
	if a.active && l.viewer.Version < lite.V05 {
		m.Hops = []uint64{l.viewer.hub.hop}
	}
	return m.Append(b)
}

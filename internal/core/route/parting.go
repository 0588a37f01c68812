package route

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Nobody need look for sources beyond a relay that has drained and gone. So relays keep how each one that is out of reach last went. They open
// each link with that, and flood what is news, so that it holds at a relay that restarted or was cut off meanwhile.

// parting is how one life of a relay went out of reach.
type parting struct {
	life    lifeID
	drained bool
	at      time.Time
}

// partingItem passes one on.
type partingItem struct {
	relay   string
	life    lifeID
	drained bool
	age     time.Duration // whole ms
}

// outranks reports whether p is news beside what is known of its relay. Ages alone could send two round for ever, as
// each hop makes one seem later. So a drain needs a margin to outrank another life's loss, and nothing outranks its like.
func (p parting) outranks(known parting) bool {
	if p.life == known.life || p.drained == known.drained {
		return p.drained && !known.drained
	}
	if p.drained {
		return p.at.Sub(known.at) > joinWithin
	}
	return p.at.After(known.at)
}

func (t *Table) putParting(p *peer, relay string) {
	last := t.partings[relay]
	t.pending = true
	p.words.add(partingItem{relay, last.life, last.drained, max(t.now.Sub(last.at), 0)}.append(nil))
}

func (t *Table) offerPartings(p *peer) {
	for _, relay := range slices.Sorted(maps.Keys(t.partings)) {
		t.putParting(p, relay)
	}
}

func (t *Table) receiveParting(from *peer, it partingItem) {
	theirs := parting{it.life, it.drained, t.now.Add(-it.age)}
	ours, known := t.partings[it.relay]
	if t.Reachable(it.relay) || known && !theirs.outranks(ours) || !known && len(t.partings) >= MaxRelays {
		return
	}
	t.partings[it.relay] = theirs
	for _, p := range t.peers {
		if p != from && p.node != nil {
			t.putParting(p, it.relay)
		}
	}
}

// forgetPartings drops those of relays that would no longer be missed.
func (t *Table) forgetPartings() {
	maps.DeleteFunc(t.partings, func(relay string, p parting) bool { return !t.expected[relay] && t.now.Sub(p.at) >= missedFor })
}

func (it partingItem) append(b []byte) []byte {
	return append(appendString(appendHead(b, kindParting, it.life, uint64(it.age.Milliseconds())), it.relay), bit(it.drained))
}

func (r *reader) parting() (it partingItem) {
	it.life, it.age = lifeID(r.fixed()), r.age("age of a parting")
	it.relay, it.drained = r.text("length of a relay's name", media.MaxName), r.number("flag", 1) == 1
	return it
}

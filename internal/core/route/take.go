package route

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// Each channel has at most one Take, which belongs to no relay. Every relay keeps the latest that it has heard of for
// as long as it runs, floods it, and opens each link with all of them. An ended take is kept too, so that none comes back.

const (
	// MaxHolder is the most bytes in a Take's Holder.
	MaxHolder = 256
	// maxTakeBytes bounds all takes together, which is room for those of 100,000 channels.
	maxTakeBytes = 12 << 20
	// takeOverhead is what one counts for beside its texts.
	takeOverhead = 32
)

// ErrTooManyTakes refuses a take past the limit.
var ErrTooManyTakes = errors.New("the mesh remembers too many takes")

// A Take says which source the whole mesh prefers for a channel.
type Take = status.Take

// after orders a channel's takes, the same way at every relay. In a tie, an operator's wins over a relay's.
func after(k, other Take) bool {
	return cmp.Or(cmp.Compare(k.Version, other.Version), cmp.Compare(k.Holder, other.Holder), cmp.Compare(k.Relay, other.Relay),
		cmp.Compare(k.Source, other.Source), cmp.Compare(k.Series, other.Series)) > 0
}

func takeSize(k Take) int {
	if k.Version == 0 {
		return 0
	}
	return takeOverhead + len(k.Channel) + len(k.Source) + len(k.Holder) + len(k.Relay)
}

// heldTake is a take, and the way back to the relay that awaits its receipts.
type heldTake struct {
	Take
	from     string   // the peer that passes them on, if they are awaited
	receipts []string // at that relay: the relays that have sent one
}

// takeItem passes a take on.
type takeItem struct {
	Take
	awaited bool // it comes straight from an operator, who waits for a receiptItem from each relay
}

// receiptItem says that a relay has a take.
type receiptItem struct {
	channel string
	version uint64
	relay   string
}

// Take makes the mesh prefer a source, or ends that for "". The holder is empty only if no operator asked for it.
func (t *Table) Take(now time.Time, channel, source, holder string) (Take, error) {
	t.now = now
	last := t.takes[channel]
	k := Take{Channel: channel, Source: source, Holder: holder, Relay: t.cfg.Name, Version: last.Version + 1, Series: cmp.Or(last.Series, uint64(t.self.id))}
	if len(channel) > media.MaxPath || len(source) > media.MaxName || len(holder) > MaxHolder {
		return Take{}, errors.New("a name in the take is too long")
	}
	if !t.adoptTake(nil, takeItem{k, holder != ""}) {
		return Take{}, ErrTooManyTakes
	}
	t.maybeFlush()
	return k, nil
}

// RestoreTake adopts a take that a publisher has kept. One of another series is from before every relay restarted, and gives way.
func (t *Table) RestoreTake(now time.Time, k Take) {
	t.now = now
	if own, held := t.takes[k.Channel]; !held || own.Series == k.Series {
		t.adoptTake(nil, takeItem{Take: k})
		t.maybeFlush()
	}
}

// TakeOf returns a channel's latest take, or the zero Take.
func (t *Table) TakeOf(channel string) Take { return t.takes[channel].Take }

// Unconfirmed returns, sorted, the relays in reach that have sent no receipt for the channel's take, which an operator made here.
func (t *Table) Unconfirmed(channel string) (relays []string) {
	for _, n := range t.nodes {
		if n.reachable && n != t.self && !slices.Contains(t.takes[channel].receipts, n.name) {
			relays = append(relays, n.name)
		}
	}
	slices.Sort(relays)
	return relays
}

// adoptTake reports whether a take is news for which there is room. The peer is nil if it came from none.
func (t *Table) adoptTake(from *peer, it takeItem) bool {
	last := t.takes[it.Channel].Take
	if !after(it.Take, last) {
		return false
	}
	if last.Version == 0 && t.takeBytes+takeSize(it.Take) > maxTakeBytes {
		t.stats.Refused++
		return false
	}
	held := heldTake{Take: it.Take}
	if from != nil && it.awaited {
		held.from = from.name
		t.putTake(from, receiptItem{it.Channel, it.Version, t.cfg.Name})
	}
	t.takes[it.Channel], t.takeBytes = held, t.takeBytes+takeSize(it.Take)-takeSize(last)
	for _, p := range t.peers {
		if p != from && p.offered {
			t.putTake(p, it)
		}
	}
	if t.Reconsider(it.Channel); t.cfg.OnTake != nil {
		t.cfg.OnTake(it.Take)
	}
	return true
}

func (t *Table) receiveReceipt(it receiptItem) {
	switch held := t.takes[it.channel]; {
	case held.Version != it.version || held.Version == 0:
	case t.linked[held.from] != nil:
		t.putTake(t.linked[held.from], it)
	case held.Relay == t.cfg.Name && len(held.receipts) < MaxRelays:
		held.receipts = append(held.receipts, it.relay)
		t.takes[it.channel] = held
	}
}

func (t *Table) offerTakes(p *peer) {
	for _, channel := range slices.Sorted(maps.Keys(t.takes)) {
		t.putTake(p, takeItem{Take: t.takes[channel].Take})
	}
}

func (t *Table) putTake(p *peer, it item) {
	t.pending = true
	p.takes.add(it.append(nil))
}

// preference is the source that ranks first in a channel, whatever it costs.
type preference struct {
	source string
	turn   uint64 // see Route.Taken
}

// Reconsider asks Config.Prefer about a channel again.
func (t *Table) Reconsider(name string) {
	c, k := t.channels[name], t.takes[name]
	if c == nil {
		return
	}
	next := preference{k.Source, k.Version + 1}
	if next.source == "" && t.cfg.Prefer != nil {
		next.source = t.cfg.Prefer(name)
	}
	if next.source == "" {
		next.turn = 0
	}
	if next != c.preferred {
		t.touch(c)
	}
	c.preferred = next
	for _, r := range c.records {
		r.taken = next.turn * uint64(bit(r.source == next.source))
	}
}

// preferredWithin is how much later than another a source may become known to a relay whose links are just coming up.
const preferredWithin = 500 * time.Millisecond

// awaitPreferred is Listing.WaitUntil. Without it a relay that has just started would
// give its first viewers a group of the source that the operator has left.
func (t *Table) awaitPreferred(c *channel) (until time.Time) {
	if first := c.records[0].listed; c.preferred.source != "" && !c.has(c.preferred.source) && first.Sub(cmp.Or(t.born, first)) < joinWithin {
		until = first.Add(preferredWithin)
	}
	return until
}

// Preferred returns the source that a take or the line-up puts first, if the channel has any source.
func (t *Table) Preferred(channel string) string {
	if c := t.channels[channel]; c != nil {
		return c.preferred.source
	}
	return ""
}

func (it takeItem) append(b []byte) []byte {
	b = append(appendHead(b, kindTake, lifeID(it.Series), it.Version), bit(it.awaited))
	return appendString(appendString(appendString(appendString(b, it.Channel), it.Source), it.Holder), it.Relay)
}

func (r *reader) takeItem() (it takeItem) {
	it.Series, it.Version, it.awaited = r.fixed(), r.number("version", math.MaxInt64), r.number("flag", 1) == 1
	it.Channel, it.Source = r.text("length of a channel's path", media.MaxPath), r.text("length of a source's name", media.MaxName)
	it.Holder, it.Relay = r.text("length of a holder's name", MaxHolder), r.text("length of a relay's name", media.MaxName)
	if it.Version == 0 {
		r.fail(errors.New("version 0"))
	}
	return it
}

func (it receiptItem) append(b []byte) []byte {
	return appendString(binary.AppendUvarint(appendString(append(b, kindReceipt), it.channel), it.version), it.relay)
}

func (r *reader) receipt() receiptItem {
	return receiptItem{r.text("length of a channel's path", media.MaxPath), r.number("version", math.MaxInt64), r.text("length of a relay's name", media.MaxName)}
}

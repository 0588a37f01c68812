package route

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// An advert is a run of items, each a kind byte and its fields. Lives and incarnations are
// 8 bytes, big-endian. Other numbers are unsigned LEB128, and text is a length and its bytes.
//
// Only an item's origin numbers its versions, and an older version is ignored, so no peer can bring
// a dead source back. Each end opens with a hello, which the other answers with its own links, an offer
// for each relay in its reach, and synced. An offer or a delta that can't be applied is answered with an ask.
// A relay follows each ingress at its next hop there, which sends a snapshot if need be, and then deltas.
const (
	kindHello byte = iota + 1
	kindSynced
	kindLinks
	kindAsk
	kindFollow
	kindUnfollow
	kindRecords
	_ // unused, as are the other blanks
	_
	kindFollowHealth
	kindUnfollowHealth
	_
	kindHealth
	_
	kindUnseen
	kindTake
	kindReceipt
	kindHasWords
	kindWord
	kindWorded
	kindParting
	kindUnsaved
	kindFailure
	kindVouched
	_
	kindDetail
	kindRevocations // wire.FirstItemOf8
)

const (
	advertSize = 64 << 10 // items are packed into adverts of about this size
	maxPart    = 512      // records in one item, which keeps it under wire.MaxAdvert
)

var (
	errShort = errors.New("cut short")
	errOrder = errors.New("entries out of order")
)

type item interface{ append(b []byte) []byte }

// helloItem opens a session, and says which life of the relay is speaking.
type helloItem struct{ incarnation uint64 }

// syncedItem follows the offers that open a session.
type syncedItem struct{}

// linksItem brings any version of a relay's links from base on up to seq. Base 0
// makes it a snapshot, and base == seq a bare offer.
type linksItem struct {
	life        lifeID
	seq, base   uint64
	draining    bool
	name        string // of a snapshot,
	incarnation uint64 // likewise
	entries     []linkEntry
}

type linkEntry struct {
	to   lifeID
	cost uint32
	gone bool
}

// requestItem asks for a relay's links, starts or stops following its source records
// or its health records.
type requestItem struct {
	kind byte
	life lifeID
	have uint64
}

// recordsItem is like linksItem, for an ingress's sources. An update may take
// several, and applies once the last has come.
type recordsItem struct {
	life      lifeID
	seq, base uint64
	more      bool
	entries   []recordEntry
}

// healthItem is like recordsItem, for the health of an ingress's sources.
type healthItem struct {
	life      lifeID
	seq, base uint64
	more      bool
	entries   []healthEntry
	size      int // the sum of the entries' sizes
}

type healthEntry struct {
	sourceKey
	record string        // empty if gone
	age    time.Duration // of the record; whole ms
}

type recordEntry struct {
	sourceKey
	state recordState
	cost  uint32 // 0 if gone
}

type recordState uint8

const (
	stateGone recordState = iota
	stateLive
	stateUnstable
	stateFinished // gone, and cleanly
)

func (s recordState) gone() bool { return s == stateGone || s == stateFinished }

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

func appendHead(b []byte, kind byte, life lifeID, seq uint64) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(append(b, kind), uint64(life)), seq)
}

func (it helloItem) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, kindHello), it.incarnation)
}

func (syncedItem) append(b []byte) []byte { return append(b, kindSynced) }

func (it requestItem) append(b []byte) []byte { return appendHead(b, it.kind, it.life, it.have) }

func (it linksItem) append(b []byte) []byte {
	b = binary.AppendUvarint(appendHead(b, kindLinks, it.life, it.seq), it.seq-it.base)
	b = append(b, bit(it.draining))
	if it.base == 0 {
		b = binary.BigEndian.AppendUint64(appendString(b, it.name), it.incarnation)
	}
	b = binary.AppendUvarint(b, uint64(len(it.entries)))
	for _, e := range it.entries {
		b = binary.BigEndian.AppendUint64(b, uint64(e.to))
		b = binary.AppendUvarint(b, (uint64(e.cost)+1)*uint64(bit(!e.gone)))
	}
	return b
}

func (it recordsItem) append(b []byte) []byte {
	b = binary.AppendUvarint(appendHead(b, kindRecords, it.life, it.seq), it.seq-it.base)
	b = binary.AppendUvarint(append(b, bit(it.more)), uint64(len(it.entries)))
	for _, e := range it.entries {
		b = append(appendString(appendString(b, e.channel), e.source), byte(e.state))
		if !e.state.gone() {
			b = binary.AppendUvarint(b, uint64(e.cost))
		}
	}
	return b
}

func (it healthItem) append(b []byte) []byte {
	b = binary.AppendUvarint(appendHead(b, kindHealth, it.life, it.seq), it.seq-it.base)
	b = binary.AppendUvarint(append(b, bit(it.more)), uint64(len(it.entries)))
	for _, e := range it.entries {
		b = appendString(appendString(appendString(b, e.channel), e.source), e.record)
		b = binary.AppendUvarint(b, uint64(e.age.Milliseconds()))
	}
	return b
}

func (it unseenItem) append(b []byte) []byte {
	return appendString(binary.BigEndian.AppendUint64(append(b, kindUnseen), uint64(it.witness)), it.relay)
}

// reader decodes items. After the first error it returns zeros.
type reader struct {
	b   []byte
	err error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.b, r.err = nil, err
	}
}

func (r *reader) number(what string, limit uint64) uint64 {
	v, n := binary.Uvarint(r.b)
	switch {
	case n == 0:
		r.fail(errShort)
	case n < 0 || v > limit:
		r.fail(fmt.Errorf("%s is over %d", what, limit))
	default:
		r.b = r.b[n:]
		return v
	}
	return 0
}

func (r *reader) take(n uint64) []byte {
	if uint64(len(r.b)) < n {
		r.fail(errShort)
		return make([]byte, n)
	}
	b := r.b[:n]
	r.b = r.b[n:]
	return b
}

func (r *reader) fixed() uint64 { return binary.BigEndian.Uint64(r.take(8)) }

func (r *reader) text(what string, limit uint64) string { return string(r.take(r.number(what, limit))) }

func (r *reader) age(what string) time.Duration {
	return time.Duration(r.number(what, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}

func (r *reader) version() (life lifeID, seq, base uint64) {
	life, seq = lifeID(r.fixed()), r.number("version", math.MaxInt64)
	if seq == 0 {
		r.fail(errors.New("version 0"))
	}
	return life, seq, seq - r.number("span of versions", seq)
}

func (r *reader) item() (item, error) {
	var it item
	switch kind := r.take(1)[0]; kind {
	case kindHello:
		it = helloItem{r.fixed()}
	case kindSynced:
		it = syncedItem{}
	case kindLinks:
		it = r.links()
	case kindAsk, kindFollow, kindUnfollow, kindFollowHealth, kindUnfollowHealth:
		it = requestItem{kind, lifeID(r.fixed()), r.number("version", math.MaxInt64)}
	case kindRecords:
		it = r.records()
	case kindHealth:
		it = r.health()
	case kindUnseen:
		it = unseenItem{lifeID(r.fixed()), r.text("length of a relay's name", media.MaxName)}
	case kindTake:
		it = r.takeItem()
	case kindReceipt:
		it = r.receipt()
	case kindHasWords:
		it = hasWordsItem{}
	case kindParting:
		it = r.parting()
	case kindWord:
		it = r.word()
	case kindDetail:
		it = r.detail()
	case kindWorded:
		it = wordedItem{lifeID(r.fixed()), r.number("version", math.MaxInt64)}
	case kindUnsaved:
		it = unsavedItem(r.receipt())
	case kindVouched:
		it = vouchedItem(r.takeItem())
	case kindRevocations:
		it = r.revocations()
	case kindFailure:
		it = r.failure()
	default:
		r.fail(fmt.Errorf("unknown kind of item %d", kind))
	}
	return it, r.err
}

func (r *reader) health() healthItem {
	var it healthItem
	it.life, it.seq, it.base = r.version()
	it.more = r.number("flag", 1) == 1
	for range r.number("count of health records", maxPart) {
		var e healthEntry
		e.channel = r.text("length of a channel's path", media.MaxPath)
		e.source = r.text("length of a source's name", media.MaxName)
		e.record = r.text("length of a health record", MaxHealth)
		if e.age = r.age("age of a health record"); r.err != nil {
			break
		}
		it.entries, it.size = append(it.entries, e), it.size+e.size()
	}
	return it
}

func (r *reader) links() linksItem {
	var it linksItem
	it.life, it.seq, it.base = r.version()
	it.draining = r.number("flag", 1) == 1
	if it.base == 0 {
		it.name, it.incarnation = r.text("length of a relay's name", media.MaxName), r.fixed()
		if it.name == "" || lifeOf(it.name, it.incarnation) != it.life {
			r.fail(fmt.Errorf("relay %q does not match its identity", it.name))
		}
	}
	for i := range r.number("count of links", MaxLinks) {
		e := linkEntry{to: lifeID(r.fixed()), gone: true}
		if cost := r.number("cost of a link", math.MaxUint32+1); cost > 0 {
			e.cost, e.gone = uint32(cost-1), false
		}
		if i > 0 && it.entries[i-1].to >= e.to {
			r.fail(errOrder)
		}
		if r.err != nil {
			break
		}
		it.entries = append(it.entries, e)
	}
	return it
}

func (r *reader) records() recordsItem {
	var it recordsItem
	it.life, it.seq, it.base = r.version()
	it.more = r.number("flag", 1) == 1
	for i := range r.number("count of sources", maxPart) {
		var e recordEntry
		e.channel = r.text("length of a channel's path", media.MaxPath)
		e.source = r.text("length of a source's name", media.MaxName)
		if e.state = recordState(r.number("state of a source", uint64(stateFinished))); !e.state.gone() {
			e.cost = uint32(r.number("cost of a source", math.MaxUint32))
		}
		if i > 0 && it.entries[i-1].compare(e.sourceKey) >= 0 {
			r.fail(errOrder)
		}
		if r.err != nil {
			break
		}
		it.entries = append(it.entries, e)
	}
	return it
}

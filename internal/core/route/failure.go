package route

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// A Failure outlasts its source and its ingress, so relays keep and flood it as they do a take. The next take ends it.
type Failure = status.Failure

// maxFailures is how many a channel keeps. A source that takes a new name for each run would leave any number.
const maxFailures = 16

// failureItem passes a failure on.
type failureItem Failure

// Fail ranks a source behind the rest of its channel, at every relay. Its ingress must have seen it fail.
func (t *Table) Fail(now time.Time, channel, source string) {
	t.now = now
	f := Failure{Channel: channel, Source: source, Under: t.takes[channel].Version, Place: 1}
	for _, earlier := range t.failed[channel] {
		f.Place = max(f.Place, earlier.Place+1)
	}
	t.adoptFailure(nil, f)
	t.maybeFlush()
}

// Stay ranks a source first at this relay alone, until the channel's next take or failure.
func (t *Table) Stay(channel, source string) {
	if len(t.stays) < MaxMeshSources {
		t.stays[channel] = source
		t.Reconsider(channel)
	}
}

// Forgive undoes Stay, and Fail for local sources, in a channel whose failback has become automatic.
// They would otherwise come back into force if it became manual again.
func (t *Table) Forgive(channel string) {
	delete(t.stays, channel)
	for _, f := range t.failed[channel] {
		if f.Cleared = true; t.self.records.all[sourceKey{channel, f.Source}] != nil {
			t.adoptFailure(nil, f)
		}
	}
}

// compareFailures puts a channel's latest failure last, the same way at every relay.
func compareFailures(a, b Failure) int {
	return cmp.Or(cmp.Compare(a.Under, b.Under), cmp.Compare(a.Place, b.Place), cmp.Compare(a.Source, b.Source), cmp.Compare(bit(a.Cleared), bit(b.Cleared)))
}

func failuresSize(failed ...Failure) (size int) {
	for _, f := range failed {
		size += takeOverhead + len(f.Channel) + len(f.Source)
	}
	return size
}

// adoptFailure keeps and floods a failure that is news. The peer is nil if it came from none.
func (t *Table) adoptFailure(from *peer, f Failure) {
	held := t.failed[f.Channel]
	switch {
	case !fits(Take{Channel: f.Channel, Source: f.Source, Version: max(f.Under, f.Place)}), f.Under < t.takes[f.Channel].Version,
		slices.ContainsFunc(held, func(h Failure) bool { return h.Source == f.Source && compareFailures(h, f) >= 0 }),
		len(held) == maxFailures && compareFailures(held[0], f) > 0:
		return
	case t.takeBytes+failuresSize(f) > maxTakeBytes/2: // the rest is for operators
		t.stats.Refused++
		return
	}
	t.setFailures(f.Channel, append(slices.DeleteFunc(slices.Clone(held), func(h Failure) bool { return h.Source == f.Source }), f))
	t.Reconsider(f.Channel)
	for _, p := range t.peers {
		if p != from && p.offered {
			t.putTake(p, failureItem(f))
		}
	}
	if t.cfg.OnFailure != nil {
		t.cfg.OnFailure(f)
	}
}

// setFailures keeps those that no take has ended. It follows news for the whole mesh, which also ends this relay's Stay.
func (t *Table) setFailures(channel string, failed []Failure) {
	failed = slices.DeleteFunc(slices.SortedFunc(slices.Values(failed), compareFailures), func(f Failure) bool { return f.Under < t.takes[channel].Version })
	failed = failed[max(len(failed)-maxFailures, 0):]
	t.takeBytes += failuresSize(failed...) - failuresSize(t.failed[channel]...)
	if t.failed[channel] = failed; len(failed) == 0 {
		delete(t.failed, channel)
	}
	delete(t.stays, channel)
}

func (it failureItem) append(b []byte) []byte {
	b = appendString(appendString(append(b, kindFailure), it.Channel), it.Source)
	return append(binary.AppendUvarint(binary.AppendUvarint(b, it.Under), it.Place), bit(it.Cleared))
}

func (r *reader) failure() failureItem {
	return failureItem{
		Channel: r.text("length of a channel's path", media.MaxPath), Source: r.text("length of a source's name", media.MaxName),
		Under: r.number("version", math.MaxInt64), Place: r.number("place", math.MaxInt64), Cleared: r.number("flag", 1) == 1,
	}
}

package route

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

var (
	epoch    = time.Unix(1000, 0)
	selfLife = lifeOf("self", 1)
	peerLife = lifeOf("peer", 2)

	// opening is how a peer with one source starts its session.
	opening = []item{
		helloItem{2},
		linksItem{life: peerLife, seq: 2, name: "peer", incarnation: 2, entries: []linkEntry{{to: selfLife, cost: 1}}},
		syncedItem{},
		requestItem{kindFollow, selfLife, 0},
		requestItem{kindAsk, selfLife, 0},
	}
	mainSource = sourceKey{"c", "main"}
	published  = recordsItem{life: peerLife, seq: 5, entries: []recordEntry{{mainSource, stateLive, 3}}}
)

func encode(items ...item) []byte {
	var b []byte
	for _, it := range items {
		b = it.append(b)
	}
	return b
}

// linked returns a table whose peer has opened its session. Whatever the table
// sends must fit in an advert, and decode.
func linked(t *testing.T) *Table {
	t.Helper()
	table := New(Config{Name: "self", Incarnation: 1, Send: func(_ string, a wire.Advert) {
		for r := (reader{b: a.Data}); len(r.b) > 0; {
			if _, err := r.item(); err != nil || len(a.Data) > wire.MaxAdvert {
				t.Fatalf("sent %d bad bytes: %v", len(a.Data), err)
			}
		}
	}})
	table.LinkUp(epoch, "peer", 1)
	receive(t, table, opening...)
	receive(t, table, published)
	return table
}

func receive(t *testing.T, table *Table, items ...item) {
	t.Helper()
	if err := table.Receive(epoch, "peer", encode(items...)); err != nil {
		t.Fatal(err)
	}
}

func TestAnUnknownWithdrawalIsNoError(t *testing.T) {
	table := linked(t)
	receive(t, table,
		recordsItem{life: peerLife, seq: 6, base: 5, entries: []recordEntry{{sourceKey: sourceKey{"never", "seen"}}}},
		recordsItem{life: 99, seq: 6, base: 5, entries: []recordEntry{{sourceKey: mainSource}}},
		linksItem{life: peerLife, seq: 3, base: 2, entries: []linkEntry{{to: 99, gone: true}}},
		requestItem{kindUnfollow, 98, 0})
	if !table.Has("c") {
		t.Error("the known source is gone")
	}
}

func TestAnOlderSnapshotRevivesNothing(t *testing.T) {
	table := linked(t)
	receive(t, table, recordsItem{life: peerLife, seq: 6, base: 5, entries: []recordEntry{{sourceKey: mainSource}}}, published)
	table.LinkDown(epoch, "peer")
	table.LinkUp(epoch, "peer", 1)
	receive(t, table, opening...)
	if receive(t, table, published); table.Has("c") {
		t.Error("the source is back")
	}
}

func TestADeltaAfterAGapIsNotApplied(t *testing.T) {
	table := linked(t)
	receive(t, table, recordsItem{life: peerLife, seq: 9, base: 8, entries: []recordEntry{{sourceKey: mainSource}}})
	if !table.Has("c") {
		t.Error("it was applied")
	}
}

func TestAHalfAdvertisedLinkIsNotUsed(t *testing.T) {
	table := linked(t)
	receive(t, table, linksItem{life: lifeOf("far", 3), seq: 1, name: "far", incarnation: 3, entries: []linkEntry{{to: peerLife}}})
	if table.Reachable("far") {
		t.Error("only one end advertises the link")
	}
}

func TestOfferedLinksAreFetchedFromOnePeerAtATime(t *testing.T) {
	far := lifeOf("far", 3)
	var asked []string
	table := New(Config{Name: "self", Send: func(peer string, a wire.Advert) {
		for r := (reader{b: a.Data}); len(r.b) > 0; {
			it, _ := r.item()
			if ask, ok := it.(requestItem); ok && ask.kind == kindAsk {
				asked = append(asked, peer)
			}
		}
	}})
	step := func(at time.Duration, peer string, items []item, want ...string) {
		t.Helper()
		asked = nil
		table.LinkUp(epoch.Add(at), peer, 1)
		if err := table.Receive(epoch.Add(at), peer, encode(items...)); err != nil {
			t.Fatal(err)
		}
		if table.Tick(epoch.Add(at)); !reflect.DeepEqual(asked, want) {
			t.Fatalf("at %v: asked %q, not %q", at, asked, want)
		}
	}
	step(0, "p", []item{helloItem{1}, linksItem{life: far, seq: 4, base: 4}}, "p")
	step(50*time.Millisecond, "q", []item{helloItem{2}, linksItem{life: far, seq: 5, base: 5}})
	step(100*time.Millisecond, "p", []item{linksItem{life: far, seq: 4, name: "far", incarnation: 3}}, "q")
	step(askPatience, "p", nil, "p", "q") // q has not answered
	step(time.Second, "p", nil)
}

func TestBadAdvertsAreRefusedWithAReason(t *testing.T) {
	flood := make([]item, MaxSources/maxPart+1)
	for i := range flood {
		part := recordsItem{life: peerLife, seq: 6, more: true}
		for j := range maxPart {
			part.entries = append(part.entries, recordEntry{sourceKey{fmt.Sprintf("%03d/%03d", i, j), "s"}, stateLive, 0})
		}
		flood[i] = part
	}
	links := linksItem{life: peerLife, seq: 3, base: 2}
	for i := range lifeID(MaxLinks) {
		links.entries = append(links.entries, linkEntry{to: i})
	}
	long := recordsItem{life: peerLife, seq: 6, entries: []recordEntry{{sourceKey: sourceKey{strings.Repeat("x", media.MaxPath+1), ""}}}}
	for reason, data := range map[string][]byte{
		"unknown kind":              {0x7f},
		"cut short":                 encode(published)[:20],
		"second hello":              encode(helloItem{7}),
		"does not match":            encode(linksItem{life: 5, seq: 1, name: "far"}),
		"out of order":              encode(linksItem{life: peerLife, seq: 3, base: 2, entries: []linkEntry{{to: 2}, {to: 1}}}),
		"channel's path":            encode(long),
		"are mixed":                 encode(flood[0], published),
		"more than 32768 sources":   encode(flood...),
		"length of a health record": encode(healthItem{life: peerLife, seq: 1, entries: []healthEntry{{mainSource, strings.Repeat("x", MaxHealth+1), 0}}}),
		"health records or":         bytes.Repeat(encode(healthItem{life: peerLife, seq: 1, more: true, entries: make([]healthEntry, maxPart)}), MaxSources/maxPart+1),
		"more than 1024 links":      encode(links),
	} {
		table := linked(t)
		if err := table.Receive(epoch, "peer", data); err == nil || !strings.Contains(err.Error(), reason) || !table.Has("c") {
			t.Errorf("want %q and no harm, got %v", reason, err)
		}
	}
}

func TestAPeerCannotFillTheTableWithRelays(t *testing.T) {
	table := linked(t)
	for id := range lifeID(2 * MaxRelays) {
		receive(t, table, requestItem{kindFollow, id, 0})
	}
	if s := table.Stats(); s.Relays != MaxRelays || s.Refused == 0 {
		t.Errorf("%+v", s)
	}
	table.Tick(epoch.Add(time.Second))
	if table.Tick(epoch.Add(2 * forgetAfter)); table.Stats().Relays != 2 || !table.Has("c") {
		t.Errorf("later: %+v", table.Stats())
	}
}

func FuzzReceive(f *testing.F) {
	for _, it := range opening {
		f.Add(encode(it, published))
	}
	f.Add(encode(unseenItem{1, "far"}))
	f.Add(encode(takeItem{Take{Channel: "c", Source: "main", Holder: "alice", Relay: "far", Version: 2}, true}, receiptItem{"c", 2, "far"}))
	f.Add(encode(failureItem{Channel: "c", Source: "main", Under: 2, Place: 1}, unsavedItem{"c", 2, "far"}))
	f.Add(encode(hasWordsItem{}, requestItem{kindFollowHealth, selfLife, 0}, healthItem{life: peerLife, seq: 1, entries: []healthEntry{{mainSource, "{}", time.Second}}}))
	far := lifeOf("far", 3)
	f.Add(encode(
		linksItem{life: peerLife, seq: 3, base: 2, draining: true, entries: []linkEntry{{to: far}}},
		linksItem{life: far, seq: 1, name: "far", incarnation: 3, entries: []linkEntry{{to: peerLife}}},
		recordsItem{life: far, seq: 1, more: true, entries: []recordEntry{{mainSource, stateUnstable, 0}}},
		recordsItem{life: far, seq: 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := reader{b: data}
		if it, err := r.item(); err == nil {
			again, err := (&reader{b: encode(it)}).item()
			if err != nil || !reflect.DeepEqual(it, again) {
				t.Fatalf("%+v comes back as %+v, %v", it, again, err)
			}
		}
		table := linked(t)
		for i := range 2 { // the second time, what the first made reachable takes records
			_ = table.Receive(epoch, "peer", data) // any error is fine, and so is going on after one
			table.Tick(epoch.Add(time.Duration(i) * time.Second))
			for _, channel := range table.Channels() {
				for _, r := range table.Plan(channel) {
					table.Detour(r, []Route{r})
				}
			}
		}
		table.LinkDown(epoch.Add(time.Second), "peer")
		table.Tick(epoch.Add(2 * forgetAfter))
		if s := table.Stats(); s.Relays != 1 || s.Links+s.Sources+s.Channels != 0 {
			t.Fatalf("the peer left %+v behind", s)
		}
	})
}

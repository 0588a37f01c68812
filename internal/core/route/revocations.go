package route

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/revocation"
)

// Revocations are flooded as takes are, and each link opens with all of them. The table keeps none itself.

// Revocations are a relay's revocation.Book.
type Revocations interface {
	All() []revocation.Entry
	Hear([]revocation.Entry) (news []revocation.Entry)
}

type revocationsItem []revocation.Entry

// Spread tells the mesh of the news that this relay's files have brought.
func (t *Table) Spread(now time.Time, news []revocation.Entry) {
	t.now = now
	t.spread(news)
	t.maybeFlush()
}

// spread includes the peer that brought the news, since this relay may have added a turn.
func (t *Table) spread(news []revocation.Entry) {
	for _, p := range t.peers {
		if p.offered {
			t.putRevocations(p, news)
		}
	}
}

func (t *Table) offerRevocations(p *peer) {
	if t.cfg.Revocations != nil {
		t.putRevocations(p, t.cfg.Revocations.All())
	}
}

func (t *Table) receiveRevocations(it revocationsItem) {
	if t.cfg.Revocations != nil {
		t.spread(t.cfg.Revocations.Hear(it))
	}
}

func (t *Table) putRevocations(p *peer, entries []revocation.Entry) {
	for part := range slices.Chunk(entries, maxPart) {
		t.pending = true
		p.revocations.add(revocationsItem(part).append(nil))
	}
}

func (it revocationsItem) append(b []byte) []byte {
	return revocation.Append(binary.AppendUvarint(append(b, kindRevocations), uint64(len(it))), it...)
}

func (r *reader) revocations() revocationsItem {
	return revocation.Decode(r.take(r.number("count of revocations", maxPart) * uint64(revocation.EntrySize)))
}

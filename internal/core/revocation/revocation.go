// Package revocation keeps what a mesh has revoked: tokens, signing keys and relays. It is pure.
//
// Each has a count of turns, which is odd while it is revoked. Relays pass on the highest that they have heard of, so a
// revocation outlasts the files that listed it. A relay adds a turn when its file lists what is not revoked, and when a
// whole, newer file drops what it listed. So the last relay to get such a file is the one that lifts it.
package revocation

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
)

// Max is how many a mesh remembers. Beyond that the lifted ones are forgotten, and then the rest apply only where files list them.
const Max = 1 << 19

// lastTurn is odd, so one that runs out of turns stays revoked.
const lastTurn = math.MaxUint32

// An ID stands for what is revoked. It is a digest, since a file's entry may hold part of a token.
type ID [16]byte

// Of returns the ID of a text. Files hold these, so it must never change.
func Of(text string) ID {
	sum := sha256.Sum256([]byte(text))
	return ID(sum[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return errors.New("not a fingerprint")
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// An Entry is what relays tell each other.
type Entry struct {
	ID   ID
	Turn uint32
}

// EntrySize is that of an encoded Entry.
const EntrySize = len(ID{}) + 4

// Append encodes entries.
func Append(b []byte, entries ...Entry) []byte {
	for _, e := range entries {
		b = binary.BigEndian.AppendUint32(append(b, e.ID[:]...), e.Turn)
	}
	return b
}

// Decode reads the whole entries in b.
func Decode(b []byte) (entries []Entry) {
	for ; len(b) >= EntrySize; b = b[EntrySize:] {
		entries = append(entries, Entry{ID(b), binary.BigEndian.Uint32(b[len(ID{}):])})
	}
	return entries
}

// A Book is one relay's knowledge. Relays save it as JSON.
type Book struct {
	Turns map[ID]uint32      `json:"turns"`
	Files map[string]listing `json:"files"`
	// Writes says that the mesh takes this relay's word, which is not so of a pool's. Its files otherwise bind only itself.
	Writes bool `json:"-"`

	swept bool // Turns has none that is lifted
}

// listing is what one of the relay's files has listed, and no later one has lifted.
type listing struct {
	IDs      map[ID]bool `json:"ids"`
	Modified time.Time   `json:"modified"`
}

// NewBook returns an empty one.
func NewBook() *Book { return &Book{Turns: map[ID]uint32{}, Files: map[string]listing{}} }

// Revoked reports whether a revocation is in force.
func (b *Book) Revoked(id ID) bool { return b.Turns[id]%2 == 1 || b.lists(id) }

func (b *Book) lists(id ID) bool {
	for _, l := range b.Files {
		if l.IDs[id] {
			return true
		}
	}
	return false
}

// All returns every entry, in order.
func (b *Book) All() []Entry {
	all := make([]Entry, 0, len(b.Turns))
	for id, turn := range b.Turns {
		all = append(all, Entry{id, turn})
	}
	return sorted(all)
}

func sorted(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return entries
}

// A File is one state of a file that lists revocations.
type File struct {
	Name     string
	IDs      []ID
	Modified time.Time
	Whole    bool // it is known not to have been cut short
}

// Read takes a file's revocations. It returns the news for the mesh, and how many stay in force though the file has dropped them.
func (b *Book) Read(f File) (news []Entry, kept int) {
	was, is := b.Files[f.Name], listing{map[ID]bool{}, f.Modified}
	b.Files[f.Name] = is
	for _, id := range f.IDs {
		is.IDs[id] = true
	}
	lifts := f.Whole && !f.Modified.Before(was.Modified)
	for id := range was.IDs {
		switch {
		case is.IDs[id]:
		case !lifts:
			is.IDs[id] = true
			kept++
		case !b.lists(id):
			news = b.turn(news, id, false)
		}
	}
	if kept > 0 && was.Modified.After(f.Modified) {
		b.Files[f.Name] = listing{is.IDs, was.Modified}
	}
	for id := range is.IDs {
		news = b.turn(news, id, true)
	}
	return sorted(news), kept
}

// Hear takes a peer's entries, and returns the news for the mesh.
func (b *Book) Hear(entries []Entry) (news []Entry) {
	for _, e := range entries {
		if b.Writes && b.lists(e.ID) {
			e.Turn |= 1
		}
		if e.Turn > b.Turns[e.ID] && b.set(e) {
			news = append(news, e)
		}
	}
	return news
}

// turn brings an ID to a state, and adds that to news if it is a change.
func (b *Book) turn(news []Entry, id ID, revoked bool) []Entry {
	turn := b.Turns[id]
	if e := (Entry{id, turn + 1}); b.Writes && revoked != (turn%2 == 1) && turn < lastTurn && b.set(e) {
		return append(news, e)
	}
	return news
}

// set reports whether there was room. To forget that one was lifted can only bring it back, which is the safe side.
func (b *Book) set(e Entry) bool {
	if e.Turn%2 == 0 {
		b.swept = false
	}
	if _, known := b.Turns[e.ID]; !known && len(b.Turns) >= Max {
		if e.Turn%2 == 1 && !b.swept {
			maps.DeleteFunc(b.Turns, func(_ ID, turn uint32) bool { return turn%2 == 0 })
			b.swept = true
		}
		if len(b.Turns) >= Max {
			return false
		}
	}
	b.Turns[e.ID] = e.Turn
	return true
}

// Clone returns a copy to save. It shares the listings, which never change once they have been read.
func (b *Book) Clone() *Book { return &Book{Turns: maps.Clone(b.Turns), Files: maps.Clone(b.Files)} }

// Empty reports whether the book has nothing to remember.
func (b *Book) Empty() bool {
	return len(b.Turns) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(b.Files)), func(l listing) bool { return len(l.IDs) > 0 })
}

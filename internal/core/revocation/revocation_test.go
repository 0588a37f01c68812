package revocation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var stolen, other = Of("stolen"), Of("other")

func at(second int) time.Time { return time.Unix(int64(second), 0) }

func writer() *Book {
	b := NewBook()
	b.Writes = true
	return b
}

// settle has the books exchange all that they know, until none has news.
func settle(books ...*Book) {
	for news := true; news; {
		news = false
		for _, from := range books {
			for _, to := range books {
				news = from.Writes && len(to.Hear(Decode(Append(nil, from.All()...)))) > 0 || news
			}
		}
	}
}

func restart(t *testing.T, b *Book) *Book {
	data, err := json.Marshal(b.Clone())
	next := NewBook()
	if err != nil || json.Unmarshal(data, next) != nil {
		t.Fatal("the book can't be saved and read", err)
	}
	next.Writes = b.Writes
	return next
}

func TestOnlyAWholeNewerFileLiftsARevocation(t *testing.T) {
	for name, c := range map[string]struct {
		file  File
		lifts bool
	}{
		"older":              {File{Modified: at(9), Whole: true}, false},
		"cut short":          {File{Modified: at(11)}, false},
		"another file":       {File{Name: "keys", Modified: at(11), Whole: true}, false},
		"whole and newer":    {File{Modified: at(11), Whole: true}, true},
		"with no true dates": {File{Modified: at(10), Whole: true}, true},
	} {
		a, b := writer(), writer()
		a.Read(File{IDs: []ID{stolen}, Modified: at(10), Whole: true})
		settle(a, b)
		a = restart(t, a)
		for range 2 { // a file that is read twice is no newer for it
			a.Read(c.file)
		}
		if settle(a, b); a.Revoked(stolen) == c.lifts || b.Revoked(stolen) == c.lifts {
			t.Errorf("%s: it is revoked at the relay: %v, and at its peer: %v", name, a.Revoked(stolen), b.Revoked(stolen))
		}
	}
}

func TestAPoolsRelayNeitherRevokesForOthersNorMissesALaterRevocation(t *testing.T) {
	gateway, edge := writer(), NewBook()
	edge.Read(File{IDs: []ID{stolen, other}, Whole: true})
	if settle(gateway, edge); gateway.Revoked(other) || !edge.Revoked(other) {
		t.Error("the edge's file is to bind the edge alone")
	}
	for _, listed := range [][]ID{{stolen}, nil, {stolen}} {
		gateway.Read(File{IDs: listed, Whole: true})
		if settle(gateway, edge); listed == nil {
			edge.Read(File{Whole: true})
		}
	}
	if !edge.Revoked(stolen) {
		t.Error("the edge has missed the second revocation")
	}
}

// Relays get the operator's files late and in any order, restart, and are cut off. What the model says holds whenever all are in reach.
func TestARevocationHoldsUntilEveryRelayThatListedItHasALaterFile(t *testing.T) {
	ids := []ID{stolen, other, Of("third")}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		books := []*Book{writer(), writer(), writer(), writer()}
		files := []File{{Whole: true}}
		for range 60 {
			switch i := random.IntN(len(books)); random.IntN(5) {
			case 0:
				listed := slices.DeleteFunc(slices.Clone(ids), func(ID) bool { return random.IntN(2) == 0 })
				files = append(files, File{IDs: listed, Modified: at(len(files)), Whole: true})
			case 1:
				books[i].Read(files[len(files)-1])
			case 2: // an old file, or half of one
				f := files[random.IntN(len(files))]
				f.IDs, f.Whole = f.IDs[:random.IntN(len(f.IDs)+1)], false
				books[i].Read(f)
			case 3:
				books[i] = restart(t, books[i])
			default:
				settle(books[i], books[random.IntN(len(books))])
			}
		}
		settle(books...)
		for _, id := range ids {
			want := slices.ContainsFunc(books, func(b *Book) bool { return b.lists(id) })
			if i := slices.IndexFunc(books, func(b *Book) bool { return want && !b.Revoked(id) }); i >= 0 {
				t.Fatalf("seed %d: relay %d lacks a revocation that another lists", seed, i)
			}
		}
		for _, b := range books {
			b.Read(File{IDs: ids[:1], Modified: at(len(files)), Whole: true})
			settle(books...)
		}
		for i, b := range books {
			if !b.Revoked(ids[0]) || b.Revoked(ids[1]) || b.Revoked(ids[2]) {
				t.Fatalf("seed %d: once all have one file, relay %d differs from it: %v", seed, i, b.All())
			}
		}
	}
}

func TestAFullBookForgetsOnlyWhatHasBeenLifted(t *testing.T) {
	b := writer()
	for i := range Max {
		b.Hear([]Entry{{Of(fmt.Sprint(i)), uint32(1 + min(i, 1))}})
	}
	if b.Hear([]Entry{{stolen, 1}}); !b.Revoked(stolen) || !b.Revoked(Of("0")) || len(b.Turns) != 2 {
		t.Errorf("the book has %d entries", len(b.Turns))
	}
}

func TestAnIDIsTheSameInEveryRelease(t *testing.T) {
	if text, _ := Of("abc").MarshalText(); string(text) != "ba7816bf8f01cfea414140de5dae2223" {
		t.Errorf("got %s", text)
	}
}

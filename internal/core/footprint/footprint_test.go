package footprint

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"
	"unsafe"
)

func sizes(l *List) (all []uintptr) {
	for _, s := range l.spans {
		all = append(all, s.size)
	}
	return all
}

func TestOnlyMemoryThatExistsIsListed(t *testing.T) {
	var l List
	l.Add(new([100]byte), make([]int32, 1, 8), make([]byte, 1<<20), "path")
	l.Add(nil, (*int)(nil), []int(nil), "", new(struct{}), 7, map[int]int{})
	if got, want := sizes(&l), []uintptr{100, 32, mostOfSlice, 4}; !slices.Equal(got, want) {
		t.Errorf("listed %v bytes, want %v", got, want)
	}
	FetchAll([]*List{&l, {}})
}

func TestPrivateFieldsAreReached(t *testing.T) {
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	keys := &struct{ aead, none cipher.AEAD }{aead: aead}
	var l List
	if !l.AddField(keys, "aead") || len(l.spans) != 2 || l.spans[0].first != unsafe.Pointer(keys) || l.spans[1].size < 176 {
		t.Errorf("listed %v bytes, and not the keys and their cipher's schedule", sizes(&l))
	}
	for _, path := range [][]string{{"none"}, {"none", "x"}, {"absent"}, {"absent", "x"}} {
		if l.AddField(keys, path...) {
			t.Errorf("%v was found", path)
		}
	}
}

type counter struct{ listings int }

func (c *counter) AddFootprint(l *List) {
	c.listings++
	l.Add(c)
}

func TestAListIsRenewedRarelyButForEver(t *testing.T) {
	var l List
	var owner counter
	for _, step := range []struct{ uses, least, most int }{{2, 0, 0}, {2, 1, 1}, {100, 2, 3}, {10_000, 35, 45}} {
		for range step.uses {
			l.Renew(&owner)
		}
		if owner.listings < step.least || owner.listings > step.most || len(l.spans) != min(owner.listings, 1) {
			t.Errorf("after %d more uses there were %d listings, and %d objects", step.uses, owner.listings, len(l.spans))
		}
	}
}

// The race detector runs this too.
func TestObjectsMayChangeWhileTheyAreFetched(t *testing.T) {
	var l List
	object, done := new([40]int), make(chan struct{})
	l.Add(object)
	go func() {
		defer close(done)
		for i := range object {
			object[i] = i
		}
	}()
	l.Fetch()
	Touch(object)
	if <-done; object[39] != 39 {
		t.Error("fetching changed the object")
	}
}

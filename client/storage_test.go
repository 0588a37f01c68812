package client

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/quic-go/quic-go/quicvarint"
)

// wireGroup returns frames of random sizes up to largest, and their encoding.
func wireGroup(random *rand.Rand, largest int) (payloads [][]byte, wire []byte) {
	for range 1 + random.IntN(60) {
		payload := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(largest))
		payloads = append(payloads, payload)
		wire = append(quicvarint.Append(append(wire, 0), uint64(len(payload))), payload...)
	}
	return payloads, wire
}

func TestAGroupThatIsKeptIsUntouchedByThoseThatAreReleased(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kept := map[*Group][][]byte{}
	var like extent
	for i := range 200 {
		payloads, wire := wireGroup(random, 1<<(1+random.IntN(16)))
		store := newStorage(like)
		if err := readFrames(bytes.NewReader(wire), store, 0); err != nil || len(store.frames) != len(payloads) {
			t.Fatalf("read %d of %d frames: %v", len(store.frames), len(payloads), err)
		}
		g := &Group{Frames: store.frames, storage: store}
		for _, f := range g.Frames {
			_ = append(f.Payload, 0xff) // must not reach the next frame
		}
		if like = store.extent(); i%3 == 0 {
			kept[g] = payloads
		} else {
			g.Release()
			g.Release()
		}
	}
	for g, payloads := range kept {
		for i, f := range g.Frames {
			if !bytes.Equal(f.Payload, payloads[i]) {
				t.Fatalf("frame %d, of %d bytes, was altered", i, f.Size)
			}
		}
	}
}

package promises

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/hitless/hitless/client"
)

// keeper is an application that releases most groups at once, and keeps some while the library
// reuses the others' memory. All viewers are in one process, so they share that memory too.
type keeper struct {
	groups []*client.Group
	sums   []uint32
}

func checksum(g *client.Group) (sum uint32) {
	for _, f := range g.Frames {
		sum = crc32.Update(sum, crc32.IEEETable, f.Payload)
	}
	return sum
}

// add takes a group that has been inspected, and returns the numbers of kept ones that have changed.
func (s *keeper) add(g *client.Group) (changed []uint64) {
	const every, most = 3, 2
	for i, old := range s.groups {
		if sum := checksum(old); sum != s.sums[i] {
			changed, s.sums[i] = append(changed, old.Seq), sum
		}
	}
	if g.Seq%every != 0 {
		spoil(g)
		return changed
	}
	if s.groups, s.sums = append(s.groups, g), append(s.sums, checksum(g)); len(s.groups) > most {
		spoil(s.groups[0])
		s.groups, s.sums = slices.Delete(s.groups, 0, 1), slices.Delete(s.sums, 0, 1)
	}
	return changed
}

// spoil writes over a group, as its owner may, and releases it. So any other use of that memory shows.
func spoil(g *client.Group) {
	for _, f := range g.Frames {
		clear(f.Payload)
	}
	g.Release()
}

func TestKeeperSeesAKeptGroupChange(t *testing.T) {
	var s keeper
	payload := []byte("kept")
	s.add(&client.Group{Seq: 3, Frames: []client.Frame{{Payload: payload}}})
	if changed := s.add(&client.Group{Seq: 4}); changed != nil {
		t.Errorf("%v changed, though nothing wrote to them", changed)
	}
	if changed := s.add(&client.Group{Seq: 5, Frames: []client.Frame{{Payload: payload[1:]}}}); changed != nil {
		t.Errorf("%v changed before the group that shares its memory was released", changed)
	}
	if changed := s.add(&client.Group{Seq: 6}); !slices.Equal(changed, []uint64{3}) {
		t.Errorf("%v changed, want group 3", changed)
	}
}

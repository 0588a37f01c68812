package lite

import "hash/fnv"

// Standing is what a library says of itself, as the priority in each of its questions for the clock.
type Standing uint8

// The standings. A session begins as Unready, and any other value counts as that.
const (
	Unready  Standing = 0 // a move would need a handshake
	Ready    Standing = 1 // it has parked a spare connection at another relay
	Brought  Standing = 2 // it is Ready, with a spare that it had before it came
	Spanning Standing = 3 // it is a publisher, and has found relays on two sides of a cut
)

// NameHash stands for a relay's name where only a number fits. A spare connection gives it as the
// end group of a question for the clock, to say that it now stands by for that relay. With Brought it names the spare's relay.
func NameHash(name string) uint32 {
	h := fnv.New32a()
	h.Write([]byte(name))
	return h.Sum32()
}

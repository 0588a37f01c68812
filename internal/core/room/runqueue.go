package room

import "time"

// Handshakes do not wait for a turn, and could fill the queue for the cores, in which links and signs of life would then wait.

// HandshakeRest is how long each core should rest between handshakes, when the most urgent send is
// overdue by lag and so many goroutines wait for each core. Handshakes never stop, since sources and a dead
// neighbour's viewers need them too. A newcomer, who has no picture to lose, gives way almost at once.
func HandshakeRest(lag time.Duration, waiting int, newcomer bool) time.Duration {
	// A rest of 1 ms lets a core take about half of the handshakes that it could.
	const lagForOne, waitingForOne, longest = 150 * time.Millisecond, 2, 20
	behind := lag.Seconds() / lagForOne.Seconds()
	if newcomer {
		const sooner, atMost = 15, 3
		behind = max(behind, min(sooner*behind, atMost))
	} else {
		// A full relay's sends always wait in a burst, and a dead neighbour's viewers come just then. A rest of
		// 2 ms lets eight cores take one neighbour's share of 25,000 within a second.
		const atMost = 1.4
		behind = min(behind, atMost)
	}
	return time.Duration(min(max(behind*behind, float64(waiting/waitingForOne)), longest)) * time.Millisecond
}

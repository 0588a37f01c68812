# A viewer on QUIC resumes late after its only relay wakes

**Found by** a tester of the promises, in one of six runs of `TestPromises/only-relay-sleeps`.

**How it showed.** A Go viewer on WebTransport, over 80 ms with 1% loss, had its first group 3.24 s after the relay woke. That run could not be repeated.
But where each new connection lost one of its first eight packets, 7 viewers of 300 took over 2.5 s, and two over 3 s.

**Cause.** A dial's first packets wait in the paused relay's socket, and quic-go takes that wait for the round trip. It then waits three times as long to repeat a lost packet.
The library's limit on a dial ends the stall, but after a slow first handshake that limit is over 4 s.

**Fix.** Once a handshake is complete, the Go library puts at most 200 ms of it down to the path (`quicmux.TemperFirstTrip`). The slowest of those 300 viewers then took 2.0 s.
The answer to a hello that has been repeated is not timed, so the first measurement can come just after the handshake. The limit then waits for it. A tester who repeated the test found that, in a third of the runs on a busy machine.

**Test.** `TestADialOnQUICDoesNotTakeARelaysPauseForTheRoundTrip` in `internal/transport`.

**Cost.** A client of a swamped relay, or with a round trip over 0.6 s, repeats an early packet once or twice for nothing. A browser's QUIC is its own, and was not measured.

**Tried.** Random loss of 3% did not show the fault in 2,000 returns: most lost packets are noticed when a later one is acknowledged.

# Half hellos keep everybody off QUIC

**Found by** a tester who read the fix for [clients without a token](clients-without-a-token-run-a-relay-out-of-memory.md).

**How it showed.** A client sent only the first packet of each hello, about 600 times a second. For the whole minute, a relay with 1 GiB refused a viewer with a good token on QUIC.

**Cause.** quic-go hands over no connection until its hello is whole. So these could not be closed, and at their limit the newest was refused.

**Fix.** The relay wraps the library's private constructor, and so has each connection from the start. One that waits for its client is a stranger in the ledger,
where the oldest gives way. Only those that wait for the relay count towards the limit at which the newest is refused.

**Test.** `TestFloodOfHalfHellosKeepsNoSourceOffQUIC` in test/e2e.

**Cost.** A call by reflection for each connection. An honest client whose second packet is lost may give way to a flood, and has to dial again.

# A crowd takes up to 29 s to find a relay that has returned

**Found by** a tester of crowded relays.

**How it showed.** The only relay of 12,000 viewers lost power for 20 s, and the last viewer was back 13 s after it. **It is still open** for browsers whose packets are dropped, and for a crowd as dense as that one.

**Cause.** A crowd's dials are spaced by a millisecond for each viewer, and it closed its silent connections in between.

**Fix.** A crowd keeps a silent connection or dial until another replaces it. A relay that resets one, or whose port is closed, is owed a dial outside the spacing. In Go, a TCP connection that does not open is begun afresh within the same dial. Capping the wait at 3 s fails `TestADarkCrowdDialsNoFasterThanItsSiteCanAnswer`, the guard against [the collapse](../site.md#the-collapse).

QUIC ends whatever has had no answer for some seconds, and an unanswered first packet looks the same from a dead relay and a swamped one, so repeating it would be that cap again.
So the Go library knocks, with a packet of an unknown version that any QUIC server answers without state (`transport/knock.go`). If the relay does not answer that either, the dial goes on knocking, and shakes hands once more on its return.
A browser can send no such packet: every dial that it has is a whole handshake if it arrives.

**Test.** `TestACrowdFindsARelayThatWakes` and `TestACrowdFindsARelayThatRestarts` in `internal/policy/move`, and `TestADialThatNeverOpensGoesOnUntilThePathHeals` in `client`. On QUIC, `TestAViewersDialOnQUICWaitsForARelayThatIsAbsent` and `TestAViewersDialOnQUICIsNotRepeatedAtARelayThatIsOnlySwamped` in `internal/transport`, and `TestACrowdOnQUICFindsARelayThatWakes`.
`TestACrowdOfBrowsersFindsARelayThatWakes`, in which dials end too, is expected to fail.

**Cost.** A dark viewer holds up to eight connections, and a site that wakes at once has that many handshakes to finish for it. On QUIC each sends an absent relay 1,200 bytes a second.

**Left open: no fix is possible.** Those 12,000, with 36% on QUIC, now all dial within 2 s of the return. But their handshakes count for 17.6 s of a core, and the relay has four, so no policy has them all back within 3 s.
It refuses those who would queue for over 2 s, and they wait out their spacing. In one run each, nearly all played 10 s after the return both with knocks and without, and 1,702 (void) and 2,209 breached P4.

# A relay that restarts into an overload lists a gap for a segment that it had listed (open)

**Found by** `scale/region-hls` on real machines, 69 times among 99,000 players, in a run whose relays were swamped by handshakes.

**How it shows.** Shaka has a playlist from a relay, which restarts. It finds no other that answers, comes back, and one of the same numbers is now `EXT-X-GAP`. It skips that segment. RFC 8216 section 6.2.1 forbids the change, so the drill counts it under P1. No segment had wrong bytes.

**Cause.** All three faults that it followed were restarts of the relay that gave the playlist. One relay's log was read. Within a second of its start it had changed route or source for 180 tracks, some in the middle of their past, and it skipped 37 groups. A splicer waits for no missing group that is older than 4 s, and a relay knows nothing of what it listed before.

A trace of a small site in the virtual world, whose edges all restarted, showed the steps. A track's past comes oldest first, over links that are busy. Under a second after it was asked for, the splicer delivered the one or two oldest groups and then the newest, in one step. In three of five tracks that was a change to the standby, and the one change that was looked up had the cause `late`. The groups between were fresh for HLS's budget, but a splicer never goes back. `fillBefore` in `session/hls/window.go` listed them as gaps, before any player had been given the playlist.

**Test.** `TestARelayThatRestartsListsNoGapForASegmentThatItHadListed` in `test/feeds`, marked. It needs no crowd: a standby that has just started, and so has no past, and a link of 1 Mbit/s from the main source of a thin channel.

**Tried.** At first it was not repeated: not in four seeds of a small region in virtual time, and not in 84 timings of a past that stops half way while the standby's comes late. There a track starts after the hole, and its playlist is only short.

**Not built.** A first playlist could begin after any hole. That keeps the rule, and the player skips as much or more. A gap at least sends a steered hls.js to look elsewhere.

# A steered hls.js stops at a short outage if its own relay is dead

**Found by** an independent test of the fixes.

**How it shows.** hls.js 1.7 plays at one of two relays that have a `--public-address`. That relay crashes, and the player moves. The only source is then away for 4 s.
The player has a fatal load error and never resumes (P4), in three runs of three. It plays on if its relay is left alive, and with dcde4000.
With three relays it survived an outage of 4 s. One of 14 s stopped it, as it does with dcde4000.

**Cause.** hls.js bars a pathway at each `EXT-X-GAP`, and stays only on the last. Since [the fix for outages](steered-hls-js-stops-at-an-outage.md), `links.pathways` in `internal/session/hls/steering.go` ends with the player's own relay. Two gaps use up the live relay's two pathways.

**Fix.** No order of pathways can help, since any number of gaps leads to the last, whose relay may be dead. So the second round's playlists have `wait=quietly`, and list no outage. They stand still during one, and begin anew after it.
The first round still lists gaps, which tell the page of the outage and take the player away from a relay that is cut off. A last pathway, at a neighbour, is for [a relay that never had the channel](steered-hls-js-stops-at-an-outage.md).

hls.js with two relays, one or two runs each:

| Its own relay is killed | The outage | It shows the new source after |
|---|---|---|
| Before the outage | 3 s, 20 s | 2.4 s, 1.3 s |
| After it, with 2 s groups | 3 s, 14 s | 2.3 s, 4.9 s, and plays on at the neighbour |
| During it | 30 s, 50 s | 1.4 s, 2.3 s |

**Tests.** `test/interop/hls-steering-dead-end.test.ts`, and `TestAnOutageUsesUpNoPathwayOfTheSecondRound`.

**Cost.** The index has one more copy of its renditions. Those playlists stand still and then shrink, both of which RFC 8216 forbids. A player in the second round stays at a relay that is then cut off, for up to 5 minutes.
An older relay ignores the parameter, and lists gaps as before.

**Not built.** Empty segments in place of gaps. By its source, hls.js bars the pathway at the third.

# HLS that any relay can answer

## The problem

HLS assumes one packager: a URL names fixed bytes, and a playlist only grows at its end. Here every edge splices for itself. After a fault
two relays may hold group 981 from different encoders, and a relay that a load balancer picks may never have carried the channel.

## Naming a segment

| Option | Why not, or why |
|---|---|
| Number and source in the URL | The bytes are fixed, so `immutable` would be true. But a relay that took the group from the other source could not answer, and after a crash nobody could. |
| A hash of the bytes in the URL | The same, and playlists would differ between relays. |
| **Number alone** | Either copy is a valid answer: each starts with a keyframe that carries its parameter sets, on the same timeline. |

The number alone leaves one hazard, a cache or a resumed download that joins half of each copy. So `Range` is ignored and the entity tag is a
hash of the bytes. Segments are cacheable only for as long as the relay keeps them, because a channel that restarts may reuse a number.

The length of a playlist depends only on the segments' durations, so relays with the same groups write the same bytes. For the same reason there
is no `EXT-X-PROGRAM-DATE-TIME`: it would come from a wall clock that nothing else trusts.

## A cold relay

HLS watches with a 16 s budget. That makes the ingress keep 16 s, and a cold relay fetches it like any other earlier start. No separate
fetch protocol was needed.

I expected that to be enough. A test that asks a cold relay for everything that a warm one lists then failed now and then. A transit that had only
begun to carry the standby sent its own newer groups at once, the older ones came from the ingress a moment later, and the edge had already started
from the newer. Of four cold relays asked 3 to 6 s after a failover, three listed two or three of the five segments. With the splicer waiting for
earlier groups at the start of a long budget, all four listed five, in 12 to 15 ms.

One case remains. A relay that already carries the track for viewers with a 4 s budget has delivered numbers that can only rise, so it cannot go back.
A second splicer for HLS would cover it, at the price of two verdicts on one track. A player that changes relay needs the next segment, not the old ones,
so I left it.

## An outage

A playlist that stops changing tells a player nothing, and 503 at once makes players give up on an outage that may last seconds. So the playlist
grows by `EXT-X-GAP` at the channel's pace, and turns to 503 only when no real segment is left in it. A gap is never taken back, even if its group
turns up, since a playlist may only be appended to.

## What only a real player showed

ffmpeg and the WebCodecs player decoded every frame while hls.js showed one picture a group. With `frag_every_frame`, ffmpeg 5.1 writes a duration
of 0 for most video samples when audio is interleaved. Decoders go by timestamps, but Media Source Extensions buffered 1 µs of each group. My first
guess was that timestamps in Unix time were too large for the browser; printing the buffered ranges showed otherwise. `hitless publish` now repairs the
durations, and the recipes use `-frag_duration 1`.

## A full relay

Admission counts subscriptions, and HLS players hold none, so any number of them could take the cores from those who were watching.
A relay keeps nothing about a player, but only a new one asks for `index.m3u8`, so that is what a full relay refuses. Refusing segments would
have hurt those who already play. A request that says it comes through a cache is let in: all of a CDN's new viewers hang on that one answer, and cost nothing.

With 32 clients reloading a playlist on a one-core relay, the index got 503 once the core was two thirds busy, after 6 s, and 200 again a second after they stopped.
Every playlist was served meanwhile. A crowd that arrives faster than the relay measures its cores, within about 4 s, still gets in.

# HLS in paced parts

## The problem

HLS players were 7 to 9 s behind. Low-latency HLS lists a segment in parts while it is still being made, but here a group can be replaced by the standby's until it is whole, and a playlist can take nothing back.

A model of two edges, played by hls.js 1.7.5 and Shaka 5.3.8 through three deaths of a source, gave:

| Design | hls.js delay, s | Shaka delay, s | Runs that froze: hls.js, Shaka |
|---|---|---|---|
| Whole segments | 6.6 | 6.6 | 0 of 1, 0 of 1 |
| **A whole group, listed as parts at their own pace** | 3.6-4.1 | 3.1-3.4 | 0 of 5, 0 of 6 |
| One part of 2 s | 4.6-5.7 | 2.5-3.6 | 0 of 3, 2 of 3 |
| Four parts at once, and a hold-back of 3 s | 3.5 | 2.9 | 1 of 1, 0 of 1 |
| Parts of an open group, then gap parts | 2.1-2.2 | 1.5-1.6 | 3 of 3, 2 of 3 |

## What was built

Parts are a view of the same segments, so editions, stand-ins and silence have them with no code of their own. [Subtitles stay whole](bugs/hls-js-loses-subtitles-in-parts.md). A part is half a second whatever the period, and shares the group's bytes. A group of 0.5 s is a segment of one part.

| Question | Chosen | What lost |
|---|---|---|
| How a playlist's URL asks for parts | `?delay=low`. An older relay or cache drops it, and serves whole segments. | A path, which a neighbour in a rolling upgrade would answer with 404 |
| When a part is due | By the later source of the pair | By the earlier. With a skew of 500 ms the drill's Shaka had 74 ms left with no fault, against 566. The median delay rose from 3.15 to 3.4 s. |
| A first part's name | As a segment's: the first source's, or a redirect. A hint is then always right. | A guess at the source, which needs a second kind of redirect |
| A later part's name | It has the hash of its whole copy, and any other copy is refused with 404. | A redirect, which would mix two copies behind a balancer |
| A hinted part whose group has come | Sent at once | Holding it until it is listed, which only takes from Shaka's buffer |
| A hinted part that became a gap | An empty 200 | 404. After an outage of 10 s, Shaka asked again five times a second, and froze for 23.5 s in two of six runs. Now 11.6 to 13.0 s in four. |
| A reload that waits in vain | Answered after 1.2 s, or 0.9 s for a cache | The specification's three target durations: hls.js leaves the relay after 1.6 s |
| The hold-back behind a cache | 3.2 s, for 1.6 | nginx wakes collapsed requests every 0.5 s, and needs a timeout to leave a silent relay. With that at 2 s Shaka froze in one of four runs, and at 1.3 s it kept 0.6 s. |

## A player's first playlist states durations 20 µs short

Chromium reports a buffer that ends at 18 s as 17.999999. At a new relay hls.js then takes the segment that it has just played for the one it needs, and waits until that one's parts have left the playlist. It froze for 2.1 s in two of four runs.

| Durations | hls.js, at a crash between two groups | Shaka, on groups of 0.5 s | Shaka, on 2 s |
|---|---|---|---|
| True | Froze in 2 of 4 runs | No skip in 4 | No skip in 2 |
| 1 ms short | No freeze | Skipped a segment in 6 of 8 | No skip seen |
| 3 ms short | No freeze in 8 | Skipped in 12 of 12 | |
| 3 ms short, but true in the first playlist | No freeze in 8 | No skip in 8 | Lost most pictures, in every run |
| **20 µs short, only in answers to requests that don't block** | No freeze in 12 | No skip in 4 | No skip in 4 |

I guessed that Shaka wavered at 1 ms, which is its threshold for going by a segment's date, and tried 3 ms. A dump of its index showed the cause. It places its first playlist by the durations and the next by the dates, so one segment is entered twice, and when that entry goes its position is one too far.

The fourth row was committed before I had tried Shaka on it with groups of 2 s. Shaka places a hinted part by the durations and the next by the date, and Chromium drops the pictures after such a step until a keyframe. The drills' model reads no dates, and saw nothing.

What works is an error that Shaka can't see and that never adds up. hls.js asks a new relay once without blocking, and keeps that answer's offset when the playlist slides.

## Two copies of one group

A player that changes relay within a group goes on with the new relay's playlist. That relay can't know which copy the player began with, since the request says nothing of it. Fetching the other source's copy would therefore mend only a request that was already in flight, and was not built. [The limit stands](bugs/parts-of-two-copies.md), and parts are off by default.

## The drill's viewers

A model takes parts as its player does, and reports a group once it has them all, with the time at which the whole group would have had to come to play the same. The judge therefore counts freezes as before. It is told what the player had of an unfinished group at the end of its stay, which would otherwise count as a freeze.

The first model of Shaka was too kind by a part: Shaka counts its hold-back from the end of the hinted part.

At an edge that is three quarters full (`bursts` and `rush`, two seeds each), 2 to 6 of 36 players of parts froze for up to 0.2 s, nearly all of them Shaka. A deadline 0.7 s earlier for parts changed nothing, since groups that are owed go first. A longer hold-back would take hls.js further past 4 s.

## The hold-back

That 4.3 s came from pages that started together on a busy machine: the time that hls.js takes to start stays in its delay. `hls-delay.bench.ts` starts them one at a time, at eight places in a group.

| Hold-back | hls.js: 2 s groups; 0.5 s | Shaka: 2 s; 0.5 s | Shaka's least buffer | Models that froze in `bursts`; `rush` |
|---|---|---|---|---|
| 1.6 s | 3.47-3.69; 1.74-2.21 | 2.73-3.05; 1.15-1.57 | 0.8 s | 2 to 6 of 36 in each run |
| **1.85 s** | 3.70-3.92; 2.13-2.43 | 2.99-3.31; 1.48-1.86 | 1.0 s | None in five seeds; 1 to 6 freezes in three of five |
| 1.6 s, and no hint in a browser's first playlist | | 3.28-3.59 | 1.3 s | None in one seed of `bursts` |

In one of the 16 starts with 1.85 s, on groups of 0.5 s, Shaka stood for 0.1 s in its first seconds. The other rows did not look so early.

The last row looked best, and passed the drills. But with no hint real Shaka takes the open segment for finished, waits for the next, and stops once. `EXT-X-START` can't set the two players apart either, since both take it for their hold-back.

**At a change to the slate** hls.js stopped for 0.4 s. Its blocked reload was answered in vain just before the slate's group came. It then asked without blocking, was answered at once, and waited a second. Such a request is now held too, once the next group is overdue by a part. In three runs in Chromium hls.js did not stop, nor did Shaka in the two with this hold-back.

ffmpeg 5.1, GStreamer 1.22 and mpv 0.35 each played both kinds through a source's death, for 24 s or more, and lost no picture.

## A rush

In `rush` with parts, 36 players join in 0.2 s at a port that they fill to 73%. Each needs nearly 3 s of media to start, which is a second of the whole port for all of them. I took it that a player which has begun waits for its next part behind everybody else's first. Every freeze that was looked at fell in a player's first 2.5 s, and lasted 0.55 s at most. None came at the faults.

| The relay | Freezes in seeds 0, 2 and 5 | Median delay, s |
|---|---|---|
| As it was | 3, 2, 7 | 3.95-4.2 |
| Gives a part a later deadline for being older | 9, 4, 7 | 4.35-4.65 |
| Gives it an earlier one for being newer | 4, 1, 2 | 4.15-4.25 |
| Answers one index in 33 ms, so that none waits over 1.2 s | 1, 0, 2 | 3.6-3.8 |
| One in 80 ms | 0, 0, 0 | 3.35-3.55 |
| **[Probes the port with players' segments](bugs/hls-players-overfill-a-port-of-unknown-rate.md)** | 0, 0, 0, and none in nine more | 3.85-4.1 |

The last row was built for another fault. The commit before it had 4, 3 and 5 freezes, so my guess was at most half the cause: the relay had not found its port's rate, and no order of its own could matter.

Spacing the indexes cures it too, but the last player then waits 2.9 s for a picture, to be spared half a second's stop. By its source, Shaka with the preset gives up an index after 1.5 s.

## Presets

The manual's recipe gave hls.js no retry after a segment's timeout. With parts one is nearly always in flight, so the playlist's timeout and the part's came together, and the second was fatal. The preset for parts allows two, and stays 3 s from the end. With 2.8 s, Shaka had 0.3 s left at worst.

## Against the specification

Only excerpts of its second edition were at hand, so part of this is from memory. Apple's authoring rules of June 2025 were read. No Apple or Android player ran.

| Mismatch | Verdict |
|---|---|
| A quiet pathway has `EXT-X-PART` with no `EXT-X-PART-INF`, and stands still in an outage | True: section 4.4.3.7 requires that tag. Adding it would not mend the playlist, whose one part grows at each reload, and hls.js would take its hold-back from it. A playlist that moves has gaps, and [hls.js stops at those](bugs/steered-hls-js-stops-at-an-outage.md) once it has no pathway left. So only players in script get such pathways. Apple's and Android's are known by `User-Agent`, and a browser's own by `X-Playback-Session-Id` or `Sec-Fetch-Dest`. |
| media3 is reported to stall on leading gaps | Not checked. A joiner's playlist leaves out an outage that is over. |
| `EXT-X-INDEPENDENT-SEGMENTS`, though a long group's later pieces lack a keyframe | True, and the tag is gone. It is optional, speaks for every segment (4.4.2.1), and can't be taken back. Without it a native player may fetch a segment twice at a change of rendition. A part says truly whether it is independent. |
| No blocking reloads or rendition reports | Playlists with parts have both, subtitles included. Reports name only the renditions that the relay is serving. Whole playlists need neither. |
| The steering manifest is fixed | Allowed: `RELOAD-URI` and stable ids are optional. A drain is survived as a crash is. |
| The relay prefers HTTP/1.1 | True, for parts: the low-latency profile asks for HTTP/2, and Apple says that its players otherwise fall back to the usual delay. TLS has chosen before the player or the channel is known, so every browser would pay half as much CPU again for what no player here can test. The packaged nginx offers HTTP/2. |
| No I-frame playlists, caption language or `CLOSED-CAPTIONS=NONE` | Apple's authoring rules (4.4, 8.10) ask for the language, so captions now have `und`. They ask for I-frames only for scrubbing (6.1), and a relay keeps 12 s. The last would be false once a source began to send captions, so it is said only [where Shaka needs it](bugs/shaka-fails-on-a-short-playlist-of-parts.md). |
| A standby's segment is a redirect | Apple's rule 8.18 forbids that, and the specification doesn't. Kept: [otherwise one URL has two bodies](bugs/one-segment-url-has-two-sources-bytes.md). |
| The index gave the slate's format | Fixed, and `slate.test.ts` checks it. |
| `Vary: User-Agent` splits a cache's index | Needed, since the index depends on it. It is one small file a player. |

## Shaka at a crash, on whole segments

It can still freeze for a moment: a reload that just misses a segment leaves 2 s, and its retry and its tick can take 2.5 s. Stating `HOLD-BACK` would cure that, and was not built. hls.js would pay for it too, and it overrides the four segments that a tuned Shaka needs.

## Players a core

The targets, 2,300 with whole segments and 1,300 with parts, came from adding up the cost of requests that a client makes back to back. `PLAYERS=120 bench/hls/run.sh` plays models of 3.1 Mbit/s at their own pace instead, and both are missed by far. The machine was busy; each row is three runs in turn.

| | Whole segments | Parts |
|---|---|---|
| The relay | 825-852 | 593-614 |
| The packaged nginx, in front of it | 979-1,087 | 595-619 |
| The relay, in a second set | 841-950 | |
| c47ae07b, in that set | 907-1,001 | |

No player froze. The relay's figure includes the ingest of its two channels. On an idle machine with 400 players nginx gave 796-1,107 and 585-690, so the load here explains little. There the relay, before parts too, refused some of the 400, who came within 6 s.

[Later work](hls-speed.md) found that the light load was half of that. A profile with parts has a third in writing bodies, and 3% in blocking. The rest is spread over `net/http`, and nothing was optimized.

## The details at 4b03ebaa

The manual gives only the outline of these.

**Low delay**

With `hls: {delay: low}` in the [line-up](../docs/line-up.md), the index leads to Low-Latency HLS, which [halves the delay](../docs/performance.md#results). The relay still waits for a whole group, and then lists it in parts of 0.5 s, at their own pace. No part is ever withdrawn, so failovers stay hidden. Apple's players are untested, and want HTTP/2, which the [packaged cache](../docs/hls.md#behind-a-cdn) offers.

- A player that changes relay within a group can join two sources' copies, and show a damaged picture until the next keyframe. That takes relays that are on different sources. Groups of 0.5 s avoid it.
- hls.js has about 1 s in hand, and Shaka 0.5 s. It freezes once if a lone source or a busy edge is later than that, or if a track is lost at both sources.
- It makes four times the requests.

**Limits**

- Playlists [depart from the specification](bugs/hls-playlists-bend-four-rules.md) in four ways. A relay's first can have under six segments, a format change has no `EXT-X-DISCONTINUITY`, an update can be 4 s late, and a segment with no declared period can exceed the target duration. With [parts](hls-parts.md), a blocked reload is answered after 1.2 s at most, and a player's first playlist states durations 20 µs short.

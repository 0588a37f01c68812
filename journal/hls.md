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

The number alone leaves one hazard, a cache or a resumed download that joins half of each copy. So `Range` is ignored, the entity tag is a
hash of the bytes, and [all copies but one are behind a redirect](bugs/one-segment-url-has-two-sources-bytes.md). Segments are cacheable only for as long as the relay keeps them, because a channel that restarts may reuse a number.

The length of a playlist depends only on the segments' durations, so relays with the same groups write the same bytes. Apple's rules
want `EXT-X-PROGRAM-DATE-TIME`, which is the one exception: unless timestamps are Unix time, each relay dates the first group by its own clock and the rest by their timestamps.

An initialization segment is named by a hash of the codec, profile, size and sound format. A hash of its bytes would differ between two like encoders,
and a player that changed relay would ask for one that the new relay never had. For an unlike pair it does, and [gets that relay's own](bugs/hls-relays-refuse-each-others-initialization-segment.md).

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

## A channel that nobody watches

Its ingress kept 4 s, so the first player waited for a third segment, and got half of the six that Apple asks for. An ingress now keeps 14 s of CMAF tracks.
With ten unwatched feeds of 3.6 Mbit/s at one ingress, and four of them asked for at another relay:

| The ingress keeps | The index comes after | Segments | Its anonymous memory |
|---|---|---|---|
| 4 s | 2.5 to 3.5 s | 3 | 52 MB |
| 14 s | 0.37 s | 6 | 130 MB |

A mesh with no HLS players pays that too. The oldest groups go first when memory is short.

## MP2

A broadcast feed with only AC-3 and MP2 showed nothing in hls.js. I took it that Chromium had neither codec, but it decodes MP2 from `audio/mpeg`, and only refuses it in MP4.

| The segments, and the variant's `CODECS` | hls.js in Chromium |
|---|---|
| MP4, `mp4a.6B` | No variant is playable |
| Packed audio, `mp4a.40.34` | A picture without sound: it accepts that name for a variant, and drops a rendition that has it |
| Packed audio, no `CODECS` | Both play, and do in Shaka |

`CODECS` is left out only where no sound is AAC or Opus. A group without the main language has no default, so that a player with AC-3 should prefer the other; no such player was at hand.
The feed then played for 125 s through the death of each sender, an ingest and an ingress, with every cue, and no wait after its first half second.
For AC-3 alone, a variant with no sound would give a picture. It was not built, since a television could step down to it.

## A device that lacks the main language's codec

That feed's English is AC-3, so everybody in Chromium heard German, and nothing said why. Our own player did the same if the German was AAC, or if a standby lacked the English track.

| Option | Outcome |
|---|---|
| Leave out a group that lacks the main language | Not built. Chromium would show nothing, even to a viewer who wants German. |
| A default rendition with no URI | Not built. It says that the sound is in the picture's segments, which is false. |
| Silence under the main language's name, as the default | Not built. A television with both codecs could take it for the real thing. |
| **A first rendition of silence, in the language `zxx`, and no default** | hls.js and Shaka both start on it, and both play German when asked. |

Its playlist is the German one's with `_s` in each URL, and a segment is made on request from that one's times. So it needs no state, and is the same at every relay.
A relay of ae1f77f5 does not know the mark, and serves the German. A channel with no picture gets no such rendition, and nor does a codec that the relay has no silent frame for.
A television that steps down to that group now gets silence where it got German; none was at hand.

`<hitless-player>` plays the picture alone, says that it lacks the codec, and offers the other languages.

## An outage

A playlist that stops changing tells a player nothing, so it grows by `EXT-X-GAP` at the channel's pace. A gap is never taken back, even if its group
turns up, since a playlist may only be appended to. At first the playlist turned to 503 once it held nothing but gaps. That seemed honest, and it ended
hls.js for good after 13 s. With gaps for as long as the outage lasts, hls.js and ffmpeg both resume.

Gaps are due by the clock, and no longer by the edge's `unavailable`, which never comes for one track while another flows. The clock allows for how late the last group was.
Otherwise a source that had slipped by 5 s would find every one of its numbers already taken by a gap.

## A missing track

Gaps keep a sound playlist in step, but a browser plays only what is buffered for both sound and picture, so they would still stop the picture. The relay lists
silence instead. A silent AAC frame is a few bytes with no bands, and needs no encoder. Its timestamps come from the picture's segment of that time, so nothing drifts. The groups in which the sound
leaves and returns are padded, and hls.js played 14 s without sound with one buffered range. A missing video rendition borrows the segments of its nearest sibling.

## A playlist is a function of the groups

The three sections after this one tell how relays counted on across a restart, and how bookmarks, counts, eras and runs tried to make their counts agree. Six bugs stayed open,
since a relay that missed an event cannot know of it. All of that is gone. [The publisher keeps the numbers rising](numbering.md), and a relay counts nothing.

| Case | Now | What lost |
|---|---|---|
| Numbers fall, the codec or the period changes, or the channel returns after `EXT-X-ENDLIST` | The playlists end. For 40 s the index names new ones by `?from=`, and their segments have URLs of their own. Every index also names the publisher's run. | Without the run, a new player from a relay that had missed the end was told of it by one that had not. A new path: an older relay would answer 404 for it, and the cache recipe already keys on `from`. |
| Another sample rate | No discontinuity. For ffmpeg alone, the index puts the sound's timescale in the playlist's URL, and any relay converts to it. | Converting to the first timescale that a relay saw, which is history. Not converting starves ffmpeg's picture. Converting for every player gave one number two URLs, by which source a relay had, and hls.js stopped in one run of four. |
| A leap in the numbers | Gaps before the new group, so the playlist keeps its length. For a player that joins then, the index has `EXT-X-START`. | Ending the playlist. And gaps before a cold relay's first group too: hls.js never started on groups of 3 s or more, since it began in a gap. |
| Numbers in milliseconds | Divided by a power of two below the stride | Dividing by the stride, which is an estimate: 1,999 for 2,000 moves every number. The price is a gap of 1 ms for each group, which hls.js and ffmpeg played through with no interruption. |
| Dates | The origin that the publisher states, which a pair agrees on | Each relay's clock, with which no cue could be the same everywhere |
| Cues from before a relay came | Each group restates the recent ones, and the start of a break that is on | Repeating them on their track, which other viewers would get twice. Restating only the start left the break open at a relay that came just after its end. |

The cost is that players of a stock source must load the index again after it restarts from 0, where they played on at a relay that had seen it.

## Players from before a new count

Ending the playlists cost more than I had thought. These are the seconds of picture that hls.js played in the 30 s after the main source was killed, one run each, with ae1f77f5's publisher, which shifts nothing:

| The next source | ae1f77f5 | Playlists that end | Now |
|---|---|---|---|
| Counts from 0 | 30.1 | 4.8 | 30.1 |
| Is a standby 500 s behind | 28.2 | 5.7 | 29.1 |
| Is one 500 s ahead | 28.2 | 28.2 | 28.2 |
| Has groups of 1 s, or 4 s | 30.0, 28.1 | 4.8, 4.7 | 30.0, 29.0 |
| Has AV1 for H.264 | 30.0 | 4.8 | 30.0 |
| Has Opus for AAC | A fatal error | 4.7, and the end | The same |

New players still get the source's own numbers. Earlier players' playlists go on with copies of the new segments, shifted by how far the origin moved, in whole target durations.
That needs no discontinuity, and the target duration stays, since a longer group is cut. Relays that saw the change list the same bytes, unless their measures of the origin round apart.
A source that states no run is known in URLs by its origin. The cost is a copy of the media for each count that still has players, up to eight.

Two faults showed on the way. A stand-in can have a number from before a leap and times from after it, so only a real group may fix the numbering. And `keepPace` never returned if one peer stood in for every number, which seeds 77 and 219 of `TestNonsenseFromASource` reach.

Six seeds of 300 left a playlist standing still, as a source came back a few numbers behind the gaps, and its groups were dropped until it had caught up. A group that is a whole budget behind the gaps now starts a new count. A margin of two periods left three of the six.

## Counting players

A relay keeps nothing about a player, and an id in the URL would defeat caches. Each player fetches each segment once, so the count is the most fetches that one of the last six has had, over all renditions.

## A restart

| Option | Result |
|---|---|
| The new count as it is | The media sequence falls, and players wait until it has caught up. |
| A media sequence from the wall clock | Not built. Every relay would agree after a restart, but an encoder that is 50 ppm off would set an old and a new relay two segments apart each day, with no fault at all. |
| Counting on, with a discontinuity | hls.js played on. ffmpeg showed the new picture, and never any sound again. |
| **The same, and timestamps that go on too** | Both play on. |

ffmpeg ignores discontinuities, and always reads the rendition whose next timestamp is lowest. Once the picture had gone back to 0, the last packet of old sound was never
the lowest. I expected a leap forwards to be safe. One of 89,000 s starved the sound just the same, which fits a comparison modulo MPEG-TS's 2^33 ticks; one of an hour did not.
A standby at 44.1 kHz starved the picture, since ffmpeg skips a second `moov` and read the new timestamps in the old timescale. So a track keeps its first timescale as well.
Only such segments are copied and rewritten.

The price is state that other relays lack. Restarting the relay under hls.js gave:

| Before the relay's restart | hls.js |
|---|---|
| A failover to a like standby | played on |
| One to a standby with a larger picture | played on |
| One to a standby with another sample rate | stopped, on a playlist that it could not match with the last |

So numbers and timestamps are left alone whenever they rise, and a changed segment has a URL that no other relay uses for other bytes.

Players match renditions by their discontinuity sequence, so a change of format in one track begins a new era for the whole channel. A change of picture size [begins none](bugs/hls-js-stops-at-a-relay-that-once-played-the-standby.md).
The time between two runs is [the publishers' measure](bugs/hls-relays-number-a-restart-differently.md) where they state one, since relays can round their own differently.

## A relay that missed the restart

One relay's count outlives the restart for as long as it has players, so weeks later an upgrade of that relay froze them all. A new relay has nothing in the
groups that shows a restart. Only the first of these options was built and measured; the others were reasoned through.

| Option | Verdict |
|---|---|
| **A bookmark in the playlist's query, and a leap where it doesn't fit** | Chosen. The URL is the only state that outlasts every relay. With the relay killed and restarted after a restart from 0, and after a new sample rate, hls.js stopped before and plays on now. |
| Numbers from the groups' birth, or their date, at every relay | An encoder's clock drifts against it, so relays would disagree with no fault at all. Coarse steps only make that rarer, and miss a restart within one step. |
| The ingress keeps the count, and health records carry it | Exact while the mesh remembers. But a lone relay forgets, an older relay on the way drops the records, and they come a second after the groups. |
| The new relay works out the old one's numbers from the bookmark | Rounding can leave them one apart, and hls.js stops on a number that names another URL. A leap leaves no number in common. |
| The new relay adopts the first player's count | Any viewer could then set everybody's numbers. |

A leap raises the two sequence tags, and [the timestamps](bugs/ffmpeg-loses-its-sound-at-a-relay-that-missed-a-restart.md). It depends on the bookmark and, by the hour, on how far the timestamps went back, so relays that
missed the same restart agree. A bookmark is reused for an hour, which gives a cache 24 copies of a playlist for each day that its players have watched.
It does not make all relays agree: a player that returns to the relay that counted on sees the numbers fall.

## Players who join after the restart

The relay that counted on gave that count to every later player too, for as long as it had any. So once one relay behind round robin had been restarted, the two disagreed for
everybody and for good, though most players had never seen the old numbers. The fact that every relay has is the source's own numbering, and only a player from before needs another.

| Option | Verdict |
|---|---|
| **A new count for later players, beside the old** | Chosen. It is the same code as a relay that has only now been asked, so the two agree by construction. The old count goes with its last player. |
| One count, with each playlist and segment shifted for its bookmark | Not built. Segments would be rewritten for each request, where now that is done once. |
| The relay that counted on leaps too, once the old segments have left | Not built. All relays would then agree for every player, but ffmpeg, which plays on today, would stop at each restart. |
| The publisher goes on from the count in the mesh's health records | Not built. The two publishers of a pair could round it differently, and would then be misaligned. |

The new count starts 40 s after the discontinuity. Sooner, it could meet the discontinuity again in the 16 s that it fetches, or reuse a number that a cache holds.
Two counts can differ in timescale, so that is now in the names of initialization segments and of converted segments.
A file that both counts hold is served by the newer. At first the older served it, which kept that count alive for ever.

A relay was added 50 s after a restart from 0, and three ffmpeg players then asked the two at random for 25 s. Before, 70 of 360 requests failed, and the players decoded 0, 354 and 444 pictures.
After, none failed, and each decoded 804. The player from before the restart played on in both.

What is left is a player that lived through the restart, and alternates between a relay that saw it and one that did not. The second cannot know the first's count.

## A long group

The target duration may not change, and no segment may outlast it. So a long group is cut at each period, and takes the numbers that its source skipped.
If its end shares a number with the next group, the two are joined, which keeps the numbers the same on every relay. The later pieces start without a keyframe, which costs only a player that joins there.

## Rates

A player reads `BANDWIDTH` once. Measured over the first seconds of a ladder that opened on black, 3,000 and 600 kbit/s were advertised as 135 and 133. They are now 3,111 and 711 with
sound when the encoder declares its rates, and 2,415 and 687 from the picture's size when it doesn't. The estimate gives way to measurement after two segments above an eighth of it, unless they are [of a still picture](bugs/hls-index-understates-the-bitrate.md).

## A token for each viewer

With the token in the query, every viewer has a cache key of their own. Dropping the query from the key gives the channel to anybody. Checking signatures in the cache needs
keys and a script there, and would miss revocations. So the cache asks the relay, at an empty URL, once in 10 s for each viewer. The token goes at the front of the path, where
relative links keep it, so playlists are shared too. Behind nginx, 53 requests for segments from 22 tokens cost 17 fetches, one for each segment.
The test first counted none: ffmpeg asks for ranges, and nginx answered them with 206 from its cache. The recipe now turns that off.

## Channels that don't exist

Each request held one of 8,192 places for several seconds while it waited for a catalog, so 14,000 of them got real channels a 503. The relay already lists the mesh's channels
for moq-lite, and HLS now asks that list first. With the same 14,000, both real channels started.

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

## Content steering

A player that talked straight to a relay stopped for good when that died. The index now lists two public neighbours as pathways, and the manifest is a `data:` URI, so nothing is needed from the dead relay.

| The player's relay is | hls.js 1.7.5 | Shaka 5.3.8 |
|---|---|---|
| Killed, or drained | No interruption | No interruption |
| Paused, with default settings | A freeze of 3.7 s, in an earlier trial | A freeze, and a skip |
| Paused, with 1.5 s to the first byte | No interruption | No interruption |

Each ran once or twice, with a neighbour that had never carried the channel. `test/interop/hls-steering.test.ts` now runs both on a secured mesh.
At a kill or a drain, hls.js kept at least 3.8 s buffered and Shaka 1.8 s. At a pause hls.js kept 2.3 s, but Shaka 0 to 1 s in three runs. One more segment of delay made that 1.9 to 3.2 s in six.

Links that began with `//` would have spared the relay from knowing its scheme. hls.js took them, but Shaka bans a pathway by its host name, finds none in such a link, and so bans all.
Pathway clones would have left the index short. But a clone replaces only the host name in Shaka, and relays may differ by port.
Only a request whose `Host` is the relay's public address is steered. Going by `Via` alone would lead a CDN's viewers around it if it sent none.

`cookie-origins` and `proxy-protocol` are lists, since reflecting any origin or believing any header would be unsafe. The PROXY header is optional, so that a balancer's host can also run a probe or a peer.

## Beside nginx

CPU for each request on TLS, in µs, with one core each and 32 connections, three runs in turn on a busy machine (`bench/hls/run.sh`):

| | ae1f77f5 | Now | nginx |
|---|---|---|---|
| A playlist | 81-96, 661 bytes | 72-81, 254 bytes | 38-40 |
| With one token | 96-112, 2,628 bytes | 79-98, 531 bytes | |
| A segment of 750 kB | 625-716 | 609-816 | 771-775 |

A playlist is now written and compressed once for each change. With a token for each player it still is for each request, which this did not measure.
The handler is 18% of a playlist's profile, and the rest is `net/http` and the kernel. A player of 3 Mbit/s costs four times as much in segments as in playlists, so I left that gap.

That benchmark missed the worst cases: browsers use HTTP/2, and each has its own token. With those, in µs:

| The client offers HTTP/2 | 2a768fc0 | The same on HTTP/1.1 | Now | nginx |
|---|---|---|---|---|
| A playlist | 104-152 | 37-49 | 42-53 | 23-27 |
| With a token each | 138-190 | 106-125 | 76-102 | |
| 43 kB | 247-278 | 99-118 | 62-85 | 88-104 |
| 750 to 910 kB | 1,464-1,910 | 747-877 | 642-876 | 1,018-1,137 |

- The relay now prefers HTTP/1.1, which is the second column. A browser opens a connection for each request in flight; I did not measure what those cost in files and handshakes.
- A playlist is compressed once for each length of token, since the compressed text only points back to the token's first place.
- A segment's TLS records leave in batches of 64 kB, with no copy before them.

A profile then showed that sharing the compressed text failed, silently, for 10 lengths of token in 500, and that the benchmark's own tokens had one of them. The compressor's longest match is 258 bytes, and it wrote out what was left over.
Each part of a token is now a match of its own. Side by side, in three and five runs, in µs:

| Change | A playlist | With a token each |
|---|---|---|
| Tokens of every length share the text, which grows from 520 to 670 bytes | 42-57, then 45-56 | 89-102, then 47-66 |
| Eight header fields, so that their map doesn't grow; shared values | 47-53, then 40-51 | 58-65, then 53-63 |

nginx took 24-29, and a handler of `net/http` that only writes 270 bytes 27-33. What is left above that is spread over the header fields, deadlines and the count of what a client holds.

## Where it stands

HLS viewers were to be part of the main job. That is not wholly so: the speed of parts is missed, and so is a region's scale. Drills are in virtual time, with the model of the players, unless a browser is named. No Apple or Android player has run.

| Item | Result | Shown by |
|---|---|---|
| Viewers in drills | Met. At a region's scale **the first run collapsed**: its scenario asked for 114% of the ports, and [the overload fed itself](bugs/newcomers-take-players-open-files.md). **[So did the second](bugs/a-region-with-hls-players-collapses.md),** at 49%. | `TestDrillsWithHLSViewers`, `hls-model.test.ts`, `scale/region-hls` |
| One queue, and room | Met. Players hold no seats, and count by their bytes. | `hls/bursts`, `hls/rush`, `TestNoPlayerOfPartsFreezesInARush` |
| Paced parts | Built, and off by default. **A player that changes relay [can join two copies](bugs/parts-of-two-copies.md)**, as the guarantees say. | `TestDrillsWithPacedParts`, `TestAPlayerThatChangesRelayWithinAGroupGetsOneCopy` (marked) |
| The player's own relay | Met for a crash or a drain, and for silence with the presets | `hls-steering.test.ts` in Chromium |
| Sessions past a short token; reports of freezes | Met | `cdn.test.ts` |
| The mismatches with the specification | [Each has a verdict](hls-parts.md#against-the-specification). **Quiet pathways and the choice of HTTP/1.1 still depart from it.** | `TestALongGroupIsSplit`, `TestADevicesOwnPlayerGetsEachRelayOnceAndNoPlaylistThatStandsStill` |
| The known issues | **[Some stay](known-issues.md#hls).** The wrong answers among them are two copies in one group, an ended playlist that is live at a relay that starts, a short playlist after an ingress restarts, and a gap after a restart into an overload. | Each row names its test, if it has one. |

| Target | Result | Shown by |
|---|---|---|
| A delay of 4 s, and 2.5 s with groups of 0.5 s | Met when [last measured](hls-parts.md#the-hold-back): hls.js 3.7-3.9 and 2.1-2.4 s, and Shaka less | `hls-delay.bench.ts` |
| A source or upstream relay fails | Nobody froze or skipped, with segments or parts. After an outage of both, hls.js can stand once more. | `hls/sources`, `hls/outage` (marked) |
| The relay crashes or drains | Nobody froze or skipped: 12 seeds of a crash with segments, two of them earlier failures, and three with parts | `TestNoShakaFreezesAtItsRelaysCrash`, `TestNoShakaSkipsAtANeighbourThatLackedItsChannel`, `TestDrillsWithPacedParts` |
| It goes silent | Nobody with the presets in six seeds, though Shaka can be left with 0.15 s. Met behind the cache. | `hls/edge-silence`, `cdn.test.ts` |
| It is cut off, which was no target | Nobody with segments. **With parts there were 11 to 22 freezes among 100 players**, and no skip. | `hls/edge-cut-off`, `TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff` |
| A full edge, half on HLS | No harm in three seeds with segments, or two with parts | `hls/full-edge` |
| 2,300 players a core; 1,300 with parts | 2,236-2,429; **967-1,124**, [which is traced](hls-speed.md#what-stands-in-the-way). nginx serves 891-1,279; 616-678. **Admission let in 940** when last measured. | `ALL=1 PLAYERS=1200 bench/hls/run.sh BINARY` |
| ffmpeg, GStreamer and mpv | They played both kinds [when parts were built](hls-parts.md#the-hold-back). | |

The fixes since a710b8a2 were compared with it on 150 players of parts, on a busy machine: 660, 700 and 673 a core before, and 664, 672 and 679 after. With 250 players the host stalled in half of the runs. The newer build was the worse in all six pairs, by 4 to 11% in the three with no freeze. In a profile no step of the handler has grown by over 0.4% of the whole.

## The details at 4b03ebaa

The manual gives only the outline of these.

**HLS**

Every CMAF channel is served as HLS, including all channels from `hitless publish` and `hitless ingest`. A segment is one group, and its media sequence is the group's number. Relays therefore list the same segments under the same numbers, with the [exceptions](../docs/hls.md#where-relays-differ) below.
`EXT-X-PROGRAM-DATE-TIME` comes from the timestamps if they are Unix time, and otherwise from the publisher's clock.

- `TRACK.list.m3u8`: The last six target durations, or more in an outage. Keep the query that the index adds to its URL.
- `TRACK.init-ID.mp4`: An initialization segment. `TRACK.init.mp4` is the latest.
- `TRACK.NUMBER.m4s`: A media segment (with `-PART`, a part), or a [redirect](../docs/hls.md#where-relays-differ) to it. Keep its query too. MP2 and MP3 are packed audio, in `.mp3`.
- `TRACK.NAME.subtitles.m3u8`: Teletext subtitles as WebVTT.

**What a player gets**

- Audio is missing: Silence, for AAC, MP2 and stereo Opus.
- A standby has another audio codec: Silence too until the failback, or gaps for AC-3 and for a channel with no video. A page that reloads the index gets the standby's audio.
- The only audio is AC-3 or E-AC-3: Chrome and Firefox, known by `User-Agent`, are offered the video alone.
- The device can decode only other languages: It starts on a rendition named `silence`, and the viewer can choose a language.
- One video rendition is missing: The nearest rendition in the same codec.
- An outage: `EXT-X-GAP`. The playlist keeps its start for 900 groups. Shaka stops at a longer outage, unless its `streaming.failureCallback` is `() => player.retryStreaming(1)`.
- It joins in an outage or just after: Its playlists begin after those gaps, once the outage is over. Shaka can fail to load until then.
- A new resolution, profile or sample rate: A new initialization segment, which ffmpeg 5.1 ignores.
- A source returns with another group length, or counts its groups again: The playlist goes on, with the new media cut and numbered to fit it. Some segments may then begin without a keyframe.
- A source other than `hitless publish` or `hitless ingest` has counted again, and the player comes to a relay that missed that: `EXT-X-ENDLIST`. The page must reload the index.
- Every source has finished: `EXT-X-ENDLIST`.
- The channel restarts after its end, or a source changes its own audio codec: `EXT-X-ENDLIST`. The page must reload the index, which names new playlists.
- No such channel: 503, after up to 6 s.
- The relay is full: 503 for the index, unless the request has a `Via` or `CDN-Loop` header.
- The tracks are not CMAF: 501.

**Behind a CDN**

Whatever needed a token is `private`, so a cache can't leak it. A `public` channel's files are `public`, but for an index that was asked for with a valid `?jwt=`, whose links keep the token.
Nothing is cacheable past its token's expiry, and errors are `no-store`. When a channel ceases to be public, the media that had been listed to a player with a token stays public for up to 10 s.

**When the player's relay goes**

A relay that starts serving a track has its last 14 to 16 s. It has less if the track's ingress has just restarted, or its first moq-lite viewer has just come. A draining relay serves HLS for up to 15 s more.

A player that uses a relay's `public-address` is given up to two neighbours as content steering pathways. hls.js 1.7 and Shaka 5.3 then play through that relay's crash or drain. To leave a silent relay before the buffer runs out, they need the presets in the [browser package](../web/README.md):

hls.js leaves a pathway for 5 minutes after a failure or a gap, so the index lists each relay at least twice, except for the players of Apple and Android. The later pathways list no outage: their playlists end in one `EXT-X-PART` with `GAP=YES`, and begin anew after it.

**Where relays differ**

- Two relays may have one group from different sources. Either copy plays, and no URL gives both: the listed one serves the line-up's first source, or without a line-up the source named `main`. For any other it redirects, which costs a round trip.
- A relay that was cut off lists gaps for that time. It still serves such a group if that comes later.
- A relay that has just started serving a track may list fewer segments, and has none from before a new count or group length. A player that joins there is listed no older ones elsewhere.
- In an outage, a relay that was not serving the channel answers 503. It answers 304 to a browser that has seen the gaps, and with one gap on the last steering pathway.
- Only a relay that saw a source count again can go on with the playlists from before.

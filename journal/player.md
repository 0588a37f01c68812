# The web player

**Problem.** A web developer had only an example on Media Source Extensions, 3.5 s behind the camera, with no languages, ladder or following of the source's clock.
The demo and the live page each had another such player. A prototype on WebCodecs had shown that 0.4 s can be hitless, with a bridge. [low-latency](low-latency.md) has the relay's side.

## One design for both modes

A whole group is a copy that arrives all at once, and the bridge is a second pair of decoders. So the modes differ only in when a copy reaches the reel, and in two rules of the playhead.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which clock leads | The page's, steered by the earliest arrival of the last 20 s. Sound is resampled to follow it. | The sound card's: there is none while sound is muted, blocked or absent, and it still drifts from the source's. |
| A whole group that is later than the buffer | The playhead goes back, within the budget, and regains the time at 0.5% | Skipping its late part, which would show part of a group |
| How sound gets out | Blocks are resampled in the page, and scheduled on exact frames up to 400 ms ahead | A worklet, as in the prototype, needs `script-src blob:` or a second file. `playbackRate` resamples each block alone. |
| Timestamps that leap or go back | Groups are placed by their births, so both tracks get one shift | Starting afresh, which loses the buffer |
| MP4 | 200 lines of our own | @moq/hang copies every frame twice, gives no codec string, and brings an older @moq/net. It could not go in the binary either. |
| The binary's pages | The element without the library, as a committed bundle of our own code. The page feeds it groups. | The whole bundle would put @moq/net's code in the tree, and `go install` can't run npm. An operator's browser may not reach or trust the public port. |

**The buffer at low latency** is 300 ms. The bridge must arrive within it: 100 for the standby's lag, up to 75 for the relay's gathering, and the rest for a keyframe's crossing, decoding and the sound card.

## The ladder

Groups are sent as they are made, so their arrival can't show that a line is wider than the track. The player therefore watches a higher rendition beside its own for one group, and keeps it if that comes in time.

It steps down when frames come ever later, since a failover makes them late only once. My first rule went to the rung that the measured rate would carry. In virtual time, with a line that
falls from 100 to 4 Mbit/s under a track of 6, that froze whole groups for 160 ms, because the group under way must be fetched again. Going to the lowest rung, and climbing from there, froze nothing.

A trial that took 1.5 s passed at first. The next group then took as long again, and froze the picture for 130-170 ms in Chromium. The limit is now half a group and a third of the buffer,
so a climb needs a line of about twice the new bitrate. A line that falls from 12 to 0.9 Mbit/s under a track of 3 still costs a group.
That trial also showed QUIC's least burst of ten packets overflowing a 100 ms queue: no group came for 30 s, where with two packets it played.

## What the benchmark found

Each row is `stills.bench.ts` before and after that change alone, in one or two runs.

| Fault | Before | After |
|---|---|---|
| Early frames that were read together passed for one frame of 2 s | A joiner was 0.9-2.4 s behind | 0.45 s |
| The relay ranked live frames level with movers' first groups, so a dead relay's crowd held up the bridge | Stills of 166-450 ms | 47-58 ms |
| After a failback the bridge stayed on the source now on the air, until a whole group named that. The player now knows a source by the run on a group's first frame. | 820 ms, if it died in that group | 39 ms |

In virtual time, a slow catch-up on a narrow line also moved the clock back though the bridge was playing: a still of 880 ms, and 352 with only one of two rules mended.

## Other runs

| Run | Result |
|---|---|
| The 24 faults with the standby 100 ms behind, again at d24189b3 | 37-56 ms, and no picture lost |
| 12 stalls late in a group, on a line of 80 ms and 1% loss | 37-51 ms, but **183** once, for the source at 6 Mbit/s with the standby 100 ms behind |
| 12 faults late in a group, in Firefox 157 | 36-55 ms, but **116** once at 6 Mbit/s |
| Sound through the 72 faults | One gap, of about 60 ms |
| The main source 100 ms behind its standby | The delay is 0.1 s longer |
| 55 minutes of a source that runs 200 ppm fast, in both modes | No wait. The delay stayed at 3.0-3.1 s and 0.34-0.40 s, and the heap at 4-6 MB. |
| A tone from eight kinds of feed, in both modes and browsers, for 6 s each | One gap in 32, in Firefox at low latency |

Firefox ran through `FIREFOX=PATH test/interop/run.sh test/interop/player.test.ts`, with PulseAudio's null sink as its sound card. Two of those tests fail there:
moq's browser publisher does not connect, and the driven browser does not block sound.

## What is left

- A source that dies within about 0.3 s of a failback takes the bridge with it. For a stock source, which states no run, that is its whole first group.
- A new token restarts the player, since the library can't change one.
- The ladder follows the line, but not a slow decoder or the element's size.
- Safari, phones, hardware decoders, H.265's decoding and a real sound card are untried. The edges were half full by their ports, not their cores.

## The details at 85d7d45d

The manual gives only the outline of these.

**The web player**

In `web/src/player`, `core` makes the decisions, `media` parses catalogs and containers, and `page` uses the browser's APIs. The demo and the live page embed a committed bundle, so run `npm run embed -w web` after a change.

**Attributes**

- `language`: A code such as `de` or `deu`, or an audio track's name. The default is the main audio. If that can't be played, other languages play only on request. Once the chosen language has played, the player is silent while no source has it.

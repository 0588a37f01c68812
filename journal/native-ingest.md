# MPEG-TS to tracks, without ffmpeg

## The problem

A source was two ffmpegs, `hitless mend` and `hitless publish`. Cues, teletext and sound that began late vanished in the MP4 between them, two programmes became two
qualities of one, and a loss had to be smuggled through as a NAL unit. [ingest-door](ingest-door.md) has the network side.

## Our own demuxer

mediacommon's reader drops or passes on a damaged picture without a word, and has no sections. `format/mpegts` already found losses for `hitless mend`, so it gained tables
and PES packets. `format/elementary` finds pictures and blocks in the bytes, whatever the packets; the library still reads the codecs' headers. Three of its results needed correcting:
H.265's profile flags keep their escapes in `hvcC`, MP3's frame length is doubled at the low rates, and LATM's padding is an error.

A picture is emitted when the next begins, which gives both its end and its duration. Emitting at the stuffing that ends a PES packet would save up to a frame, but some muxers
stuff within a picture, and the duration would be a guess. I did not build that: the delay is 11 ms at the median as it is.

## Loss

| Sign | What is done |
|---|---|
| The transport lost under 15 packets | The counters say which streams, so a lost block of sound spares the picture. |
| It lost more, or cannot say | Every stream has a gap. |
| A gap after a whole picture, and the next is one frame on | Nothing was lost. This is also how an unmarked splice passes. |
| Any other gap | The next sample is marked, and the cutter aborts its group at once. |

The cutter follows an aborted group to its end. Leaving it would have started the search for the grid, which holds back the other rungs of a ladder.
The sweep of losses found that a feed of only keyframes then began a group a frame early. Lost AAC is still filled with silence: to abort would give a lone source 2 s of it in place of 21 ms.

## Names

| Option | Why not |
|---|---|
| By position, as in MP4 | A description that the PMT lists only now and then renames all that follow it. |
| Always by language | A channel with one sound would have no `audio`, and would not pair with an ffmpeg pipeline. |
| By language only where there are several | Two receivers that start either side of a PMT's change would disagree. |
| **The first main sound is `audio`, and the rest go by language and role** | Chosen. Two encoders that list languages in other orders differ, which the edge [mends](../docs/live-edge.md#languages). |

## Cues

A cue's number must rise, and be the same from both sources. Its time of arrival differs with which repeat a receiver saw. Its splice time does not rise, since a return can be announced before
its break. So a cue waits until 0.5 s before its picture, and is numbered by its splice time. That gives up the feed's pre-roll of some seconds, which an advert server might want.

ffmpeg 5.1 rewrites SCTE-35 as private PES packets. Those are read too, since a feed with AC-3 needs ffmpeg to reach a browser.

## Subtitles

A track of their own would need the edge's dating, stand-ins and gaps for a third kind of media. They travel in the picture's frames, as captions do, and HLS writes each segment's WebVTT
from that segment. In hls.js they changed within two frames of their pictures. The cost: muxers send teletext later than the picture of the same moment, so a change near a group's end slips to the next
group's start. Our libraries don't read them. Only level 1's Western alphabets are known, and only generated pages were tried.

## Steps in the times

A held picture comes out only after a sender's pause, which hid the pause from `steps`, and left the channel 10 s behind the clock. A picture before a leap was stretched over it, which cost its group.
Timestamps alone cannot tell a leap from a still picture, and the time since the last sample cannot tell it from a backlog. A leap is therefore a gap that puts a steady feed further ahead of the clock than it has been.

## Speed

`bench/ingest`, on 22 cores with a load average of 50 to 200 from other work, so the shares of a core are high, and noisy. Each row is one change, for each 6 Mbit/s feed.

| Change | Feeds | Before | After |
|---|---|---|---|
| ffmpeg's pipeline to native, three alternating runs | 1 | 17.9-20.6%, 129-136 MB, p99 141 ms | 5.9-6.3%, 19 MB, p99 28 ms |
| Fragments written without reflection, and repeats found without a map: 11% and 9% of the profile | 1 | 8.8% | 7.4% |
| One core in place of 22; two gave 6.5% | 1 | 7.4% | 4.9% |
| Going back to one core after a burst, as at the start | 1 | 5.9-6.3% | 5.1% |
| `GOGC=50`, measured together with the second row | 50 | 2.5%, 10.0 MB | 2.3%, 7.4 MB |
| Sixteen sockets on SRT's port, with `GOGC=50`; three alternating runs on 32 idle cores | 200 | 2.1-2.3%, 8.5-9.3 MB; 924, 226 and 0 groups dropped | 2.9%, 7.1-7.2 MB; none dropped |
| Groups are dropped once no connection can ask for them; data only, of which 4 MB is the idle process's | 1 | 12.6-13.3 MB | 10.1-10.3 MB |
| Timer slack of 2 ms while on one core; 1 ms and 5 ms each gave 4.5%. Side by side | 1 | 5.7% | 4.0% |
| Both, in three alternating runs on a busy machine | 1 | 6.9, 4.8, 7.5% | 4.4, 4.1, 4.2% |

A third of a lone feed's time was the kernel's switching of threads, and 29% was the runtime's monitor, which sleeps for 20 µs at a time. Go's own profiler does not show that thread; `perf` did.
The slack left the delay at 9 ms. 10 MB for a whole process is out of reach: before any feed it has touched 16 MB of its own code.

I looked again for a cheap cause, in `/proc/PID/smaps` and with `GODEBUG=inittrace=1`, and found none. One run of a plain `go build`, with a feed of 6 Mbit/s from ffmpeg, in MB:

| Resident | Idle | With the feed |
|---|---|---|
| The program's code | 8.3 | 8.9 |
| Its read-only data | 8.8 | 10.1 |
| Heap, stacks and the runtime's own data | 5.0 | 12.7 |

The first two rows are clean pages of the file, which every hitless process on a machine shares. All package initialisers together allocate about 1 MB, half of it in go-mp4.
A separate, smaller program would cut the first two rows, but the third is over the target by itself.

From datagrams to cut groups takes 0.1% of a core (`BenchmarkFeed`, 715 MB/s). The rest is nearly all gosrt, which hands each packet through three goroutines and has timers of 10 ms,
and the kernel. Only an SRT receiver of our own would change that. A lone feed's memory is mostly the program's; each further one holds 1.5 to 3.5 s of frames for a relay that may fail.

One socket overflowed in each of its three runs, and sixteen in none. That costs a third more CPU, which I did not trace. On the busy machine 200 feeds failed either way: one socket brought no frame,
and sixteen dropped 341 groups in one run and brought no frame in another. The senders and the relay were as starved as the ingest.

## Tried as a user

Two copies of a broadcast-like feed, with AC-3 and MP2 made AAC by the manual's recipe, went by ffmpeg and by srt-live-transmit to two ingests of a secured mesh. Two hls.js players, in English and German,
played 150 s without a stall through the death of each sender, of an ingest and of an ingress. They had each cue from their joining on, once. The same feed untranscoded is published, and hls.js in Chromium refuses it, having neither codec.

A second trial found that the recipe left teletext out, and that ffmpeg moves it by seconds unless told not to. It also found that ffmpeg's `setts` stamps the first block of a second sound in the wrong unit, at three starts of four.
`steps` took that for a splice and shifted the whole feed by three hours, which only the partner's numbering undid. A sound's first block now counts only if the second follows it.

Fuzzing found two panics on NAL units of one byte. One was in the reading of parameter sets that MP4 input and `hitless watch` share.
Field pictures were tested on a stream written by the test, since x264 makes none. No hardware encoder, and no HE-AAC, was at hand.

## The details at 85d7d45d

The manual gives only the outline of these.

**What is carried**

A stream that starts late is added, and one that changes PID keeps its track. Audio-only channels work.
Surround AAC should have a standard layout, so give ffmpeg `-af aformat=channel_layouts=5.1` when it encodes 5.1. Another layout, such as `5.1(side)`, is carried from ADTS and RTMP once the feed has stated it, which ffmpeg does only at its start. Chromium and ffmpeg play that, and other decoders may fail on it.

**Packet loss**

A group with such silence is *in doubt*. So is one that may have lost video: it has a gap in its timestamps, or the feed lost other packets just then. Viewers get the partner's copy of it if that is better, unless the source is taken or failback is manual. That takes a live partner with the same timestamps, and makes the group wait for the later source. A doubt about video that comes in four groups in a row is taken for the feed's own way.

# MPEG-TS out

**Problem.** Affiliates and compliance recorders take MPEG-TS. `hitless watch | ffmpeg -f mpegts` had no cues or subtitles, and sent no pictures and showed no gap through an outage.

## The multiplex has its own clock

The clock counts packets, so each PCR is exact and never steps. Groups are put on it by one shift for all tracks. A fault can then change only the shift, and never the PCR, the tables or the counters.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| What sets the timing | `Group.Age`, with groups handed over at once | The library's fixed age. The first group and one after a gap are exempt from it, and those are the very ones that set the clock. Groups that come early also let the rate rise before it is needed. |
| A step in the channel's times | A new shift | A discontinuity in the PCR, at which decoders flush. |
| The rate | Constant, and without `--rate` it only rises | A variable rate has no PCR accuracy. A rate fixed from the first group fails if that is a still picture. |
| A group that exceeds `--rate` | Left out whole | Sending it late makes every later one late. |
| Drift | The pace follows the groups' ages ([by a median](bugs/pcr-runs-fast-after-a-change-of-delay.md)), within 100 ppm | None: 80 ppm uses up the spare 0.35 s in 73 minutes. |
| A PID with nothing to send | An empty packet twice a second | Silence is a first-priority error (1.6). The outage still shows as 2.5. Repeating pictures would hide it from a compliance recorder. |
| A file that exists | Added to | Truncating it lets a restart wipe a recording. |

go-astits makes the PES and transport packets. Its tables have no SDT, no programme descriptor for `CUEI`, and no PMT of more than one packet, and it can't pad teletext's PES header, so those are written here. mediacommon's writer, which wraps it, puts the PCR on frames, so it has none in an outage.

## Checks

TSDuck is in neither Debian nor conda-forge, so no outside tool has given a verdict on ETSI TR 101 290 as such. The tests' analyser is our own. ffmpeg checks the counters, decodes each codec, and reads the teletext with libzvbi.

A channel of 6 Mbit/s ran for 85 s through a source's crash, a relay's crash, 17 s with no source, and an encoder's restart. `tsreport -b` read the file, and what libsrt received:

| | File, `--rate 8Mbit/s` | SRT |
|---|---|---|
| Longest gap between PCRs | 29.9 ms | 29.9 ms |
| Error from a straight line, at 90 kHz | 0 | 0 |
| Continuity errors | 0 | 0 |
| Pictures begin before their decode time by | 471-700 ms | 476-700 ms |

Another run went through `renumbered` with no hole between pictures, and then to `ended`.

`bench/tsout/first-priority.sh` holds what tstools, ffmpeg and GStreamer read to the limits of the first priority. It fails on a capture with packets cut out.
A file, UDP and SRT each passed it over 143 s, through a source's crash and return, a paused ingress, an edge's crash, pause and drain, and 17 s with no encoder.
There was no sync or continuity error. The PAT and the PMT came every 0.1 s, and each PID at least every 0.5 s. All 2,900 pictures decoded, which is all but the outage.
Trying real destinations found [four bugs](bugs/mpegts-out-loses-what-it-was-given.md).

## Cost

The aim was 3% of a core for 6 Mbit/s. These ran side by side for 20 s, on 32 cores with a load average near 60.

| Output | Share of a core |
|---|---|
| MP4 to a pipe, for comparison | 1.9% |
| File | 2.3% |
| UDP, a call for each datagram, every 10 ms or 20 ms | 6.1%, 4.8% |
| UDP, cut up by the kernel, every 10 ms or **20 ms** | 4.5%, **3.2%** |
| SRT with a passphrase, every **10 ms** or 20 ms | **9.8%**, 8.8% |

The guess that the muxer would be the cost was wrong: it is a tenth. The rest is waking and sending. SRT misses the aim: gosrt has its own tick of 10 ms, and makes a call for each datagram. UDP pays for its saving with 20 ms of jitter.

### The floor

Those shares swing with the machine. These ran side by side four times for 25 s, with a programme of 8 Mbit/s. The lower rows are small programs that only send that rate.

| Process | Share of a core |
|---|---|
| MP4 to `/dev/null` | 0.9-1.1% |
| File | 1.2% |
| UDP | 1.6-1.8% |
| SRT with a passphrase | 4.1-4.3% |
| Only a tick of 10 ms | 0.5% |
| That, and a call for each datagram | 1.0-1.1% |
| Only gosrt | 2.6-2.9% |
| Only libsrt, as `srt-live-transmit` from UDP | 2.2-2.5% |

Receiving the channel and gosrt alone make 3.4 to 4.0%, so SRT can't meet the aim on this library. In a profile, gosrt's sending was a third of the time, and parsing and muxing a fifth.
The rest was flat: waking, acknowledgements and allocation. gosrt takes no socket from its caller, so its datagrams can't be batched from outside.
Starting our tick with the library's saved 0.05 to 0.3 points in three runs. It was left out, since each datagram may then wait a whole tick.

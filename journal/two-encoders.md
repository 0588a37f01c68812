# No picture twice between two encoders

## The problem

A group starts only at a keyframe. If two encoders have keyframes of their own, a change between them must skip or repeat, and it repeated at two phases of five. A test demanded that it skip nothing, which no design can do.
Their timestamps can't be compared, so only arrivals show what overlaps. Those are out by the skew: an encoder that takes 0.4 s longer looks just like one whose keyframes are 0.4 s later.

## The design

- **The publisher says whether it shares its partner's clock**, in a box in each group. It knows best, since it has seen whether their shifts come to agree. The line-up's `encoders` replaces that judgement, and reaches it with the relay's word on the timeline. The mesh protocol has no part in it.
- **Between such sources a group must begin a whole skew, 0.5 s, after the last one ended.** The edge passes over any other. Both libraries do so across a move.
- **Bytes excuse a group from that.** Each states a checksum of its first sample and of the last group's. So one encoder that sends RTMP to two ingests loses nothing, as before.
- **Sound comes from the picture's source** while shifts differ.
- With equal shifts, two groups may overlap by 30 ms of pictures or 250 ms of sound. It was a quarter of a group.

## Measured

Two ffmpegs encoded one bar code of the wall clock, into two ingests of a mesh of three. The main one was killed, and `hitless watch` recorded. Each case ran once over SRT and once over RTMP, which agreed to 0.04 s.

| The standby's keyframes are later by | 0 | 0.4 s | 0.8 s | 1.2 s | 1.6 s |
|---|---|---|---|---|---|
| c47ae07b | nothing | skips 0.4 | skips 0.8 | **repeats 0.8** | **repeats 0.4** |
| Now | skips 2.0 | skips 2.4 | skips 0.8 | skips 1.2 | skips 1.6 |

Nothing repeated either with the standby 0.45 s slower, at a move, at a failback, with a library of c47ae07b, or with one such ingest. Relays of c47ae07b still repeat. With `encoders: shared`, two RTMP encoders with the same keyframes and 0.3 s of skew lost nothing.

## Cost

A change skips up to 2.5 s and the pair's skew. No design skips less: a standby that is 0.45 s sooner sends just what one that is 0.5 s later does with keyframes 0.95 s earlier, and that one's group would repeat. Playback can resume 4.5 s after the fault, which is over P2's 3 s. The first two columns are worse than before. Two encoders that have the same keyframes but neither timestamps nor bytes in common need `encoders: shared`.

## What was tried

| Option | Verdict |
|---|---|
| The edge infers two feeds from unlike shifts | One feed has unlike shifts for seconds after a splice. An earlier trial lost a group at two such tests. |
| No margin for skew | Tried in virtual time, at eight phases and three skews. The worst skip fell from 2.3 s to 1.8 s. But a standby that was 0.4 s slower repeated 0.24 s, which P1 forbids. A group can begin up to 2 s after the last one ended, and takes 2 s more, so even then P2's 3 s are missed at half of all phases. |
| Let a group pass if it follows on to within a picture | Not built. Phase and skew can cancel, and `shared` says it for certain. |
| Delete the checksum of a feed's opening, and take feeds that count from 0 for one | Four tests of encoders that start apart fail. |
| Delete it, and take them for two | Three tests of a late receiver fail, with 8 s shown twice. So it stays, as evidence for a line-up that says nothing. |
| The library compares by the clock at every change of source | Its dates err older by up to 0.5 s, and it dropped a group that the edge had rightly passed. |
| Sound follows its picture by a planned move | One lost picture had left the two on different encoders for 7 or 8 groups. After a trial it was 4 or 5. With no trial it was about 2, but at two phases of eight the move was undone. Refusing the other's sound leaves only the group that was lost. |

## What no rule can tell

Two MPEG-TS encoders that count from 0 and start within 0.6 s look like two that were started on one input, which the promises cover. They are taken for such, and a change to the earlier one repeats the difference. `encoders: separate` cures it. `TestEncodersThatRestartTogetherRepeatNoPicture` is marked.
An HLS player that changes relay goes by numbers alone, so [a relay that starts](bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md) leaves out what might repeat.

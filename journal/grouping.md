# Numbering an encoder's groups

## The problem

Two publishers that never talk must give the same number to the same two seconds, whenever each of them starts. A group must be finished as
soon as its last frame is in, and never if it was cut short.

## Options

| Rule | Fails on |
|---|---|
| Count keyframes | A publisher that starts later. |
| Round each keyframe's time to the nearest boundary | Two keyframes a group, and scene cuts. At 29.97 frames a second with a keyframe in 60, it skips a number every 33 minutes. |
| Require keyframes on multiples of the length | Contribution feeds, whose phase is arbitrary. |
| **A grid**: group N begins at the first keyframe from N lengths on; the phase is learnt from the first two that are a length apart | Chosen. The first group is held back until it is whole, which costs a viewer of whole groups nothing. |

Audio is cut on the video's grid. At 29.97, keyframes forced on the clock and keyframes every 60 frames look the same for the first 17 groups,
so the numbers go by `--group` alone and the grid follows the keyframes. A pair of the second kind must state `--group 2.002s`.
[Guessing from the phase](bugs/keyframes-on-the-clock-lose-groups-at-29.97.md) lost groups.

Finishing a group at the next keyframe would be simplest. With a fragment a group it makes every group 2 s later, which is all of the
budget, so a group is finished when its durations add up.

## What ffmpeg 5.1 taught us

- `frag_every_frame`, the obvious flag, is faulty whenever packets queue in the muxer, as they do when it remuxes MPEG-TS or FLV. The queued
  sample is dated by its *end*, with no duration and no composition offset. Decoding showed audio frames 2048, 0, 2048, 0 ticks apart, and
  one channel's audio never began a group. Times and durations are repaired. B-frame offsets can't be, so that input is refused, and the recipes use
  `-frag_duration 1`, which has no such fault.
- Copied AAC has no decoder configuration until its first packet, so those recipes need `delay_moov`.
- A killed ffmpeg and a finished one both close the pipe. Only the finished one writes an `mfra` box, so that is the test of a clean exit.
- A splice from an encoder without B-frames to one with them makes decode times overlap by two frames. Shifting them at the source would
  need negative offsets in every group, so `hitless watch` squeezes the overlap instead, and leaves presentation times alone.

## Libraries

mediacommon writes fragments and parses parameter sets; for headers see [encoder-headers.md](encoder-headers.md). Its fragment parser ignores `first_sample_flags`, `trex`
defaults and absolute data offsets, all of which ffmpeg can use, so fragments are read with go-mp4's box parser.

## What ordinary encoders showed

Some forty kinds of ffmpeg output went through `publish`, `watch` and HLS in real time, and the frames that came out were counted. The tests that
cut a file in memory had passed all along, since they have no budget.

| Input | What happened | Now |
|---|---|---|
| A fragment a group, with B-frames and sound | 94 of 657 audio frames arrived. The fragment ends where the next keyframe is decoded, some 70 ms before the boundary, so each audio group waited 2 s for its last three frames and went stale. | The audio group ends with the fragment. |
| A time code or subtitle track | The header was refused, with advice that didn't help. | Such tracks become padding before the library parses the header. |
| Opus in 5.1 | It was published, and could not be decoded: the header that we write has no channel map. | The encoder's own header is passed on. AAC in 5.1(side), which is what AC-3 becomes, is refused. |
| A file without `-re` | It was over in 0.2 s, with exit code 0. | Refused. |
| A hole in an MPEG-TS feed | A group of one frame that lasted as long as the hole, which would also set an HLS playlist's target duration for good. | The group is aborted. |
| Sound that stops | No picture for 22 s: ffmpeg waited 10 s to interleave, and the source was late for good. | The recipes have `-max_interleave_delta`. |

For the first, cutting all audio 250 ms early would keep unlike encoders in step, but would part every new publisher from its older twin. Refusing
the input would break those who only serve HLS, whose budget is 16 s. Pacing a file that comes too fast lost to refusing it: a live encoder whose clock
runs fast would be held further and further back.

AV1 needed only its codec string: its keyframes carry their own sequence header. libaom has no header before its first packet, so it needs `delay_moov`.

## A variable frame rate

Of twelve kinds of input with frames of unequal length, seven lost frames or groups.

| Cause | Now |
|---|---|
| With B-frames, a keyframe is decoded a few frames before it is shown, so by a time that varies. The durations added up to a group while its last frames were still to come. The group was finished without them, and they counted as a missed boundary. | Once the length of samples has changed, such a group waits for the next keyframe. That costs one frame's time. |
| A keyframe forced on the clock comes with the next frame, which may be several mean frames late. | After four changes of length in two groups, it may be 3/16 of a group late. |

Waiting for the keyframe always would be simpler, and would delay every group of every ordinary encoder. The wider tolerance needs four changes because
a lost packet makes two, and a lossy feed's second keyframe must not pass for its first.

A picture that stands still for seconds and has B-frames still loses the group after the still: ffmpeg stretches its keyframe, exactly as over a hole in a feed.
Such an encoder is seconds late anyway, so the manual says to repeat frames.

## The details at 85d7d45d

The manual gives only the outline of these.

**hitless publish**

A wrong keyframe interval ends the command only at the start. Once a track has made three groups in a row, missing keyframes are logged, and it resumes when they return.

# Keyframes that move

## The problem

An encoder forces a keyframe at an advert break, and counts its interval from there. A looped file does the same at each turn, and x264 at each scene cut. The cutter ended the group at its old boundary, and had no group for the pictures from there to the next keyframe.
A healthy pair lost 0.2 to 1.8 s at each break, and the tests excused it. With real ffmpeg, a file of 9 s lost 100 pictures of 1,000.

## Something has to give

A group begins with a keyframe, must fit a budget of 4 s, and was numbered by its timestamp. A file of 9.8 s has five GOPs. To keep 4.9 numbers a turn, every tenth turn needs a group of 3.8 s.
So one of four things goes: pictures, the budget, the timestamps, or the tie between numbers and timestamps.

| Option | Verdict |
|---|---|
| Run on to the next keyframe, always | Groups of up to 4 s. They go stale, and players with 1 s of margin freeze. |
| Move the forced keyframe's timestamp to the boundary | Reasoned, not built. Each break leaves a hole of up to a second in the times, which a player shows as a freeze, and the shifts add up ahead of the clock. Rough splices worked like that, and no longer do. |
| End a group at any keyframe past its middle | Reasoned. It needs no wait, but scene cuts would then set the boundaries, and those differ between renditions and encoders. |
| **Move the grid, and no timestamp** | Chosen. One group is short or long. Cues, captions and lip sync are untouched. Numbers drift from timestamps. |

The last had been [tried and undone](bugs/keyframe-forced-late-costs-a-group-of-sound.md), because whatever started later numbered by timestamps again. Now a cutter that starts carries the drift on from the relay's memory of the channel or from its partner's mark.

## The rules

- A keyframe up to 0.36 s into a group makes it run on. A later one ends it. I began with half a group, but HLS splits a segment of over 2.5 s, and a player's margin must also cover 0.5 s of skew.
- Only the boundary shows whether a keyframe restarted the interval, so the pictures from it are held until then. The result depends on the feed alone, and a pair agrees.
- A hold delays early frames, so the cutter learns. After a restart and no scene cut it cuts at once. After two scene cuts and no restart it holds only in a group's last 0.2 s, or at a cue. A feed that has had both is always held.
- Sound keeps the old boundary, and takes up the next. It may be ahead of its picture or behind, so any other rule would part two encoders.
- A keyframe that is put off is awaited for up to 0.75 of a group. That needs the next picture's kind, which the readers of MPEG-TS and RTMP know when they emit a picture. Waiting for it always would delay every group by a frame. MP4 with a fragment a picture does so once a keyframe has been put off, so only the first costs pictures.

## What failed on the way

| What showed | Cause |
|---|---|
| Short groups were dropped as stale | Publisher, ingress and edge all dated a group one period before the next. They now go by the timestamps. In 9 of 40 random stories it still happened, as a short group's end is overtaken by the next group and has no report. |
| A long group cost a pair 0.44 s of its budget for good | It counted as a slip of the live edge. |
| On real processes, 7 of 12 pairs changed source at their first break | Both sources were silent, and the nearer one came back first. A publisher now [says that it holds](bugs/held-pictures-pass-for-a-silent-source.md). |
| A receiver that joined a loop of 3 s was dark for 15 s | Its short groups contradicted the declared period, and it had numbered the groups that it held by a grid from after a move. |
| A loop of 2.4 s ended the publisher after 2 minutes | The check for input that comes too fast counted groups. |
| Cutting at once lost sound in feeds with a keyframe a second | It took their regular keyframes for restarts. |
| Believing any long group's timestamps served a backlog 2.6 s late | A publisher now believes them only if it has finished that group. |

## MP4 with a fragment for each GOP

A first restart in a group's last 0.1 s lost that group: only the next fragment, 2 s later, showed that it had ended. [A timer](bugs/dropped-frames-cost-whole-groups.md#h265-and-a-fragment-for-each-gop) has since cured that.

| Tried | Result |
|---|---|
| End the group at any GOP that ends within 0.36 s of its boundary, until the feed has had a scene cut | Cured it, but three tests of the cutter failed, as a variable frame rate and keyframes that wander end GOPs there too. |
| The same, for even frame rates and over one picture early | Those passed. A restart at the last picture was still lost, and now so was the group after a scene cut at 1.92 s. |

Neither is adopted. The test for them found that a scene cut at a group's last picture lost that group too. Its fragment of one picture passed for input that comes a picture at a time, so the cutter waited for the next. That is fixed.

## Measured

Real ffmpeg 5.1, two relays, 70 s, a library viewer and an HLS client. Twelve inputs: eleven breaks in a row at 25 and 29.97 fps and with a keyframe a second, scene cuts with and without restarts, keyframes put off, and six loops of 3 to 9.8 s.

| Sent as | Inputs that lost a picture or sound |
|---|---|
| RTMP, before | 12 of 12 |
| RTMP, SRT | 0 |
| UDP to a pair, with three kills and two restarts | 0. In the feed with scene cuts, the veteran ran on where the newcomer cut, and then left out a number. |
| The same, through relays from before | 0, with more changes of source |
| MP4, a fragment a frame | 1: the keyframes that are put off |
| MP4, a fragment a GOP | 0 or 1: a first restart 1.9 s into a group |

In virtual time, `TestRandomBreaks` and `TestRandomLoops` passed 100 seeds each. They have five frame rates and group lengths, skew, and sources that die and start around the breaks.

## Cost

- A receiver that hears of nobody numbers by timestamps, and takes up its partner's numbers only when it hears of them. Three tests of the cutter had demanded agreement without a word, and now give the later receiver a mark.
- If a lone source and every relay restart together, the drift is forgotten, and the numbers go back by it.
- Marks can be 4 s old. Where keyframes move more often than that, a receiver that joins may be one number low for some seconds.
- A hold freezes viewers of early frames for up to 1.7 s, at a feed's first restart and its first two scene cuts.
- A [standby with other keyframes](bugs/drift-leaves-a-standby-on-another-clock-late.md) has to follow the drift too.
- After many long groups in a row, a pair's groups are dated about 0.2 s too old.
- A publisher from before cuts such a feed differently. When one was stopped between breaks that came every few seconds, its sound's dates were a second early, and library viewers lost 6 s of sound while those still counted.
- After ffmpeg's MP4 has hidden a step back, early frames wait up to 0.9 s, where they waited 0.1 s and pictures were lost.

## A pair of an old publisher and a new one

That loss of sound was sought again on real processes, with three new relays, a library viewer, and one publisher of c47ae07b in either role. It was upgraded between breaks that came 2 to 8 s apart. None of 14 runs lost any sound.
In nine, pictures were lost at one to four breaks, up to 1.2 s each, before edges had left the old publisher or when they went back to it. That is its own fault, which no edge can mend. One change of source repeated 0.12 s.

## What has a marked test

| Left open | Test in `test/feeds` | Weighed |
|---|---|---|
| A feed with scene cuts loses a group at its first break with no cue | `TestAFeedWithSceneCutsLosesNothingAtItsFirstBreak` | Only a break in a group's last 0.7 s makes it too long. To hold scene cuts there would freeze viewers of early frames at a third of them for good, to save one group once. |
| The hold freezes those viewers | `TestAFeedsFirstSceneCutFreezesNoViewerOfEarlyFrames` | With no hold, the first break loses pictures. |
| Numbers go back when everything restarts | `TestALoneSourceWhoseKeyframesHaveMovedRestartsWithAllTheRelays` | Nothing is left that knows the drift, and no relay keeps it on disk. |

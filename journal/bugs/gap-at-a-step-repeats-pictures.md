# A receiver's gap at a step repeated pictures, where groups have several keyframes

**Found by** a model that read the code for dead branches, and then by random stories with 2 to 10 keyframes a group. In each, one receiver has a gap of up to 3 s around a step.

**How it showed.** In 5 of 60 stories, up to 1.2 s of pictures and sound came twice from one source (P1). Once that was mended, 4 of 100 still had them twice at a change of source.

**Causes and fixes.**

- A receiver whose times move finishes its open group, and then seeks its boundaries anew. It could begin at a keyframe that it had just sent. The guard against that had never been given the time of the last finished group. It now has it, and that group is dropped.
- A step ahead hid in a gap unless it was over half of it, or 1.5 s. The receiver then ran ahead of its healthy partner, and edges left that one. A gain of 0.5 s on the clock is now a step, whatever the gap.
- A smaller one still hides. The two then had the same rank, the higher times won, and so the healthy source gave way. A receiver whose gap has gained 0.1 s on the clock now ranks after its partner.

| Of 160 stories | Pictures twice | Only sound twice |
|---|---|---|
| With the rank alone | 2 | 1 |
| With the smaller step alone | 1 | 2 |
| With both | 0 | 2 |

To lower the rank at every gap was reasoned through and dropped: an encoder that often skips pictures would have each receiver keep going below the other.

**Tests.** `TestAReceiverThatGivesWayAmongSeveralKeyframesRepeatsNothing` and `TestAHealthySourceDoesNotGiveWayToOneWhoseGapHidAStep` in `test/feeds`.

**What is left.** Those two stories had 0.4 and 0.5 s of sound twice. They were not traced, but look like [a loss that hides a small step](loss-at-a-splice-within-a-group-misplaces-a-cue.md).

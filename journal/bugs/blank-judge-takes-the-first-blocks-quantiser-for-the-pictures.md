# The judge of blank pictures took the first block's quantiser for the picture's

**Found by** an independent test of feeds, and one from field reports.

**How it showed.** Black stayed on the air beside a pillarboxed programme. A moving inset on a plain ground was called black, and viewers left a healthy source. A still card at a constant bitrate was missed.

**Cause.** x264 states the quantiser of a slice's first block, and with adaptive quantisation that is about 14 steps finer where the block is flat. So change was underrated, and a programme with bars seemed to show only under a fine quantiser. At a constant bitrate an encoder codes a still's rounding again in every picture.

**Fix.** Four rules changed.

- Whether a picture is still goes by the coarser of that quantiser and the one that its parameter set names, where x264 puts its constant quality.
- On a plain ground, a picture with over a tenth of its keyframe's size stirs, whatever its quantiser. That covers encoders that name none.
- Black is rated by its keyframe's quantiser, as a partner's detail is.
- A picture is still if it has the size and quantiser of the last, or is 8 steps finer than its keyframe and under a 25th of its size.

`bench/blank` has five more scenes for this. Two further sets of insets were aimed at wrong switches, and the second was made after the rules were chosen. Each cell is in time, late and missed, between like encoders.

| Set | Wrong switches, before and after | Black | A card |
|---|---|---|---|
| First, 1,344 pairs | 0, 0 | 38/0/2 to 40/0/0 | 7/8/25 to 7/17/16 |
| Second, 720 | 0, 0 | 29/0/1, the same | 11/2/17 to 10/3/17 |
| Third, 1,008 | 0, 0 | 30/3/2 to 32/3/0 | 15/2/18 to 16/3/16 |
| Insets, 360 | 4, 0 | | |
| Other insets, 504 | 0, 0 | | |

**Tried.** The rule for a plain ground alone cured the case that was found, but left 4 wrong switches among the insets. Calling any picture under a hundredth of its keyframe still found 5 more cards in time, of 40, and was left out, since a small inset is such a picture too. Counting ever smaller pictures as refinement gained nothing. The true mean quantiser needs each slice's entropy code to be read.

**A second attempt at the cards.** Of 32 misses in 75 between like encoders, in the first and third sets, 15 are cards that are never found still, since x264 at an average bitrate and x265 at a constant one go on refining them. In most of the rest the partner has bars, and its first block's quantiser is too fine to count. A new set, `bars`, has 780 pairs of grainy stills between bars, aimed at wrong switches. The other two had none under any rule.

| Rule | Cards missed, of 75 | Wrong, of 780 |
|---|---|---|
| As it is | 32 | 1 |
| A picture under a 50th of its keyframe, with little change, is still | 30, and a small inset is found still in 15 groups, not 2 | Not run |
| So is one under a 25th that is no coarser than its keyframe | 30, and 8 such groups | Not run |
| A moving picture goes by the quantiser that its parameter set names | 24 | 37 |
| And so does a still one | 29 | 2 |
| Only a still one does | 37 | 0 |

None was adopted. The one wrong switch is from x264 at a constant quality of 29 to a constant quantiser of 24, both of one still.

**Tests.** `TestAPlainGroundOrAConstantBitrateMisleadsNobody`.

**What is left.** Four cards in ten are still missed. An inset on a detailed slide with a flat corner may pass for still if its encoder names no quantiser, though no pair has shown that.

# A source of whole groups that was late for good was served up to 4 s after its 20 s

**Found by** the check of the promises from outside, in `TestPromises/odd-late-for-good-alone`. Of seeds 200 to 227, 207, 209 and 212 failed, with no hiccup.

**How it showed.** A lone source with media time and no period sent each group at once, and fell 5 s behind. Viewers got a group 24 s later, and not 20 or 22 (P2).

**Cause.** A pardon is given as a group begins, and the time for which the source had kept pace was counted only up to the frame before. Such a source sent that a whole period earlier.
So the twelfth late group was judged by the eleventh, which comes just 20 s after the first, and jitter decided.

**Fix.** The wait counts too, if the new group begins on time (`Stamps.Pardon`). The other clocks already counted it.

**Test.** `TestASourceOfWholeGroupsIsServedAsSoonAsItIsLateForGood` in `internal/core`.

**Cost.** None was seen.

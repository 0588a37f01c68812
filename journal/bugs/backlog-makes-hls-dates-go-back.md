# A publisher's backlog makes HLS dates go back, and Shaka stops

**Found by** running Shaka beside [its model](../hls-viewers.md), which played on.

**How it showed.** A lone publisher was paused for 9 s. Shaka played again, and 12 s later froze for 8 s and skipped 10, in every run. Its log placed two segments 5.4 s after their time, and the next ones before them.

**Cause.** The publisher takes a new origin for its dates when a group comes a whole budget late. It did so within the backlog, and took the old one again once it had caught up. `EXT-X-PROGRAM-DATE-TIME` leapt ahead and then went back, and Shaka places segments by it.

**Fix.** A later origin is taken only from a feed that keeps pace, which two groups in a row show. Shaka now loses only the outage. After a pause of 20 s it freezes for 14 s, where it froze for 20.

**Cost.** A feed that stays late has its old dates for one group more. One that stays late for a while and then catches up still gets two steps.

**Test.** `TestABacklogKeepsItsDatesAndAFeedThatStaysLateGetsNewOnes`, in `internal/clients/grouping`.

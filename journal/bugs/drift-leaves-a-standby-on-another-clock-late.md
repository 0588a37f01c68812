# Drifting numbers make a standby on another clock late

**Found by** the recorded check, on the first build with [keyframes that may move](../moved-keyframes.md).

**How it showed.** A programme had six breaks, beside colour bars from another encoder. When it died, viewers were dark for up to 21.5 s.

**Cause.** Each short group puts a source's numbers further ahead of the clock. Only a partner with the same keyframes followed, so the bars fell behind, and edges took that for lateness.

**Fix.** Any source on the channel's clock leaves out numbers once a partner is over 0.6 of a group ahead, or 0.75 if its own keyframes move. In the same runs the bars came after 1.8 and 3.4 s.

**Test.** `TestAStandbyOnAnotherClockKeepsUpWithNumbersThatDrift` in `test/feeds`.

**Still open.** Word of a move takes up to 4 s, so a failover to another feed just after one can take 5 s.
Word within 0.2 s was tried, by hurrying the record and telling publishers at every look. In 16 stories the first whole group of the bars ended 1.9 to 4.9 s after the death either way, and only one story gained, from 3.9 to 1.9 s.
The standby can leave out a number only at its next keyframe, and with no move at all that time is 2.2 to 3 s. So it was not adopted. Where the programme's groups run long, it is the one that leaves out a number.

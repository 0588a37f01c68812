# Captions are lost for 10 s and more after a source reconnects (open)

**Found by** a tester of the core, on real processes.

**How it shows.** A source with uneven, undeclared captions is away for 5 to 8 s, before its ingress has seen seven of them. Its video plays again at once, but up to five captions are dropped as stale.
If it is the standby, viewers of the healthy main source lose captions too.

**Cause.** A young track's absence counts as lateness until its numbers make that up, by a period guessed from two or three groups. The ingress does that, and so does the edge. Captions have no period.

**Test.** `TestCaptionsGoOnWhenTheirSourceReturns` in `internal/core` is marked as expected to fail.

**Tried, and undone.** The ingress forgave the absence unless the source's video was seen to be late, and the edge stopped counting on from a young track's captions.
A tester who read that fix had 21 such sources return 6 s late at another ingress, on real processes. They served 197 groups over the budget, where they had served 146. Freshness wins, so it was undone.
`TestTheFirstCaptionsOfASourceThatReturnsLateKeepTheirAge` fails with it.

| Of 100 drawn channels whose source returns on time | Lose captions |
|---|---|
| As it is | 32 |
| With both halves | 1 |
| With the ingress's half | 22 |
| With that, only once the video has been seen on time | 30 |

**Not reached.** Dating captions by their source's video at the edge, which would also mend [captions that pass for fresh](captions-of-a-late-source-pass-for-fresh.md).

**Since each track has [one clock](../one-clock.md).** Captions beside media with a clock are events, whose numbers date nothing. The test has lost its mark but for lite-04 video with no clock, which passes in `TestWithMediaTime`.

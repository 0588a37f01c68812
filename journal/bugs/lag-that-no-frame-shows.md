# A lag that no frame shows, and a pause that looks like one (open)

**Found by** a review of the breaches that the documents call unavoidable.

In each case the relays get the same bytes at the same times in two histories, which need opposite answers. A line-up is the same in both, and wall clocks may be wrong by any amount.

| What happens | The other history | Marked test, in `internal/core` |
|---|---|---|
| A lone source is 5 s late from its first frame, and is served as live | It began 5 s later, and is on time | `TestALoneSourceThatIsLateFromItsFirstFrameIsNotServedAtOnce` |
| A stock source pauses for 6 s, and reconnects with its next number and new timestamps. It is off the air for 20 s. | It queued those 6 s, and is late | `TestASourceThatPausesAndReconnectsWithNewTimestampsPlaysAtOnce` |

Holding every new source for 20 s would make the first one late for good, and so exempt. It would break P2 and P4 at each start.
A partner that runs decides both, by its numbers. So does a source whose numbers or timestamps go on through its pause.

# Rare seeds with stock sources lose or repeat an event

**Found by** the sweep with events and mixed sources: 2 of 2,500 fresh runs, and 9 more in the next 10,000 or so. Most needed a source with no clock, or two faults.

| Seed | Cause | Fix |
|---|---|---|
| 8600661 | A joiner of a misaligned pair got a caption from the source whose pictures were then not chosen. That used up the other's numbers. | Beside a misaligned source, a track's first events wait for the first pictures, for up to half the budget. |
| 8601737, 9100314 | A returning source's first group came all at once, and seemed 2 s late until its next report. Its captions went out before that, and passed for stale. | The ingress sends that report first, and a track takes back a lateness that it no longer sees. |
| 9100716, 9104484 | `renumbered` emptied the ledger, so only a date kept out events that were sent again, and that date had moved. | The earlier counts' events are remembered. |
| 9200892 | Two copies of a cue were matched by dates that held different guesses of their source's lateness. | The ingress's own dates match them too. |
| 9102580 | At a renumbering, only the best source's early cues were kept. Another's pictures were chosen. | Those of each source with another count are kept, and alignment picks. |
| 9104358 | A link that recovered sent the newest caption 5 ms before the four that it had held back. | An event after a missing number waits 150 ms. |
| 9100242 | Unstamped pictures in batches of 0.4 s hid that their source led by 0.3 s, so the standby's older state passed for as new. | Such a source's beat is put earlier by its usual gap. |
| 9102732 | A paused ingress dates state at the pause's start, so a lost standby's older value passed for later. | That must also outlast the last value's arrival. |
| 9401905, with declared sources | The same early date ended the wait for a live standby's next value too soon. | That wait counts from the last value's arrival. |
| 9300702 | A standby on another count sent cues but no picture, so it never showed as misaligned. Each of the lead's next cues then brought `renumbered`. | A standby's cue that is over 30 s ahead of the lead's times is left out. |

**Test.** Each seed has one, in `internal/check/sim/events_once_test.go`.

**Cost.** The two waits above, and one more report when events wait for a group of media. Behind a slow link, a lost standby's last state is served less readily.

**Two more.** After `renumbered`, a caption within a skew of the last passed for the old count's (seed 9600252), and so did a cue of the new count's first group beside a stalled source (seed 9800325).
Both came from a date that parted the counts. That went with `renumbered` for events, as did the first wait above; see [the design](../events-by-content.md).
The tests are `TestTheFirstCaptionAfterARenumberingComes` and `TestACueOfANewCountsFirstGroupComesBesideAStalledSource`.

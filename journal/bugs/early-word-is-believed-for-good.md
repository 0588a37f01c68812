# An early word is believed for good

**Found by** a sweep of fresh crowded seeds. Neither has been run on real processes. The tests are in `internal/check/sim/testdata`.

| Seed | How it showed | Cause | Fix | Test | Of 300 nearby, failed before and after |
|---|---|---|---|---|---|
| 1240021559 | A joiner of stalled sound had no signal for 10.8 s. | The source came back while it waited, and the first video made the sound seem to rest. Word that the sound is declared, and never rests, came just after. | That word takes the rest back (`allowRest` in `splice/condition.go`). | `stalled-sound-returns-beside-its-video` | 150, 0 |
| 1240014709, mixed | Two sources restarted their counts a group apart. When the first died, the other's groups seemed 2 s late, and one was dropped. | A source of whole groups begins its first when that is over, so by that estimate the counts agreed. | Only a group that is whole, or a later one, shows agreement (`dated` in `splice/count.go`). | `estimate-makes-no-counts-agree` | 146, 0 |

**Cost.** Counts that restart together are known to agree one group later.

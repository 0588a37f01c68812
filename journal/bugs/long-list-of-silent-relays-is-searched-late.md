# A viewer finds the one good relay of a long list late

**Found by** a tester who read [the fix for long lists](browser-misses-its-one-good-relay.md), with random outages in the library's model. It has not been run on real processes.

**How it showed.** If eleven or more relays were all silent for several seconds and one woke, either library could take 6 to 8.4 s to play again.

**Cause.** After the first waves, the patience doubled with each dial that had no answer. So three were under way at a time, for 2 s each, and one round of 14 relays took 10 s.

**Fix.** With a list of over eight and no crowd, an unanswered dial holds up the next for only 200 ms, or a little over a handshake (`patience` in `move/search.go`).

**Test.** `TestOneOfManySilentRelaysIsFoundInTimeWhenItWakes` in `internal/policy/move`, one of whose traces the browser library replays.

**Cost.** Such a viewer dials silent relays up to five times a second, where it was about three times in 2 s. In 2,500 random outages of 2 to 13 relays it made 12% more dials, and 67 ended after more than 3 s where 82 had.

**A second case.** A browser lists seven or more relays, and all but one fail at once: its own and maybe others go silent, and the rest are cut off. It resumes after 3 to 5.2 s in some orders of the list.
A browser hears nothing of a track that its relay cannot reach, so nothing suggests a cut, and each wave gets 700 ms to fetch the channel.

**Tried, and failed.** Taking 700 ms without a word of the track for a sign of a cut brought the worst case down to 4.2 s, which is still late. The silence can take 2.2 s to show, so the first wave's 700 ms are already too many.
Less patience there would have browsers dial more relays in each ordinary move to a relay that must fetch the channel.

**Its fix.** The relay knew, and did not say. A browser subscribes only once it has the track's info, so the advice to move now also goes to a viewer who waits for that (`awaitInfo` in `session/viewer`).
`TestAViewerWhoWaitsForATracksInfoHearsOfACutAndItsEnd` shows the relay's half, and `TestTheOneGoodRelayAmongSilentAndCutOffOnesIsFoundInTime` the library's.

**Lists of seven and eight** fell just short of the first fix, and took up to 4.3 s. Its threshold has gone: unanswered dials go round any list in 2.4 s, if handshakes are that quick.
The slowest of eight is now found after 1.6 s, and of twenty after 2.8 s (`TestTheFirstOfManySilentRelaysToWakeIsFoundWithinThreeSeconds`). A viewer of eight silent relays makes 47 dials in 14 s, where it made 26.

## Crowds

This is open. In 2,500 new random outages in the model, each of 2 to 13 relays went silent, was cut off or crashed, and one returned within 30 s. A quarter had crowds of 500 to 25,500.

| | Over 3 s, of 1,867 with no crowd | Of 633 in a crowd | Dials in a crowd |
|---|---|---|---|
| **As it is** | 4, up to 6.9 s | 116, some over 60 s | 35,427 |
| A round of the list takes 1.2 s, not 2.4 | 4 | 116 | 35,427 |
| A crowd has that short patience too | 4 | 117 | 35,641 |
| And it waits at most 0.5 s between dials | 4 | 76, some over 60 s | 47,536 |

A viewer in a crowd comes to dial once in as many milliseconds as the crowd has viewers, so that a site can answer them all. It can't tell a silent relay from one that the crowd has swamped, and the two need opposite answers.
The last row drops that limit, and fails `TestADarkCrowdDialsNoFasterThanItsSiteCanAnswer`. None was kept.

**Test.** `TestACrowdFindsTheFirstOfManySilentRelaysToWakeWithinThreeSeconds` is expected to fail. Its slowest case takes 46 s.

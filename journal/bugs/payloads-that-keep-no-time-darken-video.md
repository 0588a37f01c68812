# Video on lite-04 was dark if its payloads did not keep time as its catalog said

**Found by** a tester who read the fix for [a browser's still screen](browser-screen-is-dark-after-a-still.md), which caused it. It was never released.

**How it showed.** A stock lite-04 source with no fault listed its video as `legacy`. If the payloads began with 90 kHz ticks, or ran a sixth slow, viewers got `unavailable`. If they ran twice or ten times too fast, `too long`.
If they started over from 0, or were random, timestamps became negative and browsers lost every group. The last release plays all of them.

**Cause.** The catalog's word was taken at the first frame, for good.

**Fix.** A subscription starts with times of arrival. The payloads' are used from the first group by which they have kept to those for 1 s, within 2%, and for as long as the catalog says `legacy`.
So a catalog may come late or change, and no group waits for it. Timestamps that would be negative count anew from their arrival. Other leaps are left to the ingress, as on lite-05.

**Tests.** `TestPayloadsThatDoNotKeepTimeAreNotBelieved`, `TestPayloadsTimestampsThatStartOverStayPositive` and `TestACatalogThatComesLateOrChangesIsFollowed` in `internal/session/source`.
On real processes, 18 kinds of payload now play without a finding, of which six were dark or lost groups.

**Cost.** The first group or two have times of arrival.

**What no relay can tell.** A source that lists `legacy`, writes times of sending there, and falls behind between two groups sends the same bytes at the same times as a screen that was still. Its groups are then served over the budget.
`TestASourceThatMistakesItsTimesOfSendingForCaptureIsSeenToBeLate` in `internal/core` is marked as expected to fail. That came with reading the payloads, and the fix stays:
the dark screen needed no fault and the stock publisher, where this needs a source that misuses its container and also falls behind.

**Since each track has [one clock](../one-clock.md).** The trial of the payloads is gone, since it left the first groups and all sound without a clock. The catalog is believed at once. Timestamps that no frames could have are still set aside, but ones that run evenly slow or fast are believed: no player could show them either. `timestamps=none` in the URL, or `timestamps: none` in the line-up, overrules the catalog: `TestTheLineupCanSayThatASourcesTimestampsAreNotTheMedias`. Without that the marked test stays.
`TestTimestampsThatAreWronglyCalledTheMediasServeNoOldGroup` has each kind of wrong payload, with and without that.

**Wrong timescales play again, where anything shows them.** An independent check found that four of those kinds, which ae1f77f5 played, were dark. Until timestamps have once kept to their arrivals, `clock/rate.go` now looks for one of three proofs.
The subscription then goes by times of arrival, and raises `contradicted`.

| Proof | Plays |
|---|---|
| Pictures under 4 ms apart, which come at under half that pace, as with 90 kHz ticks | With no loss |
| Three groups in a row arrive a declared period apart, though their timestamps differ from it | Within 16 s |
| Every group for a minute has come over 5% too soon | Within 76 s |

The test is `TestASourceWithTheWrongTimescalePlays`. One case is marked: timestamps a sixth slow, with no period, are also those of an encoder that can't keep up, whose groups are stale.
Setting the timestamps aside group by group was tried first. The guesses still read them, and a backlog won them their credit back, which served groups 6 s old.

# A source that is stalled when it is first heard opens with an old group, which passes for fresh (partly open)

**Found by** a random run of the outside check, on real processes.

**How it showed.** An undeclared standby was silent while its ingress restarted. On connecting it sent its last whole group, and nothing more for a while. A viewer with a budget of 3 s got that group 3.15 s old,
and was told 2.6 s. The error is as long as the source has been silent.

**Cause.** An opening burst is dated by its newest frame, which is taken to be live. A source that sends whole groups at once, and has just sent one, looks the same as one that stalled long ago.

**Fix.** If the channel has no other source, a group that is whole in the opening burst waits for one more frame, and is dropped unless that comes when it is due (`guess/opening.go`). Whatever comes next is an opening burst again,
so a backlog is dated by its end. Groups of up to four frames or half a second are left alone, as captions are sent and then rest.

In a pair the other source's numbers date the group. A joiner's edge passes over it until that source is steady, is within a group, or has got past this one, and has had 150 ms to report a backlog (`splice/opening.go`).

**Tests.** `TestAStalledSourcesLastGroupIsNotServedAsFresh`, `TestAStalledSourcesLastGroupWaitsForItsStandbysAnswer`, `TestAStalledSourcesLastGroupIsNotServedBeforeItsStandbyAnswers` and `TestTheLastGroupOfAPairThatHasStalledIsNotServedAsFresh` in `internal/core`.

**Cost.** The first viewer of a source that sends whole groups, or rests between them, waits for its next group, as on lite-04 and with the Go library. In a pair that is so only if the other has nothing newer.

**Still open.** If the other source has stalled too, within that group or an earlier one, it passes for running and the group is served. `TestAStandbyThatHasStalledWithinAGroupDoesNotVouchForIt` is marked as expected to fail.

**Tried.** Dropping the group at the ingress in a pair too, or taking no word from a source that is within it. With no fault, joiners then started on the standby and changed source (`TestAJoinerStartsOnTheCheaperSourceHoweverItBatches`).
A standby that trails looks like a stalled one until its next frame, and its reports don't tell of frames. Holding back both copies until it finishes has not been tried.

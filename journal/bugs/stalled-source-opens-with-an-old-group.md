# A source that is stalled when it is first heard opens with an old group, which passes for fresh (partly open)

**Found by** a random run of the outside check, on real processes.

**How it showed.** An undeclared standby was silent while its ingress restarted. On connecting it sent its last whole group, and nothing more for a while. A viewer with a budget of 3 s got that group 3.15 s old,
and was told 2.6 s. The error is as long as the source has been silent.

**Cause.** An opening burst is dated by its newest frame, which is taken to be live. A source that sends whole groups at once, and has just sent one, looks the same as one that stalled long ago.

**Fix.** If the channel has no other source, a group that is whole in the opening burst waits for one more frame, and is dropped unless that comes when it is due (`guess/opening.go`). Whatever comes next is an opening burst again,
so a backlog is dated by its end. Groups of up to four frames or half a second are left alone, as captions are sent and then rest.

In a pair the other source's numbers date the group, if that source is running. Its ingress reports it as *unheard* until a frame follows its opening burst, and treats what follows a silence there as an opening burst again.
A joiner's edge passes over the group until the other source has been heard, and has had 150 ms to report a backlog (`splice/opening.go`). A period in the URL makes no difference, as it dates nothing.

A group that [is known to be new](source-of-whole-groups-loses-its-first.md) waits for nothing.

**Tests.** In `internal/core`: `TestAStalledSourcesLastGroupIsNotServedAsFresh`, `TestAStalledSourcesLastGroupWaitsForItsStandbysAnswer`, `TestAStalledSourcesLastGroupIsNotServedBeforeItsStandbyAnswers`,
`TestTheLastGroupOfAPairThatHasStalledIsNotServedAsFresh`, `TestAStandbyThatHasStalledWithinAGroupDoesNotVouchForIt` and `TestAStalledSourcesLastGroupIsNotServedForItsDeclaredPeriod`.

**Cost.** The first viewer of a source that sends whole groups, or rests between them, waits for its next group, as on lite-04 and with the Go library. In a pair that is so only if the other has nothing newer.
Each subscription has one more report. A relay of protocol version 3 or less doesn't pass the flag on, and a standby behind it that has stalled within a group passes for running.

**Still open.** A group of up to four frames or half a second.

**Tried.** Dropping the group at the ingress in a pair too, or taking no word from a source that is within it. With no fault, joiners then started on the standby and changed source (`TestAJoinerStartsOnTheCheaperSourceHoweverItBatches`).

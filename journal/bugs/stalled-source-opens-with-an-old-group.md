# A source that is stalled when it is first heard opens with an old group, which passes for fresh (partly open)

**Found by** a random run of the outside check, on real processes.

**How it showed.** An undeclared standby was silent while its ingress restarted. On connecting it sent its last whole group, and nothing more for a while. A viewer with a budget of 3 s got that group 3.15 s old,
and was told 2.6 s. The error is as long as the source has been silent.

**Cause.** An opening burst is dated by its newest frame, which is taken to be live. A source that sends whole groups at once, and has just sent one, looks the same as one that stalled long ago.

**Fix.** If the channel has no other source, a group that is whole in the opening burst waits for one more frame, and is dropped unless that comes when it is due (`guess/opening.go`). Whatever comes next is an opening burst again,
so a backlog is dated by its end. Groups of up to four frames or half a second are left alone, as captions are sent and then rest.

In a pair the other source's numbers date the group, so the edge waits 350 ms for them.

**Tests.** `TestAStalledSourcesLastGroupIsNotServedAsFresh` and `TestAStalledSourcesLastGroupWaitsForItsStandbysAnswer` in `internal/core`.

**Cost.** The first viewer of a lone source that sends whole groups, or rests between them, waits for its next group, as on lite-04 and with the Go library.

**Still open.** If the other source of a pair is silent for longer than that, the group is served. `TestAStalledSourcesLastGroupIsNotServedBeforeItsStandbyAnswers` is marked as expected to fail.

**Tried.** Dropping the group in a pair too, or holding it until a later frame. With sources that send in batches and no fault, joiners then started on the standby and changed source.

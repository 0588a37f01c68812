# A source that is stalled when it is first heard opens with an old group, which passes for fresh (open)

**Found by** a random run of the outside check, on real processes.

**How it showed.** An undeclared standby was silent while its ingress restarted. On connecting it sent its last whole group, and nothing more for a while. A viewer with a budget of 3 s got that group 3.15 s old,
and was told 2.6 s. The error is as long as the source has been silent.

**Cause.** An opening burst is dated by its newest frame, which is taken to be live. A source that states its groups' births is not dated that way.

**Tried.** Holding the burst's groups until a later frame has come, for at most 4 s, cured most cases. But a source that sends whole groups at once, or rests between them, looks the same.
Joiners then started on its standby and changed source, and resting sources' groups were dated up to 6 s too early. In the other cases the backlog that followed was served old, before its newest frame was read.

**Test.** `TestAStalledSourcesLastGroupIsNotServedAsFresh` in `internal/core` is marked as expected to fail.

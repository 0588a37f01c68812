# A source that is stalled when it is first heard opens with an old group, which passes for fresh (partly open)

**Found by** a random run of the outside check, on real processes.

**How it showed.** An undeclared standby was silent while its ingress restarted. On connecting it sent its last whole group, and nothing more for a while. A viewer with a budget of 3 s got that group 3.15 s old,
and was told 2.6 s. The error is as long as the source has been silent.

**Cause.** An opening burst is dated by its newest frame, which is taken to be live. A source that sends whole groups at once, and has just sent one, looks the same as one that stalled long ago.

**Fix.** If the channel has no other source, a group that is whole in the opening burst waits for one more frame, and is dropped unless that comes when it is due (`guess/opening.go`). Whatever comes next is an opening burst again,
so a backlog is dated by its end. Groups of up to half a second are left alone, and so are those of up to four frames unless they are video, as captions are sent and then rest.

In a pair the other source's numbers date the group, if that source is running. Its ingress reports it as *unheard* until a frame follows its opening burst, and treats what follows a silence there as an opening burst again.
A joiner's edge passes over the group until the other source has been heard, and has had 150 ms to report a backlog (`splice/opening.go`). A period in the URL makes no difference, as it dates nothing.

A group that [is known to be new](source-of-whole-groups-loses-its-first.md) waits for nothing.

**Tests.** In `internal/core`: `TestAStalledSourcesLastGroupIsNotServedAsFresh`, `TestAStalledSourcesLastGroupWaitsForItsStandbysAnswer`, `TestAStalledSourcesLastGroupIsNotServedBeforeItsStandbyAnswers`,
`TestTheLastGroupOfAPairThatHasStalledIsNotServedAsFresh`, `TestAStandbyThatHasStalledWithinAGroupDoesNotVouchForIt`, `TestAStalledSourcesLastGroupIsNotServedForItsDeclaredPeriod` and `TestAStalledSourcesLastFewPicturesAreNotServedAsFresh`.

**Cost.** The first viewer of a source that sends whole groups, or rests between them, waits for its next group, as on lite-04 and with the Go library. In a pair that is so only if the other has nothing newer.
Each subscription has one more report. A relay of protocol version 3 or less doesn't pass the flag on, and a standby behind it that has stalled within a group passes for running.

**What no relay can tell.** A stock source answers a subscription with one picture, or one caption, and then sends nothing. In one history it was made just now, and the next is a minute away. In the other its encoder stalled a minute ago.
Both answer pings, and their timestamps have no known zero. The first needs the group served and the second needs it dropped.
It is served, since dropping it would leave every first viewer of slides or captions with nothing until the next. The same goes for the other groups that are left alone, and for a few frames without timestamps, which show no length.
`TestAStalledSourcesLastSinglePictureIsNotServedAsFresh` is marked as expected to fail. The Go library states the birth of such a group.

**Tried.** Dropping the group at the ingress in a pair too, or taking no word from a source that is within it. With no fault, joiners then started on the standby and changed source (`TestAJoinerStartsOnTheCheaperSourceHoweverItBatches`).

**Since each track has [one clock](../one-clock.md).** A track with a period never rests, so its single picture is dropped too: `TestAStalledSourcesLastSinglePictureIsNotServedIfItsTrackHasAPeriod`. With no period it stays open, and so does any group of up to 0.5 s.

**Closed since, for all pictures and sound with a clock.** A single picture or a brief group waits 0.5 s for another frame, and is dropped without one. Whatever ends that wait opens a burst again, since a stall can end just then.
The tests are `TestAStalledSourcesLastBriefGroupIsNotServedAsFresh`, and `TestAStalledSourcesLastSinglePictureIsNotServedAsFresh` within `TestWithMediaTime`.
The cost: a stock source of slides loses the one that it already had when it was asked. The Go library loses none. With no clock the mark stays.

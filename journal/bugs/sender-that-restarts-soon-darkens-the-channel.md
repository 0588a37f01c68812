# A sender that restarts within a minute darkens the channel for up to a minute

**Found by** a tester of the libraries and connectors.

**How it showed.** A UDP sender ran from time 0 for 30, 45 or 60 s, and started from 0 again. Its receivers were publishing 6 s later. Viewers were `unavailable`, with no
`renumbered`, until the new numbers passed the old: 32, 48 and 62 s. A sender that restarted every 30 s was never served. The last release does the same.

**Causes.** A restarted receiver joins the new run at group 2 or later, so its count was not young, and its ingress took it for the old one running late.

1. A late source is called live after 20 s. `Timetable.Begin` checked that only for a group above the highest, which was the last publisher's.
2. Nothing told a new count from a late one. The old publisher knew, since it exits for that reason, and hung up without saying so.

**Fix.** Lateness is forgiven at any group. `hitless publish` closes its session with `renumbered` when its input's times go back (`Publisher.AbortCount`). The ingress then
forgets the timetable, and gives the next life a leeway, as for a count from 0. An edge takes a new leeway for a restart. Nothing changes between relays.

**Tests.** `TestASourceThatComesBackWithLowerNumbersIsServedOnceItIsLateForGood`, `TestASourceThatSaidItsTimesWentBackIsServedAtOnce`,
`TestOnlyAbortCountTellsTheRelayThatTheCountIsOver`. `TestASourceIsLateAgainAfterItHasCountedAfresh` and `TestAStandbyWhoseTimesGoBackDisturbsNobody` bound what the word does.

**Cost.** A lone feed that replays its past, with times that go back while its publisher runs, is a new count at once. It was held off for 20 s.
In 4 of 3,000 random runs with a held link just after such a word, a group that was 3.4 to 3.8 s old was skipped, where it was delivered without the word.

**A bug in the fix,** found in virtual time by a tester who read it. A source said so at one relay, carried on in step at a second, and came back to the first 6 s late within 20 s. Its late groups passed for fresh.
An edge now ignores the word once it has seen the source elsewhere (`TestASourceThatHasCarriedOnElsewhereIsLateAtTheRelayThatHeardItsWord`).

**Rejected.** The `hrun` box: every new publisher has a new run, and the origin of one that is 30 s late moves as far as that of one that has restarted.
So a publisher that is killed, or that comes back at another relay, still waits 20 s. It sends [the same bytes at the same times](../counts.md#two-counts-that-are-alike) as a late one.

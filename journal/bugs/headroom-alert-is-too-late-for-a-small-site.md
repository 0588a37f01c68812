# The alert for low headroom is too late for a site of two or three relays

**Found by** a tester of the operator's tools.

**How it showed.** `HitlessLowHeadroom` fired under 0.3. One of a pair needs 0.5 for its twin's viewers, and one of three a third, so such a site could be too full to lose a relay, with no warning.

**Cause.** No metric gave the size of the site.

**Fix.** `hitless_move_destinations` counts the relays that the libraries' viewers would spread over, and the alert wants a share of the room for one of that many and one.
The number of near relays would not do, since it includes ingresses that no viewer lists.
A second tester found that a plain count would not either: one viewer in 101 with another list made a pair count as three, so it would have been warned only under a third. So each relay counts in proportion to the one that would get most.

**Tests.** `a relay of a small site needs more room` in `packaging/alerts_test.yaml`, and `TestARelayKnowsHowManyOthersWouldShareItsViewers` and `TestAFewViewersWithOtherListsMakeAPairNoLarger` in `internal/core/room`.

**Cost.** One of a pair also warns from 63% of its room to move. A relay with only stock viewers counts none, and warns at 0.3 as before.

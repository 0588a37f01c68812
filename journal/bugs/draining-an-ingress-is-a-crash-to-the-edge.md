# Draining an ingress freezes viewers, or costs them a group

**Found by** a tester of the operator's tools. 9e1a9ae has the freeze. The skip came with [the doubt about a lone source](late-group-of-a-source-whose-partner-no-relay-knew.md).

**How it showed.** A publisher listed two relays, which were restarted in turn. The edge logged each drain as `source_lost`.
On a link of 1.5 times the channel the hit was 1.2 to 1.35 s. With 3 s groups, or on a link of 1.35 times, a group was skipped.

**Cause.** The publisher sends to both relays for 6 s, and then leaves the first in mid-group. To the edge, the same name at another ingress was another source. That needed a hold of 3 s and a trial of two groups, which don't fit in 6 s.
So the open group was fetched again. The route was blamed as well, which doubled the next hold.

**Fix.** A route says whether its ingress drains. If the active one's does, and the same name is healthy at another, the edge moves there at the next boundary (`refuge` in `splice/failback.go`).
In the tester's three cases, all nine drains then had a hit of 0.

The same tester found that behind a link of under twice the channel, an edge never left a draining ingress for the standby. No trial fits there, and the drain's end cost 1.1 to 1.5 s.
So a standby is taken in the same way, once the source has had 1 s to turn up elsewhere.

A tester who read that fix found two faults in it, neither in a release. A route that trailed by a group or more, as ordinary skew does with groups of under 0.5 s, was never taken, and had no trial either, so the drain ended in `source_lost`.
Such a route now has a trial. Taking it untried failed: it has no frame of the next group for longer than a route has to answer, and lost that group to the old one.
The same source at its next ingress was also taken again at the boundary after each failure there: 13 switches in 18 s. It now waits out its hold once it has failed during the drain.

**Tests.** Those of `internal/core/drained_ingress_test.go`.

**Cost.** The new path is taken on its reports, untried. If it is too slow, that shows as a failover. Groups of over 6 s can still be cut by the publisher's leaving.

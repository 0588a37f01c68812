# The operator states a channel's sources, relays and tracks

## The problem

Many open bugs had one cause: a relay guessed something that the operator knew. Each came with a proof that no relay could do better, by two histories that give the same messages.
Those proofs show that a fact is missing. The worst case was `ended`: one missing relay was taken for dead, so a standby that started there was ignored, and two were taken for a cut, so a dead site kept every channel from ending.

## The decisions

**How the entry reaches an edge.** Files differ for a while at every rollout, and edges must agree.

| Option | Outcome |
|---|---|
| Each edge reads its own file | Two edges can disagree about the end, and about an HLS index. It is kept only until a source's record has come. |
| A field of the route record | Not built. It needs a new encoding and a second one for version 4 peers, and an older relay on the way would drop it. |
| A field of the health record | Chosen. That is JSON which routing doesn't read, so relays of any version pass it on, and it follows the route by one tick. It is sent again with each change of health. |

The entry is the record's last field, so the router finds it by a search for its key and decodes it only when its text changes. Short keys and a limit of 48 tracks keep a record within its 16 KiB.
An edge keeps the entry after the last source has left, since that is when the end is judged. Where ingresses differ, a source may enter wherever any of them allows.

**A pair's end waits 1 s more.** A silent link is down after 1 s, and an end took 0.4 s. So a standby that started just after a cut, and just before the main source finished, was missed.
One that starts after the finish is a new programme, so a wait that outlasts the links' leaves no such gap. A channel that lists one source doesn't wait.

**Rules are indexed by the text before their first wildcard.** A reload searches for every channel under the shards' locks. With 10,000 patterns a search takes 0.5 µs, and `hitless check` takes 0.4 s where a scan took 2.3 s.

**Two codes for a refusal.** A publisher gives up when a few relays say `unauthorized`. If a wrong relay said that, one that lists more relays than it may use could stop for good in a failover. So that is `limit`, and only a wrong name or format is final.
Both codes are known to released libraries.

**Refusing only at connection.** Both encoders of a pair usually change format together, as when a feed's sound goes to 5.1. To refuse then would take the picture off the air too. A typing mistake in the file would do the same. Both raise `mismatched`.

**`missing_source` is a risk of its own.** `no_standby` can't name the source, and doesn't see a channel that has none. `off_air` would page somebody for each listed channel that has finished.

**`timing`** is `declared` by default on a secured mesh, since a guess can take a backlog for live. It has no gain to measure.

## What was wrong at first

- The monitor held a finished source's listed tracks for 4 s, for edges whose requests were on their way. The test passed without that: a feed already outlives its last holder by 5 s. Asking as the source connects was all that was missing.
- With its tracks listed, the handover to a standby beyond a cut lost no group, but 40 ms groups came 1.2 to 1.7 s late in three runs of three. The edge waited 1 s before it sent viewers looking, as it does where no source is known beyond a cut.
  A listed source that has no route now counts as known, and three runs of three held.
- A publisher with two relays never stopped over a wrong format. Each relay took it before it read the catalog, which wiped the count of refusals. A refusal within 10 s now undoes that.
- Routing let a newcomer take a lost source's place, as it must where names change with each run. So a listed backup that started after the main source had died, and then finished, ended the channel. Listed sources no longer replace one another.

## Checks

`bench/sim -lineup` passed 10,000 seeds each of the plain and crowded sweeps, with declared and with mixed sources. Once the ingress took periods from the line-up, it passed 4,000 each of the mixed, guessed and crowded mixed sweeps.
With real processes, a relay that had no line-up missed a standby by the entry of an ingress, across a relay of ae1f77f5.

## Not reached

- HLS still goes by any missing relay, not by the channel's own, when it sends a cache elsewhere or doubts an old end.
- A source that will be refused for its format is in the routes until its catalog has been read.

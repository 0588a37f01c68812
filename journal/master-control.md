# Takes, manual failback and previews

**The problem.** A main feed that is black counts as working, and the only cure was to stop it on its host. Nobody could look at the standby first.

## The take

| Option | Outcome |
|---|---|
| A flag on the source's record | Not built. It dies with that ingress, and only that ingress could set it. |
| A record for each channel, owned by no relay, with a counter for its version | Chosen. Routing ranks the source first, and everything else follows from the plan. |

Counters restart when every relay has, so a publisher that had been away could bring version 7 to a mesh whose operator has since made version 1. Hence the *series*. One case is left: that publisher reaches a restarted relay that is cut off, and the old take wins when the cut heals.

The publisher's copy is signed with the ingress's mesh key and carries its certificate. Relays share no secret, and the operator's token would let the publisher make takes of its own.

Receipts were chosen over advertising which relays understand takes. They also show a paused relay, and a new one behind an old one.

## Obeying within two groups

Rank alone gives a failback: a hold of 3 s, and a trial of 3 s. So the splicer moves at the next boundary, once for each take. Failing seeds of `bench/sim -takes`, each step added to the last:

| Step | Failed |
|---|---|
| The test that a drain's refuge must pass | 37 of 3,000 |
| Any healthy route, however far it trails | 53 of 6,000 |
| Its silence counts only from when its source would begin the group | 23 of 6,000 |
| No waiting for other tracks' complaints, which the take's own new path had raised | 2 of 6,000 |
| Not in the middle of a joiner's cached groups | One of those passes |
| An old group that is sent again for a joiner further on no longer makes a source that batches seem slow | So does the other |

The third step also let the standby's old path serve, and excused slow links in the judge. The last applies without takes too: 20 of 3,000 `-narrow` seeds from 600000 fail with it, with 84 skips, and 22 without, with 76.
Holding a take back while a link queues was tried and left out, since a link that always queues would never obey.

Fresh seeds with takes, at e398e0cd: none of 15,000 from 3700000 failed, 1 of 10,000 with `-crowded -lineup` from 3800000, and 1 of 10,000 with `-sources mixed` from 3900000.
The mixed one took a source before its skew was known, and passes now. The crowded one, 3809616, needs no take: a source that sends whole groups seems silent at its second, and the viewer later returns to it.
With `-floor`, 4 of 3,000 from 400000 failed just before. Three need no take, and in the fourth it only decides which source the faults strike.

The judge gives a take no allowance for skips or cut groups. After a fault of the mesh or of the taken source it allows a failback's hold and trial, and it demands no source while a slow link, a starved relay or a drain lasts.

## Manual failback

| Option | Outcome |
|---|---|
| Each splicer stays where it is | Not built. A restarted edge would differ from its neighbours. |
| Any edge's failover takes the standby | Not built. One edge's bad link would put the whole mesh back on the black source. |
| The standby's ingress takes it when the first source has gone or stalled | Chosen. It needs no viewer, but a stall of 2 s shows in no health record. |
| And an edge's failover does, while nothing is taken or preferred | Chosen too. It can happen once, so two edges can't undo each other. |

A relay on the smaller side of a cut takes nothing. With `failback: manual` put in the simulator's line-up for one run, 10,000 seeds from 500000 kept the promises. The judge does not check that viewers stay; tests in `internal/core` do.

## Previews

A preview is a channel of its own inside the relay, `CHANNEL//SOURCE`, so fan-out and HLS needed almost nothing. Its splicer sees one source and would tell that ingress that it neither lags nor strays, so it tells it nothing.
The page reads HLS through the admin port into Media Source Extensions, as the browser library would need a bundler and a certificate that the browser trusts.

Unknown claims still refuse a token unless they are named, since one may have been meant to narrow it.

Viewers were first counted by walking the sessions at each scrape, which took 110 ms for 12,000. They are now counted as they come and go.

## Times

Single runs, on a machine of 32 cores with a load average of 30.

| | |
|---|---|
| `hitless take`, secured, 5 relays on loopback | 22 and 25 ms, of which the process takes 15 |
| The same with 800 watched channels, `--dev`, the furthest relay 80 ms away and back | Median 115 ms of 15, worst 129 |
| With a relay of ae1f77f5 in the mesh | 2 s, the wait for its receipt. Viewers don't wait for that. |
| `scenarios/scale/mass-take.yaml`: 800 takes at once, 1,600 viewers | All within two groups, no skip; hit p99 15 ms, worst 25 |

## The details at 85d7d45d

The manual gives only the outline of these.

**Choosing the source**

With `failback: auto`, the default, viewers return to that source once it has [proved itself](../docs/failover.md#taking-over). With `failback: manual`, they stay on the standby until you run `hitless take`. Who stays depends on what failed:

- **The source.** If its own relay sees it leave or stall while another source works, every relay stays on the standby. So do they if it starts more than a group and 3 s after the standby, unless you have taken it. A taken source also keeps its place through an outage of both.
- **A relay or a link.** Only the relays that failed over stay. Even they return to a source that you have taken, because the standby may show the wrong thing.

A stall that both sources share changes nothing. `hitless status` says what keeps a channel on its standby.

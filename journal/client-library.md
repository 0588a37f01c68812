# How a viewer finds another relay

## The problem

When its own relay fails, a viewer has 500 ms (a crash) or 700 ms (silence, or a cut from the mesh) to get the next group from another.
The same rules run in every viewer at once, so whatever makes one quick can make 15,000 a stampede.

## Shape

A subscription has *legs*, one for each relay that it is asking. In health there is one. A leg is *doubted* when its relay is silent,
draining, cut off or says `unavailable`; when no leg gives hope, more are opened; the first sound leg to bring a fresh group stays and the
rest close. Crash, silence, drain and outage are all that one rule, with different patience.

| Option | Why not |
|---|---|
| Drop the relay, then dial the next | A false alarm then costs a move, and a relay that was only slow can't win. |
| Move the whole connection, not each subscription | A relay can be cut off from one channel only. Subscriptions still share connections, since they pick from one list in one order. |
| A goroutine for each subscription and connection | One lock and one timer a watcher, with every event going through one `update`, leaves no goroutine parked, and let the tests run in virtual time. |

These were judged by reasoning; only the chosen one was built. A standing second connection was built too, and is measured below.

## Patience depends on the cause

After silence or a cut the next relay in the list may share the fault, so dials go out in waves of 1, 2 and 4, 200 ms apart. After a
crash there is no such reason, and a slow handshake more likely means that everybody is moving, so the wait is 700 ms. In virtual time
with 20 ms round trips, five cut-off relays in a row cost under 350 ms and three silent ones under 700 ms.

## A crowd on one machine

`hitless drill` on an otherwise idle 32-core machine that also runs the viewers: 24 relays, 80 ms from the sources, one relay's viewers (20% QUIC)
moving to eleven others. Hit p99 in ms of three alternating runs; 2000 means skipped groups.

| Version | 3,000, crash | 3,000, pause | 15,000, crash | 15,000, pause |
|---|---|---|---|---|
| Fixed waits, and dials given up after 4 s | 410, 412, 411 | 1285, 820, 937 | 2000 (8225, 4533, 2089 skips) | 2000 |
| Waits double with each slow relay; slow handshakes are left to finish | 411, 410, 410 | 640, 785, 810 | 2000 (280, 589, 369 skips) | 2000 |
| The same with a spare connection | | | 300, 300, 310 | 560, 1065, 795 |

A second series, whose first pair of runs shared the host (so that the earlier version skipped groups in both cases):

| Version | 3,000, pause | 15,000 with a spare, pause |
|---|---|---|
| As above | 2000, 735, 770 | 2000, 590, 495 |
| Silence after 200 ms, not 250; a relay that has answered gets 700 ms to fetch | 1095, 710, 795 | 500, 500, 455 |

A profile of the 15,000 showed no hot spot: handshakes, their allocations and their system calls, about two thirds of it on the viewers' side.
So no policy meets the target there, and only having the connection already does. [spares.md](spares.md) says who keeps one.

## A starved relay

On a crowded edge that ran 20 ms in every 200, hundreds of viewers skipped groups while the other edge was idle. It showed only on a loaded
machine, so the edge's share was cut further to bring it out. A trace of the notices gave the cause: the relay had the group, the viewer's turn
was a second or two away, and the sign of life promised the track's *next* group, 2 s off. So the relay kept every promise while the group went stale.
Advice that the track is cut off did not help, since the groups did reach the relay, and that advice waits for a slot too.

| Option | Outcome |
|---|---|
| Short promises, or a move, for any viewer whose group has waited long | Not built. An overloaded mesh would dial on every group; see [overload.md](overload.md). |
| Tell starved from busy, and then advise a move in place of the sign of life | Chosen. It costs no more writes, and needs no slot. |

A relay is starved once a 25 ms heartbeat has lost 400 ms more than it has had, while the process used under a quarter of its cores. One
pause counts for 250 ms at most. A busy relay's timers are late too, but its cores are in use. Only viewers whose group is overdue are told.

P2 findings in `TestCrowds/edge-starves`, with the time awake shortened, on a shared machine. The judge was made stricter after the first column's runs.

| Awake in 200 ms | Seed | Before | With the advice | And state tracks follow |
|---|---|---|---|---|
| 10 ms | 23 | 296 | 0 | 0 |
| 7 ms | 21 | 100 | 0 | 0 |
| 5 ms | 23 | 479 | 0 | 0 |
| 3 ms | 24 | 3 | 9, 0, 12 | 37, 0 |

At 3 ms most viewers take the relay for silent. Their catalogs stayed behind, on QUIC connections that the relay then timed out, and when the other edge
crashed the dead connection stood in the way of a new one. So state tracks now follow their channel's media, over the connection that it already has.

What is left, at less than the scenario's 20 ms: at 3 ms the advice itself can take over a second to go out. At 10 ms the edge refused 45 stock joiners
as overloaded in one run (91 before), which the judge counts against P4. At 7 ms one stock viewer once got a group 4.04 s old, probably
from a pause between the relay's last look at the age and its write.

### The library's own limit

The advice was not enough: it needs the CPU that is missing, and one sign of life could hold a viewer for over 3 s.

| What held the viewer | Change |
|---|---|
| The relay kept its promises and sent nothing. | The library counts from its last group, and leaves when a move would just end within 3 s: about 750 ms after the usual arrival. A sign of life names the relay's newest group and its age, so a late source, which makes every relay late alike, puts that off. |
| At 8 ms in 500 the links waited behind the signs of life. The relay lacked the group, blamed the source, and held viewers for 5 s. | A sign that was written 150 ms after it was promised excuses nothing. Signs also take the heartbeat, which had waited behind them. |
| The group trickled, which a viewer takes for its own line. | A starved relay advises a move once a write has taken 300 ms. |

`faults/starved-edge.yaml` runs an edge for 5%, 2%, 1% and 0.5% of the time under 300 viewers of two tracks. In one run on busy cores P1-P5 held and nobody
froze or skipped, with hits of 616, 967, 739 and 733 ms against a target of 700. The last two are the limit itself. The 967 was a streaming viewer whose frames still
trickled, and who had to wait for the advice. In a second run the worst was 816 ms, and one viewer froze, 743 ms after its group was due. A lower limit was not tried: it is also what keeps a crowded mesh from dialling at every late burst.

Later a run on a busy machine froze 73 viewers, and the spacing of dials was suspected. It was not that: for 300 viewers the first waits are 7 to 30 ms, and traces showed every first dial
leaving with the doubt. On quiet cores three runs froze 8, 0 and 2, and a fourth none. The traces showed two waits:

| Wait | Change |
|---|---|
| One track was sent away and had its group from the new relay, while its sibling waited 400-500 ms more for the old one. | The channel's other tracks ask the new relay too. |
| One punctual sign excused the relay for 1.6 s, although the next was 300 ms late. | A late sign ends the excuse. Only under 500 viewers, since a crowd makes honest relays late. |

Four runs then froze 0, 1, 0 and 0, with worst hits of 629, 1,054, 527 and 744 ms. The first release, in one run, froze none, with 767.

## Patience that is learnt

A crowded relay's word queues behind its burst, so a connection adds up to 450 ms to its patience, by how late words have been. It also learnt that from
one stall of the viewer's own line or process, and for minutes then left a dead relay 400 ms later: in `faults/mixed.yaml` a power cut cost those viewers 614 ms, and the rest 250.
A word that is over 1 s late now teaches nothing, and nor does the backlog behind it.

## A relay that restarts at once

On QUIC a crash closes nothing, and the new process can reset a connection only in answer to a packet. A viewer between groups sends none, and did not dial a relay
to which it still had a connection. If that was its only relay it stayed dark for 5 s. Both libraries now ask for the clock when a connection turns silent.
That is one packet, where a second dial to every silent relay would add a handshake for each viewer of one that is merely overloaded.

## Refusals

| Mistake | Now |
|---|---|
| A relay knew a mover by its start group. One who changed channel in mid-move had none, and was refused as a newcomer. | The session's URL says `purpose=move`, and the move's dial outlives the change. With 100 viewers who change channel about once a second moving onto a relay that was refusing newcomers, none was refused, and the worst hit was 255 ms. |
| After one refusal any unanswered dial lengthened the wait, so a relay that came back from silence could take over 3 s to find. | Only a relay that has itself refused is taken to be full. |
| On a full relay, a new channel's request could be read before the end of the old one's, and be refused for want of the room that the viewer itself held. | The relay waits 200 ms for room before it refuses a viewer whom it has admitted. |
| A dial to a silent relay timed out after 2 s and was followed by a pause of up to 1 s, so a relay that came back could take just over 3 s to find. | A dial that timed out counts as its own pause. |

The last two showed as rare failures of tests in virtual time, which draw their jitter afresh: 8 in 300 runs of the two tests, and none in 600 since.

## A tight budget

With a 3 s budget, a relay's silence shows 240 ms after the group is due, and a relay that must fetch the channel took 420 ms more. With a source that lags by
400 ms the group was then stale, and the next came up to 4 s after the fault. Less patience could save 100 ms at most, and would cost dials.

Only an early death breaks the promise: after a late one, the next group is within 3 s anyway. So a viewer with under 1.5 s to spare asks the time once a group, about
1 s before it is due, and the usual wait for an answer does the rest. With the default budget and groups of up to 2.5 s, nothing is asked.

## Wrong guesses

- **A relay that answers will deliver or refuse.** It holds a request for a channel that it lacks for 3 to 6 s, so the search stopped at
  the first such relay and `unavailable` was raised while a third relay had the channel. A new leg now counts only until its group is overdue.
- **A notice comes once.** The relay repeats it when the two subscriptions race. The repeat made a phantom group, behind which the next real
  one waited 200 ms, in about one move in a hundred. Each leg now has a floor below which notices mean nothing.
- **Streams cross by at most 200 ms.** In a starved process two groups' goroutines ran 500 ms apart, and the first group was skipped. The
  wait is now a second, and is skipped for a group that the relay reset as stale.
- **A group that was given up is gone.** After a pause its notice could be read, and dropped as stale, before its stream. The stream then made a
  new group that no notice would ever vouch for, and held up two good ones. It showed in one run in ten of a test in virtual time.
- **Lower numbers after an outage mean a restart.** A standby that lags by one group has them too. Only a gap of over 30 s counts now.
- **One late timer is allowance enough.** On a machine with a load of 500, viewers blamed their relays for their own delay and dialled more.
  A verdict is now put off for as long as timers keep running late, up to 1.5 s.

## Publishers

A relay dates a group by its arrival, so a publisher must not hand a new subscription a group that has been lying in its buffer: a stalled
encoder's last group would pass as fresh. It sends only the group in progress, and after a move also one that ended in the last 1.5 s, which
may have gone into a dead connection. Its liveness probes queue behind its own media, so it waits about 0.8 s where a viewer waits 0.2.

A relay reads no group before it has the track's info. If the groups that are sent again filled the session's window first, the info could never follow, and the publisher
lost two groups before it gave that connection up. A test with small windows showed it in 2 runs of 116; a real relay's 8 MB would take two groups of 4 MB. Groups now wait for the info.

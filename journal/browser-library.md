# Five promises on an unmodified @moq/net

## The problem

The promises need four things that moq-lite doesn't give a viewer: proof that a group is whole, its age, signs of life, and why a subscription ended.
Reading @moq/net 0.3.4 showed what an application can reach. It shows a dead connection as a clean end of the track and of the group being read. It hides
setup parameters, subscribe replies, GOAWAY, close codes and QMux pings, and refuses unknown stream types.

| Carrier for the extension | Verdict |
|---|---|
| A stream type or extra fields | Needs a fork of @moq/net. |
| A trailer frame in each group | Viewers could no longer share one encoded group, and it gives no sign of life between groups. |
| Probe reports | Reachable, but only two numbers, and none tied to a group. |
| **An ordinary side track** | Reachable, the same for the Go client, and invisible to those who don't ask. |

The price is that notices and groups travel on different streams, in no fixed order. I allowed for that with groups and forgot it for endings: the first
run against a real relay read the FIN before the notice that said `ended`, took it for a lost relay, and went on to report `unavailable`. A clean end now
waits up to 500 ms for its notice, unless the whole session has gone.

## Moving

The library never decides that a relay is dead. When one is in doubt it subscribes at the next as well, and the first whole copy wins. A false alarm then
costs one connection, so the threshold can be 300 ms past the relay's own promise. A viewer of a crowded relay also keeps a [spare](spares.md).

I assumed that a second relay which was also cut off would say so. It did not, and a test with a whole site cut off lost two groups. Notices are about
subscriptions, and @moq/net doesn't subscribe until it has the track's info, which a relay without a path can't give. A relay that has said nothing
of a track after 400 ms is now in doubt too. Since that also holds throughout an outage, the pause between attempts grows to 2 s.

The policy (`watch.ts`) has no I/O and no timers, and is polled every 50 ms. Exact timers would gain 25 ms on average, and each would need its own care
after a page has been frozen.

The first version closed a connection with its last track. The example page reads the catalog and then opens the media tracks, and its log showed two
dials. A change of channel would have paid the same, and after a failover would have tried the dead relay first. Healthy connections now linger for 3 s, and
a new track starts at the relay that delivered last.

## Catching up with the Go library

The first version trusted a relay's promises, and so lacked what the [Go library](client-library.md) had learnt since. It now follows the same rules:
a question once a group on a tight budget, a limit for a relay that sits on a group, `purpose=move` across a change of channel, and a question to a relay that turns silent.

Tests in Chromium found two faults of its own. With its relay and the next both paused, it waited out the second in full, and a group came 1,146 ms late; a third relay is
now tried after 300 ms. And a group's notice cancelled the advice to move, so the group that only trickled behind that notice was lost.

## Age

`performance.now()` may stand still while a device sleeps, which would make groups that waited in a socket look fresh. The library adds forward jumps of the
wall clock to it. A clock that is merely set forward then makes groups look old, which is the safe error, and the first stale group makes it ask the relay's
clock again.

## Measured

The example page in Chromium, with its relay failed at three places in a 2 s group, one run each, on loopback. The machine was overloaded (load 130
on 32 cores). The figure is the worst age of a video group after the fault, less the usual 1,990 ms. No group was lost.

| Fault | Transport | Early | Middle | Late |
|---|---|---|---|---|
| killed | WebSocket | 10 ms | 40 ms | 10 ms |
| killed | WebTransport | 110 ms | 450 ms | 440 ms |
| paused | WebSocket | 500 ms | 460 ms | 430 ms |
| paused | WebTransport | 180 ms | 120 ms | 420 ms |

A killed relay sends nothing over UDP, so on WebTransport a crash costs as much as a pause: 300 ms of grace and then the dial. Across a real round trip
that will miss the 500 ms target for a crash, though not a player's 1 s of margin.

# Knowing the health of sources that nobody watches

## The problem

An ingress subscribed to a source only for a viewer. With nobody watching, a standby's encoder could hang behind a connected publisher and
`channels_no_standby` stayed 0 everywhere. A standby in another format, or a wrap of MPEG-TS away, looked healthy until it was needed. The first viewer of a
channel waited for the rest of a group, up to 2.2 s. Wanted: any relay answers for every channel within 15 s, with no route updates in a quiet
mesh and no media between relays, beside relays of version 2, at 500 relays and 10,000 channels.

## Who finds out

Only the first of these was built. The others were ruled out by what they can't do, so they have no figures.

| Option | For | Against |
|---|---|---|
| **The ingress always receives** | Works for stock publishers. Tests the publisher's uplink too. Leaves a whole group ready for a joiner, and gives the estimator a history. | Every source's bitrate reaches its ingress, and 4 s of it is held: 1.5 MB at 3 Mbit/s. A watched pair costs that already. |
| The publisher reports | No media while nobody watches. | Stock publishers say nothing. A report of "well" can cross an uplink that is too slow for the media. Joins stay slow. |
| The ingress samples a group now and then | A fraction of the bytes. | To answer within 15 s it must receive about a third of the time. Each sample is a new subscription, whose first groups are the hardest to date. Joins stay slow. |

The monitor is an ordinary listener on the ingress's own feeds, so `ingress` and `feed` didn't change.

## How it spreads

| Option | Verdict |
|---|---|
| Every relay watches every source | 20,000 sources, each reporting to 499 relays every 2 s, for ever. |
| A field of the source record | A stall would be a route update and would replan the channel everywhere. An old relay would strip the field and keep the version, so the gap would outlast its upgrade. |
| A state track for each ingress | It would cross old relays unchanged. But they would count it as traffic to wait for when they drain, and each change of path would send the whole set again. |
| Flooded, as links are | A change crosses every link, not one tree: 1,780 links against 499. |
| **A second set on the records' tree, with its own versions** | A change crosses each link of one tree once, and a change of path costs nothing. Behind an old relay health is unknown. |

`bench/routes`, seed 1, with records of two tracks:

| | 60 relays, 1,600 sources | 500 relays, 20,000 sources |
|---|---|---|
| One source changes: time, and bytes in the whole mesh | 54 ms, 19 kB | 60 ms, 158 kB |
| 400 change | 76 ms, 7.1 MB | 104 ms, 62 MB |
| All of them, for each relay | 0.43 MB | 5.4 MB |
| State a relay, before and after | 0.8, 1.4 MB | 10.2, 18.1 MB |

JSON takes several times the bytes of a packed form. It was kept because a newer relay can add a field without a protocol version, and the totals are far inside the limits.

## Comparing counts without a clock

A record can't carry the latest group number, or it would change every 2 s. It carries the number at one moment, and routing carries the record's age. Two
relays' clocks then drift apart for as long as a record stands, so the tolerance grows by 200 ppm of its age. Records at first stood for ever, so that a
quiet mesh was silent. That [hid a standby that was seconds late](bugs/status-misses-a-standby-that-is-seconds-late.md), and they are now renewed every 10 minutes.

## Results

On a machine whose 32 cores had a load of 45 to 160 from other work:

| | Before | After |
|---|---|---|
| 400 of 800 standbys hang, until an edge two hops away lists them all; five runs | never | 7.0-7.1 s |
| First viewer, `scenarios/fanout/unwatched.yaml`, 80 ms from the sources: median, three runs | 1,090-1,100 ms | 136-149 ms |
| The same: worst, six runs | 2,085-2,172 ms | 782-897 ms |
| Bytes on an idle link in 10 s, with 80 sources | 1,212 | 1,200 |

The worst joins look like those to a carried channel: the latest whole group is too near its budget, so the viewer waits for the next.
Of nine runs of that drill, all of which held every promise, two missed the lateness target and one of those the bytes target (1.36 copies), while the load generator's
own timers ran 160 to 260 ms late. The old build missed lateness in one of its nine.
Meshes of old and new relays played in both orders. Joins were quick wherever the ingress was new, and health was `unknown` behind an old relay.

## What failed

- The 800-channel test failed in four of its first six runs, with about 35 sources that had no tracks. A publisher gave up listing its tracks if its relay took
  half a second to answer. That had been harmless while the next viewer's subscription asked again; now a subscription lasts as long as the source. The publisher
  now waits, and an ingress takes up a declaration that comes late.
- Two receivers that were connected but had had no input made a dark channel with no alarm: they looked like stock sources with no catalog. `hitless publish` now
  declares its catalog before it reads anything. Connecting only once there is input was the other way, but a bad token would then show only when the feed came.
- A relay whose next hop has no records *yet* must not be treated like one whose next hop is old. Dropping records in both cases would make every restart
  resend them to a whole subtree, so only an old hop blocks.
- `groups_skipped_total` missed whole outages. It counted a gap when a viewer was sent the group after it, and `unavailable` ends that viewer's subscription.

## The details at 85d7d45d

The manual gives only the outline of these.

**A frame, from source to viewer**

An ingress receives its sources even when nobody watches. It can therefore report their health, and has recent groups ready for the first viewer.

**Sources' health**

- `off_air`: No source sends the video (or any track, on a channel without video), or a track that the line-up lists; or this relay's viewers get nothing. The channel stays listed for an hour. One that the line-up names exactly, with `sources`, is off the air whenever it has none, except for an hour after they all finished. So match a part-time channel by a pattern.

In `hitless routes`, a route is `active`, `standby`, `failed`, `misaligned`, `unstable` (flapping) or `idle` (no viewers here).
A source is `working`, `stalled`, `blank`, or `unknown` until each track has delivered a group. With 2 s groups, `stalled` shows 5 to 7 s after an encoder hangs.

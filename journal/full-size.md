# Full size, rehearsed on one machine

A run of `scenarios/scale/full-size.yaml` takes 255 machines. What could one machine show first?

## Rehearsals

All have the scenario's own spacing of faults. Each row is one run, or one seed.

| Where | Shape | What happened |
|---|---|---|
| Real processes | 60 relays, 80 channels, 2,400 viewers, no delay on links | Promises held, and nobody froze or skipped. The stall and the ingress's pause missed their target of 250 ms, with hits of 278 and 373 at p99. Three earlier tries were void on a shared machine, and a fourth lacked a relay whose port was taken. |
| The world | 60 relays, 20 channels, and one region at a fortieth of full density: r0 and r2 on two builds, and r1 for two faults | Nobody froze or skipped. On the later build **gateways refused 1 or 2 stock newcomers**, which breaches P4. |
| The world | 12 relays in three regions, all 800 channels, 4,000 viewers | Promises held. The ingress's pause had a hit of 375 ms at p99, against a target of 250. That was not traced. |
| The world | A site of three relays with 2,500 viewers each is cut off | Promises held. Its viewers' worst hit was 471 ms, and they made one dial each. |

## Gateways are tighter than in one region

A gateway also feeds four other regions. By calculation r0's forward 128 Mbit/s where a lone region's forward 90, and so are full for newcomers at 23,400 viewers.

- One whose sibling had died kept room for that sibling's feeds while already forwarding them, and would have refused its own viewers' changes of channel. That room is now kept only from newcomers.
- Sending newcomers on does not always keep the last seats free for stock viewers. With the real 85 s of joins, two seeds refused 1 and 3 of them. The scaled world overstates this, as its links' reports don't shrink: its gateways forward twice their share.
  [A patch](full-size-last-seats.patch) refuses library newcomers from the last 2% while the neighbours have room. The same seeds then refused 1 and 0, which is too few to judge by. It has no test, and [another cure](bugs/full-gateway-refuses-stock-viewers.md) was chosen.
  In the real run below, the recorded refusals of stock viewers name only one gateway of ten: r4-0, at 88 s, just after its host had withheld cores.

## Packets

Thousands a second, with 25,000 viewers. The first two rows are from the [region's](region.md) run H. The others add [the measured cost](link-packets.md) of sources and links. A machine carries 130 to 190 both ways.

| Relay | Out | In |
|---|---|---|
| An edge: the mean, and in a burst | 31, 51 | 18, 29 |
| An edge's worst half second, with a dead neighbour's viewers | 93 | 65 |
| The ingress of 400 sources, in a burst | 60 | 44 |
| The ingress of 200 standbys, with a dead neighbour's viewers | 98 | 73 |
| A gateway's further links | under 1 more | under 1 more |

## The load

A process of 3,950 viewers takes 1.9 s of CPU to count the whole audience before the start, and 1.1 s in all to judge. A viewer with its spare holds 90 KB.
Its profile is flat but for Go's scheduler, at 30%, and growing stacks, at 8%.

With `GOMAXPROCS=2`, 2,000 viewers took 0.17 of a core in place of 0.26 with 5. **On real machines that gained nothing**: 1.6 to 1.7 cores a machine, against 1.4 to 1.6.
The load was left as it is. Each relay's sources get a process of their own, so that 400 handshakes can't make the hottest source late.

## On real machines

The question: one region no longer collapses, though it does not pass. What breaks only with five regions, lists of 60 relays, and 400 sources at a relay that has its own 25,000 viewers?

One run, of 796f4ef4 with `--egress 1000Mbit`. The relays were the 12 fastest of each site's 17 large machines. **It did not collapse, and it did not pass.** It is also void, for one fault's hits.

| Of 1.5 million viewers | |
|---|---|
| Groups delivered; skipped | 190,484,987; 13,619 |
| Viewers who froze; skipped | 31,782; 10,606 |
| Promises | P1 held. P2 to P5 were breached. |
| Raw lateness away from faults | 150 ms at p50, 815 at p99 |
| Moves between relays | 755,372 |

Three relays had 94% of the skips and 76% of the freezes. The crashes of a transit relay and of an edge, and all three pauses, cost their own viewers no skip, and froze 2 to 168 of them.

| What was seen | Cause |
|---|---|
| Gateway r4-0 at 143 s: 6,345 skips and 19,169 freezes | Its host went from withholding about 1.7 cores to 4.4 within 3 s, just after a collection. No fault was under way. |
| Gateway r3-0 at 287 s: 4,828 and 9,492 | Its host went from 0.8 to 3.9 in one second. The drain was in another region. |
| Edge r0-10 at 198 s: 1,992 and 1,273 | **Not the host**, which withheld under 0.5. It had 27,300 viewers and 8% of headroom, and took 1,450 of the crashed ingress's. Its port then dropped packets, TCP repeated 20,000 segments a second, and it was empty 8 s later. Its machine's packet thread had [stalled for 0.4 s](port-stalls.md). |
| Their stock viewers were out for 10 to 14 s | They can't leave, and such a relay needs that long to lose its library viewers and empty its queues. Those left 2.5 to 4 s after their last group, in the three stories read. |
| r0-2, the ingress of 400 sources, refused newcomers from 8 s on, with under 1,200 viewers | Its host withheld 4.3 to 5.6 cores throughout the joins. The 1.7 that it used therefore counted as 52% to 67% of its cores, around a newcomer's limit of 60%. Stock viewers are now let in up to 73% while the site has room. That has only a unit test. |
| P5: 1,639 viewers changed source four times with no fault | Nearly all watched r0-2's channels. Edges left those sources for silence or lateness again and again during the joins, twice in over 1,000 switches within a second, and later failed back. The sources' own machine lost no time then, so the starved ingress is the likely cause. |
| P2: 2,981 "after" the hottest source's death, and 708 after the flaps | The judge names the channel's last fault. Going by each process's first breach, about 2,975 of the former were r4-0's trouble 40 s later, and 600 of the latter r0-10's. Six stock viewers really resumed about 0.1 s late. |
| P2: 724 after the transit relay's crash | It came just after a group of the hottest channel had ended, so the next had to arrive within 1 s of its end. At r0-6 and a few others the last viewers already got theirs after 1.05 to 1.15 s. The median excess was 60 ms. |
| Void: the 400 sources' process was late by 464 ms as they restarted | It makes their 400 handshakes at once, on a machine whose host then withheld 1.2 to 1.6 of its 4 cores. It used 26% of them, and collected twice. |

A relay hands over its excess in about 8 s, and hosts here halved a machine in 1 to 3. A pass needs steadier hosts, or relays that are less full.

## Joins behind the burst

On real machines a join took 1.15 to 1.3 s at p99. A newcomer's turn was due in 1 s, so it waited for the aligned burst and for all that fell due meanwhile.
Now one newcomer for each twenty waiting turns is due sooner. A rush keeps the old patience. Three seeds of four relays of the scaled region, in virtual time:

| Due in | Join, p99 ms | Watchers' lateness, p99 ms | And at most |
|---|---|---|---|
| 1 s | 1000, 975, 1025 | 650, 630, 645 | 773, 779, 771 |
| 550 ms | 920, 870, 940 | 645, 630, 645 | 762, 779, 775 |
| **250 ms** | 655, 630, 665 | 650, 645, 655 | 791, 792, 788 |

Such a newcomer asks for its seat amid the burst, so it is held to a mover's limit on the lag. Nobody froze in any run.

## The second run

The question: with a brake that follows the port, quicker repairs on QUIC, and neighbours that call a slowed relay's viewers, do hosts that slow down still break promises at full size?

One run, of a0d9eab6, with relays chosen as before. Transmit queues held 5,000 packets in place of 2,000, and the machine of the 400 sources had 8 cores. **It is valid, and it did not pass.**
The build, the hosts and the queues all differ from the first run's, so the gain can't be given to any one of them.

| Of 1.5 million viewers | First run | Second |
|---|---|---|
| Groups skipped, of 190 million | 13,619 | 2 |
| Viewers who froze; skipped | 31,782; 10,606 | 2,188; 1 |
| Promises breached | P2 to P5 | P2 and P5 |
| Raw lateness away from faults, p50 and p99 ms | 150, 815 | 132, 775 |
| Moves between relays | 755,372 | 582,994 |

The seven faults of relays cost their own viewers no skip in the 6 s that followed, and froze 6 of them in all.

| What was seen | What is known |
|---|---|
| 1,103 froze at r0-9 as the ingress beside it paused | It grew from 26,500 viewers to 29,100, and used up to 6.6 cores while its host withheld up to 1.8. Its port dropped nothing. The worst hit was 254 ms. |
| 876 froze at 120 s, at nearly every relay, after the 400 sources' death | In the three stories read, the standby's second group came 1 s late. Not traced. |
| P2: 123 after the transit relay's crash | As in the first run, the next group had to arrive within 1 s of its end. The one story read had it 18 ms too late, at the tail of a burst. |
| P5: 713 viewers changed source four times with no fault, and there were 20,753 needless switches | The first came during the joins. In a later run the story of 599 such was a source whose ingress had 60% of its cores withheld, and which edges left for real silences. |
| One stock viewer skipped two groups | Its relay had crashed 15 s before, and restarted. Not traced. |

## The third run

The question: since the second run, viewers have one fixed age and one queue, admission is one test, and a site settles. Where does the time go at full size, and what still breaks only there?

[The tables](time-at-full-size.md) have its results. It left a question for a site of eight: why did edges on quiet hosts send a seventh of their usual groups, on half their cores, while they refused a crowd? Virtual time has no locks to wait for, and one machine can't hold that crowd.

## The fourth run

The question: the region has now passed twice. With the senders' locks mended, and a new order of sends, what is left at full size? [The tables](time-at-full-size.md) have both runs.

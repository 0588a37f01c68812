# Those who are watching come first

## The problem

At ae1f77f5, one edge's crash darkened 82% of a region of 12 relays with 25,000 viewers each. The movers' handshakes took the neighbours' cores and packets. The neighbours' bursts ran late, so their own
viewers dialled too. And each relay took the loss and the lateness for fullness: one with 13,000 viewers showed no headroom.

`bench/packet-drill` with `scenarios/scale/region-packets.yaml` shows the same on ten cores: six relays of 1,200 viewers, each behind a limit on packets. In one run ae1f77f5 collapsed before any fault, with its pace
cut from 32 to 20 Mbit/s, and no headroom at 450 viewers.

## What was built

`core/room/errands.go` rations all that is not an admitted viewer's group, and `storm.go` keeps a storm of it from taking room away. docs/capacity.md has the shares.

## What failed on the way

| Tried | Result, on ten cores unless it says otherwise |
|---|---|
| Groups wait for each errand's packets, at a full packet each. During a storm, probes and readings of the cores are ignored. | Worse than nothing: an edge's crash left 706 of 7,200 playing, where the relay without it kept 7,087 or more. The port carried 1.7 times the packets that its rate vouched for, so the relay made itself late, and lateness sets off dials. Blind to its limits, it also let in 47% more viewers. |
| Refusals ask for 8 s at most | The libraries dial a relay that has named a time outside their own spacing. So 6,000 viewers kept each relay at 750 refusals a second, two thirds of its port. |
| Refusals take a fifth of the port for movers, and newcomers' handshakes give way only to whole groups | Run A below. |
| Refusals always come back at the slow pace, and up to a minute later | 1,570 of 7,200 newcomers were still out 2 s after the last had come, and 650 after 22 s, though there was room. Now a relay that is not full asks them back at the pace of its handshakes. |

## Each part by itself

`region-packets.yaml` with 7,200 viewers, on a machine whose other cores were busy. The parts were switched off in one build. One run a line, and v marks a void one, which is every run that collapsed.

| Parts | Playing 2 s after the last had joined | Untouched viewers who froze at the crash | Skips from the pause of half | Playing 10 s after they woke | 18 s after |
|---|---|---|---|---|---|
| None | 7,200 v | 31 | 100,662 | 0 | 0 |
| None | 463 v | It had collapsed | 97,947 | 0 | 1,357 |
| None | 7,200 v | 30 | 83,755 | 1,025 | 3,808 |
| Only when to come back | 6,709 v | 82 | 80,158 | 0 | 5,061 |
| Only handshakes' shares | 5,763 v | 0 | 72,029 | 8 | 5,027 |
| Only pacing in packets, and signs' share | 7,200 v | 2 | 83,703 | 0 | 6,413 |
| Only the storm | 7,198 v | 93 | 99,663 | 0 | 0 |
| All | 5,739 | 0 | 47,305 | 5,546 | 6,232 |
| All | 5,669 v | 0 | 59,088 | 4,985 | 5,627 |
| All | 5,954 | 0 | 39,954 | 5,821 | 6,661 |

No part is enough alone, and the storm alone gains nothing. With all of them fewer viewers were in at the crash, which flatters the second and third columns of figures.

**The cost is in joins.** A fifth of these newcomers were kept waiting, for over 20 s in some cases. Spares take half of the newcomers' share. And a newcomer who is refused asks every other relay at once, so when the queue
overflows there are 350 refusals a second at each, which cost more packets than the handshakes that were saved. In one of two later runs that itself set off a collapse. Giving way to batches only when the cores are short changed nothing.
Spares should wait for newcomers, and a newcomer should rather wait at one relay. With no limit on packets, one run each of `fanout/join-storm.yaml` and `dead-neighbour.yaml` held with and without: joins' p99 rose from 440 to 540 ms, and from 490 to 685 ms.
`fanout/port-crowd.yaml` had 11,500 refusals in place of 1,900, since a small crowd is asked back each second. One viewer froze in two of its three runs, and none in one run without rationing.

## The question for real machines

On ten cores the load collapses with the relays, so many runs are void. A small relay also misleads: the libraries space their dials by the size of the crowd, and a gateway's links take a fifth of its packets.
So: does a site of relays with 25,000 viewers each survive an edge's crash and pause, and recover when half of it pauses, with and without these changes?

It was run as `scenarios/scale/site-overload.yaml`: 8 relays of 8 cores, with `egress` at 750 Mbit/s, and 128 cores of load. **Eight relays were too few.** They need spares from 14,500 viewers each, and without
spares have room to move for only about 150,000. So runs A to C refused newcomers throughout, and D to F were given 144,000 viewers and shorter gaps between the faults. The hosts withheld up to 3.6 of a relay's cores.
All runs were valid, had the libraries' one gate for retries, and breached P2 to P4. Run A also breached P5 once.

| Run | Viewers | Rationing | Skips and freezes: while joining | After the crash and restart | After the pause | Playing before half paused | 10 s after they woke | 20 s after |
|---|---|---|---|---|---|---|---|---|
| A | 200,000 | An earlier form, on cold machines | **751,163 and 92,935** | 678,515 and 121,890 | 402,348 and 268,588 | 141,472 | 141,873 | 157,865 |
| B | 200,000 | None | 29,626 and 104,538 | 38,917 and 94,194 | 69,224 and 171,337 | 165,703 | 106,797 | 159,642 |
| C | 200,000 | Yes | 11,422 and 30,398 | 7,706 and 52,560 | 44,537 and 112,927 | 168,543 | **73,220** | **103,402** |
| D | 144,000 | Yes | 532 and 5,443 | 32,454 and 76,067 | 11,029 and 15,275 | 143,932 | 104,952 | 135,842 |
| E | 144,000 | None | 578 and 3,440 | 45,676 and 103,195 | 85,605 and 156,023 | 143,324 | 85,528 | 135,016 |
| F | 144,000 | Yes | 330 and 848 | 8,902 and 30,136 | 24,666 and 57,856 | 137,355 | 126,797 | 141,509 |

Run A collapsed while its viewers joined, and climbed back over 40 s. No other collapsed at the crash or pause of one relay, with rationing or without. That is probably the libraries' gate, but ae1f77f5 was not run on this site.
Rationing cut the skips at those faults to between an eighth and three quarters. None of B to F met the target of 99% within 10 s,
and run C recovered far more slowly than B. Its gateways and one woken relay stayed at their machines' limit on packets with half their viewers, while the others were full. Why is not known.
The faster return to a relay that has room, and the allowance for a lost FIN below, came after these runs.

## What these runs showed, and is still to do

- **Waves of moves with no fault,** like the 23,885 at ae1f77f5, came in each of D to F just after the last viewers had joined: 4,000 to 8,000 in 2 s. In E and F each was one relay, whose transmit queue
  dropped 34,000 to 57,000 packets a second. Its links lost packets too, so its hedges rose, and it lost a fifth to two fifths of its viewers. What begins that is not known. Every relay's send window
  went between 0.25 and 0.8 s every few bursts, which may be its collections, and a late burst is sent beside a sign of life for each viewer.
- **Spares and shedding are a storm of their own.** In D to F there were 2,500 to 8,000 dials a second between the faults.
- **A late gateway makes a whole region late,** and gateways have as many viewers as the other relays. In run D the drops at the restart were on the two gateways, and every relay's hedges rose at once.
- **Signs of life are spaced for each viewer, but the first ones all leave together** when a source seems late. They could wait for the port as held ends do, but a library takes one that is 150 ms late for a bad sign.
- **Thin groups take twice the packets with `egress` set,** since they are then cut into batches and held: 3 packets a second for each viewer, against 1.6.
- **A stock viewer on TLS is given a group that is just past its budget,** as at ae1f77f5, where several were 4.095 to 4.098 s old. The relay sends a FIN until 50 ms before the budget ends, and one lost packet
  then costs 200 ms. That is inferred from the ages. In a storm the relay now keeps 250 ms more back. Outside one, and for a longer stall, it can still happen.
- **The viewers who got nothing for 8 s at ae1f77f5** were newcomers with one relay, whose dial hung until its limit of 10 s: the one record that was kept has no request before that. They came in bunches,
  and that one dialled during a burst. Reading the relay's handshake found no cause.

[one-measure.md](one-measure.md) and [recovery.md](recovery.md) go on from this list.

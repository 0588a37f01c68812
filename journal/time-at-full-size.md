# Where the time goes at full size

`scenarios/scale/full-size.yaml` on 200 virtual machines of 8 cores: 60 relays, 135 for the viewers and 5 for the sources. In each site, the relays had the 12 of 43 machines whose hosts withheld least beforehand. They had `--egress 1000Mbit`. Groups are 5 KB, and cross a tunnel that uses the machine's own cores.

A live job has no end, so its time is how long a whole group waits for its turn. `bench/spent` makes the rows, from readings that are 2 s apart.

## The limit

Two fifths of a relay's 26,000 viewers watch one channel. Their group is 10,400 × 5.3 KB, which takes **465 ms** at the port's 950 Mbit/s, and some viewer must wait that long. A neighbour's viewers add a tenth, which gives 510 ms.
A bare loop needs about 22 µs of CPU for such a group, or 0.3 of a core for them all.

## The third run, of 1b66abbb

**It failed, and was void:** 40,498 viewers froze, 297,383 skipped, and P1 to P5 were breached. With nothing set aside, 1.53 million groups were skipped. The [second run](full-size.md#the-second-run) had done far better, on an older build and steadier hosts.

Each relay has one longest wait in a phase. The shares are means over the relays up to 90%. None waited for a disk.

| Phase | Limit | Half; 90%; the last, in ms | Port in use | Cores: the relay; tunnel and kernel; withheld; idle | Why the last six were last |
|---|---|---|---|---|---|
| Joins, 5-90 s | 465 | 869; 1,049; 1,607 | 31% | 26; 12; 10; 52% | Slow hosts, which withheld 19 to 61% |
| No fault, 92-100 s | 465 | 896; 996; 1,090 | 60% | 25; 13; 11; 50% | Hardly a tail: three slow hosts, and three fuller relays |
| The hottest source dies | 465 | 935; 998; 1,059 | 60% | 24; 15; 8; 54% | Likewise |
| 400 sources die, stall and flap | 465 | 972; 1,269; 1,933 | 60% | 24; 15; 9; 52% | Slow hosts |
| An ingress and a transit relay crash | 510 | 1,029; 1,797; 2,648 | 61% | 27; 13; 15; 45% | Four slow hosts. Two had 35,000 viewers, shed by such relays. |
| An edge crashes, and two relays pause | 510 | 1,428; 1,858; 2,495 | 62% | 31; 14; 13; 43% | Three slow hosts, and three with 32,000 to 36,000 viewers |
| An edge pauses | 510 | 1,147; 2,708; 4,206 | 63% | 33; 15; 9; 44% | Its neighbours [waited for their own locks](latch.md). Their ports were only a third used. |
| An edge drains | 510 | 1,174; 2,208; 3,177 | 60% | 33; 16; 9; 42% | The same |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| A group's raw lateness, away from faults | 224 ms | 890 ms |
| A join to a channel that the mesh carries | 18 ms | 670 ms |

## What that says

- **The usual wait is for the port, and twice its limit.** The hot channel's last viewers give way to every other channel. The cores are half idle.
- **The worst tail was waiting for others,** within the relay. That is [fixed](latch.md).
- **The other tail is slow hosts.** A third of the relays lost 40 to 80% of their cores for tens of seconds. They shed viewers, the rest filled up, and the next fault found no room. There were 2.1 million moves.
- **A relay spends 150 µs on a group,** seven times the bare loop. Of that, sending is 38%, the Go scheduler 14%, the channels 14%, and QUIC's receiving 10%.
- **The load is dearer still,** at 480 µs a group, with its tunnel. One of its machines lost two thirds of its cores from 140 s on, and had two fifths of all the harm.
- The four breaches of P1 were on that machine. In the story read, the stalled process took two old groups in one millisecond, the newer first, from a connection that the viewer had left. Neither was delivered.

## The fourth run, of 99686116

It had the [latches](latch.md), a [new order of sends](burst-order.md), and transmit queues of 25,000. The load had 140 machines, and the relays were the steadiest 12 of each site's 42.
**It failed, and was void:** 8,306 viewers froze, 32,427 skipped, and P1 to P5 were breached. With nothing set aside, 1.10 million groups were skipped, and there were 99,568 freezes.

| Phase | Limit | Half; 90%; the last, in ms | Port in use | Cores: the relay; tunnel and kernel; withheld; idle | Why the last six were last |
|---|---|---|---|---|---|
| Joins | 465 | 688; 770; 1,099 | 30% | 25; 12; 11; 52% | Slow hosts |
| No fault | 465 | 672; 781; 1,456 | 59% | 26; 15; 13; 46% | Five slow hosts, and a fuller relay |
| The hottest source dies | 465 | 678; 795; 1,515 | 61% | 27; 15; 13; 44% | Likewise |
| 400 sources die, stall and flap | 465 | 807; 936; 1,776 | 60% | 24; 16; 10; 50% | Likewise |
| An ingress and a transit relay crash | 510 | 686; 769; 924 | 58% | 23; 15; 9; 52% | Four slow hosts, and two relays of 35,000 |
| An edge crashes, and two relays pause | 510 | 784; 937; 2,495 | 60% | 24; 15; 12; 49% | Four slow hosts, a relay of 37,700, and the paused ingress |
| An edge pauses | 510 | 716; 894; 1,344 | 58% | 24; 14; 17; 45% | More work: its neighbours had 35,000 each. The last is the paused one. |
| An edge drains | 510 | 721; 928; 1,074 | 56% | 24; 15; 17; 45% | Likewise |

A group's raw lateness was 247 ms typically, and 795 ms for the slowest 1%. A join took 13 and 445 ms.

Nine relays in ten now stay at about twice the limit or less, in every phase. The limit is for 26,000 viewers, and the median relay had about 30,000, since slow hosts had shed theirs.

**What stands in the way is the hosts.** 21 of the 60 relays lost 40% of their cores or more for at least 10 s. Four machines of the load lost up to 56 to 71%, fell behind, and had 96% of all skips and freezes.
The 45,000 on other machines would still fail the run. The breaches of P1 that were read are on the worst of the four, and on the wire only. A [likely cause](bugs/group-that-was-reset-finishes-after-the-next.md) has since been found. A load that needs 480 µs a group can't ride that out; see [its cost](load-cost.md).

## The fifth run, of 8840103f

It had [a load that rides out a stall](load-cost.md), [a slow relay that calls its viewers away in time](slow-hosts.md), and [fewer wake-ups](roofline.md). The machines were chosen as in the fourth run, and were no better: again 21 of the 60 relays lost 40% of their cores for 10 s or more.

**It was valid, and it failed:** 1,424 viewers froze and 463 skipped, which is 0.09% and 0.03%. P2 was breached 993 times, P3 once and P4 17 times. P1 and P5 held.
The judge set aside 0.2% of the viewing time. With that, 3,344 groups of 190 million were skipped, where the fourth run had 1.10 million, and there were 2,339 freezes. It can't be said how much each change gave.

| Phase | Limit | Half; 90%; the last, in ms | Port in use | Cores: the relay; tunnel and kernel; withheld; idle | Why the last six were last |
|---|---|---|---|---|---|
| Joins | 465 | 637; 705; 1,057 | 31% | 21; 12; 10; 57% | Slow hosts, which withheld 21 to 57% |
| No fault | 465 | 618; 651; 1,042 | 58% | 16; 15; 6; 63% | No tail, but for one host that withheld 59% |
| The hottest source dies | 465 | 601; 652; 687 | 58% | 16; 16; 7; 61% | No tail |
| 400 sources die, stall and flap | 465 | 624; 687; 1,888 | 58% | 17; 15; 8; 60% | Two slow hosts. The last lost most of its cores for a moment. |
| An ingress and a transit relay crash | 510 | 590; 708; 1,300 | 58% | 19; 15; 7; 58% | Three relays of 32,000, and two slow hosts |
| An edge crashes, and two relays pause | 510 | 660; 757; 1,213 | 58% | 19; 15; 7; 58% | Three slow hosts, and two fuller relays |
| An edge pauses | 510 | 612; 665; 715 | 58% | 18; 15; 7; 60% | No tail: its neighbours had 29,000 each |
| An edge drains | 510 | 620; 832; 2,452 | 57% | 20; 15; 10; 55% | Four slow hosts, of which the last two lost 55%, and two fuller relays |

A group's raw lateness was 197 ms typically, and 640 ms for the slowest 1%. A join took 13 and 425 ms. Nine relays in ten wait at most 1.6 times the limit, and a group costs a relay about 100 µs.

- **No viewer is counted as frozen or skipping by its own relay's crash, pause or drain,** or by the death or stall of its source. Behind the transit relay that crashed, 34 were. Flapping sources met a slow host.
- **The harm is at slow hosts.** The edge r2-3 lost 55% of its cores in the last seconds, and had 544 freezes and 328 skips. The edge r0-4 lost over 70% for a moment at 182 s, and 400 of its stock viewers froze. Stock viewers are 2% of the crowd, and had 30% of the harm.
- **Not traced:** 316,557 needless changes of source.
- There were 1.08 million moves, for about 185,000 displaced viewers. The aim was 1.5 each, beside those that refill a relay.

A sixth run, on the same machines, never began: by the look of it, its files reached them after its starting time. I had given them back before I saw that.

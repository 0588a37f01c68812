# One test of admission

**Problem.** A relay had five sets of limits, and four more tests for skew, each tuned to one bug. It admitted 79% of a port where the promise to resume allows 64%, so a stall at a group's last frame made a quarter of the viewers skip. A survivor refused movers who fitted.

**Choice.** Each viewer's groups are jobs, with a release and a deadline. For every window, what is both released and due in it must fit (`room/demand.go`). The same sums are held against the port and the cores. Newcomers must pass for the worst single fault, and movers with none. HLS players count as a load with no burst.

## Results

In virtual time, one edge whose port carries 95 was offered 90. Round trips are 20 ms from the source, and none to the viewer.

| Groups | Standby | Admitted before | Now | The ideal |
|---|---|---|---|---|
| 2 s | In step | 74 | 59 (62%) | 64% |
| 2 s | Leads by 480 ms | 50 | 49 (52%) | 54% |
| 2 s | Lags by 300 ms | 67 | 73 (77%) | 78% |
| 2 s | Lags by 450 ms | 60 | 72 (76%) | 78% |
| 1.5 s | Leads by 480 ms | 74 | 79 (83%) | 85% |

On fresh seeds nobody froze or skipped, and no promise broke, in 30 runs of a crash or a stall at five phases and three skews. Nor in 18 with 30% stock viewers, or in 18 without `egress`, where a port of 200 Mbit/s took 56, 47 and 63.
When two edges of three paused, and their viewers were lighter than the survivor's, 25 skipped before and none does now (two seeds).

On real processes, [one-test/drill.yaml](one-test/drill.yaml) has six such edges. The builds alternated three times on an idle machine. Before, 21 viewers skipped in each run, at the stall at 98% of a group. Now nobody froze or skipped, and about 360 played in place of 373.

## What was tried

| Question | Options | Chosen |
|---|---|---|
| How to sweep the fault | Exact jobs for each of 40 moments would take about 2 ms for 800 channels, by reckoning, under the senders' lock. Three tables that are sums over viewers need no sweep. | The tables. A test holds them against an ideal sender. |
| Whether the tables miss anything | At first 17 of 1,000 random mixes were late, by up to 0.24 s. Jobs were released at the active source's end, not the standby's, and left out its last batches. | Both are counted. One mix of 1,000 is 0.02 s late, which is within the grain. |
| Their cost | Admitting and removing one viewer among 800 unaligned channels took 736 µs on a busy machine. | 110 µs. A change raises the rate by no more than it needs alone, so the sums are redone only at half a percent of doubt. |
| Long lines | With no allowance, 4 of 49 froze at a lead of 480 ms on lines of 80 ms, and 6 of 60 skipped at 200 ms. One constant for the longest line would cost everybody six points. | Each viewer's own round trip is priced. One of 45 still froze in each of three runs. |
| The room for a dead neighbour | Priced for the worst fault, a pair admitted 57, where it had 79. | Priced for a later failover, but not for one at the last frame: 69 to 73. |
| How far to dismiss | Down to the newcomers' limit left 5 to 7 of 12 on an overwhelmed port, where there had been 9. | Down to the limit for second copies. |
| Skew while the standby is on the air | Going by what was seen, 10 of 67 skipped after the failback, or 10 of 43 resumed late. | The splicer says that the source stands in, and the skew counts both ways. |
| Half a site pauses | See below. | One limit for movers. |

**A lag of over 330 ms needed the splicer.** The model takes a second copy to begin 0.3 s after a stall. But the splicer waited for the standby to end the group, or for 0.7 s, since the active source might still win. With 72 admitted at a lag of 450 ms, 3 skipped and resumed late. Admitting fewer was built first, and gave 67 (70%).
Now a source that has been silent for 0.35 s, and whose group is overdue, is given up if its standby lags by over 0.3 s. Nobody was harmed in 16 more runs on short and long paths. The price is a switch at such a stall of 0.35 to 0.7 s, as a pair in step always had. With 330 ms allowed in place of 360, 2 of 66 skipped on long lines.

**Half a site pauses** (`tunnel-half-pause.yaml`, four fresh seeds, of 3,750 viewers).

| | Played meanwhile | Skipped | Resumed late, though not refused |
|---|---|---|---|
| Before | 2,410-2,419 | 1,329-1,337 | 34-42 |
| One limit | 3,081-3,102 | 940-1,104 | 258-345 |
| **With short packets counted** (two seeds) | 2,948 | 1,037-1,074 | 87-139 |
| One limit, and all who fit are invited at once (two seeds) | 3,104-3,111 | 635-724 | 240-511 |

The last lost, since the survivors' own viewers skipped 11 groups in one seed. The test's own seed has 193 who resume late, so its bound rose from 150 to 250, and it now wants three quarters to play, not half.

**Short packets.** At 84% of a port, staggered thin channels were more packets than the machines of `tunnel-twice-too-many.yaml` carry: 22 and 28 viewers skipped, where none had at 79%. So a thin group counts for a twentieth more, and nobody was harmed in three seeds. That figure is tuned, and stands in for a limit on packets.

**QUIC** was let fill 60% of a core, as TLS does, and is [back at 45%](link-reads.md#a-full-core). `bench/capacity 1 quic 1500 75`, with 200 channels, admitted 810, 896 and 829. Three viewers froze in one run, when every source died after the movers had come. In another, captions were judged misnumbered, as they also seem to be before this change.
With 200 movers, a quarter more, the old limit admitted 652 and 709 unharmed (a third run was void). The new one admitted 945 to 1,013: one run was clean, 20 froze in one, and one breached P2 15 times.

## Not built

- **Packets.** A relay has no figure for them. Probes find a limit on packets as a lower rate if the crowd comes over 30 s. If 700 come in 4 s, a machine of 2,000 packets a second collapses, before and after. A set `egress` has no slow start in which to learn it. The brake on drops stays.
- **A price for movers' handshakes.** It could only refuse viewers for whom spares work. In the runs above no mover without a spare froze, at a tenth of a core's viewers.
- **Dismissing on the movers' test alone.** A reading that is too low would cost seats, so only growth is still taken back.

## The details at 4b03ebaa

The manual gives only the outline of these.

**When a relay is full**

With groups of T seconds, newcomers may fill the least of these shares of the network, and at most 83%. The deadline is 3.9 s, or the budget less 0.1 s.

| The source fails | Share |
|---|---|
| Late in a group | (deadline - T - the standby's lead - 0.37) / T |
| As a group begins | (2.9 - T - the standby's lag) / T, for what is sent after the group's end |
| Once the standby has ended the group | 2.5 / 2T, unless the standby lags |

So make the earlier encoder the main one, or use groups of 1.5 s. Round trips of 80 ms to viewers cost up to six points. A source that is down counts with its last skew for 15 minutes, or with 500 ms if the relay never saw it. Channels of 64 kbit/s or less count a twentieth more, and may be sent whole.

Movers from a failed relay need only fit with no further fault.

With `egress` set, a relay also keeps room for its fullest neighbour's viewers, at their highest bitrate of the last 15 minutes. So a site of two fills about 37% of each network, and one of three 51%. A gateway keeps room for another's traffic. In a rush, newcomers may wait a few seconds.

**Bandwidth**

Without `egress`, the relay finds the rate by trial. A crowd then takes up to 6 s longer to join, and can overfill a network of 100 Mbit/s or less for 10 to 30 s, until the excess is dismissed.

## What it has not made needless

These were switched off in one build, to see whether they could be deleted. None could.

| Without | Result |
|---|---|
| The trials of a port's rate | Six of the room's tests fail. A rate that was first found too low stays so. |
| The slow start | Crowds overfill ports, and are harmed at the first fault. |
| The cut for blocked writes, and the rest for a queue | Four rushes without `egress` skipped 42 to 394 groups, in place of 0 to 36. |
| The twentieth for short packets | 37 groups were skipped in place of none. |
| Seven brakes on a storm: lag, struggling, stalls, overflow, deafness, padding and lone packets | When half a site paused, 292 and 287 breaches of P2, in place of 209 twice. |
| Inviting only the kept seats when a site is full | Far fewer movers skipped: 730-930 of 3,750, in place of 1,150-1,270. But the survivors' own skipped up to 123 groups, where it was up to 23. They come first. |

When half a site pauses, the survivors are short of packets. In five fresh seeds their own viewers skipped 12 to 23 groups, and 157 to 283 movers resumed late.
Inviting two or three times the kept seats made that up to 50 and 104 groups. Seating 4% fewer movers, or giving their first groups less of a lead, cured neither.

The rest of `room` and `admit` serves seats, storms and ports that must be found, which the demand test does not touch.

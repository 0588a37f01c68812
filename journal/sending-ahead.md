# Sending ahead

**Problem.** Whole delivery sends two seconds of media to everybody at once, so a port could be only a third full. Streaming fills the port, but a failover then
sends a group twice, and players that were used to early groups freeze. [whole-or-stream.md](whole-or-stream.md) had chosen whole, on loopback, where the port is infinite.

**Choice.** The bytes go in batches while the group is being made, and only the end waits, for a hold that covers a second copy. [docs/capacity.md](../docs/capacity.md) has the rules.

## Rivals

`scenarios/fanout/port.yaml`: 233 viewers fill 70% of a 1 Gbit/s port, under five faults. Four drills at a time on six cores.

| Build | Skipped | Froze | P2 | Raw lateness p50, p99 | CPU |
|---|---|---|---|---|---|
| The first release, three runs | 3-10 | 233 | Breached | 0.8 s, 1.7 s | 24-27% |
| Whole delivery with admission lifted and the port paced (`ahead/whole-with-admission-lifted.patch`) | 0 | 31 | Breached | 0.7 s, 1.4 s | 27% |
| Sent ahead with no hold (`ahead/no-hold.patch`) | 0 | 67, when all sources died | Held | 0.06 s, 0.2 s | 25% |
| Sent ahead with the hold, three runs | 0 | 0 | Breached for 4 viewers in one run, when all died | 0.4 s, 0.8 s | 27-30% |
| **The same, and the last second copies give way**, three runs | 16-23, when all died | 0 | Held | 0.4 s, 0.8 s | 34%, on busier cores |

No hold is the real rival. It is 0.35 s sooner at the median, and as good when one source fails. The hold buys only the death of every source.

## Decisions

| Question | Chosen | Why not the other |
|---|---|---|
| How a client opts in | `ahead=1` | A released relay rejects an unknown `delivery=`, and ignores an unknown key. |
| Does the next group wait for the held end? | No, they overlap | One after the other, a line of 1.3 times the bitrate is always backlogged, and a fault finds up to half a second of dead bytes on it. |
| Who cuts the batches | The track, once for all viewers | Viewers who were served late would drift out of step, and leave tails of nearly two batches. QUIC can also share one joined buffer. |
| The order of turns | One queue, by deadline | With classes of urgency, a viewer who waited for a batch stayed in the low class when its group became whole. |
| May a hold change? | No | A player's clock is set by its earliest groups, so a hold that grows costs the same margin as a late copy. A newcomer takes the earliest free slot instead. |
| The longest hold | 750 ms | P2 allows 3 s from a fault at the start of a group. At 850 ms a busy QUIC relay resumed after 3.02 s. |
| The trials of stream delivery | Kept for `delivery=stream` alone | Those viewers have no hold and no timed line, and the trial is what keeps P2 for them at 1.3 times the bitrate. Viewers who are sent ahead use none. |

## When every source dies

At 70% of a port a copy for everybody takes 1.47 s, and at 75% 1.58 s. A second copy is due within 2 s, which is no problem. But where the standby had ended the group before the fault,
that copy doesn't count as resuming, and the next group must be through within 3 s as well. With a share *a* of such viewers the port needs (1 + *a*) copies, plus the time to notice.
So nobody need skip while *a* is under about 0.95 at 70%, or 0.8 at 75%. The relay had taken *a* to be 1, because a group bore only the earlier source's time. It now bears its own source's lag too.

| Every source is killed at 97% of a group, standbys within 100 ms either way | Skipped at 70% | At 75% |
|---|---|---|
| Every viewer counts as waiting for the next group | 11-16 | 54 |
| Only tracks whose group may have ended count, by the earlier source's time. That was nearly all of them. | 1, 11 | 33, and one breach of P2 |
| By the standby's own time, with the writes under way counted. Their next groups go a fixed time after each channel's own group. | 0, 0, 0 | 0, and 2 froze: a leading channel's next group overtook the last copies |
| **The same, with those groups placed 1.8 s after the fault** | 0 | 0 in five runs, which admitted 72-75% |

What is left follows from the arithmetic. With every standby leading, 3-24 of 233 skipped, and 41 on a full port. A stall is noticed later, and cannot be dated to within a frame, so more standbys count as leading: 22-38 of 233 skipped.
Behind links of 80 ms the fault seemed 40 ms later than it was, and 31 skipped. Its date now allows for that, and none did.

The rule knew only the port. On one full core, with every standby leading, P2 broke for 380-1,020 of about 2,700 viewers in five runs of seven. The cores' measured speed was tried in the port's place, and
breached in three of four: cores that get no rest are slower than any reading. The speed of the sends during the viewer's own wait held in five of five, at the price of 7-82% skipping.

| Not built | Why |
|---|---|
| Sending the standby's copy beforehand | It doubles the bytes, between relays and on the port. |
| Sending less ahead, so that less is wasted | The waste is in time that was idle anyway. The second copies are as long. |
| A margin of less than 100 ms on the 3 s | The breach above was a rate found 2% too high. |

## Viewers a core

A profile at 2,300 viewers a core: the cipher 27%, the kernel 38%, of which a third is loopback's receiving half, and copies 12%.

| Change | Outcome |
|---|---|
| Batches of 250 KB | No gain: 5.0 and 5.4 s of CPU against 4.7 and 5.3, side by side. It would also leave 1 Mbit/s channels nothing to send ahead. |
| **Batches' turns rounded to 400 ms** | Two thirds of the copying was cache misses, since slots of 25 ms change channel every few viewers. Copies fell to 7%. 4.3 and 4.9 s against 5.4 and 4.6, on a noisy machine. |
| Sealing TLS records ourselves | Not built. The two copies that it saves are 3.6%. |

On an idle machine, in turn, 2 cores admitted 2,210-2,280, 2,500 and 2,120-2,180 a core with the rounding, and 1,880-2,060, 2,320 and 2,500 without; 2,500 was all that was offered. That is within the noise.
The earlier figure of 1,865 was a slower machine's. Eight cores admit a quarter less each, and the cause is not established.

## Slow lines

`scenarios/fanout/lines.yaml`, 20 viewers, a crash and a stall at ten positions. The first version held the end for the line's time less 250 ms, and sent every batch at once.

| Version | 1.3 times: skipped, froze | 2 times: worst hit of a stall |
|---|---|---|
| Whole delivery | 0, 0 | 201 ms, and one breach of P2 |
| The first | 2, 0 | 424 ms |
| No batch that would still be on the line at the group's end or at the held end; no slack on a slow line | 1, 1 | 208 ms |

The freeze came from taking every fault to be 400 ms older than its cut. After an early crash the group then came a second sooner than usual, and the player moved its clock.
The fault is now dated by the source's last frame. Two more seeds skipped 1 and 2 groups, against 1 and 1 for whole delivery, and both broke P2: a second copy that was
just too late had kept the line from the next group. Since the line's time is known, such a copy is now not begun.

### The last skips at 1.3 times

Two runs on quiet cores skipped 2 groups each, where whole delivery skipped none. A log of every write showed two causes.

| Cause | Change |
|---|---|
| A copy that needed 1,543 ms was refused with 1,529 left. The deadline allowed for the round trip and the last mile, which the line's time already includes. | A timed line is compared with the budget itself, less 20 ms, and that copy goes unconfirmed. |
| The held end's timer raced the first batches of a second copy, and could lose. | The end is written just before the batch that would make it late. |

Three runs then skipped nothing. The stall's worst hit is 255-259 ms against whole delivery's 195, though its worst raw lateness is the smaller, 1,720 against 1,741.

A line of four times the bitrate takes 500 ms, which was also the threshold for a slow one. Once lines were timed again it fell on the other side, and a crash's hit went
from 107 to 236 ms. The threshold is now 450.

### A stream that never caught up

On a busy machine a joiner in stream delivery got nothing for 9 s. Its line had sunk to about 1.1 times the bitrate, and in virtual time that gives the same story: the first group fails
at its deadline, its bytes delay the next, and that one then has under a period left too. The first release has the same rules. After a group is given up, the next is now tried with
a quarter, as a second copy is, and a stream's joiner is tried sooner. From 1.02 times up, a joiner loses no group that it is owed.

## Wrong guesses

- **Timing the line by the first whole group.** That includes slow start, and a mover has no time for it. The quickest of five batches is used.
- **That P2 rests on the second copy.** Where the standby leads, its copy ended before the fault, and the promise rests on the group after. With every source dead on a port that was 75% full,
  13 viewers had that one after 3.03 s. It now goes first. But if every standby leads, two groups for everybody must pass in 3 s, which no order can do above 75% of the port's payload,
  or 70% of its rate. So second copies that start too late are skipped, which P2 allows. Aiming the next group at 2.95 s skipped 1-10 at 70%, and breached with half the viewers stock; 2.85 s skipped 21-25. It is 2.9 s.
  Skipping only where the standby surely leads breached in three runs of three.
- **That a line need be timed only once.** A crowd that joined in 1 s was timed on a busy port. Its viewers were taken for slow lines for good, and skipped 500 to 1,800 groups in 100 s with no need.
  The guess before that, that the pacer's rests starved them, changed nothing.
- **Seven drills with emulated lines at once** on six cores. Old and new both skipped half their groups, and it was the emulator.

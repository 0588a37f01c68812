# Returning from the slate

## An encoder that restarts

The slate keeps the channel's boundaries. A restarted encoder was put on the clock, rounded up to 0.5 s, with its keyframes wherever they fell. So its first group left a hole after the slate's last, or overlapped it. In Chromium a hole of 0.5 s stopped the library's player, hls.js and Shaka for about that long, and all three went on. With no slate the outage itself stops them, so the phase adds nothing to see.

In virtual time all 72 returns failed: nine phases, two frame rates, alone and as a pair, with receivers that restart and that stay.

| Option | Verdict |
|---|---|
| Make the first live group long or short | Reasoned through. No pictures exist for the hole, and the group would be whole that much later. |
| Make the slate's last group long | Reasoned through. It has been delivered before the encoder is back. |
| Put the first keyframe on the nearest boundary | Reasoned through. Every group could then come 1 s later than the slate's, which is a player's whole margin. |
| Put it on the next boundary, or one that passed within an eighth of a group | None of the 72 failed. But with 0.3 s between two receivers, 6 of 34 did: they chose boundaries a group apart, the higher won, and a number was left out. |
| **The same, with the input held until that boundary's group is half over** | Chosen. None of 102 failed, at 17 phases of six kinds of return. The receiver that chose the later boundary has that much time to spare, hears of its partner, and follows it. |

Then 60 fresh returns passed, with other outages and a main source that trailed by 0.48 s.

I guessed that each receiver's memory of its own clock would make up for the skew. It did not, even 30 s after the skew began.

It costs this. The channel's timestamps end up to 1.75 s ahead of the clock at each such restart, against 0.5 s. The library's player then has more in hand than it wants, and in Chromium it left out up to 1.4 s to catch up. So it is done only where the relay says that the channel has a slate.

## An encoder that restarts on its clock

Only times that were an estimate met the slate. An encoder whose timestamps follow a clock needs none, so its new keyframes left a hole of up to 1.6 s, or overlapped the slate's last group by 0.4 s. All 16 such returns failed in virtual time.
It now meets the slate too, unless a keyframe is on a boundary already. A feed that is late is left alone, or it would pass for live. None of the 16 fails.
At first a receiver whose partner was back sooner kept its times and its rank. It then prevailed, and undid the partner's move in two of them.

## How long a real group has

A group is whole at an age of 2 s. Libraries hand it over at 2.9 s, and their players need it at 3.9 s. But a source that dies just after a group leaves 3 s, of which the next group takes 2. The slate's first group then crosses the viewer's line in one piece. So 0.7 s stands for a source that has sent nothing of its next group, or has gone.

A source that has sent a part can't have died before its last frame, so the wait now grows by that much, up to 0.9 s. A group that was held up at three phases, to 0.8 s overdue, lost to the slate each time, and now wins each time. More would suit the libraries, but would freeze every other player with 1 s of margin at each outage.

## A source that is late for good

Viewers who return to a source that is 2.3 s late wait 3.2 s between two groups, and 4.4 s if it is 3.5 s late. They must fall back by its lateness, less what the slate had waited.

I tried to spread that, by letting a slate's group go once viewers had waited 2.9 s. It was worse. At 2.3, 2.6 and 3 s of lateness a number was then skipped, in gaps of 3.3 to 5.5 s, since the source's group lost and the slate's next was too old. It could not have shortened a player's whole freeze anyway. The test is marked. Of 1,200 seeds of `bench/sim -slate`, this failed one, 9011 of `-crowded -lineup`, as it did before these changes.

The publisher could instead step its times ahead to the slate's when its lateness is forgiven. That was reasoned through, and not built. If its input then caught up, the channel would stay that far ahead, and the backlog would pass for live.

## Players of parts

These are runs in Chromium on a busy machine, through a crash, the slate and a restarted encoder. Shaka at first [failed to load](bugs/shaka-fails-on-a-short-playlist-of-parts.md), which was not the slate's doing. It then played through all five. With its defaults hls.js waited twice in each of its four. In the one that was timed, that was 0.45 s as the slate began and 25 ms as it ended. With its preset it did not wait, in one run. A shorter wait for the slate would spare it, but would cost real groups in a failover, so none was tried.

## The details at 85d7d45d

The manual gives only the outline of these.

**Limits**

- An encoder that restarts is put on the slate's next boundary. That moves the channel's times up to a group ahead, and a player may skip to catch up.
- The return to a source that is late can hold the picture for as long as it is late.
